//! `waybill undo`.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use serde_json::json;

use crate::failover::{start_cluster, wait_for_primary};
use crate::harness::{
    Node, Output, Repository, assert_contains, build_command, generate_puts, run_command,
    run_with_load, wait_until,
};

struct Fixture {
    repository: Repository,
    primary: Node,
}

impl Fixture {
    fn start(arguments: &str) -> Self {
        Self::start_with_repository(Repository::create(), arguments)
    }

    fn start_with_repository(repository: Repository, arguments: &str) -> Self {
        let primary = Node::create_primary(arguments);
        repository.back_up(&primary, "");
        Self {
            repository,
            primary,
        }
    }

    /// Runs and archives `commands`, and returns the LSN of the last one.
    #[track_caller]
    fn commit(&self, commands: &[&str]) -> u64 {
        let mut connection = self.primary.connect();
        let lsns = commands.iter().map(|it| connection.execute_for_number(it));
        let lsn = lsns.fold(0, |_, lsn| lsn);
        self.repository.back_up(&self.primary, "");
        lsn
    }

    fn undo(&self, lsn: u64, flags: &str) -> Output {
        let address = &self.primary.address;
        let arguments = format!("undo --lsn {lsn} --address {address} {flags}");
        run_command(&mut self.repository.build_command(&arguments))
    }

    fn export(&self, table: &str) -> String {
        export_table(&self.primary, table)
    }
}

fn export_table(node: &Node, selection: &str) -> String {
    let mut command = build_command(&format!("export {selection} --address {}", node.address));
    let output = run_command(&mut command).expect_status(0);
    output.stdout.replace('\r', "")
}

/// Returns the key, and the reason or else the action, of each line.
fn list_lines(output: &Output) -> Vec<String> {
    let lines = output.parse_json_lines().into_iter();
    let describe = |line: serde_json::Value| {
        let verdict = line.get("reason").unwrap_or(&line["action"]);
        format!("{} {verdict}", line["key"]).replace('"', "")
    };
    lines.map(describe).collect()
}

#[test]
fn untouched_rows_return_and_later_writes_are_listed_and_kept() {
    check_undo_beside_later_writes(Repository::create());
}

#[test]
fn undo_reads_the_old_rows_and_the_later_commits_from_s3() {
    if let Some(repository) = Repository::serve_over_s3() {
        check_undo_beside_later_writes(repository);
    }
}

fn check_undo_beside_later_writes(repository: Repository) {
    let fixture = Fixture::start_with_repository(repository, "--log-retention 0");
    let puts = ["a1", "a2", "a3", "a4", "a5", "b"].map(|key| format!("PUT t {key} 2 n 800 s x"));
    let bad_lsn = fixture.commit(&[
        &format!("COMMIT - {}", puts.join(" ")),
        "DB.CHECKPOINT",
        "COMMIT - DELETERANGE t a b INCR t b n 1 PUT t c 0",
    ]);
    // The node no longer has the first of the later commits, and the repository lacks the last.
    fixture.commit(&["COMMIT - PUT t a3 0", "COMMIT - DELETE t a3"]);
    fixture.commit(&["TABLE.CREATE u s TEXT"]);
    wait_until("the log is truncated", || {
        let puts = generate_puts("", 1000).replace("PUT t ", "PUT u ");
        fixture.commit(&[&format!("COMMIT - {puts}")]);
        let mut connection = fixture.primary.connect();
        connection.execute_for_number("DB.CHECKPOINT");
        connection.get_info_number("first_retained_lsn") > bad_lsn + 3
    });
    let mut connection = fixture.primary.connect();
    let version = connection.execute_for_number("COMMIT - INCR t a2 n -100 DELETERANGE t a4 a5");
    let digest = connection.get_digest();

    let conflicts = ["a2 written", "a3 written", "a4 written"];
    let refusal = fixture.undo(bad_lsn, "").expect_status(1);
    assert_contains(&refusal.stderr, "nothing was changed");
    assert_eq!(list_lines(&refusal), conflicts);
    assert_eq!(
        refusal.parse_json_lines()[0],
        json!({"table": "t", "key": "a2", "action": "skip", "reason": "written",
            "old": {"version": bad_lsn - 1, "columns": {"n": 800, "s": "x"}},
            "current": {"version": version, "columns": {"n": -100}}})
    );
    let dry_run = fixture.undo(bad_lsn, "--dry-run --skip-conflicts");
    let reverts = ["a5 restore", "b restore", "c delete"];
    assert_eq!(
        list_lines(&dry_run.expect_status(0)),
        [&["a1 restore"][..], &conflicts, &reverts].concat()
    );
    assert_eq!(connection.get_digest(), digest);

    let output = fixture.undo(bad_lsn, "--skip-conflicts").expect_status(0);
    assert_eq!(list_lines(&output), conflicts);
    assert_contains(&output.stderr, "3 rows restored, 1 deleted, 3 skipped");
    let expected = "key,n,s\na1,800,x\na2,-100,\na5,800,x\nb,800,x\n";
    assert_eq!(fixture.export("t"), expected);
    let digest = connection.get_digest();
    fixture.undo(bad_lsn, "").expect_status(1);
    let second_run = fixture.undo(bad_lsn, "--skip-conflicts").expect_status(0);
    assert_contains(&second_run.stderr, "was already undone at LSN");
    assert_eq!(connection.get_digest(), digest);
}

