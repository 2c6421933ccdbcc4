//! Tells the event loops which nodes the client's routing would use now.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use waybill_client::{Client, Connector, Row};

use crate::Topology;
use crate::background::BackgroundThread;

const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(10);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// The nodes to which one kind of request goes.
#[derive(Clone, Copy)]
pub(crate) enum Destination {
    Primary,
    Readers,
}

#[derive(Clone)]
pub(crate) struct Endpoint {
    /// The address as it was given, which a certificate must name.
    pub address: String,
    pub socket_addresses: Vec<SocketAddr>,
    /// When the client last chose this node.
    pub confirmation_time: Instant,
}

/// The current nodes of a [`Destination`]. The thread that refreshes them ends with the last clone.
#[derive(Clone)]
pub(crate) struct Routes {
    /// Empty until the first refresh has succeeded.
    pub endpoints: watch::Receiver<Vec<Endpoint>>,
    refresh_request: Arc<Notify>,
}

impl Routes {
    pub fn start(topology: &Topology, destination: Destination) -> Result<Self> {
        let (sender, endpoints) = watch::channel(Vec::new());
        let refresh_request: Arc<Notify> = Arc::default();
        let (topology, request) = (topology.clone(), refresh_request.clone());
        BackgroundThread::spawn_async("bench-routes", async move || {
            tokio::select! {
                () = sender.closed() => Ok(()),
                () = refresh_routes(&topology, destination, &sender, &request) => Ok(()),
            }
        })?;
        Ok(Self {
            endpoints,
            refresh_request,
        })
    }

    /// Reports that a connection has failed or is silent.
    pub fn request_refresh(&self) {
        self.refresh_request.notify_one();
    }
}

/// Never returns. A failed refresh keeps the previous routes, whose connections report the errors.
async fn refresh_routes(
    topology: &Topology,
    destination: Destination,
    sender: &watch::Sender<Vec<Endpoint>>,
    request: &Notify,
) {
    let mut client: Option<Client> = None;
    loop {
        if client.is_none() {
            client = topology.connect_cluster_client().await.ok();
        }
        if let Some(client) = &client
            && let Ok(endpoints) = find_endpoints(client, &topology.connector, destination).await
        {
            sender.send_replace(endpoints);
        }
        sleep(MIN_REFRESH_INTERVAL).await;
        let _ = timeout(MAX_REFRESH_INTERVAL, request.notified()).await;
    }
}

async fn find_endpoints(
    client: &Client,
    connector: &Connector,
    destination: Destination,
) -> Result<Vec<Endpoint>> {
    let addresses: Vec<String> = match destination {
        Destination::Primary => vec![client.find_primary().await?],
        Destination::Readers => {
            // The client ranks nodes by its own reads, which go to the current readers in turn.
            let (session, reader_count) =
                (client.start_session(), client.list_read_addresses().len());
            join_all((0..reader_count).map(|_| session.get::<Row>("heartbeat", "0"))).await;
            client.list_read_addresses()
        }
    };
    try_join_all(addresses.into_iter().map(async |address| {
        Ok(Endpoint {
            socket_addresses: connector.resolve(&address).await?,
            address,
            confirmation_time: Instant::now(),
        })
    }))
    .await
}
