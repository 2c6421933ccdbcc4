//! Decides from the answers of `--peers` what a node without a database does. Performs no I/O.
//!
//! A process that reports an unused directory has received nothing, and never reports one again once
//! it has chosen a role. So if all peers report that in two consecutive rounds, each from the same
//! process, none had a database between the rounds. Only one of them may then create it.

use std::collections::BTreeSet;

use waybill_client::{Info, choose_database};

/// The address of a peer, and its `INFO` or the reason for the lack of one.
pub type Answer<'a> = (&'a str, Result<Info, String>);

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    Follow(String),
    /// These processes are all unused, and this one is their creator.
    Create(BTreeSet<u64>),
    Wait(String),
}

/// What this process reports to its peers.
pub struct OwnState<'a> {
    pub run_id: u64,
    pub cluster_name: Option<&'a str>,
    /// Sorted, and separated by commas.
    pub peers: &'a str,
    pub may_create: bool,
}

/// `answers` are in the order of [`OwnState::peers`].
pub fn decide_role(own: &OwnState<'_>, answers: &[Answer<'_>]) -> Decision {
    let infos = answers.iter().map(|(_, info)| info.as_ref().ok());
    let identities = Vec::from_iter(infos.map(|info| info.map(Info::get_identity)));
    let has_database = (identities.iter().flatten()).any(|node| !node.database_id.is_empty());
    let result = match has_database {
        true => choose_database(&identities, own.cluster_name)
            .and_then(|database_id| find_primary(database_id, answers))
            .map(Decision::Follow),
        false => check_creation(own, answers).map(Decision::Create),
    };
    result.unwrap_or_else(Decision::Wait)
}

fn find_primary(database_id: &str, answers: &[Answer<'_>]) -> Result<String, String> {
    let infos =
        (answers.iter()).filter_map(|(address, info)| Some((*address, info.as_ref().ok()?)));
    let (members, others): (Vec<_>, Vec<_>) =
        infos.partition(|(_, info)| info.get("database_id") == Some(database_id));
    let candidates = members.into_iter().filter_map(|(address, info)| {
        let is_connected = info
            .get("upstream_address")
            .is_some_and(|it| !it.is_empty());
        let address = match info.is_primary() {
            true => address,
            false => info.get("primary_address").filter(|_| is_connected)?,
        };
        let is_member = others.iter().all(|(other, _)| *other != address);
        is_member.then(|| ((info.get_log_term(), info.is_primary()), address))
    });
    let (_, address) = (candidates.max())
        .ok_or_else(|| format!("database {database_id} has no primary to follow yet"))?;
    Ok(address.to_owned())
}

fn check_creation(own: &OwnState<'_>, answers: &[Answer<'_>]) -> Result<BTreeSet<u64>, String> {
    let mut run_ids = Vec::new();
    for (address, info) in answers {
        let info =
            (info.as_ref()).map_err(|error| format!("{address} does not answer: {error}"))?;
        let run_id = info.get_u64("run_id").unwrap_or_default();
        let problem = if info.get("is_unused") != Some("1") {
            "has joined or begun a database, and has none; if no node has one, empty its directory"
        } else if info.get("peers") != Some(own.peers) {
            "has other --peers"
        } else if info.get("cluster_name") != Some(own.cluster_name.unwrap_or_default()) {
            "has another --cluster-name"
        } else if run_ids.contains(&run_id) {
            "leads to the same process as another of --peers"
        } else {
            run_ids.push(run_id);
            continue;
        };
        return Err(format!("{address} {problem}"));
    }
    match (run_ids.first() == Some(&own.run_id), own.may_create) {
        (true, true) => Ok(BTreeSet::from_iter(run_ids)),
        (true, false) => Err("no peer has a database, and this node lacks --bootstrap".to_owned()),
        (false, _) => Err(format!(
            "no peer has a database, and only {} may create it, with --bootstrap",
            answers[0].0
        )),
    }
}
