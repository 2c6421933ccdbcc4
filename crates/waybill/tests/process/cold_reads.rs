//! Reads and commits whose blocks are in no cache.

use std::fs::File;

use rustix::fs::{Advice, fadvise};
use rustix::process::Signal;

use crate::harness::{Node, assert_contains, generate_puts, wait_until};

/// More runs than one operation may read through the ring, unless compaction merges them first.
const RUN_COUNT: usize = 20;
const ROWS_PER_RUN: usize = 200;

/// Has no effect on a file system that lives in memory.
pub fn evict_table_files(node: &Node) {
    for path in node.disk.list_files("store", ".sst") {
        // Compaction may have removed the file.
        if let Ok(file) = File::open(path) {
            fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        }
    }
}

#[test]
fn cold_pipeline_gets_the_replies_of_a_warm_one_in_order() {
    let mut primary = Node::create_primary("");
    let mut client = primary.connect();
    for run_index in 0..RUN_COUNT {
        client.put_rows(&format!("{run_index}/"), ROWS_PER_RUN);
        client.execute("DB.CHECKPOINT");
    }
    client.execute_for_number("INDEX.CREATE - t i 1 s");
    wait_until("the index is built", || {
        client.execute("INDEX.LIST").contains("ready")
    });
    client.execute("DB.CHECKPOINT");
    let mut reads = Vec::from(
        ["LIMIT 3", "REV LIMIT 300", "WHERE s GE a COUNT"]
            .map(|ending| format!("READ FIND t INDEX i {ending}")),
    );
    for run_index in 0..RUN_COUNT {
        reads.push(format!(
            "READ GET t {run_index}/00100 SCAN t PREFIX {run_index}/ REV LIMIT 10"
        ));
        reads.push(format!(
            "READ SCAN t PREFIX {run_index}/ LIMIT {}",
            10 * run_index
        ));
        reads.push(format!(
            "READ FIND t FROM {run_index}/00100 WHERE s GE a LIMIT 5 FIND t PREFIX {run_index} COUNT"
        ));
    }
    let reads: Vec<&str> = reads.iter().map(String::as_str).collect();
    let execute_reads = |primary: &Node| -> Vec<String> {
        let mut client = primary.connect();
        client.send(&reads);
        let remove_lsn = |reply: String| reply.split_once(' ').unwrap().1.to_owned();
        reads.iter().map(|_| remove_lsn(client.receive())).collect()
    };
    let expected = execute_reads(&primary);
    assert_contains(&expected[3], "0/00190");

    primary.kill();
    primary.start();
    evict_table_files(&primary);
    assert!(execute_reads(&primary) == expected);

    evict_table_files(&primary);
    let mut client = primary.connect();
    for run_index in 0..RUN_COUNT {
        let key = format!("{run_index}/00150");
        let reply = client.execute(&format!("COMMIT - INSERT t {key} 0"));
        assert_contains(&reply, "CONFLICT");
    }
}

#[test]
fn burst_of_cold_reads_stays_within_the_descriptors_of_table_files() {
    const TABLE_COUNT: usize = 100;
    const ROW_COUNT: usize = 300;
    const PIPELINE_DEPTH: usize = 32;
    let mut primary = Node::create_primary("");
    let mut client = primary.connect();
    for index in 0..TABLE_COUNT {
        client.execute_for_number(&format!("TABLE.CREATE t{index} s TEXT"));
        let puts = generate_puts("", ROW_COUNT).replace("PUT t ", &format!("PUT t{index} "));
        client.execute_for_number(&format!("COMMIT - {puts}"));
    }
    client.execute_for_number("DB.CHECKPOINT");
    primary.kill();
    primary.descriptor_limit = Some(400);
    primary.start();
    let client_count = primary.connect().get_info_number("max_connections") - 4;
    let mut clients: Vec<_> = (0..client_count).map(|_| primary.connect()).collect();
    let generate_query = |_| {
        let [table_index, key] = [TABLE_COUNT, ROW_COUNT].map(|count| rand::random_range(0..count));
        format!(" GET t{table_index} {key:05}")
    };
    let generate_read = |()| format!("READ{}", (0..8).map(generate_query).collect::<String>());
    let is_answer = |reply: &str| {
        let is_refused = reply.starts_with("TRYAGAIN the disk is overloaded");
        assert!(reply.starts_with('[') || is_refused, "{reply}");
        !is_refused
    };

    for _ in 0..3 {
        let mut unanswered_reads = Vec::new();
        for client in &mut clients {
            evict_table_files(&primary);
            let reads = [(); PIPELINE_DEPTH].map(generate_read);
            client.send(&reads.each_ref().map(String::as_str));
            unanswered_reads.extend(reads);
        }
        let mut indexes = 0..;
        unanswered_reads
            .retain(|_| !is_answer(&clients[indexes.next().unwrap() / PIPELINE_DEPTH].receive()));
        for read in unanswered_reads {
            wait_until("a refused read is answered", || {
                is_answer(&clients[0].execute(&read))
            });
        }
    }
    assert!(!primary.read_stderr().contains("Too many open files"));
}

#[test]
fn burst_of_cold_reads_refuses_no_cached_read() {
    const ROW_COUNT: usize = 10_000;
    let mut primary = Node::create_primary("--test-memory-limit 64MiB");
    primary.connect().put_rows("", ROW_COUNT);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    primary.kill();
    primary.start();
    let mut client = primary.connect();
    client.execute_for_number(&format!("COMMIT - PUT t cached 1 s {}", "x".repeat(20_000)));
    let mut readers = [(); 60].map(|()| primary.connect());

    for _ in 0..10 {
        evict_table_files(&primary);
        // The pause lets all requests arrive at once.
        primary.send_signal(Signal::STOP);
        for reader in &mut readers {
            let reads =
                [(); 30].map(|()| format!("READ GET t {:05}", rand::random_range(0..ROW_COUNT)));
            reader.send(&["READ GET t cached"]);
            reader.send(&reads.each_ref().map(String::as_str));
        }
        primary.send_signal(Signal::CONT);
        for reader in &mut readers {
            let [reply, ..] = [(); 31].map(|()| reader.receive());
            assert_contains(&reply, "[cached ");
        }
    }
}
