//! `tail --repository` and `export --repository`.

use std::fs;
use std::time::{Duration, SystemTime};

use crate::change_feed::resolve_cursor;
use crate::harness::{
    Node, Output, Repository, assert_contains, build_command, flip_bit, generate_puts, run_command,
};

fn run_on_archive(repository: &Repository, arguments: &str) -> Output {
    run_command(&mut repository.build_command(arguments))
}

fn run_on_node(node: &Node, arguments: &str) -> String {
    let mut command = build_command(&format!("{arguments} --address {}", node.address));
    run_command(&mut command).expect_status(0).stdout
}

fn get_time_between_commits() -> String {
    std::thread::sleep(Duration::from_millis(2));
    let time = humantime::format_rfc3339_micros(SystemTime::now());
    std::thread::sleep(Duration::from_millis(2));
    time.to_string()
}

/// Archives every kind of change, in several objects, checkpoints and epochs. Calls `visit` after each
/// step with its last LSN.
fn archive_changes(repository: &Repository, mut visit: impl FnMut(&Node, u64)) -> Node {
    let mut primary = Node::create_primary("");
    repository.back_up(&primary, "");
    let large_commit = format!("COMMIT - {}", generate_puts("large/", 3000));
    let wide_columns = String::from_iter((0..900).map(|index| format!(" c{index:0>120} INT")));
    let wide_table = format!("TABLE.CREATE wide{wide_columns}");
    let steps: [&[&str]; _] = [
        &[
            "TABLE.CREATE u n INT",
            "COMMIT first PUT t a 2 n 1 s x PUT u a 1 n 1",
            &large_commit,
        ],
        &[
            "DB.CHECKPOINT",
            "COMMIT - INCR t a n 5 INCR t large/00007 n 1",
            &wide_table,
        ],
        &[
            "TABLE.RENAMECOLUMN - t n count",
            "COMMIT - INCR t a count 1 PUT wide k 0",
        ],
        &[
            "COMMIT - DELETERANGE t large/001 large/002",
            "DB.CHECKPOINT",
            "TABLE.DROP - u",
        ],
        &[
            "TABLE.CREATE u other TEXT",
            "COMMIT - PUT u a 1 other y DELETE t large/00008",
        ],
    ];
    for (index, commands) in steps.into_iter().enumerate() {
        let mut connection = primary.connect();
        let import_id = connection.execute_for_number("IMPORT.BEGIN");
        connection.add_import_part(import_id, 0, 1500);
        for command in commands {
            connection.execute_for_number(command);
            repository.back_up(&primary, "");
        }
        connection.add_import_part(import_id, 1, 10 * index + 1);
        let lsn = connection.execute_for_number(&format!("COMMIT - IMPORT {import_id} 2"));
        visit(&primary, lsn);
        if index == 2 {
            primary.kill();
            primary.start();
        }
    }
    primary.connect().put_rows("last/", 1);
    repository.back_up(&primary, "");
    primary
}

#[test]
fn tail_prints_the_same_lines_from_a_backup_as_from_a_node() {
    let (repository, mut starts) = (Repository::create(), Vec::new());
    let primary = archive_changes(&repository, |_, lsn| {
        starts.push((lsn, get_time_between_commits()));
    });
    let all_lines = run_on_archive(&repository, "tail").expect_status(0);
    assert!(all_lines.stdout == run_on_node(&primary, "tail --once --after 0"));
    let lines = all_lines.parse_json_lines();
    assert!(lines.len() > 10_000);
    let cursors = [0, 2, 2000, 9000, lines.len() - 1].map(|index| &lines[index]["cursor"]);
    let mut selections = Vec::from(cursors.map(|it| format!("--after {}", it.as_str().unwrap())));
    selections.extend(["u", "t --prefix large/001"].map(|it| format!("--after 0 --table {it}")));
    for selection in selections {
        let output = run_on_archive(&repository, &format!("tail {selection}")).expect_status(0);
        let expected = run_on_node(&primary, &format!("tail --once {selection}"));
        assert!(output.stdout == expected, "{selection}");
    }
    for (lsn, time) in &starts[..2] {
        let output = run_on_archive(&repository, &format!("tail --since {time}")).expect_status(0);
        assert!(output.stdout == run_on_node(&primary, &format!("tail --once --after {lsn}")));
    }
    assert_eq!(
        repository.list_objects("pins"),
        Vec::<std::path::PathBuf>::new()
    );
}

