//! Settings from flags, the environment and a TOML file.

use std::process::Command;

use rustix::process::Signal;
use tempfile::tempdir;

use crate::harness::{Node, assert_contains, build_command, run_command, wait_until};

const EXAMPLE_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/waybill.toml");

#[test]
fn flag_overrides_environment_which_overrides_file() {
    let directory = tempdir().unwrap();
    let config_file = directory.path().join("waybill.toml");
    std::fs::write(
        &config_file,
        "data-dir = 'from-file'\nlisten = '127.0.0.1:0'",
    )
    .unwrap();
    let mut command = build_command("serve");
    command
        .current_dir(&directory)
        .env("WAYBILL_CONFIG", config_file);
    // A primary refuses a directory without a database, and names it.
    let check_directory = |command: &mut Command, expected| {
        assert_contains(&run_command(command).expect_status(1).stderr, expected);
    };
    check_directory(&mut command, "from-file");
    check_directory(
        command.env("WAYBILL_DATA_DIR", "from-variable"),
        "from-variable",
    );
    check_directory(command.args(["--data-dir", "from-flag"]), "from-flag");
}

#[test]
fn false_variable_turns_off_the_switch_of_the_file() {
    let directory = tempdir().unwrap();
    std::fs::write(directory.path().join("a.toml"), "allow-stale-reads = true").unwrap();
    let mut command = build_command("serve --data-dir empty --listen 127.0.0.1:0 --config a.toml");
    command.current_dir(&directory);
    assert_contains(
        &run_command(&mut command).expect_status(2).stderr,
        "--follow",
    );

    let output = run_command(command.env("WAYBILL_ALLOW_STALE_READS", "false"));

    assert_contains(&output.expect_status(1).stderr, "empty");
}

#[test]
fn node_runs_with_the_settings_of_a_file() {
    let directory = tempdir().unwrap();
    let config_file = directory.path().join("waybill.toml");
    let text = "max-connections = 77\ndisk-reserve = '1MiB'\nhttp-listen = '127.0.0.1:0'\n\
                http-allow-host = ['a.test', 'b.test']\nlog-format = 'json'\n\
                allow-stale-reads = false\ntrust-copied-directory = true";
    std::fs::write(&config_file, text).unwrap();

    let node = Node::create_primary(&format!("--config {}", config_file.display()));

    assert_eq!(node.fetch_metric("max_connections"), 77.0);
    assert_eq!(node.fetch_metric("disk_reserve_bytes"), 1_048_576.0);
    node.wait_for_log_line("\n");
    assert!(node.read_stderr().starts_with('{'));
}

