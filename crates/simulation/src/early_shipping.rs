//! Checks which frames a follower holds before the witness of their primary covers them.

use crate::node::Machine;
use crate::violation::ensure;
use crate::{NodeIndex, Result};

/// A follower acts on a membership and on an asynchronous commit without a quorum LSN. So the node at
/// `index` may hold neither while a power loss could still remove it from the primary's log.
pub(crate) fn check_early_shipping(machines: &[Machine], index: NodeIndex) -> Result {
    let Some(database) = machines[index].get_database() else {
        return Ok(());
    };
    let Some(logged) = database.get_membership() else {
        return Ok(());
    };
    let lsn = match logged.membership.is_synchronous() {
        true => logged.lsn,
        false => database.get_appended_position().lsn,
    };
    if lsn <= database.get_applied_lsn() {
        return Ok(());
    }
    let others = machines.iter().filter(|machine| machine.index != index);
    for primary in others.filter_map(|machine| machine.get_node()?.get_writable().ok()) {
        let witnessed_lsn = primary.get_log().get_durable_position().lsn;
        ensure!(
            lsn <= witnessed_lsn || primary.get_epochs().last() != database.get_epochs().last(),
            WitnessedBeforeExposure,
            "node {index} holds LSN {lsn}, but the primary has witnessed only LSN {witnessed_lsn}"
        );
    }
    Ok(())
}
