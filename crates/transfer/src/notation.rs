//! How values are written as text. Each notation has both of its directions here.

use std::borrow::Cow;
use std::num::IntErrorKind;

use anyhow::{Context, Result, bail, ensure};

use crate::postgres_text;

/// Starts a byte string in hexadecimal, as in PostgreSQL's `bytea` output.
const HEX_PREFIX: &str = "\\x";
/// The keys that mark a spreadsheet's row of sums, which is not data.
const TOTAL_LABELS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "sum"];
/// A spreadsheet prints a number of 12 or more digits with an exponent, and drops its last digits.
const MIN_ROUNDED_EXPONENT: u16 = 11;
/// Files with these delimiters are often written without any quoting.
pub const PLAIN_DELIMITERS: [u8; 2] = *b"|\t";
const FORMULA_PREFIXES: [char; 4] = ['=', '+', '-', '@'];
/// A spreadsheet that does not split at the export's delimiter starts a cell after each of these,
/// also inside the export's quotes.
const CELL_SEPARATORS: [char; 4] = [';', '\t', '\r', '\n'];
/// Precedes a formula there. The word joiner tells it from the apostrophe in text such as `'A';'-'`.
const INNER_ESCAPE: &str = "'\u{2060}";

pub fn is_total_label(text: &str) -> bool {
    let label = text.strip_suffix(':').unwrap_or(text);
    (TOTAL_LABELS.iter()).any(|total| label.eq_ignore_ascii_case(total))
}

/// Returns whether `text` is a long number as a spreadsheet saves it, such as `3.23457E+17`.
pub fn is_rounded_number(text: &str) -> bool {
    let [b'1'..=b'9', fraction @ .., b'E' | b'e', b'+', tens, ones] = text.as_bytes() else {
        return false;
    };
    let is_fraction = match fraction {
        [] => true,
        [b'.' | b',', digits @ ..] => digits.iter().all(u8::is_ascii_digit),
        _ => false,
    };
    is_fraction
        && [tens, ones].into_iter().all(u8::is_ascii_digit)
        && u16::from(tens - b'0') * 10 + u16::from(ones - b'0') >= MIN_ROUNDED_EXPONENT
}

/// Returns whether `character` is white space, a byte order mark, or a zero-width or direction mark.
pub fn is_invisible(character: char) -> bool {
    character.is_whitespace()
        || matches!(character, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}' | '\u{feff}')
}

/// Makes `Scan Count`, `scanCount` and `scan_count` equal.
pub fn normalize_name(name: &str) -> String {
    get_significant_characters(name).collect()
}

/// Compares as [`normalize_name`] does, but stops at the first difference.
pub fn is_same_name(first: &str, second: &str) -> bool {
    if let ([first_byte, ..], [second_byte, ..]) = (first.as_bytes(), second.as_bytes())
        && first_byte.is_ascii_alphanumeric()
        && second_byte.is_ascii_alphanumeric()
        && !first_byte.eq_ignore_ascii_case(second_byte)
    {
        return false;
    }
    get_significant_characters(first).eq(get_significant_characters(second))
}

fn get_significant_characters(name: &str) -> impl Iterator<Item = char> {
    let is_significant =
        |character: &char| !is_invisible(*character) && !matches!(character, '_' | '-');
    name.chars()
        .filter(is_significant)
        .flat_map(char::to_lowercase)
}

/// Quotes the start of `text` for an error message.
pub fn quote_excerpt(text: &str) -> String {
    match text.char_indices().nth(60) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

pub fn format_bytes(bytes: &[u8]) -> String {
    format!("{HEX_PREFIX}{}", hex::encode(bytes))
}

/// Returns `bytes` as they are if they are UTF-8 and cannot be mistaken for hexadecimal notation,
/// and otherwise in that notation.
pub fn format_text(bytes: &[u8]) -> Cow<'_, str> {
    let text = (str::from_utf8(bytes).ok()).filter(|text| !text.starts_with(HEX_PREFIX));
    text.map_or_else(|| format_bytes(bytes).into(), Cow::Borrowed)
}

/// Appends `bytes` as a JSON string, in hexadecimal if they are not UTF-8 or start with `\x`.
#[inline]
pub fn write_json_text(output: &mut Vec<u8>, bytes: &[u8]) {
    if has_byte(bytes, |byte| needs_json_escape(byte) | !byte.is_ascii()) {
        return write_json_string(output, &format_text(bytes));
    }
    write_quoted(output, bytes);
}

