//! A primary that gets more commits than it can take.

use rustix::process::Signal;
use waybill_faultfs::generate_filler;

use crate::harness::{Connection, Disk, Node, assert_contains, wait_until};

fn count_refused_reads(client: &mut Connection, option: &str) -> usize {
    const READ_COUNT: usize = 2000;
    client.send(&[&*format!("READ{option} GET counters a")].repeat(READ_COUNT));
    let replies = (0..READ_COUNT).map(|_| client.receive());
    let errors = replies.filter(|reply| !reply.starts_with('['));
    (errors.inspect(|error| assert_contains(error, "TRYAGAIN the primary is overloaded"))).count()
}

#[test]
fn commits_queue_behind_a_stalled_sequencer_displace_reads_and_then_apply_in_order() {
    const OPTIONS: &str = "--memory-limit 512MiB --election-timeout 60s";
    const CONNECTION_COUNT: usize = 4;
    const COMMIT_COUNT: usize = 1000;
    let primary = Node::create_primary(OPTIONS);
    let followers =
        [(); 2].map(|()| Node::create_follower_on(Disk::create_plain(), &primary.address, OPTIONS));
    let _non_voter = Node::create_follower_on(Disk::create_plain(), &primary.address, OPTIONS);
    primary.wait_for_info("sync_followers", "1");
    let mut observer = primary.connect();
    let table_lsn = observer.execute_for_number("TABLE.CREATE counters n INT");
    (followers.iter()).for_each(|follower| follower.send_signal(Signal::STOP));
    // The last of these exceeds the limit of 16 MiB on uncommitted frames.
    let _large_clients = [(); 5].map(|()| {
        let (mut client, lsn) = (primary.connect(), observer.get_info_number("durable_lsn"));
        let value = generate_filler("large", 4_000_000);
        client.send(&[&format!("COMMIT - PUT t large 1 s {value}")]);
        wait_until("the large commit is logged", || {
            observer.get_info_number("durable_lsn") > lsn
        });
        client
    });

    let clients = [(); CONNECTION_COUNT].map(|()| {
        let mut client = primary.connect();
        // Each `PING` ends a batch.
        client.send(&["COMMIT - INCR counters a n 1", "PING"].repeat(COMMIT_COUNT));
        client
    });
    wait_until("several connections queue", || {
        observer.get_info_number("queued_connection_count") >= 2
    });

    let mut reader = primary.connect();
    wait_until("the primary refuses reads", || {
        count_refused_reads(&mut reader, "") > 0
    });
    assert_eq!(count_refused_reads(&mut observer, ""), 0);
    let option = format!(" MINLSN {table_lsn}");
    assert_eq!(count_refused_reads(&mut reader, &option), 0);

    (followers.iter()).for_each(|follower| follower.send_signal(Signal::CONT));
    for mut client in clients {
        let lsns = [(); COMMIT_COUNT].map(|()| {
            let lsn: u64 = client.receive().parse().unwrap();
            assert_contains(&client.receive(), "PONG");
            lsn
        });
        assert!(lsns.is_sorted());
    }
    let total_count = CONNECTION_COUNT * COMMIT_COUNT;
    assert_contains(
        &observer.execute("READ GET counters a"),
        &format!("n {total_count}"),
    );
    assert_eq!(observer.get_info_number("queued_connection_count"), 0);
    wait_until("the primary answers all reads", || {
        count_refused_reads(&mut reader, "") == 0
    });
}
