//! When checkpoints begin, and what they may cover.

use waybill_engine::{DatabaseOptions, Stage};

use crate::harness::Primary;

#[test]
fn replayed_commit_reaches_no_reader_reply_or_checkpoint_before_its_witness() {
    let primary = Primary::create();
    let database = &primary.database;
    let lsn = database.get_applied_lsn() + 1;
    let mut commit = primary.submit("COMMIT - PUT t a 0");
    primary.run_stages(&[Stage::Sequence, Stage::Write]);
    assert!(primary.run_stages(&[Stage::Apply]), "replay has not begun");
    let mut view = database.request_view(lsn).unwrap();
    drop(database.request_checkpoint());
    while primary.run_stages(&[Stage::Apply, Stage::Publish, Stage::Flush]) {}
    assert!(commit.poll_reply().is_none() && view.try_recv().is_err());
    assert!(primary.list_rows().is_empty());
    assert!(database.get_applied_lsn() < lsn && database.get_checkpoint_lsn() < lsn);

    primary.run_until_idle();
    assert_eq!(commit.poll_reply(), Some(lsn.to_string()));
    assert_eq!(view.try_recv().unwrap().get_lsn(), lsn);
    assert_eq!(primary.list_rows(), ["a="]);
    assert_eq!(database.get_checkpoint_lsn(), lsn);
}

#[test]
fn witnessed_group_is_published_without_the_replayed_one_after_it() {
    let primary = Primary::create();
    let mut first = primary.submit("COMMIT - PUT t a 1 n 1 PUT t b 0");
    primary.run_stages(&[Stage::Sequence, Stage::Write, Stage::Witness]);
    let mut second = primary.submit("COMMIT - INCR t a n 1 DELETERANGE t b c");
    primary.run_stages(&[Stage::Sequence, Stage::Write]);
    assert!(primary.run_stages(&[Stage::Apply]) && primary.run_stages(&[Stage::Apply]));
    primary.run_stages(&[Stage::Publish]);
    assert!(first.poll_reply().is_some() && second.poll_reply().is_none());
    assert_eq!(primary.list_rows(), ["a=1", "b="]);
    primary.run_stages(&[Stage::Witness, Stage::Publish]);
    assert!(second.poll_reply().is_some());
    assert_eq!(primary.list_rows(), ["a=2"]);
}

#[test]
fn primary_and_follower_take_a_checkpoint_after_each_interval() {
    let primary = Primary::create_with_options(DatabaseOptions {
        checkpoint_interval_bytes: 100_000,
        ..DatabaseOptions::default()
    });
    let follower = primary.open_empty_follower();
    let mut cursor = primary.database.get_log().open_cursor(0).unwrap().unwrap();
    let mut checkpoint_lsns = [Vec::new(), Vec::new()];
    for _ in 0..95 {
        primary.commit(&format!("COMMIT - PUT t a 1 s {}", "x".repeat(10_000)));
        follower.append_frames(cursor.read_batch(1 << 20).unwrap());
        while Stage::ALL
            .map(|stage| follower.run_stage(stage).unwrap())
            .contains(&true)
        {}
        checkpoint_lsns[0].push(primary.database.get_checkpoint_lsn());
        checkpoint_lsns[1].push(follower.get_checkpoint_lsn());
    }
    let counts =
        checkpoint_lsns.map(|lsns| lsns.windows(2).filter(|pair| pair[0] != pair[1]).count());
    assert_eq!(counts, [9, 9]);
}

#[test]
fn padding_of_small_groups_counts_towards_the_checkpoint_interval() {
    let primary = Primary::create_with_options(DatabaseOptions {
        checkpoint_interval_bytes: 1 << 20,
        ..DatabaseOptions::default()
    });
    let database = &primary.database;
    let mut checkpoint_lsns = Vec::new();
    for _ in 0..1024 {
        primary.commit("COMMIT - INCR t a n 1");
        checkpoint_lsns.push(database.get_checkpoint_lsn());
        assert!(
            database
                .get_log()
                .get_bytes_after(database.get_checkpoint_lsn())
                < 2 << 20
        );
    }
    checkpoint_lsns.dedup();
    assert!(checkpoint_lsns.len() <= 5, "{checkpoint_lsns:?}");
}

#[test]
fn view_at_the_published_lsn_is_available_while_later_commits_are_unwitnessed() {
    let primary = Primary::create();
    let lsn = primary.commit("COMMIT - PUT t a 0");
    for _ in 0..2 {
        primary.submit("COMMIT - PUT t b 0");
        primary.run_stages(&[Stage::Sequence, Stage::Write, Stage::Apply]);
    }
    let [mut published, mut unpublished] =
        [lsn, lsn + 1].map(|lsn| primary.database.request_view(lsn).unwrap());
    assert_eq!(published.try_recv().unwrap().get_lsn(), lsn);
    assert!(unpublished.try_recv().is_err());
    primary.run_until_idle();
    assert_eq!(unpublished.try_recv().unwrap().get_lsn(), lsn + 1);
}

/// Open bug: `journal/bug-many-tables-stall-commits.md`.
#[test]
#[should_panic(expected = "the I/O of a checkpoint grows with the table count")]
fn checkpoint_of_the_same_rows_needs_similar_io_in_many_tables() {
    const ROW_COUNT: usize = 500;
    let [few_count, many_count] = [1, ROW_COUNT].map(|table_count| {
        let primary = Primary::create();
        for index in 0..table_count {
            primary.commit(&format!("TABLE.CREATE t{index} n INT"));
        }
        for index in 0..ROW_COUNT {
            primary.commit(&format!("COMMIT - PUT t{} {index} 0", index % table_count));
        }
        drop(primary.database.request_checkpoint());
        primary.run_stages(&[Stage::Apply, Stage::Publish]);
        let initial_count = primary.disk.get_step_count();
        while primary.run_stages(&[Stage::Flush]) {}
        primary.disk.get_step_count() - initial_count
    });
    assert!(few_count > 0);
    assert!(
        many_count <= 10 * few_count,
        "the I/O of a checkpoint grows with the table count: {many_count} operations against {few_count}"
    );
}
