//! A cursor over the arguments of one request.

use std::str::FromStr;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::{MAX_KEY_BYTES, MAX_NAME_BYTES};
use crate::{Error, Quoted};

/// The remaining arguments of a request. Each `take_*` method consumes arguments, and its
/// `parameter` names them in errors.
#[derive(Clone, Debug)]
pub struct Arguments<'a> {
    request: &'a [u8],
    ranges: &'a [(u32, u32)],
}

/// An argument in upper case, for matching against keywords.
pub(crate) struct Keyword<'a> {
    buffer: [u8; 16],
    pub(crate) original: &'a [u8],
}

impl Keyword<'_> {
    /// Returns an empty slice if the argument is longer than any keyword.
    pub(crate) fn as_bytes(&self) -> &[u8] {
        self.buffer.get(..self.original.len()).unwrap_or_default()
    }

    #[cold]
    pub(crate) fn reject(&self, expected: &str) -> Error {
        Error::invalid(format_args!(
            "expected {expected}, got {}",
            Quoted(self.original)
        ))
    }
}

impl<'a> Arguments<'a> {
    pub(crate) fn new(request: &'a [u8], ranges: &'a [(u32, u32)]) -> Self {
        Self { request, ranges }
    }

    /// Returns the number of remaining arguments.
    pub fn len(&self) -> usize {
        self.ranges.len()
    }

    /// Returns whether all arguments are consumed.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Returns the length of the remaining arguments in the request.
    #[inline]
    pub fn get_length_bytes(&self) -> usize {
        let ends = self.ranges.first().zip(self.ranges.last());
        ends.map_or(0, |(first, last)| (last.1 - first.0) as usize)
    }

    /// Returns a hash of the remaining arguments, which recognizes a resent request.
    pub fn get_fingerprint(&self) -> u64 {
        match (self.ranges.first(), self.ranges.last()) {
            (Some(&(start, _)), Some(&(_, end))) => {
                xxh3_64(&self.request[start as usize..end as usize])
            }
            _ => 0,
        }
    }

    #[inline]
    pub(crate) fn take_bytes(&mut self, parameter: &str) -> Result<&'a [u8], Error> {
        self.next()
            .ok_or_else(|| Error::invalid(format_args!("missing argument: {parameter}")))
    }

    #[inline]
    pub(crate) fn take_keyword(&mut self, parameter: &str) -> Result<Keyword<'a>, Error> {
        let original = self.take_bytes(parameter)?;
        // One wide store, because a comparison cannot load from several narrow ones until they retire.
        let bytes = original.iter().take(size_of::<u128>()).rev();
        let word = bytes.fold(0, |word, byte| {
            word << 8 | u128::from(byte.to_ascii_uppercase())
        });
        let buffer = word.to_le_bytes();
        Ok(Keyword { buffer, original })
    }

    /// Consumes the next argument if it is `keyword`.
    #[inline]
    pub(crate) fn take_if_keyword(&mut self, keyword: &str) -> bool {
        let is_match = self
            .clone()
            .next()
            .is_some_and(|argument| argument.eq_ignore_ascii_case(keyword.as_bytes()));
        is_match && self.next().is_some()
    }

    #[inline]
    pub(crate) fn take_key(&mut self, parameter: &str) -> Result<&'a [u8], Error> {
        let key = self.take_bytes(parameter)?;
        if key.len() > MAX_KEY_BYTES {
            return Err(Error::invalid(format_args!(
                "{parameter} has {} bytes, the limit is {MAX_KEY_BYTES}",
                key.len()
            )));
        }
        Ok(key)
    }

    /// Takes the name of a new table or column.
    pub(crate) fn take_name(&mut self, parameter: &str) -> Result<String, Error> {
        let bytes = self.take_bytes(parameter)?;
        str::from_utf8(bytes)
            .ok()
            .filter(|name| (1..=MAX_NAME_BYTES).contains(&name.len()))
            .filter(|name| {
                !name
                    .chars()
                    .any(|character| character.is_whitespace() || character.is_control())
            })
            .map(str::to_owned)
            .ok_or_else(|| {
                Error::invalid(format_args!(
                    "{parameter} name {} must be 1 to {MAX_NAME_BYTES} bytes of UTF-8 without \
                     white space or control characters",
                    Quoted(bytes)
                ))
            })
    }

    #[inline]
    pub(crate) fn take_number<T: FromStr + TryFrom<u64>>(
        &mut self,
        parameter: &str,
    ) -> Result<T, Error> {
        let bytes = self.take_bytes(parameter)?;
        parse_integer(bytes).ok_or_else(|| {
            let range = std::any::type_name::<T>();
            Error::invalid(format_args!(
                "{parameter} must be an integer ({range}), got {}",
                Quoted(bytes)
            ))
        })
    }

    /// Takes a pair count followed by that many column names and values.
    #[inline(always)]
    pub(crate) fn take_pairs(&mut self) -> Result<Self, Error> {
        let pair_count: u32 = self.take_number("the count of column and value pairs")?;
        let Some((ranges, rest)) = self.ranges.split_at_checked(2 * pair_count as usize) else {
            return Err(Error::invalid(format_args!(
                "expected {pair_count} column and value pairs, but only {} arguments follow",
                self.ranges.len()
            )));
        };
        self.ranges = rest;
        Ok(Self::new(self.request, ranges))
    }

    pub(crate) fn expect_keyword(&mut self, expected: &str) -> Result<(), Error> {
        let keyword = self.take_keyword(expected)?;
        if keyword.as_bytes() != expected.as_bytes() {
            return Err(keyword.reject(expected));
        }
        Ok(())
    }

    pub(crate) fn expect_end(&mut self) -> Result<(), Error> {
        match self.next() {
            Some(argument) => Err(Error::invalid(format_args!(
                "unexpected argument {}",
                Quoted(argument)
            ))),
            None => Ok(()),
        }
    }
}

