//! `restore --time` on a primary whose wall clock steps.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use chrono::{DateTime, FixedOffset, Utc};
use tempfile::TempDir;

use crate::harness::{
    Disk, Node, Repository, assert_contains, overwrite_bytes, preload_clock_library, run_command,
    run_in_directory, wait_until,
};

/// Commits once with each clock offset, in seconds; `None` restarts the primary. Checks that the
/// true time before each commit but the first gives the state of that time or, exactly where
/// `refusals` has a message, is refused.
fn check_restores(offsets_s: &[Option<i64>], refusals: &[Option<&str>]) {
    let directory = TempDir::new().unwrap();
    let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
    let offset_path = preload_clock_library(&mut primary, &directory);
    let mut states = Vec::new();
    for offset_s in [&None].into_iter().chain(offsets_s) {
        let Some(offset_s) = offset_s else {
            primary.kill();
            primary.start();
            continue;
        };
        states.push((SystemTime::now(), primary.connect().get_digest()));
        overwrite_bytes(&offset_path, 0, &offset_s.to_ne_bytes());
        (primary.connect()).execute_for_number("COMMIT - INCR t k n 1");
        if states.len() % 2 == 0 {
            repository.back_up(&primary, "");
        }
    }
    repository.back_up(&primary, "");
    assert_eq!(states.len() - 1, refusals.len());
    for ((time, digest), refusal) in states[1..].iter().zip(refusals) {
        let arguments = format!("--time {}", humantime::format_rfc3339_micros(*time));
        match refusal {
            Some(message) => repository.assert_refuses(&arguments, 1, message),
            None => {
                let restored = repository.restore(&arguments).connect().get_digest();
                assert_eq!(restored, *digest);
            }
        }
    }
}

const OUT_OF_ORDER: Option<&str> = Some("the commit times are out of order");
const AHEAD: Option<&str> = Some("the primary's clock was ahead");

#[test]
fn corrected_forward_step_refuses_the_times_that_it_covers() {
    let offsets_s = [0, 0, 3600, 0, 0].map(Some);
    check_restores(&offsets_s, &[None, AHEAD, AHEAD, OUT_OF_ORDER]);
}

#[test]
fn corrected_backward_step_refuses_the_times_that_it_covers() {
    let offsets_s = [0, 0, -3600, -3600, 0, 0].map(Some);
    let stepped_back = Some("the primary's clock had stepped back");
    check_restores(
        &offsets_s,
        &[OUT_OF_ORDER, stepped_back, stepped_back, stepped_back, None],
    );
}

#[test]
fn new_primary_with_clock_ahead_is_not_trusted() {
    let offsets_s = [Some(0), Some(0), None, Some(3600), Some(3600)];
    check_restores(&offsets_s, &[None, AHEAD, AHEAD]);
}

#[test]
fn restart_with_right_clock_refuses_nothing() {
    check_restores(&[Some(0), Some(0), None, Some(0), Some(0)], &[None; 3]);
}

#[test]
fn time_with_offset_restores_idle_period_and_prints_commit_time() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut connection = primary.connect();
    let before_commit = SystemTime::now();
    connection.put_rows("a/", 1);
    let (time, digest) = (SystemTime::now(), connection.get_digest());
    // Longer than the difference that two clocks may have.
    sleep(Duration::from_secs(3));
    connection.put_rows("b/", 1);
    repository.back_up(&primary, "");
    let offset = FixedOffset::east_opt(3600).unwrap();
    let text = DateTime::<Utc>::from(time)
        .with_timezone(&offset)
        .to_rfc3339();
    assert_contains(&text, "+01:00");
    let (output, mut restored) = repository.run_restore(&format!("--time {text}"));
    let stdout = output.expect_status(0).stdout;
    let printed = humantime::parse_rfc3339(stdout.split_whitespace().last().unwrap()).unwrap();
    assert!((before_commit..time).contains(&printed), "{stdout}");
    restored.start();
    assert_eq!(restored.connect().get_digest(), digest);
}

#[test]
fn time_is_that_of_a_primary_whose_clock_was_always_behind() {
    let (directory, repository) = (TempDir::new().unwrap(), Repository::create());
    let mut primary = Node::new(Disk::create_plain(), "");
    run_in_directory("init", &primary.disk.get_data_directory()).expect_status(0);
    let offset_path = preload_clock_library(&mut primary, &directory);
    overwrite_bytes(&offset_path, 0, &(-3600_i64).to_ne_bytes());
    primary.start();
    primary.connect().execute_for_number("TABLE.CREATE t n INT");
    let time = SystemTime::now() - Duration::from_secs(3600);
    let digest = primary.connect().get_digest();
    primary
        .connect()
        .execute_for_number("COMMIT - INCR t k n 1");
    primary.kill();
    primary.environment.clear();
    primary.start();
    primary
        .connect()
        .execute_for_number("COMMIT - INCR t k n 1");
    repository.back_up(&primary, "");
    let arguments = format!("--time {}", humantime::format_rfc3339_micros(time));
    let restored = repository.restore(&arguments).connect().get_digest();
    assert_eq!(restored, digest);
}

#[test]
fn continuous_backup_warns_of_a_primary_whose_clock_is_behind() {
    let (directory, repository) = (TempDir::new().unwrap(), Repository::create());
    let mut primary = Node::create_primary("");
    let offset_path = preload_clock_library(&mut primary, &directory);
    overwrite_bytes(&offset_path, 0, &(-3600_i64).to_ne_bytes());
    primary.kill();
    primary.start();

    let _archiver = repository.start_backup(&format!("--continuous --address {}", primary.address));

    wait_until("the backup warns", || {
        primary.connect().put_rows("a/", 1);
        repository
            .read_backup_log()
            .contains(" s behind this machine's")
    });
}

#[test]
fn retention_does_not_lower_the_lsn_of_a_later_restore() {
    let (directory, mut original) = (TempDir::new().unwrap(), Node::create_primary(""));
    let offset_path = preload_clock_library(&mut original, &directory);
    let run_on_day = |day: i64, repository: &Repository, arguments: String| {
        fs::write(&offset_path, (day * 86_400).to_ne_bytes()).unwrap();
        let mut command = repository.build_command(&arguments);
        run_command(command.envs(original.environment.clone())).expect_status(0);
    };
    let restore_on_day = |day, repository: &Repository| {
        let mut node = Node::new(Disk::create_plain(), "");
        let path = node.disk.get_data_directory();
        run_on_day(
            day,
            repository,
            format!("restore --data-dir {}", path.display()),
        );
        node.start();
        node
    };
    let [first_repository, repository] = [(); 2].map(|()| Repository::create());
    first_repository.back_up(&original, "");
    // Its LSNs are ahead of its clock, as after a lossy promotion.
    let primary = restore_on_day(10, &first_repository);
    primary.connect().put_rows("a/", 1);
    repository.back_up(&primary, "");
    let used_lsn = restore_on_day(20, &repository).connect().put_rows("b/", 1);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    let arguments = format!("backup --keep-checkpoints 1 --address {}", primary.address);
    run_on_day(20, &repository, arguments);
    assert_eq!(repository.list_objects("checkpoints").len(), 1);
    let later_lsn = restore_on_day(20, &repository).connect().put_rows("c/", 1);
    assert!(later_lsn > used_lsn, "the later restore has lower LSNs");
}
