//! Describes in plain words how many machines hold each acknowledged commit.

use std::collections::BTreeMap;
use std::net::IpAddr;

use waybill_client::Info;

/// The part of a membership that decides where a commit is when it is acknowledged.
pub struct Durability<'a> {
    sync_follower_count: usize,
    has_sync_opt_out: bool,
    primary_address: &'a str,
    /// The addresses of the voters besides the primary.
    follower_addresses: Vec<&'a str>,
}

impl<'a> Durability<'a> {
    /// Returns `None` if the node with `info` knows no membership.
    pub fn parse(info: &'a Info) -> Option<Self> {
        let mut addresses: Vec<&str> = (info.list_peers("voter").map(|voter| voter.0)).collect();
        let primary_address = info.get("primary_address")?;
        let index = (addresses.iter()).position(|&address| address == primary_address)?;
        addresses.remove(index);
        Some(Self {
            sync_follower_count: info.get_u64("sync_followers")? as usize,
            has_sync_opt_out: info.get_u64("sync_opt_out") == Some(1),
            primary_address,
            follower_addresses: addresses,
        })
    }

    /// Returns the lowest number of hosts on which the primary and any k voting followers run.
    fn count_machines(&self) -> usize {
        let mut follower_counts: BTreeMap<&str, usize> = BTreeMap::new();
        for address in &self.follower_addresses {
            *follower_counts.entry(get_host(address)).or_default() += 1;
        }
        let mut copy_count = (follower_counts.remove(get_host(self.primary_address))).unwrap_or(0);
        let mut follower_counts: Vec<usize> = follower_counts.into_values().collect();
        follower_counts.sort_unstable();
        let mut machine_count = 1;
        while copy_count < self.sync_follower_count {
            copy_count += follower_counts.pop().unwrap_or(1);
            machine_count += 1;
        }
        machine_count
    }

    pub fn describe(&self) -> String {
        let (required_count, follower_count) =
            (self.sync_follower_count, self.follower_addresses.len());
        if required_count == 0 {
            let remedy = match self.has_sync_opt_out {
                true => "`waybill member sync-followers 1` makes it 2",
                false => "It becomes 2 once two followers with a vote have caught up",
            };
            return format!(
                "A commit is on 1 machine when it is acknowledged, so losing the primary's disk \
                 loses the latest commits. {remedy}."
            );
        }
        let copy_count = required_count + 1;
        let location = match self.count_machines() {
            count if count == copy_count => format!("{count} machines"),
            1 => format!("{copy_count} nodes, but possibly on only 1 machine,"),
            count => format!("{copy_count} nodes, but possibly on only {count} machines,"),
        };
        let failover = match follower_count > required_count {
            true => "A lost primary is replaced automatically",
            false => "Commits stop if any voter is lost",
        };
        format!(
            "A commit is on {location} when it is acknowledged: the primary and {required_count} \
             of {follower_count} voting followers. {failover}."
        )
    }
}

/// Returns the host of `HOST:PORT`. All loopback addresses are one host.
fn get_host(address: &str) -> &str {
    let host = address.rsplit_once(':').map_or(address, |parts| parts.0);
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => "localhost",
        _ => host,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voters_that_share_a_host_count_as_one_machine() {
        for (sync_follower_count, addresses, expected_count) in [
            (0, "a:1 b:1 c:1", 1),
            (1, "a:1 b:1 c:1", 2),
            (1, "a:1 a:2 c:1", 1),
            (1, "127.0.0.1:1 127.0.0.2:1 [::1]:1", 1),
            (2, "a:1 b:1 c:1 d:1 e:1", 3),
            (2, "a:1 b:1 c:1 d:1 d:2", 2),
            (2, "a:1 a:2 b:1 c:1 d:1", 2),
            (2, "a:1", 3),
        ] {
            let addresses: Vec<&str> = addresses.split(' ').collect();
            let durability = Durability {
                sync_follower_count,
                has_sync_opt_out: false,
                primary_address: addresses[0],
                follower_addresses: addresses[1..].to_vec(),
            };
            assert_eq!(durability.count_machines(), expected_count, "{addresses:?}");
        }
    }
}
