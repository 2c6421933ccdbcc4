//! Compresses each value by itself, with one symbol table per file.
//!
//! The codec is FSST, which replaces frequent substrings of up to 8 bytes with one-byte codes. Blocks
//! stay compressed in the caches, and a read decodes only the values that it returns.
//! `journal/table-compression.md` compares it with LZ4 and Zstandard.

use std::fmt;
use std::ops::Range;

use fsst::{Compressor, Decompressor, Symbol};
use waybill_entry::EntryValue;

use crate::block::PackedValue;

/// Entries are compressed in batches of this length, which is twice as fast as one by one. The first
/// batch of a file is the sample for its symbol table.
const BATCH_BYTES: usize = 32 << 10;
/// A file is compressed if that saves this fraction of the sample's keys and values.
const MIN_SAVING_DIVISOR: usize = 8;
/// Bounds the buffers of both directions, which must have room for the worst case.
const MAX_COMPRESSED_VALUE_BYTES: usize = 256 << 10;
const SYMBOL_COUNT: usize = 255;
const SYMBOL_BYTES: usize = size_of::<Symbol>();

/// The substring of each code.
pub struct SymbolTable {
    lengths: [u8; SYMBOL_COUNT],
    symbols: [Symbol; SYMBOL_COUNT],
}

impl SymbolTable {
    /// Returns `None` if there are no symbols, or if they are too many or too long.
    pub fn from_symbols(symbols: &[Vec<u8>]) -> Option<Box<Self>> {
        let mut table = Box::new(Self {
            lengths: [0; SYMBOL_COUNT],
            symbols: [Symbol::ZERO; SYMBOL_COUNT],
        });
        for (code, symbol) in symbols.iter().enumerate() {
            let mut padded = [0; SYMBOL_BYTES];
            padded.get_mut(..symbol.len())?.copy_from_slice(symbol);
            *table.symbols.get_mut(code)? = Symbol::from_slice(&padded);
            table.lengths[code] = symbol.len() as u8;
        }
        (!symbols.is_empty()).then_some(table)
    }

    /// Replaces the contents of `output` with the value that `codes` stand for.
    #[inline]
    pub fn decompress_value(&self, codes: &[u8], output: &mut Vec<u8>) {
        let decompressor = Decompressor::new(&self.symbols, &self.lengths);
        output.clear();
        output.reserve(decompressor.max_decompression_capacity(codes));
        let length = decompressor.decompress_into(codes, output.spare_capacity_mut());
        // SAFETY: `decompress_into` has initialized the first `length` bytes of the empty vector.
        unsafe { output.set_len(length) };
    }
}

impl fmt::Debug for SymbolTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("SymbolTable")).finish_non_exhaustive()
    }
}

#[derive(Default)]
enum Codec {
    #[default]
    Untrained,
    Trained(Box<Compressor>),
    /// The sample has not shrunk enough.
    Disabled,
}

/// An entry whose key and value are ranges of [`ValueCompressor::batch_bytes`].
struct BatchEntry {
    key: Range<usize>,
    version: u64,
    value: EntryValue<Range<usize>>,
}

/// Passes the entries of a file on in order, with each value compressed if that shortens it.
#[derive(Default)]
pub struct ValueCompressor {
    codec: Codec,
    batch: Vec<BatchEntry>,
    batch_bytes: Vec<u8>,
    /// The compressed values of `batch`, and the end of each.
    codes: Vec<u8>,
    code_ends: Vec<u64>,
}

impl ValueCompressor {
    /// Returns the length of the keys and values that have not been passed on.
    pub fn get_pending_length(&self) -> usize {
        self.batch_bytes.len()
    }

