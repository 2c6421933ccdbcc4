//! A restore that continues after it was killed.

use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Disk, Node, Repository, flip_bit, overwrite_bytes, run_command};

/// Backs up one table file of `row_count` kB, and kills a restore at 80% of it. Returns the digest,
/// the node of that restore, and the object of the file.
fn interrupt_restore(
    repository: &Repository,
    prefix: &str,
    row_count: usize,
) -> (String, Node, PathBuf) {
    let primary = Node::create_primary("");
    for index in 0..row_count / 1000 {
        primary.connect().put_rows(&format!("{index:03}/"), 1000);
    }
    primary.connect().execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "");
    let objects = repository.list_objects(prefix).into_iter();
    let object = objects
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap();

    let node = Node::new(Disk::create_plain(), "");
    let restore = build_restore(repository, &node);
    let block_count = object.metadata().unwrap().len() * 8 / 10 / 512;
    let mut shell = Command::new("sh");
    shell.args([
        "-c",
        &format!("ulimit -c 0; ulimit -f {block_count}; exec \"$0\" \"$@\""),
    ]);
    shell.arg(restore.get_program()).args(restore.get_args());
    shell.envs(
        restore
            .get_envs()
            .filter_map(|(name, value)| Some((name, value?))),
    );
    assert_eq!(
        shell.output().unwrap().status.signal(),
        Some(Signal::XFSZ.as_raw())
    );
    (primary.connect().get_digest(), node, object)
}

fn build_restore(repository: &Repository, node: &Node) -> Command {
    let directory = node.disk.get_data_directory();
    repository.build_command(&format!("restore --data-dir {}", directory.display()))
}

fn finish_restore(repository: &Repository, mut node: Node, digest: &str) {
    run_command(&mut build_restore(repository, &node)).expect_status(0);
    node.start();
    assert_eq!(node.connect().get_digest(), digest);
}

#[test]
fn restore_that_is_killed_at_80_percent_downloads_at_most_5_percent_twice() {
    for row_count in [3000, 30_000] {
        let repository = Repository::create();
        let (digest, node, object) = interrupt_restore(&repository, "tables", row_count);

        // A restore that reads any of these bytes fails.
        let length = object.metadata().unwrap().len() as usize;
        overwrite_bytes(&object, 0, &vec![0; length * 75 / 100]);

        finish_restore(&repository, node, &digest);
    }
}

#[test]
fn damaged_part_of_an_interrupted_restore_is_downloaded_again() {
    let repository = Repository::create();
    let (digest, node, _) = interrupt_restore(&repository, "tables", 1000);
    let paths = node.disk.list_files("store", ".partial").into_iter();

    flip_bit(
        &paths
            .max_by_key(|path| path.metadata().unwrap().len())
            .unwrap(),
        100,
    );

    finish_restore(&repository, node, &digest);
}

#[test]
fn interrupted_restore_from_s3_finishes() {
    if let Some(repository) = Repository::serve_over_s3() {
        let (digest, node, _) = interrupt_restore(&repository, "bucket/ledger/tables", 1000);
        finish_restore(&repository, node, &digest);
    }
}
