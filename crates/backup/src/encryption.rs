//! Authenticated encryption of the objects of a repository.
//!
//! An object is a sequence of blocks of 64 KiB, of which the last can be shorter:
//!
//! ```text
//! "WBCRYPT1" | key id (8 bytes) | random nonce (12) | AES-256-GCM ciphertext | tag (16)
//! ```
//!
//! Each object has a key of its own, derived from its path with HKDF-SHA256. The associated data are
//! the first 16 bytes, the index of the block, and whether it is the last. So no block can be changed,
//! moved or cut off, and any range can be read by itself.
//!
//! The magic is the salt of the derivation, and the path its info. In the associated data, the index
//! has 8 little-endian bytes, and a final byte is 1 for the last block and otherwise 0.

use std::fmt;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use object_store::path::Path as ObjectPath;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use ring::hmac;
use ring::rand::SystemRandom;

const MAGIC: [u8; 8] = *b"WBCRYPT1";
const PREAMBLE_BYTES: usize = 16;
const HEADER_BYTES: usize = PREAMBLE_BYTES + NONCE_LEN;
pub const BLOCK_BYTES: u64 = 64 << 10;
const OVERHEAD_BYTES: u64 = (HEADER_BYTES + MAX_TAG_LEN) as u64;
/// The plain text of one block.
const PAYLOAD_BYTES: u64 = BLOCK_BYTES - OVERHEAD_BYTES;

/// The key, or the lack of one, does not fit the repository.
#[derive(Debug, thiserror::Error)]
#[error("the repository {0}")]
pub struct KeyMismatch(&'static str);

/// The key of a repository. The `Debug` output omits it.
#[derive(Clone)]
pub struct EncryptionKey {
    secret: Prk,
    /// The magic number and the key id.
    preamble: [u8; PREAMBLE_BYTES],
}

impl fmt::Debug for EncryptionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("EncryptionKey(..)")
    }
}

impl EncryptionKey {
    /// Reads 64 hexadecimal digits from `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let describe_file = || format!("cannot use --encryption-key-file {}", path.display());
        let contents = std::fs::read(path).with_context(describe_file)?;
        let digits = contents.strip_prefix("\u{feff}".as_bytes());
        let bytes = hex::FromHex::from_hex(digits.unwrap_or(&contents).trim_ascii()).ok();
        (bytes.map(Self::new))
            .context("expected 64 hexadecimal digits, as from `openssl rand -hex 32`")
            .with_context(describe_file)
    }

    fn new(bytes: [u8; 32]) -> Self {
        let id = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &bytes), b"key id");
        let preamble = [&MAGIC, &id.as_ref()[..PREAMBLE_BYTES - MAGIC.len()]].concat();
        Self {
            secret: Salt::new(HKDF_SHA256, &MAGIC).extract(&bytes),
            preamble: preamble.try_into().expect("both parts have fixed lengths"),
        }
    }

    /// Encrypts the bytes at `offset` of an object with `object_length` bytes of plain text. They must
    /// be whole blocks.
    pub(crate) fn encrypt_blocks(
        &self,
        path: &ObjectPath,
        plain_text: &[u8],
        offset: u64,
        object_length: u64,
    ) -> Vec<u8> {
        let (key, random) = (self.derive_object_key(path), SystemRandom::new());
        let block_count = object_length.div_ceil(PAYLOAD_BYTES);
        let mut output = Vec::with_capacity(get_stored_length(plain_text.len() as u64) as usize);
        for (payload, index) in
            (plain_text.chunks(PAYLOAD_BYTES as usize)).zip(offset / PAYLOAD_BYTES..)
        {
            let nonce = ring::rand::generate::<[u8; NONCE_LEN]>(&random);
            let nonce = nonce.expect("the kernel provides random bytes").expose();
            output.extend(self.preamble.iter().chain(&nonce));
            let start = output.len();
            output.extend_from_slice(payload);
            let data = build_associated_data(&self.preamble, index, block_count);
            let nonce = Nonce::assume_unique_for_key(nonce);
            let tag = key.seal_in_place_separate_tag(nonce, data, &mut output[start..]);
            output.extend_from_slice(tag.expect("a block is short enough").as_ref());
        }
        output
    }

    /// Reverses [`Self::encrypt_blocks`], with the offset and the length of the stored object. Returns
    /// `None` unless all blocks are authentic.
    pub(crate) fn decrypt_blocks(
        &self,
        path: &ObjectPath,
        blocks: &[u8],
        stored_offset: u64,
        stored_length: u64,
    ) -> Option<Vec<u8>> {
        let (key, block_count) = (
            self.derive_object_key(path),
            stored_length.div_ceil(BLOCK_BYTES),
        );
        let mut output = Vec::with_capacity(blocks.len());
        for (block, index) in
            (blocks.chunks(BLOCK_BYTES as usize)).zip(stored_offset / BLOCK_BYTES..)
        {
            let (preamble, rest) = block.split_first_chunk()?;
            let (nonce, cipher_text) = rest.split_first_chunk()?;
            let start = output.len();
            output.extend_from_slice(cipher_text);
            let data = build_associated_data(preamble, index, block_count);
            let nonce = Nonce::assume_unique_for_key(*nonce);
            let length = (key.open_in_place(nonce, data, &mut output[start..]).ok()?).len();
            output.truncate(start + length);
        }
        Some(output)
    }

    fn derive_object_key(&self, path: &ObjectPath) -> LessSafeKey {
        let info = [path.as_ref().as_bytes()];
        let bytes = self.secret.expand(&info, &AES_256_GCM);
        LessSafeKey::new(UnboundKey::from(bytes.expect("a key is short enough")))
    }
}

