//! Request encoding: every command is a RESP array of bulk strings.

/// A command, or a part of one, that is built argument by argument.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Command {
    argument_count: usize,
    /// The encoded arguments, without the array header.
    body: Vec<u8>,
}

impl Command {
    /// Creates a command whose first argument is `name`.
    pub fn new(name: &str) -> Self {
        let mut command = Self::default();
        command.add(name);
        command
    }

    /// Appends one argument.
    pub fn add(&mut self, argument: impl AsRef<[u8]>) -> &mut Self {
        encode_bulk_string(&mut self.body, argument.as_ref());
        self.argument_count += 1;
        self
    }

    /// Appends an integer in decimal.
    pub fn add_integer(&mut self, value: impl itoa::Integer) -> &mut Self {
        self.add(itoa::Buffer::new().format(value))
    }

    /// Appends all arguments of `other`.
    pub fn append(&mut self, other: &Self) -> &mut Self {
        self.body.extend_from_slice(&other.body);
        self.argument_count += other.argument_count;
        self
    }

    /// Returns the encoded size of the arguments in bytes.
    pub fn get_length(&self) -> usize {
        self.body.len()
    }

    pub(crate) fn clear(&mut self) {
        self.argument_count = 0;
        self.body.clear();
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        const MAX_HEADER_BYTES: usize = 23;
        let mut output = Vec::with_capacity(MAX_HEADER_BYTES + self.body.len());
        encode_header(&mut output, b'*', self.argument_count);
        output.extend_from_slice(&self.body);
        output
    }
}

/// Appends the command that consists of `arguments` to `output`.
#[inline]
pub fn encode_command(output: &mut Vec<u8>, arguments: &[&[u8]]) {
    encode_header(output, b'*', arguments.len());
    for argument in arguments {
        encode_bulk_string(output, argument);
    }
}

#[inline]
fn encode_bulk_string(output: &mut Vec<u8>, bytes: &[u8]) {
    encode_header(output, b'$', bytes.len());
    output.extend_from_slice(bytes);
    output.extend_from_slice(b"\r\n");
}

#[inline]
fn encode_header(output: &mut Vec<u8>, type_byte: u8, length: usize) {
    // Nearly all arguments are short, and a copy of constant size needs no call to `memcpy`.
    let get_digit = |value: usize| b'0' + value as u8;
    match length {
        0..10 => output.extend_from_slice(&[type_byte, get_digit(length), b'\r', b'\n']),
        10..100 => {
            let (tens, ones) = (get_digit(length / 10), get_digit(length % 10));
            output.extend_from_slice(&[type_byte, tens, ones, b'\r', b'\n']);
        }
        _ => {
            output.push(type_byte);
            output.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
            output.extend_from_slice(b"\r\n");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodes_lengths_of_every_digit_count() {
        for length in [0, 9, 10, 99, 100, 1000] {
            let argument = "x".repeat(length);
            let expected = format!("*2\r\n$4\r\nECHO\r\n${length}\r\n{argument}\r\n");
            let mut output = Vec::new();
            encode_command(&mut output, &[b"ECHO", argument.as_bytes()]);
            assert_eq!(output, expected.as_bytes());
            assert_eq!(Command::new("ECHO").add(&argument).encode(), output);
        }
    }
}
