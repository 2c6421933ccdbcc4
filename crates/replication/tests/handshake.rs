//! The handshake's decision table.

use waybill_engine::Epoch;
use waybill_replication::Role::{self, Follower, Primary};
use waybill_replication::protocol::{
    CloseReason, Decision, EpochIdentity, History, UpstreamHistory, decide_handshake,
};
use waybill_wal::{DatabaseId, LogPosition, Lsn};

/// Epoch 3 follows a promotion that discarded the frames after LSN 200 and jumped to LSN 1001.
const EPOCHS: [Epoch; 3] = [
    Epoch {
        id: 1,
        term: 1,
        first_lsn: 1,
        previous_lsn: 0,
    },
    Epoch {
        id: 2,
        term: 1,
        first_lsn: 101,
        previous_lsn: 100,
    },
    Epoch {
        id: 3,
        term: 2,
        first_lsn: 1001,
        previous_lsn: 200,
    },
];
const START_LSN: Lsn = 150;
const DURABLE_LSN: Lsn = 1100;

fn create_history(epoch: Option<(u64, u64)>, lsn: Lsn, has_same_checksum: bool) -> History {
    History {
        database_id: DatabaseId(1),
        term: epoch.map_or(1, |(_, term)| term),
        position: LogPosition {
            lsn,
            checksum: if has_same_checksum { lsn } else { !lsn },
        },
        epoch: epoch.map(|(id, term)| EpochIdentity { id, term }),
        committed: None,
    }
}

/// Returns the name of the decision, with "!" appended if it proves the upstream outdated.
fn describe_decision(role: Role, follower: Option<&History>) -> String {
    let lsn = follower.map_or(0, |history| history.position.lsn);
    let is_retained = (START_LSN..=200).contains(&lsn) || (1001..=DURABLE_LSN).contains(&lsn);
    let upstream = UpstreamHistory {
        role,
        database_id: DatabaseId(1),
        term: 2,
        epochs: &EPOCHS,
        accepted_loss_term: 2,
        start_lsn: START_LSN,
        durable_lsn: DURABLE_LSN,
        retained_position: is_retained.then_some(LogPosition { lsn, checksum: lsn }),
    };
    match decide_handshake(&upstream, follower) {
        Decision::Resume(after_lsn) => {
            assert_eq!(after_lsn, lsn);
            "resume".to_owned()
        }
        Decision::Seed => "seed".to_owned(),
        Decision::Postpone => "postpone".to_owned(),
        Decision::Reject {
            reason,
            is_upstream_outdated,
        } => {
            let name = match reason {
                CloseReason::Foreign { .. } => "foreign",
                CloseReason::Forked { .. } => "forked",
                CloseReason::Diverged { epochs, .. } if epochs == EPOCHS => "diverged",
                CloseReason::Ahead { .. } => "ahead",
                CloseReason::StaleTerm { .. } => "stale",
                reason => panic!("{reason:?} is not a handshake verdict"),
            };
            format!("{name}{}", if is_upstream_outdated { "!" } else { "" })
        }
    }
}

#[test]
fn decides_each_position_as_tabulated() {
    // (epoch id and term, LSN, same checksum, decision of a primary, decision of a relay)
    let table = [
        (None, 0, true, "seed", "seed"),
        (Some((1, 1)), 100, true, "seed", "seed"),
        (Some((1, 1)), 101, false, "diverged", "diverged"),
        (Some((2, 1)), 149, true, "seed", "seed"),
        (Some((9, 1)), 149, false, "diverged", "diverged"),
        (Some((9, 2)), 149, false, "forked!", "forked!"),
        (Some((2, 1)), 150, true, "resume", "resume"),
        (Some((2, 1)), 150, false, "forked", "forked"),
        (Some((2, 1)), 200, true, "resume", "resume"),
        (Some((2, 1)), 201, false, "diverged", "diverged"),
        (Some((2, 1)), 1101, false, "diverged", "diverged"),
        (Some((3, 2)), 1001, true, "resume", "resume"),
        (Some((3, 2)), 1100, true, "resume", "resume"),
        (Some((3, 2)), 1100, false, "forked!", "forked!"),
        (Some((9, 2)), 1050, false, "forked!", "forked!"),
        (Some((3, 2)), 1101, true, "ahead!", "postpone"),
        (Some((9, 2)), 1101, true, "ahead!", "postpone"),
        (Some((9, 3)), 1050, false, "stale!", "postpone"),
    ];
    for (epoch, lsn, has_same_checksum, primary_decision, relay_decision) in table {
        let history = create_history(epoch, lsn, has_same_checksum);
        assert_eq!(
            describe_decision(Primary, Some(&history)),
            primary_decision,
            "{history:?}"
        );
        assert_eq!(
            describe_decision(Follower, Some(&history)),
            relay_decision,
            "{history:?}"
        );
    }
}

#[test]
fn frames_of_a_later_term_depose_a_primary_although_the_follower_has_not_entered_that_term() {
    for lsn in [1050, 1101] {
        let history = History {
            term: 2,
            ..create_history(Some((9, 3)), lsn, false)
        };
        assert_eq!(describe_decision(Primary, Some(&history)), "stale!");
    }
}

#[test]
fn seeds_empty_follower_and_rejects_foreign_one_at_any_position() {
    for role in [Primary, Follower] {
        assert_eq!(describe_decision(role, None), "seed");
        for lsn in 0..1200 {
            let history = History {
                database_id: DatabaseId(2),
                ..create_history(Some((3, 9)), lsn, true)
            };
            assert_eq!(describe_decision(role, Some(&history)), "foreign");
        }
    }
}
