//! Encodes replies in RESP2 or RESP3.

use std::mem::MaybeUninit;
use std::ops::Range;

use crate::Error;
use crate::limits::{MAX_REPLY_BYTES, MAX_ROW_BYTES};

/// See [`ReplyWriter::reserve_long_reply`].
const MAX_DOUBLING_BYTES: usize = 8 << 20;
/// The row that exceeds the limit may be written before the reply is refused.
const LONG_REPLY_CAPACITY: usize = MAX_REPLY_BYTES + MAX_ROW_BYTES;

/// The digits of a smaller number fit in one word.
const DIGIT_GROUP_LIMIT: u64 = 100_000_000;

/// The protocol version of a connection, selected by `HELLO`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ProtocolVersion {
    /// Maps are flat arrays.
    #[default]
    Resp2 = 2,
    /// Maps and null have their own types.
    Resp3 = 3,
}

/// The position of the length of an array that has not ended.
#[derive(Debug)]
#[must_use]
pub struct UnsizedArray(Range<usize>);

/// Appends replies to a buffer.
#[derive(Debug)]
pub struct ReplyWriter<'a> {
    output: &'a mut Vec<u8>,
    version: ProtocolVersion,
}

impl<'a> ReplyWriter<'a> {
    /// Creates a writer that appends to `output`.
    #[inline]
    pub fn new(output: &'a mut Vec<u8>, version: ProtocolVersion) -> Self {
        Self { output, version }
    }

    /// Returns the version that the writer encodes.
    pub fn get_version(&self) -> ProtocolVersion {
        self.version
    }

    /// Returns the length of the buffer.
    pub fn get_offset(&self) -> usize {
        self.output.len()
    }

    /// Allocates the longest reply if `length` further bytes make this one long. Its pages become
    /// resident only as they are written, whereas each doubling leaves a resident copy behind.
    #[inline]
    pub fn reserve_long_reply(&mut self, length: usize) {
        let offset = self.output.len();
        if offset + length > MAX_DOUBLING_BYTES {
            (self.output).reserve_exact(LONG_REPLY_CAPACITY.saturating_sub(offset));
        }
    }

    /// Discards everything written after `offset`.
    pub fn truncate(&mut self, offset: usize) {
        self.output.truncate(offset);
    }

    /// Writes a simple string, which must not contain a line break.
    pub fn write_status(&mut self, status: &'static str) {
        self.write_line(b'+', status.as_bytes());
    }

    /// Writes an error. Line breaks in its message become spaces.
    pub fn write_error(&mut self, error: &Error) {
        self.write_line(
            b'-',
            error.to_string().replace(['\r', '\n'], " ").as_bytes(),
        );
    }

    /// Writes an integer.
    #[inline]
    pub fn write_integer(&mut self, value: u64) {
        self.write_header(b':', value);
    }

    /// Writes a bulk string.
    #[inline(always)]
    pub fn write_bytes(&mut self, bytes: &[u8]) {
        match encode_short_header(b'$', bytes.len() as u64) {
            Some(header) => self.write_terminated(header, bytes),
            None => {
                self.write_header(b'$', bytes.len() as u64);
                self.write_terminated(Header::default(), bytes);
            }
        }
    }

    /// Writes a signed integer as a bulk string, which no client rounds.
    #[inline]
    pub fn write_decimal(&mut self, value: i64) {
        let Ok(value) = u64::try_from(value) else {
            return self.write_bytes(itoa::Buffer::new().format(value).as_bytes());
        };
        self.write_header(b'$', count_digits(value) as u64);
        self.write_digits(value);
    }

    /// Appends elements that another writer of the same version has encoded.
    pub fn write_encoded(&mut self, bytes: &[u8]) {
        self.output.extend_from_slice(bytes);
    }

    /// Inserts what `write` writes at `offset`. Arrays that began after it must have ended.
    pub fn insert_elements(&mut self, offset: usize, write: impl FnOnce(&mut Self)) {
        let end_offset = self.output.len();
        write(self);
        self.output[offset..].rotate_left(end_offset - offset);
    }

    /// Writes null.
    pub fn write_null(&mut self) {
        self.output.extend_from_slice(match self.version {
            ProtocolVersion::Resp2 => b"$-1\r\n",
            ProtocolVersion::Resp3 => b"_\r\n",
        });
    }

    /// Starts an array; the caller writes `length` elements.
    #[inline(always)]
    pub fn begin_array(&mut self, length: usize) {
        self.write_header(b'*', length as u64);
    }

    /// Starts a message that answers no request, which is an array in RESP2.
    pub fn begin_push(&mut self, length: usize) {
        match self.version {
            ProtocolVersion::Resp2 => self.begin_array(length),
            ProtocolVersion::Resp3 => self.write_header(b'>', length as u64),
        }
    }

