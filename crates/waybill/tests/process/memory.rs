//! Large reads on a node whose memory is already in use.

use std::sync::Barrier;

use waybill_faultfs::{Fault, Operation, generate_filler};

use crate::harness::{Connection, Node, assert_contains, encode_commands, wait_until};

const MIB: u64 = 1 << 20;

/// Sends each of `requests` on its own connection, all at once and three times. Returns the number of
/// complete replies. The others must be `TRYAGAIN`.
fn run_read_bursts(node: &Node, requests: &[String]) -> usize {
    let barrier = Barrier::new(requests.len());
    let run_client = |request: &str| {
        let mut client = node.connect();
        let reply_starts = [(); 3].map(|()| {
            barrier.wait();
            String::from_iter(client.execute(request).chars().take(100))
        });
        let errors = reply_starts.iter().filter(|start| !start.starts_with('['));
        let error_count = errors
            .inspect(|error| assert_contains(error, "TRYAGAIN"))
            .count();
        reply_starts.len() - error_count
    };
    std::thread::scope(|scope| {
        let clients = Vec::from_iter(
            requests
                .iter()
                .map(|request| scope.spawn(|| run_client(request))),
        );
        clients
            .into_iter()
            .map(|client| client.join().unwrap())
            .sum()
    })
}

#[test]
fn burst_of_large_scans_beside_full_caches_keeps_the_memory_limit() {
    let primary = Node::create_primary("--memory-limit 1GiB --log-retention 64MiB");
    let mut client = primary.connect();
    for index in 0..8 {
        let value = generate_filler(&index.to_string(), 4_000_000);
        client.execute_for_number(&format!("COMMIT - PUT t large/{index} 1 s {value}"));
    }
    let value = "x".repeat(2000);
    let join_keys = |group_index: usize, prefix: &str, suffix: &str| {
        String::from_iter(
            (0..100).map(|index| format!(" {prefix} t {group_index}/{index}{suffix}")),
        )
    };
    for group_indexes in Vec::from_iter(0..4500).chunks(20) {
        let puts = group_indexes
            .iter()
            .map(|&index| join_keys(index, "PUT", &format!(" 1 s {value}")));
        client.execute_for_number(&format!("COMMIT -{}", String::from_iter(puts)));
    }
    client.execute_for_number("DB.CHECKPOINT");
    let mut fill_caches = || {
        (0..4500).any(|group_index| {
            client.execute(&format!("READ{}", join_keys(group_index, "GET", "")));
            primary.get_peak_memory_bytes() >= 880 * MIB
        })
    };
    // The caches need both reads and time to grow, so the timeout starts only after five passes.
    if !(0..5).any(|_| fill_caches()) {
        wait_until("the node uses 880 MiB", fill_caches);
    }

    let scans = (0..48).map(|index| format!("READ SCAN t PREFIX large/ LIMIT {}", 1 + index % 8));
    assert!(run_read_bursts(&primary, &Vec::from_iter(scans)) > 0);

    let peak_mib = primary.get_peak_memory_bytes().div_ceil(MIB);
    assert!(peak_mib <= 1024, "peak_mib={peak_mib}");
    wait_until("the largest scan succeeds", || {
        client.execute("READ SCAN t PREFIX large/ LIMIT 8").len() > 32_000_000
    });
}

#[test]
fn scans_after_a_start_on_a_full_disk_keep_the_memory_limit() {
    let Some(mut primary) = Node::create_faulty_primary("--memory-limit 512MiB") else {
        return;
    };
    let mut client = primary.connect();
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    for part_index in 0..340 {
        client.add_import_part(import_id, part_index, 1000);
    }
    // No checkpoint may follow the commit.
    let file_system = primary.disk.get_file_system();
    file_system.inject_fault(Fault::new(Operation::Rename, "/store/").with_failure_count(u64::MAX));
    client.execute_for_number(&format!("COMMIT - IMPORT {import_id} 340"));
    primary.kill();
    let file_system = primary.disk.get_file_system();
    // Another program takes the space of the spilled files, the spare segments and the reserve file.
    std::fs::remove_file(primary.disk.list_files("wal", "reserve").remove(0)).unwrap();
    let mut files = file_system.list_files();
    files.retain(|path, _| {
        let path = path.to_str().unwrap();
        !path.contains("/store/") && !path.contains("/spare")
    });
    file_system.set_capacity(Some(files.values().sum::<u64>() + 8 * MIB));
    primary.start();
    let start_mib = primary.get_peak_memory_bytes() / MIB;
    assert!(
        start_mib > 340,
        "the rows were flushed: start_mib={start_mib}"
    );

    let scan = "READ SCAN t PREFIX import/ LIMIT 40000".to_owned();
    run_read_bursts(&primary, &vec![scan; 4]);

    let peak_mib = primary.get_peak_memory_bytes().div_ceil(MIB);
    assert!(peak_mib <= 512, "peak_mib={peak_mib}");
    let mut client = primary.connect();
    wait_until("a scan of 1 MB succeeds", || {
        client
            .execute("READ SCAN t PREFIX import/7- LIMIT 1000")
            .len()
            > 1_000_000
    });
}

