//! The replies to `SENTINEL` and `ROLE`, in the vocabulary of Redis.

use waybill_net::get_host;
use waybill_protocol::{Error, Quoted, ReplyWriter, SentinelQuery, SentinelRequest};
use waybill_replication::{NodeStatus, Role, State};

use super::{Followers, find_primary, get_cluster_name};
use crate::context::ServerContext;

fn split_address(address: &str) -> [&str; 2] {
    let port = address.rsplit_once(':').map_or("0", |(_, port)| port);
    [get_host(address), port]
}

/// Returns the message of the channel `+switch-master`.
pub fn format_switch_message(name: &str, old_address: &str, new_address: &str) -> String {
    let [old, new] = [old_address, new_address].map(|address| split_address(address).join(" "));
    format!("{name} {old} {new}")
}

pub fn write_sentinel_reply(
    writer: &mut ReplyWriter<'_>,
    context: &ServerContext,
    request: SentinelRequest<'_>,
    status: &NodeStatus,
    followers: &Followers,
) -> Result<(), Error> {
    let name = get_cluster_name(context);
    if let Some(other_name) = request.name.filter(|other| *other != name.as_bytes()) {
        return Err(Error::invalid(format_args!(
            "No such master with that name: this node's cluster is {name}, not {}",
            Quoted(other_name)
        )));
    }
    let primary = find_primary(context, status);
    let mut other_nodes = status.list_peer_addresses();
    other_nodes.remove(context.get_advertised_address());
    match (request.query, primary) {
        (SentinelQuery::PrimaryAddress, None) => writer.write_null(),
        (SentinelQuery::PrimaryAddress, Some(address)) => {
            write_texts(writer, &split_address(address))
        }
        (SentinelQuery::Primary | SentinelQuery::Primaries, _) => {
            if request.query == SentinelQuery::Primaries {
                writer.begin_array(1);
            }
            let flags = primary.map_or("master,s_down,disconnected", |_| "master");
            let counts = [
                ("num-slaves", followers.len() as u64),
                ("num-other-sentinels", other_nodes.len() as u64),
                ("config-epoch", status.log_term),
            ];
            write_node(writer, name, &status.primary_address, flags, &counts);
        }
        (SentinelQuery::Followers | SentinelQuery::KnownFollowers, _) => {
            writer.begin_array(followers.len());
            for (address, &is_available) in followers {
                let flags = if is_available {
                    "slave"
                } else {
                    "slave,s_down"
                };
                write_node(writer, address, address, flags, &[]);
            }
        }
        (SentinelQuery::OtherNodes, _) => {
            writer.begin_array(other_nodes.len());
            for address in &other_nodes {
                write_node(writer, address, address, "sentinel", &[]);
            }
        }
    }
    Ok(())
}

/// The offsets of Redis are applied LSNs here.
pub fn write_role(writer: &mut ReplyWriter<'_>, status: &NodeStatus, applied_lsn: u64) {
    if status.role == Role::Primary && status.state == State::Serving {
        writer.begin_array(3);
        writer.write_bytes(b"master");
        writer.write_integer(applied_lsn);
        writer.begin_array(status.followers.len());
        for follower in &status.followers {
            let [host, port] = split_address(&follower.peer.address);
            write_texts(writer, &[host, port, &follower.applied_lsn.to_string()]);
        }
        return;
    }
    let [host, port] = split_address(&status.primary_address);
    writer.begin_array(5);
    writer.write_bytes(b"slave");
    writer.write_bytes(host.as_bytes());
    writer.write_integer(port.parse().unwrap_or(0));
    writer.write_bytes(match (&status.upstream_address, status.state) {
        (None, _) => b"connect",
        (Some(_), State::Serving) => b"connected",
        (Some(_), _) => b"sync",
    });
    writer.write_integer(applied_lsn);
}

fn write_texts(writer: &mut ReplyWriter<'_>, texts: &[&str]) {
    writer.begin_array(texts.len());
    (texts.iter()).for_each(|text| writer.write_bytes(text.as_bytes()));
}

fn write_node(
    writer: &mut ReplyWriter<'_>,
    name: &str,
    address: &str,
    flags: &str,
    counts: &[(&str, u64)],
) {
    let [host, port] = split_address(address);
    writer.begin_map(4 + counts.len());
    for text in ["name", name, "ip", host, "port", port, "flags", flags] {
        writer.write_bytes(text.as_bytes());
    }
    for (name, count) in counts {
        writer.write_bytes(name.as_bytes());
        writer.write_bytes(count.to_string().as_bytes());
    }
}
