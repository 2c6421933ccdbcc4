//! Rows, and conversions between column values and Rust types.

use bytes::Bytes;

use crate::decoder::Decoder;
use crate::value::parse_decimal;
use crate::{ColumnType, Decimal, Error, Result, Timestamp};

/// The column names and values of a row to write. Columns that are left out are null.
pub type Columns<'a> = [(&'a str, ColumnValue<'a>)];

/// A value to write to a column, or to compare with one. Create it with `into()`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnValue<'a> {
    /// A value of an `INT` column.
    Int(i64),
    /// A value of a `TEXT` or `BYTES` column, or the text of any other value.
    Bytes(&'a [u8]),
    /// A value of a `BOOL` column.
    Bool(bool),
    /// A value of a `TIMESTAMP` column.
    Timestamp(Timestamp),
    /// A value of a `DECIMAL` column.
    Decimal(Decimal),
}

impl ColumnValue<'_> {
    /// Calls `consume` with the text that a request has for the value.
    #[inline]
    pub fn with_text<T>(self, consume: impl FnOnce(&[u8]) -> T) -> T {
        match self {
            Self::Int(integer) => consume(itoa::Buffer::new().format(integer).as_bytes()),
            Self::Bytes(bytes) => consume(bytes),
            Self::Bool(value) => consume(&ColumnType::Bool.format_integer(value.into())),
            Self::Timestamp(timestamp) => consume(&timestamp.format()),
            Self::Decimal(decimal) => consume(decimal.to_string().as_bytes()),
        }
    }
}

impl From<bool> for ColumnValue<'_> {
    fn from(value: bool) -> Self {
        Self::Bool(value)
    }
}

impl From<Timestamp> for ColumnValue<'_> {
    fn from(value: Timestamp) -> Self {
        Self::Timestamp(value)
    }
}

impl From<Decimal> for ColumnValue<'_> {
    fn from(value: Decimal) -> Self {
        Self::Decimal(value)
    }
}

impl From<i64> for ColumnValue<'_> {
    fn from(value: i64) -> Self {
        Self::Int(value)
    }
}

impl<'a, T: AsRef<[u8]> + ?Sized> From<&'a T> for ColumnValue<'a> {
    fn from(value: &'a T) -> Self {
        Self::Bytes(value.as_ref())
    }
}

/// A row that was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The key.
    pub key: Bytes,
    /// Changes whenever the row is written. Pass it to
    /// [`Transaction::check_version`](crate::Transaction::check_version).
    pub version: u64,
    /// The names and values of the columns that are not null, as text.
    pub columns: Vec<(Bytes, Bytes)>,
}

impl Row {
    /// Converts the value of `column`. Request an `Option` if the column may be null.
    pub fn get<T: FromColumn>(&self, column: &str) -> Result<T> {
        let entry = self.columns.iter().find(|(name, _)| name == column);
        T::from_column(entry.map(|(_, value)| value)).ok_or_else(|| Error::ColumnType {
            key: self.key.to_vec(),
            column: column.to_owned(),
            expected: std::any::type_name::<T>(),
        })
    }

    pub(crate) fn decode(decoder: &mut Decoder) -> Result<Self> {
        decoder.begin_tuple(3)?;
        Self::decode_fields(decoder)
    }

    pub(crate) fn decode_fields(decoder: &mut Decoder) -> Result<Self> {
        Ok(Self {
            key: decoder.read_bytes()?,
            version: decoder.read_u64()?,
            columns: decoder.read_map(Decoder::read_bytes, Decoder::read_bytes)?,
        })
    }
}

/// As [`Row`], but borrowed from a [`RowPage`](crate::RowPage).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are those of `Row`")]
pub struct RowRef<'a> {
    pub key: &'a [u8],
    pub version: u64,
    pub columns: Vec<(&'a [u8], &'a [u8])>,
}

impl<'a> RowRef<'a> {
    /// Replaces this row with the next one of `decoder`, and reuses the allocation of `columns`.
    pub(crate) fn decode_next(&mut self, decoder: &mut Decoder<'a>) -> Result<()> {
        decoder.begin_tuple(3)?;
        (self.key, self.version) = (decoder.read_slice()?, decoder.read_u64()?);
        self.columns.clear();
        for _ in 0..decoder.begin_map()? {
            (self.columns).push((decoder.read_slice()?, decoder.read_slice()?));
        }
        Ok(())
    }
}

/// A type that reads return in place of a [`Row`].
///
/// ```
/// use waybill_client::{FromRow, Result, Row};
///
/// struct Shipment {
///     scan_count: i64,
///     recipient: Option<String>,
/// }
///
/// impl FromRow for Shipment {
///     fn from_row(row: Row) -> Result<Self> {
///         Ok(Self { scan_count: row.get("scan_count")?, recipient: row.get("recipient")? })
///     }
/// }
/// ```
pub trait FromRow: Sized {
    /// Converts `row`.
    fn from_row(row: Row) -> Result<Self>;
}

impl FromRow for Row {
    fn from_row(row: Row) -> Result<Self> {
        Ok(row)
    }
}

/// A type that [`Row::get`] can return.
pub trait FromColumn: Sized {
    /// Converts `value`, which is `None` for a null column. Returns `None` if that is impossible.
    fn from_column(value: Option<&Bytes>) -> Option<Self>;
}

impl FromColumn for i64 {
    fn from_column(value: Option<&Bytes>) -> Option<Self> {
        parse_decimal(value?)
    }
}

impl FromColumn for u64 {
    fn from_column(value: Option<&Bytes>) -> Option<Self> {
        parse_decimal(value?)
    }
}

impl FromColumn for bool {
    fn from_column(value: Option<&Bytes>) -> Option<Self> {
        str::from_utf8(value?).ok()?.parse().ok()
    }
}

impl FromColumn for Timestamp {
    fn from_column(value: Option<&Bytes>) -> Option<Self> {
        str::from_utf8(value?).ok()?.parse().ok()
    }
}

impl FromColumn for Decimal {
    fn from_column(value: Option<&Bytes>) -> Option<Self> {
        Self::from_str_exact(str::from_utf8(value?).ok()?).ok()
    }
}

impl FromColumn for String {
    fn from_column(value: Option<&Bytes>) -> Option<Self> {
        str::from_utf8(value?).ok().map(str::to_owned)
    }
}

impl FromColumn for Vec<u8> {
    fn from_column(value: Option<&Bytes>) -> Option<Self> {
        Some(value?.to_vec())
    }
}

impl FromColumn for Bytes {
    fn from_column(value: Option<&Bytes>) -> Option<Self> {
        value.cloned()
    }
}

impl<T: FromColumn> FromColumn for Option<T> {
    fn from_column(value: Option<&Bytes>) -> Option<Self> {
        match value {
            None => Some(None),
            Some(_) => T::from_column(value).map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_columns_and_reports_mismatches() {
        let row = Row {
            key: "k".into(),
            version: 1,
            columns: vec![("count".into(), "-5".into()), ("name".into(), "x".into())],
        };
        assert_eq!(row.get::<i64>("count").unwrap(), -5);
        assert_eq!(row.get::<Option<String>>("name").unwrap().unwrap(), "x");
        assert_eq!(row.get::<Option<i64>>("absent").unwrap(), None);
        assert!(row.get::<i64>("absent").is_err());
        assert!(row.get::<Option<i64>>("name").is_err());
        let message = row.get::<u64>("count").unwrap_err().to_string();
        assert_eq!(message, "column count of row \"k\" is not u64");
    }
}
