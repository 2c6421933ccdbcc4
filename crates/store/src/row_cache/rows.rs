//! The encoding of the rows of an entry. Each is relative to the previous one.
//!
//! ```text
//! value_length: 14 bits | suffix_length: 14 bits | version_length: 4 bits | shared_length: u8
//! | version: [u8; version_length] | suffix | value
//! ```
//!
//! After the name of its entry, a key has `shared_length` bytes of the previous key, and then `suffix`.
//! `version` has the low bytes of the XOR of both versions.

use std::ops::ControlFlow;

use smallvec::SmallVec;
use waybill_sstable::get_common_length;

const LENGTH_BITS: u32 = 14;
const HEADER_BYTES: usize = 5;
/// A write copies its entry, so longer ones are not cached.
pub const MAX_ENTRY_BYTES: usize = 1 << LENGTH_BITS;

type KeyBuffer = SmallVec<[u8; 128]>;

#[derive(Clone, Copy)]
pub struct EncodedRow<'a> {
    shared_length: usize,
    suffix: &'a [u8],
    pub version: u64,
    pub value: &'a [u8],
}

#[inline]
pub fn iter_rows(mut bytes: &[u8]) -> impl Iterator<Item = EncodedRow<'_>> {
    let mut version = 0;
    std::iter::from_fn(move || {
        let (&[lengths @ .., shared_length], rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let lengths = u32::from_le_bytes(lengths) as usize;
        let (difference, rest) = rest.split_at(lengths >> (2 * LENGTH_BITS));
        let (suffix, rest) = rest.split_at((lengths >> LENGTH_BITS) % MAX_ENTRY_BYTES);
        let value;
        (value, bytes) = rest.split_at(lengths % MAX_ENTRY_BYTES);
        version ^= (difference.iter()).rfold(0, |bits, &byte| bits << 8 | u64::from(byte));
        Some(EncodedRow {
            shared_length: shared_length.into(),
            suffix,
            version,
            value,
        })
    })
}

/// Calls `visit` with the key, which starts with `name`, the version and the value of each row.
#[inline]
pub fn visit_rows<B>(
    name: &[u8],
    bytes: &[u8],
    mut visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<B>,
) -> ControlFlow<B> {
    let mut key = KeyBuffer::from_slice(name);
    iter_rows(bytes).try_for_each(|row| {
        replace_end(&mut key, name.len() + row.shared_length, row.suffix);
        visit(&key, row.version, row.value)
    })
}

#[inline]
fn replace_end(key: &mut KeyBuffer, start: usize, end: &[u8]) {
    key.resize(start + end.len(), 0);
    key[start..].copy_from_slice(end);
}

#[derive(Default)]
pub struct RowEncoder {
    pub bytes: Vec<u8>,
    previous_key: KeyBuffer,
    previous_version: u64,
}

impl RowEncoder {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.previous_key.clear();
        self.previous_version = 0;
    }

    /// `key` lacks the name of the entry. It and `value` must be shorter than [`MAX_ENTRY_BYTES`].
    #[inline]
    pub fn add_row(&mut self, key: &[u8], version: u64, value: &[u8]) {
        let shared_length = get_common_length(key, &self.previous_key).min(u8::MAX.into());
        let suffix = &key[shared_length..];
        let difference = version ^ self.previous_version;
        let version_length = size_of::<u64>() - difference.leading_zeros() as usize / 8;
        let lengths = value.len() | (suffix.len() | version_length << LENGTH_BITS) << LENGTH_BITS;
        let header = (lengths | shared_length << 32) as u128 | u128::from(difference) << 40;
        let end = self.bytes.len() + HEADER_BYTES + version_length;
        self.bytes.extend_from_slice(&header.to_le_bytes());
        self.bytes.truncate(end);
        self.bytes.extend_from_slice(suffix);
        self.bytes.extend_from_slice(value);
        replace_end(&mut self.previous_key, shared_length, suffix);
        self.previous_version = version;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_with_extreme_lengths_and_versions_are_decoded() {
        let create_key = |length, last_byte| [vec![b'k'; length], vec![last_byte]].concat();
        let rows = [
            (Vec::new(), 0, Vec::new()),
            (create_key(300, 1), u64::MAX, vec![1; MAX_ENTRY_BYTES - 1]),
            (create_key(300, 2), u64::MAX, Vec::new()),
            (create_key(MAX_ENTRY_BYTES - 2, 3), 1 << 40, vec![2]),
            (create_key(1, 4), 255, vec![3; 100]),
        ];
        let mut encoder = RowEncoder::default();
        for (key, version, value) in &rows {
            encoder.add_row(key, *version, value);
        }
        let mut decoded = Vec::new();
        let _ = visit_rows::<()>(b"name", &encoder.bytes, |key, version, value| {
            let key = key.strip_prefix(b"name").unwrap();
            decoded.push((key.to_vec(), version, value.to_vec()));
            ControlFlow::Continue(())
        });
        assert_eq!(decoded, rows);
    }
}
