//! Reads a RESP2 reply of a known shape in the receive buffer, without copying or allocating.

/// The reason why a reply was not accepted.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ReplyError {
    /// More bytes are needed. The reply is read again from its start when they have arrived.
    Incomplete,
    /// The reply has another type or content than expected.
    Unexpected(&'static str),
}

pub(crate) type ReplyResult<T> = Result<T, ReplyError>;

/// Returns [`ReplyError::Unexpected`] with `violation` unless `condition` holds.
pub(crate) fn require_that(condition: bool, violation: &'static str) -> ReplyResult<()> {
    if condition {
        Ok(())
    } else {
        Err(ReplyError::Unexpected(violation))
    }
}

/// A cursor over received bytes.
pub(crate) struct ReplyReader<'a> {
    pub remaining: &'a [u8],
}

impl<'a> ReplyReader<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        Self { remaining: input }
    }

    #[inline]
    pub fn read_integer(&mut self) -> ReplyResult<u64> {
        self.read_number(b':', "expected a non-negative integer")
    }

    #[inline]
    pub fn read_array_length(&mut self) -> ReplyResult<u64> {
        self.read_number(b'*', "expected an array")
    }

    #[inline]
    pub fn read_string(&mut self) -> ReplyResult<&'a [u8]> {
        let length = self.read_number(b'$', "expected a string")?;
        let (string, rest) =
            (self.remaining.split_at_checked(length as usize)).ok_or(ReplyError::Incomplete)?;
        self.remaining = rest;
        self.read_line_ending("a string does not end with CRLF")?;
        Ok(string)
    }

    /// Reads the start of `[key, version, {column: value}]`; returns the key and the column count.
    #[inline]
    pub fn read_row_header(&mut self) -> ReplyResult<(&'a [u8], u64)> {
        let length = self.read_number(b'*', "expected a row")?;
        require_that(length == 3, "expected a row")?;
        let key = self.read_string()?;
        self.read_integer()?;
        Ok((key, self.read_array_length()? / 2))
    }

    /// Skips one value of any type.
    pub fn skip_value(&mut self) -> ReplyResult<()> {
        let mut value_count: u64 = 1;
        while value_count > 0 {
            value_count -= 1;
            match self.remaining {
                [] | [_] => return Err(ReplyError::Incomplete),
                [b'+' | b'-' | b':', ..] | [b'$' | b'*', b'-', ..] => self.skip_line()?,
                [b'$', ..] => drop(self.read_string()?),
                _ => value_count = value_count.saturating_add(self.read_array_length()?),
            }
        }
        Ok(())
    }

    fn skip_line(&mut self) -> ReplyResult<()> {
        let newline_index = self.remaining.iter().position(|&byte| byte == b'\n');
        self.remaining = &self.remaining[newline_index.ok_or(ReplyError::Incomplete)? + 1..];
        Ok(())
    }

    #[inline]
    fn read_number(&mut self, type_byte: u8, violation: &'static str) -> ReplyResult<u64> {
        let [first_byte, first_digit, rest @ ..] = self.remaining else {
            return Err(ReplyError::Incomplete);
        };
        require_that(
            *first_byte == type_byte && first_digit.is_ascii_digit(),
            violation,
        )?;
        let mut number = u64::from(first_digit - b'0');
        self.remaining = rest;
        while let [digit @ b'0'..=b'9', rest @ ..] = self.remaining {
            number = (number.wrapping_mul(10)).wrapping_add(u64::from(digit - b'0'));
            self.remaining = rest;
        }
        self.read_line_ending(violation)?;
        Ok(number)
    }

    #[inline]
    fn read_line_ending(&mut self, violation: &'static str) -> ReplyResult<()> {
        let (ending, rest) = (self.remaining.split_first_chunk()).ok_or(ReplyError::Incomplete)?;
        self.remaining = rest;
        require_that(ending == b"\r\n", violation)
    }
}

#[cfg(test)]
pub(crate) fn encode_row(output: &mut Vec<u8>, key: &[u8], columns: &[&[u8]]) {
    output.extend_from_slice(format!("*3\r\n${}\r\n", key.len()).as_bytes());
    output.extend_from_slice(&[key, b"\r\n:5\r\n"].concat());
    waybill_client::encode_command(output, columns);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skips_exactly_one_complete_value() {
        let reply = b"*4\r\n*1\r\n$3\r\na\r\n\r\n$-1\r\n:-12\r\n-ERR x\r\n";
        for length in 0..reply.len() {
            let result = ReplyReader::new(&reply[..length]).skip_value();
            assert_eq!(result, Err(ReplyError::Incomplete), "length={length}");
        }
        let input = [&reply[..], b":1\r\n"].concat();
        let mut reader = ReplyReader::new(&input);
        assert_eq!(reader.skip_value(), Ok(()));
        assert_eq!(reader.read_integer(), Ok(1));
    }
}
