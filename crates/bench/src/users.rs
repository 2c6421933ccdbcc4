//! Temporary users, among which the connections of the load are divided.

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use waybill_client::{Client, Connector, Grant, Right};

use crate::Shape;

pub(crate) struct TemporaryUsers {
    names: Vec<String>,
    /// One for each user.
    pub connectors: Vec<Connector>,
}

impl TemporaryUsers {
    /// Creates `count` users that have the rights for `shape`, granted table by table.
    pub async fn create(
        client: &Client,
        connector: &Connector,
        count: u32,
        shape: Shape,
    ) -> Result<Self> {
        let tables = match shape {
            Shape::Scan => ["depots", "events", "inventory", "shipments"]
                .map(Some)
                .to_vec(),
            _ => vec![None],
        };
        let run_id: u32 = rand::random();
        let names = Vec::from_iter((0..count).map(|index| format!("bench-{run_id:08x}-{index}")));
        let create_user = async |name: &String| {
            let secret = client.create_user(name).await?;
            for (table, right) in tables
                .iter()
                .flat_map(|table| [(table, Right::Read), (table, Right::Write)])
            {
                let grant = Grant {
                    table: table.map(Into::into),
                    prefix: Vec::new(),
                    right,
                };
                client.grant_right(name, &grant).await?;
            }
            Ok::<_, waybill_client::Error>(
                connector
                    .clone()
                    .with_watched_files(None, None)
                    .with_password(secret),
            )
        };
        let connectors = try_join_all(names.iter().map(create_user)).await;
        Ok(Self {
            connectors: connectors.context("cannot create the users")?,
            names,
        })
    }

    pub async fn drop_users(&self, client: &Client) -> Result<()> {
        let result = try_join_all(self.names.iter().map(|name| client.drop_user(name))).await;
        result.map(drop).context("cannot drop the users")
    }
}
