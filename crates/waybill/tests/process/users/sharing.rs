//! One user does not use up what the others need. `benchmarks/flood-ledger.py` measures their latency.

use super::{Fixture, assert_reply, connect_with};
use crate::harness::{generate_puts, wait_until};

#[test]
fn user_takes_at_most_half_of_the_free_connections() {
    let mut fixture = Fixture::start("--max-connections 21");
    let [greedy, other] = ["greedy", "other"].map(|name| fixture.create_user(name, "READ"));
    let connect_all = |secret: &str| {
        let mut connections = Vec::new();
        loop {
            let mut connection = fixture.primary.connect();
            let reply = connection.execute(&format!("AUTH {secret}"));
            if reply != "OK" {
                assert!(reply.starts_with("TRYAGAIN user "), "{reply}");
                connection.assert_closed();
                return connections;
            }
            connections.push(connection);
        }
    };
    let mut connections = connect_all(&greedy);
    assert_eq!(connections.len(), 10);
    assert_reply(&mut connections[0], &format!("AUTH {greedy}"), "OK");
    let mut other_connections = connect_all(&other);
    assert_eq!(other_connections.len(), 5);
    assert_reply(&mut other_connections[0], "READ GET t k", "[");

    connections.truncate(1);
    wait_until("the slots are free", || {
        fixture.primary.connect().execute(&format!("AUTH {greedy}")) == "OK"
    });
}

#[test]
fn flood_beyond_the_window_keeps_its_order_and_survives_closed_connections() {
    const CONNECTION_COUNT: usize = 12;
    const COMMIT_COUNT: usize = 1000;
    let mut fixture = Fixture::start("");
    let secret = fixture.create_user("busy", "READ;WRITE");
    let mut light = fixture.connect_new_user("light", "WRITE");
    let large_commit = format!("COMMIT - {}", generate_puts("large/", 200));
    let flood = |index: usize| {
        let mut connection = connect_with(&fixture.primary, &secret);
        let commit = format!(
            "COMMIT - INCR t {index} n 1 RETURN t {index} 1 n {}",
            generate_puts("small/", 1)
        );
        for _ in 0..2 {
            connection.send(&[&*commit; COMMIT_COUNT / 2]);
            connection.send(&[&large_commit]);
        }
        // The other connections close while they wait.
        for count in (1..=COMMIT_COUNT).filter(|_| index.is_multiple_of(2)) {
            let reply = connection.receive();
            assert!(reply.ends_with(&format!(" {count}]")), "{reply}");
            (count % (COMMIT_COUNT / 2) == 0).then(|| connection.receive().parse::<u64>().unwrap());
        }
    };
    light.execute_for_number("COMMIT - PUT t light 0");
    std::thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..CONNECTION_COUNT).map(|index| scope.spawn(move || flood(index))));
        while !threads.iter().all(|thread| thread.is_finished()) {
            light.execute_for_number("COMMIT - PUT t light 0");
        }
    });
    connect_with(&fixture.primary, &secret).execute_for_number("COMMIT - PUT t last 0");
}
