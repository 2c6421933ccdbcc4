//! The record of what clients sent and received, as raw bytes, and its file format.
//!
//! Invariants:
//! - The exchanges of one client appear in the order in which it sent them.
//! - All times come from one monotonic clock. `sent_ns` is read before the request is written and
//!   `received_ns` after the reply is read, so the server acted between them.

use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;

use crate::resp::{
    format_message, get_error_code, get_reported_lsn, is_indeterminate, parse_number,
};

/// One request and its reply.
#[derive(Clone, Debug, PartialEq)]
pub struct Exchange {
    pub client: u32,
    /// Unique across all clients.
    pub connection: u32,
    /// The index of the node's address.
    pub node: usize,
    pub sent_ns: u64,
    pub received_ns: u64,
    pub request: Bytes,
    /// Empty if the connection failed or timed out before the reply arrived.
    pub reply: Bytes,
}

impl Exchange {
    pub fn get_reported_lsn(&self) -> Option<u64> {
        get_reported_lsn(&self.reply)
    }

    pub fn get_error_code(&self) -> Option<&[u8]> {
        get_error_code(&self.reply)
    }

    pub fn is_indeterminate(&self) -> bool {
        is_indeterminate(&self.reply)
    }

    pub fn overlaps(&self, period: &Range<Duration>) -> bool {
        Duration::from_nanos(self.sent_ns) < period.end
            && period.start <= Duration::from_nanos(self.received_ns)
    }

    pub fn is_successful(&self) -> bool {
        !self.reply.is_empty() && self.get_error_code().is_none()
    }
}

impl fmt::Display for Exchange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "\n    node {} connection {} from {:.6} s to {:.6} s\n      > {}\n      < {}",
            self.node,
            self.connection,
            self.sent_ns as f64 / 1e9,
            self.received_ns as f64 / 1e9,
            format_message(&self.request),
            format_message(&self.reply),
        )
    }
}

/// Writes each exchange as a line of seven numbers, followed by the request and the reply.
pub fn write_history(path: &Path, history: &[Exchange]) -> Result<()> {
    let file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
    let mut writer = BufWriter::with_capacity(1 << 20, file);
    for exchange in history {
        writeln!(
            writer,
            "{} {} {} {} {} {} {}",
            exchange.client,
            exchange.connection,
            exchange.node,
            exchange.sent_ns,
            exchange.received_ns,
            exchange.request.len(),
            exchange.reply.len(),
        )?;
        writer.write_all(&exchange.request)?;
        writer.write_all(&exchange.reply)?;
    }
    Ok(writer.flush()?)
}

pub fn read_history(path: &Path) -> Result<Vec<Exchange>> {
    let contents = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    let mut input = Bytes::from(contents);
    let mut history = Vec::new();
    while !input.is_empty() {
        let exchange = take_exchange(&mut input);
        history.push(exchange.with_context(|| format!("record {} of {path:?}", history.len()))?);
    }
    Ok(history)
}

fn take_exchange(input: &mut Bytes) -> Result<Exchange> {
    let end = input.iter().position(|&byte| byte == b'\n');
    let line = input.split_to(end.context("truncated header")? + 1);
    let mut fields = line.trim_ascii_end().split(|&byte| byte == b' ');
    let mut take_field = || parse_number::<u64>(fields.next().context("missing field")?);
    let mut take_bytes = |length: u64| {
        ensure!(length <= input.len() as u64, "truncated message");
        Ok(input.split_to(length as usize))
    };
    Ok(Exchange {
        client: take_field()?.try_into()?,
        connection: take_field()?.try_into()?,
        node: take_field()?.try_into()?,
        sent_ns: take_field()?,
        received_ns: take_field()?,
        request: take_bytes(take_field()?)?,
        reply: take_bytes(take_field()?)?,
    })
}
