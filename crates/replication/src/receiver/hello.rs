//! Describes a follower's history to an upstream.

use std::time::Duration;

use waybill_engine::DiskLevel;

use crate::NodeState;
use crate::protocol::{EpochIdentity, Hello, History, Message, PROTOCOL_VERSIONS, Purpose};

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
        let position = database.get_log().get_durable_position();
        let epochs = database.get_epochs();
        let epoch = epochs.iter().rfind(|epoch| epoch.first_lsn <= position.lsn);
        let epoch = epoch.map(|epoch| EpochIdentity {
            id: epoch.id,
            term: epoch.term,
        });
        History {
            database_id,
            term: record.term,
            position,
            epoch,
        }
    });
    Message::Hello(Hello {
        max_protocol_version: *PROTOCOL_VERSIONS.end(),
        follower: node.get_peer(),
        process: node.process,
        descendants: node.list_descendants(),
        followers: record.followers.clone(),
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
