//! The discovery commands, in the sequences in which Redis drivers send them.

use std::io::{Read, Write};
use std::net::TcpListener;

use rustix::process::Signal;

use crate::failover::{start_cluster, wait_for_primary};
use crate::harness::{Connection, Disk, Node, Proxy, assert_contains, wait_until};

const GET_PRIMARY: &str = "SENTINEL get-master-addr-by-name waybill";

fn format_endpoint(node: &Node) -> String {
    node.address.replace(':', " ")
}

fn wait_until_primary_is(connection: &mut Connection, primary: &Node) {
    let expected = format!("[{}]", format_endpoint(primary));
    wait_until("the primary is named", || {
        connection.execute(GET_PRIMARY) == expected
    });
}

#[test]
fn every_node_names_the_primary_and_all_followers() {
    let primary = Node::create_primary("");
    let start_follower = |upstream: &Node| {
        Node::create_follower_on(Disk::create_plain(), &upstream.address, "--no-vote")
    };
    let (relay, sibling) = (start_follower(&primary), start_follower(&primary));
    let leaf = start_follower(&relay);
    let mut followers = [&relay, &sibling, &leaf];
    followers.sort_by_key(|node| &node.address);
    let entries = followers.map(|node| {
        let (address, (host, port)) = (&node.address, node.address.split_once(':').unwrap());
        format!("[name {address} ip {host} port {port} flags slave]")
    });
    let (host, port) = primary.address.split_once(':').unwrap();

    for node in [&primary, &relay, &sibling, &leaf] {
        let mut connection = node.connect();
        wait_until_primary_is(&mut connection, &primary);
        let expected = format!("[name waybill ip {host} port {port} flags master num-slaves ");
        assert_contains(&connection.execute("SENTINEL MASTERS"), &expected);
        assert_contains(&connection.execute("SENTINEL MASTER waybill"), &expected);
        wait_until("all followers are listed", || {
            connection.execute("SENTINEL SLAVES waybill") == format!("[{}]", entries.join(" "))
        });
        let sentinels = connection.execute("SENTINEL SENTINELS waybill");
        assert!(sentinels.contains("flags sentinel") && !sentinels.contains(&node.address));
    }
    assert!(primary.connect().execute("ROLE").starts_with("[master "));
    let expected = format!("[slave {host} {port} connected ");
    assert!(leaf.connect().execute("ROLE").starts_with(&expected));

    sibling.send_signal(Signal::STOP);
    wait_until("the frozen follower is not offered", || {
        let list = leaf.connect().execute("SENTINEL REPLICAS waybill");
        !list.contains(&format!(
            "port {} flags slave]",
            sibling.address.split_once(':').unwrap().1
        ))
    });
}

/// Returns the address of a mock that answers the first request of each connection with `info`.
fn serve_info(info: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let _ = (stream.read(&mut [0; 256]))
                .and_then(|_| write!(stream, "${}\r\n{info}\r\n", info.len()));
        }
    });
    address
}

#[test]
fn warming_and_distant_followers_are_not_offered() {
    let primary = Node::create_primary("");
    let start_follower = |arguments: &str| {
        let arguments = format!("--no-vote {arguments}");
        Node::create_follower_on(Disk::create_plain(), &primary.address, &arguments)
    };
    let warming_address = serve_info("state:serving\r\nwarming:1");
    let slow_link = Proxy::start(&serve_info("state:serving\r\nwarming:0"));
    let mut near = start_follower("");
    let others = [&warming_address, &slow_link.address]
        .map(|address| start_follower(&format!("--advertise {address}")));
    let wait_until_offered = |node: &Node, expected_addresses: &[&String]| {
        wait_until("only the expected followers are offered", || {
            let list = node.connect().execute("SENTINEL REPLICAS waybill");
            let offered = Vec::from_iter(list.split("[name ").filter(|it| it.contains("slave]")));
            list.contains(&warming_address)
                && offered.len() == expected_addresses.len()
                && (expected_addresses.iter())
                    .all(|address| offered.iter().any(|it| it.starts_with(*address)))
        });
    };
    for node in [&primary, &others[0]] {
        wait_until_offered(node, &[&near.address, &slow_link.address]);
    }

    slow_link.pause();
    for node in [&primary, &others[0]] {
        wait_until_offered(node, &[&near.address]);
    }

    near.kill();
    wait_until_offered(&primary, &[&slow_link.address]);
}

