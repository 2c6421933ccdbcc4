//! Records: the resolved effects that commits and imports carry.

use waybill_store::{EntryValue, TableId};

use super::schema::SchemaChange;
use super::{Decoder, FormatError, append_bytes, append_varint};

const PUT: u8 = 1;
const DELETE: u8 = 2;
const DELETE_RANGE: u8 = 3;
/// Only segment versions 1 to 3 have it.
const POSTCARD_SCHEMA: u8 = 4;
const MERGE: u8 = 5;
const SCHEMA: u8 = 6;
const RETURNED_VALUES: u8 = 7;
const PUT_ENTRY: u8 = 16;
const DELETE_ENTRY: u8 = 17;

/// One effect of a transaction.
#[derive(Debug, PartialEq, Eq)]
pub enum Record<'a> {
    /// The after-image of a row, an [operand](super::operand) or a deletion.
    Row {
        table: TableId,
        key: &'a [u8],
        value: EntryValue<&'a [u8]>,
    },
    /// Deletes the rows of earlier transactions with `from <= key < before`.
    DeleteRange {
        table: TableId,
        from: &'a [u8],
        before: &'a [u8],
    },
    Schema(Box<SchemaChange>),
    /// The [values](super::returned_values) with which a resend of the commit is answered.
    ReturnedValues(&'a [u8]),
    /// Writes an entry of an index, or deletes it if `value` is `None`.
    IndexEntry {
        index: TableId,
        key: &'a [u8],
        value: Option<&'a [u8]>,
    },
}

impl<'a> Record<'a> {
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        let (kind, table, first, second) = match *self {
            Self::Row { table, key, value } => (
                match value {
                    EntryValue::Put(_) => PUT,
                    EntryValue::Merge(_) => MERGE,
                    EntryValue::Delete => DELETE,
                },
                table,
                key,
                value.into_bytes(),
            ),
            Self::DeleteRange {
                table,
                from,
                before,
            } => (DELETE_RANGE, table, from, Some(before)),
            Self::IndexEntry { index, key, value } => {
                (value.map_or(DELETE_ENTRY, |_| PUT_ENTRY), index, key, value)
            }
            Self::ReturnedValues(values) => {
                output.push(RETURNED_VALUES);
                return append_bytes(output, values);
            }
            Self::Schema(ref change) => {
                output.push(SCHEMA);
                return append_bytes(output, &change.encode());
            }
        };
        output.push(kind);
        append_varint(output, table.into());
        append_bytes(output, first);
        if let Some(second) = second {
            append_bytes(output, second);
        }
    }

    /// Consumes one record. After an error, the decoder is at an unspecified offset.
    #[inline]
    pub fn decode(decoder: &mut Decoder<'a>) -> Result<Self, FormatError> {
        let kind = decoder.take_byte()?;
        match kind {
            PUT | MERGE | DELETE | DELETE_RANGE | PUT_ENTRY | DELETE_ENTRY => {}
            RETURNED_VALUES => return decoder.take_bytes().map(Self::ReturnedValues),
            SCHEMA | POSTCARD_SCHEMA => {
                let change = match kind {
                    SCHEMA => SchemaChange::decode(decoder.take_bytes()?),
                    _ => SchemaChange::decode_postcard(decoder.take_bytes()?),
                };
                return Ok(Self::Schema(change?.into()));
            }
            _ => {
                return Err(FormatError::invalid(format_args!(
                    "unknown record kind {kind}"
                )));
            }
        }
        let table = TableId::try_from(decoder.take_varint()?).map_err(FormatError::invalid)?;
        let key = decoder.take_bytes()?;
        Ok(match kind {
            PUT => Self::Row {
                table,
                key,
                value: EntryValue::Put(decoder.take_bytes()?),
            },
            MERGE => Self::Row {
                table,
                key,
                value: EntryValue::Merge(decoder.take_bytes()?),
            },
            DELETE => Self::Row {
                table,
                key,
                value: EntryValue::Delete,
            },
            PUT_ENTRY | DELETE_ENTRY => Self::IndexEntry {
                index: table,
                key,
                value: (kind == PUT_ENTRY)
                    .then(|| decoder.take_bytes())
                    .transpose()?,
            },
            _ => Self::DeleteRange {
                table,
                from: key,
                before: decoder.take_bytes()?,
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn decodes_whole_record_and_reports_prefix_as_incomplete(
            table: TableId, key: Vec<u8>, value: Option<Vec<u8>>,
        ) {
            for record in [
                Record::Row { table, key: &key, value: value.as_deref().into() },
                Record::Row { table, key: &key, value: EntryValue::Merge(&key) },
                Record::IndexEntry { index: table, key: &key, value: value.as_deref() },
                Record::ReturnedValues(&key),
                Record::DeleteRange { table, from: &key, before: b"z" },
                Record::Schema(Box::new(SchemaChange::DropTable(table))),
            ] {
                let mut bytes = Vec::new();
                record.encode(&mut bytes);
                for length in 0..bytes.len() {
                    prop_assert_eq!(Record::decode(&mut Decoder(&bytes[..length])), Err(FormatError::Incomplete));
                }
                prop_assert_eq!(Record::decode(&mut Decoder(&bytes)), Ok(record));
            }
        }
    }

    #[test]
    fn rejects_unknown_kind() {
        assert_eq!(
            Record::decode(&mut Decoder(&[9])),
            Err(FormatError::invalid("unknown record kind 9"))
        );
    }
}
