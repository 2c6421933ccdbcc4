//! Imports that repeat an earlier one, as a whole or in part.

use std::fs;
use std::io::Write;

use waybill_testkit::Process;

use super::Fixture;
use crate::harness::{Connection, Output, assert_contains, wait_until};

#[tokio::test]
async fn file_applies_once_whatever_the_other_files_are() {
    let fixture = Fixture::start().await;
    fixture.cluster.create_table("u").await;
    let write_file =
        |name, value| fs::write(fixture.get_path(name), format!("key,n\na,{value}\n")).unwrap();
    write_file("t.csv", 1);
    write_file("u.csv", 1);
    let arguments = "import t t.csv u u.csv --run-id r --expect-rows 2";
    fixture.run(arguments).expect_status(0);
    Connection::connect(&fixture.cluster.addresses[0]).execute_for_number("COMMIT - PUT t a 1 n 7");
    write_file("u.csv", 2);
    let output = fixture.run_with_input("import t - u u.csv --run-id r", b"key,n\na,1\n");
    assert_contains(
        &output.expect_status(1).stderr,
        "the input of table t was imported",
    );
    assert_contains(
        &fixture.run(arguments).expect_status(0).stderr,
        "skipped t.csv",
    );
    for arguments in [arguments, "import t t.csv --run-id r"] {
        assert_contains(&fixture.run(arguments).stdout, "already imported");
    }
    assert_eq!(fixture.run("export t").stdout, "key,n\na,7\n");
    assert_eq!(fixture.run("export u").stdout, "key,n\na,2\n");
}

#[tokio::test]
async fn receipt_of_an_earlier_release_covers_all_its_files() {
    let fixture = Fixture::start().await;
    fixture.cluster.create_table("u").await;
    for name in ["t.csv", "u.csv"] {
        fs::write(fixture.get_path(name), "key,n\n").unwrap();
    }
    fixture.run("import t t.csv").expect_status(0);
    let key = fixture.read_table("waybill_imports").await.remove(0).0;
    let hash = str::from_utf8(&key).unwrap().split('/').nth(1).unwrap();
    Connection::connect(&fixture.cluster.addresses[0]).execute_for_number(&format!(
        "COMMIT - PUT waybill_imports t,u/{hash},{hash}/r 1 row_count 0"
    ));
    assert_contains(
        &fixture.run("import u u.csv t t.csv --run-id r").stdout,
        "already imported",
    );
}

#[tokio::test]
async fn repetition_compares_only_the_last_duplicate() {
    let fixture = Fixture::start().await;
    let file = super::generate_csv(1) + "key-00000,2\n";
    let import = || fixture.run_with_input("import t - --allow-duplicate-keys", file.as_bytes());
    import().expect_status(0);
    assert_contains(&import().expect_status(0).stdout, "already imported");
    fixture
        .run_with_input("import t -", b"key,n\nkey-00000,1\n")
        .expect_status(0);
    assert_contains(
        &import().expect_status(1).stderr,
        "line 50002 now has other values",
    );
}

#[tokio::test]
async fn duplicate_in_a_merge_supersedes_only_its_own_columns() {
    let fixture = Fixture::start().await;
    let mut connection = Connection::connect(&fixture.cluster.addresses[0]);
    connection.execute_for_number("TABLE.ADDCOLUMN t m INT");
    let file = b"{\"key\":\"a\",\"n\":1,\"m\":1}\n{\"key\":\"a\",\"m\":2}\n";
    let import =
        || fixture.run_with_input("import t - --if-exists merge --allow-duplicate-keys", file);
    import().expect_status(0);
    assert_contains(&import().expect_status(0).stdout, "already imported");
    connection.execute_for_number("COMMIT - INCR t a n 1");
    assert_contains(
        &import().expect_status(1).stderr,
        "line 1 now has other values",
    );
}

#[tokio::test]
async fn piped_import_with_a_run_id_keeps_no_differences_in_memory() {
    const ROW_COUNT: usize = 100_000;
    const COLUMN_COUNT: usize = 20;
    let fixture = Fixture::start().await;
    let names = Vec::from_iter((0..COLUMN_COUNT).map(|index| format!("c{index}")));
    let mut connection = Connection::connect(&fixture.cluster.addresses[0]);
    connection.execute_for_number(&format!("TABLE.CREATE u {} INT", names.join(" INT ")));
    let generate_input = |value: u8| {
        let cells = format!(",{value}").repeat(COLUMN_COUNT);
        let rows = String::from_iter((0..ROW_COUNT).map(|key| format!("{key}{cells}\n")));
        format!("key,{}\n{rows}", names.join(","))
    };
    let output = fixture.run_with_input("import u - --run-id a", generate_input(0).as_bytes());
    output.expect_status(0);

    let (reader, mut writer) = std::io::pipe().unwrap();
    let arguments = "import u - --run-id b --if-exists merge --allow-duplicate-keys";
    let mut import = Process::spawn(fixture.build_command(arguments).stdin(reader)).unwrap();
    let input = generate_input(1);
    std::thread::spawn(move || writer.write_all(input.as_bytes()));
    let mut peak_bytes = 0;
    wait_until("the import exits", || {
        peak_bytes = import.get_peak_memory_bytes().unwrap_or(peak_bytes);
        import.get_exit_status().unwrap().is_some()
    });

    assert!(import.wait_for_exit().unwrap().success());
    assert_contains(&connection.execute("READ GET u 0"), "c19 1]");
    // An entry for each changed value takes over 400 MB.
    assert!(
        (1..200 << 20).contains(&peak_bytes),
        "peak_bytes={peak_bytes}"
    );
}

