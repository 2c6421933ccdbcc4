//! Held and failed syncs, power loss and a full disk, on the fault-injecting file system.

use waybill_faultfs::{Fault, Operation, Survival};

use crate::harness::{
    Node, Proxy, TIMEOUT, assert_contains, check_repeatedly, generate_puts, wait_until,
};

/// Path patterns of the two syncs that every commit needs.
const COMMIT_SYNCS: [&str; 2] = [".wal", "/witness"];

/// Cuts the power of `node` and restarts it. It must still have all that it showed before.
#[track_caller]
fn assert_survives_power_loss(node: &mut Node) {
    let digest = node.connect().get_digest();
    node.cut_power(Survival::Nothing);
    node.start();
    assert_eq!(node.connect().get_digest(), digest);
}

#[test]
fn commit_recovered_from_page_cache_survives_later_power_loss() {
    let Some(mut primary) = Node::create_faulty_primary("") else {
        return;
    };
    let follower = Node::create_follower(&primary.address);
    for (index, pattern) in COMMIT_SYNCS.into_iter().enumerate() {
        primary.connect().put_rows("acknowledged/", 1);
        let hold = primary.disk.get_file_system().hold_syncs(pattern);
        let mut client = primary.connect();
        // Spans several blocks, so that a later write does not happen to sync all of them.
        client.send(&[&format!(
            "COMMIT - {}",
            generate_puts(&format!("cached{index}/"), 40)
        )]);
        assert!(hold.wait_until_blocked(TIMEOUT));
        primary.kill();
        primary.start();
        follower.assert_same_data(&primary);
        assert_eq!(
            follower.connect().count_rows(&format!("cached{index}/")),
            40
        );

        assert_survives_power_loss(&mut primary);
        follower.assert_same_data(&primary);
    }
}

#[test]
fn failed_log_sync_stops_node_and_loses_no_acknowledged_commit() {
    let Some(mut primary) = Node::create_faulty_primary("") else {
        return;
    };
    for (index, pattern) in COMMIT_SYNCS.into_iter().enumerate() {
        let mut client = primary.connect();
        client.put_rows(&format!("before/{index}"), 1);
        primary
            .disk
            .get_file_system()
            .inject_fault(Fault::new(Operation::SyncFile, pattern));
        let reply = client.execute(&format!("COMMIT - {}", generate_puts("failed/", 40)));
        assert!(reply == "EOF" || reply.starts_with("UNKNOWN"), "{reply}");
        assert_eq!(primary.wait_for_exit(), Some(1));
        assert_contains(&primary.read_stderr(), pattern);

        primary.start();
        primary.connect().put_rows(&format!("after/{index}"), 1);
        assert_survives_power_loss(&mut primary);
    }
    let mut client = primary.connect();
    assert_eq!(
        (client.count_rows("before/"), client.count_rows("after/")),
        (2, 2)
    );
}

#[test]
fn failed_checkpoint_sync_never_counts_as_durable() {
    let Some(mut primary) = Node::create_faulty_primary("--log-retention 0") else {
        return;
    };
    let faults = [
        Fault::new(Operation::SyncFile, ".sst"),
        Fault::new(Operation::SyncFile, "/manifest"),
        Fault::new(Operation::SyncDirectory, "/store"),
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        let mut client = primary.connect();
        let lsn = client.put_rows(&format!("a{index}/"), 100);
        primary.disk.get_file_system().inject_fault(fault);
        wait_until("a retried checkpoint succeeds", || {
            client.execute("DB.CHECKPOINT") == lsn.to_string()
        });
        assert_eq!(
            primary.disk.get_file_system().get_injected_failure_count(),
            1
        );
        assert_survives_power_loss(&mut primary);
    }
    assert_eq!(primary.connect().count_rows("a"), 300);
}

