//! Rows whose key and value are functions of an index, so that any reply can be checked.

use std::ops::Range;
use std::sync::LazyLock;

use anyhow::Result;

use crate::connection::{Connection, Request};
use crate::server::Server;

const MAX_VALUE_BYTES: usize = 1 << 20;
const CHECKED_ROW_COUNT: usize = 100;
const ROWS_PER_COMMIT: u64 = 1000;

static RANDOM_BYTES: LazyLock<Vec<u8>> =
    LazyLock::new(|| rand::random_iter().take(2 * MAX_VALUE_BYTES).collect());

/// Returns a pseudorandom number that differs for each `index`.
pub fn scramble_index(index: u64) -> u64 {
    let bits = index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (bits ^ bits >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// A family of rows in the table `rows`.
#[derive(Clone, Copy)]
pub struct Rows<'a> {
    /// The start of every key. The index follows as 8 big-endian bytes.
    pub prefix: &'a str,
    /// Whether keys ascend with their index. Otherwise the index is scrambled.
    pub is_sequential: bool,
    pub value_bytes: usize,
}

impl<'a> Rows<'a> {
    pub const fn with_random_keys(prefix: &'a str, value_bytes: usize) -> Self {
        Self {
            prefix,
            is_sequential: false,
            value_bytes,
        }
    }

    pub const fn with_sequential_keys(prefix: &'a str, value_bytes: usize) -> Self {
        Self {
            is_sequential: true,
            ..Self::with_random_keys(prefix, value_bytes)
        }
    }

    pub fn get_key(self, index: u64) -> Vec<u8> {
        let number = match self.is_sequential {
            true => index,
            false => scramble_index(index),
        };
        [self.prefix.as_bytes(), &number.to_be_bytes()].concat()
    }

    pub fn get_value(self, index: u64) -> &'static [u8] {
        &RANDOM_BYTES[scramble_index(index) as usize % MAX_VALUE_BYTES..][..self.value_bytes]
    }

    /// Adds a `PUT` or an `INSERT` for each of `indexes`.
    pub fn add_writes<'r>(
        self,
        request: &'r mut Request,
        verb: &str,
        indexes: Range<u64>,
    ) -> &'r mut Request {
        indexes.fold(request, |request, index| {
            (request.add_words(verb).add_words("rows"))
                .add_bytes(self.get_key(index))
                .add_words("1 value")
                .add_bytes(self.get_value(index))
        })
    }

    /// Adds a `GET` or a `DELETE`.
    pub fn add_access<'r>(
        self,
        request: &'r mut Request,
        verb: &str,
        index: u64,
    ) -> &'r mut Request {
        (request.add_words(verb).add_words("rows")).add_bytes(self.get_key(index))
    }

    /// Adds a `DELETERANGE`. The keys must be sequential.
    pub fn add_range_delete(self, request: &mut Request, indexes: Range<u64>) -> &mut Request {
        self.add_access(request, "DELETERANGE", indexes.start)
            .add_bytes(self.get_key(indexes.end))
    }

    pub fn expect_row(self, connection: &mut Connection, index: u64) -> Result<()> {
        connection.expect_row(self.get_key(index), self.get_value(index))
    }

    /// Expects the reply to a `READ` with one `GET`.
    pub fn expect_lookup(self, connection: &mut Connection, index: u64) -> Result<()> {
        connection.begin_results(1)?;
        self.expect_row(connection, index)
    }

    /// Expects the reply to a `READ` with one `SCAN`.
    pub fn expect_scan(
        self,
        connection: &mut Connection,
        mut indexes: impl Iterator<Item = u64> + Clone,
    ) -> Result<()> {
        connection.begin_results(1)?;
        connection.expect_array(indexes.clone().count() as u64)?;
        indexes.try_for_each(|index| self.expect_row(connection, index))
    }

    /// Commits the rows `0..row_count`.
    pub fn load(self, server: &Server, row_count: u64) -> Result<()> {
        commit_each(server, 0..row_count, |request, index| {
            self.add_writes(request, "PUT", index..index + 1)
        })
    }

    /// Reads back a sample of the rows `0..row_count`, with the last one.
    pub fn check_sample(self, server: &Server, row_count: u64) -> Result<()> {
        let mut connection = server.connect()?;
        let step = (row_count as usize).div_ceil(CHECKED_ROW_COUNT);
        (0..row_count).rev().step_by(step).try_for_each(|index| {
            connection.queue(|request| self.add_access(request.add_words("READ"), "GET", index));
            self.expect_lookup(&mut connection, index)
        })
    }
}

/// Commits one operation for each of `indexes`, many per commit.
pub fn commit_each(
    server: &Server,
    indexes: Range<u64>,
    add_operation: impl Fn(&mut Request, u64) -> &mut Request,
) -> Result<()> {
    let mut connection = server.connect()?;
    let mut starts = indexes.clone().step_by(ROWS_PER_COMMIT as usize);
    for start in starts.clone() {
        let indexes = start..indexes.end.min(start + ROWS_PER_COMMIT);
        connection.queue(|request| indexes.fold(request.begin_commit(), &add_operation));
        connection.flush()?;
    }
    starts.try_for_each(|_| connection.expect_lsn())
}
