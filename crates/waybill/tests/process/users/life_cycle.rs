//! Creating, changing and dropping users, and where they are stored.

use std::fs;
use std::path::Path;

use super::{Fixture, assert_reply, connect_with, start_node};
use crate::harness::{
    Disk, Node, PASSWORD_SUFFIX, assert_contains, build_command, run_command, run_in_directory,
    wait_until,
};

#[test]
fn secret_authenticates_in_each_form_and_only_as_its_user() {
    let mut fixture = Fixture::start("");
    let secret = fixture.create_user("depot", "");
    fixture.create_user("other", "");
    for request in [
        "AUTH $",
        "AUTH depot $",
        "AUTH default $",
        "HELLO 3 AUTH depot $",
    ] {
        let mut client = fixture.primary.connect();
        client.execute(&request.replace('$', &secret));
        assert_eq!(client.execute("USER.WHOAMI"), "depot");
    }
    let wrong_secret = format!("wbu_{}", "0".repeat(48));
    for request in [
        "AUTH other $",
        "AUTH admin $",
        "AUTH depot admin-s3cret",
        &format!("AUTH depot {wrong_secret}"),
    ] {
        assert_reply(
            &mut fixture.primary.connect(),
            &request.replace('$', &secret),
            "WRONGPASS",
        );
    }
    let mut client = connect_with(&fixture.primary, &format!("admin{PASSWORD_SUFFIX}"));
    client.send(&[
        &format!("AUTH {secret}"),
        "READ GET t k",
        "AUTH read-s3cret",
        "READ GET t k",
        "USER.WHOAMI",
    ]);
    let replies = [(); 5].map(|()| client.receive());
    assert!(
        replies[1].starts_with("NOPERM user depot") && replies[3].starts_with('['),
        "{replies:?}"
    );
    assert_eq!(replies[4], "null");
    assert_reply(
        &mut connect_with(&fixture.primary, "write-s3cret"),
        "USER.CREATE - third",
        "NOPERM",
    );
}

#[test]
fn invalid_commands_change_nothing() {
    let mut fixture = Fixture::start("");
    fixture.create_user("depot", "READ;WRITE t PREFIX a/;MANAGE u PREFIX a/");
    let list = fixture.admin.execute("USER.LIST");
    assert_contains(
        &list,
        "[depot [[READ null null] [WRITE t a/] [MANAGE u a/]] []]",
    );
    for (request, expected) in [
        ("USER.CREATE depot", "takes an id"),
        ("USER.CREATE - depot", "exists"),
        ("USER.CREATE - Admin", "reserved"),
        ("USER.CREATE - a\nb", "ASCII letters"),
        ("USER.GRANT depot READ t", "takes an id"),
        ("USER.GRANT - absent READ", "no such user"),
        ("USER.GRANT - depot ALL", "expected READ"),
        ("USER.GRANT - depot READ *", "omit the table"),
        ("USER.GRANT - depot WRITE t PREFIX ", "PREFIX has 0 bytes"),
        ("USER.GRANT - depot WRITE PREFIX a/", "a/"),
        ("USER.ROTATE - depot GRACE 5", "with a unit"),
        ("USER.REVOKE - depot READ t", "its grant READ on all tables"),
        (
            "USER.REVOKE - depot WRITE t PREFIX a/1",
            "its grant WRITE t PREFIX \"a/\"",
        ),
        ("USER.REVOKE - depot INSERT t", "its grant WRITE t"),
        ("USER.REVOKE - depot WRITE", "its grant MANAGE u"),
    ] {
        assert_contains(&assert_reply(&mut fixture.admin, request, "ERR"), expected);
    }
    assert_eq!(fixture.admin.execute("USER.LIST"), list);
    fixture
        .admin
        .execute_for_number("USER.REVOKE - depot WRITE t");
    assert_contains(
        &fixture.admin.execute("USER.LIST"),
        "[[READ null null] [MANAGE u a/]]",
    );

    let open_node = Node::create_primary("");
    assert_reply(
        &mut open_node.connect(),
        "USER.CREATE - depot",
        "ERR users need an admin password",
    );
}

