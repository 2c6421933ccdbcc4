//! Who can read a data directory, and what happens if it changes under a running node.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Node, TIMEOUT, assert_contains, encode_commands, run_command};

/// Lists the entries that the group or other users can access.
fn list_shared_entries(directory: &Path) -> String {
    let output = Command::new("find")
        .arg(directory)
        .args(["-perm", "/077"])
        .output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}

#[test]
fn new_and_existing_files_are_private() {
    let mut primary = Node::create_primary("");
    primary.connect().put_rows("a", 10);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    let follower = Node::create_follower(&primary.address);
    let directory = primary.disk.get_data_directory();
    assert_eq!(list_shared_entries(&directory), "");
    assert_eq!(list_shared_entries(&follower.disk.get_data_directory()), "");

    primary.kill();
    fs::remove_file(directory.join("lock")).unwrap();
    run_command(Command::new("chmod").args(["-R", "go+rX"]).arg(&directory)).expect_status(0);
    assert_contains(&list_shared_entries(&directory), ".sst");
    primary.start();

    assert_eq!(list_shared_entries(&directory), "");
}

#[test]
fn primary_stops_instead_of_committing_into_a_replaced_directory() {
    let mut primary = Node::create_primary("");
    let mut client = TcpStream::connect(&primary.address).unwrap();
    client.set_read_timeout(Some(TIMEOUT)).unwrap();
    let directory = primary.disk.get_data_directory();
    let old_directory = directory.with_extension("old");
    // A running node would create missing files in the copy, which makes `cp` fail.
    primary.send_signal(Signal::STOP);
    fs::rename(&directory, &old_directory).unwrap();
    run_command(
        Command::new("cp")
            .arg("-a")
            .arg(&old_directory)
            .arg(&directory),
    )
    .expect_status(0);
    primary.send_signal(Signal::CONT);

    // The node may have stopped already, so neither the request nor the reply must arrive.
    let _ = client.write_all(&encode_commands(&["COMMIT - PUT t k 0"]));
    let mut reply = String::new();
    let _ = client.read_to_string(&mut reply);

    assert!(reply.is_empty() || reply.starts_with('-'), "{reply}");
    assert_eq!(primary.wait_for_exit(), Some(3));
    assert_contains(&primary.read_stderr(), "while the log was open");
}
