//! The life cycle of imports.

use waybill_engine::{DatabaseOptions, Stage, compute_digest};

use crate::harness::{Primary, generate_puts};

const COMMIT_STAGES: [Stage; 5] = {
    use Stage::{Apply, Publish, Sequence, Witness, Write};
    [Sequence, Write, Witness, Apply, Publish]
};

#[test]
fn import_is_ordered_by_its_commit_and_last_write_wins() {
    let primary = Primary::create();
    let import_id = primary.stage_import("PUT t b 1 n 1 PUT t a 1 n 1 PUT t a 1 n 2 PUT t c 0");
    primary.execute(&format!("IMPORT.PART {import_id} 1 DELETE t c DELETE t d"));
    primary.commit("COMMIT - PUT t a 1 n 9 PUT t d 0");
    assert_eq!(primary.list_rows(), ["a=9", "d="]);
    assert!(
        primary
            .execute(&format!("COMMIT - IMPORT {import_id} 2 INSERT t a 0"))
            .starts_with("CONFLICT operation=1")
    );
    primary.commit(&format!("COMMIT - IMPORT {import_id} 2 INCR t b n 1"));
    assert_eq!(primary.list_rows(), ["a=2", "b=2"]);
}

#[test]
fn parts_are_validated() {
    let primary = Primary::create();
    let id = primary.stage_import("PUT t a 0");
    for (command, expected) in [
        (format!("IMPORT.PART {id} 0 PUT t a 0"), "OK"),
        (format!("IMPORT.PART {id} 0 PUT t b 0"), "differs from"),
        (format!("IMPORT.PART {id} 2 PUT t b 0"), "skips part 1"),
        (
            format!("IMPORT.PART {id} 1 INCR t b n 1"),
            "only PUT, PUTIFABSENT, INSERT, MERGE, FILL, DELETE, CHECK and KEEPNEWER",
        ),
        (format!("COMMIT - IMPORT {id} 2"), "part_count is 2"),
        (
            "IMPORT.PART 999 0 PUT t a 0".into(),
            "import 999 is not open",
        ),
    ] {
        let reply = primary.execute(&command);
        assert!(reply.contains(expected), "{command}: {reply}");
    }
    primary.commit(&format!("COMMIT - IMPORT {id} 1"));
    assert_eq!(primary.list_rows(), ["a="]);
}

#[test]
fn small_commit_overtakes_queued_import_frames() {
    let primary = Primary::create();
    let import_id = primary.commit("IMPORT.BEGIN");
    let mut part = primary.submit(&format!(
        "IMPORT.PART {import_id} 0 {}",
        generate_puts("k", 3000)
    ));
    let mut import_commit = primary.submit(&format!("COMMIT - IMPORT {import_id} 1"));
    let mut small_commit = primary.submit("COMMIT - PUT t a 0");
    primary.run_stages(&COMMIT_STAGES);
    assert!(small_commit.poll_reply().is_some() && part.poll_reply().is_none());
    primary.run_until_idle();
    assert!(import_commit.poll_reply().unwrap().parse::<u64>().is_ok());
    assert_eq!(primary.list_rows().len(), 3001);
}

#[test]
fn only_the_commit_of_an_import_waits_for_its_staging() {
    let primary = Primary::create();
    let import_id = primary.commit("IMPORT.BEGIN");
    let mut part = primary.submit(&format!("IMPORT.PART {import_id} 0 PUT t a 0"));
    let mut import_commit = primary.submit(&format!("COMMIT - IMPORT {import_id} 1"));
    let mut small_commit = primary.submit("COMMIT - PUT t b 0");
    while primary.run_stages(&COMMIT_STAGES) {}
    assert!(part.poll_reply().is_some() && small_commit.poll_reply().is_some());
    assert_eq!(import_commit.poll_reply(), None);
    assert!(primary.run_stages(&[Stage::Import]));
    while primary.run_stages(&COMMIT_STAGES) {}
    assert!(import_commit.poll_reply().is_some());
    assert_eq!(primary.list_rows(), ["a=", "b="]);
}

/// The imports exceed the limit of the staging backlog, and the aborted one leaves queued chunks.
#[test]
fn follower_applies_imports_without_its_import_stage() {
    let primary = Primary::create();
    let value = "x".repeat(100_000);
    let import_ids = [(); 3].map(|()| primary.commit("IMPORT.BEGIN"));
    for index in 0..30 {
        for id in import_ids {
            primary.execute(&format!(
                "IMPORT.PART {id} {index} PUT t {id}-{index} 1 s {value}"
            ));
        }
    }
    primary.commit(&format!("COMMIT - IMPORT {} 30", import_ids[2]));
    primary.execute(&format!("IMPORT.ABORT {}", import_ids[1]));
    primary.commit(&format!("COMMIT - IMPORT {} 30", import_ids[0]));
    assert_eq!(primary.list_rows().len(), 60);

    let follower = primary.open_empty_follower();
    let mut cursor = primary.database.get_log().open_cursor(0).unwrap().unwrap();
    while follower.get_applied_lsn() < primary.database.get_applied_lsn() {
        follower.append_frames(cursor.read_batch(1 << 20).unwrap());
        for stage in COMMIT_STAGES {
            follower.run_stage(stage).unwrap();
        }
    }
    assert_eq!(
        compute_digest(&follower.get_view()).unwrap(),
        compute_digest(&primary.database.get_view()).unwrap()
    );
    assert!(!follower.run_stage(Stage::Import).unwrap());
}

