//! The tokens of a reply: the RESP2 and RESP3 types that a node sends.

use crate::value::parse_decimal;
use crate::{Error, Result};

const MAX_LINE_BYTES: usize = 1 << 20;
const MAX_STRING_BYTES: usize = 1 << 29;
/// A number of this many digits cannot overflow an `i64`.
const MAX_UNCHECKED_DIGIT_COUNT: usize = 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Token<'a> {
    Null,
    Integer(i64),
    /// A simple or bulk string.
    String(&'a [u8]),
    Error(&'a [u8]),
    /// The header of an array of this length. A map has two elements per entry.
    Array(usize),
}

/// Returns the first token of `input` and the bytes after it, or `None` if it is incomplete.
#[inline(always)]
pub(crate) fn split_token(input: &[u8]) -> Result<Option<(Token<'_>, &[u8])>> {
    let (number, rest) = match split_unsigned_line(input) {
        Some(line) => line,
        None => match split_line(input)? {
            None => return Ok(None),
            Some(([b'+', text @ ..], rest)) => return Ok(Some((Token::String(text), rest))),
            Some(([b'-', text @ ..], rest)) => return Ok(Some((Token::Error(text), rest))),
            Some((b"_" | b"$-1" | b"*-1", rest)) => return Ok(Some((Token::Null, rest))),
            Some((line, rest)) => {
                let number = line.get(1..).and_then(parse_decimal);
                (number.ok_or_else(|| reject_line(input))?, rest)
            }
        },
    };
    match (input[0], u32::try_from(number)) {
        (b'$', Ok(length)) => split_string(rest, length as usize),
        (b'*', Ok(length)) => Ok(Some((Token::Array(length as usize), rest))),
        (b'%', Ok(length)) => Ok(Some((Token::Array(2 * length as usize), rest))),
        (b':', _) => Ok(Some((Token::Integer(number), rest))),
        _ => Err(reject_line(input)),
    }
}

/// Skips up to `count` elements with all that they contain, and returns the bytes after them. If
/// `input` ends first, `count` becomes the number with which to continue from those bytes.
pub(crate) fn skip_elements<'a>(mut input: &'a [u8], count: &mut usize) -> Result<&'a [u8]> {
    while *count > 0
        && let Some((token, rest)) = split_token(input)?
    {
        *count -= 1;
        if let Token::Array(length) = token {
            *count = count.saturating_add(length);
        }
        input = rest;
    }
    Ok(input)
}

/// Parses the usual line in one pass: a complete one with a non-negative number.
#[inline(always)]
fn split_unsigned_line(input: &[u8]) -> Option<(i64, &[u8])> {
    let [b'$' | b'*' | b'%' | b':', digit @ b'0'..=b'9', rest @ ..] = input else {
        return None;
    };
    let (mut number, mut rest) = (i64::from(digit - b'0'), rest);
    for _ in 1..MAX_UNCHECKED_DIGIT_COUNT {
        match rest {
            [b'\r', b'\n', rest @ ..] => return Some((number, rest)),
            [digit @ b'0'..=b'9', ..] => number = number * 10 + i64::from(digit - b'0'),
            _ => break,
        }
        rest = &rest[1..];
    }
    None
}

/// Returns the first line without its CRLF, and the bytes after it.
fn split_line(input: &[u8]) -> Result<Option<(&[u8], &[u8])>> {
    let Some(newline_index) = input.iter().position(|&byte| byte == b'\n') else {
        if input.len() > MAX_LINE_BYTES {
            let message = format!("a line is longer than {MAX_LINE_BYTES} bytes");
            return Err(Error::Protocol(message));
        }
        return Ok(None);
    };
    let (line, rest) = input.split_at(newline_index + 1);
    let line = line.strip_suffix(b"\r\n");
    Ok(Some((line.ok_or_else(|| reject_line(input))?, rest)))
}

#[inline(always)]
fn split_string(input: &[u8], length: usize) -> Result<Option<(Token<'_>, &[u8])>> {
    match input.split_at_checked(length) {
        _ if length > MAX_STRING_BYTES => Err(reject_string(length, "is too long")),
        Some((string, [b'\r', b'\n', rest @ ..])) => Ok(Some((Token::String(string), rest))),
        None | Some((_, [] | [_])) => Ok(None),
        Some(_) => Err(reject_string(length, "does not end with CRLF")),
    }
}

#[cold]
fn reject_line(input: &[u8]) -> Error {
    let line = input.split(|&byte| byte == b'\n').next();
    let line = line.unwrap_or_default().escape_ascii();
    Error::Protocol(format!("invalid line \"{line}\""))
}

#[cold]
fn reject_string(length: usize, reason: &str) -> Error {
    Error::Protocol(format!("a string of {length} bytes {reason}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_integers_of_every_length() {
        let powers = (0..19).map(|exponent| 10_i64.pow(exponent));
        let integers = powers.flat_map(|power| [power - 1, power, -power]);
        for integer in integers.chain([i64::MIN, i64::MAX]) {
            let encoded = format!(":{integer}\r\nrest");
            let expected = (Token::Integer(integer), &b"rest"[..]);
            assert_eq!(split_token(encoded.as_bytes()).unwrap(), Some(expected));
        }
        assert!(split_token(b":9223372036854775808\r\n").is_err());
    }
}
