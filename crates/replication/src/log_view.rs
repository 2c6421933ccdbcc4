//! What the protocol reads from a node's log.

use waybill_engine::{Database, Epoch, LoggedMembership, list_jumps};
use waybill_wal::Lsn;

use crate::NodeState;
use crate::failover::names_followers;
use crate::protocol::{CommitMode, CommittedFrame, EpochIdentity, LogRank, MemberList};

/// Returns the epoch of the frame at `lsn`.
pub(crate) fn find_epoch(database: &Database, lsn: Lsn) -> Option<EpochIdentity> {
    let epochs = database.get_epochs();
    let &Epoch { id, term, .. } = epochs.iter().rfind(|epoch| epoch.first_lsn <= lsn)?;
    Some(EpochIdentity { id, term })
}

/// Returns the rank of a log that ends with the frame at `lsn`.
pub(crate) fn get_frame_rank(database: &Database, lsn: Lsn) -> LogRank {
    let term = find_epoch(database, lsn).map_or(0, |epoch| epoch.term);
    LogRank { term, lsn }
}

pub(crate) fn get_log_rank(database: &Database) -> LogRank {
    get_frame_rank(database, database.get_appended_position().lsn)
}

/// Returns the last LSN before the epoch frames with which the log ends.
pub(crate) fn find_lsn_before_empty_epochs(database: &Database) -> Lsn {
    let last_lsn = database.get_appended_position().lsn;
    (database.get_epochs().iter().rev()).fold(last_lsn, |lsn, epoch| match lsn == epoch.first_lsn {
        true => epoch.previous_lsn,
        false => lsn,
    })
}

pub(crate) fn get_last_epoch_id(database: &Database) -> Option<u64> {
    database.get_epochs().last().map(|epoch| epoch.id)
}

impl NodeState {
    /// Returns the last LSN of `database` that clients may have seen on this node.
    ///
    /// Recovery applies the frames that an asynchronous primary has left above its witness. Until the
    /// node serves or logs a further frame, a later term may lack them: this disk can be a snapshot
    /// whose original has lost them in a power loss.
    pub(crate) fn get_exposed_lsn(&self, database: &Database) -> Lsn {
        // Read first, so that a frame which is witnessed meanwhile does not count as recovered.
        let quorum_lsn = database.get_quorum_lsn();
        // Unlike `led_term`, this outlasts a change of the node id.
        let led_epoch_lsn = self.get_record().extension.epoch_start.map(|(lsn, _)| lsn);
        let has_led_last_epoch = (database.get_epochs().last())
            .is_some_and(|epoch| Some(epoch.first_lsn) == led_epoch_lsn);
        let may_have_served = self.options.allow_stale_reads || self.get_readable().is_ok();
        match has_led_last_epoch && !may_have_served {
            true => quorum_lsn.min(database.get_log().get_writer_witnessed_lsn()),
            false => quorum_lsn,
        }
    }

    pub(crate) fn get_committed_frame(&self, database: &Database) -> Option<CommittedFrame> {
        let lsn = self.get_exposed_lsn(database);
        let epoch = find_epoch(database, lsn)?;
        Some(CommittedFrame { epoch, lsn })
    }
}

/// Returns the last term whose promotion has accepted the loss of commits, or 0.
pub(crate) fn get_accepted_loss_term(database: &Database) -> u64 {
    match database.get_membership() {
        Some(logged) if !logged.membership.is_legacy => logged.membership.accepted_loss_term,
        // Before format version 4, each jump at the start of a term did.
        _ => {
            let epochs = database.get_epochs();
            let starts_term = |jump: &&Epoch| {
                (epochs.iter().find(|epoch| epoch.term == jump.term)) == Some(*jump)
            };
            (list_jumps(&epochs).filter(starts_term).last()).map_or(0, |epoch| epoch.term)
        }
    }
}

/// Returns the members in `logged`, which is a frame of `term`.
pub(crate) fn create_member_list(term: u64, logged: &LoggedMembership) -> MemberList {
    let membership = &logged.membership;
    MemberList {
        rank: LogRank {
            term,
            lsn: logged.lsn,
        },
        peers: membership.list_members().cloned().collect(),
        mode: match (membership.is_synchronous(), names_followers(membership)) {
            (false, _) => CommitMode::Asynchronous,
            (true, true) => CommitMode::Transitional,
            (true, false) => CommitMode::Synchronous,
        },
    }
}