#[test]
fn first_commit_in_new_segment_survives_power_loss() {
    let Some(mut primary) = Node::create_faulty_primary("") else {
        return;
    };
    for _ in 0..3 {
        let (mut client, mut lsn) = (primary.connect(), 0);
        let segments = primary.disk.list_files("wal", ".wal");
        while primary.disk.list_files("wal", ".wal") == segments {
            lsn = client.put_rows(&format!("a{lsn}/"), 40);
        }
        let digest = client.get_digest();
        primary.cut_power(Survival::Nothing);
        let last = primary.dump_frames().pop().unwrap();
        assert_eq!((last.lsn, last.offset), (lsn, 4096));
        primary.start();
        assert_eq!(primary.connect().get_digest(), digest);
    }
}

#[test]
fn quota_refuses_commits_until_it_is_raised() {
    let Some(primary) = Node::create_faulty_primary("--disk-reserve 16MiB") else {
        return;
    };
    let (mut client, file_system) = (primary.connect(), primary.disk.get_file_system());
    file_system.set_quota(Some(file_system.get_used_bytes() + (16 << 20)));
    let mut row_count = 0;
    let reply = loop {
        let puts = generate_puts(&format!("quota/{row_count}-"), 40);
        let reply = client.execute(&format!("COMMIT - {puts}"));
        if reply.parse::<u64>().is_err() {
            break reply;
        }
        row_count += 40;
    };
    assert!(reply.starts_with("TRYAGAIN"), "{reply}");
    assert_eq!(client.count_rows(&format!("quota/{}-", row_count - 40)), 40);
    file_system.set_quota(None);
    wait_until("the node accepts commits", || {
        let reply = client.execute(&format!("COMMIT - {}", generate_puts("after/", 1)));
        reply.parse::<u64>().is_ok()
    });
}

#[test]
fn full_disk_in_frame_rotation_or_checkpoint_needs_no_repair() {
    let Some(mut primary) = Node::create_faulty_primary("--disk-reserve 0") else {
        return;
    };
    for stage in [
        "frame",
        "refusal",
        "rotation",
        "checkpoint",
        "partial_checkpoint",
    ] {
        let mut client = primary.connect();
        let mut row_count = 500;
        client.put_rows(&format!("{stage}/"), row_count);
        let file_system = primary.disk.get_file_system();
        match stage {
            // Segments are allocated ahead, so this occurs only on a copy-on-write file system.
            "frame" => file_system.inject_fault(Fault::new(Operation::Write, ".wal")),
            // The space check precedes a rotation, so only a concurrent writer makes one fail.
            "rotation" => file_system.inject_fault(Fault::new(Operation::Rename, ".wal")),
            "refusal" => {
                file_system.set_capacity(Some(file_system.get_used_bytes() + (64 << 10)));
                wait_until("the node has measured the space", || {
                    primary.read_stderr().contains("the disk is almost full")
                });
            }
            // Any higher capacity could suffice, because background steps are still freeing space.
            "checkpoint" => file_system.set_capacity(Some(0)),
            _ => file_system
                .inject_fault(Fault::new(Operation::Write, ".sst").with_failure_count(u64::MAX)),
        }
        let error = if stage.ends_with("checkpoint") {
            client.execute("DB.CHECKPOINT")
        } else {
            let get_commit = |row_count| {
                format!(
                    "COMMIT - {}",
                    generate_puts(&format!("{stage}/{row_count}-"), 40)
                )
            };
            let reply = loop {
                let reply = client.execute(&get_commit(row_count));
                if reply.parse::<u64>().is_err() {
                    break reply;
                }
                row_count += 40;
            };
            if stage == "refusal" {
                assert!(reply.starts_with("TRYAGAIN"), "{reply}");
                assert_eq!(client.count_rows("refusal/"), row_count);
                reply
            } else {
                assert_eq!(primary.wait_for_exit(), Some(1));
                primary.read_stderr()
            }
        };
        let cause = match stage {
            "refusal" => "the disk has less free space",
            "checkpoint" => "No space left",
            _ => "Input/output error",
        };
        assert_contains(&error, cause);

        primary.kill();
        primary.disk.get_file_system().set_capacity(None);
        primary.start();

        let mut client = primary.connect();
        let recovered_count = client.count_rows(&format!("{stage}/"));
        assert!(
            [row_count, row_count + 40].contains(&recovered_count),
            "{stage}: {recovered_count} of {row_count}"
        );
        client.put_rows("later/", 1);
        client.execute_for_number("DB.CHECKPOINT");
        assert_survives_power_loss(&mut primary);
    }
}

