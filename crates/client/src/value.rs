//! An untyped reply.

use bytes::Bytes;
use waybill_protocol::ReplyWriter;

use crate::{Error, Result, ServerError};

/// A RESP reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    /// The absence of a value.
    Null,
    /// A signed integer.
    Integer(i64),
    /// A simple or bulk string.
    String(Bytes),
    /// An error reply.
    Error(ServerError),
    /// An array, or a map as alternating keys and values.
    Array(Vec<Value>),
}

impl Value {
    /// Converts an error reply into an [`Error::Server`].
    pub fn into_result(self) -> Result<Self> {
        match self {
            Self::Error(error) => Err(Error::Server(error)),
            value => Ok(value),
        }
    }

    /// Returns the elements of an array.
    pub fn into_array(self) -> Result<Vec<Self>> {
        match self {
            Self::Array(elements) => Ok(elements),
            value => Err(value.into_mismatch("an array")),
        }
    }

    /// Returns the elements of an array of exactly `N` elements.
    pub fn into_tuple<const N: usize>(self) -> Result<[Self; N]> {
        self.into_array()?.try_into().map_err(|elements: Vec<_>| {
            Error::Protocol(format!("expected {N} elements, got {}", elements.len()))
        })
    }

    /// Returns the entries of a map.
    pub fn into_pairs(self) -> Result<impl Iterator<Item = (Self, Self)>> {
        let mut elements = self.into_array()?.into_iter();
        if elements.len() % 2 != 0 {
            let message = format!("expected a map, got {} elements", elements.len());
            return Err(Error::Protocol(message));
        }
        Ok(std::iter::from_fn(move || {
            elements.next().zip(elements.next())
        }))
    }

    /// Returns the bytes of a string, or the decimal digits of an integer.
    pub fn into_bytes(self) -> Result<Bytes> {
        match self {
            Self::String(bytes) => Ok(bytes),
            Self::Integer(value) => Ok(value.to_string().into()),
            value => Err(value.into_mismatch("a string")),
        }
    }

    /// As [`Self::into_bytes`], for UTF-8 text.
    pub fn into_string(self) -> Result<String> {
        String::from_utf8(self.into_bytes()?.into())
            .map_err(|error| Error::Protocol(format!("expected text: {error}")))
    }

    /// Returns a non-negative integer, which may be sent as a decimal string.
    pub fn into_u64(self) -> Result<u64> {
        let value = match &self {
            Self::Integer(value) => u64::try_from(*value).ok(),
            Self::String(bytes) => parse_decimal(bytes),
            _ => None,
        };
        value.ok_or_else(|| self.into_mismatch("a non-negative integer"))
    }

    /// Writes this value for a `Decoder`, with integers in decimal. Fails if it contains an error.
    pub(crate) fn encode(self, writer: &mut ReplyWriter) -> Result<()> {
        match self {
            Self::Null => writer.write_null(),
            Self::Array(elements) => {
                writer.begin_array(elements.len());
                (elements.into_iter()).try_for_each(|element| element.encode(writer))?;
            }
            value => writer.write_bytes(&value.into_bytes()?),
        }
        Ok(())
    }

    fn into_mismatch(self, expected: &str) -> Error {
        match self {
            Self::Error(error) => Error::Server(error),
            Self::Array(_) => Error::Protocol(format!("expected {expected}, got an array")),
            value => Error::Protocol(format!("expected {expected}, got {value:?}")),
        }
    }
}

pub(crate) fn parse_decimal<T: std::str::FromStr>(digits: &[u8]) -> Option<T> {
    str::from_utf8(digits).ok()?.parse().ok()
}
