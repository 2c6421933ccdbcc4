//! Subcommands use only the database of `--cluster-name`, or of a majority of the listed nodes.

use crate::harness::{
    Node, Output, Repository, assert_contains, build_command, generate_listen_address, run_command,
};

fn run_on_nodes(command: &str, addresses: &str) -> Output {
    run_command(&mut build_command(&format!(
        "{command} --address {addresses}"
    )))
}

#[test]
fn no_subcommand_uses_the_only_one_of_three_listed_nodes_that_answers() {
    let foreign = Node::create_primary("");
    let lsn = foreign.connect().execute_for_number("COMMIT - PUT t a 0");
    let [first, second] = [(); 2].map(|()| generate_listen_address());
    let addresses = format!("{first},{},{second}", foreign.address);
    let (directory, repository) = (tempfile::tempdir().unwrap(), Repository::create());
    let input_path = directory.path().join("rows.csv");
    std::fs::write(&input_path, "key,n\nb,1\n").unwrap();
    let commands = [
        format!("import t {}", input_path.display()),
        format!(
            "backup --repository {}",
            repository.directory.path().display()
        ),
        "export t".to_owned(),
        "tail --once --after 0".to_owned(),
        "member sync-followers 1".to_owned(),
    ];

    std::thread::scope(|scope| {
        for command in &commands {
            scope.spawn(|| {
                let output = run_on_nodes(command, &addresses).expect_status(1);
                assert_eq!(output.stdout, "");
                assert_contains(&output.stderr, "only 1 of 3 listed nodes");
            });
        }
    });

    assert_eq!(foreign.connect().get_info_number("applied_lsn"), lsn);
    repository.back_up(&Node::create_primary(""), "");
}

#[test]
fn cluster_name_selects_the_database() {
    let own = Node::create_primary("--cluster-name ledger");
    own.connect().execute_for_number("COMMIT - PUT t own 0");
    let foreign = Node::create_primary("--cluster-name staging");
    let absent_address = generate_listen_address();
    let addresses = format!("{},{absent_address},{}", foreign.address, own.address);
    let output = run_on_nodes("export t --cluster-name ledger", &addresses);
    assert_contains(&output.expect_status(0).stdout, "own");

    for command in [
        "export t",
        "tail --once",
        "status",
        "verify",
        "member list",
        "promote",
        "bench",
    ] {
        let output = run_on_nodes(
            &format!("{command} --cluster-name ledger"),
            &foreign.address,
        );
        assert_contains(&output.expect_status(1).stderr, "\"ledger\"");
    }
    run_on_nodes("status --cluster-name ledger", &own.address).expect_status(0);
}
