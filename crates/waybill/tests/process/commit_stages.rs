//! The stages of slow commits, in `SLOWLOG`, `INFO` and the metrics.

use std::time::Duration;

use crate::harness::{Disk, Node, wait_until};

const SYNC_DELAY: Duration = Duration::from_millis(100);

/// Returns the figure `STAGE_us=N` in `text`, or 0.
fn parse_stage(text: &str, stage: &str) -> Duration {
    let mut figures = (text.split([' ', ',', ']'])).filter_map(|word| word.split_once("_us="));
    let figure = figures.find(|&(name, _)| name == stage);
    Duration::from_micros(figure.map_or(0, |(_, micros)| micros.parse().unwrap()))
}

#[test]
fn slow_commit_names_the_sync_that_delayed_it() {
    let options = "--http-listen 127.0.0.1:0 --slow-log-threshold 0s --election-timeout 60s";
    let Some(primary) = Node::create_faulty_primary(options) else {
        return;
    };
    let voters = [(); 2].map(|()| {
        Node::create_follower_on(Disk::mount_faulty().unwrap(), &primary.address, options)
    });
    let mut client = primary.connect();
    for (nodes, pattern, stage) in [
        (std::slice::from_ref(&primary), ".wal", "sync"),
        (&voters, ".wal", "voter_sync"),
        (&voters, "/witness", "voter_witness"),
    ] {
        let file_systems = || nodes.iter().map(|node| node.disk.get_file_system());
        file_systems().for_each(|file_system| file_system.delay_syncs(pattern, SYNC_DELAY));
        // A commit can also wait behind an earlier sync, which another stage counts.
        wait_until(&format!("SLOWLOG shows the delay in {stage}"), || {
            client.put_rows("a", 1);
            parse_stage(&client.execute("SLOWLOG GET 1"), stage) >= SYNC_DELAY * 9 / 10
        });
        file_systems().for_each(|file_system| file_system.clear_faults());
    }

    wait_until("INFO has a sample with the syncs of both nodes", || {
        client.put_rows("a", 1);
        let stages = client.get_info("commit_stages_typical");
        (["sync", "voter_sync"].iter()).all(|stage| !parse_stage(&stages, stage).is_zero())
    });
    assert!(primary.fetch_metric("sampled_commits_total") >= 1.0);
    assert!(primary.fetch_metric(r#"commit_stage_seconds_total{stage="voter_sync"}"#) > 0.0);
}
