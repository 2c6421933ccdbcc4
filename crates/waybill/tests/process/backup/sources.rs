//! Nodes that a backup must not rely on.

use std::io::{BufRead, BufReader};

use rustix::process::Signal;

use crate::harness::{
    BackgroundProcess, Disk, Node, Proxy, Repository, Secrets, assert_contains, build_command,
    flip_bit, generate_listen_address, run_command, wait_until,
};

#[test]
fn single_backup_from_cut_off_follower_stores_its_data_and_fails() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let follower = Node::create_follower(&primary.address);
    primary.connect().put_rows("a/", 1);
    follower.assert_same_data(&primary);
    primary.send_signal(Signal::STOP);
    let output = repository.run_backup(&follower, "").expect_status(1);
    assert_contains(&output.stderr, "the node may lack acknowledged commits");
    repository.assert_restores_end_of(&follower);
}

#[test]
fn backups_leave_cut_off_follower() {
    let primary = Node::create_primary("");
    // It keeps the primary's own lag low.
    let _connected_follower = Node::create_follower(&primary.address);
    let proxy = Proxy::start(&primary.address);
    let follower = Node::create_follower(&proxy.address);
    let addresses = format!("--address {},{}", follower.address, primary.address);
    let (continuous, single) = (Repository::create(), Repository::create());
    let archiver = continuous.start_backup(&format!("--continuous {addresses}"));
    continuous.wait_for_lsn(primary.connect().put_rows("a/", 1));
    proxy.pause();
    let lsn = primary.connect().put_rows("b/", 1);
    run_command(&mut single.build_command(&format!("backup {addresses}"))).expect_status(0);
    single.assert_restores_end_of(&primary);
    continuous.wait_for_lsn(lsn);
    archiver.stop();
}

#[test]
fn continuous_backup_ends_at_foreign_database() {
    let repository = Repository::create();
    repository.back_up(&Node::create_primary(""), "");
    let output = repository.run_backup(&Node::create_primary(""), "--continuous");
    assert_contains(&output.expect_status(1).stderr, "foreign database");
}

#[test]
fn continuous_backup_ends_without_admin_password() {
    let (repository, secrets) = (Repository::create(), Secrets::generate());
    let primary = secrets.start_node("");
    secrets.write_file("wrong", "wrong-password\n");
    for (role, code) in [("read", "NOPERM"), ("wrong", "WRONGPASS")] {
        let arguments = format!("--continuous {}", secrets.get_client_options(role));
        let output = repository.run_backup(&primary, &arguments);
        assert_contains(&output.expect_status(1).stderr, code);
    }
}

#[test]
fn gap_is_not_accepted_after_outage_while_another_node_has_log() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let follower =
        Node::create_follower_on(Disk::create_plain(), &primary.address, "--log-retention 0");
    repository.back_up(&primary, "");
    let lsn = primary.connect().put_rows("a/", 1);
    wait_until("the follower truncates its log", || {
        primary.connect().put_rows("filler/", 1000);
        follower.connect().execute_for_number("DB.CHECKPOINT");
        follower.connect().get_info_number("first_retained_lsn") > lsn + 1
    });
    let proxies = [&follower, &primary].map(|node| Proxy::start(&node.address));
    // The first connection is that of the discovery, and the second the first attempt.
    proxies
        .iter()
        .for_each(|proxy| proxy.cut_connections(&[1, 1]));
    let archiver = repository.start_backup(&format!(
        "--continuous --no-discovery --address {},{}",
        proxies[0].address, proxies[1].address
    ));
    repository.wait_for_lsn(primary.connect().put_rows("b/", 1));
    archiver.stop();
    assert_eq!(repository.list_ranges().len(), 1);
}

#[test]
fn stale_node_is_copied_while_silent_nodes_are_probed_concurrently() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let follower =
        Node::create_follower_on(Disk::create_plain(), &primary.address, "--cluster-name a");
    let lsn = primary.connect().put_rows("a/", 1);
    follower.assert_same_data(&primary);
    primary.send_signal(Signal::STOP);
    // At 10 s each, trying them in turn exceeds the timeout of `wait_until`.
    let listeners = [(); 20].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = listeners
        .each_ref()
        .map(|listener| listener.local_addr().unwrap().to_string());
    let _archiver = repository.start_backup(&format!(
        "--continuous --no-discovery --cluster-name a --address {},{}",
        addresses.join(","),
        follower.address
    ));
    repository.wait_for_lsn(lsn);
    // Longer than the time after which a node is stale.
    std::thread::sleep(std::time::Duration::from_secs(6));
    primary.send_signal(Signal::CONT);
    repository.wait_for_lsn(primary.connect().put_rows("b/", 1));
}