    /// Starts an array whose length is not known yet. Its elements are not moved afterwards if
    /// the length has as many digits as `expected_length`.
    #[inline]
    pub fn begin_unsized_array(&mut self, expected_length: usize) -> UnsizedArray {
        let start = self.output.len() + 1;
        self.begin_array(expected_length);
        UnsizedArray(start..self.output.len() - 2)
    }

    /// Sets the length of an array. Arrays that began after it must have ended.
    #[inline]
    pub fn end_unsized_array(&mut self, array: UnsizedArray, length: usize) {
        let mut buffer = itoa::Buffer::new();
        let digits = buffer.format(length).as_bytes();
        if digits.len() == array.0.len() {
            self.output[array.0].copy_from_slice(digits);
        } else {
            self.output.splice(array.0, digits.iter().copied());
        }
    }

    /// Appends a value or null to the string that [`Self::end_packed_values`] ends. A byte 0 follows each.
    /// Null is a byte 1, and the bytes 0 and 1 of a value are 1 2 and 1 3.
    #[inline]
    pub fn write_packed_value(&mut self, value: Option<&[u8]>) {
        match value {
            None => self.output.push(1),
            // Without an early exit, the compiler vectorizes the search.
            Some(bytes) if bytes.iter().fold(u8::MAX, |min, &byte| min.min(byte)) > 1 => {
                self.output.extend_from_slice(bytes);
            }
            Some(bytes) => bytes.iter().for_each(|&byte| match byte {
                0 | 1 => self.output.extend([1, byte + 2]),
                _ => self.output.push(byte),
            }),
        }
        self.output.push(0);
    }

    /// Makes one bulk string of the packed values from `offset` on.
    pub fn end_packed_values(&mut self, offset: usize) {
        let length = self.output.len() - offset;
        self.insert_elements(offset, |writer| writer.write_header(b'$', length as u64));
        self.output.extend_from_slice(b"\r\n");
    }

    /// Starts a map; the caller writes `pair_count` keys and values alternately.
    #[inline]
    pub fn begin_map(&mut self, pair_count: usize) {
        match self.version {
            ProtocolVersion::Resp2 => self.write_header(b'*', 2 * pair_count as u64),
            ProtocolVersion::Resp3 => self.write_header(b'%', pair_count as u64),
        }
    }

    #[inline(always)]
    fn write_header(&mut self, marker: u8, number: u64) {
        let Some(header) = encode_short_header(marker, number) else {
            self.output.push(marker);
            return self.write_digits(number);
        };
        self.write_word(header);
    }

    /// Writes `number` and a line break. Digits that were formatted elsewhere could be copied only
    /// after all earlier stores, which often miss the CPU cache, have completed.
    #[inline(always)]
    fn write_digits(&mut self, number: u64) {
        let (high, low) = (number / DIGIT_GROUP_LIMIT, number % DIGIT_GROUP_LIMIT);
        if high >= DIGIT_GROUP_LIMIT {
            self.write_word(encode_digit_group(high / DIGIT_GROUP_LIMIT, false));
        }
        if high > 0 {
            let middle = high % DIGIT_GROUP_LIMIT;
            self.write_word(encode_digit_group(middle, middle < high));
        }
        self.write_word(encode_digit_group(low, high > 0));
        self.output.extend_from_slice(b"\r\n");
    }

    /// A copy of fixed size needs no call to `memcpy`.
    #[inline(always)]
    fn write_word(&mut self, word: Header) {
        let end_offset = self.output.len() + word.length;
        self.output.extend_from_slice(&word.bytes);
        self.output.truncate(end_offset);
    }

    #[inline]
    fn write_line(&mut self, marker: u8, text: &[u8]) {
        let bytes = u64::from(marker).to_le_bytes();
        self.write_terminated(Header { bytes, length: 1 }, text);
    }

    /// Writes `header`, `text` and a line break, with one check of the capacity.
    #[inline(always)]
    fn write_terminated(&mut self, header: Header, text: &[u8]) {
        self.output.reserve(header.bytes.len() + text.len() + 2);
        let end_offset = self.output.len() + header.length + text.len() + 2;
        let spare = self.output.spare_capacity_mut();
        spare[..header.bytes.len()].write_copy_of_slice(&header.bytes);
        let (body, terminator) = spare[header.length..].split_at_mut(text.len());
        copy_bytes(body, text);
        terminator[..2].write_copy_of_slice(b"\r\n");
        // SAFETY: the three copies have initialized the bytes up to `end_offset`, as no header is
        // longer than its array.
        unsafe { self.output.set_len(end_offset) };
    }
}

/// The first `length` of `bytes`.
#[derive(Clone, Copy, Default)]
struct Header {
    bytes: [u8; 8],
    length: usize,
}

#[inline]
fn count_digits(number: u64) -> usize {
    number.max(1).ilog10() as usize + 1
}

