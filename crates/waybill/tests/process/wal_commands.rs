//! `wal dump` and `wal verify`.

use rustix::process::Signal;
use tempfile::tempdir;
use waybill_client::Transaction;

use crate::harness::{Node, TestCluster, dump_frames, run_in_directory};

#[tokio::test]
async fn dump_locates_frames_and_verify_finds_a_flipped_bit() {
    let directory = tempdir().unwrap();
    let node_directory = directory.path().join("primary");
    let mut cluster = TestCluster::start(directory.path(), 0);
    let client = cluster.create_table("t").await;
    let mut transaction = Transaction::new();
    transaction.increment("t", "k", "n", 1);
    let lsn = client.commit(&transaction).await.unwrap();
    let output = run_in_directory("wal verify", &node_directory).expect_status(1);
    assert!(output.stderr.contains("stop the node first"));
    cluster.stop_with_signal(Signal::TERM);

    let arguments = format!("wal dump --json --from-lsn {lsn}");
    let frames = run_in_directory(&arguments, &node_directory).parse_json_lines();
    assert_eq!(frames[0]["lsn"], lsn);
    assert_eq!(frames[0]["kind"], "commit");
    assert!(frames[0]["file"].as_str().unwrap().starts_with("wal/"));
    run_in_directory("wal verify", &node_directory).expect_status(0);

    dump_frames(&node_directory).pop().unwrap().flip_bit();
    for arguments in ["wal verify", "wal dump"] {
        let output = run_in_directory(arguments, &node_directory).expect_status(3);
        assert!(
            output.stderr.contains(&format!("LSN {lsn}")),
            "{}",
            output.stderr
        );
    }
}

#[test]
fn directory_without_a_database_is_not_corrupt() {
    let directory = tempdir().unwrap();
    for arguments in ["wal verify", "wal dump"] {
        run_in_directory(arguments, directory.path()).expect_status(1);
        run_in_directory(arguments, &directory.path().join("absent")).expect_status(1);
    }
}

#[test]
fn seed_whose_last_frame_is_no_commit_is_not_corrupt() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    client.put_rows("a", 1);
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    assert_eq!(client.execute(&format!("IMPORT.ABORT {import_id}")), "OK");
    client.execute_for_number("DB.CHECKPOINT");
    let mut follower = Node::create_follower(&primary.address);
    follower.kill();
    for arguments in ["wal verify", "wal dump"] {
        run_in_directory(arguments, &follower.disk.get_data_directory()).expect_status(0);
    }
}

#[test]
fn missing_segment_of_an_import_that_spans_the_checkpoint_is_corruption() {
    let mut primary = Node::create_primary("");
    let mut client = primary.connect();
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    client.add_import_part(import_id, 0, 1000);
    client.put_rows("a", 1);
    client.execute_for_number("DB.CHECKPOINT");
    client.execute_for_number(&format!("COMMIT - IMPORT {import_id} 1"));
    primary.kill();
    std::fs::remove_file(&primary.disk.list_files("wal", ".wal")[0]).unwrap();
    for arguments in ["wal verify", "wal dump"] {
        run_in_directory(arguments, &primary.disk.get_data_directory()).expect_status(3);
    }
}
