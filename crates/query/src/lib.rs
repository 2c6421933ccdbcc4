//! Runs queries on one [`View`], and passes their rows to a [`RowSink`]. Encodes no reply.
//!
//! A [`Plan`] is a query whose names and values are resolved in the catalog of that view. An attempt
//! that fails with `WouldBlock` has changed nothing but its sink, so the caller can repeat it.

mod budget;
mod cursor;
mod find;
mod plan;
mod ranges;
mod selection;

pub use budget::WorkBudget;
pub use find::{FindPlan, Page};
pub use plan::{GetPlan, Plan, ScanPlan};
pub use selection::SelectedColumn;

use waybill_engine::View;
use waybill_store::{IoMode, ReadError};

/// The state that a query reads, and whether it may wait for the disk.
#[derive(Clone, Copy)]
pub struct ReadSource<'a> {
    /// The view on which the plan was made.
    pub view: &'a View,
    /// How blocks are read.
    pub io_mode: IoMode<'a>,
}

/// Receives the result of a query. Each of its errors ends the query.
pub trait RowSink {
    /// The reason for which a query has ended early.
    type Error: From<ReadError>;

    /// Adds the next row, and returns its length in the result. [`waybill_engine::decode_row`] yields the typed values of `row`.
    fn add_row(&mut self, key: &[u8], version: u64, row: &[u8]) -> Result<usize, Self::Error>;

    /// Reports work that may have yielded no row, as the bytes that a scan would copy in that time.
    fn record_work(&mut self, work_bytes: usize) -> Result<(), Self::Error>;
}
