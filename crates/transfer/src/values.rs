//! The one encoding of keys and values that `export` and `tail` write, and that `import` reads.

use std::borrow::Cow;
use std::str::Utf8Error;

use waybill_client::ColumnType;

use crate::notation::{format_bytes, format_key, write_json_string, write_quoted};

/// A JSON parser that uses doubles, as JavaScript's does, rounds integers above this magnitude.
const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

/// A key or a value, ready for either format.
pub enum FieldValue<'a> {
    /// An absent column.
    Null,
    /// An integer.
    Digits(Cow<'a, [u8]>),
    /// `true` or `false`, which JSON does not quote.
    Keyword(&'a [u8]),
    /// A time or a decimal number, which JSON quotes, and which needs no escapes.
    Formatted(&'a [u8]),
    /// Any other text.
    Text(Cow<'a, str>),
}

impl<'a> FieldValue<'a> {
    /// Converts a key, or a part of one.
    #[inline]
    pub fn from_key(key: &'a [u8]) -> Self {
        Self::Text(format_key(key))
    }

    /// Converts what a node has sent for a column of `column_type`.
    #[inline]
    pub fn from_column(
        column_type: ColumnType,
        bytes: Option<&'a [u8]>,
    ) -> Result<Self, Utf8Error> {
        let Some(bytes) = bytes else {
            return Ok(Self::Null);
        };
        Ok(match column_type {
            ColumnType::Int => Self::Digits(bytes.into()),
            ColumnType::Bool => Self::Keyword(bytes),
            ColumnType::Timestamp | ColumnType::Decimal { .. } => Self::Formatted(bytes),
            ColumnType::Text => Self::Text(str::from_utf8(bytes)?.into()),
            ColumnType::Bytes => Self::Text(format_bytes(bytes).into()),
        })
    }

    /// Returns the text of a CSV cell, before its quotes and escapes.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Null => &[],
            Self::Digits(digits) => digits,
            Self::Keyword(text) | Self::Formatted(text) => text,
            Self::Text(text) => text.as_bytes(),
        }
    }

    /// Appends the value as JSON.
    #[inline]
    pub fn write_json(&self, output: &mut Vec<u8>) {
        match self {
            Self::Null => output.extend_from_slice(b"null"),
            Self::Digits(digits) if is_safe_integer(digits) => output.extend_from_slice(digits),
            Self::Digits(_) | Self::Formatted(_) => write_quoted(output, self.as_bytes()),
            Self::Keyword(keyword) => output.extend_from_slice(keyword),
            Self::Text(text) => write_json_string(output, text),
        }
    }
}

fn is_safe_integer(digits: &[u8]) -> bool {
    let parse_digits = || str::from_utf8(digits).ok()?.parse::<i64>().ok();
    digits.len() <= MAX_SAFE_INTEGER.ilog10() as usize
        || parse_digits().is_some_and(|integer| integer.unsigned_abs() <= MAX_SAFE_INTEGER)
}