#[test]
fn queued_reads_beside_large_commits_keep_the_memory_limit() {
    assert!(
        (0..10).any(|_| check_queued_reads()),
        "no queued read has had to release its view"
    );
}

/// Asserts the memory limit while reads queue beside large commits. Returns whether one of them
/// has had to release its view, which depends on the timing.
fn check_queued_reads() -> bool {
    let primary = Node::create_primary("--memory-limit 512MiB --log-retention 64MiB");
    let mut client = primary.connect();
    let send_read = |request: &str| {
        let mut reader = primary.connect();
        reader.send(&[request]);
        reader
    };
    // These reads take all permits, because the memtables of the snapshot keep the deleted rows.
    let deletions = String::from_iter((0..100_000).map(|key| format!(" DELETE t {key}")));
    client.send(&[&format!("COMMIT -{deletions}"), "SNAPSHOT.OPEN"]);
    let [_, snapshot] = [(); 2].map(|()| client.receive());
    let snapshot_id = snapshot.split([' ', ']']).nth(1).unwrap();
    let long_read = format!(
        "READ SNAPSHOT {snapshot_id}{}",
        " SCAN t LIMIT 1".repeat(5000)
    );
    let long_readers = [(); 24].map(|()| send_read(&long_read));

    // Each of these waits with a view of other memtables.
    let value = generate_filler("value", 3_000_000);
    let readers = [(); 40].map(|()| {
        for key in 0..6 {
            client.execute_for_number(&format!("COMMIT - PUT t large/{key} 1 s {value}"));
        }
        send_read("READ GET t large/0")
    });

    let peak_mib = primary.get_peak_memory_bytes().div_ceil(MIB);
    assert!(peak_mib <= 512, "peak_mib={peak_mib}");
    drop(long_readers);
    readers.into_iter().any(has_released_view)
}

fn has_released_view(mut reader: Connection) -> bool {
    let reply = reader.receive();
    reply.starts_with("TRYAGAIN") && reply.contains("keeps old rows in memory")
}

#[test]
fn queued_digests_beside_large_commits_keep_the_memory_limit() {
    assert!(
        (0..10).any(|_| check_queued_digests()),
        "no queued digest has had to release its view"
    );
}

/// As [`check_queued_reads`], for `DB.DIGEST`.
fn check_queued_digests() -> bool {
    let primary = Node::create_primary("--memory-limit 512MiB --log-retention 64MiB");
    let mut client = primary.connect();
    let request_digest = || {
        let mut reader = primary.connect();
        reader.send(&["DB.DIGEST"]);
        reader
    };
    for group_index in 0..10 {
        let puts = (0..100_000).map(|index| format!(" PUT t {group_index}/{index} 1 s x"));
        client.execute_for_number(&format!("COMMIT -{}", String::from_iter(puts)));
    }
    client.execute_for_number("DB.CHECKPOINT");
    let queue = [(); 500].map(|()| request_digest());

    // Each of these waits with a view of other memtables.
    let value = generate_filler("value", 3_000_000);
    let readers = [(); 40].map(|()| {
        for key in 0..6 {
            client.execute_for_number(&format!("COMMIT - PUT t large/{key} 1 s {value}"));
        }
        request_digest()
    });

    let peak_mib = primary.get_peak_memory_bytes().div_ceil(MIB);
    assert!(peak_mib <= 512, "peak_mib={peak_mib}");
    drop(queue);
    let has_released_view = readers.into_iter().any(has_released_view);
    wait_until("a digest succeeds", || {
        client.execute("DB.DIGEST").starts_with('[')
    });
    has_released_view
}

/// The heap of each keeps memory that no cache can give back.
#[test]
fn smallest_limit_allows_only_eight_blocking_threads() {
    let primary = Node::create_primary("--memory-limit 512MiB");
    // So many arguments are bound on a blocking thread.
    let operations = Vec::from_iter((0..4100).map(|index| format!("INCR t k{index} n 1")));
    let request = encode_commands(&[&format!("COMMIT - {}", operations.join(" "))]);
    let (head, tail) = request.split_at(request.len() - 1);
    let mut clients: Vec<_> = (0..40).map(|_| primary.connect()).collect();
    for _ in 0..3 {
        // The requests become complete together.
        for bytes in [head, tail] {
            clients
                .iter_mut()
                .for_each(|client| client.send_bytes(bytes));
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        for client in &mut clients {
            client.receive().parse::<u64>().unwrap();
        }
    }
    let thread_count = primary.count_threads("disk-read");
    assert!((1..=8).contains(&thread_count), "{thread_count}");
}
