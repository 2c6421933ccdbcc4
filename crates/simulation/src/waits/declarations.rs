//! The operator's `member remove --lost` commands and their replies.
//!
//! A process gets no second declaration of a node unless it has answered the first with an error.
//! So a cluster that accepts a declaration and then ignores it violates `Progress`.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_engine::NodeId;
use waybill_replication::{AdminCommand, AdminError, AdminResult};

use crate::NodeIndex;
use crate::node::Machine;
use crate::world::World;

/// The last declaration of one lost node to one machine.
struct Request {
    /// Identifies the process that has received the command.
    process_start_time: Option<Duration>,
    poll_reply: Box<dyn FnMut() -> Option<AdminResult>>,
    reply: Option<AdminResult>,
}

/// The declarations of a run, by lost node and recipient.
#[derive(Default)]
pub(crate) struct Declarations(BTreeMap<NodeId, BTreeMap<NodeIndex, Request>>);

impl Declarations {
    /// Returns whether the operator has declared `node_id` lost, with any result.
    pub fn contains_node(&self, node_id: &NodeId) -> bool {
        self.0.contains_key(node_id)
    }

    /// Discards the replies for a declared node that runs again on `machine`, from a snapshot. It can
    /// become a member again, and its next loss needs a new declaration.
    pub fn record_step(&mut self, machine: &Machine) {
        if !self.0.is_empty()
            && let Some(status) = machine.get_status()
            && let Some(requests) = self.0.get_mut(&status.node_id)
            && machine
                .describe_member()
                .is_some_and(|state| !state.is_copy)
        {
            requests.clear();
        }
    }

    /// Returns the last declaration of `node_id` to each machine, with the replies that have arrived.
    fn list_requests(&mut self, node_id: NodeId) -> impl Iterator<Item = (NodeIndex, &Request)> {
        let requests = self.0.get_mut(&node_id).into_iter().flatten();
        requests.map(|(&index, request)| {
            request.reply = request.reply.take().or_else(&mut request.poll_reply);
            (index, &*request)
        })
    }

    /// Returns whether a node file stores a declaration of `node_id`, or a running process has got one
    /// and has not refused it.
    pub fn may_take_effect(&mut self, node_id: NodeId, machines: &[Machine]) -> bool {
        let mut nodes = machines.iter().filter_map(Machine::get_node);
        nodes.any(|node| node.list_lost_ids().contains(&node_id))
            || self.list_requests(node_id).any(|(index, request)| {
                request.process_start_time == machines[index].get_process_start_time()
                    && matches!(
                        request.reply,
                        None | Some(Ok(_) | Err(AdminError::Unknown(_)))
                    )
            })
    }

    /// Returns the machines to which the operator may send a declaration of `node_id` now.
    pub fn list_recipients(&mut self, node_id: NodeId, machines: &[Machine]) -> Vec<NodeIndex> {
        let mut recipients = Vec::from_iter(0..machines.len());
        for (index, request) in self.list_requests(node_id) {
            match &request.reply {
                // Its disk may be another one.
                _ if request.process_start_time != machines[index].get_process_start_time() => {}
                // The declaration is committed, so it also binds each later primary.
                Some(Ok(change)) if change.lsn > 0 => return Vec::new(),
                Some(Ok(_)) | None => recipients.retain(|&recipient| recipient != index),
                Some(Err(_)) => {}
            }
        }
        recipients
    }

    /// Declares `node_id` lost to each running node of [`Self::list_recipients`].
    pub fn submit_commands(&mut self, node_id: NodeId, machines: &[Machine], world: &mut World) {
        for index in self.list_recipients(node_id, machines) {
            let Some(node) = machines[index].get_node() else {
                continue;
            };
            let command = AdminCommand::RemoveLostNode(node_id.to_string());
            world.record_event(
                "operator commands",
                format_args!("node {index}, {command:?}"),
            );
            let mut receiver = node.submit_command(command);
            let request = Request {
                process_start_time: machines[index].get_process_start_time(),
                poll_reply: Box::new(move || receiver.try_recv().ok()),
                reply: None,
            };
            self.0.entry(node_id).or_default().insert(index, request);
        }
    }
}
