//! Finds the process at the other end of a local TCP connection, without privileges.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::PathBuf;

/// Whether one of `process_ids` has the socket from `address` to `peer`. A socket that is already
/// closed counts as theirs, so that its last bytes cannot cross a partition.
pub fn is_owned_by_any(address: SocketAddr, peer: SocketAddr, process_ids: &[u32]) -> bool {
    let Some(inode) = find_inode(address, peer) else {
        return true;
    };
    let target = PathBuf::from(format!("socket:[{inode}]"));
    process_ids
        .iter()
        .flat_map(|id| fs::read_dir(format!("/proc/{id}/fd")))
        .flatten()
        .flatten()
        .any(|entry| fs::read_link(entry.path()).is_ok_and(|link| link == target))
}

fn format_address(address: SocketAddr) -> Option<String> {
    let SocketAddr::V4(address) = address else {
        return None;
    };
    let ip = u32::from_ne_bytes(address.ip().octets());
    Some(format!("{ip:08X}:{:04X}", address.port()))
}

fn find_inode(address: SocketAddr, peer: SocketAddr) -> Option<u64> {
    const INODE_COLUMN: usize = 9;
    let addresses = format!(": {} {} ", format_address(address)?, format_address(peer)?);
    BufReader::new(File::open("/proc/net/tcp").ok()?)
        .lines()
        .map_while(Result::ok)
        .filter(|line| line.contains(&addresses))
        .filter_map(|line| line.split_whitespace().nth(INODE_COLUMN)?.parse().ok())
        .find(|&inode| inode != 0)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn finds_the_process_that_opened_a_connection() -> std::io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let stream = TcpStream::connect(listener.local_addr()?)?;
        let parent_id = std::os::unix::process::parent_id();
        assert!(is_owned_by_any(
            stream.local_addr()?,
            stream.peer_addr()?,
            &[parent_id, std::process::id()]
        ));
        assert!(!is_owned_by_any(
            stream.local_addr()?,
            stream.peer_addr()?,
            &[parent_id]
        ));
        Ok(())
    }
}