    /// Takes an entry, and calls `write_entry` for any number of entries up to this one.
    #[inline]
    pub fn add_entry<E>(
        &mut self,
        key: &[u8],
        version: u64,
        value: EntryValue<&[u8]>,
        mut write_entry: impl FnMut(&[u8], u64, PackedValue<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let value_length = value.into_bytes().map_or(0, <[u8]>::len);
        if matches!(self.codec, Codec::Disabled) || value_length > MAX_COMPRESSED_VALUE_BYTES {
            self.flush_batch(&mut write_entry)?;
            return write_entry(key, version, value.into());
        }
        let mut append_bytes = |bytes: &[u8]| {
            self.batch_bytes.extend_from_slice(bytes);
            self.batch_bytes.len() - bytes.len()..self.batch_bytes.len()
        };
        self.batch.push(BatchEntry {
            key: append_bytes(key),
            version,
            value: value.map(append_bytes),
        });
        if self.batch_bytes.len() >= BATCH_BYTES {
            self.flush_batch(write_entry)?;
        }
        Ok(())
    }

    /// Passes on the remaining entries, and returns the symbols of [`SymbolTable::from_symbols`].
    pub fn finish<E>(
        mut self,
        write_entry: impl FnMut(&[u8], u64, PackedValue<'_>) -> Result<(), E>,
    ) -> Result<Vec<Vec<u8>>, E> {
        self.flush_batch(write_entry)?;
        let Codec::Trained(compressor) = &self.codec else {
            return Ok(Vec::new());
        };
        let symbols = (compressor.symbol_table().iter()).zip(compressor.symbol_lengths());
        let symbols = symbols
            .take(compressor.n_symbols())
            .map(|(symbol, &length)| symbol.to_u64().to_le_bytes()[..length.into()].to_vec());
        Ok(symbols.collect())
    }

    #[inline]
    fn flush_batch<E>(
        &mut self,
        mut write_entry: impl FnMut(&[u8], u64, PackedValue<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.batch.is_empty() {
            return Ok(());
        }
        self.compress_batch();
        let mut code_start = 0;
        for (index, entry) in self.batch.drain(..).enumerate() {
            let mut packed = PackedValue::from(entry.value.map(|range| &self.batch_bytes[range]));
            if let Some(&code_end) = self.code_ends.get(index) {
                let codes = &self.codes[code_start..code_end as usize];
                code_start = code_end as usize;
                if codes.len() < packed.value.into_bytes().map_or(0, <[u8]>::len) {
                    (packed.value, packed.is_compressed) = (packed.value.map(|_| codes), true);
                }
            }
            write_entry(&self.batch_bytes[entry.key], entry.version, packed)?;
        }
        self.batch_bytes.clear();
        Ok(())
    }

    /// Fills `codes` and `code_ends`, or leaves `code_ends` empty if the batch stays uncompressed.
    fn compress_batch(&mut self) {
        let get_value = |entry: &BatchEntry| {
            &self.batch_bytes[entry.value.clone().into_bytes().unwrap_or_default()]
        };
        let values: Vec<&[u8]> = self.batch.iter().map(get_value).collect();
        let is_sample =
            matches!(self.codec, Codec::Untrained) && self.batch_bytes.len() >= BATCH_BYTES;
        if is_sample {
            self.codec = Codec::Trained(Box::new(Compressor::train(&values)));
        }
        self.codes.clear();
        self.code_ends.clear();
        if let Codec::Trained(compressor) = &self.codec {
            compressor.compress_bulk_into::<{ Compressor::DEFAULT_BULK_LANES }>(
                &values,
                &mut self.codes,
                &mut self.code_ends,
            );
        }
        let min_saving = self.batch_bytes.len() / MIN_SAVING_DIVISOR;
        let sum_lengths = || values.iter().map(|value| value.len()).sum::<usize>();
        if is_sample && self.codes.len() + min_saving > sum_lengths() {
            self.codec = Codec::Disabled;
            self.code_ends.clear();
        }
    }
}

impl fmt::Debug for ValueCompressor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("ValueCompressor")).finish_non_exhaustive()
    }
}
