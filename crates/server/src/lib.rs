//! The server process: one port for clients and replication.
//!
//! Each connection is served by one I/O thread, which parses its requests, prefetches its commits and
//! answers its reads from memory. It never waits for the disk: a missing block is read
//! asynchronously, and long operations move to a blocking thread.

mod allocator;
mod bootstrap;
mod budget;
mod cache_warming;
mod certificate;
mod clients;
mod cold_reads;
mod command_docs;
mod commit_admission;
mod commit_stages;
mod connection;
mod context;
mod counters;
mod deletion_log;
mod eviction_queue;
mod fair_share;
mod health;
mod http;
mod import_pacing;
mod info;
mod input_buffer;
mod io_threads;
mod listener;
mod memory_governor;
mod options;
mod output_buffer;
mod pattern;
mod read;
mod read_shedding;
mod reload;
mod reply_queue;
mod resources;
mod security;
mod sentinel;
mod session;
mod settings;
mod slow_log;
mod snapshots;
mod table_repair;
mod table_sizes;
mod transport;
mod user_secrets;
mod waiter_count;
mod watchdog;
mod write_stall;

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use waybill_engine::DatabaseOptions;
use waybill_net::Connector;
pub use waybill_protocol::parse_duration;
use waybill_replication::{LogArchive, Node, NodeError};
use waybill_vfs::OsFileSystem;

pub use allocator::ReusingAllocator;
use context::ServerContext;
pub use http::HttpOptions;
use listener::Listener;
use memory_governor::govern_memory;
pub use options::ServeOptions;
use reload::Reloader;
use resources::ResourceLimits;
use security::Security;
pub use security::SecurityOptions;
pub use session::encode_feed_page;

/// How long the I/O threads get to send their last replies before the process exits.
const REPLY_GRACE_PERIOD: Duration = Duration::from_millis(50);

/// Why the server could not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// The node could not start or continue.
    #[error(transparent)]
    Node(#[from] NodeError),
    /// The address is invalid or in use.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The value of the option.
        address: String,
        /// The error of the operating system.
        cause: io::Error,
    },
    /// A password, certificate or key cannot be loaded.
    #[error(transparent)]
    Load(#[from] waybill_net::LoadError),
    /// Other machines could connect without a password.
    #[error(
        "refusing to listen on {0}, which is not a loopback address, without authentication; set \
         --admin-password-file or WAYBILL_ADMIN_PASSWORD, or pass --insecure-no-auth"
    )]
    OpenAccess(SocketAddr),
    /// Other machines would send passwords without TLS.
    #[error(
        "refusing to accept passwords without TLS on {0}, which is not a loopback address; set \
         --tls-cert and --tls-key, or pass --insecure-no-tls"
    )]
    ClearText(SocketAddr),
    /// Other nodes and clients could not reach this node, or tell it from another.
    #[error(
        "refusing to advertise {0}, at which no other machine can reach this node; set --advertise \
         or WAYBILL_ADVERTISE to a HOST:PORT of this node that survives its restarts"
    )]
    WildcardAdvertised(String),
    /// The node would wait for itself.
    #[error(
        "--follow {0} is this node's own address; name another node, or omit --follow for the first one"
    )]
    FollowsItself(String),
    /// Authentication is on, but no follower or operator could connect.
    #[error(
        "a read or write password needs an admin password too; set --admin-password-file or \
         WAYBILL_ADMIN_PASSWORD"
    )]
    MissingAdminPassword,
    /// A password would grant more than one of its holders should have.
    #[error("two roles have the same password; each role needs its own")]
    SharedPassword,
    /// The process may open too few files.
    #[error("the limit on open files is {limit}; raise it to at least {min_limit} (ulimit -Hn)")]
    DescriptorLimit {
        /// The limit of the process.
        limit: usize,
        /// The lowest limit that a node with these options accepts.
        min_limit: usize,
    },
    /// A thread or a signal handler could not be created.
    #[error("cannot start the server: {0}")]
    Runtime(#[from] io::Error),
}

impl ServerError {
    /// Returns whether an option, or a file that it names, must be corrected.
    pub fn is_invalid_setting(&self) -> bool {
        !matches!(self, Self::Node(_) | Self::Listen { .. } | Self::Runtime(_))
    }

    /// Returns whether stored data failed verification.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Node(error) if error.is_corruption())
    }
}

