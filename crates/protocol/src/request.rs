//! A resumable parser for requests, which are flat RESP arrays of bulk strings.
//!
//! Inline commands are not accepted, so the lines of an HTTP request never execute.

use crate::limits::MAX_REQUEST_BYTES;
use crate::{Arguments, ProtocolVersion, ReplyWriter};

/// Digits of the largest accepted length; small enough that sums of lengths cannot overflow.
const MAX_LENGTH_DIGITS: usize = 12;
const MAX_RETAINED_ARGUMENT_COUNT: usize = 256;

/// The input is not RESP. The connection cannot be used further.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FramingError {
    /// A type marker or line terminator is wrong.
    #[error(
        "protocol error: expected '{}', got '{}'; a request is an array of bulk strings",
        expected.escape_ascii(), actual.escape_ascii()
    )]
    UnexpectedByte {
        /// The byte that the grammar requires.
        expected: u8,
        /// The byte in the input.
        actual: u8,
    },
    /// A length is empty, negative or too long.
    #[error("protocol error: a length must have 1 to {MAX_LENGTH_DIGITS} decimal digits")]
    InvalidLength,
}

/// The result of one [`RequestParser::parse`] call.
#[derive(Debug, PartialEq, Eq)]
pub enum Parsed {
    /// The input starts with a request of this length; see [`RequestParser::get_arguments`].
    Request(usize),
    /// The input starts with this many bytes to drop: an empty line, or part of a refused request.
    Ignored(usize),
    /// The request exceeds [`MAX_REQUEST_BYTES`]. Later calls ignore it without buffering it.
    TooLarge,
    /// More input is needed.
    Incomplete,
}

/// Parses requests. Each argument is parsed once, however the input is fragmented.
#[derive(Debug, Default)]
pub struct RequestParser {
    /// Start and end of each parsed argument, relative to the start of the request.
    ranges: Vec<(u32, u32)>,
    /// Length of the parsed part of the request. It can exceed the input while discarding.
    offset: usize,
    remaining_count: usize,
    is_discarding: bool,
}

impl RequestParser {
    /// Continues parsing. `input` starts after the bytes that earlier results reported.
    pub fn parse(&mut self, input: &[u8]) -> Result<Parsed, FramingError> {
        if self.is_discarding {
            return self.discard(input);
        }
        if self.offset == 0 {
            if let [b'\r' | b'\n', ..] = input {
                return Ok(Parsed::Ignored(1));
            }
            let Some((count, end)) = parse_length(input, 0, b'*')? else {
                return Ok(Parsed::Incomplete);
            };
            if count == 0 {
                return Ok(Parsed::Ignored(end));
            }
            self.ranges.clear();
            (self.offset, self.remaining_count) = (end, count);
        }
        while self.remaining_count > 0 {
            let Some((length, start)) = parse_length(input, self.offset, b'$')? else {
                return Ok(Parsed::Incomplete);
            };
            let end = start + length;
            if end + 2 > MAX_REQUEST_BYTES {
                self.is_discarding = true;
                return Ok(Parsed::TooLarge);
            }
            if !has_line_terminator(input, end)? {
                return Ok(Parsed::Incomplete);
            }
            self.ranges.push((start as u32, end as u32));
            self.offset = end + 2;
            self.remaining_count -= 1;
        }
        Ok(Parsed::Request(std::mem::take(&mut self.offset)))
    }

    /// Returns the arguments of the request that the last `parse` call found in `input`.
    pub fn get_arguments<'a>(&'a self, input: &'a [u8]) -> Arguments<'a> {
        Arguments::new(input, &self.ranges)
    }

    /// Releases the arguments of an executed or refused request, if it had many.
    #[inline]
    pub fn release_memory(&mut self) {
        if self.ranges.capacity() > MAX_RETAINED_ARGUMENT_COUNT {
            self.ranges = Vec::new();
        }
    }

    fn discard(&mut self, input: &[u8]) -> Result<Parsed, FramingError> {
        while self.remaining_count > 0
            && let Some((length, start)) = parse_length(input, self.offset, b'$')?
        {
            self.offset = start + length + 2;
            self.remaining_count -= 1;
        }
        let ignored_length = self.offset.min(input.len());
        self.offset -= ignored_length;
        self.is_discarding = self.offset > 0 || self.remaining_count > 0;
        Ok(if ignored_length > 0 {
            Parsed::Ignored(ignored_length)
        } else {
            Parsed::Incomplete
        })
    }
}

