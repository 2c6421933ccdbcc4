//! Compresses each value by itself, with one symbol table per file.
//!
//! The codec is FSST, which replaces frequent substrings of up to 8 bytes with one-byte codes. Blocks
//! stay compressed in the caches, and a read decodes only the values that it returns.
//! A file keeps the symbols of earlier ones while they suit it, so that merges can copy the codes.
//! `journal/table-compression.md` compares it with LZ4 and Zstandard.

use std::fmt;
use std::ops::Range;

use fsst::{Compressor, CompressorBuilder, Decompressor, ESCAPE_CODE, Symbol};
use waybill_entry::EntryValue;
use xxhash_rust::xxh3::xxh3_128;

use crate::block::PackedValue;

/// Entries are compressed in batches of this length, which is twice as fast as one by one. The first
/// batch of a file is the sample for its symbol table.
const BATCH_BYTES: usize = 32 << 10;
/// A file is compressed if that saves this fraction of the sample's keys and values. Values that
/// shrink less have the most codes, and so take the most time.
const MIN_SAVING_DIVISOR: usize = 5;
/// New symbols replace the suggested ones if they save this fraction of the codes of their own sample.
const MIN_RETRAINING_GAIN_DIVISOR: usize = 12;
/// Bounds the buffers of both directions, which must have room for the worst case.
const MAX_COMPRESSED_VALUE_BYTES: usize = 256 << 10;
const SYMBOL_COUNT: usize = 255;
const SYMBOL_BYTES: usize = size_of::<Symbol>();

/// A compressed value in a file.
#[derive(Clone, Copy, Debug)]
pub struct Codes<'a> {
    symbol_table_id: u128,
    bytes: &'a [u8],
}

/// The substring of each code.
#[derive(Clone, PartialEq, Eq)]
pub struct SymbolTable {
    /// A hash of the symbols.
    id: u128,
    lengths: [u8; SYMBOL_COUNT],
    symbols: [Symbol; SYMBOL_COUNT],
}

