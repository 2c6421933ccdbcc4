//! Credentials that change during a backup, and their sources. All services are on loopback.

use std::fs;
use std::process::{Command, Stdio};

use crate::harness::{
    BackgroundProcess, Node, Repository, Secrets, assert_contains, flip_bit, run_command,
};

fn format_s3_error(status: u16, code: &str) -> Option<(u16, String)> {
    Some((status, format!("<Error><Code>{code}</Code></Error>")))
}

fn build_command_without_keys(repository: &Repository, arguments: &str) -> Command {
    let mut command = repository.build_command(arguments);
    command
        .env_remove("AWS_ACCESS_KEY_ID")
        .env_remove("AWS_SECRET_ACCESS_KEY");
    command
}

#[test]
fn continuous_backup_reads_a_new_password_and_a_new_authority() {
    let (repository, secrets) = (Repository::create(), Secrets::generate());
    let mut primary = secrets.start_node("");
    let options = format!(
        "--address {} {}",
        primary.address,
        secrets.get_client_options("admin")
    );
    let archiver = repository.start_backup(&format!("--continuous {options}"));
    repository.wait_for_lsn(1);
    let first_lsn = repository.list_ranges()[0].1;

    primary.kill();
    let new_secrets = Secrets::generate();
    let tls_options = new_secrets.issue_tls_options(primary.address.split_once(':').unwrap().0);
    fs::copy(new_secrets.get_path("ca.pem"), secrets.get_path("ca.pem")).unwrap();
    secrets.write_file("admin", "new-password\n");
    primary.arguments = format!("{tls_options} {}", secrets.get_password_options());
    primary.spawn();

    // The start logs an epoch.
    repository.wait_for_lsn(first_lsn + 1);
    archiver.stop();
}

#[test]
fn continuous_backup_reads_the_credentials_file_again_and_exits_if_its_token_expires() {
    let Some((repository, filter)) = Repository::serve_through_filter() else {
        return;
    };
    let (primary, path) = (
        Node::create_primary(""),
        repository.directory.path().join("credentials"),
    );
    let write_token = |token: &str| {
        let keys = "aws_access_key_id = test-key\r\naws_secret_access_key=test-secret";
        fs::write(
            &path,
            format!("# A comment\n[default]\n[ledger]\n{keys}\naws_session_token = {token}\n"),
        )
        .unwrap();
    };
    let expire_token = |token: &'static str| {
        filter.set_rule(move |request| {
            format_s3_error(400, "ExpiredToken").filter(|_| request.contains(token))
        });
    };
    write_token("first#token==");
    let mut command = build_command_without_keys(
        &repository,
        &format!("backup --continuous --address {}", primary.address),
    );
    command.env("AWS_SHARED_CREDENTIALS_FILE", &path);
    assert_contains(
        &run_command(&mut command).expect_status(1).stderr,
        "aws_secret_access_key in [default]",
    );
    let archiver = BackgroundProcess(
        command
            .env("AWS_PROFILE", "ledger")
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    repository.wait_for_lsn(primary.connect().put_rows("a/", 1));
    assert!(
        filter
            .take_requests()
            .iter()
            .any(|request| request.contains("first#token=="))
    );

    write_token("second-token");
    repository.wait_for_lsn(primary.connect().put_rows("b/", 1));
    expire_token("first#token==");
    repository.wait_for_lsn(primary.connect().put_rows("c/", 1));

    expire_token("second-token");
    primary.connect().put_rows("d/", 1);
    assert_eq!(archiver.wait_for_exit(), Some(1));
}

