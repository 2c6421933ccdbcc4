//! Exports of tables that `SNAPSHOT.SPLIT` divides.

use waybill_client::ColumnType::Text;
use waybill_client::Transaction;

use super::Fixture;
use crate::harness::Connection;

/// Returns text that does not compress below half of `length`.
fn generate_text(length: usize) -> String {
    let words = (0..length / 16).map(|_| format!("a{:015x}", rand::random::<u64>() >> 4));
    words.collect()
}

#[tokio::test]
async fn parallel_export_has_each_row_once_and_in_key_order() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    client
        .create_table("wide", &[("text", Text)], None)
        .await
        .unwrap();
    let mut expected = std::collections::BTreeMap::new();
    // The rounds overlap, and the last one stays in memory.
    for (round, step) in [(0, 1), (1, 3), (2, 50)] {
        for prefix in ["a", "b", "c"] {
            let mut transaction = Transaction::new();
            for index in (0..6000).step_by(step) {
                let key = format!("{prefix}/{index:04}");
                if round > 0 && index % 7 == 0 {
                    transaction.delete("wide", &key);
                    expected.remove(&key);
                } else {
                    let text = generate_text(if index % 1000 == 1 { 100_000 } else { 1600 });
                    transaction.put("wide", &key, &[("text", text.as_str().into())]);
                    expected.insert(key, text);
                }
                if index % 1000 == 999 {
                    client
                        .commit(&std::mem::take(&mut transaction))
                        .await
                        .unwrap();
                }
            }
            if step > 1 {
                client.commit(&transaction).await.unwrap();
            }
        }
        if round < 2 {
            for address in &fixture.cluster.addresses {
                let mut node = Connection::connect(address);
                node.execute(&format!(
                    "READ MINLSN {} GET wide a",
                    client.get_session_lsn()
                ));
                node.execute_for_number("DB.CHECKPOINT");
            }
        }
    }

    let snapshot = client.open_snapshot().await.unwrap();
    for prefix in ["", "b/", "c/59", "d"] {
        let keys = snapshot
            .list_split_keys("wide", prefix.as_bytes(), b"")
            .await
            .unwrap();
        assert_eq!(
            keys.len() > 1,
            prefix.is_empty() || prefix == "b/",
            "{keys:?}"
        );
        assert!(keys.is_sorted_by(|left, right| left < right));
        assert!(keys.iter().all(|key| key.starts_with(prefix.as_bytes())));
        let rows = expected.iter().filter(|(key, _)| key.starts_with(prefix));
        let expected: String = rows.map(|(key, text)| format!("{key},{text}\n")).collect();
        for connection_count in [1, 2, 32] {
            let arguments =
                format!("export wide rows.csv --prefix={prefix} --connections {connection_count}");
            fixture.run(&arguments).expect_status(0);
            let file = std::fs::read_to_string(fixture.get_path("rows.csv")).unwrap();
            assert!(
                file.strip_prefix("key,text\n") == Some(&expected),
                "{arguments}"
            );
        }
    }
}