#[test]
fn import_of_every_kind_of_row_is_reverted_under_the_present_columns() {
    let fixture = Fixture::start("");
    let large_rows = generate_puts("large/", 1000);
    fixture.commit(&[
        "INDEX.CREATE - t by_n 1 n",
        "TABLE.ADDCOLUMN t gone INT",
        "COMMIT - PUT t fill 1 n 1 PUT t kept 1 n 2 PUT t merge 2 n 3 gone 3 PUT t same 1 n 4",
        &format!("COMMIT - PUT t delete 3 n 5 s x gone 5 {large_rows}"),
    ]);
    let old_large_rows = fixture.export("t --prefix large/");
    let mut connection = fixture.primary.connect();
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    let part = format!(
        "IMPORT.PART {import_id} 0 FILL t fill 1 s y PUTIFABSENT t kept 1 n 9 PUTIFABSENT t new 0 \
         MERGE t merge 1 n 9 PUT t same 1 n 4 DELETE t delete {}",
        large_rows.replace(" 1 s ", " 2 n 9 s ")
    );
    assert_eq!(connection.execute(&part), "OK");
    let bad_lsn = fixture.commit(&[&format!("COMMIT - IMPORT {import_id} 1")]);
    let unchanged_lsn = fixture.commit(&["COMMIT - INCR t same n 0"]);
    let rename_lsn = fixture.commit(&[
        "COMMIT - INCR t same n 10 INCR t kept n 10",
        "TABLE.DROPCOLUMN - t gone",
        "TABLE.RENAMECOLUMN - t n gone",
    ]);
    fixture.commit(&["TABLE.ADDCOLUMN t n INT"]);

    let output = fixture.undo(bad_lsn, "").expect_status(0);
    assert_contains(&output.stderr, "1003 rows restored, 1 deleted, 0 skipped");
    let rows = fixture.export("t");
    let (large, small): (Vec<_>, Vec<_>) = rows.lines().partition(|it| it.starts_with("large/"));
    assert_eq!(
        small.join(" "),
        "key,gone,s,n delete,5,x, fill,1,, kept,12,, merge,3,, same,14,,"
    );
    assert!(large.into_iter().eq(old_large_rows.lines().skip(1)));
    for (value, count) in [(9, 0), (3, 1), (5, 1)] {
        let reply = connection.execute(&format!("READ FIND t INDEX by_n EQ 1 {value} COUNT"));
        assert!(reply.ends_with(&format!(" {count}]]]")), "{reply}");
    }
    connection.get_digest();

    let output = fixture.undo(unchanged_lsn, "").expect_status(0);
    assert_contains(&output.stderr, "nothing was changed");
    let foreign_node = Node::create_primary("");
    for (lsn, flags, message) in [
        (rename_lsn, "", "changed the definition of table t"),
        (import_id, "", "no commit of rows"),
        (1 << 30, "", "does not have LSN"),
    ] {
        assert_contains(&fixture.undo(lsn, flags).expect_status(1).stderr, message);
    }
    (0..bad_lsn).for_each(|_| _ = foreign_node.connect().put_rows("", 1));
    let foreign = Fixture {
        primary: foreign_node,
        ..fixture
    };
    let output = foreign.undo(bad_lsn, "").expect_status(1);
    assert_contains(&output.stderr, "holds another database");
}

