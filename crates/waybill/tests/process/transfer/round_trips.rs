//! Exports whose rows resemble what an import refuses or converts.

use waybill_client::ColumnType::Text;
use waybill_client::Transaction;

use super::Fixture;

#[tokio::test]
async fn rows_that_resemble_syntax_import_back() {
    let fixture = Fixture::start().await;
    let cases: [(&[&str], &[&str], _, _); _] = [
        (&[], &["Visser,"], "tsv", ""),
        (&[], &[","], "tsv", ""),
        (&["note"], &["a", "Leave at:\n\tback door"], "tsv", ""),
        (&["note"], &["a", "\nb,"], "csv", ""),
        (&["note"], &["a", "x;'=1;'\u{2060}=1\r\n\"+2\t-"], "csv", ""),
        (&["depot"], &["AMS/1", "AMS"], "csv", "--key Depot,id"),
        (&["depot"], &["SUM/1", "SUM"], "csv", "--key depot,id"),
        (&["depot"], &["/1", ""], "jsonl", "--key depot,id"),
        (&["note"], &["a", "\\N"], "csv", ""),
        (&["note"], &["a\\tb", "C:\\new"], "tsv", ""),
        (&["label"], &["Key", "Label"], "csv", ""),
        (&["label"], &["label", "key"], "csv", ""),
    ];
    for (index, (names, cells, format, flags)) in cases.into_iter().enumerate() {
        let tables = ["source", "file", "pipe"].map(|name| format!("{name}{index}"));
        let columns: Vec<_> = names.iter().map(|&name| (name, Text)).collect();
        for table in &tables {
            fixture
                .client
                .create_table(table, &columns, None)
                .await
                .unwrap();
        }
        let [source, from_file, from_pipe] = &tables;
        let values = names
            .iter()
            .zip(&cells[1..])
            .map(|(&name, &cell)| (name, cell.into()));
        let mut transaction = Transaction::new();
        transaction.put(source, cells[0], &values.collect::<Vec<_>>());
        fixture.client.commit(&transaction).await.unwrap();
        let name = format!("rows.{format}");
        fixture
            .run(&format!("export {source} {name} {flags}"))
            .expect_status(0);
        fixture
            .run(&format!("import {from_file} {name} {flags}"))
            .expect_status(0);
        let contents = std::fs::read(fixture.get_path(&name)).unwrap();
        fixture
            .run_with_input(&format!("import {from_pipe} - {flags}"), &contents)
            .expect_status(0);
        for table in [from_file, from_pipe] {
            assert_eq!(
                fixture.read_table(table).await,
                fixture.read_table(source).await
            );
        }
    }
}

#[tokio::test]
async fn row_versions_are_exported_and_ignored_by_an_import() {
    let fixture = Fixture::start().await;
    let mut expected = "key,n,waybill_version\n".to_owned();
    for key in ["a", "b"] {
        let mut transaction = Transaction::new();
        transaction.put("t", key, &[]);
        expected += &format!(
            "{key},,{}\n",
            fixture.client.commit(&transaction).await.unwrap()
        );
    }
    assert_eq!(fixture.run("export t --row-versions").stdout, expected);
    fixture.cluster.create_table("u").await;
    fixture
        .run_with_input("import u -", expected.as_bytes())
        .expect_status(0);
    assert_eq!(fixture.read_table("u").await, fixture.read_table("t").await);
}

#[tokio::test]
async fn verbatim_header_with_apostrophes_imports_back() {
    let fixture = Fixture::start().await;
    let names = ["'", "''", "'=n", "=n"];
    let columns = names.map(|name| (name, Text));
    let client = &fixture.client;
    for table in ["source", "copy"] {
        client.create_table(table, &columns, None).await.unwrap();
    }
    let mut transaction = Transaction::new();
    transaction.put("source", "a", &names.map(|name| (name, name.into())));
    client.commit(&transaction).await.unwrap();
    for command in ["export source", "import copy"] {
        let output = fixture.run(&format!("{command} rows.csv --verbatim"));
        output.expect_status(0);
    }
    assert_eq!(
        fixture.read_table("copy").await,
        fixture.read_table("source").await
    );
}
