//! The users of the database. They are part of the catalog, so the log, checkpoints, seeds and backups
//! carry them.

mod access;
mod plan;
mod stored;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use waybill_protocol::Grant;
use waybill_wal::Lsn;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::access::Access;
pub use self::plan::UserRequest;
pub(crate) use self::stored::{StoredUserChange, StoredUsers};

/// The commands whose ids are remembered beyond the retention of commit ids.
const MAX_COMMAND_RECORD_COUNT: usize = 8192;

/// The SHA-256 hash of a secret.
pub type SecretDigest = [u8; 32];
/// Random bytes of a database that no user learns.
pub type UserSalt = [u8; 16];

/// A secret with which a user authenticates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Secret {
    /// The hash of the secret.
    pub digest: SecretDigest,
    /// The end of its grace period in microseconds since the Unix epoch, or `None` for the current secret.
    pub expiry_time_us: Option<u64>,
}

impl Secret {
    /// Returns whether the secret is valid at `unix_time_us`.
    pub fn is_valid_at(&self, unix_time_us: u64) -> bool {
        self.expiry_time_us.is_none_or(|end| unix_time_us < end)
    }
}

/// One user. Its LSNs keep a delayed command from undoing a later one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct User {
    /// The name.
    pub name: String,
    /// The current secret is the last.
    pub secrets: Vec<Secret>,
    /// In ascending order.
    pub grants: Vec<Grant>,
    created_lsn: Lsn,
    rotated_lsn: Lsn,
    granted_lsn: Lsn,
    /// At least the LSN of every revocation and drop that has named the user.
    revoked_lsn: Lsn,
    /// Separates its commit ids and receipts from those of earlier users with its name: the LSN of the last drop
    /// of any user before its creation. It is 0 without such a drop, and for a user stored without this field.
    id_generation: Lsn,
}

impl User {
    /// No name has a `#` or a space. The receipts of the roles start with the name of a table, which has no space.
    fn format_receipt_prefix(&self) -> String {
        match self.id_generation {
            0 => format!("{} ", self.name),
            generation => format!("{}#{generation} ", self.name),
        }
    }
}

/// Recognizes the resend of a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct CommandRecord {
    id_hash: u64,
    fingerprint: u64,
    lsn: Lsn,
}

/// The logged result of one command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UserChange {
    /// The whole new state. Without a secret, the user is dropped.
    user: User,
    salt: UserSalt,
    /// The hash of the id of the command, and its fingerprint.
    command: Option<(u64, u64)>,
}

/// The users at one LSN.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Users {
    by_name: BTreeMap<String, Arc<User>>,
    /// Each `id_generation` other than 0, by name. Replay needs it for each commit, so it avoids `by_name`.
    id_generations: HashMap<Box<[u8]>, Lsn>,
    /// The LSN of the last change, or 0.
    version: Lsn,
    last_drop_lsn: Lsn,
    /// The first change sets it.
    salt: UserSalt,
    /// Oldest first.
    commands: VecDeque<CommandRecord>,
}

impl Users {
    /// Returns the LSN of the last change, or 0.
    #[inline]
    pub fn get_version(&self) -> Lsn {
        self.version
    }

    /// Returns the users in name order.
    pub fn iter_users(&self) -> impl ExactSizeIterator<Item = &User> {
        self.by_name.values().map(Arc::as_ref)
    }

    /// Returns the seed that hashes the commit ids of the user `name`, or 0 for those of the roles. The
    /// hash is not cryptographic, so only a secret seed keeps a user from forging the id of another.
    #[inline]
    pub(crate) fn get_id_seed(&self, name: Option<&[u8]>) -> u64 {
        name.map_or(0, |name| {
            let seed = xxh3_64_with_seed(name, u128::from_le_bytes(self.salt) as u64);
            let generation = self.id_generations.get(name);
            generation.map_or(seed, |lsn| xxh3_64_with_seed(&lsn.to_le_bytes(), seed)) | 1
        })
    }

    fn insert_user(&mut self, user: User) {
        if user.id_generation != 0 {
            (self.id_generations).insert(user.name.as_bytes().into(), user.id_generation);
        }
        self.by_name.insert(user.name.clone(), user.into());
    }

    /// Applies the change that the commit at `lsn` carries.
    pub(crate) fn apply_change(&mut self, change: &UserChange, lsn: Lsn) {
        let user = &change.user;
        if user.secrets.is_empty() {
            self.by_name.remove(&user.name);
            self.id_generations.remove(user.name.as_bytes());
            self.last_drop_lsn = lsn;
        } else {
            self.insert_user(user.clone());
        }
        if let Some((id_hash, fingerprint)) = change.command {
            if self.commands.len() >= MAX_COMMAND_RECORD_COUNT {
                self.commands.pop_front();
            }
            self.commands.push_back(CommandRecord {
                id_hash,
                fingerprint,
                lsn,
            });
        }
        (self.version, self.salt) = (lsn, change.salt);
    }
}
