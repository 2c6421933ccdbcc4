//! CSV records with their line numbers and a check of their quotes.
//!
//! The `csv` crate accepts any input: after a missing closing quote it merges the following rows
//! into one cell. Its line numbers also ignore blank lines and the end of a CRLF. Both are
//! derived here from the bytes that it consumed.

use std::io::{self, Read};

use anyhow::{Context, Result};
use csv::{ByteRecord, Reader, ReaderBuilder};

use super::MAX_RECORD_BYTES;

const BUFFER_BYTES: usize = 64 << 10;

/// Keeps the bytes that were read until they are taken.
struct Recorder<R> {
    input: R,
    bytes: Vec<u8>,
    taken_length: usize,
}

impl<R> Recorder<R> {
    fn take_bytes(&mut self, length: usize) -> &[u8] {
        self.taken_length += length;
        &self.bytes[self.taken_length - length..self.taken_length]
    }
}

impl<R: Read> Read for Recorder<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.bytes.drain(..std::mem::take(&mut self.taken_length));
        if self.bytes.len() > MAX_RECORD_BYTES {
            return Err(io::Error::other(format!(
                "the row exceeds {MAX_RECORD_BYTES} bytes; a closing quote may be missing"
            )));
        }
        let length = self.input.read(buffer)?;
        self.bytes.extend_from_slice(&buffer[..length]);
        Ok(length)
    }
}

/// Counts LF, CRLF and CR as one line break each.
#[derive(Default)]
struct LineCounter {
    break_count: u64,
    is_after_carriage_return: bool,
}

impl LineCounter {
    fn add_bytes(&mut self, bytes: &[u8]) {
        for index in memchr::memchr2_iter(b'\r', b'\n', bytes) {
            let is_after_carriage_return = match index {
                0 => self.is_after_carriage_return,
                _ => bytes[index - 1] == b'\r',
            };
            self.break_count += u64::from(bytes[index] == b'\r' || !is_after_carriage_return);
        }
        if let Some(&last_byte) = bytes.last() {
            self.is_after_carriage_return = last_byte == b'\r';
        }
    }
}

#[derive(Default)]
pub struct Record {
    pub cells: ByteRecord,
    /// The line at which the record starts, from 1.
    pub line: u64,
    /// The index of the first cell that starts with a quote and does not end with one.
    pub misquoted_index: Option<usize>,
    /// The indexes of the quoted cells before that one, in ascending order.
    pub quoted_indexes: Vec<usize>,
    /// Whether a line break follows the record.
    pub is_terminated: bool,
}

pub struct RecordReader<R> {
    reader: Reader<Recorder<R>>,
    lines: LineCounter,
    is_quoting_enabled: bool,
    /// Whether any record has started with a space.
    has_indentation: bool,
}

impl<R: Read> RecordReader<R> {
    pub fn new(input: R, delimiter: u8, is_quoting_enabled: bool) -> Self {
        let recorder = Recorder {
            input,
            bytes: Vec::new(),
            taken_length: 0,
        };
        let reader = ReaderBuilder::new()
            .delimiter(delimiter)
            .quoting(is_quoting_enabled)
            .has_headers(false)
            .flexible(true)
            .buffer_capacity(BUFFER_BYTES)
            .from_reader(recorder);
        Self {
            reader,
            lines: LineCounter::default(),
            is_quoting_enabled,
            has_indentation: false,
        }
    }

    /// Reads the next record that is not blank, or is unterminated or misquoted. Returns `false` at
    /// the end of the input.
    pub fn read_record(&mut self, record: &mut Record) -> Result<bool> {
        loop {
            let start = self.reader.position().byte();
            let result = self.reader.read_byte_record(&mut record.cells);
            if !result.with_context(|| format!("line {}", self.lines.break_count + 1))? {
                return Ok(false);
            }
            let length = self.reader.position().byte() - start;
            let bytes = self.reader.get_mut().take_bytes(length as usize);
            let blank_length = bytes.iter().take_while(|byte| b"\r\n".contains(byte));
            let (blank_lines, bytes) = bytes.split_at(blank_length.count());
            self.lines.add_bytes(blank_lines);
            record.line = self.lines.break_count + 1;
            self.lines.add_bytes(bytes);
            record.is_terminated = matches!(bytes, [.., b'\r' | b'\n']);
            if self.is_quoting_enabled {
                record.locate_quotes(bytes);
            }
            let is_padding = record.cells.len() == 1 && bytes.trim_ascii().is_empty();
            let may_be_cut = !record.is_terminated && (!is_padding || self.has_indentation);
            if !record.is_blank() || may_be_cut || record.misquoted_index.is_some() {
                self.has_indentation |= bytes.starts_with(b" ");
                return Ok(true);
            }
        }
    }
}

impl Record {
    /// Compares the cells with the `bytes` from which they were parsed.
    fn locate_quotes(&mut self, mut bytes: &[u8]) {
        self.quoted_indexes.clear();
        self.misquoted_index = None;
        for (index, cell) in self.cells.iter().enumerate() {
            let mut length = cell.len();
            if bytes.starts_with(b"\"") {
                length += 2 + memchr::memchr_iter(b'"', cell).count();
                let quoted = bytes.get(..length).unwrap_or_default();
                let quote_count = memchr::memchr_iter(b'"', quoted).count();
                if !quoted.ends_with(b"\"") || quote_count != 2 * (length - cell.len() - 1) {
                    self.misquoted_index = Some(index);
                    return;
                }
                self.quoted_indexes.push(index);
            }
            bytes = bytes.get(length + 1..).unwrap_or_default();
        }
    }

    pub fn is_blank(&self) -> bool {
        self.cells.as_slice().trim_ascii().is_empty()
    }

    pub fn is_quoted(&self, index: usize) -> bool {
        self.quoted_indexes.binary_search(&index).is_ok()
    }
}
