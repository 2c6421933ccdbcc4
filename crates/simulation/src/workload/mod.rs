//! Simulated clients. They send encoded commands through the production parser, and take the place
//! of the server: they bind, prefetch and submit, each as a step of its own.

mod client;
mod columns;
mod generator;
mod importer;
mod indexes;
mod operands;

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use waybill_engine::{Outcome, PendingOutcomes};
use waybill_protocol::{self as protocol, Error, RequestParser, encode_request};

use crate::model::request::Command;
pub use client::Client;
pub use generator::{format_key, generate_key};
pub use importer::Importer;
pub use indexes::generate_value;

/// Encodes and parses `command`, and passes the result to `handle`.
fn parse_command<T>(command: &Command, handle: impl FnOnce(protocol::Command<'_>) -> T) -> T {
    let (bytes, mut parser) = (encode_request(&command.0), RequestParser::default());
    parser.parse(&bytes).expect("the request is well-framed");
    handle(
        protocol::Command::parse(parser.get_arguments(&bytes)).expect("the command is well-formed"),
    )
}

fn poll_replies(pending: &mut PendingOutcomes) -> Option<Vec<Result<Outcome, Error>>> {
    match Pin::new(pending).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(replies) => Some(replies),
        Poll::Pending => None,
    }
}
