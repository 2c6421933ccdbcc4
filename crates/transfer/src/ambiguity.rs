//! CSV rows that have a second meaning. An import refuses them, so an export avoids them.

use crate::notation::is_same_name;

/// Returns whether `cells` are the `names` of the header, in any order or spelling.
pub fn is_header<'a>(
    cells: impl Iterator<Item = &'a [u8]> + Clone,
    mut names: impl Iterator<Item = &'a str> + Clone,
) -> bool {
    let is_match =
        |cell: &[u8], name: &str| str::from_utf8(cell).is_ok_and(|cell| is_same_name(cell, name));
    let is_name = |cell| {
        let mut names = names.clone().chain([""]);
        str::from_utf8(cell).is_ok_and(|cell| names.any(|name| is_same_name(cell, name)))
    };
    cells.clone().all(is_name)
        && names.all(|name| name.is_empty() || cells.clone().any(|cell| is_match(cell, name)))
}

/// Returns whether the quoted `cell` at `index` also reads as the end of one row, any further rows
/// and the start of another, each with `field_count` cells, if its quotes are data.
pub fn may_enclose_rows(cell: &str, delimiter: u8, index: usize, field_count: usize) -> bool {
    if memchr::memchr2(b'\r', b'\n', cell.as_bytes()).is_none() {
        return false;
    }
    let delimiter = char::from(delimiter);
    let count_cells = |line: &str| line.split(delimiter).count();
    let is_blank = |line: &str| line.split(delimiter).all(|cell| cell.trim().is_empty());
    let mut lines = cell.split(['\r', '\n']);
    (lines.next()).is_some_and(|first| index + count_cells(first) >= field_count)
        && (lines.next_back()).is_some_and(|last| count_cells(last) == index + 1)
        && lines.all(|line| count_cells(line) >= field_count || is_blank(line))
}
