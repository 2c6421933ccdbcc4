//! The ledger's tables, keys and rows.
//!
//! | Table | Key | Written by |
//! |---|---|---|
//! | `shipments` | tracking number | imports; updated by every scan commit |
//! | `events` | `<tracking number>/<event id in hex>` | scan commits |
//! | `depots` | depot number | scan commits |
//! | `inventory` | `<depot number>/<tracking number>` | scan commits |
//! | `heartbeat` | `0` | the lag monitor |
//!
//! Text columns are a function of the row's key, so any reader can check them.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use waybill_client::ColumnType::{self, Int, Text};
use waybill_client::{Import, Result, Transaction};

use crate::RowStyle;
use crate::text::{self, format_hex, parse_hex, scramble_bits};

/// The size of a shipment's key and column values.
pub const SHIPMENT_SIZE_BYTES: u64 = 200;
pub(crate) const DEPOT_COUNT: u32 = 300;

/// The name and the columns of each table.
pub const TABLES: [(&str, &[(&str, ColumnType)]); 5] = [
    (
        "shipments",
        &[
            ("scan_count", Int),
            ("status", Int),
            ("depot", Int),
            ("updated_at", Int),
            ("parties", Text),
        ],
    ),
    ("events", &[("detail", Text)]),
    ("depots", &[("scan_count", Int)]),
    ("inventory", &[("detail", Text)]),
    ("heartbeat", &[("sequence", Int)]),
];

pub(crate) fn get_unix_micros() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH);
    elapsed.unwrap_or_default().as_micros() as u64
}

/// The key of a shipment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrackingNumber(pub [u8; 18]);

impl TrackingNumber {
    /// Consecutive indexes give unrelated keys, so imports arrive unsorted.
    pub fn from_index(index: u64) -> Self {
        let hash = scramble_bits(index);
        let mut text = *b"SP0000000000000000";
        for (position, digit) in text[2..].iter_mut().enumerate() {
            *digit = b"0123456789ABCDEF"[(hash >> (4 * position)) as usize % 16];
        }
        Self(text)
    }

    /// Returns the prefix of the keys of this shipment's events.
    pub fn get_event_prefix(&self) -> [u8; 19] {
        let mut prefix = [b'/'; 19];
        prefix[..18].copy_from_slice(&self.0);
        prefix
    }

    /// Returns the text of the column `parties`.
    pub(crate) fn generate_parties(&self, style: RowStyle) -> text::Text {
        text::Text::generate(b"", style, self.get_seed(), 158)
    }

    pub(crate) fn get_seed(&self) -> u64 {
        let words = self.0[2..].as_chunks::<8>().0.iter();
        words.fold(0, |seed, word| {
            scramble_bits(seed ^ u64::from_le_bytes(*word))
        })
    }
}

/// Identifies a scan commit and its event. Later commits have higher ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventId(pub u64);

impl EventId {
    /// Returns an id above those of all earlier runs.
    pub(crate) fn from_current_time() -> Self {
        Self(get_unix_micros() * 1000)
    }

    pub(crate) fn from_key(key: &[u8]) -> Option<Self> {
        parse_hex(key.get(19..)?).map(Self)
    }

    /// Returns the key of this event of `shipment`.
    pub fn get_key(self, shipment: &TrackingNumber) -> [u8; 35] {
        let mut key = [0; 35];
        key[..19].copy_from_slice(&shipment.get_event_prefix());
        key[19..].copy_from_slice(&format_hex(self.0));
        key
    }

    pub(crate) fn generate_event_detail(self, style: RowStyle) -> text::Text {
        text::Text::generate(b"", style, self.0, 100)
    }

    pub(crate) fn generate_inventory_detail(self, style: RowStyle) -> text::Text {
        text::Text::generate(b"", style, !self.0, 30)
    }
}

/// Adds the new shipments that have `indexes` to `import`.
pub async fn put_shipments(
    import: &mut Import,
    indexes: Range<u64>,
    style: RowStyle,
) -> Result<()> {
    let updated_at: u64 = get_unix_micros();
    append_rows(import, indexes, |rows, index| {
        put_shipment(rows, index, 0, updated_at, style)
    })
    .await
}

pub(crate) fn put_shipment(
    rows: &mut Transaction,
    index: u64,
    scan_count: u64,
    updated_at: u64,
    style: RowStyle,
) {
    let key = TrackingNumber::from_index(index);
    let parties = key.generate_parties(style);
    let depot = (index % u64::from(DEPOT_COUNT)) as i64;
    let columns = [
        ("scan_count", (scan_count as i64).into()),
        ("status", 0.into()),
        ("depot", depot.into()),
        ("updated_at", (updated_at as i64).into()),
        ("parties", parties[..].into()),
    ];
    rows.put("shipments", key.0, &columns);
}

/// Adds to `import` what `put_row` writes for each of `indexes`.
pub(crate) async fn append_rows(
    import: &mut Import,
    indexes: Range<u64>,
    put_row: impl Fn(&mut Transaction, u64),
) -> Result<()> {
    let mut rows = Transaction::new();
    for index in indexes {
        rows.clear();
        put_row(&mut rows, index);
        import.append(&rows).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn event_keys_round_trip_and_sort_by_id() {
        let shipment = TrackingNumber::from_index(1);
        let ids = [0xf, 0x10, u64::MAX].map(EventId);
        let keys = ids.map(|id| id.get_key(&shipment));
        assert!(keys.is_sorted());
        assert_eq!(keys.map(|key| EventId::from_key(&key).unwrap()), ids);
        assert_eq!(&keys[1], b"SP5E50B001D1612965/0000000000000010");
    }
}
