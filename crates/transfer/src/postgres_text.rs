//! The cells of the text format of PostgreSQL's `COPY`, which MySQL's `INTO OUTFILE` resembles.

/// The cell that stands for null.
pub const NULL_CELL: &str = "\\N";
/// The line that may end the rows.
pub const END_MARKER: &str = "\\.";
/// The bytes that `COPY TO` writes after a backslash, and their values.
const ESCAPES: [(u8, u8); 7] = [
    (b'\\', b'\\'),
    (b'n', b'\n'),
    (b'r', b'\r'),
    (b't', b'\t'),
    (b'b', 0x08),
    (b'f', 0x0c),
    (b'v', 0x0b),
];

fn find_escape(letter: u8) -> Option<u8> {
    (ESCAPES.iter()).find_map(|&(other, value)| (other == letter).then_some(value))
}

/// Returns whether `COPY TO` can have written `cell` for another value than `cell` itself.
pub fn may_be_escaped(cell: &[u8]) -> bool {
    let (mut bytes, mut has_escape) = (cell.iter(), false);
    while bytes.any(|&byte| byte == b'\\') {
        if bytes
            .next()
            .and_then(|&letter| find_escape(letter))
            .is_none()
        {
            return cell == NULL_CELL.as_bytes();
        }
        has_escape = true;
    }
    has_escape
}

/// Returns the value that `COPY FROM` reads from `cell`, or `None` if it ends inside an escape.
pub fn unescape_cell(mut cell: &[u8]) -> Option<Vec<u8>> {
    let mut value = Vec::with_capacity(cell.len());
    while let Some(&byte) = cell.split_off_first() {
        if byte != b'\\' {
            value.push(byte);
        } else if let Some(number) = take_number(&mut cell, 8, 3) {
            value.push(number);
        } else {
            let letter = *cell.split_off_first()?;
            let number = (letter == b'x').then(|| take_number(&mut cell, 16, 2));
            value.push(number.flatten().or(find_escape(letter)).unwrap_or(letter));
        }
    }
    Some(value)
}

/// Removes up to `max_length` leading digits from `bytes`, and returns the low byte of their value.
fn take_number(bytes: &mut &[u8], radix: u32, max_length: usize) -> Option<u8> {
    let digits =
        (bytes.iter().take(max_length)).map_while(|&byte| char::from(byte).to_digit(radix));
    let (number, length) = digits.fold((0, 0), |(number, length), digit| {
        (number * radix + digit, length + 1)
    });
    *bytes = &bytes[length..];
    (length > 0).then_some(number as u8)
}
