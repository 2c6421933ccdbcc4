//! Names the connected voters whose disks keep commits waiting. Pure functions.

use std::time::Duration;

use waybill_engine::{LoggedMembership, Membership};

use super::tracker::FollowerProgress;

/// Returns the cause and the remedy, if too few voters remain without those that withhold their
/// acknowledgements.
pub fn describe_withholding_voters(
    newest: &Membership,
    followers: &[FollowerProgress],
) -> Option<String> {
    let (withholding, others): (Vec<_>, Vec<_>) = (followers.iter())
        .filter(|follower| newest.find_voter(follower.peer.node_id).is_some())
        .partition(|follower| follower.report.withheld_lsn.is_some());
    (!withholding.is_empty() && others.len() < newest.sync_follower_count).then(|| {
        format!(
            "commits wait for a checkpoint past damaged log on {}; correct the fault that `health` \
             reports there, or start another voter",
            join_addresses(&withholding)
        )
    })
}

/// Returns a clause that names the voters which have read no heartbeat for `timeout`, because they
/// cannot append. It is empty if there is none.
pub fn describe_paused_voters(
    memberships: &[LoggedMembership],
    followers: &[FollowerProgress],
    now: Duration,
    timeout: Duration,
) -> String {
    let is_paused_voter = |FollowerProgress { peer, report, .. }: &&FollowerProgress| {
        report.has_paused
            && (report.heartbeat_time).is_none_or(|time| time.get_age(now) >= timeout)
            && (memberships.iter())
                .any(|logged| logged.membership.find_voter(peer.node_id).is_some())
    };
    let voters: Vec<_> = followers.iter().filter(is_paused_voter).collect();
    if voters.is_empty() {
        return String::new();
    }
    format!(
        ", as {} cannot append; correct the fault that `health` reports there",
        join_addresses(&voters)
    )
}

fn join_addresses(followers: &[&FollowerProgress]) -> String {
    let addresses: Vec<&str> = (followers.iter().map(|follower| &*follower.peer.address)).collect();
    addresses.join(", ")
}