/// Parses `<marker><digits>\r\n` at `offset`. Returns the number and the offset after the line.
#[inline(always)]
fn parse_length(
    input: &[u8],
    offset: usize,
    marker: u8,
) -> Result<Option<(usize, usize)>, FramingError> {
    // Most lengths have one or two digits.
    match input.get(offset..).and_then(<[u8]>::first_chunk) {
        Some(&[first, ones @ b'0'..=b'9', b'\r', b'\n', _]) if first == marker => {
            return Ok(Some(((ones - b'0').into(), offset + 4)));
        }
        Some(&[first, tens @ b'0'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n']) if first == marker => {
            return Ok(Some((
                (10 * (tens - b'0') + (ones - b'0')).into(),
                offset + 5,
            )));
        }
        _ => {}
    }
    if !has_byte(input, offset, marker)? {
        return Ok(None);
    }
    let (mut length, mut end) = (0, offset + 1);
    while let Some(digit @ b'0'..=b'9') = input.get(end) {
        if end - offset > MAX_LENGTH_DIGITS {
            return Err(FramingError::InvalidLength);
        }
        length = length * 10 + usize::from(digit - b'0');
        end += 1;
    }
    if end == offset + 1 && end < input.len() {
        return Err(FramingError::InvalidLength);
    }
    Ok(has_line_terminator(input, end)?.then_some((length, end + 2)))
}

#[inline(always)]
fn has_line_terminator(input: &[u8], offset: usize) -> Result<bool, FramingError> {
    Ok(has_byte(input, offset, b'\r')? && has_byte(input, offset + 1, b'\n')?)
}

/// Returns `false` if `input` ends before `offset`.
#[inline(always)]
fn has_byte(input: &[u8], offset: usize, expected: u8) -> Result<bool, FramingError> {
    match input.get(offset) {
        Some(&actual) if actual != expected => {
            Err(FramingError::UnexpectedByte { expected, actual })
        }
        byte => Ok(byte.is_some()),
    }
}

/// Appends the command that consists of `arguments` to `output`.
#[inline]
pub fn encode_command(output: &mut Vec<u8>, arguments: &[&[u8]]) {
    let mut writer = ReplyWriter::new(output, ProtocolVersion::Resp2);
    writer.begin_array(arguments.len());
    for argument in arguments {
        writer.write_bytes(argument);
    }
}

/// As [`encode_command`], into a new buffer.
pub fn encode_request(arguments: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let arguments: Vec<_> = arguments.iter().map(AsRef::as_ref).collect();
    let mut output = Vec::new();
    encode_command(&mut output, &arguments);
    output
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Feeds `stream` in chunks. A refused request appears as `None`.
    fn parse_stream(
        stream: &[u8],
        chunk_size: usize,
    ) -> Result<Vec<Option<Vec<Vec<u8>>>>, FramingError> {
        let (mut parser, mut input, mut requests) = (RequestParser::default(), vec![], vec![]);
        for chunk in stream.chunks(chunk_size) {
            input.extend_from_slice(chunk);
            assert!(input.len() <= MAX_REQUEST_BYTES + chunk_size);
            loop {
                match parser.parse(&input)? {
                    Parsed::Request(length) => {
                        requests.push(Some(parser.get_arguments(&input).map(Vec::from).collect()));
                        input.drain(..length);
                    }
                    Parsed::Ignored(length) => drop(input.drain(..length)),
                    Parsed::TooLarge => requests.push(None),
                    Parsed::Incomplete => break,
                }
            }
        }
        Ok(requests)
    }

    #[test]
    fn skips_oversized_request_and_parses_next() {
        let value = vec![b'*'; MAX_REQUEST_BYTES];
        let stream = [
            encode_request(&[b"ECHO", &value[..], &value, b"x"]),
            encode_request(&["PING"]),
        ];
        let requests = parse_stream(&stream.concat(), 100_003).unwrap();
        assert_eq!(requests, [None, Some(vec![b"PING".to_vec()])]);
    }

    #[test]
    fn refuses_oversized_request_from_its_header() {
        assert_eq!(parse_stream(b"*1\r\n$99999999999\r\n", 1), Ok(vec![None]));
    }

    #[test]
    fn rejects_http_and_invalid_lengths() {
        for stream in [
            "POST / HTTP/1.1\r\n",
            "*-1\r\n",
            "*1\r\n$\r\n",
            "*1\r\n$1\r\nab\r\n",
            "*1234567890123\r\n",
        ] {
            assert!(parse_stream(stream.as_bytes(), 1).is_err(), "{stream:?}");
        }
    }

    proptest! {
        #[test]
        fn parses_requests_at_any_fragmentation(
            requests in vec(vec(vec(any::<u8>(), 0..20), 1..5), 1..5),
            chunk_size in 1..40usize,
        ) {
            let encoded: Vec<_> = requests.iter().map(|request| encode_request(request)).collect();
            let expected = requests.into_iter().map(Some).collect();
            prop_assert_eq!(parse_stream(&encoded.join(&b"\r\n"[..]), chunk_size), Ok(expected));
        }

        #[test]
        fn fragmentation_never_changes_verdict(stream in r"(\*[0-2]\r\n|\$[0-2]\r\n|[a\r\n*$1]){1,20}") {
            prop_assert_eq!(parse_stream(stream.as_bytes(), 1), parse_stream(stream.as_bytes(), 1000));
        }
    }
}