/// Parses a decimal integer as [`str::parse`] does.
#[inline]
pub fn parse_integer<T: FromStr + TryFrom<u64>>(text: &[u8]) -> Option<T> {
    let append_digit = |value: u64, digit: &u8| {
        (digit.is_ascii_digit()).then(|| value * 10 + u64::from(digit - b'0'))
    };
    // These few digits need no check for overflow or for UTF-8.
    if (1..=u64::MAX.ilog10() as usize).contains(&text.len())
        && let Some(value) = text.iter().try_fold(0, append_digit)
    {
        return value.try_into().ok();
    }
    str::from_utf8(text).ok()?.parse().ok()
}

impl<'a> Iterator for Arguments<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let &(start, end) = self.ranges.split_off_first()?;
        Some(&self.request[start as usize..end as usize])
    }
}

/// A copy of [`Arguments`] that can move to another thread. A typical `READ` needs no allocation.
#[derive(Debug)]
pub struct OwnedArguments {
    request: SmallVec<[u8; 192]>,
    ranges: SmallVec<[(u32, u32); 12]>,
}

impl OwnedArguments {
    /// Returns the memory that the arguments occupy.
    pub fn get_size_bytes(&self) -> usize {
        self.request.len() + size_of_val(&*self.ranges)
    }

    /// Borrows the arguments.
    pub fn get_arguments(&self) -> Arguments<'_> {
        Arguments::new(&self.request, &self.ranges)
    }
}

impl From<&Arguments<'_>> for OwnedArguments {
    fn from(arguments: &Arguments<'_>) -> Self {
        let length = arguments.ranges.last().map_or(0, |range| range.1 as usize);
        Self {
            request: SmallVec::from_slice(&arguments.request[..length]),
            ranges: SmallVec::from_slice(arguments.ranges),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn parse_integer_agrees_with_the_standard_library(text in "[-+]?[0-9]{0,21}[ a]?") {
            prop_assert_eq!(parse_integer::<u16>(text.as_bytes()), text.parse().ok());
            prop_assert_eq!(parse_integer::<u64>(text.as_bytes()), text.parse().ok());
            prop_assert_eq!(parse_integer::<i64>(text.as_bytes()), text.parse().ok());
        }
    }
}
