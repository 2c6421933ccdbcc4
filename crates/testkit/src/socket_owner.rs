//! Finds the process at the other end of a local TCP connection, without privileges.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::SocketAddr;
use std::path::PathBuf;

use rustix::net::{AddressFamily, SocketFlags, SocketType, netlink, socket_with};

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

/// Asks the kernel for one socket, as `sock_diag(7)` describes. Reading `/proc/net/tcp` instead takes
/// 0.3 s once the load has left tens of thousands of closed connections.
fn find_inode(address: SocketAddr, peer: SocketAddr) -> Option<u32> {
    const REQUEST_LENGTH: u32 = 72;
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const NLM_F_REQUEST: u16 = 1;
    const AF_INET: u8 = 2;
    const IPPROTO_TCP: u8 = 6;
    const INODE_OFFSET: usize = 84;
    let (SocketAddr::V4(address), SocketAddr::V4(peer)) = (address, peer) else {
        return None;
    };
    let request = [
        &REQUEST_LENGTH.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8], // The sequence number and the port id.
        &[AF_INET, IPPROTO_TCP, 0, 0],
        &[0xff; 4], // Any state.
        &address.port().to_be_bytes(),
        &peer.port().to_be_bytes(),
        &address.ip().octets(),
        &[0; 12],
        &peer.ip().octets(),
        &[0; 12],
        &[0; 4],    // Any interface.
        &[0xff; 8], // No cookie.
    ];
    let socket = socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    );
    let mut socket = File::from(socket.ok()?);
    socket.write_all(&request.concat()).ok()?;
    let mut reply = [0; 1024];
    let length = socket.read(&mut reply).ok()?;
    let is_found = reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    let inode = u32::from_ne_bytes(*reply[..length].get(INODE_OFFSET..)?.first_chunk()?);
    (is_found && inode != 0).then_some(inode)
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
