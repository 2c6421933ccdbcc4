//! The secrets of named users: their form, and the end of the connections that used an invalid one.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ring::digest::{SHA256, digest};
use waybill_engine::{Access, SecretDigest, Users};
use waybill_protocol::Error;

use crate::context::ServerContext;

/// Lets a scanner find a leaked secret.
const SECRET_PREFIX: &str = "wbu_";
const SECRET_DIGIT_COUNT: usize = 48;
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);

/// Returns 192 bits from a cryptographic generator. They cannot be guessed, so a fast hash without a salt
/// protects them.
pub fn generate_secret() -> String {
    let (high, low) = rand::random::<(u64, u128)>();
    format!("{SECRET_PREFIX}{high:016x}{low:032x}")
}

/// Returns the hash of `password`, or `None` if it does not have the form of a secret.
pub fn hash_secret(password: &[u8]) -> Option<SecretDigest> {
    let digits = password.strip_prefix(SECRET_PREFIX.as_bytes())?;
    let hash = digest(&SHA256, password).as_ref().try_into().ok();
    hash.filter(|_| digits.len() == SECRET_DIGIT_COUNT)
}

/// Fails if the grace period of the secret of `access` has ended.
#[inline]
pub fn check_expiry(access: &Access) -> Result<(), Error> {
    let get_time_us = || {
        SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_micros() as u64
    };
    match access.secret.expiry_time_us.is_none() || access.secret.is_valid_at(get_time_us()) {
        true => Ok(()),
        false => Err(access.reject_secret()),
    }
}

/// Brings `access` up to date with `users`. Fails if its secret is no longer valid.
#[inline]
pub fn update_access(access: &mut Arc<Access>, users: &Users) -> Result<(), Error> {
    if access.version != users.get_version() {
        *access = users.renew_access(access)?.into();
    }
    check_expiry(access)
}

/// Each request checks the secret of its connection. This closes the connections that send none.
pub async fn close_revoked_connections(context: &ServerContext) -> Infallible {
    loop {
        tokio::time::sleep(SWEEP_INTERVAL).await;
        if let Ok(database) = context.node.get_readable() {
            context.clients.close_revoked_users(&database);
        }
    }
}