#[tokio::test]
async fn concurrent_imports_of_many_tables_succeed_and_apply_once() {
    let fixture = Fixture::start().await;
    let mut connection = Connection::connect(&fixture.cluster.addresses[0]);
    let mut pairs = String::new();
    for name in (0..130).map(|index| format!("t{index}")) {
        connection.execute_for_number(&format!("TABLE.CREATE {name} n INT"));
        fs::write(fixture.get_path(&name), "key,n\na,1\n").unwrap();
        pairs += &format!(" {name} {name}");
    }
    for run_id in 0..5 {
        let imports = [(); 4].map(|()| fixture.spawn(&format!("import {pairs} --run-id {run_id}")));
        let reports = imports.map(|import| {
            Output::from(import.wait_with_output().unwrap())
                .expect_status(0)
                .stdout
        });
        assert_eq!(
            reports
                .iter()
                .filter(|report| report.starts_with("imported"))
                .count(),
            1
        );
    }
}

#[tokio::test]
async fn import_accepts_tables_whose_names_together_exceed_a_key() {
    let fixture = Fixture::start().await;
    let mut connection = Connection::connect(&fixture.cluster.addresses[0]);
    let mut pairs = String::new();
    for name in (0..100).map(|index| format!("t{index:049}")) {
        connection.execute_for_number(&format!("TABLE.CREATE {name} n INT"));
        fs::write(fixture.get_path(&name), "key,n\na,1\n").unwrap();
        pairs += &format!(" {name} {name}");
    }
    let reports = [(); 2].map(|()| {
        let import = fixture.spawn(&format!("import {pairs}"));
        Output::from(import.wait_with_output().unwrap())
            .expect_status(0)
            .stdout
    });
    assert_eq!(
        reports.map(|report| report.starts_with("imported")),
        [true, false]
    );
}

#[tokio::test]
async fn rerun_with_a_corrected_null_option_applies_or_fails() {
    let fixture = Fixture::start().await;
    Connection::connect(&fixture.cluster.addresses[0]).execute_for_number("TABLE.CREATE u s TEXT");
    fs::write(fixture.get_path("u.csv"), "key,s\na,NULL\n").unwrap();
    fixture.run("import u u.csv --run-id r").expect_status(0);
    let rerun = fixture.run("import u u.csv --run-id r --null NULL");
    let rows = fixture.run("export u").expect_status(0).stdout;
    assert!(
        rerun.status != Some(0) || !rows.contains("NULL"),
        "the rerun succeeds and keeps the text NULL"
    );
}

#[tokio::test]
async fn receipt_of_an_earlier_release_covers_a_file_in_another_set() {
    let fixture = Fixture::start().await;
    fixture.cluster.create_table("u").await;
    fs::write(fixture.get_path("t.csv"), "key,n\na,1\n").unwrap();
    fixture.run("import t t.csv").expect_status(0);
    let key = fixture.read_table("waybill_imports").await.remove(0).0;
    let hash = str::from_utf8(&key).unwrap().split('/').nth(1).unwrap();
    Connection::connect(&fixture.cluster.addresses[0]).execute_for_number(&format!(
        "COMMIT - PUT waybill_imports t,u/{hash},{hash}/r 1 row_count 2 PUT t a 1 n 7"
    ));
    fs::write(fixture.get_path("u.csv"), "key,n\na,2\n").unwrap();
    fixture.run("import t t.csv u u.csv --run-id r");
    let rows = fixture.run("export t").expect_status(0).stdout;
    assert_eq!(rows, "key,n\na,7\n", "the unchanged file has applied twice");
}

#[tokio::test]
async fn rerun_fails_only_if_its_options_give_other_rows() {
    let fixture = Fixture::start().await;
    let mut connection = Connection::connect(&fixture.cluster.addresses[0]);
    connection.execute_for_number("TABLE.CREATE u s TEXT");
    let contents = b"key,s\na,NULL\nb,x \n";
    fs::write(fixture.get_path("u.csv"), contents).unwrap();
    for mode in ["replace", "merge", "skip"] {
        let import = |flags: &str| {
            let flags = format!("--run-id r --if-exists {mode} {flags}");
            [
                fixture.run(&format!("import u u.csv {flags}")),
                fixture.run_with_input(&format!("import u - {flags}"), contents),
            ]
        };
        for flags in ["", "--null unused --format csv"] {
            for output in import(flags) {
                output.expect_status(0);
            }
            connection.execute_for_number("COMMIT - PUT u a 1 s updated PUT u b 1 s updated");
        }
        for output in ["--null NULL", "--trim"].into_iter().flat_map(import) {
            assert_contains(&output.expect_status(1).stderr, "gave other rows");
        }
    }
    fixture
        .run("import u u.csv --run-id s --trim")
        .expect_status(0);
    let output = fixture.run("import u u.csv --run-id r --trim");
    assert_contains(&output.expect_status(0).stdout, "already imported");
}

