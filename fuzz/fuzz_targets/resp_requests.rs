//! The requests in a byte stream do not depend on its fragmentation, and parsing never panics.

#![no_main]

use libfuzzer_sys::fuzz_target;
use waybill_protocol::{Command, Parsed, RequestParser};

/// Returns the arguments of each request, and whether a framing error ended the stream.
fn parse_stream(stream: &[u8], fragment_length: usize) -> (Vec<Vec<Vec<u8>>>, bool) {
    let (mut parser, mut requests, mut start, mut end) =
        (RequestParser::default(), Vec::new(), 0, 0);
    loop {
        let input = &stream[start..end];
        match parser.parse(input) {
            Ok(Parsed::Request(length)) => {
                drop(Command::parse(parser.get_arguments(input)));
                requests.push(parser.get_arguments(input).map(<[u8]>::to_vec).collect());
                start += length;
            }
            Ok(Parsed::Ignored(length)) => start += length,
            Ok(Parsed::TooLarge) => requests.push(Vec::new()),
            Ok(Parsed::Incomplete) if end == stream.len() => return (requests, false),
            Ok(Parsed::Incomplete) => end = stream.len().min(end + fragment_length),
            Err(_) => return (requests, true),
        }
    }
}

fuzz_target!(|input: (u8, &[u8])| {
    let (fragment_length, stream) = (usize::from(input.0) + 1, input.1);
    assert_eq!(
        parse_stream(stream, fragment_length),
        parse_stream(stream, stream.len())
    );
});