#[test]
fn revocation_takes_effect_on_open_connections_imports_and_waiting_reads() {
    let mut fixture = Fixture::start("");
    let secret = fixture.create_user("depot", "READ t;WRITE t;INSERT other");
    let follower = fixture.start_follower();
    let [mut writer, mut feed, mut waiting] =
        [(); 3].map(|()| connect_with(&fixture.primary, &secret));
    let mut reader = connect_with(&follower, &secret);
    let import_id = writer.execute_for_number("IMPORT.BEGIN");
    assert_eq!(
        writer.execute(&format!("IMPORT.PART {import_id} 0 PUT t imported 0")),
        "OK"
    );
    let lsn = writer.execute_for_number("COMMIT before PUT t k 0");
    feed.send(&[&format!("FEED.READ {lsn} TABLE t WAIT 60000")]);
    waiting.send(&[&format!("READ MINLSN {} TIMEOUT 60000 GET t k", lsn + 4)]);

    fixture
        .admin
        .execute_for_number("USER.REVOKE - depot WRITE t");
    let revocation_lsn = fixture
        .admin
        .execute_for_number("USER.REVOKE - depot READ t");
    fixture
        .admin
        .execute_for_number("COMMIT - PUT t k 1 s hidden");
    for connection in [&mut feed, &mut waiting] {
        assert_contains(&connection.receive(), "NOPERM");
    }
    assert_reply(
        &mut reader,
        &format!("READ MINLSN {revocation_lsn} TIMEOUT 60000 GET t k"),
        "NOPERM",
    );
    assert_reply(&mut writer, "COMMIT after PUT t k 0", "NOPERM operation=0");
    assert_contains(
        &writer.execute(&format!("COMMIT - IMPORT {import_id} 1")),
        "is not open",
    );
    assert_eq!(writer.execute_for_number("COMMIT before PUT t k 0"), lsn);

    fixture.admin.execute_for_number("USER.DROP - depot");
    let reply = writer.execute("PING");
    assert!(reply.starts_with("NOAUTH") || reply == "EOF", "{reply}");
    for mut connection in [writer, feed, reader] {
        connection.assert_closed();
    }
    // A new user of that name has neither the grants nor the secret.
    assert_reply(
        &mut fixture.connect_new_user("depot", ""),
        "READ GET t k",
        "NOPERM",
    );
    assert_reply(
        &mut follower.connect(),
        &format!("AUTH {secret}"),
        "WRONGPASS",
    );
}

#[test]
fn no_commit_follows_the_revocation_of_its_right() {
    let mut fixture = Fixture::start("");
    let secret = fixture.create_user("depot", "");
    let mut writer = connect_with(&fixture.primary, &secret);
    // Binding such a commit takes milliseconds, so the revocation often overtakes it.
    let commit = format!("COMMIT -{}", " PUT t k 0".repeat(30_000));
    for _ in 0..20 {
        fixture
            .admin
            .execute_for_number("USER.GRANT - depot WRITE t");
        writer.send(&[&commit, &commit]);
        writer.receive().parse::<u64>().unwrap();
        let revocation_lsn = fixture
            .admin
            .execute_for_number("USER.REVOKE - depot WRITE t");
        let reply = writer.receive();
        assert!(
            reply.starts_with("NOPERM") || reply.parse::<u64>().unwrap() < revocation_lsn,
            "{reply}"
        );
    }
}

#[test]
fn earlier_secrets_end_with_their_grace_period() {
    let mut fixture = Fixture::start("");
    let first = fixture.create_user("depot", "");
    let mut connection = connect_with(&fixture.primary, &first);
    let [second, third] = [(); 2].map(|()| fixture.admin.execute("USER.ROTATE - depot GRACE 1h"));
    assert_eq!(connection.execute("PING"), "PONG");
    let mut connections =
        [&first, &second, &third].map(|secret| connect_with(&fixture.primary, secret));
    let fourth = fixture.admin.execute("USER.ROTATE - depot GRACE 300ms");
    let mut connection = connect_with(&fixture.primary, &fourth);
    for (connection, secret) in connections.iter_mut().zip([first, second, third]) {
        connection.assert_closed();
        assert_reply(
            &mut fixture.primary.connect(),
            &format!("AUTH {secret}"),
            "WRONGPASS",
        );
    }
    assert_eq!(connection.execute("PING"), "PONG");
    fixture.admin.execute("USER.ROTATE - depot");
    assert_reply(
        &mut fixture.primary.connect(),
        &format!("AUTH {fourth}"),
        "WRONGPASS",
    );
    connection.assert_closed();
}

