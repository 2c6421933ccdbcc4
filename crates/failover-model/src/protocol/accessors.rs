//! Derives node sets and logs from a state, and describes it.

use super::{Directory, Frame, Membership, NodeSet, ProcessSet, Promise, Role, State, list_bits};

impl State {
    pub(super) fn create_process(&mut self, node: u8) -> u8 {
        self.process_nodes[self.process_count as usize] = node;
        self.process_count += 1;
        self.process_count - 1
    }

    pub(super) fn get_node(&self, directory: usize) -> u8 {
        self.process_nodes[self.directories[directory].process as usize]
    }

    pub(super) fn get_nodes(&self, processes: ProcessSet) -> NodeSet {
        list_bits(processes).fold(0, |nodes, process| {
            nodes | (1 << self.process_nodes[process])
        })
    }

    pub(super) fn get_processes(&self, nodes: NodeSet) -> ProcessSet {
        let processes = (0..self.process_count)
            .filter(|&process| nodes & (1 << self.process_nodes[process as usize]) != 0);
        processes.map(|process| 1 << process).sum()
    }

    pub(super) fn get_all_voter_nodes(&self, membership: Membership) -> NodeSet {
        self.get_nodes(membership.previous.processes | membership.current.processes)
    }

    pub(super) fn get_member_nodes(&self, membership: Membership) -> NodeSet {
        self.get_all_voter_nodes(membership) | membership.followers
    }

    pub(super) fn get_membership(&self, directory: usize) -> Membership {
        self.frames[self.directories[directory].last_frame as usize].membership
    }

    pub(super) fn get_log_rank(&self, directory: usize) -> (u8, u8) {
        let frame = self.frames[self.directories[directory].last_frame as usize];
        (frame.term, frame.lsn)
    }

    /// Returns the indexes of the frames of a log, newest first.
    pub(super) fn list_frames(&self, last_frame: u8) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(last_frame as usize), |&index| {
            (index > 0).then(|| self.frames[index].parent as usize)
        })
    }

    pub(super) fn list_own_frames(&self, primary: usize) -> impl Iterator<Item = usize> {
        let Directory {
            term, last_frame, ..
        } = self.directories[primary];
        self.list_frames(last_frame)
            .take_while(move |&index| self.frames[index].term == term)
    }

    pub(super) fn is_prefix(&self, frame: u8, last_frame: u8) -> bool {
        self.list_frames(last_frame)
            .any(|index| index == frame as usize)
    }

    /// Describes each directory as `node/process role term [term.lsn of each frame]`. `*` marks an
    /// acknowledged frame.
    pub fn format_directories(&self) -> String {
        let format_frame = |index: usize| {
            let Frame {
                term, lsn, promise, ..
            } = self.frames[index];
            format!(
                "{term}.{lsn}{}",
                if promise == Promise::None { "" } else { "*" }
            )
        };
        let format_directory = |(index, directory): (usize, &Directory)| {
            let role = match directory.role {
                Role::Absent => return None,
                Role::Follower => 'F',
                Role::Candidate => 'C',
                Role::Primary => 'P',
            };
            let mut frames: Vec<String> = self
                .list_frames(directory.last_frame)
                .map(format_frame)
                .collect();
            frames.reverse();
            let node = char::from(b'A' + self.get_node(index));
            Some(format!(
                "{index}={node}/{} {role}{} [{}]",
                directory.process,
                directory.term,
                frames.join(" ")
            ))
        };
        self.directories
            .iter()
            .enumerate()
            .filter_map(format_directory)
            .collect::<Vec<_>>()
            .join("  ")
    }
}
