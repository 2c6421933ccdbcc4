//! A client can point a feed cursor into a value that it has written, which is then decoded as
//! records. Nothing panics, and every change that the feed yields can be encoded.

#![no_main]

use libfuzzer_sys::fuzz_target;
use waybill_engine::{Change, FeedSink, decode_patch, decode_row};
use waybill_fuzz::{append_first_epoch, create_disk, open_database, run_command, split_phrase};
use waybill_protocol::FeedCursor;

/// More than the bytes of a record that precede its value.
const MAX_OFFSET: usize = 16;
const COMMIT_LSN: u64 = 5;

struct CheckingSink;

impl FeedSink for CheckingSink {
    fn begin_transaction(&mut self, _: u64, _: u64, _: Option<&[u8]>) {}

    fn add_change(&mut self, change: Change<'_>) {
        match change {
            Change::Put { table, row, .. }
            | Change::PutIfAbsent { table, row, .. }
            | Change::Fill { table, row, .. } => {
                assert!(decode_row(row).all(|(index, _)| table.get_column(index).is_some()));
            }
            Change::Merge { table, patch, .. } => {
                assert!(decode_patch(patch).all(|(index, _)| table.get_column(index).is_some()));
            }
            _ => {}
        }
    }

    fn end_transaction(&mut self, _: bool, _: Option<&[u8]>) {}

    fn is_full(&self) -> bool {
        false
    }
}

fuzz_target!(|input: (u8, u64, usize, &[u8])| {
    let (commit_lsn, frame_lsn, offset, value) = input;
    let database = open_database(&create_disk()).unwrap();
    append_first_epoch(&database);
    database.accept_writes();
    for command in [
        split_phrase("TABLE.CREATE t n INT s TEXT b BYTES"),
        split_phrase("IMPORT.BEGIN"),
        [split_phrase("IMPORT.PART 3 0 PUT t a 1 b"), vec![value]].concat(),
        split_phrase("COMMIT - IMPORT 3 1"),
    ] {
        run_command(&database, &command);
    }
    assert_eq!(database.get_view().get_lsn(), COMMIT_LSN);
    let cursors = (0..MAX_OFFSET).map(|offset| (COMMIT_LSN, COMMIT_LSN - 1, offset));
    for (commit_lsn, frame_lsn, offset) in
        cursors.chain([(commit_lsn.max(1).into(), frame_lsn, offset)])
    {
        let cursor = FeedCursor::Inside {
            commit_lsn,
            frame_lsn,
            offset,
        };
        drop(database.read_feed(cursor, &mut CheckingSink));
    }
});
