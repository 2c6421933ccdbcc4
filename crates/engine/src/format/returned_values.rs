//! The values of the `RETURN` operations of one commit. Each is the byte 0 for null, or the byte 1, a
//! length and its text. They are text, so a resend needs no table to get them.

use super::{Decoder, append_bytes};

const NULL: u8 = 0;
const TEXT: u8 = 1;

/// The values that a commit returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReturnedValues(pub(crate) Box<[u8]>);

impl ReturnedValues {
    /// Returns the text of each value. `None` is null.
    pub fn iter_values(&self) -> impl Iterator<Item = Option<&[u8]>> + Clone {
        let mut decoder = Decoder(&self.0);
        std::iter::from_fn(move || match decoder.take_byte().ok()? {
            NULL => Some(None),
            _ => decoder.take_bytes().ok().map(Some),
        })
    }
}

pub fn append_returned_value(output: &mut Vec<u8>, text: Option<&[u8]>) {
    output.push(text.map_or(NULL, |_| TEXT));
    if let Some(text) = text {
        append_bytes(output, text);
    }
}
