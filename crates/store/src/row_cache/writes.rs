//! How the writer keeps the entries current. Each call must precede the publication of its change.

use std::sync::atomic::Ordering::Relaxed;

use arrayvec::ArrayVec;
use waybill_memtable::Entry;
use waybill_prefetch::issue_deferred_prefetches;

use super::change_log::{BulkChange, ChangeLog, RetainedChange};
use super::entry::{EntryEditor, EntryKey, EntryKind};
use super::{KeyFilter, TableCache};
use crate::SequenceNumber;

/// The number of writes whose CPU cache misses overlap.
const BATCH_LENGTH: usize = 16;
const PREFIX_KINDS: [EntryKind; 2] = [EntryKind::ForwardPrefix, EntryKind::ReversePrefix];

impl TableCache {
    /// Applies `writes`, which are in the order of their sequence numbers. No view lies between them.
    pub fn apply_writes(&self, writes: &[Entry<'_>]) {
        self.apply_to_kinds(writes, &[EntryKind::Row], Some);
        self.apply_to_kinds(writes, &PREFIX_KINDS, |key| {
            self.key_prefix.get_complete_prefix(key)
        });
    }

    /// `kinds` share one hash, and `get_name` returns the name of the entries that can have a key.
    fn apply_to_kinds<'a>(
        &self,
        writes: &[Entry<'a>],
        kinds: &[EntryKind],
        get_name: impl Fn(&'a [u8]) -> Option<&'a [u8]>,
    ) {
        let changes = self.get_change_log(kinds[0]);
        if writes
            .last()
            .is_none_or(|last| changes.try_skip_writes(last.sequence_number))
        {
            return;
        }
        let sets = &self.shared.sets;
        let mut editor = EntryEditor::new(self.shared.operator, self.expiry_lsn.load(Relaxed));
        let first_sequence = writes[0].sequence_number;
        let published_sequence = SequenceNumber(self.shared.published_sequence.load(Relaxed));
        for batch in writes.chunks(BATCH_LENGTH) {
            let mut targets = ArrayVec::<_, BATCH_LENGTH>::new();
            for write in batch {
                if let Some(name) = get_name(write.key) {
                    let key = EntryKey::new(self.id, kinds[0], name);
                    sets.prefetch_set(key.hash);
                    targets.push((key, write));
                }
            }
            issue_deferred_prefetches();
            targets.retain(|(key, write)| {
                let mut guard = sets.lock_set(key.hash);
                guard.set.record_write(write.sequence_number);
                sets.remove_old_versions(&mut guard.set, published_sequence);
                guard.set.prefetch_entries(key.hash)
            });
            issue_deferred_prefetches();
            for (key, write) in targets {
                let mut guard = sets.lock_set(key.hash);
                for &kind in kinds {
                    if let Some(way) = self.find_valid_way(&mut guard, &EntryKey { kind, ..key }) {
                        guard.keep_old_version(way, first_sequence);
                        guard.update_entry(way, |entry| entry.apply_write(write, &mut editor));
                    }
                }
            }
        }
        sets.evict_excess();
    }

    /// Invalidates the entries that can have a row with `from <= key < before`.
    pub fn delete_range(&self, from: &[u8], before: &[u8], sequence: SequenceNumber) {
        let change = BulkChange::RangeDelete {
            from: from.into(),
            before: before.into(),
        };
        // Deletes of one prefix can be so frequent that they would displace the other changes.
        match self.key_prefix.get_scan_prefix(from, Some(before)) {
            Some(prefix) => {
                self.remove_prefix(prefix, sequence);
                self.add_change(&[&self.row_changes], change, sequence);
            }
            None => self.add_table_change(change, sequence),
        }
    }

    /// Later fills lack the rows with a version below `expiry_lsn`, which older views still have.
    pub fn expire_rows(&self, expiry_lsn: u64, sequence: SequenceNumber) {
        self.expiry_lsn.store(expiry_lsn, Relaxed);
        self.row_changes.record_sequence(sequence);
        self.prefix_changes.record_sequence(sequence);
    }

    /// Invalidates the entries that `filter` admits.
    pub fn commit_import(&self, filter: KeyFilter, sequence: SequenceNumber) {
        self.add_table_change(BulkChange::Import(filter), sequence);
    }

    fn remove_prefix(&self, prefix: &[u8], sequence: SequenceNumber) {
        if self.prefix_changes.try_skip_writes(sequence) {
            return;
        }
        let key = EntryKey::new(self.id, PREFIX_KINDS[0], prefix);
        let mut guard = self.shared.sets.lock_set(key.hash);
        guard.set.record_write(sequence);
        for kind in PREFIX_KINDS {
            if let Some((way, _)) = guard.set.find_entry(&EntryKey { kind, ..key }) {
                guard.remove_entry(way);
            }
        }
    }

    fn add_table_change(&self, change: BulkChange, sequence: SequenceNumber) {
        self.add_change(&[&self.row_changes, &self.prefix_changes], change, sequence);
    }

    fn add_change(&self, logs: &[&ChangeLog], change: BulkChange, sequence: SequenceNumber) {
        let change = RetainedChange::new(change, self.shared.change_bytes.clone());
        for log in logs {
            log.add_change(&change, sequence, self.shared.get_change_budget_bytes());
        }
    }
}
