//! `BOOL`, `TIMESTAMP`, `DECIMAL` and required columns, in files and in the Rust client.

use std::fs;

use waybill_client::ColumnType::{self, Bool, Text};
use waybill_client::{Comparison, Decimal, Find, Row, TableOptions, Timestamp, Transaction};

use super::Fixture;
use crate::harness::assert_contains;

async fn start_with_invoices() -> Fixture {
    let fixture = Fixture::start().await;
    let columns = [
        ("customer", Text),
        ("total", ColumnType::Decimal { scale: 2 }),
        ("due", ColumnType::Timestamp),
        ("paid", Bool),
    ];
    let options = TableOptions {
        required_columns: &["customer"],
        ..TableOptions::default()
    };
    for table in ["invoices", "copy"] {
        (fixture
            .client
            .create_table_with(table, &columns, options)
            .await)
            .unwrap();
    }
    fixture
}

#[tokio::test]
async fn typed_values_pass_through_the_client_files_and_the_feed() {
    let fixture = start_with_invoices().await;
    let (client, now) = (&fixture.client, Timestamp::now());
    let file =
        "key;customer;total;due;paid\r\na;Ada;-9,5;2027-03-01 14:00:00+01;TRUE\r\nb;Bo;;;\r\n";
    fixture
        .run_with_input("import invoices -", file.as_bytes())
        .expect_status(0);
    let output = fixture.run_with_input("import invoices -", file.as_bytes());
    assert_contains(&output.expect_status(0).stdout, "already imported");
    let line =
        r#"{"key":"c","customer":"Cy","total":92233720368547758.07,"due":null,"paid":false}"#;
    fixture
        .run_with_input("import invoices -", line.as_bytes())
        .expect_status(0);
    assert_eq!(
        fixture.run("export invoices").expect_status(0).stdout,
        "key,customer,total,due,paid\na,Ada,-9.50,2027-03-01T13:00:00.000000Z,true\nb,Bo,,,\nc,Cy,92233720368547758.07,,false\n"
    );
    assert_contains(
        &fixture
            .run("export invoices --format jsonl")
            .expect_status(0)
            .stdout,
        r#""total":"-9.50","due":"2027-03-01T13:00:00.000000Z","paid":true}"#,
    );
    let lines = fixture.run("tail --after 0 --once").expect_status(0).stdout;
    assert_contains(
        &lines,
        r#""total":"DECIMAL(2)","due":"TIMESTAMP","paid":"BOOL""#,
    );
    assert_contains(
        &lines,
        r#""total":"-9.50","due":"2027-03-01T13:00:00.000000Z","paid":"#,
    );

    let mut transaction = Transaction::new();
    transaction
        .update(
            "invoices",
            "b",
            &[("due", now.into()), ("paid", true.into())],
        )
        .increment_decimal("invoices", "b", "total", Decimal::new(1005, 1));
    client.commit(&transaction).await.unwrap();
    let find =
        Find::new("invoices").with_condition("total", Comparison::Equal, Decimal::new(10050, 2));
    let rows: Vec<Row> = client.find(&find, 10).await.unwrap();
    assert_eq!(
        rows[0].get::<Decimal>("total").unwrap().to_string(),
        "100.50"
    );
    assert_eq!(rows[0].get::<Timestamp>("due").unwrap(), now);
    assert!(rows[0].get::<bool>("paid").unwrap());

    for name in ["rows.csv", "rows.tsv", "rows.jsonl"] {
        client
            .commit(Transaction::new().delete_range("copy", "a", "z"))
            .await
            .unwrap();
        fixture
            .run(&format!("export invoices {name}"))
            .expect_status(0);
        fixture.run(&format!("import copy {name}")).expect_status(0);
        assert_eq!(
            fixture.read_table("copy").await,
            fixture.read_table("invoices").await
        );
    }
}

#[tokio::test]
async fn invalid_value_is_refused_with_its_line_and_column() {
    let fixture = start_with_invoices().await;
    for (row, expected) in [
        (
            "b,Bo,0.001,,",
            r#"line 3, column 3 (total): the column has type DECIMAL(2), and "0.001""#,
        ),
        (
            "b,Bo,,2027-03-01 14:00,",
            "line 3, column 4 (due): the column has type TIMESTAMP",
        ),
        (
            "b,Bo,,,maybe",
            "line 3, column 5 (paid): the column has type BOOL",
        ),
        ("b,,1,,", "line 3: column customer is required"),
    ] {
        let file = format!("key,customer,total,due,paid\na,Ada,1,,\n{row}\n");
        fs::write(fixture.get_path("rows.csv"), file).unwrap();
        assert_contains(
            &fixture
                .run("import invoices rows.csv")
                .expect_status(1)
                .stderr,
            expected,
        );
    }
    assert_eq!(fixture.read_table("invoices").await, []);
}

#[tokio::test]
async fn part_of_a_key_fills_a_typed_column() {
    let fixture = start_with_invoices().await;
    let file = "customer,due,total,paid\nAda,2027-03-01T14:00:00+01:00,1.00,true\n";
    fixture
        .run_with_input("import invoices - --key customer,due", file.as_bytes())
        .expect_status(0);
    assert_eq!(
        fixture
            .run("export invoices --key customer,due")
            .expect_status(0)
            .stdout,
        file
    );
}
