//! Describes in plain words how many machines hold each acknowledged commit.

use std::collections::BTreeMap;
use std::net::IpAddr;

use waybill_client::Info;

/// The part of a membership that decides where a commit is when it is acknowledged.
pub struct Durability<'a> {
    sync_follower_count: usize,
    has_sync_opt_out: bool,
    /// Whether an election still needs a quorum of the previous voters too.
    is_changing: bool,
    primary: Location<'a>,
    /// The voters besides the primary.
    followers: Vec<Location<'a>>,
    /// How many of `followers` are not connected to the primary.
    absent_count: usize,
}

/// Where a voter runs.
#[derive(Clone, Copy)]
struct Location<'a> {
    address: &'a str,
    zone: Option<&'a str>,
}

impl<'a> Durability<'a> {
    /// Returns `None` if the node with `info` knows no membership.
    pub fn parse(info: &'a Info) -> Option<Self> {
        let parse_location = |(index, (address, _))| {
            let zone = (info.get(&format!("voter{index}"))).and_then(|fields| {
                fields
                    .split(',')
                    .find_map(|field| field.strip_prefix("zone="))
            });
            Location { address, zone }
        };
        let mut voters: Vec<_> =
            (info.list_peers("voter").enumerate().map(parse_location)).collect();
        let primary_address = info.get("primary_address")?;
        let index = (voters.iter()).position(|voter| voter.address == primary_address)?;
        let is_absent = |&(_, node_id): &(&str, &str)| {
            info.is_primary()
                && info.get("node_id") != Some(node_id)
                && (info.list_peers("follower")).all(|follower| follower.1 != node_id)
        };
        Some(Self {
            absent_count: info.list_peers("voter").filter(is_absent).count(),
            sync_follower_count: info.get_u64("sync_followers")? as usize,
            has_sync_opt_out: info.get_u64("sync_opt_out") == Some(1),
            is_changing: info.get_u64("voter_change_pending") == Some(1),
            primary: voters.remove(index),
            followers: voters,
        })
    }

    /// Returns the lowest number of failure domains in which the primary and any k voting
    /// followers run.
    fn count_domains(&self, get_domain: impl Fn(&Location<'a>) -> &'a str) -> usize {
        let mut follower_counts: BTreeMap<&str, usize> = BTreeMap::new();
        for follower in &self.followers {
            *follower_counts.entry(get_domain(follower)).or_default() += 1;
        }
        let mut copy_count = (follower_counts.remove(get_domain(&self.primary))).unwrap_or(0);
        let mut follower_counts: Vec<usize> = follower_counts.into_values().collect();
        follower_counts.sort_unstable();
        let mut domain_count = 1;
        while copy_count < self.sync_follower_count {
            copy_count += follower_counts.pop().unwrap_or(1);
            domain_count += 1;
        }
        domain_count
    }

    fn count_machines(&self) -> usize {
        self.count_domains(|voter| get_host(voter.address))
    }

    /// Returns what the loss of a zone does, if any voter has a `--zone`.
    fn describe_zones(&self) -> Option<String> {
        let voters = || self.followers.iter().chain([&self.primary]);
        let count_voters = |zone| voters().filter(|voter| voter.zone == Some(zone)).count();
        let zone =
            (voters().filter_map(|voter| voter.zone)).max_by_key(|zone| count_voters(zone))?;
        if self.is_changing {
            return Some(
                " Until the change of voters has ended, losing a zone can stop commits.".into(),
            );
        }
        let (zone_size, voter_count) = (count_voters(zone), voters().count());
        let remaining_count = voter_count - zone_size;
        let zone_count = self.count_domains(|voter| voter.zone.unwrap_or(voter.address));
        let consequence = if zone_count == 1 {
            "so losing one zone can lose commits"
        } else if 2 * remaining_count > voter_count && remaining_count > self.sync_follower_count {
            return Some(format!(
                " It is in {zone_count} zones, and the cluster survives the loss of any one."
            ));
        } else {
            "so losing it stops commits"
        };
        Some(format!(
            " Zone {zone} has {zone_size} of the {voter_count} voters, {consequence}; add a follower in another zone."
        ))
    }

    pub fn describe(&self) -> String {
        let (required_count, follower_count) = (self.sync_follower_count, self.followers.len());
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
        let present_count = follower_count - self.absent_count;
        let failover = match follower_count > required_count {
            true if present_count <= required_count || 2 * present_count <= follower_count + 1 => {
                "Too many voters are absent to replace a lost primary"
            }
            true => "A lost primary is replaced automatically",
            false => "Commits stop if any voter is lost",
        };
        format!(
            "A commit is on {location} when it is acknowledged: the primary and {required_count} \
             of {follower_count} voting followers. {failover}.{}",
            self.describe_zones().unwrap_or_default()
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

    /// `voters` are `ADDRESS` or `ADDRESS@ZONE`, the primary first.
    fn create_durability(sync_follower_count: usize, voters: &str) -> Durability<'_> {
        let mut voters = voters.split(' ').map(|voter| {
            let (address, zone) = voter.split_once('@').unzip();
            Location {
                address: address.unwrap_or(voter),
                zone,
            }
        });
        Durability {
            sync_follower_count,
            has_sync_opt_out: false,
            is_changing: false,
            primary: voters.next().unwrap(),
            followers: voters.collect(),
            absent_count: 0,
        }
    }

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
            let durability = create_durability(sync_follower_count, addresses);
            assert_eq!(durability.count_machines(), expected_count, "{addresses:?}");
        }
    }

    #[test]
    fn failover_is_claimed_only_if_the_connected_voters_could_commit() {
        for (sync_follower_count, voters, absent_count, has_failover) in [
            (1, "a b c", 0, true),
            (1, "a b c", 1, false),
            (1, "a b c d e", 1, true),
            (1, "a b c d e", 2, false),
            (3, "a b c d e", 1, false),
        ] {
            let durability = Durability {
                absent_count,
                ..create_durability(sync_follower_count, voters)
            };
            let text = durability.describe();
            assert_eq!(text.contains("automatically"), has_failover, "{text}");
        }
    }

    #[test]
    fn survival_of_a_zone_is_not_claimed_during_a_change_of_voters() {
        let durability = Durability {
            is_changing: true,
            ..create_durability(1, "a:1@x b:1@y c:1@z")
        };
        assert!(
            durability
                .describe()
                .ends_with("losing a zone can stop commits.")
        );
    }

    #[test]
    fn zones_are_described_by_what_the_loss_of_one_does() {
        for (sync_follower_count, voters, expected) in [
            (1, "a:1 b:1 c:1", "replaced automatically."),
            (
                1,
                "a:1@x b:1@y c:1",
                "in 2 zones, and the cluster survives the loss of any one.",
            ),
            (
                2,
                "a:1@x b:1@x c:1@y d:1@y e:1@z",
                "in 2 zones, and the cluster survives",
            ),
            (
                1,
                "a:1@x b:1@x c:1@y",
                "Zone x has 2 of the 3 voters, so losing one zone can lose",
            ),
            (
                1,
                "a:1@x b:1@y c:1@y",
                "Zone y has 2 of the 3 voters, so losing it stops commits",
            ),
        ] {
            let text = create_durability(sync_follower_count, voters).describe();
            assert!(text.contains(expected), "{text}");
            assert_eq!(text.contains("one"), voters.contains('@'), "{text}");
        }
    }
}
