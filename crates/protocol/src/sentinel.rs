//! The arguments of the commands with which Redis drivers discover a primary.

use crate::limits::MAX_NAME_BYTES;
use crate::{Arguments, Error};

/// A parsed `SENTINEL`.
#[derive(Clone, Copy, Debug)]
pub struct SentinelRequest<'a> {
    /// What it asks for.
    pub query: SentinelQuery,
    /// The cluster name. Only [`SentinelQuery::Primaries`] has none.
    pub name: Option<&'a [u8]>,
}

/// A subcommand of `SENTINEL`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SentinelQuery {
    /// `GET-MASTER-ADDR-BY-NAME`
    PrimaryAddress,
    /// `MASTER`
    Primary,
    /// `MASTERS`
    Primaries,
    /// `REPLICAS` or `SLAVES`
    Followers,
    /// `LOCAL-REPLICAS`, which a node answers without asking the primary.
    KnownFollowers,
    /// `SENTINELS`
    OtherNodes,
}

/// A parsed `SUBSCRIBE`, `PSUBSCRIBE`, `UNSUBSCRIBE` or `PUNSUBSCRIBE`.
#[derive(Clone, Debug)]
pub struct SubscriptionChange<'a> {
    /// Whether it adds subscriptions.
    pub is_addition: bool,
    /// Whether `names` are glob patterns instead of channels.
    pub has_patterns: bool,
    /// A removal without names affects all.
    pub names: Arguments<'a>,
}

impl<'a> Arguments<'a> {
    pub(crate) fn take_sentinel_request(&mut self) -> Result<SentinelRequest<'a>, Error> {
        let query = if self.take_if_keyword("GET-MASTER-ADDR-BY-NAME") {
            SentinelQuery::PrimaryAddress
        } else {
            let subcommand = self.take_keyword("subcommand")?;
            match subcommand.as_bytes() {
                b"MASTER" => SentinelQuery::Primary,
                b"MASTERS" => SentinelQuery::Primaries,
                b"REPLICAS" | b"SLAVES" => SentinelQuery::Followers,
                b"LOCAL-REPLICAS" => SentinelQuery::KnownFollowers,
                b"SENTINELS" => SentinelQuery::OtherNodes,
                _ => {
                    let expected =
                        "GET-MASTER-ADDR-BY-NAME, MASTER, MASTERS, REPLICAS or SENTINELS";
                    return Err(subcommand.reject(expected));
                }
            }
        };
        let name = (query != SentinelQuery::Primaries).then(|| self.take_bytes("cluster name"));
        let name = name.transpose()?;
        Ok(SentinelRequest { query, name })
    }

    /// Takes the name of the command too.
    pub(crate) fn take_subscription_change(mut self) -> Result<SubscriptionChange<'a>, Error> {
        let command = self.take_keyword("command")?;
        let is_addition = !command.as_bytes().ends_with(b"UNSUBSCRIBE");
        if is_addition {
            self.clone().take_bytes("channel")?;
        }
        self.check_pattern_lengths()?;
        Ok(SubscriptionChange {
            is_addition,
            has_patterns: command.as_bytes().starts_with(b"P"),
            names: self,
        })
    }

    pub(crate) fn check_pattern_lengths(&self) -> Result<(), Error> {
        const MAX_COUNT: usize = 64;
        match self.len() <= MAX_COUNT && self.clone().all(|name| name.len() <= MAX_NAME_BYTES) {
            true => Ok(()),
            false => Err(Error::invalid(format_args!(
                "expected at most {MAX_COUNT} names or patterns of at most {MAX_NAME_BYTES} bytes"
            ))),
        }
    }
}