/// What the program that runs a node provides.
#[derive(Clone, Copy)]
pub struct ServerHooks {
    /// Makes the global allocator return its free memory to the kernel. It is called periodically,
    /// and near the memory limit.
    pub release_free_heap: fn(),
    /// Runs before the node listens, and while SIGTERM still ends the process at once.
    pub prepare_directory: fn(&ServeOptions, &DatabaseOptions, &Connector),
    /// Returns where a running follower finds the log that its upstream no longer has.
    pub create_log_archive: fn(&ServeOptions, &Connector) -> Option<Arc<dyn LogArchive>>,
    /// Parses the options again, and applies their log level.
    pub reload_options: fn() -> Result<ServeOptions, String>,
    /// Can keep `--bootstrap` from creating a database. The error is the reason.
    pub check_creation: fn(&ServeOptions) -> anyhow::Result<()>,
}

/// Runs a node until SIGINT or SIGTERM, or until it fails. SIGHUP reloads its settings, passwords and
/// certificates.
pub fn run_server(mut options: ServeOptions, hooks: ServerHooks) -> Result<(), ServerError> {
    let limits = ResourceLimits::detect(&options)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let _runtime_guard = runtime.enter();
    let reloader = Reloader::start(&options.security)?;
    let (security, connector) = Security::load(&options.security, None)?;
    let early_exit = bootstrap::exit_at_stop_signals()?;
    if !options.peers.is_empty() {
        let role =
            bootstrap::choose_role(&mut options, &security, &connector, hooks.check_creation);
        runtime.block_on(role)?;
    }
    (hooks.prepare_directory)(&options, &options.get_database_options(&limits), &connector);
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    drop(early_exit);
    let listener = runtime.block_on(Listener::bind(&options.listen, &security))?;
    let address = listener.address;
    let http_listener = (options.http.http_listen.as_ref())
        .map(|name| runtime.block_on(Listener::bind(name, &security)))
        .transpose()?;
    let advertise_address = options.check_advertised_address(address)?;
    let own_addresses = [advertise_address.clone(), address.to_string()];
    if let Some(upstream) = (options.follow).take_if(|upstream| own_addresses.contains(upstream)) {
        // With `--peers`, it is the stored upstream, whose address this node has taken over.
        let other_peer = (options.peers.iter()).find(|peer| !own_addresses.contains(peer));
        options.follow = Some((other_peer.cloned()).ok_or(ServerError::FollowsItself(upstream))?);
    }
    let mut node_options = options.get_node_options(advertise_address, connector.clone(), &limits);
    node_options.log_archive = (hooks.create_log_archive)(&options, &connector);
    let memory_plan = node_options.database.get_memory_plan();
    memory_governor::prepare_process(memory_plan);
    options.advertise = Some(node_options.advertise_address.clone());
    let node = Node::start(Arc::new(OsFileSystem), node_options)?;
    let scheme = if options.security.tls_cert.is_some() {
        "https"
    } else {
        "http"
    };
    let context = Arc::new(ServerContext::new(
        node.clone(),
        options,
        security,
        limits,
        memory_plan,
    ));
    // Before the line that scripts wait for, after which they may close the pipe.
    let http_line = http_listener.as_ref().map_or(String::new(), |listener| {
        format!("status page at {scheme}://{}/\n", listener.address)
    });
    // The node must not wait for a pipe that nobody reads.
    std::thread::Builder::new().spawn(move || {
        io::stdout().write_all(format!("{http_line}listening on {address}\n").as_bytes())
    })?;
    tracing::info!(%address, version = env!("CARGO_PKG_VERSION"), "server started");

    let result = runtime.block_on(async {
        tokio::select! {
            error = listener::accept_connections(listener, &context) => Err(error.into()),
            never = http::serve_http(http_listener, &context) => match never {},
            never = context.read_admission.control_limit(&node) => match never {},
            never = context.write_stall.sample_writes() => match never {},
            never = user_secrets::close_revoked_connections(&context) => match never {},
            never = context.fair_shares.control_write_window() => match never {},
            never = context.expire_snapshots() => match never {},
            never = reloader.serve_reloads(&context, &connector, hooks.reload_options) => match never {},
            never = table_repair::repair_tables(&context, &connector) => match never {},
            never = context.sentinel.run_tasks(&context, &connector) => match never {},
            never = cache_warming::warm_up_databases(&context, &connector) => match never {},
            never = cache_warming::mirror_primary_cache(&context, &connector) => match never {},
            never = cache_warming::adapt_memory_to_role(&context) => match never {},
            never = read_shedding::control_read_shedding(&context) => match never {},
            never = govern_memory(&node, memory_plan, hooks.release_free_heap) => match never {},
            error = node.wait_for_failure() => Err(error.into()),
            _ = interrupt.recv() => Ok(()),
            () = async { terminate.recv().await; node.hand_over().await } => Ok(()),
        }
    });
    tracing::info!("server stopping");
    node.shutdown();
    std::thread::sleep(REPLY_GRACE_PERIOD);
    result
}
