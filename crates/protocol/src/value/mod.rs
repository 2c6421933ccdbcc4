//! The types of columns, and the text of their values in requests and replies.

mod decimal;
mod timestamp;

use std::fmt;
use std::sync::LazyLock;

use smallvec::SmallVec;

use self::decimal::{format_decimal, parse_decimal};
pub use self::timestamp::Timestamp;
use crate::limits::MAX_DECIMAL_SCALE;
use crate::{Column, Error, Quoted, ReplyWriter, parse_integer};

/// The text of a [`Value::Integer`]. It needs no allocation.
pub type ValueText = SmallVec<[u8; 32]>;

/// The type of a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnType {
    /// A signed 64-bit integer.
    Int,
    /// UTF-8 text.
    Text,
    /// Arbitrary bytes.
    Bytes,
    /// `false` or `true`, stored as 0 or 1.
    Bool,
    /// A [`Timestamp`], stored as microseconds since the Unix epoch.
    Timestamp,
    /// An exact number, stored as a signed 64-bit count of its last digit's units.
    Decimal {
        /// The number of digits after the decimal point, at most [`MAX_DECIMAL_SCALE`].
        scale: u8,
    },
}

/// Why a text is no value of a type. Its `Display` output continues a sentence about that text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum ValueError {
    #[error("is not a signed 64-bit integer")]
    NotInteger,
    #[error("is not valid UTF-8")]
    NotText,
    #[error("is not true or false")]
    NotBool,
    #[error("is not an RFC 3339 time with an offset, such as 2027-03-01T14:00:00+01:00")]
    NotTimestamp,
    #[error("is a leap second, which no timestamp stands for")]
    LeapSecond,
    #[error("is not a number without digit grouping, exponent or unit, such as -1234.5")]
    NotDecimal,
    #[error("has more than {0} digits after the decimal point")]
    Inexact(u8),
    #[error("is outside the range of that type")]
    OutOfRange,
}

impl ColumnType {
    /// Returns the type whose keyword, in upper case, is `keyword`.
    pub fn parse(keyword: &[u8]) -> Option<Self> {
        let decimals = (0..=MAX_DECIMAL_SCALE).map(|scale| Self::Decimal { scale });
        let plain_types = [
            Self::Int,
            Self::Text,
            Self::Bytes,
            Self::Bool,
            Self::Timestamp,
        ];
        (plain_types.into_iter().chain(decimals))
            .find(|variant| variant.as_str().as_bytes() == keyword)
    }

    /// Returns the keyword of the type.
    pub fn as_str(self) -> &'static str {
        static DECIMAL_KEYWORDS: LazyLock<Vec<String>> = LazyLock::new(|| {
            (0..=u8::MAX)
                .map(|scale| format!("DECIMAL({scale})"))
                .collect()
        });
        match self {
            Self::Int => "INT",
            Self::Text => "TEXT",
            Self::Bytes => "BYTES",
            Self::Bool => "BOOL",
            Self::Timestamp => "TIMESTAMP",
            Self::Decimal { scale } => &DECIMAL_KEYWORDS[usize::from(scale)],
        }
    }

    /// Converts `text` to a value of this type. Nothing is rounded.
    #[inline(always)]
    pub fn parse_value(self, text: &[u8]) -> Result<Value<'_>, ValueError> {
        Ok(match self {
            Self::Int => Value::Integer(parse_integer(text).ok_or(ValueError::NotInteger)?),
            Self::Text if !text.is_ascii() && str::from_utf8(text).is_err() => {
                return Err(ValueError::NotText);
            }
            Self::Text | Self::Bytes => Value::Bytes(text),
            Self::Bool => Value::Integer(parse_bool(text)?.into()),
            Self::Timestamp => Value::Integer(Timestamp::parse(text)?.get_unix_microseconds()),
            Self::Decimal { scale } => Value::Integer(parse_decimal(text, scale)?),
        })
    }

    /// Returns the text of a [`Value::Integer`] of this type. Equal values have the same text.
    pub fn format_integer(self, integer: i64) -> ValueText {
        match self {
            Self::Bool if integer == 0 => ValueText::from_slice(b"false"),
            Self::Bool => ValueText::from_slice(b"true"),
            Self::Timestamp => Timestamp::clamp_unix_microseconds(integer).format(),
            Self::Decimal { scale } => format_decimal(integer, scale),
            Self::Int | Self::Text | Self::Bytes => format_decimal(integer, 0),
        }
    }

    /// Returns whether the values of the type are [`Value::Integer`].
    #[inline]
    pub fn is_integer(self) -> bool {
        !matches!(self, Self::Text | Self::Bytes)
    }
}

fn parse_bool(text: &[u8]) -> Result<bool, ValueError> {
    if text == b"1" || text.eq_ignore_ascii_case(b"true") {
        Ok(true)
    } else if text == b"0" || text.eq_ignore_ascii_case(b"false") {
        Ok(false)
    } else {
        Err(ValueError::NotBool)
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
    /// A value of any type but `TEXT` and `BYTES`.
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
        (self.column_type.parse_value(text)).map_err(|error| self.reject_value(text, error))
    }

    #[cold]
    fn reject_value(&self, text: &[u8], error: ValueError) -> Error {
        Error::invalid(format_args!(
            "column {} has type {}, and {} {error}",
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
            Value::Bytes(bytes) => self.write_bytes(bytes),
            Value::Integer(integer) if column_type == ColumnType::Int => {
                self.write_decimal(integer)
            }
            Value::Integer(integer) => self.write_formatted_integer(column_type, integer),
        }
    }

    #[inline(never)]
    fn write_formatted_integer(&mut self, column_type: ColumnType, integer: i64) {
        self.write_bytes(&column_type.format_integer(integer));
    }
}

#[cfg(test)]
mod tests;
