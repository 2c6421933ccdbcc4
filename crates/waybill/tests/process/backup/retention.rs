//! `--keep-time`, and removals beside a running restore.

use std::fs;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use tempfile::TempDir;

use super::costs::archive_small_objects;
use super::record_state;
use crate::harness::{
    HttpFilter, Node, Repository, preload_clock_library, run_command, wait_until,
};

/// Restores with `arguments`, and calls `change` while the first request that starts with `prefix` waits.
fn check_restore_during(
    repository: &Repository,
    filter: &HttpFilter,
    prefix: &'static str,
    arguments: &str,
    change: impl FnOnce(),
) -> Node {
    let gate = Arc::new(Mutex::new(()));
    let (guard, rule_gate) = (gate.lock().unwrap(), gate.clone());
    filter.take_requests();
    filter.set_rule(move |request| {
        drop(request.starts_with(prefix).then(|| rule_gate.lock()));
        None
    });
    std::thread::scope(|scope| {
        let restore = scope.spawn(|| repository.restore(arguments));
        wait_until("the restore waits", || {
            filter
                .take_requests()
                .iter()
                .any(|request| request.starts_with(prefix))
        });
        filter.set_rule(|_| None);
        change();
        drop(guard);
        restore.join().unwrap()
    })
}

#[test]
fn retention_keeps_the_objects_of_a_running_restore_until_it_ends() {
    let Some((repository, filter)) = Repository::serve_through_filter() else {
        return;
    };
    let (primary, list_checkpoints) = (Node::create_primary(""), || {
        repository.list_objects("bucket/ledger/checkpoints")
    });
    let mut connection = primary.connect();
    repository.back_up(&primary, "");
    connection.put_rows("a/", 100);
    connection.execute_for_number("DB.CHECKPOINT");
    connection.put_rows("b/", 100);
    repository.back_up(&primary, "");
    let (digest, old_paths) = (connection.get_digest(), list_checkpoints());

    let restored = check_restore_during(
        &repository,
        &filter,
        "GET /bucket/ledger/tables/",
        "",
        || {
            connection.execute_for_number("TABLE.DROP - t");
            connection.execute_for_number("DB.CHECKPOINT");
            repository.back_up(&primary, "--keep-checkpoints 1");
            assert_eq!(
                old_paths
                    .iter()
                    .map(|path| path.exists())
                    .collect::<Vec<_>>(),
                [false, true]
            );
        },
    );

    assert_eq!(restored.connect().get_digest(), digest);
    repository.back_up(&primary, "--keep-checkpoints 1");
    assert_eq!(list_checkpoints().len(), 1);
}

#[test]
fn restores_of_the_end_and_of_a_time_outlast_a_merge_of_their_log() {
    for has_time in [false, true] {
        let Some((repository, filter)) = Repository::serve_through_filter() else {
            return;
        };
        let (primary, prefix) = (Node::create_primary(""), "bucket/ledger/log");
        let (_, digest) = archive_small_objects(&repository, &primary, prefix, 20)
            .pop()
            .unwrap();
        let mut arguments = String::new();
        if has_time {
            arguments = format!(
                "--time {}",
                humantime::format_rfc3339_micros(SystemTime::now())
            );
            primary.connect().put_rows("later/", 1);
            repository.back_up(&primary, "");
        }

        let restored = check_restore_during(
            &repository,
            &filter,
            "GET /bucket/ledger/log/",
            &arguments,
            || {
                primary.connect().execute_for_number("DB.CHECKPOINT");
                repository.back_up(&primary, "");
                assert!(repository.list_objects(prefix).len() <= 2);
            },
        );

        assert_eq!(restored.connect().get_digest(), digest);
    }
}

#[test]
fn pin_of_a_killed_restore_expires() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    repository.back_up(&primary, "");
    primary.connect().execute_for_number("DB.CHECKPOINT");
    let pin = fs::File::create(repository.directory.path().join("pins/0-1")).unwrap();
    for (age_s, checkpoint_count) in [(600, 2), (1000, 1)] {
        pin.set_modified(SystemTime::now() - Duration::from_secs(age_s))
            .unwrap();
        repository.back_up(&primary, "--keep-checkpoints 1");
        assert_eq!(
            repository.list_objects("checkpoints").len(),
            checkpoint_count
        );
    }
}

#[test]
fn keep_time_keeps_the_newest_checkpoint_before_its_period() {
    let (directory, repository) = (TempDir::new().unwrap(), Repository::create());
    let mut primary = Node::create_primary("");
    let offset_path = preload_clock_library(&mut primary, &directory);
    let back_up_on_day = |day: i64, retention: &str| {
        primary.connect().put_rows("a/", 1);
        primary.connect().execute_for_number("DB.CHECKPOINT");
        fs::write(&offset_path, (day * 86_400).to_ne_bytes()).unwrap();
        let mut command =
            repository.build_command(&format!("backup {retention} --address {}", primary.address));
        run_command(command.envs(primary.environment.clone())).expect_status(0);
        record_state(&primary)
    };
    let states = [0, 2, 4, 6].map(|day| back_up_on_day(day, ""));

    back_up_on_day(8, "--keep-time 3d --keep-checkpoints 4");
    assert_eq!(repository.list_ranges()[0].0, states[1].0);
    back_up_on_day(10, "--keep-time 5d --keep-checkpoints 1");
    assert_eq!(repository.list_ranges()[0].0, states[2].0);
    repository.assert_restores(&states[2]);
}