#[test]
fn unique_values_move_back_unless_a_lasting_row_has_them() {
    for filler_count in [1, 300] {
        let fixture = Fixture::start("");
        let bad_lsn = fixture.commit(&[
            "INDEX.CREATE - t by_n 1 n UNIQUE",
            "COMMIT - PUT t a 1 n 1 PUT t b 1 n 2 PUT t c 1 n 3 PUT t d 1 n 4",
            &format!("COMMIT - {}", generate_puts("x/", filler_count)),
            "COMMIT - PUT t a 1 n 2 PUT t b 1 n 1 PUT t c 1 n 4 DELETE t d DELETERANGE t x y",
        ]);
        // `c` cannot get 3 back, so it keeps the 4 that `d` had.
        fixture.commit(&["COMMIT - PUT t e 1 n 3"]);
        let output = fixture.undo(bad_lsn, "--skip-conflicts").expect_status(0);
        assert_eq!(list_lines(&output), ["c duplicate", "d duplicate"]);
        let rows = fixture.export("t");
        assert!(rows.starts_with("key,n,s\na,1,\nb,2,\nc,4,\ne,3,\nx/"));
        assert_eq!(rows.lines().count(), 5 + filler_count);
        fixture.primary.connect().get_digest();
    }
}

#[test]
fn commits_are_undone_newest_first_and_an_undo_is_undone_too() {
    let fixture = Fixture::start("");
    let first_lsn = fixture.commit(&["COMMIT - PUT t a 1 n 1", "COMMIT - INCR t a n 1"]);
    let second_lsn = fixture.commit(&["COMMIT - DELETE t a"]);
    let undo = |lsn, expected_rows: &str| {
        let stderr = fixture.undo(lsn, "").expect_status(0).stderr;
        assert_eq!(fixture.export("t"), format!("key,n,s\n{expected_rows}"));
        fixture.commit(&[]);
        let (_, rest) = stderr.rsplit_once(" at LSN ").unwrap();
        rest.split(':').next().unwrap().parse::<u64>().unwrap()
    };
    fixture.undo(first_lsn, "").expect_status(1);
    let undo_lsn = undo(second_lsn, "a,2,\n");
    undo(undo_lsn, "");
    undo(second_lsn, "a,2,\n");
    undo(first_lsn, "a,1,\n");

    let bad_lsn = fixture.commit(&["COMMIT - DELETE t a"]);
    let later_lsn = fixture.commit(&["COMMIT - PUT t a 1 n 20"]);
    fixture.commit(&[&format!("COMMIT undo-{later_lsn}-by-hand PUT t a 1 n 77")]);
    let output = fixture.undo(bad_lsn, "").expect_status(1);
    assert_eq!(list_lines(&output), ["a written"]);
}

