//! The reply to `INFO`.

use crate::{NodeIdentity, Result, Value};

/// The `name:value` fields with which a node describes itself.
#[derive(Clone, Debug)]
pub struct Info(Vec<(String, String)>);

impl Info {
    pub(crate) fn from_reply(reply: Value) -> Result<Self> {
        let text = reply.into_string()?;
        let lines = text.lines().filter(|line| !line.starts_with('#'));
        let fields = lines.filter_map(|line| line.split_once(':'));
        let fields = fields.map(|(name, value)| (name.to_owned(), value.to_owned()));
        Ok(Self(fields.collect()))
    }

    /// Returns all names and values, in the node's order.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, value)| (&**name, &**value))
    }

    /// Returns the value of the field `name`.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.iter()
            .find_map(|(field, value)| (field == name).then_some(value))
    }

    /// Returns the value of the field `name` if it is a non-negative integer.
    pub fn get_u64(&self, name: &str) -> Option<u64> {
        self.get(name)?.parse().ok()
    }

    /// Returns the newest term that the node knows to have had a primary.
    pub fn get_log_term(&self) -> u64 {
        self.get_u64("log_term").unwrap_or(0)
    }

    /// Returns the node's database id and cluster name.
    pub fn get_identity(&self) -> NodeIdentity<'_> {
        NodeIdentity {
            database_id: self.get("database_id").unwrap_or_default(),
            cluster_name: self.get("cluster_name").unwrap_or_default(),
        }
    }

    /// Returns whether the node has the role of the primary.
    pub fn is_primary(&self) -> bool {
        self.get("role") == Some("primary")
    }

    /// Returns the advertised addresses of the followers that stream from this node.
    pub fn get_follower_addresses(&self) -> impl Iterator<Item = &str> {
        self.list_peers("follower").map(|(address, _)| address)
    }

    /// Returns the address and node id in each numbered field of `kind`: `follower` or `voter`.
    pub fn list_peers(&self, kind: &str) -> impl Iterator<Item = (&str, &str)> {
        let values = (0..).map_while(move |index| self.get(&format!("{kind}{index}")));
        values.filter_map(|value| {
            let find = |prefix| {
                value
                    .split(',')
                    .find_map(|field| field.strip_prefix(prefix))
            };
            Some((find("address=")?, find("node_id=").unwrap_or_default()))
        })
    }

    /// Returns whether the node answers reads.
    pub fn is_serving(&self) -> bool {
        self.get("state") == Some("serving")
    }
}
