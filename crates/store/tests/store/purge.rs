//! Purges: they change no row, and leave no deleted value in any file.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use waybill_store::{EntryValue, Purge, PurgeWait, StoreOptions, WriteLoad};
use waybill_vfs::read_whole_file;

use crate::fixture::{
    DIRECTORY, Fixture, TABLE, TABLE_OPTIONS, assert_matches_model, create_options, format_key,
    generate_value,
};
use crate::workload::Workload;

fn count_files_with(fixture: &Fixture, bytes: &[u8]) -> usize {
    let has_bytes = |name: &String| {
        let contents = read_whole_file(&fixture.file_system, &Path::new(DIRECTORY).join(name));
        let contents = contents.unwrap().unwrap();
        contents.windows(bytes.len()).any(|window| window == bytes)
    };
    (fixture.list_sorted_files().into_iter().filter(has_bytes)).count()
}

fn advance_purge(fixture: &Fixture, purge: &Purge) -> Option<PurgeWait> {
    fixture.run_compactions();
    fixture.store.advance_purge(purge).unwrap()
}

#[test]
fn purge_removes_each_kind_of_dead_value_also_from_spares_and_held_files() {
    const MARKER_SEEDS: [u64; 4] = [1 << 40, 2 << 40, 3 << 40, 4 << 40];
    // The keys 1,000 to 1,099 have this prefix.
    for prefix in [&[][..], &format_key(1000)[..17]] {
        let options = StoreOptions {
            spare_bytes: 1 << 30,
            ..create_options()
        };
        let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
        fixture.store.set_write_load(WriteLoad::Busy);
        let mut markers = (1000..).zip(MARKER_SEEDS.map(generate_value));
        let (index, value) = markers.next().unwrap();
        fixture.lsn += 1;
        fixture.write_row(TABLE, &format_key(index), Some(&value));
        fixture.lsn += 1;
        let expiry_lsn = fixture.lsn;
        for (index, value) in markers {
            fixture.write_row(TABLE, &format_key(index), Some(&value));
        }
        fixture.put_rows((0..1000).chain(1004..10_000));
        fixture.complete_checkpoint();
        let old_view = fixture.store.get_view();
        fixture.expire_rows(TABLE, expiry_lsn);
        fixture.lsn += 1;
        fixture.write_row(TABLE, &format_key(1001), None);
        fixture.write_row(TABLE, &format_key(1002), Some(b"new"));
        fixture.delete_index_range(1003..1004);
        fixture.lsn += 1;
        fixture.write_entry(TABLE, &format_key(1004), EntryValue::Merge(b"suffix"));
        fixture.complete_checkpoint();
        fixture.run_compactions();
        let count_markers =
            || MARKER_SEEDS.map(|seed| count_files_with(&fixture, &generate_value(seed)));
        assert_eq!(count_markers(), [1; 4]);

        let initial = fixture.store.get_statistics();
        let purge = fixture.store.begin_purge(TABLE, prefix, None);
        assert_eq!(advance_purge(&fixture, &purge), Some(PurgeWait::Readers));
        drop(old_view);
        assert_eq!(advance_purge(&fixture, &purge), None);
        assert_eq!(count_markers(), [0; 4]);
        assert_matches_model(&fixture.store.get_view());
        assert_eq!(fixture.get_table_statistics().entry_count, 9997);
        let written_bytes =
            fixture.store.get_statistics().compacted_bytes - initial.compacted_bytes;
        assert_eq!(written_bytes < initial.file_bytes / 4, !prefix.is_empty());
    }
}

#[test]
fn purges_beside_a_random_workload_end_and_change_no_row() {
    let mut finished_count = 0;
    // The disk of the last seed counts as low.
    for seed in [0, 1, 2, 3, 4, 14] {
        let (mut workload, mut purges) = (Workload::new(seed), BTreeMap::<_, Arc<Purge>>::new());
        let store = workload.fixture.store.clone();
        for step in 0..1500 {
            workload.run_step().unwrap();
            let table = workload.fixture.model.keys().choose(&mut workload.random);
            if let Some(&table) = table.filter(|_| step % 20 == 0) {
                let prefix = format!("{:02}/", workload.random.random_range(0..50));
                let prefix = &prefix.as_bytes()[..workload.random.random_range(0..=3)];
                (purges.entry(table)).or_insert_with(|| store.begin_purge(table, prefix, None));
            }
            purges.retain(|_, purge| {
                let is_finished = store.advance_purge(purge).unwrap().is_none();
                finished_count += usize::from(is_finished);
                !is_finished
            });
            if step % 5 == 0 {
                workload.check_reads();
            }
        }
        let mut fixture = workload.into_fixture();
        fixture.complete_checkpoint();
        for purge in purges.values() {
            assert_eq!(advance_purge(&fixture, purge), None, "seed={seed}");
        }
        assert_matches_model(&fixture.store.get_view());
    }
    assert!(finished_count > 20, "finished_count={finished_count}");
}
