//! The grammar of the commands that manage users, and the meaning of a grant.

use std::fmt;
use std::time::Duration;

use strum::VariantArray;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::limits::{MAX_GRANT_PREFIX_BYTES, MAX_USER_NAME_BYTES};
use crate::{Arguments, ColumnType, Error, KeyRange, Quoted};

/// The table in which `waybill import` records each imported file. A user that may write any table
/// may create it, and may read and insert the keys that start with its `USER.WHOAMI RECEIPTPREFIX`.
pub const RECEIPT_TABLE: &str = "waybill_imports";
/// The columns of [`RECEIPT_TABLE`].
pub const RECEIPT_COLUMNS: [(&str, ColumnType); 4] = [
    ("file", ColumnType::Text),
    ("row_count", ColumnType::Int),
    ("unix_time", ColumnType::Int),
    ("rows_hash", ColumnType::Int),
];

/// The roles, the name that stock clients send without one, and the options that precede a name.
const RESERVED_NAMES: [&str; 6] = ["admin", "write", "read", "default", "after", "version"];

/// What a user may do. `Write` includes `Insert`, and `Manage` includes both. None includes `Read`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub enum Right {
    /// Reading rows, also through a condition.
    Read,
    /// Creating rows.
    Insert,
    /// Changing and deleting rows.
    Write,
    /// Range deletes, expiry and schema changes.
    Manage,
}

impl Right {
    /// Returns the keyword.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Read => "READ",
            Self::Insert => "INSERT",
            Self::Write => "WRITE",
            Self::Manage => "MANAGE",
        }
    }

    /// Returns the right with `keyword`, in any case.
    pub fn parse(keyword: &[u8]) -> Result<Self, Error> {
        let is_match = |right: &Self| keyword.eq_ignore_ascii_case(right.as_str().as_bytes());
        (Self::VARIANTS.iter().copied().find(is_match)).ok_or_else(|| {
            Error::invalid(format_args!(
                "expected READ, INSERT, WRITE or MANAGE, got {}",
                Quoted(keyword)
            ))
        })
    }

    /// Returns whether this right allows all that `other` does.
    #[inline]
    pub fn includes(self, other: Self) -> bool {
        self == other || (other != Self::Read && self > other)
    }
}

/// A right on some rows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Grant {
    /// The name of a table, which need not exist, or `None` for all tables.
    pub table: Option<String>,
    /// The start of the keys. It is empty for all keys.
    pub prefix: Vec<u8>,
    /// The right.
    pub right: Right,
}

impl Grant {
    /// Returns whether the grant applies to any row of `table`.
    #[inline]
    pub fn has_table(&self, table: &[u8]) -> bool {
        (self.table.as_ref()).is_none_or(|name| name.as_bytes() == table)
    }

    /// Returns whether `key` starts with the prefix.
    #[inline]
    pub fn has_key(&self, key: &[u8]) -> bool {
        // `memcmp` takes over 100 ns on the dangling pointer of an empty slice.
        self.prefix.is_empty() || key.starts_with(&self.prefix)
    }

    /// Returns whether every key in `range` starts with the prefix.
    #[inline]
    pub fn has_range(&self, range: &KeyRange<'_>) -> bool {
        if self.prefix.is_empty() || range.is_empty() {
            return true;
        }
        let upper = range.upper.as_deref();
        self.has_key(&range.lower)
            && (upper.is_some_and(|upper| self.has_key(upper)) || {
                let mut keys = KeyRange::default();
                keys.restrict_to_prefix(self.prefix[..].into());
                keys.upper.is_none() || keys.upper.as_deref() == upper
            })
    }

    /// Returns whether the grant applies to all rows of `other`, whatever their rights.
    pub fn has_rows_of(&self, other: &Self) -> bool {
        (self.table.is_none() || self.table == other.table) && self.has_key(&other.prefix)
    }
}

/// Displays the arguments of `USER.GRANT` after the name.
impl fmt::Display for Grant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let right = self.right.as_str();
        match (&self.table, &self.prefix[..]) {
            (None, _) => write!(formatter, "{right} on all tables"),
            (Some(table), []) => write!(formatter, "{right} {table}"),
            (Some(table), prefix) => write!(formatter, "{right} {table} PREFIX {}", Quoted(prefix)),
        }
    }
}

/// A command that changes one user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UserCommand {
    /// The commit id, or `None` for `-`.
    pub id: Option<Vec<u8>>,
    /// The argument of `AFTER`, or `u64::MAX`.
    pub after_lsn: u64,
    /// The argument of `VERSION`, or else `after_lsn`. The command must not undo one with a higher LSN.
    pub max_version: u64,
    /// Recognizes a resend. It covers the name of the command and what follows its options.
    pub fingerprint: u64,
    /// The name of the user.
    pub name: String,
    /// The change.
    pub action: UserAction,
}

