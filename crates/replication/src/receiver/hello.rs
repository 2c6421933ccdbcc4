//! Describes a follower's history to an upstream.

use std::time::Duration;

use waybill_engine::DiskLevel;

use crate::NodeState;
use crate::log_view::find_epoch;
use crate::protocol::{Hello, History, MemberState, Message, Purpose};

/// Returns the first message of a connection.
pub(crate) fn create_hello(
    node: &NodeState,
    now: Duration,
    purpose: Purpose,
    adopted_epoch_id: Option<u64>,
) -> Message {
    let record = node.get_record();
    let history = node.get_database().zip(record.get_database_id());
    let history = history.map(|(database, database_id)| {
        let committed = node.get_committed_frame(&database);
        let position = database.get_log().get_durable_position();
        History {
            database_id,
            term: record.term,
            position,
            epoch: find_epoch(&database, position.lsn),
            committed,
        }
    });
    Message::Hello(Hello {
        follower: node.get_follower_peer(),
        process_id: node.process_id,
        zone: node.options.zone.clone(),
        state: (purpose != Purpose::Probe).then(|| Box::new(describe_follower(node, now))),
        sent_at: now.into(),
        history,
        purpose,
        adopted_epoch_id,
        remaining_disk_bytes: node.get_database().and_then(|database| {
            (database.get_disk_level() == DiskLevel::Critical)
                .then(|| database.get_max_replacement_bytes())
        }),
    })
}

/// A copy that introduces itself with a new node id has got no frame under it.
fn describe_follower(node: &NodeState, now: Duration) -> MemberState {
    let (mut state, peer) = (node.describe_member(now), node.get_follower_peer());
    if peer != state.peer {
        (state.peer, state.is_empty, state.is_copy) = (peer, true, false);
    }
    state
}
