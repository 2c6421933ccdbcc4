//! The subset of RESP2 and RESP3 that a Waybill client needs.

use std::fmt::Display;
use std::io::{BufRead, Read, Write};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;

/// A request under construction.
#[derive(Clone, Default)]
pub struct Request {
    argument_count: usize,
    body: Vec<u8>,
}

impl Request {
    /// Starts a request with the space-separated arguments in `words`.
    pub fn new(words: &str) -> Self {
        let mut request = Self::default();
        request.add_words(words);
        request
    }

    pub fn add_bytes(&mut self, argument: impl AsRef<[u8]>) -> &mut Self {
        let argument = argument.as_ref();
        self.argument_count += 1;
        write!(self.body, "${}\r\n", argument.len()).expect("a Vec accepts every write");
        self.body.extend_from_slice(argument);
        self.body.extend_from_slice(b"\r\n");
        self
    }

    pub fn add_words(&mut self, words: &str) -> &mut Self {
        for word in words.split(' ') {
            self.add_bytes(word);
        }
        self
    }

    pub fn add_number(&mut self, number: impl Display) -> &mut Self {
        self.add_bytes(number.to_string())
    }

    pub fn encode(&self) -> Bytes {
        let header = format!("*{}\r\n", self.argument_count);
        [header.as_bytes(), &self.body].concat().into()
    }
}

/// A parsed reply. A map is an array of alternating keys and values, as in RESP2.
#[derive(Debug, PartialEq)]
pub enum Value<'a> {
    Null,
    Integer(u64),
    String(&'a [u8]),
    Error(&'a [u8]),
    Array(Vec<Value<'a>>),
}

impl<'a> Value<'a> {
    pub fn parse(mut input: &'a [u8]) -> Result<Self> {
        Self::parse_next(&mut input)
    }

    /// Parses the value at the start of `input` and advances `input` past it.
    pub fn parse_next(input: &mut &'a [u8]) -> Result<Self> {
        let (marker, text) = take_header(input)?;
        Ok(match marker {
            b'_' => Self::Null,
            b'$' | b'*' if text == b"-1" => Self::Null,
            b'+' => Self::String(text),
            b'-' => Self::Error(text),
            b':' => Self::Integer(parse_number(text)?),
            b'$' | b'=' => {
                let length: usize = parse_number(text)?;
                let string = input.split_off(..length + 2).context("truncated string")?;
                Self::String(&string[..length])
            }
            b'*' | b'%' => {
                let items = (0..count_items(marker, text)?).map(|_| Self::parse_next(input));
                Self::Array(items.collect::<Result<_>>()?)
            }
            _ => bail!("unknown RESP type marker {:?}", marker as char),
        })
    }

    pub fn as_array(&self) -> Result<&[Value<'a>]> {
        match self {
            Self::Array(items) => Ok(items),
            _ => bail!("expected an array, got {self:?}"),
        }
    }

    pub fn as_tuple<const N: usize>(&self) -> Result<&[Value<'a>; N]> {
        let items = self.as_array()?;
        let tuple = items.try_into().ok();
        tuple.with_context(|| format!("expected {N} items, got {}", items.len()))
    }

    pub fn as_bytes(&self) -> Result<&'a [u8]> {
        match self {
            Self::String(bytes) => Ok(bytes),
            _ => bail!("expected a string, got {self:?}"),
        }
    }

    pub fn as_integer(&self) -> Result<u64> {
        match self {
            Self::Integer(integer) => Ok(*integer),
            _ => bail!("expected an integer, got {self:?}"),
        }
    }

    /// Returns an import or snapshot id, whose type the interface leaves open, as an argument.
    pub fn to_identifier(&self) -> Result<Vec<u8>> {
        match self {
            Self::Integer(integer) => Ok(integer.to_string().into_bytes()),
            _ => Ok(self.as_bytes()?.to_vec()),
        }
    }
}

pub fn parse_number<T: std::str::FromStr>(text: &[u8]) -> Result<T> {
    let number = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
    number.with_context(|| format!("invalid number \"{}\"", text.escape_ascii()))
}

/// Removes the first line from `input`, and returns its type marker and the rest of the line.
pub fn take_header<'a>(input: &mut &'a [u8]) -> Result<(u8, &'a [u8])> {
    let end = input.iter().position(|&byte| byte == b'\n');
    match end.and_then(|end| input.split_off(..=end)) {
        Some([marker, text @ .., b'\r', b'\n']) => Ok((*marker, text)),
        _ => bail!("truncated or malformed RESP header"),
    }
}

