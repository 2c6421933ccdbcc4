//! Decides when a connection is replaced, and by one to which node. Performs no I/O.

use std::ops::Range;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use waybill_client::Backoff;

use crate::routes::Endpoint;

/// A link leaves a node that answers once the client has avoided it for this long, as it does a new
/// primary. A reconnect is not worth the second for which it avoids a slow node.
const MAX_UNROUTED_DURATION: Duration = Duration::from_secs(2);

/// What the event loop must do with a connection.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum RouteAction {
    Keep,
    /// Close it and record an error.
    Abandon,
    /// Replace it with one to [`LinkRoute::endpoint`].
    Connect,
}

pub(crate) struct LinkRoute {
    /// The first node. The link returns to it, so that a node which recovers gets its share again.
    initial_address: String,
    /// The first primary, which has no readers of its own. It takes those of its successor.
    substitute_address: String,
    pub endpoint: Endpoint,
    backoff: Backoff,
    /// From the end of the last connection to the next attempt; `None` while there is a connection.
    retry_delay: Option<Range<Instant>>,
    /// Since when the routes have lacked `endpoint`.
    unrouted_time: Option<Instant>,
}

impl LinkRoute {
    pub fn new(endpoint: Endpoint, substitute_address: String) -> Self {
        Self {
            substitute_address,
            initial_address: endpoint.address.clone(),
            endpoint,
            backoff: Backoff::new(),
            retry_delay: None,
            unrouted_time: None,
        }
    }

    pub fn record_reply(&mut self) {
        self.backoff = Backoff::new();
    }

    pub fn record_disconnect(&mut self, now: Instant) {
        self.retry_delay = Some(now..now + self.backoff.next_delay());
    }

    /// `has_timed_out` means that the node has left a request unanswered for the reply timeout.
    pub fn choose_action(
        &mut self,
        routes: &[Endpoint],
        has_timed_out: bool,
        now: Instant,
    ) -> RouteAction {
        let find_route = |address: &str| routes.iter().find(|route| route.address == address);
        let initial: Option<&Endpoint> =
            find_route(&self.initial_address).or_else(|| find_route(&self.substitute_address));
        let target: &Endpoint = initial
            .or_else(|| find_route(&self.endpoint.address))
            .or_else(|| routes.choose(&mut rand::rng()))
            .unwrap_or(&self.endpoint);
        let is_other_node: bool = target.address != self.endpoint.address;
        self.unrouted_time = is_other_node.then(|| self.unrouted_time.unwrap_or(now));
        let must_leave =
            (self.unrouted_time).is_some_and(|time| now - time >= MAX_UNROUTED_DURATION);
        match &self.retry_delay {
            Some(_) if is_other_node => {}
            // Like the client, it sends nothing more to a node until that is chosen anew.
            Some(delay) if delay.end <= now && delay.start < target.confirmation_time => {}
            None if is_other_node && has_timed_out => return RouteAction::Abandon,
            None if is_other_node && (initial.is_some() || must_leave) => {}
            _ => return RouteAction::Keep,
        }
        self.endpoint = target.clone();
        (self.retry_delay, self.unrouted_time) = (None, None);
        RouteAction::Connect
    }
}

#[cfg(test)]
mod tests {
    use super::RouteAction::{Abandon, Connect, Keep};
    use super::*;

    fn create_endpoints() -> [Endpoint; 2] {
        ["first:1", "second:1"].map(|address| Endpoint {
            address: address.to_owned(),
            socket_addresses: Vec::new(),
            confirmation_time: Instant::now(),
        })
    }

    #[test]
    fn leaves_an_unrouted_node_after_a_timeout_and_returns_when_it_is_routed_again() {
        let (endpoints, now) = (create_endpoints(), Instant::now());
        let mut route = LinkRoute::new(endpoints[0].clone(), String::new());
        assert_eq!(route.choose_action(&endpoints, true, now), Keep);
        assert_eq!(route.choose_action(&endpoints[1..], false, now), Keep);
        assert_eq!(route.choose_action(&endpoints[1..], true, now), Abandon);
        route.record_disconnect(now);
        assert_eq!(route.choose_action(&endpoints[1..], true, now), Connect);
        assert_eq!(route.endpoint.address, "second:1");
        assert_eq!(route.choose_action(&endpoints, false, now), Connect);
        assert_eq!(route.endpoint.address, "first:1");
    }

    #[test]
    fn moves_to_the_former_primary_once_that_is_routed_in_place_of_its_node() {
        let ([other, former_primary], now) = (create_endpoints(), Instant::now());
        let successor = Endpoint {
            address: "successor:1".to_owned(),
            ..other.clone()
        };
        let mut route = LinkRoute::new(successor, former_primary.address.clone());
        route.record_disconnect(now);
        let routes = [other, former_primary];
        assert_eq!(route.choose_action(&routes[..1], false, now), Connect);
        assert_eq!(route.choose_action(&routes, false, now), Connect);
        assert_eq!(route.endpoint.address, "second:1");
        assert_eq!(route.choose_action(&routes, false, now), Keep);
    }

    #[test]
    fn leaves_a_new_primary_that_answers_although_the_former_one_is_lost() {
        let (endpoints, start) = (create_endpoints(), Instant::now());
        let mut route = LinkRoute::new(endpoints[0].clone(), "lost:1".to_owned());
        let mut choose_action = |routes: &[Endpoint], seconds| {
            route.choose_action(routes, false, start + Duration::from_secs(seconds))
        };
        // A short absence from the routes does not count later.
        assert_eq!(choose_action(&endpoints[1..], 0), Keep);
        assert_eq!(choose_action(&endpoints, 1), Keep);
        assert_eq!(choose_action(&endpoints[1..], 10), Keep);
        assert_eq!(choose_action(&endpoints[1..], 12), Connect);
        assert_eq!(choose_action(&endpoints[1..], 20), Keep);
        assert_eq!(route.endpoint.address, "second:1");
    }

    #[test]
    fn backs_off_from_a_node_that_refuses_connections() {
        let (mut endpoints, start) = (create_endpoints(), Instant::now());
        let mut route = LinkRoute::new(endpoints[0].clone(), String::new());
        route.record_disconnect(start);
        let later = start + Duration::from_secs(1);
        assert_eq!(route.choose_action(&endpoints[..1], true, later), Keep);
        endpoints[0].confirmation_time = start + Duration::from_secs(10);
        let mut attempt_count: u32 = 0;
        for now in (0..10_000).map(|millis| start + Duration::from_millis(millis)) {
            if route.choose_action(&endpoints[..1], true, now) == Connect {
                attempt_count += 1;
                route.record_disconnect(now);
            }
        }
        assert!((40..90).contains(&attempt_count), "{attempt_count}");
    }
}
