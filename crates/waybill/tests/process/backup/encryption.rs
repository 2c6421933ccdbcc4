//! `--encryption-key-file`.

use std::fs;
use std::path::PathBuf;

use tempfile::TempDir;

use crate::harness::{Disk, Node, Repository, assert_contains, flip_bit, run_command};

const SECRET_TEXT: &str = "recipient-of-the-parcel";

fn write_key(directory: &TempDir, name: &str, text: &str) -> Option<PathBuf> {
    let path = directory.path().join(name);
    fs::write(&path, text).unwrap();
    Some(path)
}

/// Returns a primary with a table file of several upload parts, and log after its checkpoint.
fn create_primary() -> Node {
    let primary = Node::create_primary("--log-retention 0");
    let mut connection = primary.connect();
    connection.execute_for_number(&format!(
        "TABLE.CREATE secret {} TEXT",
        SECRET_TEXT.replace('-', "_")
    ));
    for index in 0..4 {
        connection.put_rows(&format!("{index}/"), 5000);
    }
    connection.execute_for_number("DB.CHECKPOINT");
    connection.execute_for_number(&format!("COMMIT - PUT t last 1 s {SECRET_TEXT}"));
    primary
}

fn check_round_trip(mut repository: Repository) -> (Repository, Node, TempDir) {
    let (keys, primary) = (TempDir::new().unwrap(), create_primary());
    repository.key_file = write_key(&keys, "key", &"0a".repeat(32));
    repository.back_up(&primary, "");
    repository.back_up(&primary, "--audit-period 0s");
    // The same key, as an editor on another system saves it.
    repository.key_file = write_key(&keys, "copy", &format!("\u{feff}{}\r\n", "0A".repeat(32)));
    repository.assert_restores_end_of(&primary);
    let run = |arguments| run_command(&mut repository.build_command(arguments)).expect_status(0);
    assert_contains(&run("tail").stdout, SECRET_TEXT);
    assert_contains(&run("export t --prefix 2/").stderr, "exported 5000 rows");
    (repository, primary, keys)
}

#[test]
fn encrypted_repository_restores_hides_its_contents_and_reveals_changes() {
    let (repository, primary, _keys) = check_round_trip(Repository::create());
    let paths = ["log", "tables", "checkpoints"].map(|prefix| repository.list_objects(prefix));
    assert!((paths[1].iter()).any(|path| path.metadata().unwrap().len() > 8 << 20));
    let records = ["head", "database", "audit"].map(|name| repository.directory.path().join(name));
    for path in paths.iter().flatten().chain(&records) {
        let contents = fs::read(path).unwrap();
        assert!(contents.starts_with(b"WBCRYPT1"), "{path:?}");
        assert!(
            !String::from_utf8_lossy(&contents).contains("recipient"),
            "{path:?}"
        );
    }

    let key_file = repository.key_file.as_ref().unwrap().display();
    let arguments = format!(
        "{} --encryption-key-file {key_file}",
        repository.format_option()
    );
    let follower = Node::create_follower_on(Disk::create_plain(), &primary.address, &arguments);
    follower.wait_for_log_line("downloading a checkpoint");
    assert!(!follower.read_stderr().contains("starting without"));
    follower.assert_same_data(&primary);

    let largest_table = paths[1]
        .iter()
        .max_by_key(|path| path.metadata().unwrap().len());
    for path in [largest_table.unwrap(), &paths[0][0]] {
        flip_bit(path, 50);
        repository.assert_refuses("", 3, "fails authentication");
        flip_bit(path, 50);
    }
}

#[test]
fn encrypted_repository_on_s3_restores() {
    if let Some(repository) = Repository::serve_over_s3() {
        check_round_trip(repository);
    }
}

#[test]
fn missing_superfluous_wrong_or_malformed_key_is_named_and_changes_nothing() {
    let (keys, primary) = (TempDir::new().unwrap(), Node::create_primary(""));
    let key_file = write_key(&keys, "key", &"0a".repeat(32));
    for (first_key, second_key, message) in [
        (&key_file, None, "is encrypted; pass --encryption-key-file"),
        (
            &key_file,
            write_key(&keys, "other", &"0b".repeat(32)),
            "another key",
        ),
        (
            &key_file,
            write_key(&keys, "short", "passphrase"),
            "64 hexadecimal digits",
        ),
        (&None, key_file.clone(), "is not encrypted"),
    ] {
        let mut repository = Repository::create();
        repository.key_file = first_key.clone();
        repository.back_up(&primary, "");
        let leases = repository.list_objects("leases");
        repository.key_file = second_key;
        let backup = format!("backup --continuous --address {}", primary.address);
        for arguments in [&backup, "restore --list", "tail", "export t"] {
            let output = run_command(&mut repository.build_command(arguments)).expect_status(1);
            assert_contains(&output.stderr, message);
        }
        repository.assert_refuses("", 1, message);
        assert_eq!(repository.list_objects("leases"), leases);
    }
}
