//! Decodes a complete reply of a known shape, without building a `Value` for each element.

use bytes::Bytes;

use crate::token::{Token, skip_elements, split_token};
use crate::value::parse_decimal;
use crate::{Error, Result, ServerError};

/// A position in the reply to a command with `Command::keep_reply_encoded`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Decoder<'a> {
    reply: &'a Bytes,
    unread: &'a [u8],
}

impl<'a> Decoder<'a> {
    pub fn new(reply: &'a Bytes) -> Self {
        Self {
            reply,
            unread: reply,
        }
    }

    pub fn into_unread(self) -> Bytes {
        self.reply.slice_ref(self.unread)
    }

    /// Reads the header of an array, and returns its length.
    #[inline]
    pub fn begin_array(&mut self) -> Result<usize> {
        match self.read_token()? {
            Token::Array(length) => Ok(length),
            token => Err(reject_token(token, "an array")),
        }
    }

    /// Reads the header of an array of `expected_length` elements.
    #[inline]
    pub fn begin_tuple(&mut self, expected_length: usize) -> Result<()> {
        match self.begin_array()? {
            length if length == expected_length => Ok(()),
            length => Err(Error::Protocol(format!(
                "expected {expected_length} elements, got {length}"
            ))),
        }
    }

    /// Reads the header of a map, and returns the number of its entries.
    #[inline]
    pub fn begin_map(&mut self) -> Result<usize> {
        match self.read_token()? {
            Token::Array(length) if length % 2 == 0 => Ok(length / 2),
            token => Err(reject_token(token, "a map")),
        }
    }

    /// Collects `count` results of `read_item`.
    #[inline]
    pub fn read_items<T>(
        &mut self,
        count: usize,
        mut read_item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = Vec::with_capacity(count.min(self.unread.len()));
        for _ in 0..count {
            items.push(read_item(self)?);
        }
        Ok(items)
    }

    #[inline]
    pub fn read_array<T>(
        &mut self,
        read_element: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let length = self.begin_array()?;
        self.read_items(length, read_element)
    }

    #[inline]
    pub fn read_map<K, V>(
        &mut self,
        read_key: impl Fn(&mut Self) -> Result<K>,
        read_value: impl Fn(&mut Self) -> Result<V>,
    ) -> Result<Vec<(K, V)>> {
        let length = self.begin_map()?;
        self.read_items(length, |entry| Ok((read_key(entry)?, read_value(entry)?)))
    }

    /// Reads null, or else calls `read_element`.
    #[inline]
    pub fn read_optional<T>(
        &mut self,
        read_element: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        let start = *self;
        if matches!(self.read_token()?, Token::Null) {
            return Ok(None);
        }
        *self = start;
        read_element(self).map(Some)
    }

    #[inline(always)]
    pub fn read_slice(&mut self) -> Result<&'a [u8]> {
        match self.read_token()? {
            Token::String(bytes) => Ok(bytes),
            token => Err(reject_token(token, "a string")),
        }
    }

    #[inline(always)]
    pub fn read_bytes(&mut self) -> Result<Bytes> {
        self.read_slice().map(|bytes| self.reply.slice_ref(bytes))
    }

    pub fn read_string(&mut self) -> Result<String> {
        let text = str::from_utf8(self.read_slice()?).map(str::to_owned);
        text.map_err(|error| Error::Protocol(format!("expected text: {error}")))
    }

    /// Reads a non-negative integer, which may be sent as a decimal string.
    #[inline]
    pub fn read_u64(&mut self) -> Result<u64> {
        let token = self.read_token()?;
        let value = match token {
            Token::Integer(value) => u64::try_from(value).ok(),
            Token::String(digits) => parse_decimal(digits),
            _ => None,
        };
        value.ok_or_else(|| reject_token(token, "a non-negative integer"))
    }

    /// Skips `count` elements with all that they contain.
    pub fn skip_elements(&mut self, mut count: usize) -> Result<()> {
        self.unread = skip_elements(self.unread, &mut count)?;
        (count == 0).then_some(()).ok_or_else(reject_end)
    }

    #[inline(always)]
    fn read_token(&mut self) -> Result<Token<'a>> {
        let (token, rest) = split_token(self.unread)?.ok_or_else(reject_end)?;
        self.unread = rest;
        Ok(token)
    }
}

#[cold]
fn reject_end() -> Error {
    Error::Protocol("the reply lacks an element".into())
}

#[cold]
fn reject_token(token: Token, expected: &str) -> Error {
    match token {
        Token::Error(text) => Error::Server(ServerError::parse(text)),
        Token::String(_) => Error::Protocol(format!("expected {expected}, got a string")),
        token => Error::Protocol(format!("expected {expected}, got {token:?}")),
    }
}
