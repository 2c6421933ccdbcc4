//! `waybill import` and `waybill export`.

mod conditional_modes;
mod lost_connections;
mod outputs;
mod parallel_export;
mod receipts;
mod round_trips;
mod types;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::process::{Child, Stdio};

use bytes::Bytes as ByteString;
use rustix::process::Signal;
use tempfile::TempDir;
use waybill_client::ColumnType::{Bytes, Int, Text};
use waybill_client::{Client, Row, Scan, Transaction};

use crate::harness::{
    Node, Output, Proxy, TestCluster, assert_contains, build_command, is_running, run_command,
    send_signal, wait_until,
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

    fn run_with_input(&self, arguments: &str, input: &[u8]) -> Output {
        let mut child = self.spawn(arguments);
        child.stdin.take().unwrap().write_all(input).unwrap();
        child.wait_with_output().unwrap().into()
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
    let texts = texts.into_iter().chain([
        "_key",
        "Total",
        "\u{feff}é\0",
        "null",
        "3.2E+17",
        "x;=1,y",
        " =1",
    ]);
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

    let formats = ["csv", "tsv", "jsonl", "tsv.gz"];
    for format in formats {
        let output = fixture.run(&format!("export source rows.{format}"));
        let expected_output = format!("exported 19 rows at LSN {lsn}\n");
        assert_eq!(output.expect_status(0).stdout, expected_output);
    }
    for format in formats {
        client.create_table(format, &columns, None).await.unwrap();
        let output = fixture.run(&format!("import {format} rows.{format}"));
        output.expect_status(0);
        assert_eq!(fixture.read_table(format).await, expected, "{format}");
    }
    client
        .create_table("verbatim", &columns, None)
        .await
        .unwrap();
    for arguments in [
        "export source raw.csv --byte-order-mark",
        "import verbatim raw.csv",
    ] {
        fixture
            .run(&format!("{arguments} --verbatim"))
            .expect_status(0);
    }
    assert_eq!(fixture.read_table("verbatim").await, expected);
    let raw = fs::read_to_string(fixture.get_path("raw.csv")).unwrap();
    assert!(raw.starts_with("\u{feff}_key,key,=n,b\n") && raw.contains("\n=1+1,=1+1,"));
    for (format, expected) in [
        ("csv", "\n\"x;'\u{2060}=1,y\",\"x;'\u{2060}=1,y\","),
        ("tsv", "\nx;'\u{2060}=1,y\tx;'\u{2060}=1,y\t"),
    ] {
        let file = fs::read_to_string(fixture.get_path(&format!("rows.{format}"))).unwrap();
        assert_contains(&file, expected);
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
async fn repeated_import_changes_nothing_and_succeeds_only_while_its_rows_are_there() {
    let fixture = Fixture::start().await;
    let file = generate_csv(1) + "last,1\n";
    fs::write(fixture.get_path("rows.csv"), &file).unwrap();
    let first = fixture.run("import t rows.csv").expect_status(0).stdout;
    assert!(first.starts_with("imported 50001 rows at LSN"), "{first}");
    let check_repetition = |flags: &str, status, expected: &str| {
        // A pipe cannot be hashed in advance, so only the commit's conflict stops it.
        for output in [
            fixture.run(&format!("import t rows.csv {flags}")),
            fixture.run_with_input(&format!("import t - {flags}"), file.as_bytes()),
        ] {
            let output = output.expect_status(status);
            assert_contains(&(output.stdout + &output.stderr), expected);
        }
    };
    let export_last_row = || fixture.run("export t --prefix last").stdout;
    check_repetition("", 0, &format!("already {};", first.trim_end()));

    let update =
        |value| fixture.run_with_input("import t -", format!("key,n\nlast,{value}\n").as_bytes());
    update(2).expect_status(0);
    check_repetition("", 1, "\"last\" of line 50002 now has other values");
    assert_eq!(export_last_row(), "key,n\nlast,2\n");

    fixture
        .run("import t rows.csv --run-id monday")
        .expect_status(0);
    assert_eq!(export_last_row(), "key,n\nlast,1\n");
    update(3).expect_status(0);
    check_repetition("--run-id monday", 0, "already imported");
    assert_eq!(export_last_row(), "key,n\nlast,3\n");

    let mut deletion = Transaction::new();
    deletion.delete("t", "last");
    fixture.client.commit(&deletion).await.unwrap();
    for flags in ["", "--run-id monday"] {
        check_repetition(flags, 1, "\"last\" of line 50002 is now absent");
    }
}

#[tokio::test]
async fn truncated_input_imports_nothing() {
    let fixture = Fixture::start().await;
    fixture.cluster.create_table("source").await;
    let file = generate_csv(36707);
    fixture
        .run_with_input("import source -", file.as_bytes())
        .expect_status(0);
    fixture.run("export source rows.csv.gz").expect_status(0);
    let compressed = fs::read(fixture.get_path("rows.csv.gz")).unwrap();
    for (input, flags, expected) in [
        (
            &compressed[..compressed.len() / 2],
            "",
            "gzip data is truncated",
        ),
        (
            &compressed[..compressed.len() - 1],
            "",
            "gzip data is truncated",
        ),
        (
            &file.as_bytes()[..file.len() - 5],
            "",
            "without a final newline",
        ),
        (
            b"key,n\na,1\n",
            "--expect-rows 2",
            "has 1 rows, but --expect-rows is 2",
        ),
    ] {
        fs::write(fixture.get_path("cut"), input).unwrap();
        for output in [
            fixture.run(&format!("import t cut {flags}")),
            fixture.run_with_input(&format!("import t - {flags}"), input),
        ] {
            assert_contains(&output.expect_status(1).stderr, expected);
        }
    }
    assert_eq!(fixture.read_table("t").await, []);
    fixture
        .run_with_input("import t - --expect-rows 50000", &compressed)
        .expect_status(0);
    assert_eq!(fixture.run("export t").stdout, file);
}

#[tokio::test]
async fn stream_that_is_cut_between_gzip_members_is_refused_only_with_a_row_count() {
    let fixture = Fixture::start().await;
    let mut members = Vec::new();
    for name in ["a", "b"] {
        fixture.cluster.create_table(name).await;
        let file = format!("key,n\n{name},1\n");
        fixture
            .run_with_input(&format!("import {name} -"), file.as_bytes())
            .expect_status(0);
        fixture
            .run(&format!("export {name} member.jsonl.gz"))
            .expect_status(0);
        members.push(fs::read(fixture.get_path("member.jsonl.gz")).unwrap());
    }
    fixture
        .run_with_input("import a - --expect-rows 2", &members.concat())
        .expect_status(0);
    let output = fixture.run_with_input("import t - --expect-rows 2", &members[0]);
    assert_contains(&output.expect_status(1).stderr, "has 1 rows");
    let output = fixture.run_with_input("import t -", &members[0]);
    assert_contains(&output.expect_status(0).stdout, "imported 1 rows");
}

#[tokio::test]
async fn output_of_a_failed_export_is_refused() {
    let fixture = Fixture::start().await;
    let rows = b"key,n\na/1,1\nb,2\n";
    fixture.run_with_input("import t -", rows).expect_status(0);
    for format in ["csv", "jsonl"] {
        let output = fixture.run(&format!("export t --key id,at --format {format}"));
        let output = output.expect_status(1);
        assert_contains(&output.stderr, "row \"b\": the key does not have 2 parts");
        assert_contains(&output.stdout, "1");
        let import = fixture.run_with_input("import t - --key id,at", output.stdout.as_bytes());
        import.expect_status(1);
    }
}

#[tokio::test]
async fn import_does_not_erase_a_column_that_is_added_meanwhile() {
    let fixture = Fixture::start().await;
    let mut import = fixture.spawn("import t -");
    let mut input = import.stdin.take().unwrap();
    // The file exceeds the pipe's capacity, so the columns were checked once the write returns.
    input.write_all(generate_csv(1).as_bytes()).unwrap();
    fixture.client.add_column("t", "grams", Int).await.unwrap();
    let mut transaction = Transaction::new();
    transaction.put("t", "key-00001", &[("grams", 7.into())]);
    fixture.client.commit(&transaction).await.unwrap();
    drop(input);
    let output = Output::from(import.wait_with_output().unwrap()).expect_status(1);
    assert_contains(&output.stderr, "nothing was imported");
    assert_eq!(
        fixture.run("export t").stdout,
        "key,n,grams\nkey-00001,,7\n"
    );
}

#[tokio::test]
async fn composite_keys_of_several_tables_round_trip_in_one_transaction() {
    let fixture = Fixture::start().await;
    let columns = [("depot", Text), ("status", Text)];
    fixture
        .client
        .create_table("events", &columns, None)
        .await
        .unwrap();
    let events = "shipment,depot,at,status\nSP1,AMS,03/01,accepted\nSP1,BER,03/02,\n";
    for (name, file) in [
        ("events.csv", events),
        ("t.csv", "key,n\na,1\n"),
        ("bad.csv", "key,n\na,x\n"),
    ] {
        fs::write(fixture.get_path(name), file).unwrap();
    }
    let run = |arguments: &str| fixture.run(&format!("{arguments} --key events=shipment,depot,at"));
    let output = run("import events events.csv t bad.csv").expect_status(1);
    assert_contains(&output.stderr, "nothing was imported: bad.csv: line 2");
    assert_eq!(fixture.read_table("events").await, []);

    let report = run("import events events.csv t t.csv")
        .expect_status(0)
        .stdout;
    assert!(report.starts_with("imported 3 rows"), "{report}");
    assert_contains(&run("import t t.csv events events.csv").stdout, "already");
    assert_eq!(fixture.read_table("events").await[0].0, "SP1/AMS/03/01");
    assert_eq!(
        run("export events - t copy.csv").expect_status(0).stdout,
        events
    );
    assert_eq!(
        fs::read(fixture.get_path("copy.csv")).unwrap(),
        b"key,n\na,1\n"
    );

    let output = fixture.run("export events --key depot,at").expect_status(1);
    assert_contains(
        &output.stderr,
        "column depot differs from the part of the key",
    );
}

#[test]
fn export_and_tail_refuse_an_isolated_follower_and_avoid_it_beside_the_primary() {
    let primary = Node::create_primary("");
    let proxy = Proxy::start(&primary.address);
    let follower = Node::create_follower(&proxy.address);
    primary.connect().execute_for_number("COMMIT - PUT t old 0");
    let commands = ["export t", "tail --after 0 --once"];
    let run = |command: &str, flags: &str| {
        let arguments = format!("{command} --address {} {flags}", follower.address);
        run_command(&mut build_command(&arguments))
    };
    for command in commands {
        assert_contains(
            &run(command, "--no-discovery").expect_status(0).stdout,
            "old",
        );
    }
    proxy.pause();
    primary.connect().execute_for_number("COMMIT - PUT t new 0");
    for command in commands {
        let output = run(command, "--no-discovery").expect_status(1);
        assert_contains(&output.stderr, &format!("{} lags by", follower.address));
        let stale = run(command, "--no-discovery --allow-stale")
            .expect_status(0)
            .stdout;
        assert!(stale.contains("old") && !stale.contains("new"), "{stale}");
        assert_contains(&run(command, "").expect_status(0).stdout, "new");
    }
}

#[test]
fn export_ignores_another_database_at_the_address_of_the_primary() {
    let mut primary = Node::create_primary("");
    let follower = Node::create_follower(&primary.address);
    primary.connect().execute_for_number("COMMIT - PUT t own 0");
    follower.assert_same_data(&primary);
    primary.kill();
    let mut other = Node::create_primary("");
    other.connect().put_rows("foreign", 3);
    other.kill();
    other.address = primary.address.clone();
    other.start();

    let export = |flags: String| run_command(&mut build_command(&format!("export t {flags}")));
    let output = export(format!("--allow-stale --address {}", follower.address));
    assert_eq!(output.expect_status(0).stdout, "key,n,s\nown,,\n");
    for command in ["export t", "member sync-followers 0"] {
        let arguments = format!("{command} --address {},{}", follower.address, other.address);
        let output = run_command(&mut build_command(&arguments));
        assert_contains(&output.expect_status(1).stderr, "hold different databases");
    }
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
    fixture.cluster.create_table("u").await;
    fixture.run("import t 1.csv").expect_status(0);
    // The export blocks on the full pipe, with most of its pages not yet fetched.
    let mut export = fixture.spawn("export t - u u.csv");
    let mut output = BufReader::new(export.stdout.take().unwrap());
    output.fill_buf().unwrap();
    fixture.run("import t 2.csv u 1.csv").expect_status(0);
    let mut file = String::new();
    output.read_to_string(&mut file).unwrap();
    assert!(export.wait().unwrap().success());
    assert_eq!(file, generate_csv(1));
    assert_eq!(fs::read(fixture.get_path("u.csv")).unwrap(), b"key,n\n");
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

#[tokio::test]
async fn import_merges_into_existing_rows_or_skips_them() {
    let fixture = Fixture::start().await;
    fixture.client.add_column("t", "note", Text).await.unwrap();
    for (mode, input) in [
        ("replace", "key,n,note\na,1,first\nb,2,second\n"),
        ("merge", "key,note\na,changed\nb,\nc,new\n"),
        ("skip", "key,n\na,9\nd,4\n"),
    ] {
        let arguments = format!("import t - --key key --if-exists {mode}");
        for expected in ["imported", "already imported"] {
            assert_contains(
                &fixture.run_with_input(&arguments, input.as_bytes()).stdout,
                expected,
            );
        }
    }
    let output = fixture.run("export t - --format csv");
    assert_eq!(
        Vec::from_iter(output.stdout.lines().skip(1)),
        ["a,1,changed", "b,2,", "c,,new", "d,4,"]
    );
}

#[tokio::test]
async fn export_refuses_two_spellings_of_one_file() {
    let fixture = Fixture::start().await;
    fixture.cluster.create_table("u").await;
    std::os::unix::fs::symlink(".", fixture.get_path("link")).unwrap();
    std::os::unix::fs::symlink("rows.csv", fixture.get_path("dangling.csv")).unwrap();
    for spelling in ["./rows.csv", "link/rows.csv", "dangling.csv"] {
        let output = fixture.run(&format!("export t rows.csv u {spelling}"));
        assert_contains(&output.expect_status(1).stderr, "is listed twice");
    }
}

#[tokio::test]
async fn import_in_another_mode_is_no_repetition() {
    let fixture = Fixture::start().await;
    for (mode, input) in [
        ("replace", "key,n\na,1\n"),
        ("skip", "key,n\na,2\n"),
        ("replace", "key,n\na,2\n"),
    ] {
        let arguments = format!("import t - --run-id r --if-exists {mode}");
        (fixture.run_with_input(&arguments, input.as_bytes())).expect_status(0);
    }
    assert_eq!(fixture.run("export t").stdout, "key,n\na,2\n");
}
