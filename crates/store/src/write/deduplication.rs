//! Removes the entries of a batch that later ones supersede. No view lies inside a batch, so a hot
//! row needs only its last entry.

use waybill_entry::{EntryValue, MergeOperator};
use waybill_memtable::Entry;
use xxhash_rust::xxh3::xxh3_64;

/// The keys that are remembered. A collision only leaves an entry in the batch.
const SLOT_COUNT: usize = 512;
/// Searching this many entries costs about as much as inserting one.
const SEARCHES_PER_INSERT: usize = 8;
/// The search can stop after this many entries, once it costs more than it has saved.
const MIN_SEARCH_COUNT: usize = 32;

/// `entries` must belong to one table, and be in the order of their sequence numbers.
pub(super) fn remove_superseded_entries(
    entries: &mut Vec<Entry<'_>>,
    operator: &dyn MergeOperator,
) {
    let mut last_indexes = [u32::MAX; SLOT_COUNT];
    let mut is_superseded = vec![false; entries.len()];
    let mut superseded_count = 0;
    for (index, entry) in entries.iter().enumerate() {
        if index >= MIN_SEARCH_COUNT + superseded_count * SEARCHES_PER_INSERT {
            break;
        }
        let slot = &mut last_indexes[xxh3_64(entry.key) as usize % SLOT_COUNT];
        let older_index = std::mem::replace(slot, index as u32) as usize;
        if (entries.get(older_index)).is_some_and(|older| is_superseded_by(older, entry, operator))
        {
            is_superseded[older_index] = true;
            superseded_count += 1;
        }
    }
    if superseded_count > 0 {
        let mut flags = is_superseded.into_iter();
        entries.retain(|_| flags.next() == Some(false));
    }
}

fn is_superseded_by(older: &Entry<'_>, newer: &Entry<'_>, operator: &dyn MergeOperator) -> bool {
    older.key == newer.key
        && match (older.value, newer.value) {
            (EntryValue::Merge(older), EntryValue::Merge(newer)) => {
                let base_version = operator.get_base_version(newer);
                base_version.is_some() && base_version == operator.get_base_version(older)
            }
            (_, newer) => !newer.is_operand(),
        }
}

#[cfg(test)]
mod tests {
    use waybill_entry::MergeOutcome;

    use super::*;
    use crate::SequenceNumber;

    /// An operand is its base version, or empty if it has none.
    struct BaseVersions;

    impl MergeOperator for BaseVersions {
        fn apply(&self, _: Option<&[u8]>, _: &[u8], _: &mut Vec<u8>) -> MergeOutcome {
            unreachable!("deduplication folds no operand")
        }

        fn combine(&self, _: (u64, &[u8]), _: (u64, &[u8]), _: &mut Vec<u8>) -> MergeOutcome {
            unreachable!("deduplication folds no operand")
        }

        fn get_base_version(&self, operand: &[u8]) -> Option<u64> {
            operand.first().copied().map(u64::from)
        }
    }

    #[test]
    fn keeps_each_entry_that_a_later_operand_needs() {
        use EntryValue::{Delete, Merge, Put};
        let writes: [(_, EntryValue<&[u8]>, _); _] = [
            (b"a", Put(b""), false),
            (b"a", Put(b""), true),
            (b"b", Merge(b""), false),
            (b"a", Merge(&[1]), false),
            (b"b", Delete, true),
            (b"a", Merge(&[1]), true),
            (b"b", Merge(b""), true),
            (b"b", Merge(b""), true),
            (b"a", Merge(b""), true),
        ];
        let mut entries =
            Vec::from_iter((0..).zip(writes).map(|(version, (key, value, _))| Entry {
                key,
                version,
                value,
                sequence_number: SequenceNumber(version),
            }));
        let mut expected = entries.clone();
        expected.retain(|entry| writes[entry.version as usize].2);

        remove_superseded_entries(&mut entries, &BaseVersions);

        assert_eq!(entries, expected);
    }
}
