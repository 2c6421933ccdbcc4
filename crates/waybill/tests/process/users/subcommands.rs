//! The subcommands, with the secret of a user.

use waybill_client::encode_command;

use super::{Fixture, connect_with};
use crate::harness::{Output, assert_contains, build_command, run_command};

impl Fixture {
    /// Runs a subcommand with the password in the file `user`.
    fn run_as(&self, user: &str, arguments: &str) -> Output {
        let (address, file) = (&self.primary.address, self.secrets.get_path(user));
        run_command(&mut build_command(&format!(
            "{arguments} --address {address} --password-file {file}"
        )))
    }

    fn create_user_file(&self, user: &str, grants: &[&str]) -> String {
        let secret = self
            .run_as("admin", &format!("user create {user}"))
            .expect_status(0)
            .stdout;
        self.secrets.write_file(user, &secret);
        for grant in grants {
            self.run_as("admin", &format!("user grant {user} {grant}"))
                .expect_status(0);
        }
        secret.trim_end().into()
    }
}

#[test]
fn user_manages_secrets_and_grants() {
    let fixture = Fixture::start("");
    let secret = fixture.create_user_file("depot", &["read", "write t --prefix a/"]);
    let run = |arguments: &str| fixture.run_as("admin", arguments).expect_status(0).stdout;
    assert_eq!(
        run("user list"),
        "USER   GRACE UNTIL  GRANTS\ndepot  -            READ on all tables, WRITE t PREFIX \"a/\"\n"
    );
    assert!(run("user revoke depot write t").ends_with("  READ on all tables\n"));
    assert_contains(
        &fixture.run_as("depot", "user list").expect_status(1).stderr,
        "NOPERM",
    );
    let new_secret = run("user rotate depot --grace 1h");
    for secret in [&secret, new_secret.trim_end()] {
        connect_with(&fixture.primary, secret);
    }
    fixture.run_as("depot", "status").expect_status(0);
    assert_contains(&run("user drop depot"), "dropped user depot");
    assert_contains(
        &fixture.run_as("depot", "export t").expect_status(1).stderr,
        "WRONGPASS",
    );
}

#[test]
fn import_export_and_tail_need_only_the_rights_on_their_rows() {
    let fixture = Fixture::start("");
    fixture.create_user_file("scanner", &["insert t"]);
    fixture.create_user_file("depot", &["read t --prefix a/", "write t --prefix a/"]);
    let write_file = |name, rows: &str| {
        fixture
            .secrets
            .write_file(name, &format!("key,n,s\n{rows}"))
    };
    let (own_file, mixed_file) = (
        write_file("own.csv", "a/1,1,\n"),
        write_file("mixed.csv", "a/2,2,\nb/1,3,\n"),
    );
    for (user, arguments) in [
        ("scanner", format!("import t {mixed_file} --if-exists fail")),
        ("depot", format!("import t {own_file}")),
    ] {
        for expected in ["imported", "already imported"] {
            let output = fixture.run_as(user, &arguments).expect_status(0);
            assert!(output.stdout.starts_with(expected), "{}", output.stdout);
        }
        let output = fixture
            .run_as(user, &format!("import t {mixed_file}"))
            .expect_status(1);
        assert_contains(&output.stderr, "nothing was imported");
        assert_contains(&output.stderr, "NOPERM");
    }

    let output = fixture
        .run_as("depot", "export t --prefix a/")
        .expect_status(0);
    assert_eq!(output.stdout, "key,n,s\na/1,1,\na/2,2,\n");
    let lines = fixture
        .run_as("depot", "tail --after 0 --once --table t --prefix a/")
        .expect_status(0)
        .parse_json_lines();
    let changes = Vec::from_iter(
        lines
            .iter()
            .map(|line| (line["key"].as_str(), line["user"].as_str())),
    );
    assert_eq!(
        changes,
        [
            (None, None),
            (Some("a/2"), Some("scanner")),
            (Some("a/1"), Some("depot"))
        ]
    );
    for arguments in [
        "export t",
        "tail --once --table t",
        "tail --once",
        "export waybill_imports",
    ] {
        assert_contains(
            &fixture.run_as("depot", arguments).expect_status(1).stderr,
            "NOPERM",
        );
    }
}

#[test]
fn bench_divides_its_connections_among_temporary_users() {
    let mut fixture = Fixture::start("");
    let arguments = "bench --users 3 --commit-rate 200 --read-rate 200 --commit-connections 6 --read-connections 3 \
                     --shipments 100 --duration 1 --warm-up 0 --import-interval 0 --json";
    let summary = fixture
        .run_as("admin", arguments)
        .parse_json_lines()
        .pop()
        .unwrap();
    assert_eq!(
        [
            &summary["errors"]["count"],
            &summary["wrong_answers"]["count"]
        ],
        [0, 0],
        "{summary}"
    );
    let lines = fixture
        .run_as("admin", "tail --after 0 --once --table depots")
        .expect_status(0)
        .parse_json_lines();
    let users = std::collections::BTreeSet::from_iter(
        lines.iter().filter_map(|line| line["user"].as_str()),
    );
    assert_eq!(users.len(), 3);
    assert!(fixture.admin.execute("USER.LIST").ends_with(" []]"));
}

#[test]
fn recreated_user_inherits_no_import_receipt() {
    let mut fixture = Fixture::start("");
    let file = fixture.secrets.write_file("rows.csv", "key,n,s\nk,1,\n");
    let mut earlier_prefixes: Vec<String> = Vec::new();
    for _ in 0..3 {
        let secret = fixture.create_user_file("depot", &["write t"]);
        for expected in ["imported", "already imported"] {
            let output = fixture.run_as("depot", &format!("import t {file}"));
            let stdout = output.expect_status(0).stdout;
            assert!(stdout.starts_with(expected), "{stdout}");
        }
        let mut user = connect_with(&fixture.primary, &secret);
        let prefix = user.execute("USER.WHOAMI RECEIPTPREFIX");
        let mut scan_receipts = |prefix: &str| {
            // The prefix has a space.
            let words = [
                "READ",
                "SCAN",
                "waybill_imports",
                "PREFIX",
                prefix,
                "LIMIT",
                "9",
            ];
            let mut request = Vec::new();
            encode_command(&mut request, &words.map(str::as_bytes));
            user.send_bytes(&request);
            user.receive()
        };
        assert_eq!(scan_receipts(&prefix).matches("rows.csv").count(), 1);
        for prefix in &earlier_prefixes {
            assert_contains(&scan_receipts(prefix), "NOPERM");
        }
        earlier_prefixes.push(prefix);
        fixture.admin.execute_for_number("USER.DROP - depot");
    }
    assert_eq!(earlier_prefixes[0], "depot ");
}
