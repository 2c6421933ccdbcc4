//! The incremental reply parser.

use bytes::{Buf, BytesMut};

use crate::token::{Token, skip_elements, split_token};
use crate::{Error, Result, ServerError, Value};

const MAX_DEPTH: usize = 32;
/// The buffer of a longer reply is freed with that reply, instead of staying with its connection.
const MAX_RETAINED_BUFFER_BYTES: usize = 2 << 20;
/// Bounds the memory that an array header can reserve before its elements have arrived.
const MAX_RESERVED_ELEMENTS: usize = 1024;

/// Parses replies from a byte stream. The elements of an incomplete array are parsed only once.
#[derive(Debug, Default)]
pub struct ReplyParser {
    /// The expected length and the parsed elements of each incomplete array, outermost first.
    open_arrays: Vec<(usize, Vec<Value>)>,
    /// The length of the complete tokens of an incomplete encoded reply, and the elements that it lacks.
    encoded_progress: Option<(usize, usize)>,
}

impl ReplyParser {
    /// Consumes bytes from `input`. Returns `None` if the next reply is incomplete. After an
    /// error the position in the stream is lost, and the connection must be closed.
    pub fn parse_reply(&mut self, input: &mut BytesMut) -> Result<Option<Value>> {
        while let Some((token, rest)) = split_token(input)? {
            let rest_length = rest.len();
            let value = match token {
                Token::Null => Some(Value::Null),
                Token::Integer(integer) => Some(Value::Integer(integer)),
                Token::Error(text) => Some(Value::Error(ServerError::parse(text))),
                Token::String(bytes) => {
                    let length = bytes.len();
                    input.advance(input.len() - rest_length - b"\r\n".len() - length);
                    Some(Value::String(input.split_to(length).freeze()))
                }
                Token::Array(0) => Some(Value::Array(Vec::new())),
                Token::Array(_) if self.open_arrays.len() == MAX_DEPTH => {
                    let message = format!("arrays are nested more than {MAX_DEPTH} deep");
                    return Err(Error::Protocol(message));
                }
                Token::Array(length) => {
                    let elements = Vec::with_capacity(length.min(MAX_RESERVED_ELEMENTS));
                    self.open_arrays.push((length, elements));
                    None
                }
            };
            input.advance(input.len() - rest_length);
            if let Some(reply) = value.and_then(|value| self.add_value(value)) {
                return Ok(Some(reply));
            }
        }
        Ok(None)
    }

    /// As [`Self::parse_reply`], but returns any reply except an error as a string of its encoding.
    /// It consumes nothing until the reply is complete.
    pub(crate) fn split_encoded_reply(&mut self, input: &mut BytesMut) -> Result<Option<Value>> {
        if input.starts_with(b"-") {
            return self.parse_reply(input);
        }
        let (start, mut element_count) = self.encoded_progress.take().unwrap_or((0, 1));
        let length = input.len() - skip_elements(&input[start..], &mut element_count)?.len();
        if element_count > 0 {
            self.encoded_progress = Some((length, element_count));
            return Ok(None);
        }
        let reply = input.split_to(length).freeze();
        if length > MAX_RETAINED_BUFFER_BYTES {
            *input = BytesMut::from(&input[..]);
        }
        Ok(Some(Value::String(reply)))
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
    fn splits_encoded_replies_at_every_chunk_size() {
        let array = "*3\r\n%1\r\n$4\r\n-a\r\n\r\n_\r\n*0\r\n-ERR x\r\n";
        let encoded = format!("{array}-ERR y\r\n{array}");
        let array = Value::String(array.into());
        let error = Value::Error(ServerError::parse(b"ERR y"));
        for chunk_size in 1..=encoded.len() {
            let (mut parser, mut input) = (ReplyParser::default(), BytesMut::new());
            let mut replies = Vec::new();
            for chunk in encoded.as_bytes().chunks(chunk_size) {
                input.extend_from_slice(chunk);
                while let Some(reply) = parser.split_encoded_reply(&mut input).unwrap() {
                    replies.push(reply);
                }
            }
            assert_eq!(replies, [array.clone(), error.clone(), array.clone()]);
        }
    }

    #[test]
    fn input_does_not_retain_the_buffer_of_a_large_reply() {
        let length = MAX_RETAINED_BUFFER_BYTES;
        let mut input = BytesMut::from(&*format!("${length}\r\n{}\r\n:1", "x".repeat(length)));
        let result = ReplyParser::default().split_encoded_reply(&mut input);
        assert!(result.unwrap().unwrap().into_bytes().unwrap().is_unique());
        assert_eq!(input, ":1");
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
