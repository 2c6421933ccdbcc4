//! Reads the rows of a JSON Lines file.
//!
//! Values stay unparsed until their column's type is known, so a number never passes through a
//! floating-point type.

use std::borrow::Cow;
use std::fmt;
use std::io::{BufRead, BufReader, Read};
use std::ops::Range;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use waybill_client::ColumnType;

use super::blocks::{BLOCK_BYTES, Block, encode_blocks};
use super::encoder::{EncodedRows, RowEncoder, RowVec};
use super::fields::Field;
use super::{MAX_RECORD_BYTES, decode_text};
use crate::notation::quote_excerpt;

/// A string that is copied only if it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// Collects the members of an object in order. A map would hide a repeated name.
struct MemberVisitor;

impl<'a> Visitor<'a> for MemberVisitor {
    type Value = RowVec<(Text<'a>, &'a RawValue)>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}

pub fn read_rows(
    input: impl Read + Send,
    encoder: &RowEncoder,
    consume_rows: impl FnMut(EncodedRows) -> Result<()>,
) -> Result<()> {
    let lines = LineReader {
        input: BufReader::with_capacity(BLOCK_BYTES, input),
        line_count: 0,
    };
    encode_blocks(lines, LineBlock::default, encoder, consume_rows)
}

struct LineReader<R> {
    input: BufReader<R>,
    line_count: u64,
}

#[derive(Default)]
struct LineBlock {
    bytes: Vec<u8>,
    /// The number of each line, and its range in `bytes`.
    lines: Vec<(u64, Range<usize>)>,
    /// Most lines have the same names as the previous one, and reuse its fields.
    fields: Vec<Field>,
}

impl<R: Read> Block<LineReader<R>> for LineBlock {
    fn read_rows(&mut self, reader: &mut LineReader<R>) -> Result<bool> {
        self.bytes.clear();
        self.lines.clear();
        while let start = self.bytes.len()
            && start < BLOCK_BYTES
        {
            reader.line_count += 1;
            let line = reader.line_count;
            let mut limited_input = (&mut reader.input).take(MAX_RECORD_BYTES as u64);
            match limited_input.read_until(b'\n', &mut self.bytes)? {
                0 => return Ok(false),
                MAX_RECORD_BYTES => bail!("line {line}: the line exceeds {MAX_RECORD_BYTES} bytes"),
                _ => self.lines.push((line, start..self.bytes.len())),
            }
        }
        Ok(true)
    }

    fn encode_rows(&mut self, encoder: &RowEncoder, output: &mut EncodedRows) -> Result<()> {
        for (line, range) in &self.lines {
            let bytes = &self.bytes[range.clone()];
            if !bytes.trim_ascii().is_empty() {
                encode_line(*line, bytes, &mut self.fields, encoder, output)?;
            }
        }
        Ok(())
    }
}

/// `fields` are those of an earlier line, and become those of this one.
fn encode_line(
    line: u64,
    bytes: &[u8],
    fields: &mut Vec<Field>,
    encoder: &RowEncoder,
    output: &mut EncodedRows,
) -> Result<()> {
    let describe_line = || format!("line {line}");
    let members = parse_members(bytes).with_context(describe_line)?;
    let names = members.iter().map(|(name, _)| &*name.0);
    if fields.is_empty() || !names.clone().eq(fields.iter().map(|field| &field.name)) {
        let names: Vec<_> = names.collect();
        *fields = (encoder.matcher.match_fields(&names)).with_context(describe_line)?;
    }
    let values: RowVec<_> = members.iter().map(|(_, value)| get_text(value)).collect();
    encoder.add_row(
        output,
        line,
        fields,
        |_| false,
        |index| match &values[index] {
            Ok(_) if fields[index].is_key() && is_floating_point(members[index].1) => bail!(
                "the key {} is a floating-point number, which may have been rounded; write it as \
                 a string or an integer",
                members[index].1
            ),
            Ok(text) => Ok(text.as_deref()),
            Err(_) if encoder.get_column_type(&fields[index]) == Some(ColumnType::Bool) => {
                Ok(Some(members[index].1.get()))
            }
            Err(error) => bail!("{error}"),
        },
    )
}

fn parse_members(line: &[u8]) -> Result<RowVec<(Text<'_>, &RawValue)>> {
    let text = decode_text(line.trim_ascii_end())?;
    ensure!(
        !text.trim_start().starts_with('['),
        "expected one JSON object per line, got an array; `jq -c '.[]'` converts it"
    );
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let members = deserializer.deserialize_map(MemberVisitor);
    let members = members.and_then(|members| deserializer.end().map(|()| members));
    members.map_err(|error| {
        // The parser sees one line at a time, so its own line number is always 1.
        let message = error.to_string().replace("at line 1 column", "at column");
        let remainder = text
            .get(error.column().saturating_sub(1)..)
            .unwrap_or_default();
        match text.contains("}\r{") {
            true => {
                anyhow!("expected one JSON object per line, ending with LF or CRLF, got only CR")
            }
            false => anyhow!(
                "expected one JSON object per line: {message}: {}",
                quote_excerpt(remainder)
            ),
        }
    })
}

fn is_floating_point(value: &RawValue) -> bool {
    !value.get().starts_with('"') && value.get().contains(['.', 'e', 'E'])
}

/// Returns the contents of a string, the literal of a number, or `None` for null.
fn get_text(value: &RawValue) -> Result<Option<Cow<'_, str>>> {
    let literal = value.get();
    match literal.as_bytes() {
        b"null" => Ok(None),
        [b'"', contents @ .., b'"'] if !contents.contains(&b'\\') => {
            Ok(Some(literal[1..=contents.len()].into()))
        }
        [b'"', ..] => Ok(Some(serde_json::from_str::<Text>(literal)?.0)),
        [b'-' | b'0'..=b'9', ..] => Ok(Some(literal.into())),
        _ => bail!(
            "expected a string, a number or null, got {}",
            quote_excerpt(literal)
        ),
    }
}