#[test]
fn write_with_the_id_of_an_undo_is_kept_unless_it_restores_the_values() {
    let fixture = Fixture::start("");
    let bad_lsn = fixture.commit(&[
        "COMMIT - PUT t a 1 n 1 PUT t b 1 n 1 PUT t c 1 n 1 PUT t d 1 n 1 PUT t e 1 n 1 PUT t f 1 n 1 \
         PUT t g 1 n 1",
        "COMMIT - DELETE t a INCR t b n 1 DELETE t c INCR t d n 1 INCR t e n 1 DELETE t f INCR t g n 1",
    ]);
    let later_lsn = fixture
        .commit(&["COMMIT - PUT t a 1 n 9 PUT t b 1 n 9 DELETE t c PUT t d 1 n 9 PUT t g 0"]);
    let format_id = |digit: &str| format!("undo-{later_lsn}-{}@lsn{later_lsn}", digit.repeat(24));
    let mut connection = fixture.primary.connect();
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    let part = format!("IMPORT.PART {import_id} 0 FILL t e 1 s x PUTIFABSENT t f 1 n 77");
    assert_eq!(connection.execute(&part), "OK");
    // Only `g` gets back the values that it had before the later commit, and had others meanwhile.
    fixture.commit(&[
        &format!(
            "COMMIT {} PUT t a 1 n 77 DELETE t b DELETE t c INCR t d n 1 PUT t g 1 n 2",
            format_id("0")
        ),
        &format!("COMMIT {} IMPORT {import_id} 1", format_id("1")),
    ]);

    let output = fixture.undo(bad_lsn, "--skip-conflicts").expect_status(0);

    let expected_rows = "key,n,s\na,77,\nd,10,\ne,2,x\nf,77,\ng,1,\n";
    assert_eq!(fixture.export("t"), expected_rows);
    let expected_lines = ["a", "b", "c", "d", "e", "f"].map(|key| format!("{key} written"));
    assert_eq!(list_lines(&output), expected_lines);
}

#[test]
fn old_rows_that_are_duplicates_in_a_later_index_are_listed() {
    let fixture = Fixture::start("");
    let bad_lsn = fixture.commit(&[
        "COMMIT - PUT t a 1 n 1 PUT t b 1 n 1 PUT t c 1 n 2 PUT t d 1 n 2",
        "COMMIT - DELETERANGE t a d UPDATE t d 1 s x",
    ]);
    fixture.commit(&["INDEX.CREATE - t by_n 1 n UNIQUE"]);
    wait_until("the index is ready", || {
        fixture
            .primary
            .connect()
            .execute("INDEX.LIST")
            .contains("ready")
    });
    let output = fixture.undo(bad_lsn, "--skip-conflicts").expect_status(0);
    assert_eq!(list_lines(&output), ["b duplicate", "c duplicate"]);
    assert_eq!(fixture.export("t"), "key,n,s\na,1,\nd,2,\n");
}

#[test]
fn expiry_is_reverted_without_the_rows_that_a_later_one_or_a_drop_covers() {
    let fixture = Fixture::start("");
    let first_lsn = fixture.commit(&["TABLE.CREATE u n INT", "COMMIT - PUT t a 1 n 1"]);
    let last_lsn = fixture.commit(&["COMMIT - PUT t b 1 n 2", "COMMIT - PUT t c 0 PUT u a 0"]);
    let bad_lsn = fixture.commit(&[&format!("TABLE.EXPIRE - t BEFORE {last_lsn}")]);
    fixture.commit(&[
        &format!("TABLE.EXPIRE - t BEFORE {}", first_lsn + 1),
        "TABLE.DROP - u",
        "TABLE.CREATE u n INT",
        "COMMIT - PUT u a 0",
    ]);
    let output = fixture.undo(bad_lsn, "--skip-conflicts").expect_status(0);
    assert_eq!(list_lines(&output), ["a expired"]);
    let output = fixture.undo(last_lsn, "--skip-conflicts").expect_status(0);
    assert_eq!(list_lines(&output), ["a table_dropped"]);
    assert_eq!(fixture.export("t"), "key,n,s\nb,2,\n");
    assert_eq!(fixture.export("u"), "key,n\na,\n");
}

