//! Tells the voters at once that the primary's process has been killed.
//!
//! Its other connections stay open until the kernel has freed its memory. So each voter also has
//! idle connections that the primary has passed to [`start_socket_holder`]. The end of one only
//! starts a survey, and without them the voters still notice the silence or the closed stream.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use waybill_net::start_socket_holder;

use crate::failover::Event;
use crate::protocol::{Action, Channel, Message};
use crate::transport::{call_peer, connect_to_peer};
use crate::{NodeState, PeerStream, Role};

/// Two for each of four voters. That leaves half of the smallest number of slots to other peers.
pub(super) const MAX_EXIT_WATCH_COUNT: usize = 8;
/// A voter sends a byte this often, so that no proxy closes the connection as idle.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
/// How often a voter checks which node to watch, and a primary whether a watch has ended.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Watches the primary whenever this node is a synchronous voter that streams from it.
pub(super) async fn watch_primary(node: &NodeState) -> Infallible {
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(target) = find_watch_target(node) else {
            continue;
        };
        let target_change = async {
            while find_watch_target(node).as_ref() == Some(&target) {
                sleep(CHECK_INTERVAL).await;
            }
        };
        // Either holder can be the thread that exits last, and so frees the memory.
        tokio::select! {
            biased;
            () = target_change => continue,
            () = wait_for_exit(node, &target.0) => {}
            () = wait_for_exit(node, &target.0) => {}
        }
        node.post_event(Event::PrimaryExit { term: target.1 });
    }
}

/// Returns the address of the upstream and the current term.
fn find_watch_target(node: &NodeState) -> Option<(String, u64)> {
    node.get_voting_membership()?;
    let (term, shared) = (node.get_record().term, node.get_shared());
    shared.get_primary_contact_time()?;
    Some((shared.get_upstream_address()?.clone(), term))
}

async fn wait_for_exit(node: &NodeState, address: &str) {
    while let Err(error) = run_watch(node, address).await {
        tracing::debug!(address, %error, "cannot watch for the primary's exit");
        sleep(KEEPALIVE_INTERVAL).await;
    }
}

/// Succeeds when the primary at `address` closes a connection that it has agreed to hold.
async fn run_watch(node: &NodeState, address: &str) -> io::Result<()> {
    let request = (node.create_request(Action::WatchExit)).ok_or(io::ErrorKind::NotFound)?;
    let mut channel = Channel::for_upstream();
    channel.output.push_message(&request);
    let limit = node.options.timings.call_timeout;
    let connection = connect_to_peer(&node.options.connector, address, limit);
    let (answer, mut stream) = call_peer(connection, &mut channel, limit).await?;
    if !matches!(answer, Message::Response(state) if state.role == Role::Primary) {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    loop {
        match timeout(KEEPALIVE_INTERVAL, stream.read_u8()).await {
            Ok(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
            Ok(result) => drop(result?),
            Err(_) => {
                stream.write_u8(0).await?;
                stream.flush().await?;
            }
        }
    }
}

/// Sends the answer in `channel`, and keeps the connection open until the voter closes it.
pub(super) async fn serve_exit_watch(
    node: &NodeState,
    mut stream: Box<dyn PeerStream>,
    mut channel: Channel,
) -> io::Result<()> {
    let idle_timeout = node.options.timings.follower_timeout + KEEPALIVE_INTERVAL;
    let start_holder =
        move || start_socket_holder(&mut *stream, idle_timeout).map(|holder| (holder, stream));
    let (holder, mut stream) = spawn_blocking(start_holder).await??;
    stream.write_all_buf(&mut channel.output).await?;
    stream.flush().await?;
    drop(stream);
    // That thread cannot wake a task, which takes a descriptor.
    while !holder.is_finished() {
        sleep(CHECK_INTERVAL).await;
    }
    Ok(())
}