fn build_associated_data(
    preamble: &[u8; PREAMBLE_BYTES],
    index: u64,
    block_count: u64,
) -> Aad<Vec<u8>> {
    let is_last = u8::from(index + 1 == block_count);
    Aad::from([preamble, &index.to_le_bytes()[..], &[is_last]].concat())
}

/// Fails if the start of the stored object `bytes` shows another key than `key`, or the lack of one.
pub(crate) fn check_key(
    key: Option<&EncryptionKey>,
    bytes: &[u8],
    plain_magic: &[u8],
) -> Result<(), KeyMismatch> {
    match (
        key,
        bytes.first_chunk().filter(|_| bytes.starts_with(&MAGIC)),
    ) {
        (None, Some(_)) => Err(KeyMismatch("is encrypted; pass --encryption-key-file")),
        (Some(key), Some(preamble)) if *preamble != key.preamble => Err(KeyMismatch(
            "is encrypted with another key than that of --encryption-key-file",
        )),
        (Some(_), None) if bytes.starts_with(plain_magic) => Err(KeyMismatch(
            "is not encrypted; omit --encryption-key-file, or back up into a new repository",
        )),
        _ => Ok(()),
    }
}

/// Returns the length of an encrypted object with `plain_length` bytes of plain text.
pub(crate) fn get_stored_length(plain_length: u64) -> u64 {
    plain_length.saturating_add(plain_length.div_ceil(PAYLOAD_BYTES) * OVERHEAD_BYTES)
}

/// Returns the most plain text of whole blocks that fits into `stored_length` bytes.
pub(crate) fn get_block_capacity(stored_length: u64) -> u64 {
    stored_length / BLOCK_BYTES * PAYLOAD_BYTES
}

/// Returns the stored blocks that hold `plain_range`, and where it starts in their plain text.
pub(crate) fn find_blocks(plain_range: &Range<u64>) -> (Range<u64>, usize) {
    let indexes = plain_range.start / PAYLOAD_BYTES..plain_range.end.div_ceil(PAYLOAD_BYTES);
    let offset = (plain_range.start % PAYLOAD_BYTES) as usize;
    (
        indexes.start * BLOCK_BYTES..indexes.end * BLOCK_BYTES,
        offset,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: usize = BLOCK_BYTES as usize;

    fn decrypt(key: &EncryptionKey, path: &str, bytes: &[u8]) -> Option<Vec<u8>> {
        key.decrypt_blocks(&path.into(), bytes, 0, bytes.len() as u64)
    }

    #[test]
    fn objects_of_any_length_and_in_any_parts_decrypt() {
        let key = EncryptionKey::new([1; 32]);
        for length in [
            1,
            PAYLOAD_BYTES - 1,
            PAYLOAD_BYTES,
            PAYLOAD_BYTES + 1,
            3 * PAYLOAD_BYTES,
        ] {
            let plain_text = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let parts = (plain_text.chunks(PAYLOAD_BYTES as usize)).zip(0..);
            let blocks = parts.flat_map(|(part, index)| {
                key.encrypt_blocks(&"a".into(), part, index * PAYLOAD_BYTES, length)
            });
            let bytes = Vec::from_iter(blocks);
            assert_eq!(bytes.len() as u64, get_stored_length(length));
            assert_eq!(decrypt(&key, "a", &bytes), Some(plain_text));
        }
    }

    #[test]
    fn changed_moved_or_cut_blocks_are_refused() {
        let (key, length) = (EncryptionKey::new([1; 32]), 3 * PAYLOAD_BYTES);
        let encrypt = || key.encrypt_blocks(&"a".into(), &vec![0; length as usize], 0, length);
        let bytes = encrypt();
        assert_ne!(bytes[HEADER_BYTES..BLOCK], encrypt()[HEADER_BYTES..BLOCK]);
        assert_eq!(decrypt(&key, "b", &bytes), None);
        assert_eq!(decrypt(&EncryptionKey::new([2; 32]), "a", &bytes), None);
        let swapped = [
            &bytes[BLOCK..2 * BLOCK],
            &bytes[..BLOCK],
            &bytes[2 * BLOCK..],
        ]
        .concat();
        assert_eq!(decrypt(&key, "a", &swapped), None);
        for length in (1..60).chain([BLOCK, BLOCK + 1, 2 * BLOCK, 3 * BLOCK - 1]) {
            assert_eq!(decrypt(&key, "a", &bytes[..length]), None, "{length}");
        }
        for offset in (0..40).chain(BLOCK - 20..BLOCK + 40) {
            let mut changed = bytes.clone();
            changed[offset] ^= 1;
            assert_eq!(decrypt(&key, "a", &changed), None, "{offset}");
        }
    }
}
