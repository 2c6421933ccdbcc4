//! The open connections, and the slots that bound them.
//!
//! A connection that finds no client slot gets a slot of the reserve, in which it may only
//! administer the node or become a peer. Once that is full too, a new connection takes the slot of
//! one that has not authenticated, or of the least recently used one of the reserve.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;
use waybill_engine::{Access, Database};
use waybill_protocol::limits::MAX_NAME_BYTES;
use waybill_protocol::{Error, ErrorCode};

use crate::eviction_queue::EvictionQueue;
use crate::fair_share::UserShare;
use crate::resources::DescriptorPlan;
use crate::security::{Grant, Security};
use crate::user_secrets::update_access;

/// What other tasks know about one connection.
pub struct Client {
    pub id: u64,
    /// The current task of the connection, and whether the connection is closed.
    task: Mutex<(Option<AbortHandle>, bool)>,
    pub address: SocketAddr,
    name: Mutex<String>,
    /// The password with which the connection has authenticated. A connection checks a password
    /// under this lock, so [`Clients::close_revoked_connections`] misses none that an earlier
    /// [`Security`] has accepted.
    pub grant: Mutex<Option<Grant>>,
    /// The user as which the connection has authenticated instead.
    pub access: Mutex<Option<Arc<Access>>>,
    /// What the time of its I/O thread counts against. A role has none.
    pub share: ArcSwapOption<UserShare>,
    accept_time: Instant,
    request_count: AtomicU64,
    is_peer: AtomicBool,
}

impl Client {
    pub fn get_name(&self) -> String {
        self.name.lock().clone()
    }

    pub fn get_user_name(&self) -> Option<String> {
        Some(self.access.lock().as_ref()?.get_name().to_owned())
    }

    /// Shortens `name`, and makes it one word of printable text.
    pub fn set_name(&self, name: &[u8]) {
        let text = String::from_utf8_lossy(&name[..name.len().min(MAX_NAME_BYTES)]);
        let is_separator = |character: char| character.is_whitespace() || character.is_control();
        *self.name.lock() = text.replace(is_separator, "_");
    }

    /// Only the task of the connection may call this.
    #[inline]
    pub fn count_request(&self) {
        let count = self.request_count.load(Relaxed);
        self.request_count.store(count + 1, Relaxed);
    }

    /// Calls `spawn_task` to start or continue the connection, unless that is closed.
    pub fn replace_task(&self, spawn_task: impl FnOnce() -> AbortHandle) {
        if let (task, false) = &mut *self.task.lock() {
            *task = Some(spawn_task());
        }
    }

    fn close_connection(&self) {
        let (task, is_closed) = &mut *self.task.lock();
        *is_closed = true;
        task.iter().for_each(AbortHandle::abort);
    }
}

impl fmt::Display for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "id={} addr={} name={}",
            self.id,
            self.address,
            self.get_name()
        )?;
        (self.get_user_name()).map_or(Ok(()), |user| write!(formatter, " user={user}"))
    }
}

pub struct Clients {
    plan: DescriptorPlan,
    last_id: AtomicU64,
    /// The connections of clients and peers, also in the reserve.
    by_id: Mutex<BTreeMap<u64, Arc<Client>>>,
    client_permits: Arc<Semaphore>,
    reserve_permits: Arc<Semaphore>,
    peer_permits: Arc<Semaphore>,
    unauthenticated: Mutex<EvictionQueue<Arc<Client>>>,
    /// The other connections of the reserve that execute no command, least recently used first.
    idle_reserve: Mutex<VecDeque<Arc<Client>>>,
}

/// The right of a connection to its descriptor. Drop it after the socket.
pub struct Slot {
    pub client: Arc<Client>,
    clients: Arc<Clients>,
    permit: OwnedSemaphorePermit,
    is_in_reserve: bool,
    is_authenticated: bool,
}

impl Clients {
    pub fn new(plan: DescriptorPlan) -> Arc<Self> {
        Arc::new(Self {
            plan,
            last_id: AtomicU64::new(0),
            by_id: Mutex::default(),
            client_permits: Arc::new(Semaphore::new(plan.client_count)),
            reserve_permits: Arc::new(Semaphore::new(plan.reserve_count)),
            peer_permits: Arc::new(Semaphore::new(plan.peer_count)),
            unauthenticated: Mutex::default(),
            idle_reserve: Mutex::default(),
        })
    }

    /// Returns the number of client slots that are in use.
    pub fn get_count(&self) -> usize {
        self.plan.client_count - self.client_permits.available_permits()
    }

    /// Returns the number of client slots that are free.
    pub fn get_free_count(&self) -> usize {
        self.client_permits.available_permits()
    }

    /// Returns the reply to `CLIENT LIST`.
    pub fn format_list(&self) -> String {
        let clients: Vec<Arc<Client>> = self.by_id.lock().values().cloned().collect();
        let format_line = |client: &Arc<Client>| {
            let age = client.accept_time.elapsed().as_secs();
            let request_count = client.request_count.load(Relaxed);
            let flags = if client.is_peer.load(Relaxed) {
                'S'
            } else {
                'N'
            };
            let grant = client.grant.lock().map_or(String::new(), |grant| {
                format!(
                    " user={} password-number={}",
                    grant.role, grant.password_number
                )
            });
            format!("{client} age={age} flags={flags} tot-cmds={request_count}{grant}\n")
        };
        clients.iter().map(format_line).collect()
    }

    /// Returns whether the connection existed.
    pub fn close_connection(&self, id: u64) -> bool {
        let client = self.by_id.lock().get(&id).cloned();
        client.inspect(|client| client.close_connection()).is_some()
    }

