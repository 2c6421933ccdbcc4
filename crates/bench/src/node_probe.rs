//! Reads from one particular node, which may be down.

use std::time::{Duration, Instant};

use tokio::time::sleep;
use waybill_client::{
    Backoff, Client, ClientOptions, Connector, Error, Lsn, Query, ReadReply, Result,
};

pub(crate) struct NodeProbe<'a> {
    address: &'a str,
    connector: &'a Connector,
    client: Option<Client>,
}

impl<'a> NodeProbe<'a> {
    pub fn new(address: &'a str, connector: &'a Connector) -> Self {
        Self {
            address,
            connector,
            client: None,
        }
    }

    /// Reads at or above `min_lsn`. Waits for the client's retry timeout while the node is behind
    /// or loading, but fails at once if the connection does.
    pub async fn read_at(&mut self, min_lsn: Lsn, queries: &[Query]) -> Result<ReadReply> {
        let (start, mut backoff) = (Instant::now(), Backoff::new());
        let client: &Client = self.get_client().await?;
        client.observe_lsn(min_lsn);
        loop {
            match client.read(queries).await {
                Err(Error::Server(error))
                    if error.code.is_transient()
                        && start.elapsed() < ClientOptions::default().retry_timeout =>
                {
                    sleep(backoff.next_delay()).await;
                }
                result => return result,
            }
        }
    }

    async fn get_client(&mut self) -> Result<&Client> {
        match &mut self.client {
            Some(client) => Ok(client),
            absent => {
                let options = ClientOptions {
                    connector: self.connector.clone(),
                    retry_timeout: Duration::ZERO,
                    uses_only_listed_nodes: true,
                    ..ClientOptions::default()
                };
                Ok(absent.insert(Client::connect_with_options([self.address], options).await?))
            }
        }
    }
}
