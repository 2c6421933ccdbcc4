//! The part of a key by which filters exclude files from a scan.

use serde::{Deserialize, Serialize};

/// Defines the prefix of the keys of one table. It affects speed, never a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyPrefix {
    /// The bytes through the first `/`, inclusive.
    Delimiter,
    /// The first `n` bytes.
    Fixed(u16),
    /// No prefix, for tables that only serve point lookups.
    None,
}

impl KeyPrefix {
    /// Returns the prefix of `key`, or `None` if the key ends before its prefix is complete.
    #[inline]
    pub fn get_complete_prefix(self, key: &[u8]) -> Option<&[u8]> {
        match self {
            Self::Delimiter => memchr::memchr(b'/', key).map(|index| &key[..=index]),
            Self::Fixed(length) => key.get(..usize::from(length)),
            Self::None => None,
        }
    }

    /// Returns the complete prefix that every key in `lower..upper_exclusive` has, if there is one.
    pub fn get_scan_prefix<'a>(
        self,
        lower: &'a [u8],
        upper_exclusive: Option<&[u8]>,
    ) -> Option<&'a [u8]> {
        let prefix = self.get_complete_prefix(lower)?;
        // The first key after all keys with `prefix` is `prefix[..index]`, `prefix[index] + 1`.
        let Some(index) = prefix.iter().rposition(|&byte| byte != u8::MAX) else {
            return Some(prefix);
        };
        let upper = upper_exclusive?;
        let is_successor = upper.split_last() == Some((&(prefix[index] + 1), &prefix[..index]));
        (is_successor || upper.starts_with(prefix)).then_some(prefix)
    }
}
