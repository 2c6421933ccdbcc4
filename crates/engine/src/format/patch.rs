//! A patch sets some columns of a row. It lists them in ascending index order, each as a varint of
//! `index << 2 | kind`, followed by a zigzag varint (kind 0), a length and bytes (1) or nothing (2,
//! null).

use super::row::{Value, append_column, append_value, decode_row, split_row, take_value};
use super::{Decoder, FormatError, append_varint};

const NULL_KIND: u64 = 2;
const VALID_PATCH_REASON: &str = "the engine encoded this checksummed patch";

/// The index of a column and its new value. `None` is null.
pub type Assignment<'a> = (usize, Option<Value<'a>>);

/// Appends an assignment, whose index must be above those already in `patch`.
#[inline]
pub fn append_assignment(patch: &mut Vec<u8>, (index, value): Assignment<'_>) {
    let kind = value.map_or(NULL_KIND, |value| value.is_bytes().into());
    append_varint(patch, (index as u64) << 2 | kind);
    if let Some(value) = value {
        append_value(patch, value);
    }
}

#[inline(always)]
fn take_assignment<'a>(decoder: &mut Decoder<'a>) -> Result<Assignment<'a>, FormatError> {
    let tag = decoder.take_varint()?;
    let value = match tag & 3 {
        kind @ (0 | 1) => Some(take_value(decoder, kind == 1)?),
        NULL_KIND => None,
        kind => {
            return Err(FormatError::invalid(format_args!(
                "unknown value kind {kind}"
            )));
        }
    };
    Ok(((tag >> 2) as usize, value))
}

/// Returns the assignments of a valid patch.
#[inline]
pub fn decode_patch(patch: &[u8]) -> impl Iterator<Item = Assignment<'_>> + Clone {
    let mut decoder = Decoder(patch);
    std::iter::from_fn(move || {
        (!decoder.0.is_empty()).then(|| take_assignment(&mut decoder).expect(VALID_PATCH_REASON))
    })
}

/// Appends `row` to `output`, with `assignments` replacing its columns.
#[inline]
pub fn patch_row<'a>(
    row: &[u8],
    assignments: impl IntoIterator<Item = Assignment<'a>>,
    output: &mut Vec<u8>,
) {
    let mut rest = row;
    for (index, value) in assignments {
        let (unchanged, _, following) = split_row(rest, index);
        output.extend_from_slice(unchanged);
        if let Some(value) = value {
            append_column(output, index, value);
        }
        rest = following;
    }
    output.extend_from_slice(rest);
}

/// Returns `row` with each null column taken from `fill`. Neither has a trailer.
pub fn fill_row(row: &[u8], fill: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(row.len() + fill.len());
    patch_row(
        fill,
        decode_row(row).map(|(id, value)| (id, Some(value))),
        &mut output,
    );
    output
}

/// Returns whether [`decode_patch`] accepts `patch`, and finds ascending indexes below `column_count`.
#[inline]
pub fn is_valid_patch(patch: &[u8], column_count: usize) -> bool {
    let (mut decoder, mut min_index) = (Decoder(patch), 0);
    while !decoder.0.is_empty() {
        match take_assignment(&mut decoder) {
            Ok((index, _)) if (min_index..column_count).contains(&index) => min_index = index + 1,
            _ => return false,
        }
    }
    true
}

/// Appends the patch that has the effect of `older` and then `newer` to `output`.
pub fn combine_patches(older: &[u8], newer: &[u8], output: &mut Vec<u8>) {
    let mut older = decode_patch(older).peekable();
    for assignment in decode_patch(newer) {
        while let Some(preceding) = older.next_if(|older| older.0 <= assignment.0) {
            if preceding.0 < assignment.0 {
                append_assignment(output, preceding);
            }
        }
        append_assignment(output, assignment);
    }
    older.for_each(|assignment| append_assignment(output, assignment));
}
