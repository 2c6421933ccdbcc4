//! `restore --lsn` with an LSN that no frame has.

use tempfile::TempDir;

use crate::failover::wait_for_primary;
use crate::harness::{Node, Repository, overwrite_bytes, preload_clock_library, wait_until};

#[test]
fn lsn_that_an_election_has_skipped_restores_the_state_before_it() {
    let (repository, later_repository) = (Repository::create(), Repository::create());
    let first = Node::create_primary("--sync-followers 0");
    let mut nodes = Vec::from([(); 2].map(|()| Node::create_follower(&first.address)));
    nodes.push(first);
    wait_until("commits are synchronous", || {
        let mut connection = wait_for_primary(&nodes).connect();
        connection.execute("CLUSTER.SYNC 1").parse::<u64>().is_ok()
    });
    let commit_row = |nodes: &[Node], key: &str| {
        let mut lsn = None;
        wait_until("the row is committed", || {
            let command = format!("COMMIT {key} PUT t {key} 0");
            lsn = (wait_for_primary(nodes)
                .connect()
                .execute(&command)
                .parse::<u64>())
            .ok();
            lsn.is_some()
        });
        lsn.unwrap()
    };
    let lsn = commit_row(&nodes, "a");
    let digest = wait_for_primary(&nodes).connect().get_digest();
    repository.back_up(wait_for_primary(&nodes), "");
    let address = wait_for_primary(&nodes).address.clone();
    let follower = nodes.iter().find(|node| node.address != address).unwrap();
    wait_until("the follower is promoted", || {
        let mut connection = follower.connect();
        connection.execute("CLUSTER.PROMOTE");
        connection.get_info("role") == "primary"
    });
    follower.wait_for_info("state", "serving");
    follower.connect().execute_for_number("DB.CHECKPOINT");
    let skipped_lsn = lsn + 1000;
    assert!(commit_row(&nodes, "b") > skipped_lsn + 1000);

    // The first has the gap between two log objects, and the second within its checkpoint.
    for repository in [repository, later_repository] {
        repository.back_up(follower, "");
        repository.assert_restores(&(skipped_lsn, digest.clone()));
    }
}

#[test]
fn lsn_that_a_forced_promotion_has_skipped_is_refused_with_the_last_kept_one() {
    let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
    let follower = Node::create_follower(&primary.address);
    let lsn = primary.connect().execute_for_number("COMMIT - PUT t a 0");
    follower.assert_same_data(&primary);
    primary.kill();
    wait_until("the follower is promoted", || {
        let mut connection = follower.connect();
        connection.execute("CLUSTER.PROMOTE ACCEPTLOSS NOMAJORITY");
        connection.get_info("role") == "primary"
    });
    follower.wait_for_info("state", "serving");
    follower.connect().execute_for_number("COMMIT - PUT t b 0");
    repository.back_up(&follower, "");

    let message = "a forced promotion or a restore discarded it";
    repository.assert_refuses(&format!("--lsn {}", lsn + 1000), 1, message);
}

#[test]
fn lsn_that_a_restart_after_a_month_has_skipped_restores_the_state_before_it() {
    let (directory, repository) = (TempDir::new().unwrap(), Repository::create());
    let mut primary = Node::create_primary("");
    let lsn = primary.connect().execute_for_number("COMMIT - PUT t a 0");
    let digest = primary.connect().get_digest();
    repository.back_up(&primary, "");
    primary.kill();
    let offset_path = preload_clock_library(&mut primary, &directory);
    overwrite_bytes(&offset_path, 0, &(30 * 86_400_i64).to_ne_bytes());
    primary.start();
    primary.connect().execute_for_number("DB.CHECKPOINT");
    assert!(primary.connect().execute_for_number("COMMIT - PUT t b 0") > 1 << 40);

    // The first has the gap between two log objects, and the second within its checkpoint.
    for repository in [repository, Repository::create()] {
        repository.back_up(&primary, "");
        repository.assert_restores(&(lsn + 1000, digest.clone()));
    }
}