#[test]
fn delayed_command_undoes_no_revocation() {
    let mut fixture = Fixture::start("--commit-id-retention 1s");
    let secret = fixture.admin.execute("USER.CREATE create depot");
    assert_reply(
        &mut fixture.admin,
        "USER.CREATE create depot",
        "COMMITTED lsn=",
    );
    let mut user = connect_with(&fixture.primary, &secret);
    let lsn = fixture
        .admin
        .execute_for_number("USER.GRANT grant depot READ");
    let revocation_lsn = fixture
        .admin
        .execute_for_number("USER.REVOKE revoke depot READ");
    // These attempts have never arrived before.
    for option in ["AFTER", "VERSION"] {
        let reply = assert_reply(
            &mut fixture.admin,
            &format!("USER.GRANT late {option} {lsn} depot READ"),
            "CONFLICT",
        );
        assert_contains(&reply, &format!("schema_version={revocation_lsn}"));
    }
    assert_reply(&mut user, "READ GET t k", "NOPERM");

    fixture.admin.execute_for_number("COMMIT probe PUT t k 0");
    wait_until("the ids expire", || {
        fixture.admin.execute_for_number("COMMIT - PUT t k 0");
        fixture
            .admin
            .execute("COMMIT probe PUT t other 0")
            .parse::<u64>()
            .is_ok()
    });
    fixture.admin.execute_for_number("DB.CHECKPOINT");
    fixture.restart_primary();
    assert_eq!(
        fixture
            .admin
            .execute_for_number("USER.GRANT grant depot READ"),
        lsn
    );
    assert_reply(
        &mut fixture.admin,
        "USER.GRANT grant depot WRITE",
        "COMMITTED",
    );
    assert_reply(
        &mut connect_with(&fixture.primary, &secret),
        "READ GET t k",
        "NOPERM",
    );

    fixture.admin.execute_for_number("USER.DROP - depot");
    assert_reply(&mut fixture.admin, "USER.CREATE create depot", "COMMITTED");
    fixture.create_user("depot", "");
    assert_reply(
        &mut fixture.admin,
        &format!("USER.GRANT late VERSION {revocation_lsn} depot READ"),
        "CONFLICT",
    );
    assert_contains(&fixture.admin.execute("USER.LIST"), "[[depot [] []]]");
}

fn has_text_in_any_file(path: &Path, text: &str) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| has_text_in_any_file(&entry.unwrap().path(), text)),
        Err(_) => fs::read(path).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(text)),
    }
}

#[test]
fn seed_and_restore_have_the_users_and_no_file_has_a_secret() {
    let mut fixture = Fixture::start("--log-retention 1MiB --log-level trace");
    let mut secrets = vec![fixture.create_user("checkpointed", "READ t PREFIX a/")];
    let lsn = fixture.admin.get_info_number("applied_lsn");
    fixture.admin.truncate_log_past(lsn);
    secrets.push(fixture.create_user("logged", "READ t PREFIX a/"));
    let digest = fixture.admin.get_digest();

    let (repository, admin_file) = (
        fixture.secrets.get_path("backup"),
        fixture.secrets.get_path("admin"),
    );
    let arguments = format!(
        "backup --repository {repository} --address {} --password-file {admin_file}",
        fixture.primary.address
    );
    run_command(&mut build_command(&arguments)).expect_status(0);
    let mut restored = Node::new(
        Disk::create_plain(),
        &fixture.secrets.get_password_options(),
    );
    run_in_directory(
        &format!("restore --repository {repository}"),
        &restored.disk.get_data_directory(),
    )
    .expect_status(0);
    assert_eq!(start_node(&mut restored).get_digest(), digest);

    let follower = fixture.start_follower();
    for node in [&follower, &restored, &fixture.primary] {
        for secret in &secrets {
            let mut user = connect_with(node, secret);
            assert_reply(&mut user, "READ GET t a/1", "[");
            assert_reply(&mut user, "READ GET t b/1", "NOPERM");
        }
    }
    let disk = &fixture.primary.disk;
    assert!(has_text_in_any_file(
        &disk.get_data_directory(),
        "checkpointed"
    ));
    for path in [
        disk.get_data_directory(),
        disk.get_stderr_path(),
        repository.into(),
    ] {
        assert!(!has_text_in_any_file(&path, "wbu_"), "{path:?}");
    }
    fixture
        .admin
        .execute_for_number("USER.REVOKE - logged READ");
    assert_ne!(
        fixture.admin.get_digest().split_once(' ').unwrap().1,
        digest.split_once(' ').unwrap().1
    );
}

#[test]
fn follower_accepts_a_new_secret_at_once_and_a_new_grant_with_its_lsn() {
    let mut fixture = Fixture::start("");
    let follower = fixture.start_follower();
    for index in 0..50 {
        let mut connection = follower.connect();
        let request = format!("AUTH {}", fixture.create_user(&format!("u{index}"), ""));
        wait_until("the follower decides", || {
            let reply = connection.execute(&request);
            assert!(reply == "OK" || reply.starts_with("TRYAGAIN"), "{reply}");
            reply == "OK"
        });
        let lsn = fixture
            .admin
            .execute_for_number(&format!("USER.GRANT - u{index} READ"));
        assert_reply(
            &mut connection,
            &format!("READ MINLSN {lsn} TIMEOUT 60000 GET t k"),
            "[",
        );
    }
}