/// Imports `rows` into table `u` with `flags`, and leaves the receipt of an earlier release.
async fn import_without_rows_hash(fixture: &Fixture, rows: &str, flags: &str) {
    let mut connection = Connection::connect(&fixture.cluster.addresses[0]);
    connection.execute_for_number("TABLE.CREATE u s TEXT");
    connection
        .execute_for_number("TABLE.CREATE waybill_imports file TEXT row_count INT unix_time INT");
    fs::write(fixture.get_path("u.csv"), format!("key,s\n{rows}")).unwrap();
    fixture
        .run(&format!("import u u.csv {flags}"))
        .expect_status(0);
    let key = fixture.read_table("waybill_imports").await.remove(0).0;
    let key = str::from_utf8(&key).unwrap();
    connection.execute_for_number(&format!("COMMIT - PUT waybill_imports {key} 1 row_count 1"));
}

async fn check_reruns_without_rows_hash(rows: &str, flags: &str) {
    let fixture = Fixture::start().await;
    import_without_rows_hash(&fixture, rows, flags).await;
    let command = format!("import u u.csv {flags}");
    let output = fixture.run(&command).expect_status(0);
    assert_contains(&output.stdout, "already imported");
    assert_eq!(output.stderr, "");
    let output = fixture.run(&format!("{command} --null NULL"));
    assert_contains(&output.expect_status(1).stderr, "gave other rows");
    Connection::connect(&fixture.cluster.addresses[0]).execute_for_number("COMMIT - PUT u a 1 s x");
    let output = fixture.run(&command).expect_status(1);
    assert_contains(&output.stderr, "pass --accept-unverified-receipt");
    let output = fixture.run(&format!("{command} --accept-unverified-receipt"));
    assert_contains(&output.expect_status(0).stdout, "already imported");
    assert_eq!(fixture.run("export u").stdout, "key,s\na,x\n");
}

#[tokio::test]
async fn receipt_without_rows_hash_tells_other_options_from_an_update() {
    check_reruns_without_rows_hash("a,NULL\n", "--run-id r").await;
}

#[tokio::test]
async fn receipt_without_rows_hash_reveals_other_options_of_a_skipping_import() {
    check_reruns_without_rows_hash("a,NULL\n", "--if-exists skip").await;
}

#[tokio::test]
async fn receipt_without_rows_hash_reveals_other_options_beside_duplicate_keys() {
    for mode in ["replace", "merge"] {
        let flags = format!("--run-id r --allow-duplicate-keys --if-exists {mode}");
        check_reruns_without_rows_hash("a,superseded\na,NULL\n", &flags).await;
    }
}

#[tokio::test]
async fn receipt_without_rows_hash_reveals_other_options_after_an_update() {
    let fixture = Fixture::start().await;
    import_without_rows_hash(&fixture, "a,NULL\n", "--run-id r").await;
    // As any update of another column, this keeps the value and raises the row's version.
    Connection::connect(&fixture.cluster.addresses[0])
        .execute_for_number("COMMIT - PUT u a 1 s NULL");
    let rerun = fixture.run("import u u.csv --run-id r --null NULL");
    let rows = fixture.run("export u").expect_status(0).stdout;
    assert!(
        rerun.status != Some(0) || !rows.contains("NULL"),
        "the rerun succeeds and keeps the text NULL"
    );
}

#[tokio::test]
async fn combined_receipt_is_found_among_many_others() {
    let fixture = Fixture::start().await;
    fs::write(fixture.get_path("t.csv"), "key,n\na,1\n").unwrap();
    fixture.run("import t t.csv").expect_status(0);
    let key = fixture.read_table("waybill_imports").await.remove(0).0;
    let hash = str::from_utf8(&key).unwrap().split('/').nth(1).unwrap();
    let mut connection = Connection::connect(&fixture.cluster.addresses[0]);
    connection.execute_for_number("TABLE.CREATE b/c n INT");
    let mut keys = vec![
        format!("a0,t/1,{hash}/r"),
        format!("b/c,t/1,{hash}/s"),
        format!("t,u/1,{hash}/x"),
    ];
    for prefix in ["a/1", "a0,t/0,0", "b/1"] {
        keys.extend((0..600).map(|run_id| format!("{prefix}/{run_id}")));
    }
    let puts: String = keys
        .iter()
        .map(|key| format!(" PUT waybill_imports {key} 0"))
        .collect();
    connection.execute_for_number(&format!("COMMIT -{puts}"));
    for (run_id, expected) in [("r", "already"), ("s", "already"), ("x", "imported")] {
        let output = fixture.run(&format!("import t t.csv --run-id {run_id}"));
        assert!(
            output.expect_status(0).stdout.starts_with(expected),
            "{run_id}"
        );
    }
}
