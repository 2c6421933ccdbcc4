//! Encodes replies in RESP2 or RESP3.

use std::ops::Range;

use crate::Error;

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
        self.write_line(b':', itoa::Buffer::new().format(value).as_bytes());
    }

    /// Writes a bulk string.
    #[inline]
    pub fn write_bytes(&mut self, bytes: &[u8]) {
        self.write_header(b'$', bytes.len());
        self.output.extend_from_slice(bytes);
        self.output.extend_from_slice(b"\r\n");
    }

    /// Writes a signed integer as a bulk string, which no client rounds.
    #[inline]
    pub fn write_decimal(&mut self, value: i64) {
        self.write_bytes(itoa::Buffer::new().format(value).as_bytes());
    }

    /// Appends elements that another writer of the same version has encoded.
    pub fn write_encoded(&mut self, bytes: &[u8]) {
        self.output.extend_from_slice(bytes);
    }

    /// Writes null.
    pub fn write_null(&mut self) {
        self.output.extend_from_slice(match self.version {
            ProtocolVersion::Resp2 => b"$-1\r\n",
            ProtocolVersion::Resp3 => b"_\r\n",
        });
    }

    /// Starts an array; the caller writes `length` elements.
    #[inline]
    pub fn begin_array(&mut self, length: usize) {
        self.write_header(b'*', length);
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

    /// Starts a map; the caller writes `pair_count` keys and values alternately.
    #[inline]
    pub fn begin_map(&mut self, pair_count: usize) {
        match self.version {
            ProtocolVersion::Resp2 => self.write_header(b'*', 2 * pair_count),
            ProtocolVersion::Resp3 => self.write_header(b'%', pair_count),
        }
    }

    /// Short lengths dominate replies, and a fixed-size copy needs no call to `memcpy`.
    #[inline]
    fn write_header(&mut self, marker: u8, length: usize) {
        let digit = |divisor: usize| b'0' + (length / divisor % 10) as u8;
        match length {
            0..10 => self
                .output
                .extend_from_slice(&[marker, digit(1), b'\r', b'\n']),
            10..100 => self
                .output
                .extend_from_slice(&[marker, digit(10), digit(1), b'\r', b'\n']),
            100..1000 => self.output.extend_from_slice(&[
                marker,
                digit(100),
                digit(10),
                digit(1),
                b'\r',
                b'\n',
            ]),
            _ => self.write_line(marker, itoa::Buffer::new().format(length).as_bytes()),
        }
    }

    #[inline]
    fn write_line(&mut self, marker: u8, text: &[u8]) {
        self.output.push(marker);
        self.output.extend_from_slice(text);
        self.output.extend_from_slice(b"\r\n");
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
        for length in [0, 9, 10, 99, 100, 999, 1000] {
            let (text, mut output) = ("x".repeat(length), Vec::new());
            ReplyWriter::new(&mut output, ProtocolVersion::Resp2).write_bytes(text.as_bytes());
            assert_eq!(output, format!("${length}\r\n{text}\r\n").as_bytes());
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
