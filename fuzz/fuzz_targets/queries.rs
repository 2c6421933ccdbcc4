//! Runs `FIND`s with arbitrary arguments and cursors. Nothing panics, and pages of any size add up
//! to the result of one large page.

#![no_main]

use std::sync::{Arc, LazyLock};

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use waybill_engine::View;
use waybill_fuzz::{append_first_epoch, create_disk, open_database, run_command, split_phrase};
use waybill_protocol::{RequestParser, encode_request};
use waybill_query::{Page, Plan, ReadSource, RowSink, WorkBudget};
use waybill_store::{IoMode, ReadError};

const PHRASES: &str = "INDEX plain,INDEX unique,INDEX plain EQ 1,EQ 2,PREFIX,FROM,BEFORE,WHERE n,WHERE s,COLUMNS,COLUMNS 1 s,PACKED,REV,CURSOR,LIMIT,\
    COUNT,EQ,NE,LT,GE,n,s,a,b,a/,0,1,2,-1,-9223372036854775808,18446744073709551615";

static VIEW: LazyLock<Arc<View>> = LazyLock::new(|| {
    let database = open_database(&create_disk()).unwrap();
    append_first_epoch(&database);
    database.accept_writes();
    for command in [
        "TABLE.CREATE t n INT s TEXT",
        "COMMIT - PUT t a 2 n 1 s a PUT t a/1 2 n 1 s b PUT t a/2 1 n -1 PUT t b 1 s a PUT t c 0",
        "INDEX.CREATE - t plain 2 s n",
        "INDEX.CREATE - t unique 2 n s UNIQUE",
    ] {
        run_command(&database, &split_phrase(command));
    }
    database.get_view()
});

#[derive(Arbitrary, Debug)]
enum Argument<'a> {
    Phrase(u8),
    Bytes(&'a [u8]),
}

struct RowList(Vec<Vec<u8>>);

impl RowSink for RowList {
    type Error = ReadError;

    fn add_row(&mut self, key: &[u8], _: u64, row: &[u8]) -> Result<usize, ReadError> {
        self.0.push([key, row].concat());
        Ok(key.len() + row.len())
    }

    fn record_work(&mut self, _: usize) -> Result<(), ReadError> {
        Ok(())
    }
}

/// Returns `None` if the query is invalid.
fn read_page(arguments: &[&[u8]], budget: WorkBudget, rows: &mut RowList) -> Option<Page> {
    let request = encode_request(&[&split_phrase("FIND t"), arguments].concat());
    let mut parser = RequestParser::default();
    parser.parse(&request).unwrap();
    let query = parser.get_arguments(&request).take_query().ok()?;
    let Plan::Find(find) = Plan::bind_query(VIEW.get_schema(), query).ok()? else {
        unreachable!("the query starts with FIND");
    };
    let (view, io_mode) = (&**VIEW, IoMode::Blocking);
    Some((find.read_page(ReadSource { view, io_mode }, budget, rows)).unwrap())
}

/// Returns `None` also if the query has a cursor of its own.
fn read_all_pages(arguments: &[&[u8]], budget: WorkBudget) -> Option<(usize, Vec<Vec<u8>>)> {
    let mut rows = RowList(Vec::new());
    let mut page = read_page(arguments, budget, &mut rows)?;
    let mut row_count = page.row_count;
    while let Some(cursor) = page.cursor {
        let arguments = [&[b"CURSOR", cursor.as_bytes()], arguments].concat();
        page = read_page(&arguments, budget, &mut rows)?;
        row_count += page.row_count;
    }
    Some((row_count, rows.0))
}

fuzz_target!(|input: (u8, Vec<Argument>)| {
    let phrases: Vec<_> = PHRASES.split(',').collect();
    let arguments = Vec::from_iter(input.1.iter().flat_map(|argument| match *argument {
        Argument::Phrase(index) => split_phrase(phrases[usize::from(index) % phrases.len()]),
        Argument::Bytes(bytes) => vec![bytes],
    }));
    let budget = WorkBudget {
        examined_row_count: usize::from(input.0 % 4) + 1,
        ..WorkBudget::default()
    };
    if let Some(result) = read_all_pages(&arguments, budget) {
        assert_eq!(
            read_all_pages(&arguments, WorkBudget::default()),
            Some(result)
        );
    }
});
