//! `--peers`: gives a node the role that `init` or `--follow` would, before the node starts.

mod decision;
mod responder;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use waybill_client::{Connection, Connector};
use waybill_replication::{StoredNode, initialize_node};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

use self::decision::{Answer, Decision, OwnState, decide_role};
use crate::listener::Listener;
use crate::security::Security;
use crate::{ServeOptions, ServerError};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Fails, with the reason, if something other than the peers shows that a database has existed.
pub type CreationCheck = fn(&ServeOptions) -> anyhow::Result<()>;

/// Sets `options.follow`, or creates the database. Waits for the peers unless the directory has one.
pub async fn choose_role(
    options: &mut ServeOptions,
    security: &Security,
    connector: &Connector,
    check_creation: CreationCheck,
) -> Result<(), ServerError> {
    let peers = BTreeSet::from_iter(options.peers.iter().map(String::as_str));
    let is_new;
    (options.follow, is_new) = match StoredNode::read(&OsFileSystem, &options.data_dir)? {
        StoredNode::WithDatabase {
            upstream_address,
            is_new,
        } => (upstream_address, is_new),
        stored => {
            let is_unused = stored == StoredNode::Absent;
            let wait = wait_for_peers(
                options,
                &peers,
                is_unused,
                security,
                connector,
                check_creation,
            );
            let upstream_address = wait.await?;
            let is_new = upstream_address.is_none();
            if is_new {
                let file_system: SharedFileSystem = Arc::new(OsFileSystem);
                let database_id = initialize_node(&file_system, &options.data_dir)?;
                options.is_first_start = true;
                tracing::info!(%database_id, "created the database, as no peer has one");
            }
            (upstream_address, is_new)
        }
    };
    // Otherwise the loss of this disk could leave only unused ones behind acknowledged commits.
    if is_new && options.bootstrap && peers.len() >= 3 {
        options.sync_followers.get_or_insert(1);
    }
    Ok(())
}

/// Returns the address of the primary, or `None` if this node must create the database.
async fn wait_for_peers(
    options: &ServeOptions,
    peers: &BTreeSet<&str>,
    is_unused: bool,
    security: &Security,
    connector: &Connector,
    check_creation: CreationCheck,
) -> Result<Option<String>, ServerError> {
    let listener = Listener::bind(&options.listen, security).await?;
    options.check_advertised_address(listener.address)?;
    let own = OwnState {
        run_id: rand::random(),
        cluster_name: options.cluster_name.as_deref(),
        peers: &Vec::from_iter(peers.iter().copied()).join(","),
        may_create: options.bootstrap,
    };
    let progress = RefCell::new(String::new());
    let format_info = || {
        format!(
            "version:{}\r\ncluster_name:{}\r\nrole:follower\r\nstate:waiting_for_peers\r\ndatabase_id:\r\n\
             run_id:{}\r\npeers:{}\r\nis_unused:{}\r\nwait_reason:peers\r\nprogress:{reason}\r\n\
             health:failing\r\nproblem0:{reason}\r\n",
            env!("CARGO_PKG_VERSION"),
            own.cluster_name.unwrap_or_default(),
            own.run_id,
            own.peers,
            u8::from(is_unused),
            reason = progress.borrow().replace(char::is_control, " ")
        )
    };
    let poll_peers = async {
        let mut previous_run_ids = None;
        loop {
            let answers = join_all(peers.iter().map(|peer| fetch_answer(peer, connector))).await;
            let unused_run_ids = previous_run_ids.take();
            let reason = match decide_role(&own, &answers) {
                Decision::Follow(address) => return Ok(Some(address)),
                Decision::Wait(reason) => reason,
                Decision::Create(run_ids) if unused_run_ids.as_ref() == Some(&run_ids) => {
                    return Ok(None);
                }
                Decision::Create(run_ids) => {
                    let options = options.clone();
                    let check = tokio::task::spawn_blocking(move || check_creation(&options));
                    match check.await.map_err(io::Error::from)? {
                        Ok(()) => {
                            previous_run_ids = Some(run_ids);
                            continue;
                        }
                        Err(error) => format!("no peer has a database, but {error:#}"),
                    }
                }
            };
            if progress.replace(reason.clone()) != reason {
                tracing::info!("waiting for --peers: {reason}");
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        never = responder::answer_requests(listener, security, format_info) => match never {},
        result = poll_peers => result,
    }
}

async fn fetch_answer<'a>(address: &'a str, connector: &Connector) -> Answer<'a> {
    let fetch = async {
        (Connection::connect_with(address, connector)
            .await?
            .get_info())
        .await
    };
    let info = match timeout(ANSWER_TIMEOUT, fetch).await {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(_) => Err(format!("INFO timed out after {ANSWER_TIMEOUT:?}")),
    };
    (address, info)
}

/// Ends the process at SIGINT or SIGTERM until the result is dropped. The first process of a container
/// ignores a signal that has no handler.
pub fn exit_at_stop_signals() -> io::Result<impl Sized> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build()?;
    let (mut interrupt, mut terminate) = {
        let _runtime_guard = runtime.enter();
        (
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
        )
    };
    let (guard, end) = oneshot::channel::<()>();
    std::thread::Builder::new().spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                biased;
                _ = interrupt.recv() => std::process::exit(0),
                _ = terminate.recv() => std::process::exit(0),
                _ = end => {}
            }
        })
    })?;
    Ok(guard)
}
