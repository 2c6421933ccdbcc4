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
use waybill_client::{Client, Import, Result, Row};

/// The size of a shipment's key and column values.
pub const SHIPMENT_SIZE_BYTES: u64 = 200;
pub(crate) const DEPOT_COUNT: u32 = 300;
const PRELOAD_IMPORT_ROW_COUNT: u64 = 250_000;

const TABLES: [(&str, &[(&str, ColumnType)]); 5] = [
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

/// The SplitMix64 finalizer, which is a bijection.
pub(crate) fn scramble_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Returns `N` characters with 6 random bits each, which LZ4 and Snappy cannot compress.
fn generate_text<const N: usize>(seed: u64) -> [u8; N] {
    let mut text = [0; N];
    let mut state = scramble_bits(seed);
    for chunk in text.chunks_mut(8) {
        state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let characters = (scramble_bits(state) & 0x3f3f_3f3f_3f3f_3f3f) + 0x3030_3030_3030_3030;
        chunk.copy_from_slice(&characters.to_le_bytes()[..chunk.len()]);
    }
    text
}

/// The key of a shipment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TrackingNumber(pub [u8; 18]);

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
    pub fn generate_parties(&self) -> [u8; 158] {
        let words = self.0[2..].as_chunks::<8>().0.iter();
        generate_text(words.fold(0, |seed, word| {
            scramble_bits(seed ^ u64::from_le_bytes(*word))
        }))
    }
}

/// Identifies a scan commit and its event. Later commits have higher ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EventId(pub u64);

impl EventId {
    /// Returns an id above those of all earlier runs.
    pub fn from_current_time() -> Self {
        Self(get_unix_micros() * 1000)
    }

    pub fn from_key(key: &[u8]) -> Option<Self> {
        let digits = str::from_utf8(key.get(19..)?).ok()?;
        u64::from_str_radix(digits, 16).ok().map(Self)
    }

    pub fn get_key(self, shipment: &TrackingNumber) -> [u8; 35] {
        let mut key = [0; 35];
        key[..19].copy_from_slice(&shipment.get_event_prefix());
        for (position, digit) in key[19..].iter_mut().rev().enumerate() {
            *digit = b"0123456789abcdef"[(self.0 >> (4 * position)) as usize % 16];
        }
        key
    }

    pub fn generate_event_detail(self) -> [u8; 100] {
        generate_text(self.0)
    }

    pub fn generate_inventory_detail(self) -> [u8; 30] {
        generate_text(!self.0)
    }
}

/// Adds the new shipments that have `indexes` to `import`.
pub async fn put_shipments(import: &mut Import, indexes: Range<u64>) -> Result<()> {
    let updated_at = get_unix_micros() as i64;
    for index in indexes {
        let key = TrackingNumber::from_index(index);
        let parties = key.generate_parties();
        let depot = (index % u64::from(DEPOT_COUNT)) as i64;
        let columns = [
            ("scan_count", 0.into()),
            ("status", 0.into()),
            ("depot", depot.into()),
            ("updated_at", updated_at.into()),
            ("parties", (&parties).into()),
        ];
        import.put("shipments", key.0, &columns).await?;
    }
    Ok(())
}

/// Creates the tables, and those of the shipments `0..shipment_count` that do not exist.
/// Returns the number of shipments created.
pub async fn prepare_ledger(client: &Client, shipment_count: u64) -> Result<u64> {
    for (table, columns) in TABLES {
        client.create_table(table, columns, None).await?;
    }
    let first_index = find_first_missing_shipment(client, shipment_count).await?;
    for start in (first_index..shipment_count).step_by(PRELOAD_IMPORT_ROW_COUNT as usize) {
        let end = shipment_count.min(start + PRELOAD_IMPORT_ROW_COUNT);
        let mut import = client.begin_import().await?;
        put_shipments(&mut import, start..end).await?;
        import.commit().await?;
    }
    Ok(shipment_count - first_index)
}

/// Shipments are created in index order, so the existing ones form a prefix.
async fn find_first_missing_shipment(client: &Client, shipment_count: u64) -> Result<u64> {
    let mut candidates = 0..shipment_count;
    while !candidates.is_empty() {
        let index = candidates.start.midpoint(candidates.end);
        let key = TrackingNumber::from_index(index);
        match client.get::<Row>("shipments", key.0).await? {
            Some(_) => candidates.start = index + 1,
            None => candidates.end = index,
        }
    }
    Ok(candidates.start)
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

    #[test]
    fn text_is_printable_and_depends_on_the_key() {
        let texts = [1, 2].map(|index| TrackingNumber::from_index(index).generate_parties());
        assert!(texts.as_flattened().iter().all(u8::is_ascii_graphic));
        assert_ne!(texts[0], texts[1]);
    }
}