impl SymbolTable {
    /// Returns `None` if there are no symbols, or if they are too many or too long.
    pub(crate) fn from_symbols(symbols: &[Vec<u8>]) -> Option<Box<Self>> {
        let mut table = Box::new(Self {
            id: compute_id(symbols),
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

    /// Marks `bytes` as codes of this table.
    #[inline]
    pub(crate) fn create_codes<'a>(&self, bytes: &'a [u8]) -> Codes<'a> {
        Codes {
            symbol_table_id: self.id,
            bytes,
        }
    }

    /// Returns `None` unless the symbols have the order and the distinct hashes that training gives.
    fn create_compressor(&self) -> Option<Compressor> {
        let count = self
            .lengths
            .iter()
            .take_while(|&&length| length > 0)
            .count();
        let (symbols, lengths) = (&self.symbols[..count], &self.lengths[..count]);
        let mut builder = CompressorBuilder::new();
        let is_valid = lengths.is_sorted_by_key(|&length| (length == 1, length))
            && (symbols.iter().zip(lengths)).all(|(&symbol, &length)| {
                symbol.len() == usize::from(length) && builder.insert(symbol, length.into())
            });
        is_valid.then(|| Compressor::rebuild_from(symbols, lengths))
    }

    /// Replaces the contents of `output` with the value that `codes` stand for.
    #[inline]
    pub(crate) fn decompress_value(&self, codes: &[u8], output: &mut Vec<u8>) {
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

/// Returns whether `codes` are within the length limit, and a byte follows their last escape.
#[inline]
pub fn are_codes_valid(codes: &[u8]) -> bool {
    let final_escapes = codes.iter().rev().take_while(|&&code| code == ESCAPE_CODE);
    codes.len() <= MAX_COMPRESSED_VALUE_BYTES && final_escapes.count().is_multiple_of(2)
}

fn list_symbols(compressor: &Compressor) -> Vec<Vec<u8>> {
    let symbols = (compressor.symbol_table().iter()).zip(compressor.symbol_lengths());
    let symbols = symbols
        .take(compressor.n_symbols())
        .map(|(symbol, &length)| symbol.to_u64().to_le_bytes()[..length.into()].to_vec());
    symbols.collect()
}

fn compute_id(symbols: &[Vec<u8>]) -> u128 {
    xxh3_128(&postcard::to_stdvec(symbols).expect("symbols are serializable"))
}

#[derive(Default)]
enum Codec {
    #[default]
    Untrained,
    /// With the id of its [`SymbolTable`].
    Trained(Box<Compressor>, u128),
    /// The sample has not shrunk enough.
    Disabled,
}

/// An entry whose key and value are ranges of [`ValueCompressor::batch_bytes`].
struct BatchEntry {
    key: Range<usize>,
    version: u64,
    value: EntryValue<Range<usize>>,
    is_compressed: bool,
}

/// Passes the entries of a file on in order, with each value compressed if that shortens it.
#[derive(Default)]
pub struct ValueCompressor {
    pub suggested_symbols: Option<Box<SymbolTable>>,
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

    /// Takes an entry, and calls `write_entry` for any number of entries up to this one. `codes`
    /// stand for `value`.
    #[inline]
    pub fn add_entry<E>(
        &mut self,
        key: &[u8],
        version: u64,
        value: EntryValue<&[u8]>,
        codes: Option<Codes<'_>>,
        mut write_entry: impl FnMut(&[u8], u64, PackedValue<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let value_length = value.into_bytes().map_or(0, <[u8]>::len);
        let codes = codes.filter(
            |codes| matches!(self.codec, Codec::Trained(_, id) if id == codes.symbol_table_id),
        );
        let packed = PackedValue {
            value: value.map(|bytes| codes.map_or(bytes, |codes| codes.bytes)),
            is_compressed: codes.is_some(),
        };
        if matches!(self.codec, Codec::Disabled)
            || value_length > MAX_COMPRESSED_VALUE_BYTES
            || (packed.is_compressed && self.batch.is_empty())
        {
            self.flush_batch(&mut write_entry)?;
            return write_entry(key, version, packed);
        }
        let mut append_bytes = |bytes: &[u8]| {
            self.batch_bytes.extend_from_slice(bytes);
            self.batch_bytes.len() - bytes.len()..self.batch_bytes.len()
        };
        self.batch.push(BatchEntry {
            key: append_bytes(key),
            version,
            value: packed.value.map(append_bytes),
            is_compressed: packed.is_compressed,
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
        Ok(match &self.codec {
            Codec::Trained(compressor, _) => list_symbols(compressor),
            Codec::Untrained | Codec::Disabled => Vec::new(),
        })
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
            let mut packed = PackedValue {
                value: entry.value.map(|range| &self.batch_bytes[range]),
                is_compressed: entry.is_compressed,
            };
            if let Some(&code_end) = self.code_ends.get(index) {
                let codes = &self.codes[code_start..code_end as usize];
                code_start = code_end as usize;
                if !packed.is_compressed
                    && codes.len() < packed.value.into_bytes().map_or(0, <[u8]>::len)
                {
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
        let get_plain_value = |entry: &BatchEntry| {
            let range = (entry.value.clone().into_bytes()).filter(|_| !entry.is_compressed);
            &self.batch_bytes[range.unwrap_or_default()]
        };
        let values: Vec<&[u8]> = self.batch.iter().map(get_plain_value).collect();
        let mut compress_values = |compressor: &Compressor| {
            self.codes.clear();
            self.code_ends.clear();
            compressor.compress_bulk_into::<{ Compressor::DEFAULT_BULK_LANES }>(
                &values,
                &mut self.codes,
                &mut self.code_ends,
            );
            self.codes.len()
        };
        if matches!(self.codec, Codec::Untrained) && self.batch_bytes.len() >= BATCH_BYTES {
            let value_bytes: usize = values.iter().map(|value| value.len()).sum();
            let trained = Compressor::train(&values);
            let code_bytes = compress_values(&trained);
            self.codec = Codec::Disabled;
            if code_bytes + self.batch_bytes.len() / MIN_SAVING_DIVISOR <= value_bytes {
                let max_code_bytes = code_bytes + code_bytes / MIN_RETRAINING_GAIN_DIVISOR;
                let compressor = (self.suggested_symbols.take())
                    .and_then(|symbols| symbols.create_compressor())
                    .filter(|suggested| compress_values(suggested) <= max_code_bytes)
                    .unwrap_or(trained);
                let id = compute_id(&list_symbols(&compressor));
                self.codec = Codec::Trained(Box::new(compressor), id);
            }
        }
        match &self.codec {
            Codec::Trained(compressor, _) => _ = compress_values(compressor),
            Codec::Untrained | Codec::Disabled => self.code_ends.clear(),
        }
    }
}

impl fmt::Debug for ValueCompressor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("ValueCompressor")).finish_non_exhaustive()
    }
}
