//! `--if-exists fail` and `--if-exists fill`.

use std::fs;

use waybill_client::ColumnType::Int;
use waybill_client::{Find, Row, Transaction};

use super::{Fixture, generate_csv};
use crate::harness::assert_contains;

#[tokio::test]
async fn fail_imports_nothing_if_one_row_exists() {
    let fixture = Fixture::start().await;
    let (client, file) = (&fixture.client, generate_csv(1));
    fs::write(fixture.get_path("rows.csv"), &file).unwrap();
    client
        .commit(Transaction::new().increment("t", "key-49998", "n", 7))
        .await
        .unwrap();
    let output = fixture
        .run("import t rows.csv --if-exists fail")
        .expect_status(1);
    assert_contains(&output.stderr, "nothing was imported: --if-exists is fail");
    assert_contains(&output.stderr, r#"table=t key="key-49998": the row exists"#);
    assert_eq!(fixture.read_table("t").await.len(), 1);

    client
        .commit(Transaction::new().delete("t", "key-49998"))
        .await
        .unwrap();
    fixture
        .run("import t rows.csv --if-exists fail")
        .expect_status(0);
    assert_eq!(fixture.read_table("t").await.len(), 50_000);
    for input in ["rows.csv", "-"] {
        let arguments = format!("import t {input} --if-exists fail");
        let output =
            fixture.run_with_input(&arguments, if input == "-" { file.as_bytes() } else { b"" });
        assert_contains(&output.expect_status(0).stdout, "already imported");
    }
}

#[tokio::test]
async fn duplicate_in_a_unique_index_is_not_attributed_to_the_mode() {
    let fixture = Fixture::start().await;
    (fixture.client.create_unique_index("t", "by_n", &["n"]))
        .await
        .unwrap();
    let output = fixture.run_with_input("import t -", b"key,n\na,1\nb,1\n");
    assert_contains(
        &output.expect_status(1).stderr,
        "nothing was imported: a row violates a unique index",
    );
}

#[tokio::test]
async fn fill_undoes_no_update_or_deletion_since_its_export() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    fixture
        .run_with_input("import t -", b"key,n\na,1\nb,2\nc,3\n")
        .expect_status(0);
    client.add_column("t", "copy", Int).await.unwrap();
    client
        .create_index("t", "by_copy", &["copy"])
        .await
        .unwrap();
    let file = b"key,copy\na,1\nb,2\nc,3\n";
    client
        .commit(
            Transaction::new()
                .update("t", "b", &[("n", 9.into()), ("copy", 9.into())])
                .delete("t", "c"),
        )
        .await
        .unwrap();
    fixture
        .run_with_input("import t - --if-exists fill", file)
        .expect_status(0);
    assert_eq!(
        fixture.run("export t").expect_status(0).stdout,
        "key,n,copy\na,1,1\nb,9,9\n"
    );
    client.list_tables().await.unwrap();
    let rows: Vec<Row> = client
        .find(&Find::new("t").with_index("by_copy", &[]), 10)
        .await
        .unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| &row.key)), ["a", "b"]);

    let output = fixture
        .run_with_input("import t - --if-exists fill", file)
        .expect_status(0);
    assert_contains(&output.stdout, "already imported");
    let lines = fixture
        .run("tail --after 0 --once --table t")
        .expect_status(0)
        .stdout;
    assert_eq!(lines.matches(r#""change":"fill""#).count(), 3, "{lines}");
    let output = fixture.run_with_input(
        "import t - --if-exists fill --allow-duplicate-keys",
        b"key,n\nd,1\nd,2\n",
    );
    assert_contains(
        &output.expect_status(1).stderr,
        "line 3: the key equals that of line 2",
    );
}