#[test]
fn backup_receives_log_only_once() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut connection = primary.connect();
    connection.put_rows("checkpointed/", 100);
    connection.execute_for_number("DB.CHECKPOINT");
    // About 4.1 MB.
    connection.put_rows("logged/", 4000);
    let proxy = Proxy::start(&primary.address);
    proxy.pause();
    proxy.allow_bytes(5_000_000);
    let arguments = format!("backup --no-discovery --address {}", proxy.address);
    run_command(&mut repository.build_command(&arguments)).expect_status(0);
}

#[test]
fn continuous_backup_discovers_nodes_after_failed_first_attempt() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut follower = Node::create_follower(&primary.address);
    // Only a discovery connects to this address, once the primary has named it.
    let listener = std::net::TcpListener::bind(generate_listen_address()).unwrap();
    listener.set_nonblocking(true).unwrap();
    let arguments = format!("--no-vote --advertise {}", listener.local_addr().unwrap());
    let _observer = Node::create_follower_on(Disk::create_plain(), &primary.address, &arguments);
    let proxy = Proxy::start(&follower.address);
    proxy.cut_connections(&[0]);
    let archiver = repository.start_backup(&format!("--continuous --address {}", proxy.address));
    wait_until("the backup repeats its discovery", || {
        listener.accept().is_ok_and(|(stream, _)| {
            let name = BufReader::new(stream).lines().nth(2);
            name.is_some_and(|name| name.is_ok_and(|name| name == "INFO"))
        })
    });
    follower.kill();
    repository.wait_for_lsn(primary.connect().put_rows("a/", 1));
    archiver.stop();
}

#[test]
fn continuous_backup_uses_a_follower_that_joins_later() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let archiver = repository.start_backup(&format!("--continuous --address {}", primary.address));
    repository.wait_for_lsn(primary.connect().put_rows("a/", 1));
    check_failover_to_new_follower(&repository, primary, archiver);
}

#[test]
fn continuous_backup_discovers_its_nodes_although_a_foreign_one_answers_first() {
    let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
    repository.back_up(&primary, "");
    primary.kill();
    let foreign = Node::create_primary("");
    let proxy = Proxy::start(&foreign.address);
    proxy.start_recording();
    let archiver = repository.start_backup(&format!(
        "--continuous --address {},{}",
        primary.address, proxy.address
    ));
    wait_until("the foreign node answers", || proxy.has_received("run_id"));
    primary.start();
    check_failover_to_new_follower(&repository, primary, archiver);
}

/// Checks that a running backup discovers a new follower of `primary`, and uses it after a failover.
fn check_failover_to_new_follower(
    repository: &Repository,
    mut primary: Node,
    archiver: BackgroundProcess,
) {
    let mut follower = Node::create_follower(&primary.address);
    let proxy = Proxy::start(&follower.address);
    follower.kill();
    follower.arguments += &format!(" --advertise {}", proxy.address);
    follower.start();
    // The second answer belongs to a later discovery than that which has found the follower.
    for _ in 0..2 {
        proxy.start_recording();
        wait_until("the backup asks the follower", || {
            proxy.has_received("run_id")
        });
    }
    primary.kill();
    wait_until("the follower is promoted", || {
        let mut connection = follower.connect();
        connection.execute("CLUSTER.PROMOTE ACCEPTLOSS NOMAJORITY");
        connection.get_info("role") == "primary"
    });
    follower.wait_for_info("state", "serving");
    repository.wait_for_lsn(follower.connect().put_rows("b/", 1));
    archiver.stop();
}

#[test]
fn continuous_backup_outlasts_an_outage_beside_a_foreign_node() {
    let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
    repository.back_up(&primary, "");
    primary.kill();
    let foreign = Node::create_primary("");
    let proxy = Proxy::start(&foreign.address);
    proxy.start_recording();
    let archiver = repository.start_backup(&format!(
        "--continuous --no-discovery --address {},{}",
        primary.address, proxy.address
    ));
    for _ in 0..5 {
        wait_until("the foreign node answers", || proxy.has_received("\n"));
        proxy.start_recording();
    }
    primary.start();
    repository.wait_for_lsn(primary.connect().put_rows("a/", 1));
    archiver.stop();
}