#[test]
fn node_that_is_cut_off_or_has_another_name_names_no_primary() {
    let primary = Node::create_primary("--cluster-name ledger");
    assert_contains(
        &primary.connect().execute(GET_PRIMARY),
        "ERR No such master",
    );
    let proxy = Proxy::start(&primary.address);
    let follower = Node::create_follower_on(Disk::create_plain(), &proxy.address, "--no-vote");
    let mut connection = follower.connect();
    wait_until_primary_is(&mut connection, &primary);

    primary.send_signal(Signal::STOP);

    wait_until("no primary is named", || {
        connection.execute(GET_PRIMARY) == "null"
    });
    assert_contains(&connection.execute("SENTINEL MASTERS"), "s_down");
}

#[test]
fn subscribers_learn_of_a_new_primary_also_if_it_precedes_their_subscription() {
    let mut nodes: [Node; 3] = start_cluster(1, "");
    let address = wait_for_primary(&nodes).address.clone();
    nodes.sort_by_key(|node| node.address != address);
    let [mut old_primary, followers @ ..] = nodes;
    let [mut go_redis, mut lettuce, mut jedis] = [(); 3].map(|()| followers[0].connect());
    wait_until_primary_is(&mut jedis, &old_primary);
    go_redis.send(&["subscribe +switch-master +slave-reconf-done", "ping"]);
    for reply in [
        "[subscribe +switch-master 1]",
        "[subscribe +slave-reconf-done 2]",
        "[pong ]",
    ] {
        assert_eq!(go_redis.receive(), reply);
    }
    lettuce.execute("HELLO 3");
    assert_eq!(lettuce.execute("PSUBSCRIBE *"), "<psubscribe * 1>");

    old_primary.kill();

    let endpoints = [&old_primary, wait_for_primary(&followers)].map(format_endpoint);
    let message = format!("+switch-master waybill {}", endpoints.join(" "));
    assert_eq!(go_redis.receive(), format!("[message {message}]"));
    assert_eq!(lettuce.receive(), format!("<pmessage * {message}>"));
    jedis.execute("SUBSCRIBE +switch-master");
    assert_eq!(jedis.receive(), format!("[message {message}]"));
    assert_eq!(
        jedis.execute("UNSUBSCRIBE"),
        "[unsubscribe +switch-master 0]"
    );
    assert_eq!(jedis.execute("PING"), "PONG");
}

#[test]
fn other_channels_and_excess_subscriptions_are_refused() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    assert_contains(&connection.execute("SUBSCRIBE scans"), "FEED.READ");
    assert_contains(&connection.execute("SUBSCRIBE"), "ERR ");
    assert_contains(
        &connection.execute("SENTINEL FAILOVER waybill"),
        "ERR expected",
    );
    assert_eq!(connection.execute("PUNSUBSCRIBE"), "[punsubscribe null 0]");
    let replies = (0..200).map(|index| connection.execute(&format!("SUBSCRIBE +{index}")));
    assert_eq!(replies.filter(|reply| reply.starts_with('[')).count(), 128);
}

#[test]
fn only_ioredis_gets_the_role_names_of_redis_in_info() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    for (library, role) in [("redis-py", "primary"), ("ioredis", "master")] {
        connection.execute(&format!("CLIENT SETINFO LIB-NAME {library}"));
        connection.execute("CLIENT SETINFO LIB-VER 1");
        assert_eq!(connection.get_info("role"), role);
    }
}
