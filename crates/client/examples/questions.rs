//! Asks the six questions of `docs/tutorial.md`, each in one request.
//!
//! Usage: `questions ADDRESS...`

use waybill_client::{Client, ColumnValue, Decimal, Find, Query, Row, Timestamp};

fn select_shipments(index: &str, values: &[ColumnValue]) -> Find {
    Find::new("shipments").with_index(index, values)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let client = Client::connect(std::env::args().skip(1)).await?;
    for (index, values) in [
        ("by_customer", &["acme".into()][..]),
        ("by_order", &["A-1002".into()]),
        ("by_depot", &["BER".into(), "sorted".into()]),
    ] {
        let find = select_shipments(index, values).with_columns(&["status"]);
        print!("{index}:");
        for row in client.find::<Row>(&find, 100).await? {
            print!(
                " {}={}",
                row.key.escape_ascii(),
                row.get::<String>("status")?
            );
        }
        println!();
    }

    let deadline: Timestamp = "2027-01-02T12:00:00+01:00".parse()?;
    let stuck = select_shipments("by_idle_time", &[]).end_before(deadline);
    println!("stuck: {}", client.count(&stuck).await?);

    let depots = ["AMS", "BER"];
    let counts = depots.map(|depot| Query::count(&select_shipments("by_depot", &[depot.into()])));
    let reply = client.read(&counts).await?;
    for (index, depot) in depots.into_iter().enumerate() {
        // A count with a cursor is partial, and `Client::count` adds the rest.
        assert_eq!(reply.get_cursor(index), None);
        println!("{depot}: {}", reply.get_count(index));
    }

    let day: Option<Row> = client.get("revenue", "2026-12-31").await?;
    let amount = day.map_or(Ok(Decimal::ZERO), |row| row.get("amount"))?;
    println!("revenue: {amount}");
    Ok(())
}
