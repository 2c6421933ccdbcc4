//! Followers that load the cached queries of another node.

use std::ops::Range;

use crate::cold_reads::evict_table_files;
use crate::harness::{Disk, Node, assert_contains, report_skip, wait_until};

const PREFIX_COUNT: usize = 100;
const READ_INDEXES: Range<usize> = 10..30;

/// Returns `None` if the page cache cannot lose the files.
fn start_cluster() -> Option<[Node; 3]> {
    const TMPFS_MAGIC: i64 = 0x0102_1994;
    let primary = Node::create_primary("");
    let file_system = rustix::fs::statfs(primary.disk.get_data_directory()).unwrap();
    if file_system.f_type == TMPFS_MAGIC {
        report_skip("the temporary directory is in memory");
        return None;
    }
    let followers = [(); 2].map(|()| {
        let arguments = "--http-listen 127.0.0.1:0";
        Node::create_follower_on(Disk::create_plain(), &primary.address, arguments)
    });
    let mut client = primary.connect();
    let lsns = (0..PREFIX_COUNT).map(|index| client.put_rows(&format!("{index}/"), 100));
    let last_lsn = lsns.max().unwrap();
    for node in followers.iter().chain([&primary]) {
        let mut client = node.connect();
        client.execute(&format!("READ MINLSN {last_lsn} GET t absent"));
        client.execute_for_number("DB.CHECKPOINT");
    }
    let [first, second] = followers;
    Some([primary, first, second])
}

/// Sends a lookup and a scan for each index. Returns how many of them the row cache has answered.
fn count_cache_hits(node: &Node, indexes: Range<usize>) -> u64 {
    let mut client = node.connect();
    let initial_hit_count = client.get_info_number("row_cache_hit_count");
    for index in indexes {
        let read = format!("READ GET t {index}/00001 SCAN t PREFIX {index}/ REV LIMIT 10");
        assert_contains(&client.execute(&read), &format!("{index}/00090"));
    }
    client.get_info_number("row_cache_hit_count") - initial_hit_count
}

#[test]
fn restarted_follower_is_ready_once_it_has_the_cached_queries_of_another() {
    let Some([primary, reader, mut restarted]) = start_cluster() else {
        return;
    };
    count_cache_hits(&reader, READ_INDEXES);
    count_cache_hits(&primary, 50..51);
    restarted.kill();
    evict_table_files(&restarted);

    restarted.spawn();
    wait_until("the follower is ready", || {
        restarted.fetch_page("/ready").status == 200
    });

    let hit_count = count_cache_hits(&restarted, READ_INDEXES);
    wait_until("the warm-up is logged", || {
        restarted.read_stderr().contains("query_count=")
    });
    assert_contains(&restarted.read_stderr(), "query_count=40");
    assert!(hit_count >= 2 * READ_INDEXES.len() as u64, "{hit_count}");
}

#[test]
fn follower_becomes_ready_although_no_peer_has_cached_queries() {
    let Some([primary, _other, mut restarted]) = start_cluster() else {
        return;
    };
    restarted.kill();
    evict_table_files(&restarted);

    restarted.spawn();
    wait_until("the follower is ready", || {
        restarted.fetch_page("/ready").status == 200
    });

    assert_contains(&restarted.read_stderr(), "query_count=0");
    restarted.assert_same_data(&primary);
}

#[test]
fn voter_with_an_empty_page_cache_loads_the_rows_that_commits_read() {
    let Some([primary, voter, _other]) = start_cluster() else {
        return;
    };
    let mut client = primary.connect();
    for index in READ_INDEXES {
        let reply = client.execute(&format!("COMMIT - INSERT t {index}/00001 0"));
        assert_contains(&reply, "CONFLICT");
    }

    wait_until("the voter has loaded the rows", || {
        evict_table_files(&voter);
        voter.connect().get_info_number("row_cache_hit_count") >= READ_INDEXES.len() as u64
    });

    assert!(count_cache_hits(&voter, READ_INDEXES) >= READ_INDEXES.len() as u64);
}

#[test]
fn promoted_voter_with_an_empty_page_cache_evicts_only_its_cached_scans() {
    let Some([_primary, voter, _other]) = start_cluster() else {
        return;
    };
    count_cache_hits(&voter, READ_INDEXES);
    let mut client = voter.connect();
    let initial_bytes = client.get_info_number("row_cache_bytes");
    evict_table_files(&voter);

    client.execute("CLUSTER.PROMOTE");
    assert_eq!(client.get_info("role"), "primary");

    let scan_bytes = READ_INDEXES.len() as u64 * 10 * 100;
    wait_until("the scans are evicted", || {
        client.get_info_number("row_cache_bytes") <= initial_bytes - scan_bytes
    });
    let miss_count = client.get_info_number("row_cache_miss_count");
    for index in READ_INDEXES {
        assert_contains(
            &client.execute(&format!("READ GET t {index}/00001")),
            "00001",
        );
    }
    assert_eq!(client.get_info_number("row_cache_miss_count"), miss_count);
}

#[test]
fn small_follower_loads_the_filters_of_commit_ids_once_it_is_a_voter() {
    const OPTIONS: &str = "--test-memory-limit 64MiB";
    let primary = Node::create_primary(OPTIONS);
    let followers =
        [(); 3].map(|()| Node::create_follower_on(Disk::create_plain(), &primary.address, OPTIONS));
    let (mut client, mut last_lsn) = (primary.connect(), 0);
    for batch_index in 0..20 {
        let commits = (0..500).map(|index| format!("COMMIT {batch_index}/{index} DELETE t a"));
        let commits = Vec::from_iter(commits);
        client.send(&Vec::from_iter(commits.iter().map(String::as_str)));
        for _ in commits {
            last_lsn = client.receive().parse().unwrap();
        }
    }
    let mut observer = followers[2].connect();
    observer.execute(&format!("READ MINLSN {last_lsn} GET t a"));
    let initial_bytes = observer.get_info_number("commit_id_index_bytes");

    client.execute_for_number(&format!("CLUSTER.ADD {}", followers[2].address));

    wait_until("the new voter has loaded the filters", || {
        observer.get_info_number("commit_id_index_bytes") > initial_bytes
    });
}
