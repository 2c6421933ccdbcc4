//! The table `wide_rows`, with a counter and 16 text columns per tracking number.
//!
//! A text starts with its revision. The rest is a function of that, the key and the column.

use waybill_client::{ColumnType, ColumnValue, Transaction, encode_command};

use crate::RowStyle;
use crate::commits::Commit;
use crate::ledger::TrackingNumber;
use crate::reply::{ReplyReader, ReplyResult, require_that};
use crate::text::{Text, format_hex, parse_hex, scramble_bits};

const TEXT_COLUMNS: [&str; 16] = [
    "c0", "c1", "c2", "c3", "c4", "c5", "c6", "c7", "c8", "c9", "c10", "c11", "c12", "c13", "c14",
    "c15",
];
const REVISION_BYTES: usize = 8;
const TEXT_BYTES: usize = 64;

pub(crate) fn list_columns() -> Vec<(&'static str, ColumnType)> {
    let texts = TEXT_COLUMNS.map(|name| (name, ColumnType::Text));
    [&[("scan_count", ColumnType::Int)], &texts[..]].concat()
}

fn generate_value(
    key: &TrackingNumber,
    column_index: usize,
    revision: u32,
    style: RowStyle,
) -> Text {
    let bits: u64 = u64::from(revision) << 32 | column_index as u64;
    let prefix: &[u8] = &format_hex(bits)[..REVISION_BYTES];
    Text::generate(
        prefix,
        style,
        key.get_seed() ^ bits,
        TEXT_BYTES - REVISION_BYTES,
    )
}

fn generate_values(key: &TrackingNumber, revision: u32, style: RowStyle) -> [Text; 16] {
    std::array::from_fn(|index| generate_value(key, index, revision, style))
}

/// Adds the initial row that has `index` to `transaction`.
pub(crate) fn put_row(transaction: &mut Transaction, index: u64, style: RowStyle) {
    let key = TrackingNumber::from_index(index);
    let values = generate_values(&key, 0, style);
    let mut columns: Vec<(&str, ColumnValue)> = vec![("scan_count", 0.into())];
    columns.extend(
        TEXT_COLUMNS
            .into_iter()
            .zip(values.iter().map(|value| value[..].into())),
    );
    transaction.put("wide_rows", key.0, &columns);
}

pub(crate) fn encode_increment(commit: &Commit, id: &[u8], output: &mut Vec<u8>) {
    let key: &[u8] = &commit.shipment.0;
    encode_command(
        output,
        &[
            b"COMMIT",
            id,
            b"INCR",
            b"wide_rows",
            key,
            b"scan_count",
            b"1",
        ],
    );
}

pub(crate) fn encode_update(commit: &Commit, id: &[u8], output: &mut Vec<u8>) {
    let key: &TrackingNumber = &commit.shipment;
    let index: usize = scramble_bits(commit.event_id.0) as usize % TEXT_COLUMNS.len();
    let value: Text = generate_value(key, index, commit.event_id.0 as u32, commit.style);
    #[rustfmt::skip]
    encode_command(output, &[
        b"COMMIT", id,
        b"UPDATE", b"wide_rows", &key.0, b"1", TEXT_COLUMNS[index].as_bytes(), &value,
        b"INCR", b"wide_rows", &key.0, b"scan_count", b"1",
    ]);
}

pub(crate) fn encode_replacement(commit: &Commit, id: &[u8], output: &mut Vec<u8>) {
    const HEAD_COUNT: usize = 13;
    let values = generate_values(&commit.shipment, commit.event_id.0 as u32, commit.style);
    let mut depot = itoa::Buffer::new();
    #[rustfmt::skip]
    let head: [&[u8]; HEAD_COUNT] = [
        b"COMMIT", id,
        b"INCR", b"depots", depot.format(commit.depot).as_bytes(), b"scan_count", b"1",
        b"PUT", b"wide_rows", &commit.shipment.0, b"17", b"scan_count", b"0",
    ];
    let arguments: [&[u8]; HEAD_COUNT + 2 * TEXT_COLUMNS.len()] =
        std::array::from_fn(|index| match index.checked_sub(HEAD_COUNT) {
            None => head[index],
            Some(offset) if offset % 2 == 0 => TEXT_COLUMNS[offset / 2].as_bytes(),
            Some(offset) => &values[offset / 2],
        });
    encode_command(output, &arguments);
}

/// Checks that each text was written to this row and column.
pub(crate) fn check_row(
    key: &TrackingNumber,
    style: RowStyle,
    reply: &mut ReplyReader,
) -> ReplyResult<()> {
    let is_complete: bool = reply.read_row_header()? == (&key.0, 1 + TEXT_COLUMNS.len() as u64)
        && reply.read_string()? == b"scan_count";
    require_that(is_complete, "the wide row has a wrong key or wrong columns")?;
    reply.read_string()?;
    for (index, column) in TEXT_COLUMNS.iter().enumerate() {
        let (name, value) = (reply.read_string()?, reply.read_string()?);
        let revision: Option<u64> = value.get(..REVISION_BYTES).and_then(parse_hex);
        let is_intact: bool = name == column.as_bytes()
            && revision.is_some_and(|revision| {
                *value == *generate_value(key, index, revision as u32, style)
            });
        require_that(is_intact, "the wide row has a wrong text")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reply::{ReplyError, encode_row};

    #[test]
    fn rejects_the_text_of_another_column() {
        let key = TrackingNumber::from_index(1);
        let check_values = |values: &[Text]| {
            let mut columns: Vec<&[u8]> = vec![b"scan_count", b"0"];
            for (name, value) in TEXT_COLUMNS.iter().zip(values) {
                columns.extend([name.as_bytes(), value]);
            }
            let mut reply: Vec<u8> = Vec::new();
            encode_row(&mut reply, &key.0, &columns);
            check_row(&key, RowStyle::Fixed, &mut ReplyReader::new(&reply))
        };
        let mut values = generate_values(&key, 7, RowStyle::Fixed);
        assert_eq!(check_values(&values), Ok(()));
        values.swap(14, 15);
        assert!(matches!(
            check_values(&values),
            Err(ReplyError::Unexpected(_))
        ));
    }
}
