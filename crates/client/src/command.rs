//! Request encoding: every command is a RESP array of bulk strings.

use waybill_protocol::{ProtocolVersion, ReplyWriter};

use crate::ColumnValue;

/// A command, or a part of one, that is built argument by argument.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Command {
    argument_count: usize,
    /// The encoded arguments, without the array header.
    body: Vec<u8>,
    pub(crate) is_reply_encoded: bool,
    /// Whether the caller requests fewer rows if the reply is too large, so that no resend is needed.
    pub(crate) is_reducible: bool,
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
        ReplyWriter::new(&mut self.body, ProtocolVersion::Resp2).write_bytes(argument.as_ref());
        self.argument_count += 1;
        self
    }

    /// Appends an integer in decimal.
    pub fn add_integer(&mut self, value: impl itoa::Integer) -> &mut Self {
        self.add(itoa::Buffer::new().format(value))
    }

    pub(crate) fn add_value(&mut self, value: ColumnValue) -> &mut Self {
        value.with_text(|text| self.add(text))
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

    /// Makes a connection return the reply, unless it is an error, as one string for a `Decoder`.
    pub(crate) fn keep_reply_encoded(mut self) -> Self {
        self.is_reply_encoded = true;
        self
    }

    pub(crate) fn clear(&mut self) {
        self.argument_count = 0;
        self.body.clear();
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        const MAX_HEADER_BYTES: usize = 23;
        let mut output = Vec::with_capacity(MAX_HEADER_BYTES + self.body.len());
        ReplyWriter::new(&mut output, ProtocolVersion::Resp2).begin_array(self.argument_count);
        output.extend_from_slice(&self.body);
        output
    }
}