#[test]
fn invalid_file_is_a_usage_error_that_names_the_file() {
    let directory = tempdir().unwrap();
    for (text, expected) in [
        ("memory_limit = '1GiB'", r#"unknown key "memory_limit""#),
        (
            "admin-password = 's3cret'",
            r#"unknown key "admin-password""#,
        ),
        ("config = 'other.toml'", r#"unknown key "config""#),
        ("help = true", r#"unknown key "help""#),
        ("insecure-no-auth = 'no'", "must be true or false"),
        ("listen = 1.5", "must be a string or an integer"),
        ("memory-limit = 'much'", "expected a size"),
        ("log-retention = '30m'", "whose unit ends in B"),
        ("checkpoint-interval = '5M'", "whose unit ends in B"),
        ("import-log-limit = '1g'", "whose unit ends in B"),
        ("disk-reserve = 512", "whose unit ends in B"),
        ("memory-limit = '511MiB'", "expected at least 512MiB"),
        ("allow-stale-reads = true", "--follow"),
        ("\nnot toml s3cret", "line 2"),
    ] {
        std::fs::write(directory.path().join("bad.toml"), text).unwrap();
        let mut command =
            build_command("serve --data-dir data --listen 127.0.0.1:0 --config bad.toml");
        let output = run_command(command.current_dir(&directory)).expect_status(2);
        assert_contains(&output.stderr, expected);
        assert_contains(&output.stderr, "bad.toml");
        assert!(!output.stderr.contains("s3cret"), "{}", output.stderr);
    }
}

#[test]
fn example_file_is_valid_with_its_commented_settings() {
    let directory = tempdir().unwrap();
    let text = std::fs::read_to_string(EXAMPLE_FILE).unwrap();
    let lines = text.lines().filter(|line| !line.starts_with("# "));
    let lines: Vec<_> = lines.map(|line| line.trim_start_matches('#')).collect();
    std::fs::write(directory.path().join("all.toml"), lines.join("\n")).unwrap();

    // The missing file stops the node after all settings are parsed, and before it uses any.
    let mut command = build_command("serve --config all.toml --admin-password-file missing");
    let output = run_command(command.current_dir(&directory)).expect_status(2);

    assert_contains(&output.stderr, "cannot load missing");
}

#[test]
fn bash_completes_options() {
    let script = run_command(&mut build_command("completions bash"))
        .expect_status(0)
        .stdout;
    let completion = "COMP_WORDS=(waybill serve --conf) COMP_CWORD=2; \
                      _waybill waybill --conf serve; echo \"${COMPREPLY[*]}\"";
    let directory = tempdir().unwrap();
    let path = directory.path().join("complete.bash");
    std::fs::write(&path, script + completion).unwrap();
    assert_eq!(
        run_command(Command::new("bash").arg(path)).stdout,
        "--config\n"
    );
}

#[test]
fn limit_of_zero_is_a_usage_error() {
    for option in [
        "--commit-id-retention=0s",
        "--import-timeout=0s",
        "--snapshot-timeout=0s",
        "--max-connections=0",
    ] {
        let mut command = build_command(&format!("serve --data-dir absent {option}"));
        assert_contains(
            &run_command(&mut command).expect_status(2).stderr,
            "invalid value",
        );
    }
}

#[test]
fn duration_that_overflows_is_a_usage_error() {
    for option in [
        "serve --data-dir absent --auth-timeout",
        "serve --data-dir absent --scrub-interval",
        "serve --data-dir absent --import-timeout",
        "serve --data-dir absent --ready-max-lag",
        "verify --timeout",
        "backup --log-interval",
    ] {
        for duration in ["18446744073709551615s1000000000ns", "500000000000y"] {
            let output = run_command(build_command(option).arg(duration));
            assert_contains(&output.expect_status(2).stderr, "at most 1000y");
        }
    }
}

#[test]
fn largest_counts_and_sizes_overflow_nothing() {
    for option in ["--io-threads=18446744073709551615", "--memory-limit=15EiB"] {
        run_command(&mut build_command(&format!(
            "serve --data-dir absent --listen 127.0.0.1:0 {option}"
        )))
        .expect_status(2);
    }
    let mut node = Node::create_primary("--http-listen 127.0.0.1:0");
    node.kill();
    node.arguments += " --disk-reserve 15EiB";
    node.start();
    assert_eq!(node.fetch_metric("disk_reserve_bytes"), 2_f64.powi(60));
}

/// The upgrade steps depend on the version, and package managers skip one that is installed.
#[test]
fn binary_and_python_client_have_the_newest_version_of_the_changelog() {
    let read_project_file = |path: &str| {
        std::fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap()
    };
    let changelog = read_project_file("CHANGELOG.md");
    let mut headings = changelog
        .lines()
        .filter_map(|line| line.strip_prefix("## "));
    let version = headings.next().unwrap();

    let output = run_command(&mut build_command("--version")).expect_status(0);
    assert_eq!(output.stdout.trim(), format!("waybill {version}"));
    assert_contains(
        &read_project_file("clients/python/pyproject.toml"),
        &format!("\nversion = \"{version}\""),
    );
}

#[test]
fn follow_takes_one_address_of_another_node() {
    let (directory, address) = (
        tempfile::tempdir().unwrap(),
        crate::harness::generate_listen_address(),
    );
    for (upstream, expected) in [
        (format!("127.0.0.1:1,{address}"), "not a list"),
        ("own.test:7400".to_owned(), "this node's own address"),
    ] {
        let arguments =
            format!("serve --listen {address} --advertise own.test:7400 --follow {upstream}");
        let output = crate::harness::run_in_directory(&arguments, directory.path());
        assert_contains(&output.expect_status(2).stderr, expected);
    }
}

#[test]
fn config_get_shows_given_default_and_computed_values() {
    let node = Node::create_primary("--memory-limit 1GiB --http-allow-host a.test,b.test");
    let mut connection = node.connect();
    for (patterns, expected) in [
        (
            "MEMORY-* no-repair",
            "[memory-limit 1024MiB no-repair false]",
        ),
        (
            "log-*",
            "[log-format text log-level info log-max-age  log-retention 4096MiB log-retention-time 2m]",
        ),
        (
            "http-allow-host zone",
            "[http-allow-host a.test,b.test zone ]",
        ),
        ("sync-followers", "[sync-followers 0]"),
        ("save [ test-*", "[]"),
    ] {
        assert_eq!(
            connection.execute(&format!("CONFIG GET {patterns}")),
            expected
        );
    }
    assert_contains(&connection.execute("CONFIG SET zone a"), "CONFIG RELOAD");
}

#[test]
fn reload_applies_what_can_change_and_names_the_rest() {
    let directory = tempdir().unwrap();
    let config_file = directory.path().join("waybill.toml");
    std::fs::write(
        &config_file,
        "log-level = 'error'\nslow-log-threshold = '1h'",
    )
    .unwrap();
    let arguments = format!("--config {} --auth-timeout 7s", config_file.display());
    let node = Node::create_primary(&arguments);
    let mut connection = node.connect();
    let lsn = connection.put_rows("a/", 1);
    assert_eq!(connection.execute("SLOWLOG GET"), "[]");

    let text = "slow-log-threshold = '0s'\nlog-retention = '0'\nzone = 'east'\nauth-timeout = '1s'";
    std::fs::write(&config_file, text).unwrap();
    assert_eq!(
        connection.execute("CONFIG RELOAD"),
        "[applied [log-level log-retention slow-log-threshold] needs_restart [zone]]"
    );

    node.wait_for_log_line("settings reloaded");
    connection.truncate_log_past(lsn);
    assert!(connection.get_info_number("log_written_bytes") < 1 << 30);
    assert_ne!(connection.execute("SLOWLOG GET"), "[]");
    let query = "CONFIG GET auth-timeout slow-log-threshold zone";
    let expected = "[auth-timeout 7s slow-log-threshold 0s zone ]";
    assert_eq!(connection.execute(query), expected);

    std::fs::write(
        &config_file,
        "slow-log-threshold = '1s'\nlog-retention = 'much'",
    )
    .unwrap();
    let reply = connection.execute("CONFIG RELOAD");
    assert!(
        reply.starts_with("ERR keeping the old settings") && reply.contains("much"),
        "{reply}"
    );
    assert_eq!(connection.execute(query), expected);

    std::fs::write(&config_file, "slow-log-threshold = '2s'").unwrap();
    node.send_signal(Signal::HUP);
    wait_until("the setting has changed", || {
        connection.execute(query).contains("2s")
    });
}
