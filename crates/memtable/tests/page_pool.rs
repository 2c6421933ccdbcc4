//! The page pool is process-wide, so this test has its own binary.

use std::iter;
use std::ops::Bound;

use waybill_entry::Concatenation;
use waybill_entry::EntryValue;
use waybill_memtable::{
    Entry, MemtableWriter, PooledPage, SequenceNumber, get_spare_page_bytes, prepare_spare_page,
    replace_lent_page,
};

/// Returns a memtable of about 20 MB whose values consist of `byte`.
fn fill_memtable(byte: u8) -> MemtableWriter {
    let mut writer = MemtableWriter::new(&Concatenation);
    for index in 0..20_000u32 {
        let (key, value) = (&index.to_le_bytes(), Some(&[byte; 1000][..]));
        writer.insert(Entry {
            key,
            version: 1,
            value: value.into(),
            sequence_number: SequenceNumber(1),
        });
    }
    writer
}

fn count_prepared_pages() -> usize {
    iter::repeat_with(|| prepare_spare_page(16 << 20))
        .take(1000)
        .take_while(|&has_worked| has_worked)
        .count()
}

#[test]
fn pages_are_prepared_on_demand_and_recycled() {
    assert_eq!(count_prepared_pages(), 0);
    let first = fill_memtable(1);
    assert_eq!(count_prepared_pages(), 8);
    drop(fill_memtable(2));
    assert_eq!(count_prepared_pages(), 0);

    let spare_bytes = get_spare_page_bytes();
    let _lent_pages = [PooledPage::allocate(), PooledPage::allocate()];
    assert!(get_spare_page_bytes() < spare_bytes);
    (0..5).for_each(|_| replace_lent_page());
    assert_eq!(get_spare_page_bytes(), spare_bytes);

    for (writer, byte) in [(first, 1), (fill_memtable(3), 3), (fill_memtable(4), 4)] {
        let entries = writer
            .get_memtable()
            .scan(Bound::Unbounded, false, SequenceNumber(1));
        assert_eq!(
            entries
                .filter(|entry| entry.value == EntryValue::Put(&[byte; 1000]))
                .count(),
            20_000
        );
    }
}
