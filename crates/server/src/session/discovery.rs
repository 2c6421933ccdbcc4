//! `ROLE`, `SENTINEL`, and the subscriptions through which drivers learn of a new primary.

use std::collections::BTreeSet;
use std::io;

use tokio::sync::watch;
use waybill_protocol::{
    Error, ProtocolVersion, Quoted, SentinelQuery, SentinelRequest, SubscriptionChange,
};

use super::{Failure, Session};
use crate::input_buffer::InputBuffer;
use crate::pattern::matches_pattern;
use crate::sentinel::{
    find_primary, format_switch_message, get_cluster_name, list_known_followers, write_role,
    write_sentinel_reply,
};

/// The only channel with messages.
const SWITCH_CHANNEL: &str = "+switch-master";
const MAX_SUBSCRIPTION_COUNT: usize = 128;

/// The state of a connection that has used one of these commands.
#[derive(Default)]
pub(super) struct Discovery {
    /// Whether each is a pattern, and its name.
    subscriptions: BTreeSet<(bool, Vec<u8>)>,
    /// Set while there is a subscription.
    primary_changes: Option<watch::Receiver<Option<String>>>,
    /// The primary that the client knows. A change before its subscription is reported too.
    announced_primary: Option<String>,
}

impl Session<'_> {
    pub(super) fn describe_role(&mut self) {
        let node = &self.context.node;
        let applied_lsn = (node.get_database()).map_or(0, |database| database.get_applied_lsn());
        write_role(&mut self.get_writer(), &node.get_status(), applied_lsn);
    }

    pub(super) async fn answer_sentinel_request(
        &mut self,
        request: SentinelRequest<'_>,
    ) -> Result<(), Failure> {
        let (context, status) = (self.context, self.context.node.get_status());
        let followers = match request.query {
            SentinelQuery::Followers => {
                let list = context.sentinel.list_followers(context, &status);
                self.transport.wait_for(list).await?
            }
            _ => list_known_followers(context, &status),
        };
        write_sentinel_reply(
            &mut self.get_writer(),
            context,
            request,
            &status,
            &followers,
        )?;
        if request.query == SentinelQuery::PrimaryAddress {
            // After a null, any primary is news.
            let address = find_primary(context, &status).unwrap_or("unknown:0");
            self.discovery.get_or_insert_default().announced_primary = Some(address.to_owned());
        }
        Ok(())
    }

    /// Queues one reply per name, as Redis does.
    pub(super) fn change_subscriptions(
        &mut self,
        change: SubscriptionChange<'_>,
    ) -> Result<(), Error> {
        let SubscriptionChange {
            is_addition,
            has_patterns,
            names,
        } = change;
        let discovery = self.discovery.get_or_insert_default();
        let subscriptions = &mut discovery.subscriptions;
        let mut names = Vec::from_iter(names.map(<[u8]>::to_vec));
        if is_addition {
            let is_event = |name: &&Vec<u8>| matches!(name.first(), Some(b'+' | b'-'));
            if let Some(name) = names.iter().find(|name| !has_patterns && !is_event(name)) {
                return Err(Error::invalid(format_args!(
                    "there is no channel {}, only {SWITCH_CHANNEL}; read changes with FEED.READ",
                    Quoted(name)
                )));
            }
            if subscriptions.len() + names.len() > MAX_SUBSCRIPTION_COUNT {
                return Err(Error::invalid(format_args!(
                    "a connection can have at most {MAX_SUBSCRIPTION_COUNT} subscriptions"
                )));
            }
        } else if names.is_empty() {
            let entries = (subscriptions.iter()).filter(|entry| entry.0 == has_patterns);
            names.extend(entries.map(|(_, name)| name.clone()));
        }
        let kind: &[u8] = match (has_patterns, is_addition) {
            (false, true) => b"subscribe",
            (false, false) => b"unsubscribe",
            (true, true) => b"psubscribe",
            (true, false) => b"punsubscribe",
        };
        let mut writer = self.transport.replies.get_writer();
        for name in (names.iter().map(Some)).chain(names.is_empty().then_some(None)) {
            writer.begin_push(3);
            writer.write_bytes(kind);
            match name {
                Some(name) => {
                    writer.write_bytes(name);
                    match is_addition {
                        true => subscriptions.insert((has_patterns, name.clone())),
                        false => subscriptions.remove(&(has_patterns, name.clone())),
                    };
                }
                None => writer.write_null(),
            }
            writer.write_integer(subscriptions.len() as u64);
        }
        if subscriptions.is_empty() {
            self.discovery = None;
        } else if discovery.primary_changes.is_none() {
            let mut changes = self.context.sentinel.subscribe_primary(self.context);
            if discovery.announced_primary.is_none() {
                discovery.announced_primary.clone_from(&changes.borrow());
            }
            changes.mark_changed();
            discovery.primary_changes = Some(changes);
        }
        Ok(())
    }

    #[inline]
    pub fn has_subscriptions(&self) -> bool {
        (self.discovery.as_ref()).is_some_and(|discovery| discovery.primary_changes.is_some())
    }

    pub(super) fn answer_ping(&mut self, message: Option<&[u8]>) {
        let has_subscriptions = self.has_subscriptions();
        let mut writer = self.get_writer();
        match message {
            // In RESP2, a subscriber takes every reply for a message.
            _ if has_subscriptions && writer.get_version() == ProtocolVersion::Resp2 => {
                writer.begin_array(2);
                writer.write_bytes(b"pong");
                writer.write_bytes(message.unwrap_or_default());
            }
            Some(message) => writer.write_bytes(message),
            None => writer.write_status("PONG"),
        }
    }

    /// As [`Transport::receive`](crate::transport::Transport::receive), for a subscriber between two
    /// requests. It also returns `true` after it has queued a message.
    pub async fn receive_or_publish(&mut self, input: &mut InputBuffer) -> io::Result<bool> {
        let discovery = self.discovery.as_mut().expect("there is a subscription");
        let changes = (discovery.primary_changes.as_mut()).expect("there is a subscription");
        tokio::select! {
            biased;
            _ = changes.changed() => {}
            result = self.transport.receive(input) => return result,
        }
        let Some(address) = changes.borrow_and_update().clone() else {
            return Ok(true);
        };
        let old_address = discovery.announced_primary.replace(address.clone());
        if old_address.as_ref() == Some(&address) {
            return Ok(true);
        }
        let old_address = old_address.as_ref().unwrap_or(&address);
        let message = format_switch_message(get_cluster_name(self.context), old_address, &address);
        let mut writer = self.transport.replies.get_writer();
        for (is_pattern, name) in &discovery.subscriptions {
            let prefix: &[&[u8]] = match is_pattern {
                false if name == SWITCH_CHANNEL.as_bytes() => &[b"message"],
                true if matches_pattern(name, SWITCH_CHANNEL) => &[b"pmessage", name],
                _ => continue,
            };
            writer.begin_push(prefix.len() + 2);
            for element in [prefix, &[SWITCH_CHANNEL.as_bytes(), message.as_bytes()]].concat() {
                writer.write_bytes(element);
            }
        }
        Ok(true)
    }
}
