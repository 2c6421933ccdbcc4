//! Every byte of a frame's payload, as specified in `docs/log-format.md`. No other module reads or
//! writes those bytes.

pub mod conditional;
pub mod inspect;
pub mod operand;
pub mod patch;
pub mod payload;
pub mod reader;
pub mod record;
pub mod returned_values;
pub mod row;
pub mod schema;
pub mod trailer;

/// A checksummed frame does not follow the format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The input ends inside a field.
    #[error("the payload ends inside a field")]
    Incomplete,
    /// A field has an impossible value.
    #[error("{0}")]
    Invalid(String),
}

impl FormatError {
    #[cold]
    pub fn invalid(reason: impl ToString) -> Self {
        Self::Invalid(reason.to_string())
    }
}

/// Appends an unsigned LEB128 integer.
#[inline]
pub fn append_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Appends a length and that many bytes.
#[inline]
pub fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    append_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Consumes fields from the start of a byte string.
#[derive(Clone, Copy, Debug)]
pub struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    #[inline]
    pub fn take_byte(&mut self) -> Result<u8, FormatError> {
        self.0
            .split_off_first()
            .copied()
            .ok_or(FormatError::Incomplete)
    }

    #[inline]
    pub fn take_array<const N: usize>(&mut self) -> Result<&'a [u8; N], FormatError> {
        let (array, rest) = self.0.split_first_chunk().ok_or(FormatError::Incomplete)?;
        self.0 = rest;
        Ok(array)
    }

    #[inline]
    pub fn take_u64(&mut self) -> Result<u64, FormatError> {
        self.take_array().copied().map(u64::from_le_bytes)
    }

    #[inline(always)]
    pub fn take_varint(&mut self) -> Result<u64, FormatError> {
        let (value, rest) = match self.0 {
            [low @ ..0x80, rest @ ..] => (u64::from(*low), rest),
            [low, high @ ..0x80, rest @ ..] => {
                (u64::from(low & 0x7f) | u64::from(*high) << 7, rest)
            }
            bytes => split_long_varint(bytes)?,
        };
        self.0 = rest;
        Ok(value)
    }

    #[inline]
    pub fn take_bytes(&mut self) -> Result<&'a [u8], FormatError> {
        let length = self.take_varint()? as usize;
        self.0.split_off(..length).ok_or(FormatError::Incomplete)
    }
}

/// Returns the varint at the start of `bytes`, and the bytes after it.
#[inline]
fn split_long_varint(bytes: &[u8]) -> Result<(u64, &[u8]), FormatError> {
    let mut value = 0;
    for (index, shift) in (0..u64::BITS).step_by(7).enumerate() {
        let byte = *bytes.get(index).ok_or(FormatError::Incomplete)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok((value, &bytes[index + 1..]));
        }
    }
    Err(FormatError::invalid("a varint has more than 10 bytes"))
}
