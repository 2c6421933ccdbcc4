//! `waybill import` and `waybill export`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::process::{Child, Stdio};

use bytes::Bytes as ByteString;
use rustix::process::Signal;
use tempfile::TempDir;
use waybill_client::ColumnType::{Bytes, Int, Text};
use waybill_client::{Client, Row, Scan, Transaction};

use crate::harness::{
    Output, TestCluster, assert_contains, build_command, is_running, run_command, send_signal,
    wait_until,
};

/// A cluster with the table `t`, which has the `INT` column `n`, and a directory for files.
struct Fixture {
    cluster: TestCluster,
    client: Client,
    files: TempDir,
    _data: TempDir,
}

impl Fixture {
    async fn start() -> Self {
        let data = tempfile::tempdir().unwrap();
        let cluster = TestCluster::start(data.path(), 1);
        Self {
            client: cluster.create_table("t").await,
            cluster,
            files: tempfile::tempdir().unwrap(),
            _data: data,
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.files.path().join(name)
    }

    fn build_command(&self, arguments: &str) -> std::process::Command {
        let mut command = build_command(arguments);
        command.args(["--address", &self.cluster.addresses[1]]);
        command.current_dir(&self.files);
        command
    }

    fn run(&self, arguments: &str) -> Output {
        run_command(&mut self.build_command(arguments))
    }

    fn spawn(&self, arguments: &str) -> Child {
        let mut command = self.build_command(arguments);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        command.stderr(Stdio::piped()).spawn().unwrap()
    }

    async fn read_table(&self, table: &str) -> Vec<(ByteString, Vec<(ByteString, ByteString)>)> {
        // The session then reflects the commits of other processes.
        self.client.list_tables().await.unwrap();
        let scan = Scan::new(table, 1_000_000);
        let rows = self.client.scan::<Row>(&scan).await.unwrap().into_iter();
        rows.map(|row| (row.key, row.columns)).collect()
    }
}

/// Returns a file for the table `t` that takes several parts and pages.
fn generate_csv(value: i64) -> String {
    let rows = (0..50_000).map(|index| format!("key-{index:05},{value}\n"));
    rows.fold("key,n\n".to_owned(), |file, row| file + &row)
}

#[tokio::test]
async fn export_imports_back_unchanged() {
    let fixture = Fixture::start().await;
    let columns = [("key", Text), ("=n", Int), ("b", Bytes)];
    let texts = [
        "",
        " ",
        "'",
        "''",
        "'x",
        "=1+1",
        "'@x",
        "-1",
        "\"",
        "a,b;c\t|\r\n",
        "\\x00",
    ];
    let texts = texts
        .into_iter()
        .chain(["_key", "Total", "\u{feff}é\0", "null"]);
    let integers = [i64::MIN, -1, (1 << 53) + 1, i64::MAX].into_iter().cycle();
    let mut transaction = Transaction::new();
    transaction.put("source", b"\xff\x00", &[]);
    for (text, integer) in texts.zip(integers) {
        let values = [
            ("b", text.into()),
            ("=n", integer.into()),
            ("key", text.into()),
        ];
        transaction.put("source", text, &values);
    }
    let client = &fixture.client;
    client.create_table("source", &columns, None).await.unwrap();
    let lsn = client.commit(&transaction).await.unwrap();
    let expected = fixture.read_table("source").await;

    let formats = ["csv", "tsv", "jsonl"];
    for format in formats {
        let output = fixture.run(&format!("export source rows.{format}"));
        let expected_output = format!("exported 16 rows at LSN {lsn}\n");
        assert_eq!(output.expect_status(0).stdout, expected_output);
    }
    for format in formats {
        client.create_table(format, &columns, None).await.unwrap();
        let output = fixture.run(&format!("import {format} rows.{format}"));
        output.expect_status(0);
        assert_eq!(fixture.read_table(format).await, expected, "{format}");
    }
    let csv = fixture
        .run("export source --prefix =")
        .expect_status(0)
        .stdout;
    assert_eq!(csv, "_key,key,'=n,b\n'=1+1,'=1+1,-1,\\x3d312b31\n");
    let json = fs::read_to_string(fixture.get_path("rows.jsonl")).unwrap();
    assert!(json.contains(r#""=n":"9007199254740993""#) && json.contains(r#""=n":-1,"#));
}

#[tokio::test]
async fn file_is_applied_once_per_run_id() {
    let fixture = Fixture::start().await;
    let path = fixture.get_path("rows.csv");
    fs::write(&path, "key,n\na,1\n").unwrap();
    let first = fixture.run("import t rows.csv").expect_status(0).stdout;
    assert!(first.starts_with("imported 1 rows at LSN"), "{first}");
    let mut increment = Transaction::new();
    increment.increment("t", "a", "n", 1);
    fixture.client.commit(&increment).await.unwrap();

    let expected = format!("already {};", first.trim_end());
    let second = fixture.run("import t rows.csv").expect_status(0).stdout;
    assert!(second.starts_with(&expected), "{second}");
    // A pipe cannot be hashed in advance, so only the commit's conflict stops it.
    let mut piped = fixture.spawn("import t -");
    std::io::copy(
        &mut File::open(path).unwrap(),
        &mut piped.stdin.take().unwrap(),
    )
    .unwrap();
    assert!((piped.wait_with_output().unwrap().stdout).starts_with(expected.as_bytes()));
    assert_eq!(fixture.run("export t").stdout, "key,n\na,2\n");

    for expected in ["imported", "already"] {
        let output = fixture.run("import t rows.csv --run-id monday");
        assert!(output.expect_status(0).stdout.starts_with(expected));
    }
    assert_eq!(fixture.run("export t").stdout, "key,n\na,1\n");

    fixture.client.drop_table("t").await.unwrap();
    fixture.cluster.create_table("t").await;
    let output = fixture.run("import t rows.csv").expect_status(1);
    assert_contains(&output.stderr, "emptied or dropped");
}

#[tokio::test]
async fn failed_import_changes_nothing_and_can_be_repeated() {
    let fixture = Fixture::start().await;
    let file = generate_csv(1);
    fs::write(fixture.get_path("bad.csv"), file.clone() + "last,x\n").unwrap();
    let message = fixture.run("import t bad.csv").expect_status(1).stderr;
    assert_contains(&message, "nothing was imported: line 50002, column 2 (n)");

    // The file exceeds the pipe's capacity, so the import is open once the write returns.
    let mut import = fixture.spawn("import t -");
    let mut input = import.stdin.take().unwrap();
    input.write_all(file.as_bytes()).unwrap();
    send_signal(fixture.cluster.pids[0], Signal::KILL);
    wait_until("the primary exits", || !is_running(fixture.cluster.pids[0]));
    drop(input);
    assert_eq!(import.wait().unwrap().code(), Some(1));
    assert_eq!(fixture.read_table("t").await, []);

    fs::write(fixture.get_path("rows.csv"), &file).unwrap();
    fixture.run("import t rows.csv").expect_status(0);
    assert_eq!(fixture.run("export t").stdout, file);
}

#[tokio::test]
async fn export_ignores_commits_after_its_snapshot() {
    let fixture = Fixture::start().await;
    for value in [1, 2] {
        fs::write(
            fixture.get_path(&format!("{value}.csv")),
            generate_csv(value),
        )
        .unwrap();
    }
    fixture.run("import t 1.csv").expect_status(0);
    // The export blocks on the full pipe, with most of its pages not yet fetched.
    let mut export = fixture.spawn("export t");
    let mut output = BufReader::new(export.stdout.take().unwrap());
    output.fill_buf().unwrap();
    fixture.run("import t 2.csv").expect_status(0);
    let mut file = String::new();
    output.read_to_string(&mut file).unwrap();
    assert!(export.wait().unwrap().success());
    assert_eq!(file, generate_csv(1));
}

#[tokio::test]
async fn export_pages_through_rows_that_exceed_one_reply() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    client.add_column("t", "text", Text).await.unwrap();
    let mut import = client.begin_import().await.unwrap();
    import.put("t", "a", &[]).await.unwrap();
    let text = "x".repeat(4 << 20);
    for index in 0..17 {
        let columns = [("text", text.as_str().into())];
        import
            .put("t", format!("b{index}"), &columns)
            .await
            .unwrap();
    }
    import.commit().await.unwrap();
    let output = fixture.run("export t rows.csv").expect_status(0);
    assert!(output.stdout.starts_with("exported 18 rows"));
}

#[tokio::test]
async fn failed_export_keeps_the_previous_file() {
    let fixture = Fixture::start().await;
    fs::write(fixture.get_path("rows.csv"), generate_csv(1)).unwrap();
    fixture.run("import t rows.csv").expect_status(0);
    fs::write(fixture.get_path("rows.csv"), "previous").unwrap();
    // A file size limit makes a write fail midway, as a full disk does.
    let script = "trap '' XFSZ; ulimit -f 8; exec \"$0\" export t rows.csv --address \"$1\"";
    let mut shell = std::process::Command::new("sh");
    shell.args([
        "-c",
        script,
        env!("CARGO_BIN_EXE_waybill"),
        &fixture.cluster.addresses[0],
    ]);
    let output = run_command(shell.current_dir(&fixture.files)).expect_status(1);
    assert_contains(&output.stderr, "cannot write rows.csv");
    assert_eq!(fs::read(fixture.get_path("rows.csv")).unwrap(), b"previous");
    assert_eq!(fs::read_dir(&fixture.files).unwrap().count(), 1);
}