/// Appends `text` as a JSON string.
pub fn write_json_string(output: &mut Vec<u8>, text: &str) {
    if has_byte(text.as_bytes(), needs_json_escape) {
        return serde_json::to_writer(output, text).expect("a write to a vector cannot fail");
    }
    write_quoted(output, text.as_bytes());
}

#[inline]
pub fn write_quoted(output: &mut Vec<u8>, bytes: &[u8]) {
    output.push(b'"');
    output.extend_from_slice(bytes);
    output.push(b'"');
}

#[inline]
fn needs_json_escape(byte: u8) -> bool {
    (byte < b' ') | (byte == b'"') | (byte == b'\\')
}

/// Unlike `any`, a fold has no early exit, so the compiler vectorizes it.
#[inline]
fn has_byte(bytes: &[u8], is_match: impl Fn(u8) -> bool) -> bool {
    (bytes.iter()).fold(0, |found, &byte| found | u8::from(is_match(byte))) != 0
}

pub fn parse_bytes(text: &str) -> Result<Vec<u8>> {
    let digits = text.trim().strip_prefix(HEX_PREFIX);
    let bytes = digits.and_then(|digits| hex::decode(digits).ok());
    bytes.with_context(|| {
        let excerpt = quote_excerpt(text);
        format!("expected {HEX_PREFIX} and pairs of hexadecimal digits, got {excerpt}")
    })
}

/// Returns `key` itself if that is printable and reads back as the same key, and otherwise its
/// hexadecimal form.
pub fn format_key(key: &[u8]) -> Cow<'_, str> {
    let is_printable_ascii = !has_byte(key, |byte| !(b' '..=b'~').contains(&byte));
    let is_literal = |text: &&str| {
        !is_total_label(text)
            && (is_printable_ascii || !text.contains(char::is_control))
            && parse_key(text).is_ok_and(|parsed| *parsed == *key)
    };
    let literal = str::from_utf8(key).ok().filter(is_literal);
    literal.map_or_else(|| format_bytes(key).into(), Cow::Borrowed)
}

pub fn parse_key(text: &str) -> Result<Cow<'_, [u8]>> {
    ensure!(!text.is_empty(), "the key is empty");
    ensure!(
        text.trim_matches(is_invisible).len() == text.len(),
        "the key {} starts or ends with white space; --trim removes it",
        quote_excerpt(text)
    );
    ensure!(
        !is_rounded_number(text),
        "the key {text:?} is a number that a spreadsheet has rounded; format the column as text \
         and fill it from the original, or write the key as {}",
        format_bytes(text.as_bytes())
    );
    if text.starts_with(HEX_PREFIX) {
        return Ok(parse_bytes(text)?.into());
    }
    Ok(text.as_bytes().into())
}

/// Accepts a fraction of one or two zeros, which programs add to columns that have nulls. Three
/// zeros could be a group of thousands.
pub fn parse_integer(text: &str) -> Result<i64> {
    let digits = text.trim();
    let digits = (digits.strip_suffix(".0").or(digits.strip_suffix(".00"))).unwrap_or(digits);
    digits.parse().or_else(|error: std::num::ParseIntError| {
        let excerpt = quote_excerpt(text);
        match error.kind() {
            IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => {
                bail!("{excerpt} is outside the range of a signed 64-bit integer")
            }
            _ if !text.contains(char::is_numeric) => {
                bail!("expected an integer, got {excerpt}; --null names a value that means null")
            }
            _ => bail!(
                "expected an integer without digit grouping, fraction, exponent or unit, \
                 got {excerpt}"
            ),
        }
    })
}

/// Returns whether a spreadsheet, which may trim a cell first, would evaluate `text`.
fn is_formula(text: &str) -> bool {
    text.starts_with(['\t', '\r']) || text.trim_start().starts_with(FORMULA_PREFIXES)
}

fn needs_apostrophe(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    text.is_empty() || is_formula(text) || is_rounded_number(text)
}

/// Returns `false` only if no formula follows one of the [`CELL_SEPARATORS`]. It is vectorized, as [`has_byte`] is.
fn may_have_inner_formula(text: &[u8]) -> bool {
    let pairs = text.iter().zip(text.get(1..).unwrap_or_default());
    let is_match = |(&byte, &next_byte): (&u8, &u8)| {
        let is_plain =
            (next_byte >= b'0') & next_byte.is_ascii() & (next_byte != b'=') & (next_byte != b'@');
        ((byte < b' ') | (byte == b';')) & !is_plain
    };
    pairs.fold(0, |found, pair| found | u8::from(is_match(pair))) != 0
}