#[test]
fn tail_of_a_backup_fails_at_a_gap_at_damage_and_for_a_foreign_cursor() {
    let (repository, primary) = (
        Repository::create(),
        Node::create_primary("--log-retention 0"),
    );
    let mut connection = primary.connect();
    let first_lsn = connection.put_rows("first/", 1);
    repository.back_up(&primary, "");
    let foreign_cursor = resolve_cursor(&Node::create_primary(""), 2);
    for (arguments, message) in [
        (&*format!("--after {foreign_cursor}"), "another database"),
        ("--after 1000", "does not have LSN 1000"),
        ("--table misspelled", "did not exist"),
    ] {
        let output = run_on_archive(&repository, &format!("tail {arguments}")).expect_status(1);
        assert_contains(&output.stderr, message);
        assert_eq!(output.stdout, "");
    }

    connection.truncate_log_past(first_lsn + 1);
    connection.put_rows("last/", 1);
    repository.back_up(&primary, "--allow-gaps");
    let output = run_on_archive(&repository, "tail --after 0").expect_status(1);
    assert_contains(&output.stdout, "first/");
    assert_contains(
        &output.stderr,
        &format!("gap or a fork after LSN {first_lsn}"),
    );
    let lines = run_on_archive(&repository, "tail")
        .expect_status(0)
        .parse_json_lines();
    assert_eq!(lines.last().unwrap()["key"], "last/00000");

    flip_bit(repository.list_objects("log").last().unwrap(), 100);
    assert_eq!(
        run_on_archive(&repository, "tail").expect_status(3).stdout,
        ""
    );
}

#[test]
fn export_from_a_backup_equals_the_export_of_that_time() {
    const SELECTIONS: [&str; 3] = ["t", "t --prefix large/00", "t --prefix a"];
    let (repository, mut states) = (Repository::create(), Vec::new());
    let primary = archive_changes(&repository, |node, lsn| {
        let exports =
            SELECTIONS.map(|it| run_on_node(node, &format!("export --row-versions {it}")));
        states.push((lsn, get_time_between_commits(), exports));
    });
    let spool = tempfile::tempdir().unwrap();
    let command = format!(
        "export --row-versions --spool-dir {}",
        spool.path().display()
    );
    for (index, (lsn, time, exports)) in states.iter().enumerate() {
        let target = match index {
            0 | 3 => format!("--time {time}"),
            _ => format!("--lsn {lsn}"),
        };
        for (selection, expected) in SELECTIONS.iter().zip(exports) {
            let output = run_on_archive(&repository, &format!("{command} {target} {selection}"));
            let output = output.expect_status(0);
            assert!(output.stdout == *expected, "{target} {selection}");
            assert_contains(&output.stderr, &format!("rows at LSN {lsn}\n"));
        }
    }
    let output = run_on_archive(&repository, &format!("{command} u")).expect_status(0);
    assert_eq!(
        output.stdout,
        run_on_node(&primary, "export --row-versions u")
    );
    let output = run_on_archive(&repository, &format!("{command} --lsn 2 u")).expect_status(1);
    assert_contains(&output.stderr, "no such table");
    assert_eq!(fs::read_dir(spool.path()).unwrap().count(), 0);
    assert!(repository.list_objects("restores").is_empty());
}

#[test]
fn export_from_a_backup_fetches_only_the_blocks_with_its_rows() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut connection = primary.connect();
    connection.execute_for_number("TABLE.CREATE u s TEXT");
    connection.put_rows("large/", 1000);
    let puts = generate_puts("small/", 1000).replace("PUT t ", "PUT u ");
    connection.execute_for_number(&format!("COMMIT - {puts}"));
    connection.put_rows("small/", 1);
    connection.execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "");
    for path in repository.list_objects("tables") {
        if path.metadata().unwrap().len() > 100_000 {
            flip_bit(&path, 100);
        }
    }
    let output = run_on_archive(&repository, "export t --prefix small/").expect_status(0);
    assert_contains(&output.stdout, "small/00000");
    for selection in ["t", "t --prefix large/"] {
        run_on_archive(&repository, &format!("export {selection}")).expect_status(3);
    }
}
