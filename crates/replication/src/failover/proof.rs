//! Which votes a promotion needs, given the risks that the operator accepts.

use waybill_engine::{Database, LoggedMembership, Membership, NodeId, Peer};

use super::quorum::{Standing, Support, Tally, get_election_size};
use super::voter::get_log_rank;
use super::{PromoteOptions, Survey, format_loss_advice};
use crate::protocol::{MemberState, Process};

/// The votes that make the candidate the primary.
#[derive(Clone)]
pub enum Proof {
    Lossless,
    Exclusive,
    /// The votes of exactly these nodes, which become the only voters.
    Unanimous(Vec<NodeId>),
}

impl Proof {
    pub fn is_met_by(
        &self,
        database: &Database,
        supporters: &[&MemberState],
        lost_ids: &[NodeId],
    ) -> bool {
        let support = Support {
            memberships: &database.get_memberships(),
            log_term: get_log_rank(database).term,
            supporters,
            lost_ids,
        };
        match self {
            Self::Lossless => support.is_lossless(),
            Self::Exclusive => support.is_exclusive(),
            Self::Unanimous(node_ids) => node_ids.iter().all(|&node_id| support.includes(node_id)),
        }
    }
}

/// Returns the strongest proof that `support` gives and `options` allow, or why there is none.
pub fn choose_proof(support: &Support<'_>, options: PromoteOptions) -> Result<Proof, String> {
    let refuse = |problem: &str, flags: &str| {
        let situation = support.memberships.last().map_or_else(
            || "the log names no voters".to_owned(),
            |logged| describe_voters(support, &logged.membership),
        );
        Err(format!(
            "{problem}: {situation}. Restore the missing nodes, or pass {flags}"
        ))
    };
    if support.is_lossless() {
        Ok(Proof::Lossless)
    } else if !options.accepts_data_loss {
        refuse(
            "cannot prove that no acknowledged commit is lost",
            "--accept-data-loss",
        )
    } else if support.is_exclusive() {
        Ok(Proof::Exclusive)
    } else if options.ignores_majority {
        Ok(Proof::Unanimous(
            support
                .supporters
                .iter()
                .map(|state| state.peer.node_id)
                .collect(),
        ))
    } else {
        refuse(
            "without a majority that leaves them unable to commit, the other voters could have a \
             primary too",
            "--without-majority once they are stopped permanently",
        )
    }
}

fn describe_voters(support: &Support<'_>, membership: &Membership) -> String {
    let tally = support.create_tally(membership);
    let requirement = match membership.is_synchronous() {
        true => format!(
            "{} voters, or a majority with the primary",
            get_election_size(membership)
        ),
        false => "a majority with the primary, as replication is asynchronous".to_owned(),
    };
    // An asynchronous proof depends on the process of the primary only.
    let has_restarted_primary =
        (tally.list_voters(Standing::Restarted)).any(|peer| peer.node_id == membership.primary_id);
    let restarts = if membership.is_synchronous() {
        describe_restarts(&tally)
    } else if has_restarted_primary {
        "; all voters and followers are needed because the restarted primary may have an old disk, \
         unless its data directory is current and it is started with --trust-copied-directory"
            .to_owned()
    } else {
        String::new()
    };
    let earlier_voters = support.list_missing_earlier_voters();
    let earlier_requirement = match earlier_voters.is_empty() {
        true => String::new(),
        false => format!(
            "; any promotion needs half of the earlier voters, which may not know the last change \
             of voters{}",
            format_loss_advice(earlier_voters)
        ),
    };
    format!(
        "{} of {} voters answered (missing: {}); a lossless promotion needs \
         {requirement}{restarts}{earlier_requirement}",
        support.count_voters(membership),
        membership.voters.len(),
        tally.list_missing_addresses().join(", "),
    )
}

/// Returns a clause that names the restarted voters in `tally` and the override, if there are any.
fn describe_restarts(tally: &Tally<'_>) -> String {
    let addresses = tally.list_addresses(Standing::Restarted);
    if addresses.is_empty() {
        return String::new();
    }
    format!(
        "; one more voter is needed because a restarted one may have an old disk (restarted: {}), \
         unless those with a current data directory are started with --trust-copied-directory",
        addresses.join(", ")
    )
}

/// Names the voters of any of `memberships` that are not among `answers`, and the remedies.
pub fn describe_absent_voters<'a>(
    memberships: &[LoggedMembership],
    answers: impl Iterator<Item = (&'a Peer, Process)> + Clone,
    lost_ids: &[NodeId],
    survey: &Survey,
) -> String {
    let tallies: Vec<_> = (memberships.iter())
        .map(|logged| Tally::new(&logged.membership, answers.clone(), lost_ids))
        .collect();
    let mut voters: Vec<&Peer> = (tallies.iter())
        .flat_map(|tally| tally.list_voters(Standing::Absent))
        .collect();
    voters.sort_by_key(|peer| (&peer.address, peer.node_id));
    voters.dedup();
    let addresses: Vec<&str> = voters.iter().map(|peer| &*peer.address).collect();
    // The oldest membership that is in force has the most restarted voters.
    let is_synchronous = (memberships.iter()).any(|logged| logged.membership.is_synchronous());
    let restarts = (tallies.first().filter(|_| is_synchronous)).map(describe_restarts);
    let has_several_missing = tallies
        .iter()
        .any(|tally| tally.list_missing_addresses().len() > 1);
    let last_resort = match is_synchronous && has_several_missing {
        true => {
            "; if several are lost and that does not suffice, run `waybill promote \
                 --accept-data-loss --without-majority`"
        }
        false => "",
    };
    format!(
        "(absent: {}){}{}{last_resort}",
        survey.describe_addresses(&addresses),
        restarts.unwrap_or_default(),
        advise_loss_of_silent_members(voters, survey)
    )
}

/// As [`format_loss_advice`], without the `members` that have answered their last call.
pub fn advise_loss_of_silent_members(mut members: Vec<&Peer>, survey: &Survey) -> String {
    members.retain(|peer| survey.get_node_id(&peer.address) != Some(peer.node_id));
    format_loss_advice(members)
}
