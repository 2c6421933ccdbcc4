//! Users in the log and in a checkpoint, as Protocol Buffers messages. A tag is never reused.

use prost::Message;
use waybill_protocol::{Grant, Right};

use super::{CommandRecord, Secret, User, UserChange, Users};
use crate::format::FormatError;

#[derive(Clone, Message)]
pub(crate) struct StoredUsers {
    #[prost(message, repeated, tag = "1")]
    users: Vec<StoredUser>,
    #[prost(uint64, tag = "2")]
    version: u64,
    #[prost(uint64, tag = "3")]
    last_drop_lsn: u64,
    #[prost(bytes = "vec", tag = "4")]
    salt: Vec<u8>,
    #[prost(message, repeated, tag = "5")]
    commands: Vec<StoredCommand>,
}

#[derive(Clone, Message)]
pub(crate) struct StoredUserChange {
    #[prost(message, required, tag = "1")]
    user: StoredUser,
    #[prost(bytes = "vec", tag = "2")]
    salt: Vec<u8>,
    /// Without its LSN.
    #[prost(message, optional, tag = "3")]
    command: Option<StoredCommand>,
}

#[derive(Clone, Message)]
struct StoredCommand {
    #[prost(fixed64, tag = "1")]
    id_hash: u64,
    #[prost(fixed64, tag = "2")]
    fingerprint: u64,
    #[prost(uint64, tag = "3")]
    lsn: u64,
}

#[derive(Clone, Message)]
struct StoredUser {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(message, repeated, tag = "2")]
    secrets: Vec<StoredSecret>,
    #[prost(message, repeated, tag = "3")]
    grants: Vec<StoredGrant>,
    #[prost(uint64, tag = "4")]
    created_lsn: u64,
    #[prost(uint64, tag = "5")]
    rotated_lsn: u64,
    #[prost(uint64, tag = "6")]
    granted_lsn: u64,
    #[prost(uint64, tag = "7")]
    revoked_lsn: u64,
    #[prost(uint64, tag = "8")]
    id_generation: u64,
}

#[derive(Clone, Message)]
struct StoredSecret {
    #[prost(bytes = "vec", tag = "1")]
    digest: Vec<u8>,
    #[prost(uint64, optional, tag = "2")]
    expiry_time_us: Option<u64>,
}

#[derive(Clone, Message)]
struct StoredGrant {
    /// The keyword.
    #[prost(string, tag = "1")]
    right: String,
    #[prost(string, optional, tag = "2")]
    table: Option<String>,
    #[prost(bytes = "vec", tag = "3")]
    prefix: Vec<u8>,
}

fn decode_array<const N: usize>(bytes: &[u8]) -> Result<[u8; N], FormatError> {
    bytes.try_into().map_err(FormatError::invalid)
}

impl From<&User> for StoredUser {
    fn from(user: &User) -> Self {
        let secrets = user.secrets.iter().map(|secret| StoredSecret {
            digest: secret.digest.into(),
            expiry_time_us: secret.expiry_time_us,
        });
        let grants = user.grants.iter().map(|grant| StoredGrant {
            right: grant.right.as_str().into(),
            table: grant.table.clone(),
            prefix: grant.prefix.clone(),
        });
        Self {
            name: user.name.clone(),
            secrets: secrets.collect(),
            grants: grants.collect(),
            created_lsn: user.created_lsn,
            rotated_lsn: user.rotated_lsn,
            granted_lsn: user.granted_lsn,
            revoked_lsn: user.revoked_lsn,
            id_generation: user.id_generation,
        }
    }
}

impl TryFrom<StoredUser> for User {
    type Error = FormatError;

    fn try_from(stored: StoredUser) -> Result<Self, FormatError> {
        let secrets = stored.secrets.into_iter().map(|secret| {
            Ok(Secret {
                digest: decode_array(&secret.digest)?,
                expiry_time_us: secret.expiry_time_us,
            })
        });
        let grants = stored.grants.into_iter().map(|grant| {
            Ok(Grant {
                right: Right::parse(grant.right.as_bytes()).map_err(FormatError::invalid)?,
                table: grant.table,
                prefix: grant.prefix,
            })
        });
        Ok(Self {
            name: stored.name,
            secrets: secrets.collect::<Result<_, FormatError>>()?,
            grants: grants.collect::<Result<_, FormatError>>()?,
            created_lsn: stored.created_lsn,
            rotated_lsn: stored.rotated_lsn,
            granted_lsn: stored.granted_lsn,
            revoked_lsn: stored.revoked_lsn,
            id_generation: stored.id_generation,
        })
    }
}

impl From<&UserChange> for StoredUserChange {
    fn from(change: &UserChange) -> Self {
        Self {
            user: (&change.user).into(),
            salt: change.salt.into(),
            command: (change.command).map(|(id_hash, fingerprint)| StoredCommand {
                id_hash,
                fingerprint,
                lsn: 0,
            }),
        }
    }
}

impl TryFrom<StoredUserChange> for UserChange {
    type Error = FormatError;

    fn try_from(stored: StoredUserChange) -> Result<Self, FormatError> {
        Ok(Self {
            user: stored.user.try_into()?,
            salt: decode_array(&stored.salt)?,
            command: (stored.command).map(|command| (command.id_hash, command.fingerprint)),
        })
    }
}

impl Users {
    /// Returns `None` if the database has never had a user.
    pub(crate) fn to_stored(&self) -> Option<StoredUsers> {
        let commands = self.commands.iter().map(|record| StoredCommand {
            id_hash: record.id_hash,
            fingerprint: record.fingerprint,
            lsn: record.lsn,
        });
        (self.version > 0).then(|| StoredUsers {
            users: self.iter_users().map(Into::into).collect(),
            version: self.version,
            last_drop_lsn: self.last_drop_lsn,
            salt: self.salt.into(),
            commands: commands.collect(),
        })
    }
}

impl TryFrom<StoredUsers> for Users {
    type Error = FormatError;

    fn try_from(stored: StoredUsers) -> Result<Self, FormatError> {
        let commands = stored.commands.into_iter().map(|command| CommandRecord {
            id_hash: command.id_hash,
            fingerprint: command.fingerprint,
            lsn: command.lsn,
        });
        let mut users = Self {
            version: stored.version,
            last_drop_lsn: stored.last_drop_lsn,
            salt: decode_array(&stored.salt)?,
            commands: commands.collect(),
            ..Self::default()
        };
        for user in stored.users {
            users.insert_user(user.try_into()?);
        }
        Ok(users)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    #[test]
    fn user_stored_without_id_generation_keeps_its_id_seed() {
        // The user "a", created at LSN 9 after a drop at LSN 8, and a salt of 16 bytes of 1.
        let bytes = [
            &b"\x0a\x07\x0a\x01a\x20\x09\x38\x08\x10\x09\x18\x08\x22\x10"[..],
            &[1; 16],
        ]
        .concat();
        let users = Users::try_from(StoredUsers::decode(&bytes[..]).unwrap()).unwrap();
        assert_eq!(users.by_name["a"].created_lsn, 9);
        let expected_seed = xxh3_64_with_seed(b"a", u64::from_le_bytes([1; 8])) | 1;
        assert_eq!(users.get_id_seed(Some(b"a")), expected_seed);
    }
}
