//! The types of columns, and the text of their values in requests and replies.

use std::fmt;

use strum::VariantArray;

use crate::{Column, Error, Quoted, ReplyWriter, parse_integer};

/// The type of a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum ColumnType {
    /// A signed 64-bit integer.
    Int,
    /// UTF-8 text.
    Text,
    /// Arbitrary bytes.
    Bytes,
}

impl ColumnType {
    /// Returns the type whose keyword, in upper case, is `keyword`.
    pub fn parse(keyword: &[u8]) -> Option<Self> {
        let mut variants = Self::VARIANTS.iter().copied();
        variants.find(|variant| variant.as_str().as_bytes() == keyword)
    }

    /// Returns the keyword of the type.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Int => "INT",
            Self::Text => "TEXT",
            Self::Bytes => "BYTES",
        }
    }

    /// Returns whether the values of the type are [`Value::Integer`].
    #[inline]
    pub fn is_integer(self) -> bool {
        !matches!(self, Self::Text | Self::Bytes)
    }
}

impl fmt::Display for ColumnType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// The value of a non-null column, as it is stored. Values of one type are ordered as `cmp` defines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value<'a> {
    /// An `INT`.
    Integer(i64),
    /// A `TEXT` or `BYTES`.
    Bytes(&'a [u8]),
}

impl Value<'_> {
    /// Returns whether this is [`Self::Bytes`].
    #[inline]
    pub fn is_bytes(self) -> bool {
        matches!(self, Self::Bytes(_))
    }
}

impl Column {
    /// Converts `text` to the type of the column.
    #[inline(always)]
    pub fn parse_value<'a>(&self, text: &'a [u8]) -> Result<Value<'a>, Error> {
        let value = match self.column_type {
            ColumnType::Int => parse_integer(text).map(Value::Integer),
            ColumnType::Text => {
                (text.is_ascii() || str::from_utf8(text).is_ok()).then_some(Value::Bytes(text))
            }
            ColumnType::Bytes => Some(Value::Bytes(text)),
        };
        value.ok_or_else(|| self.reject_value(text))
    }

    #[cold]
    fn reject_value(&self, text: &[u8]) -> Error {
        let expected = match self.column_type {
            ColumnType::Int => "a signed 64-bit integer",
            _ => "valid UTF-8",
        };
        Error::invalid(format_args!(
            "column {} has type {}, and {} is not {expected}",
            self.name,
            self.column_type,
            Quoted(text)
        ))
    }
}

impl ReplyWriter<'_> {
    /// Writes the text of a value of `column_type`, as a bulk string.
    #[inline(always)]
    pub fn write_value(&mut self, column_type: ColumnType, value: Value<'_>) {
        debug_assert_eq!(column_type.is_integer(), !value.is_bytes());
        match value {
            Value::Integer(integer) => self.write_decimal(integer),
            Value::Bytes(bytes) => self.write_bytes(bytes),
        }
    }
}
