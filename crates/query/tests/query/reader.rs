//! Runs a `FIND` that is given as text.

use waybill_engine::{Value, View, decode_row};
use waybill_protocol::{RequestParser, encode_request};
use waybill_query::{Page, Plan, ReadSource, RowSink, WorkBudget};
use waybill_store::{IoMode, ReadError};

/// Collects rows as `key=value,value`.
struct TextSink(Vec<String>);

impl RowSink for TextSink {
    type Error = ReadError;

    fn add_row(&mut self, key: &[u8], _: u64, row: &[u8]) -> Result<usize, ReadError> {
        let values = Vec::from_iter(decode_row(row).map(|(_, value)| match value {
            Value::Integer(integer) => integer.to_string(),
            Value::Bytes(bytes) => bytes.escape_ascii().to_string(),
        }));
        (self.0).push(format!("{}={}", key.escape_ascii(), values.join(",")));
        Ok(key.len() + row.len())
    }

    fn record_work(&mut self, _: usize) -> Result<(), ReadError> {
        Ok(())
    }
}

/// Runs `FIND arguments` once. Spaces separate the arguments.
pub fn read_page(
    view: &View,
    arguments: &str,
    budget: WorkBudget,
) -> Result<(Page, Vec<String>), String> {
    let request = encode_request(&format!("FIND {arguments}").split(' ').collect::<Vec<_>>());
    let mut parser = RequestParser::default();
    parser.parse(&request).unwrap();
    let plan = (parser.get_arguments(&request).take_query())
        .and_then(|query| Plan::bind_query(view.get_schema(), query));
    let Plan::Find(find) = plan.map_err(|error| error.to_string())? else {
        unreachable!("the query starts with FIND");
    };
    let (io_mode, mut sink) = (IoMode::Blocking, TextSink(Vec::new()));
    let page = find.read_page(ReadSource { view, io_mode }, budget, &mut sink);
    Ok((page.unwrap(), sink.0))
}

/// Follows the cursors of `FIND options ending`, and returns the total count and all rows.
pub fn read_all_pages(
    view: &View,
    options: &str,
    ending: &str,
    budget: WorkBudget,
) -> (usize, Vec<String>) {
    let (mut total_count, mut all_rows, mut cursor) = (0, Vec::new(), String::new());
    loop {
        let (page, rows) = read_page(view, &format!("{options}{cursor} {ending}"), budget).unwrap();
        assert!(page.row_count <= budget.examined_row_count);
        total_count += page.row_count;
        all_rows.extend(rows);
        match page.cursor {
            Some(next_cursor) => cursor = format!(" CURSOR {next_cursor}"),
            None => return (total_count, all_rows),
        }
    }
}

/// Returns all rows of `FIND options`, and checks that `COUNT` agrees.
pub fn find_rows(view: &View, options: &str) -> Vec<String> {
    let (_, rows) = read_all_pages(view, options, "LIMIT 1000", WorkBudget::default());
    let (count, _) = read_all_pages(view, options, "COUNT", WorkBudget::default());
    assert_eq!(count, rows.len(), "FIND {options}");
    rows
}

pub fn get_error(view: &View, arguments: &str) -> String {
    read_page(view, arguments, WorkBudget::default()).unwrap_err()
}
