//! Converts an input to UTF-8.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};

const MAX_BYTE_ORDER_MARK_BYTES: u64 = 3;
const BUFFER_BYTES: usize = 64 << 10;
/// Stands for a malformed sequence. It is never valid UTF-8, so its row is refused with its line.
const MALFORMED_BYTE: u8 = 0xff;

/// Returns the text of `input` and its encoding. A byte order mark overrides `default_encoding`.
pub fn decode_input<'a>(
    mut input: impl Read + Send + 'a,
    default_encoding: &'static Encoding,
) -> io::Result<(Box<dyn Read + Send + 'a>, &'static Encoding)> {
    let mut start = Vec::new();
    (input.by_ref().take(MAX_BYTE_ORDER_MARK_BYTES)).read_to_end(&mut start)?;
    let (encoding, mark_length) = Encoding::for_bom(&start).unwrap_or((default_encoding, 0));
    let input = Cursor::new(start.split_off(mark_length)).chain(input);
    if encoding == UTF_8 {
        return Ok((Box::new(input), encoding));
    }
    let reader = DecodingReader {
        input: BufReader::with_capacity(BUFFER_BYTES, input),
        decoder: Some(encoding.new_decoder_without_bom_handling()),
        text: Cursor::default(),
    };
    Ok((Box::new(reader), encoding))
}

struct DecodingReader<R> {
    input: BufReader<R>,
    /// `None` after the end of the input.
    decoder: Option<Decoder>,
    text: Cursor<Vec<u8>>,
}

impl<R: Read> Read for DecodingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.text.fill_buf()?.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let bytes = self.input.fill_buf()?;
            let is_last = bytes.is_empty();
            self.text.set_position(0);
            let text = self.text.get_mut();
            text.resize(BUFFER_BYTES, 0);
            let (result, read_length, text_length) =
                decoder.decode_to_utf8_without_replacement(bytes, text, is_last);
            self.input.consume(read_length);
            text.truncate(text_length);
            match result {
                DecoderResult::Malformed(..) => text.push(MALFORMED_BYTE),
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                _ => {}
            }
        }
        self.text.read(buffer)
    }
}