/// Adds or removes the [`INNER_ESCAPE`] of each formula after one of the [`CELL_SEPARATORS`].
fn convert_inner_formulas(text: &str, is_escaping: bool) -> Cow<'_, str> {
    if !may_have_inner_formula(text.as_bytes()) {
        return text.into();
    }
    let mut parts = text.split_inclusive(CELL_SEPARATORS);
    let mut output = parts.next().unwrap_or_default().to_owned();
    for mut part in parts {
        let is_padding = |character: char| character.is_whitespace() || character == '"';
        let start = part
            .trim_start_matches(INNER_ESCAPE)
            .trim_start_matches(is_padding);
        match start.starts_with(FORMULA_PREFIXES) {
            true if is_escaping => output.push_str(INNER_ESCAPE),
            true => part = part.strip_prefix(INNER_ESCAPE).unwrap_or(part),
            false => {}
        }
        output.push_str(part);
    }
    output.into()
}

/// Puts an apostrophe before text that a spreadsheet would evaluate as a formula, before empty text,
/// because an empty CSV cell is null, and before text that an import would refuse as rounded.
pub fn escape_cell(text: &str) -> Cow<'_, str> {
    let text = convert_inner_formulas(text, true);
    if needs_apostrophe(&text) {
        return format!("'{text}").into();
    }
    text
}

/// Returns whether `cell`, if it has no quotes, may be in the text format of PostgreSQL. Between commas
/// or semicolons only its null counts, because other backslashes there are mostly those of paths.
pub fn may_be_escaped(cell: &[u8], delimiter: u8) -> bool {
    match PLAIN_DELIMITERS.contains(&delimiter) {
        true => postgres_text::may_be_escaped(cell),
        false => cell == postgres_text::NULL_CELL.as_bytes(),
    }
}

/// Returns whether an export quotes `cell`. A spreadsheet may split a line at commas, semicolons
/// and tabs at once, which must not expose a formula. Other delimiters than the comma get as few
/// quotes as that allows, because many of their readers take a quote for data.
pub fn needs_quotes(cell: &str, delimiter: u8) -> bool {
    let bytes = cell.as_bytes();
    let has_separator = || {
        let mut indexes = memchr::memchr2_iter(b',', b';', bytes);
        indexes.any(|index| delimiter == b',' || is_formula(&cell[index + 1..]))
    };
    let is_special = |byte: u8| {
        matches!(byte, b'"' | b'\r' | b'\n' | b'\t')
            | ((byte == delimiter) & (byte != b',') & (byte != b';'))
    };
    let may_be_special = |byte: u8| {
        (byte < b' ')
            | (byte == b'"')
            | (byte == b',')
            | (byte == b';')
            | (byte == b'\\')
            | (byte == delimiter)
    };
    cell.is_empty()
        || has_byte(bytes, may_be_special)
            && (has_separator() || has_byte(bytes, is_special) || may_be_escaped(bytes, delimiter))
}

/// Reverses [`escape_cell`]. Other leading apostrophes are data, as in `'s-Hertogenbosch`.
pub fn unescape_cell(cell: &str) -> Cow<'_, str> {
    let text = cell
        .strip_prefix('\'')
        .filter(|text| needs_apostrophe(text));
    convert_inner_formulas(text.unwrap_or(cell), false)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn cell_round_trips_and_is_never_empty_or_a_formula(text in "['=+@\t\r\n;\" \u{2060}a-]{0,6}") {
            let cell = escape_cell(&text);
            prop_assert!(!cell.is_empty() && !is_formula(&cell));
            for part in cell.split([';', '\t', '\r', '\n']).skip(1) {
                prop_assert!(!is_formula(part.trim_start_matches('"')));
            }
            prop_assert_eq!(&*unescape_cell(&cell), &text);
        }

        #[test]
        fn formula_after_a_separator_is_never_missed(text in "[;\t\n][ \"'\u{2060}\u{a0}\u{3000}]{0,2}[=+@-]") {
            prop_assert!(may_have_inner_formula(text.as_bytes()));
        }

        #[test]
        fn key_round_trips(key in proptest::string::bytes_regex(r"(?-u)(\\x)?[ \n\xff0ak]{0,4}").unwrap()) {
            let text = format_key(&key);
            prop_assert_eq!(&*parse_key(&text).unwrap(), &key[..]);
        }
    }

    #[test]
    fn parses_only_unambiguous_integers() {
        for (text, expected) in [(" -7 ", -7), ("+7", 7), ("007", 7), ("7.0", 7), ("7.00", 7)] {
            assert_eq!(parse_integer(text).unwrap(), expected);
        }
        for text in ["7.000", "7,000", "7.5", "7e3", "9223372036854775808", ".0"] {
            assert!(parse_integer(text).is_err(), "{text}");
        }
    }
}
