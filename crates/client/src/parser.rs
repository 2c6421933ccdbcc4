//! The incremental reply parser. It accepts the RESP2 and RESP3 types that a node sends.

use bytes::{Buf, Bytes, BytesMut};

use crate::value::parse_decimal;
use crate::{Error, Result, ServerError, Value};

const MAX_LINE_BYTES: usize = 1 << 20;
const MAX_STRING_BYTES: usize = 1 << 29;
const MAX_DEPTH: usize = 32;
/// Bounds the memory that an array header can reserve before its elements have arrived.
const MAX_RESERVED_ELEMENTS: usize = 1024;

/// Parses replies from a byte stream. The elements of an incomplete array are parsed only once.
#[derive(Debug, Default)]
pub struct ReplyParser {
    /// The expected length and the parsed elements of each incomplete array, outermost first.
    open_arrays: Vec<(usize, Vec<Value>)>,
}

enum Token {
    Value(Value),
    /// The header of a non-empty array of this length.
    ArrayStart(usize),
}

impl ReplyParser {
    /// Consumes bytes from `input`. Returns `None` if the next reply is incomplete. After an
    /// error the position in the stream is lost, and the connection must be closed.
    pub fn parse_reply(&mut self, input: &mut BytesMut) -> Result<Option<Value>> {
        while let Some(token) = parse_token(input)? {
            match token {
                Token::ArrayStart(_) if self.open_arrays.len() == MAX_DEPTH => {
                    let message = format!("arrays are nested more than {MAX_DEPTH} deep");
                    return Err(Error::Protocol(message));
                }
                Token::ArrayStart(length) => {
                    let elements = Vec::with_capacity(length.min(MAX_RESERVED_ELEMENTS));
                    self.open_arrays.push((length, elements));
                }
                Token::Value(value) => {
                    if let Some(reply) = self.add_value(value) {
                        return Ok(Some(reply));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Adds `value` to the innermost array. Returns the reply if that completes it.
    fn add_value(&mut self, mut value: Value) -> Option<Value> {
        while let Some((length, elements)) = self.open_arrays.last_mut() {
            elements.push(value);
            if elements.len() < *length {
                return None;
            }
            value = Value::Array(std::mem::take(elements));
            self.open_arrays.pop();
        }
        Some(value)
    }
}

/// Consumes one token, or nothing if it is incomplete.
fn parse_token(input: &mut BytesMut) -> Result<Option<Token>> {
    let Some(newline_index) = input.iter().position(|&byte| byte == b'\n') else {
        if input.len() > MAX_LINE_BYTES {
            let message = format!("a line is longer than {MAX_LINE_BYTES} bytes");
            return Err(Error::Protocol(message));
        }
        return Ok(None);
    };
    let line = &input[..newline_index];
    let reject_line = || Error::Protocol(format!("invalid line \"{}\"", line.escape_ascii()));
    let [type_byte, text @ .., b'\r'] = line else {
        return Err(reject_line());
    };
    let parse_length = || parse_decimal::<u32>(text).ok_or_else(reject_line);
    let token = match (type_byte, text) {
        (b'+', _) => Token::Value(Value::String(Bytes::copy_from_slice(text))),
        (b'-', _) => Token::Value(Value::Error(ServerError::parse(text))),
        (b':', _) => Token::Value(Value::Integer(parse_decimal(text).ok_or_else(reject_line)?)),
        (b'_', b"") | (b'$' | b'*', b"-1") => Token::Value(Value::Null),
        (b'*' | b'%', _) => match parse_length()? as usize {
            0 => Token::Value(Value::Array(Vec::new())),
            length if *type_byte == b'%' => Token::ArrayStart(2 * length),
            length => Token::ArrayStart(length),
        },
        (b'$', _) => {
            let length = parse_length()? as usize;
            let string = parse_bulk_string(input, newline_index + 1, length)?;
            return Ok(string.map(|bytes| Token::Value(Value::String(bytes))));
        }
        _ => return Err(reject_line()),
    };
    input.advance(newline_index + 1);
    Ok(Some(token))
}

fn parse_bulk_string(
    input: &mut BytesMut,
    header_length: usize,
    length: usize,
) -> Result<Option<Bytes>> {
    let reject = |reason| Error::Protocol(format!("a string of {length} bytes {reason}"));
    if length > MAX_STRING_BYTES {
        return Err(reject("is too long"));
    }
    let end = header_length + length;
    match input.get(end..end + 2) {
        None => return Ok(None),
        Some(b"\r\n") => {}
        Some(_) => return Err(reject("does not end with CRLF")),
    }
    input.advance(header_length);
    let bytes = input.split_to(length).freeze();
    input.advance(2);
    Ok(Some(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_nested_reply_at_every_chunk_size() {
        let encoded = b"*5\r\n%1\r\n$3\r\na\nb\r\n_\r\n*0\r\n:-7\r\n$-1\r\n-ERR x\r\n";
        let expected = Value::Array(vec![
            Value::Array(vec![Value::String("a\nb".into()), Value::Null]),
            Value::Array(Vec::new()),
            Value::Integer(-7),
            Value::Null,
            Value::Error(ServerError::parse(b"ERR x")),
        ]);
        for chunk_size in 1..=encoded.len() {
            let (mut parser, mut input, mut reply) =
                (ReplyParser::default(), BytesMut::new(), None);
            for chunk in encoded.chunks(chunk_size) {
                assert_eq!(reply, None);
                input.extend_from_slice(chunk);
                reply = parser.parse_reply(&mut input).unwrap();
            }
            assert_eq!(reply.as_ref(), Some(&expected));
            assert!(input.is_empty());
        }
    }

    #[test]
    fn rejects_malformed_replies() {
        let too_deep = "*1\r\n".repeat(MAX_DEPTH + 1);
        let cases = [
            "\n",
            "\r\n",
            "+OK\n",
            ":x\r\n",
            "*-2\r\n",
            "$1\r\nabc",
            "$4000000000\r\n",
            "HTTP/1.1 400 Bad Request\r\n",
            &too_deep,
        ];
        for encoded in cases {
            let result = ReplyParser::default().parse_reply(&mut encoded.into());
            assert!(matches!(result, Err(Error::Protocol(_))), "{encoded:?}");
        }
    }
}
