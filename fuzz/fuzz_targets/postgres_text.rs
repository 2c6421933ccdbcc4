//! No cell makes the reader of PostgreSQL's escapes panic, and it reverses their writer.

#![no_main]

// The crate of this module would add the client and its TLS to the build.
#[expect(dead_code, reason = "only the reader of rows needs the end marker")]
#[path = "../../crates/transfer/src/postgres_text.rs"]
mod postgres_text;

use postgres_text::{may_be_escaped, unescape_cell};

libfuzzer_sys::fuzz_target!(|cell: &[u8]| {
    let value = unescape_cell(cell);
    if may_be_escaped(cell) {
        assert!(value.is_some_and(|value| value.len() < cell.len()));
    }
    let escaped = cell.iter().flat_map(|&byte| match byte {
        b'\\' => vec![b'\\'; 2],
        b'\n' => b"\\n".to_vec(),
        0x80.. => format!("\\{byte:03o}").into_bytes(),
        _ => vec![byte],
    });
    assert_eq!(
        unescape_cell(&Vec::from_iter(escaped)).as_deref(),
        Some(cell)
    );
});