    /// Closes the connections whose password no longer gives their role in `security`, which new
    /// connections must already use.
    pub fn close_revoked_connections(&self, security: &Security) {
        let clients: Vec<Arc<Client>> = self.by_id.lock().values().cloned().collect();
        for client in clients {
            let mut grant = client.grant.lock();
            let Some(previous) = *grant else { continue };
            *grant = security.renew_grant(&previous);
            if grant.is_none() {
                tracing::info!(%client, role = %previous.role, "closing a connection whose password was removed");
                client.close_connection();
            }
        }
    }

    /// Closes the connections whose secret is no longer valid in `database`.
    pub fn close_revoked_users(&self, database: &Database) {
        let clients: Vec<Arc<Client>> = self.by_id.lock().values().cloned().collect();
        for client in clients {
            // Under the lock, so that the users are not older than the access.
            let update =
                |access| update_access(access, database.load_view().get_schema().get_users());
            let result = client.access.lock().as_mut().map(update);
            if let Some(Err(error)) = result {
                tracing::info!(%client, reason = error.message, "closing a connection");
                client.close_connection();
            }
        }
    }

    /// Returns a slot for a new connection, or `None` if the whole reserve is executing commands.
    pub async fn admit_connection(self: &Arc<Self>, address: SocketAddr) -> Option<Slot> {
        let (permit, is_in_reserve) = self.acquire_permit().await?;
        let client = Arc::new(Client {
            id: self.last_id.fetch_add(1, Relaxed) + 1,
            task: Mutex::default(),
            address,
            name: Mutex::default(),
            grant: Mutex::default(),
            access: Mutex::default(),
            share: ArcSwapOption::empty(),
            accept_time: Instant::now(),
            request_count: AtomicU64::new(0),
            is_peer: AtomicBool::new(false),
        });
        self.by_id.lock().insert(client.id, client.clone());
        self.unauthenticated
            .lock()
            .add_connection(address.ip(), client.id, client.clone());
        Some(Slot {
            client,
            clients: self.clone(),
            permit,
            is_in_reserve,
            is_authenticated: false,
        })
    }

    /// Returns a permit, and whether it is one of the reserve.
    async fn acquire_permit(&self) -> Option<(OwnedSemaphorePermit, bool)> {
        for (permits, is_in_reserve) in
            [(&self.client_permits, false), (&self.reserve_permits, true)]
        {
            if let Ok(permit) = permits.clone().try_acquire_owned() {
                return Some((permit, is_in_reserve));
            }
        }
        self.choose_evicted_client()?.close_connection();
        // A connection that takes the freed client slot first frees one of the reserve.
        tokio::select! {
            permit = self.client_permits.clone().acquire_owned() => Some((permit.ok()?, false)),
            permit = self.reserve_permits.clone().acquire_owned() => Some((permit.ok()?, true)),
        }
    }

    fn choose_evicted_client(&self) -> Option<Arc<Client>> {
        let mut unauthenticated = self.unauthenticated.lock();
        // Otherwise idle connections could leave one slot, in which each handshake ends the previous one.
        let is_scarce = unauthenticated.get_count() < self.plan.reserve_count / 2;
        let idle_client = is_scarce.then(|| self.idle_reserve.lock().pop_front());
        idle_client
            .flatten()
            .or_else(|| unauthenticated.pop_connection())
    }
}

impl Slot {
    #[inline]
    pub fn is_in_reserve(&self) -> bool {
        self.is_in_reserve
    }

    /// Moves the connection from the reserve to a client slot, or fails if none is free.
    pub fn become_client(&mut self) -> Result<(), Error> {
        let limit = self.clients.plan.client_count;
        self.exchange_permit(self.clients.client_permits.clone(), limit, "connections")
    }

    /// Moves the connection to the slots of peers, or fails if none is free.
    pub fn become_peer(&mut self) -> Result<(), Error> {
        let limit = self.clients.plan.peer_count;
        self.exchange_permit(self.clients.peer_permits.clone(), limit, "peers")?;
        self.client.is_peer.store(true, Relaxed);
        Ok(())
    }

    fn exchange_permit(
        &mut self,
        permits: Arc<Semaphore>,
        limit: usize,
        description: &str,
    ) -> Result<(), Error> {
        self.permit = permits.try_acquire_owned().map_err(|_| {
            let message = format_args!("the limit of {limit} {description} is reached");
            Error::new(ErrorCode::TryAgain, message)
        })?;
        self.prevent_eviction();
        self.is_in_reserve = false;
        Ok(())
    }

    pub fn mark_authenticated(&mut self) {
        self.leave_eviction_queue();
        self.is_authenticated = true;
    }

    fn leave_eviction_queue(&self) {
        if !self.is_authenticated {
            let mut unauthenticated = self.clients.unauthenticated.lock();
            unauthenticated.remove_connection(self.client.address.ip(), self.client.id);
        }
    }

    pub fn allow_eviction(&self) {
        if self.is_in_reserve && self.is_authenticated {
            let client = self.client.clone();
            self.clients.idle_reserve.lock().push_back(client);
        }
    }

    pub fn prevent_eviction(&self) {
        if self.is_in_reserve {
            let mut idle_reserve = self.clients.idle_reserve.lock();
            idle_reserve.retain(|client| !Arc::ptr_eq(client, &self.client));
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.clients.by_id.lock().remove(&self.client.id);
        self.leave_eviction_queue();
        self.prevent_eviction();
    }
}
