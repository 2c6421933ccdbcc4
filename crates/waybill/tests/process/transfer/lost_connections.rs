//! Commands whose connection is closed during a request.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use crate::harness::{Node, assert_contains, build_command, run_command};

/// Starts a proxy to `target` that closes the connection of the first `SNAPSHOT.CLOSE`. Returns its
/// address, and a flag that it sets then.
fn start_closing_proxy(target: String) -> (String, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let has_closed = Arc::new(AtomicBool::new(false));
    let result = (
        listener.local_addr().unwrap().to_string(),
        has_closed.clone(),
    );
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (mut client, mut node) = (listener.accept()?.0, TcpStream::connect(&target)?);
            let (mut reply_source, mut reply_target) = (node.try_clone()?, client.try_clone()?);
            thread::spawn(move || io::copy(&mut reply_source, &mut reply_target));
            let has_closed = has_closed.clone();
            thread::spawn(move || {
                let (mut buffer, mut requests) = ([0; 4096], String::new());
                while let length @ 1.. = client.read(&mut buffer)? {
                    requests += &String::from_utf8_lossy(&buffer[..length]);
                    if requests.contains("SNAPSHOT.CLOSE") && !has_closed.swap(true, SeqCst) {
                        break;
                    }
                    node.write_all(&buffer[..length])?;
                }
                client
                    .shutdown(Shutdown::Both)
                    .and(node.shutdown(Shutdown::Both))
            });
        }
    });
    result
}

fn check_command_survives_failed_snapshot_close(arguments: &str) {
    let primary = Node::create_primary("");
    primary.connect().put_rows("row/", 1);
    let (address, has_closed) = start_closing_proxy(primary.address.clone());
    let mut command = build_command(&format!("{arguments} --no-discovery --address {address}"));
    let output = run_command(&mut command).expect_status(0);
    assert_contains(&output.stdout, "row/00000");
    assert!(has_closed.load(SeqCst));
}

#[test]
fn export_survives_a_failed_snapshot_close() {
    check_command_survives_failed_snapshot_close("export t");
}

#[test]
fn tail_survives_a_failed_snapshot_close() {
    check_command_survives_failed_snapshot_close("tail --once --after 0");
}
