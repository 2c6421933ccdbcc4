//! A primary and its followers as local processes, each with its own disk and link.

mod node;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use waybill_testkit::{Disk, Image, Proxy};

use crate::connection::{Info, wait_until};
use crate::load::RECOVERY_TIMEOUT;
pub use node::{CORRUPTION_STATUS, Node};

pub const PRIMARY: usize = 0;

/// Which connections between nodes pass through a proxy.
#[derive(Clone, Copy, PartialEq)]
pub enum Topology {
    /// Each follower's connection to the first primary.
    Star,
    /// All of them, so that any node can be the primary and be partitioned from any other.
    Mesh,
}

pub struct ClusterOptions<'a> {
    pub binary: &'a Path,
    pub directory: &'a Path,
    pub seed: u64,
    pub follower_count: usize,
    pub topology: Topology,
    pub use_fuse: bool,
    /// Further arguments of `waybill serve`.
    pub arguments: Vec<String>,
}

pub struct Cluster {
    /// The first primary, then the followers. Whoever injects a fault holds the node's lock until it ends.
    pub nodes: Vec<Mutex<Node>>,
    pub addresses: Vec<SocketAddr>,
}

impl Cluster {
    /// Creates the disks and a new database, and starts no node.
    pub fn create(options: &ClusterOptions) -> Result<Self> {
        // A loopback address of this process's own keeps a stopped node's port from being taken.
        let ip = Ipv4Addr::from(127 << 24 | 1 << 23 | std::process::id());
        let listeners = (0..=options.follower_count)
            .map(|_| TcpListener::bind((ip, 0)))
            .collect::<Result<Vec<_>, _>>()?;
        let addresses = listeners
            .iter()
            .map(TcpListener::local_addr)
            .collect::<Result<Vec<_>, _>>()?;
        let mut nodes: Vec<Mutex<Node>> = Vec::new();
        for (index, &address) in addresses.iter().enumerate() {
            let root = options.directory.join(format!("disk-{index}"));
            let mut disk = Disk::create_plain(root)?;
            if options.use_fuse {
                disk.mount_faulty(options.seed.rotate_left(8) ^ index as u64, drop)?;
            }
            let mut arguments = options.arguments.clone();
            let (proxy, upstream) = match options.topology {
                Topology::Star if index == PRIMARY => (None, None),
                Topology::Star => {
                    let proxy = Proxy::start(&addresses[PRIMARY].to_string());
                    let upstream = proxy.address.clone();
                    (Some(proxy), Some(upstream))
                }
                Topology::Mesh => {
                    let proxy = Proxy::start(&address.to_string());
                    arguments.push(format!("--advertise={}", proxy.address));
                    (
                        Some(proxy),
                        nodes
                            .first()
                            .map(|primary| primary.lock().get_proxy().address.clone()),
                    )
                }
            };
            nodes.push(Mutex::new(Node {
                binary: options.binary.to_owned(),
                address,
                disk,
                proxy,
                upstream,
                arguments,
                output_path: options.directory.join(format!("node-{index}.log")),
                may_exit: false,
                peak_memory_bytes: 0,
                memory_limit_bytes: 0,
                process: None,
            }));
        }
        nodes[PRIMARY].lock().initialize()?;
        Ok(Self { nodes, addresses })
    }

    pub fn start_nodes(&self) -> Result<()> {
        self.nodes.iter().try_for_each(|node| node.lock().start())?;
        self.nodes
            .iter()
            .try_for_each(|node| node.lock().wait_until_serving().map(drop))
    }

    /// Returns the indexes of the followers of `primary` that have a vote, and of the others. Waits
    /// until all nodes answer, and the voters are complete and are all among them.
    pub fn wait_for_voters(&self, primary: impl Fn() -> usize) -> Result<[Vec<usize>; 2]> {
        let fetch_infos = || (self.addresses.iter()).map(|&address| Info::fetch(address));
        let mut followers = [Vec::new(), Vec::new()];
        let is_complete = wait_until(RECOVERY_TIMEOUT, || {
            let Ok(infos) = fetch_infos().collect::<Result<Vec<_>>>() else {
                return Ok(false);
            };
            let primary = primary();
            let info = &infos[primary];
            let expected_count = match info.get_number("sync_followers")? {
                0 if info.get_number("sync_opt_out")? == 0 => return Ok(false),
                0 => infos.len(),
                count => infos.len().min(2 * count as usize + 1),
            };
            followers = (0..infos.len())
                .filter(|&index| index != primary)
                .partition(|&index| info.has_voter(infos[index].get_text("node_id")))
                .into();
            Ok(info.is_serving_primary()
                && info.get_number("voter_change_pending")? == 0
                && info.get_number("voter_count")? == expected_count as u64
                && followers[0].len() + 1 == expected_count)
        })?;
        ensure!(
            is_complete,
            "the voters are not complete: {:?}",
            fetch_infos().collect::<Vec<_>>()
        );
        Ok(followers)
    }

    /// Returns a stopped node with `image` and the command line of the node at `index` of a mesh.
    /// It advertises an address of its own, or takes over that node's until the proxy is reset.
    pub fn create_clone(&self, index: usize, image: Image, takes_address: bool) -> Result<Node> {
        let original = self.nodes[index].lock();
        let address = TcpListener::bind((original.address.ip(), 0))?.local_addr()?;
        let mut arguments = original.arguments.clone();
        if takes_address {
            original.get_proxy().set_target(&address.to_string());
        } else {
            arguments.retain(|argument| !argument.starts_with("--advertise="));
        }
        let mut disk = Disk::create_plain(original.output_path.with_file_name("disk-clone"))?;
        disk.mount_faulty(0, drop)?;
        disk.replace_image(image)?;
        Ok(Node {
            binary: original.binary.clone(),
            address,
            disk,
            proxy: None,
            upstream: original.upstream.clone(),
            arguments,
            output_path: original.output_path.with_file_name("clone.log"),
            may_exit: true,
            peak_memory_bytes: 0,
            memory_limit_bytes: original.memory_limit_bytes,
            process: None,
        })
    }

    /// Separates the running processes of `side` from the other nodes of a mesh, but not from
    /// clients. An empty `side` ends the partition.
    pub fn partition_nodes(&self, side: &[usize]) {
        let get_process_id = |node: &Mutex<Node>| Some(node.lock().process.as_ref()?.get_id());
        let process_ids: Vec<_> = self.nodes.iter().map(get_process_id).collect();
        for (index, node) in self.nodes.iter().enumerate() {
            let blocked_ids: Vec<_> = (0..self.nodes.len())
                .filter(|other| side.contains(other) != side.contains(&index))
                .filter_map(|other| process_ids[other])
                .collect();
            node.lock().get_proxy().block_processes(&blocked_ids);
        }
    }

    pub fn can_lose_power(&self) -> bool {
        self.nodes
            .iter()
            .all(|node| node.lock().disk.get_file_system().is_some())
    }
}