#[test]
fn rows_that_are_written_during_the_undo_keep_their_writes() {
    const ROW_COUNT: u64 = 10_000;
    let fixture = Fixture::start("");
    let bad_lsn = fixture.commit(&[
        &format!("COMMIT - {}", generate_puts("", ROW_COUNT as usize)),
        "COMMIT - DELETERANGE t 0 1",
    ]);
    let (written_count, is_stopped) = (AtomicU64::new(0), AtomicBool::new(false));
    let get_key = |index| format!("{:05}", index * 7919 % ROW_COUNT);
    let output = thread::scope(|scope| {
        scope.spawn(|| {
            let mut connection = fixture.primary.connect();
            for index in (0..ROW_COUNT / 2).take_while(|_| !is_stopped.load(Relaxed)) {
                let key = get_key(index);
                connection.execute_for_number(&format!("COMMIT - PUT t {key} 1 n {index}"));
                if index % 2 == 1 {
                    connection.execute_for_number(&format!("COMMIT - DELETE t {key}"));
                }
                written_count.fetch_add(1, Relaxed);
                thread::sleep(Duration::from_millis(1));
            }
        });
        let output = fixture.undo(bad_lsn, "--skip-conflicts");
        is_stopped.store(true, Relaxed);
        output.expect_status(0)
    });
    let (written_count, mut connection) = (written_count.into_inner(), fixture.primary.connect());
    for index in 0..written_count {
        let reply = connection.execute(&format!("READ GET t {}", get_key(index)));
        let expected = [format!("[n {index}]]]]"), " [null]]".into()];
        assert!(reply.ends_with(&expected[index as usize % 2]), "{reply}");
    }
    let expected_count = ROW_COUNT - written_count / 2;
    assert_eq!(connection.count_rows("0") as u64, expected_count);
    // The listed rows are those of the writes before the undo's commit.
    let lines = list_lines(&output);
    let expected_lines = (0..lines.len() as u64).map(|it| get_key(it) + " written");
    let mut expected_lines = Vec::from_iter(expected_lines);
    expected_lines.sort();
    assert!(!lines.is_empty() && lines == expected_lines);
}

#[test]
fn undo_continues_on_the_next_primary() {
    let repository = Repository::create();
    let mut nodes = start_cluster::<3>(1, "--memory-limit 512MiB");
    repository.back_up(&nodes[0], "");
    let mut connection = nodes[0].connect();
    connection.put_rows("large/", 10_000);
    let old_rows = export_table(&nodes[0], "t");
    let bad_lsn = connection.execute_for_number("COMMIT - DELETERANGE t l m");
    repository.back_up(&nodes[0], "");
    let addresses = Vec::from_iter(nodes.iter().map(|node| node.address.clone()));
    let arguments = format!("undo --lsn {bad_lsn} --address {}", addresses.join(","));
    // This import leaves too few guards for the undo, whose parts therefore wait on the first primary.
    let (import_id, mut part_index) = (connection.execute_for_number("IMPORT.BEGIN"), 0);
    let checks = " CHECK t absent 0".repeat(1 << 13);
    while connection.execute(&format!("IMPORT.PART {import_id} {part_index}{checks}")) == "OK" {
        part_index += 1;
    }
    run_with_load(addresses, |_| {
        let mut command = repository.build_command(&arguments);
        let undo = command.stderr(Stdio::piped()).spawn().unwrap();
        wait_until("the undo has begun its import", || {
            // An empty part restarts the timeout.
            connection.execute(&format!("IMPORT.PART {import_id} {part_index}"));
            connection.get_info_number("open_import_count") == 2
        });
        nodes[0].kill();
        let output = Output::from(undo.wait_with_output().unwrap()).expect_status(0);
        assert_contains(&output.stderr, "10000 rows restored");
    });
    let primary = wait_for_primary(&nodes[1..]);
    assert!(export_table(primary, "t --prefix large/") == old_rows);
}