#[test]
fn continuous_backup_outlasts_an_outage_after_discovered_addresses_are_reused() {
    let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
    let foreign = Node::create_primary("");
    let proxies = [(); 2].map(|()| Proxy::start(&foreign.address));
    let followers = proxies.each_ref().map(|proxy| {
        let arguments = format!("--no-vote --advertise {}", proxy.address);
        let node = Node::create_follower_on(Disk::create_plain(), &primary.address, &arguments);
        proxy.set_target(&node.address);
        node
    });
    let _archiver = repository.start_backup(&format!("--continuous --address {}", primary.address));
    repository.wait_for_lsn(primary.connect().put_rows("a/", 1));
    drop(followers);
    (proxies.iter()).for_each(|proxy| proxy.set_target(&foreign.address));
    primary.kill();
    for _ in 0..20 {
        proxies[0].start_recording();
        wait_until("the backup, which must not exit, asks again", || {
            proxies[0].has_received("\n")
        });
    }
}

/// Gives `node` another admin password than the backup's, from its next start.
fn replace_admin_password(secrets: &Secrets, node: &mut Node) {
    let new_path = secrets.write_file("new-admin", "new-password\n");
    node.arguments = node
        .arguments
        .replace(&secrets.get_path("admin"), &new_path);
}

#[test]
fn continuous_backup_ends_after_a_password_change_beside_a_dead_follower() {
    let (repository, secrets) = (Repository::create(), Secrets::generate());
    let mut primary = secrets.start_node("");
    let mut follower = secrets.start_node(&format!("--no-vote --follow {}", primary.address));
    let options = format!(
        "--address {} {}",
        primary.address,
        secrets.get_client_options("admin")
    );
    let archiver = repository.start_backup(&format!("--continuous {options}"));
    wait_until("the backup has reported to the primary", || {
        let status = run_command(&mut build_command(&format!("status --json {options}")));
        status.stdout.contains("backup_lsn")
    });

    follower.kill();
    primary.kill();
    replace_admin_password(&secrets, &mut primary);
    primary.spawn();

    assert_eq!(archiver.wait_for_exit(), Some(1));
}

#[test]
fn continuous_backup_ends_after_a_password_change_beside_its_dead_source() {
    let (repository, secrets) = (Repository::create(), Secrets::generate());
    let mut primary = secrets.start_node("");
    let mut follower = secrets.start_node(&format!("--no-vote --follow {}", primary.address));
    let options = format!(
        "--address {},{} {}",
        primary.address,
        follower.address,
        secrets.get_client_options("admin")
    );
    let archiver = repository.start_backup(&format!("--continuous --stall-timeout 10s {options}"));
    wait_until("the backup has reported to the primary", || {
        let status = run_command(&mut build_command(&format!("status --json {options}")));
        status.stdout.contains("backup_lsn")
    });

    follower.kill();
    primary.kill();
    replace_admin_password(&secrets, &mut follower);
    follower.spawn();

    assert_eq!(archiver.wait_for_exit(), Some(1));
    assert_contains(&repository.read_backup_log(), "WRONGPASS");
}

#[test]
fn continuous_backup_that_is_stopped_without_a_node_reports_its_end() {
    let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
    let lsn = primary.connect().put_rows("a/", 1);
    repository.back_up(&primary, "");
    primary.kill();
    let directory = tempfile::tempdir().unwrap();
    let log_path = directory.path().join("log");
    let mut command = repository.build_command(&format!(
        "backup --continuous --address {}",
        primary.address
    ));
    let log = std::fs::File::create(&log_path).unwrap();
    let archiver = BackgroundProcess(command.stderr(log).spawn().unwrap());
    let read_log = || std::fs::read_to_string(&log_path).unwrap();
    wait_until("the backup retries", || read_log().contains("retrying"));

    archiver.send_signal(Signal::TERM);

    assert_eq!(archiver.wait_for_exit(), Some(1));
    assert_contains(&read_log(), &format!("the backup ends at LSN {lsn} "));
}

#[test]
fn continuous_backup_makes_its_node_repair_a_damaged_table_file() {
    let (repository, primary) = (
        Repository::create(),
        Node::create_primary("--scrub-interval 1h"),
    );
    let follower = Node::create_follower_on(Disk::create_plain(), &primary.address, "--no-vote");
    repository.back_up(&primary, "");
    // The first pass of the scrub begins after 1 s, and must not find the damage.
    std::thread::sleep(std::time::Duration::from_secs(2));
    primary.connect().put_rows("a/", 100);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    follower.assert_same_data(&primary);
    let paths = primary.disk.list_files("store", ".sst").into_iter();
    flip_bit(
        &paths
            .max_by_key(|path| path.metadata().unwrap().len())
            .unwrap(),
        100,
    );

    let archiver = repository.start_backup(&format!("--continuous --address {}", primary.address));

    wait_until("a checkpoint is stored", || {
        repository.read_backup_log().contains("stored a checkpoint")
    });
    archiver.stop();
    repository.assert_restores_end_of(&follower);
}