fn count_items(marker: u8, text: &[u8]) -> Result<usize> {
    Ok(parse_number::<usize>(text)? * if marker == b'%' { 2 } else { 1 })
}

/// Reads the bytes of exactly one value.
pub fn read_value(reader: &mut impl BufRead) -> Result<Bytes> {
    let mut bytes = Vec::new();
    let mut pending_count = 1;
    while pending_count > 0 {
        pending_count -= 1;
        let start = bytes.len();
        reader.read_until(b'\n', &mut bytes)?;
        match take_header(&mut &bytes[start..])? {
            (_, b"-1") => {}
            (b'$' | b'=', text) => {
                let length = parse_number::<u64>(text)? + 2;
                let read_length = reader.by_ref().take(length).read_to_end(&mut bytes)?;
                ensure!(read_length as u64 == length, "truncated string");
            }
            (marker @ (b'*' | b'%'), text) => pending_count += count_items(marker, text)?,
            _ => {}
        }
    }
    Ok(bytes.into_boxed_slice().into())
}

/// Returns the LSN of a reply of the form `LSN` or `[LSN, ...]` without parsing the rest.
pub fn get_reported_lsn(reply: &[u8]) -> Option<u64> {
    let mut input = reply.strip_prefix(b"*2\r\n").unwrap_or(reply);
    match take_header(&mut input).ok()? {
        (b':', text) => parse_number(text).ok(),
        _ => None,
    }
}

/// Returns the first word of an error reply.
pub fn get_error_code(reply: &[u8]) -> Option<&[u8]> {
    let message = reply.strip_prefix(b"-")?;
    message.split(u8::is_ascii_whitespace).next()
}

pub fn is_null(reply: &[u8]) -> bool {
    matches!(reply, b"_\r\n" | b"$-1\r\n" | b"*-1\r\n")
}

/// Formats the start of a request or reply on one line, without its length headers.
pub fn format_message(message: &[u8]) -> String {
    const MAX_LENGTH: usize = 1200;
    let lines = message[..message.len().min(MAX_LENGTH)].split(|&byte| byte == b'\n');
    let words: Vec<_> = lines
        .filter(|line| !line.starts_with(b"$") || line.starts_with(b"$-1"))
        .map(|line| line.trim_ascii_end().escape_ascii().to_string())
        .collect();
    let suffix = if message.len() > MAX_LENGTH {
        "..."
    } else {
        ""
    };
    words.join(" ") + suffix
}

/// Whether the request may or may not have taken effect, at any time after it was sent.
pub fn is_indeterminate(reply: &[u8]) -> bool {
    reply.is_empty() || get_error_code(reply) == Some(b"UNKNOWN")
}

/// Whether the node did not execute the request, but it or another one may do so later.
pub fn is_refusal(reply: &[u8]) -> bool {
    matches!(
        get_error_code(reply),
        Some(b"LOADING" | b"TRYAGAIN" | b"READONLY" | b"DIVERGED")
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_one_nested_value_and_rejects_every_truncation() -> Result<()> {
        let encoded = b"*3\r\n:7\r\n%1\r\n$2\r\n\r\n\r\n_\r\n$-1\r\n";
        let stream = [&encoded[..], b"+OK\r\n"].concat();
        assert_eq!(read_value(&mut &stream[..])?, &encoded[..]);
        let map = Value::Array(vec![Value::String(b"\r\n"), Value::Null]);
        let expected = Value::Array(vec![Value::Integer(7), map, Value::Null]);
        assert_eq!(Value::parse(encoded)?, expected);
        for length in 0..encoded.len() {
            assert!(read_value(&mut &encoded[..length]).is_err(), "{length}");
        }
        Ok(())
    }
}