#[test]
fn low_disk_refuses_commits_and_serves_reads_until_space_returns() {
    let Some(primary) = Node::create_faulty_primary("--disk-reserve 16MiB") else {
        return;
    };
    let (mut client, file_system) = (primary.connect(), primary.disk.get_file_system());
    client.put_rows("a", 1);
    let is_refused = |reply: String| reply.starts_with("TRYAGAIN");
    file_system.set_capacity(Some(file_system.get_used_bytes() + (15 << 20)));
    wait_until("commits are refused", || {
        is_refused(client.execute("COMMIT - PUT t b 0"))
    });
    assert_eq!(client.count_rows("a"), 1);
    file_system.set_capacity(None);
    wait_until("commits are accepted", || {
        !is_refused(client.execute("COMMIT - PUT t c 0"))
    });
    assert_eq!(client.count_rows("c"), 1);
}

#[test]
fn nothing_reveals_commit_while_its_sync_is_held() {
    let Some(primary) = Node::create_faulty_primary("") else {
        return;
    };
    for (index, pattern) in COMMIT_SYNCS.into_iter().enumerate() {
        let mut reader = primary.connect();
        let lsn = reader.put_rows("a", 1);
        let hold = primary.disk.get_file_system().hold_syncs(pattern);
        let commit = format!("COMMIT id{index} INSERT t held{index} 0");
        let mut writer = primary.connect();
        writer.send(&[&commit]);
        assert!(hold.wait_until_blocked(TIMEOUT));
        let commit_lsn = (lsn + 1).to_string();
        let mut waiting = vec![(writer, &*commit_lsn)];
        for (request, expected) in [
            (commit, &*commit_lsn),
            (format!("COMMIT.RESOLVE id{index}"), &commit_lsn),
            (format!("COMMIT - INSERT t held{index} 0"), "CONFLICT"),
        ] {
            let mut connection = primary.connect();
            connection.send(&[&request]);
            waiting.push((connection, expected));
        }

        check_repeatedly(|| {
            assert_eq!(
                reader.execute(&format!("READ GET t held{index}")),
                format!("[{lsn} [null]]")
            );
            assert_eq!(reader.get_info_number("durable_lsn"), lsn);
            assert!(
                waiting
                    .iter_mut()
                    .all(|(connection, _)| !connection.has_reply())
            );
        });

        drop(hold);
        for (mut connection, expected) in waiting {
            assert_contains(&connection.receive(), expected);
        }
        assert_eq!(reader.count_rows(&format!("held{index}")), 1);
    }
}

#[test]
fn no_frame_is_shipped_while_its_sync_is_held() {
    let Some(mut primary) = Node::create_faulty_primary("") else {
        return;
    };
    let proxy = Proxy::start(&primary.address);
    proxy.start_recording();
    let follower = Node::create_follower(&proxy.address);
    for (index, pattern) in COMMIT_SYNCS.into_iter().enumerate() {
        let mut client = primary.connect();
        // Like the held commit, this one is too short for the compression of a slow link to hide its key.
        let lsn = client.execute_for_number(&format!("COMMIT - PUT t synced-{index} 0"));
        follower.assert_same_data(&primary);
        assert!(proxy.has_received(&format!("synced-{index}")));
        let hold = primary.disk.get_file_system().hold_syncs(pattern);
        client.send(&[&format!("COMMIT - PUT t held-{index} 0")]);
        assert!(hold.wait_until_blocked(TIMEOUT));

        check_repeatedly(|| {
            assert!(!proxy.has_received(&format!("held-{index}")));
            assert_eq!(follower.connect().get_info_number("durable_lsn"), lsn);
        });

        primary.cut_power(Survival::Nothing);
        primary.start();
        primary.connect().put_rows("later", 1);
        follower.assert_same_data(&primary);
    }
    assert_eq!(follower.connect().get_info_number("reseed_count"), 0);
}