#[test]
fn import_is_aborted_for_each_documented_cause() {
    let causes: [fn(Primary, u64) -> Primary; 5] = [
        |primary, id| {
            primary.execute(&format!("IMPORT.ABORT {id}"));
            primary
        },
        |primary, _| primary.restart_after_power_loss(),
        |primary, _| {
            primary.commit("TABLE.DROP - t");
            primary
        },
        |primary, _| {
            primary.clock.advance(61);
            primary
        },
        |primary, _| {
            primary.commit(&format!("COMMIT - {}", generate_puts("k", 200)));
            primary
        },
    ];
    for cause in causes {
        let primary = Primary::create_with_options(DatabaseOptions {
            import_log_limit_bytes: 100_000,
            ..DatabaseOptions::default()
        });
        let import_id = primary.stage_import("PUT t a 0");
        assert_eq!(primary.database.get_open_import_count(), 1);
        let primary = cause(primary, import_id);
        assert!(
            primary
                .execute(&format!("COMMIT - IMPORT {import_id} 1"))
                .contains("is not open")
        );
        assert_eq!(primary.database.get_open_import_count(), 0);
        assert!(primary.commit("IMPORT.BEGIN") > import_id);
    }
}

#[test]
fn stall_does_not_abort_an_import_whose_client_waits_for_a_reply() {
    for (request, delay_s) in [("PART", 0), ("PART", 20), ("COMMIT", 20)] {
        let primary = Primary::create();
        let import_id = primary.stage_import("PUT t a 1 n 1");
        let stall_commits = |duration_s: u64| {
            for _ in 0..duration_s {
                primary.run_stages(&[Stage::Sequence]);
                primary.clock.advance(1);
            }
        };
        drop(primary.submit("COMMIT - DELETE t z"));
        stall_commits(delay_s);
        let mut pending = primary.submit(&match request {
            "PART" => format!("IMPORT.PART {import_id} 1 DELETE t b"),
            _ => format!("COMMIT - IMPORT {import_id} 1"),
        });
        stall_commits(200);
        primary.run_until_idle();
        if request == "PART" {
            assert_eq!(pending.poll_reply().unwrap(), "OK");
            primary.commit(&format!("COMMIT - IMPORT {import_id} 2"));
        }
        assert_eq!(primary.list_rows(), ["a=1"]);
    }
}

#[test]
fn import_is_not_idle_while_its_conflict_is_withheld() {
    let primary = Primary::create_with_options(DatabaseOptions {
        import_timeout: std::time::Duration::from_secs(3),
        ..DatabaseOptions::default()
    });
    let commit = format!("COMMIT - IMPORT {} 1", primary.stage_import("PUT t a 0"));
    drop(primary.submit("COMMIT - DELETE t z"));
    let mut pending = primary.submit(&format!("{commit} CHECK t z *"));
    for _ in 0..8 {
        primary.run_stages(&[Stage::Sequence]);
        primary.clock.advance(1);
    }
    primary.run_until_idle();
    assert!(pending.poll_reply().unwrap().starts_with("CONFLICT"));
    primary.commit(&commit);
}

#[test]
fn tables_of_all_open_imports_are_limited() {
    let primary = Primary::create();
    let mut operations = Vec::new();
    for index in 0..1024 {
        drop(primary.submit(&format!("TABLE.CREATE t{index} n INT")));
        operations.push(format!("DELETE t{index} a"));
    }
    primary.run_until_idle();
    let import_ids = [(); 128].map(|()| primary.stage_import(&operations.join(" ")));
    let add_part = |part: &str| primary.execute(&format!("IMPORT.PART {} {part}", import_ids[0]));
    assert_eq!(add_part("1 DELETE t0 b"), "OK");
    let reply = add_part("2 DELETE t b");
    assert!(
        reply.starts_with("TRYAGAIN") && reply.contains("131072"),
        "{reply}"
    );
    assert_eq!(
        primary.execute(&format!("IMPORT.ABORT {}", import_ids[1])),
        "OK"
    );
    assert_eq!(add_part("2 DELETE t b"), "OK");
}
