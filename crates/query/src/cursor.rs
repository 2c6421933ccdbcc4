//! The cursor of a `FIND`: the last key that it has examined.
//!
//! A cursor is URL-safe Base64 of a version byte, a checksum and that key. It refers to no state, so
//! any node continues it. It can only narrow the range of a query, so a forged one reveals nothing.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use waybill_protocol::limits::MAX_KEY_BYTES;
use waybill_protocol::{Error, Quoted};
use waybill_store::TableId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const VERSION: u8 = 1;

/// The sequence of keys within which a cursor is a position.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyOrder {
    /// The table or the index that holds the keys.
    pub source: TableId,
    pub is_reverse: bool,
}

impl KeyOrder {
    fn encode_header(self, key: &[u8]) -> [u8; 6] {
        let seed = u64::from(self.source) << 1 | u64::from(self.is_reverse);
        let mut header = [VERSION; 6];
        header[1..].copy_from_slice(&xxh3_64_with_seed(key, seed).to_le_bytes()[..5]);
        header
    }

    pub fn encode_cursor(self, key: &[u8]) -> String {
        BASE64_URL_SAFE_NO_PAD.encode([&self.encode_header(key), key].concat())
    }

    /// Returns the key of `cursor`.
    pub fn decode_cursor(self, cursor: &[u8]) -> Result<Vec<u8>, Error> {
        let bytes = (cursor.len() <= 2 * MAX_KEY_BYTES)
            .then(|| BASE64_URL_SAFE_NO_PAD.decode(cursor).ok())
            .flatten();
        match bytes.as_deref().and_then(<[u8]>::split_first_chunk) {
            Some((header, key)) if *header == self.encode_header(key) => Ok(key.to_vec()),
            _ => Err(Error::invalid(format_args!(
                "CURSOR {} was not returned by a FIND with this table, index and direction",
                Quoted(cursor)
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn cursor_is_valid_only_whole_and_in_its_own_order(source: u16, is_reverse: bool, key: Vec<u8>) {
            let order = KeyOrder { source: source.into(), is_reverse };
            let cursor = order.encode_cursor(&key).into_bytes();
            prop_assert_eq!(order.decode_cursor(&cursor), Ok(key));
            for length in 0..cursor.len() {
                prop_assert!(order.decode_cursor(&cursor[..length]).is_err());
            }
            let other_source = KeyOrder { source: order.source + 1, ..order };
            for other in [other_source, KeyOrder { is_reverse: !is_reverse, ..order }] {
                prop_assert!(other.decode_cursor(&cursor).is_err());
            }
        }
    }
}