/// What a [`UserCommand`] does.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants mirror the command reference")]
pub enum UserAction {
    Create,
    Rotate { grace_period: Duration },
    Grant(Grant),
    Revoke(Grant),
    Drop,
}

impl Arguments<'_> {
    /// Takes a command of the kind `ChangeUser`, from its name on.
    pub(crate) fn take_user_command(&mut self) -> Result<UserCommand, Error> {
        let keyword = self.take_keyword("command")?;
        let id = self.take_commit_id()?.map(Vec::from);
        let after_lsn = self.take_lsn_option("AFTER", 1)?;
        let version = self.take_lsn_option("VERSION", 1)?;
        let fingerprint = xxh3_64_with_seed(keyword.as_bytes(), self.get_fingerprint());
        let name = self.take_user_name()?;
        let action = match keyword.as_bytes() {
            b"USER.CREATE" => UserAction::Create,
            b"USER.ROTATE" => UserAction::Rotate {
                grace_period: match self.take_if_keyword("GRACE") {
                    true => self.take_duration("GRACE")?,
                    false => Duration::ZERO,
                },
            },
            b"USER.GRANT" => UserAction::Grant(self.take_grant()?),
            b"USER.REVOKE" => UserAction::Revoke(self.take_grant()?),
            b"USER.DROP" => UserAction::Drop,
            _ => unreachable!("the command is classified"),
        };
        Ok(UserCommand {
            id,
            after_lsn,
            max_version: if version == u64::MAX {
                after_lsn
            } else {
                version
            },
            fingerprint,
            name,
            action,
        })
    }

    fn take_user_name(&mut self) -> Result<String, Error> {
        let name = self.take_bytes("name; a USER command takes an id, or -, before it")?;
        let is_allowed = |byte: &u8| byte.is_ascii_alphanumeric() || b"._-@".contains(byte);
        if name.len() > MAX_USER_NAME_BYTES
            || !name.first().is_some_and(u8::is_ascii_alphanumeric)
            || !name.iter().all(is_allowed)
        {
            return Err(Error::invalid(format_args!(
                "user name {} must be 1 to {MAX_USER_NAME_BYTES} ASCII letters, digits and characters \
                 of ._-@, and start with a letter or a digit",
                Quoted(name)
            )));
        }
        if (RESERVED_NAMES.iter()).any(|reserved| name.eq_ignore_ascii_case(reserved.as_bytes())) {
            return Err(Error::invalid(format_args!(
                "user name {} is reserved; a USER command takes an id, or -, before the name",
                Quoted(name)
            )));
        }
        Ok(String::from_utf8_lossy(name).into())
    }

    fn take_grant(&mut self) -> Result<Grant, Error> {
        let right = Right::parse(self.take_bytes("right")?)?;
        let table = (!self.is_empty())
            .then(|| self.take_name("table"))
            .transpose()?;
        if table.as_deref() == Some("*") {
            return Err(Error::invalid(
                "table \"*\" is no pattern; omit the table to name all tables",
            ));
        }
        let mut prefix = &[][..];
        if self.take_if_keyword("PREFIX") {
            prefix = self.take_bytes("PREFIX")?;
            // An unset variable in a script must not grant the whole table.
            if !(1..=MAX_GRANT_PREFIX_BYTES).contains(&prefix.len()) {
                return Err(Error::invalid(format_args!(
                    "PREFIX has {} bytes, expected 1 to {MAX_GRANT_PREFIX_BYTES}",
                    prefix.len()
                )));
            }
        }
        Ok(Grant {
            table,
            prefix: prefix.into(),
            right,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const BYTES: [u8; 5] = [0, 1, 2, 254, 255];

    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        vec(select(&[0, 1, 254, 255][..]), 0..3)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn grant_has_a_range_exactly_if_it_has_each_of_its_keys(
            prefix in generate_key(),
            lower in generate_key(),
            upper in prop::option::of(generate_key()),
        ) {
            let range = KeyRange { lower: lower.into(), upper: upper.map(Into::into) };
            let grant = Grant { table: None, prefix, right: Right::Read };
            let mut keys = vec![vec![]];
            for index in 0..31 {
                keys.extend(BYTES.map(|byte| [&keys[index][..], &[byte]].concat()));
            }
            keys.retain(|key| range.contains_key(key));
            prop_assert_eq!(grant.has_range(&range), keys.iter().all(|key| grant.has_key(key)));
        }
    }
}
