//! Chooses which connection without a password gives its slot to a new one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};

/// Connections by their id, which increases with the time of their accept.
type Connections<T> = BTreeMap<u64, T>;
/// The number of connections of a source, and the id of its oldest.
type Rank = (usize, Reverse<u64>);

/// Yields the oldest connection of the source that has the most, so a flood evicts only itself.
pub struct EvictionQueue<T> {
    by_source: HashMap<IpAddr, Connections<T>>,
    sources_by_rank: BTreeMap<Rank, IpAddr>,
    connection_count: usize,
}

impl<T> Default for EvictionQueue<T> {
    fn default() -> Self {
        Self {
            by_source: HashMap::new(),
            sources_by_rank: BTreeMap::new(),
            connection_count: 0,
        }
    }
}

impl<T> EvictionQueue<T> {
    pub fn get_count(&self) -> usize {
        self.connection_count
    }

    pub fn add_connection(&mut self, address: IpAddr, id: u64, connection: T) {
        self.update_source(address, |connections| connections.insert(id, connection));
    }

    pub fn remove_connection(&mut self, address: IpAddr, id: u64) -> Option<T> {
        self.update_source(address, |connections| connections.remove(&id))
    }

    pub fn pop_connection(&mut self) -> Option<T> {
        let (&(_, Reverse(id)), &source) = self.sources_by_rank.last_key_value()?;
        self.remove_connection(source, id)
    }

    fn update_source<R>(
        &mut self,
        address: IpAddr,
        change: impl FnOnce(&mut Connections<T>) -> R,
    ) -> R {
        let source = get_source(address);
        let mut connections = self.by_source.remove(&source).unwrap_or_default();
        if let Some(rank) = get_rank(&connections) {
            self.sources_by_rank.remove(&rank);
            self.connection_count -= connections.len();
        }
        let result = change(&mut connections);
        if let Some(rank) = get_rank(&connections) {
            self.sources_by_rank.insert(rank, source);
            self.connection_count += connections.len();
            self.by_source.insert(source, connections);
        }
        result
    }
}

fn get_rank<T>(connections: &Connections<T>) -> Option<Rank> {
    Some((
        connections.len(),
        Reverse(*connections.first_key_value()?.0),
    ))
}

/// One IPv6 host can use all addresses of its /64 network.
fn get_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_the_oldest_connection_of_the_largest_source() {
        let mut queue = EvictionQueue::default();
        let addresses = [
            "192.0.2.1",
            "2001:db8::1",
            "2001:db8::2",
            "2001:db8::3",
            "192.0.2.2",
            "::ffff:192.0.2.2",
            "192.0.2.1",
        ];
        for (id, address) in (0..).zip(addresses) {
            queue.add_connection(address.parse().unwrap(), id, id);
        }
        assert_eq!(queue.remove_connection([192, 0, 2, 1].into(), 6), Some(6));
        assert_eq!(queue.get_count(), 6);
        let order: Vec<_> = std::iter::from_fn(|| queue.pop_connection()).collect();
        assert_eq!(order, [1, 2, 4, 0, 3, 5]);
        assert!(queue.by_source.is_empty() && queue.get_count() == 0);
    }
}