#[test]
fn backup_takes_the_role_of_a_container_or_of_a_named_instance_endpoint() {
    let Some((repository, filter)) = Repository::serve_through_filter() else {
        return;
    };
    filter.set_rule(|request| {
        let keys = r#"{"AccessKeyId":"test-key","SecretAccessKey":"test-secret","Token":"t","Expiration":"2999-01-01T00:00:00Z"}"#;
        let body = match request.split(' ').nth(1)? {
            "/latest/api/token" | "/latest/meta-data/iam/security-credentials/" => "role",
            "/container" | "/latest/meta-data/iam/security-credentials/role" => keys,
            _ => return None,
        };
        Some((200, body.to_owned()))
    });
    let (primary, token_path) = (
        Node::create_primary(""),
        repository.directory.path().join("token"),
    );
    fs::write(&token_path, "container-token").unwrap();
    let container_url = format!("{}/container", filter.url);
    for variables in [
        &[("AWS_METADATA_ENDPOINT", &*filter.url)][..],
        &[
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &container_url),
            (
                "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
                token_path.to_str().unwrap(),
            ),
            // Even a wrong choice of the source stays on loopback.
            ("AWS_METADATA_ENDPOINT", &format!("{}/absent", filter.url)),
        ],
    ] {
        let mut command = build_command_without_keys(
            &repository,
            &format!("backup --address {}", primary.address),
        );
        run_command(command.envs(variables.iter().copied())).expect_status(0);
    }
}

#[test]
fn continuous_backup_exchanges_its_web_identity_again_before_the_keys_expire() {
    let Some((repository, filter)) = Repository::serve_through_filter() else {
        return;
    };
    // The keys are expired on arrival, so each request to S3 needs an exchange.
    filter.set_rule(|request| {
        let (_, parameters) = request.split_once("WebIdentityToken=")?;
        let identity = parameters.split([' ', '&']).next()?;
        let body = format!(
            "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>\
             <AccessKeyId>test-key</AccessKeyId><SecretAccessKey>test-secret</SecretAccessKey>\
             <SessionToken>session-of-{identity}</SessionToken>\
             <Expiration>2000-01-01T00:00:00Z</Expiration>\
             </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"
        );
        Some(match identity {
            "revoked" => format_s3_error(403, "AccessDenied")?,
            _ => (200, body),
        })
    });
    let (primary, secrets) = (Node::create_primary(""), Secrets::generate());
    let write_identity = |identity: &str| {
        fs::rename(
            secrets.write_file("new", identity),
            secrets.get_path("identity"),
        )
        .unwrap();
    };
    write_identity("first");
    let mut command = build_command_without_keys(
        &repository,
        &format!("backup --continuous --address {}", primary.address),
    );
    command.stderr(Stdio::null()).envs([
        ("AWS_WEB_IDENTITY_TOKEN_FILE", secrets.get_path("identity")),
        ("AWS_ROLE_ARN", "ledger-role".to_owned()),
        ("AWS_ENDPOINT_URL_STS", filter.serve_tls(&secrets)),
        ("SSL_CERT_FILE", secrets.get_path("ca.pem")),
        // Even a wrong choice of the source stays on loopback.
        ("AWS_METADATA_ENDPOINT", format!("{}/absent", filter.url)),
    ]);
    let archiver = BackgroundProcess(command.spawn().unwrap());

    for identity in ["first", "second"] {
        write_identity(identity);
        repository.wait_for_lsn(primary.connect().put_rows(identity, 1));
        let requests = filter.take_requests().concat();
        assert_contains(&requests, "RoleArn=ledger-role");
        assert_contains(
            &requests,
            &format!("x-amz-security-token: session-of-{identity}"),
        );
    }
    write_identity("revoked");
    primary.connect().put_rows("revoked", 1);
    assert_eq!(archiver.wait_for_exit(), Some(1));
}

#[test]
fn backups_need_no_permission_to_delete_also_after_damage() {
    let Some((repository, filter)) = Repository::serve_through_filter() else {
        return;
    };
    filter.set_rule(|request| {
        let is_deletion = request.starts_with("DELETE") || request.contains("?delete");
        format_s3_error(403, "AccessDenied").filter(|_| is_deletion)
    });
    let primary = Node::create_primary("");
    for prefix in ["a/", "b/", "c/"] {
        primary.connect().put_rows(prefix, 1);
        repository.back_up(&primary, "");
    }
    flip_bit(&repository.list_objects("bucket/ledger/log")[1], 50);
    for _ in 0..2 {
        repository.back_up(&primary, "--audit-period 0s");
    }
    repository.assert_restores_end_of(&primary);
}