/// Returns the digits of `number`, which is below [`DIGIT_GROUP_LIMIT`]; all eight if `is_padded`. Each
/// step splits all lanes of the word into a quotient and a remainder.
#[inline(always)]
fn encode_digit_group(number: u64, is_padded: bool) -> Header {
    let quads = (number / 10_000) | (number % 10_000) << 32;
    let hundreds = ((quads * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let pairs = hundreds | (quads - hundreds * 100) << 16;
    let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
    let digits = tens | (pairs - tens * 10) << 8;
    let zero_count = match is_padded {
        true => 0,
        false => (digits.trailing_zeros() as usize / 8).min(7),
    };
    Header {
        bytes: ((digits | u64::from_le_bytes([b'0'; 8])) >> (8 * zero_count)).to_le_bytes(),
        length: 8 - zero_count,
    }
}

/// Returns the line of `marker` and `number`, if that has at most three digits.
#[inline(always)]
fn encode_short_header(marker: u8, number: u64) -> Option<Header> {
    let digit = |divisor: u64| u64::from(b'0') + number / divisor % 10;
    let (digits, digit_count) = match number {
        0..10 => (digit(1), 1),
        10..100 => (digit(10) | digit(1) << 8, 2),
        100..1000 => (digit(100) | digit(10) << 8 | digit(1) << 16, 3),
        _ => return None,
    };
    let line_break = u64::from(u16::from_le_bytes(*b"\r\n")) << (8 * digit_count);
    Some(Header {
        bytes: (u64::from(marker) | (digits | line_break) << 8).to_le_bytes(),
        length: digit_count + 3,
    })
}

/// Copies most names, numbers and keys as two overlapping chunks, without a call to `memcpy`.
#[inline(always)]
fn copy_bytes(target: &mut [MaybeUninit<u8>], source: &[u8]) {
    let mut copy_ends = |chunk_length: usize| {
        let offset = source.len() - chunk_length;
        target[..chunk_length].write_copy_of_slice(&source[..chunk_length]);
        target[offset..][..chunk_length].write_copy_of_slice(&source[offset..]);
    };
    match source.len() {
        4..8 => copy_ends(4),
        8..16 => copy_ends(8),
        16..32 => copy_ends(16),
        32..=64 => copy_ends(32),
        _ => _ = target.write_copy_of_slice(source),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodes_maps_and_null_per_version() {
        for (version, expected) in [
            (
                ProtocolVersion::Resp2,
                "+OK\r\n*2\r\n*2\r\n$1\r\na\r\n$2\r\n-5\r\n$-1\r\n",
            ),
            (
                ProtocolVersion::Resp3,
                "+OK\r\n*2\r\n%1\r\n$1\r\na\r\n$2\r\n-5\r\n_\r\n",
            ),
        ] {
            let mut output = Vec::new();
            let mut writer = ReplyWriter::new(&mut output, version);
            writer.write_status("OK");
            let array = writer.begin_unsized_array(100);
            writer.begin_map(1);
            writer.write_bytes(b"a");
            writer.write_decimal(-5);
            writer.write_null();
            writer.end_unsized_array(array, 2);
            assert_eq!(str::from_utf8(&output).unwrap(), expected);
        }
    }

    #[test]
    fn encodes_lengths_of_every_digit_count() {
        for length in 0..1100 {
            let text = String::from_iter(('a'..='w').cycle().take(length));
            let mut output = Vec::new();
            ReplyWriter::new(&mut output, ProtocolVersion::Resp2).write_bytes(text.as_bytes());
            ReplyWriter::new(&mut output, ProtocolVersion::Resp2).begin_array(length);
            assert_eq!(
                output,
                format!("${length}\r\n{text}\r\n*{length}\r\n").as_bytes()
            );
        }
    }

    #[test]
    fn encodes_numbers_of_every_digit_count() {
        let limits = (0..20).flat_map(|exponent| [10_u64.pow(exponent) - 1, 10_u64.pow(exponent)]);
        for number in limits
            .chain([1_234_567_890, u64::MAX])
            .chain((0..10_000).map(|lane| lane * 10_001))
        {
            let (signed, mut output) = ((number as i64).to_string(), Vec::new());
            let mut writer = ReplyWriter::new(&mut output, ProtocolVersion::Resp2);
            writer.write_integer(number);
            writer.write_decimal(number as i64);
            let expected = format!(":{number}\r\n${}\r\n{signed}\r\n", signed.len());
            assert_eq!(output, expected.as_bytes());
        }
    }

    #[test]
    fn error_message_cannot_inject_reply() {
        let mut output = Vec::new();
        ReplyWriter::new(&mut output, ProtocolVersion::Resp2)
            .write_error(&Error::invalid("a\r\n+OK"));
        assert_eq!(output, b"-ERR a  +OK\r\n");
    }
}
