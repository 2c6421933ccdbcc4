//! Groups of queries whose lookups run together, and the replies that are assembled from them.

use std::mem;
use std::ops::Range;

use waybill_engine::View;
use waybill_protocol::{Arguments, Error, ProtocolVersion, ReplyWriter};
use waybill_query::{Plan, ReadSource};
use waybill_store::{IoMode, LOOKUP_BATCH_LENGTH, run_interleaved};

use super::query::{Lookup, ReadContext, ReadGuard, ReplySink, look_up_query};
use super::{Interruption, MAX_INLINE_ARGUMENT_COUNT};
use crate::counters;

/// Queries of one or more reads. A read has a limited number in each group, which bounds the work
/// and the memory between two checks of its reply's length.
pub struct Group<'a> {
    context: ReadContext<'a>,
    queries: Vec<Plan<'a>>,
    /// Parallel to `queries`, once they are looked up.
    lookups: Vec<Result<Lookup<'a>, Interruption>>,
}

/// A read whose next queries are in a [`Group`].
pub struct StartedRead<'a> {
    /// Indexes in the group.
    pub queries: Range<usize>,
    /// The later queries, or why the read has stopped.
    remainder: Result<Arguments<'a>, Interruption>,
}

impl<'a> Group<'a> {
    pub fn new(
        view: &'a View,
        io_mode: IoMode<'a>,
        version: ProtocolVersion,
        capacity: usize,
    ) -> Self {
        Self {
            context: ReadContext {
                source: ReadSource { view, io_mode },
                version,
            },
            queries: Vec::with_capacity(capacity),
            lookups: Vec::new(),
        }
    }

    /// Adds the first of `queries`.
    pub fn add_read(&mut self, queries: Arguments<'a>) -> StartedRead<'a> {
        let start_index = self.queries.len();
        let remainder = self.add_queries(queries);
        if remainder.is_err() {
            self.queries.truncate(start_index);
        }
        StartedRead {
            queries: start_index..self.queries.len(),
            remainder,
        }
    }

    fn add_queries(&mut self, mut queries: Arguments<'a>) -> Result<Arguments<'a>, Interruption> {
        if queries.is_empty() {
            return Err(Error::invalid("READ needs at least one GET, SCAN or FIND").into());
        }
        if queries.len() > MAX_INLINE_ARGUMENT_COUNT
            && self.context.source.io_mode == IoMode::CacheOnly
        {
            return Err(Interruption::WouldBlock);
        }
        let catalog = self.context.source.view.get_schema();
        let end_index = self.queries.len() + LOOKUP_BATCH_LENGTH;
        while !queries.is_empty() && self.queries.len() < end_index {
            (self.queries).push(Plan::bind_query(catalog, queries.take_query()?)?);
        }
        Ok(queries)
    }

    /// Calls `note_miss` with the index of each query that would block, right after its last step.
    pub fn look_up(&mut self, mut note_miss: impl FnMut(usize)) {
        (self.lookups).resize_with(self.queries.len(), || Ok(Lookup::Skipped));
        let mut context = self.context;
        context.source.io_mode = IoMode::CacheOnly;
        let finish = |index, mut lookup| {
            if matches!(lookup, Err(Interruption::WouldBlock)) {
                note_miss(index);
                // Rows from the disk can be large, so they are loaded one at a time.
                if self.context.source.io_mode == IoMode::Blocking {
                    lookup = Ok(Lookup::Skipped);
                }
            }
            self.lookups[index] = lookup;
        };
        run_interleaved(&self.queries, |plan| look_up_query(plan, context), finish);
    }

    fn write_results(
        &mut self,
        indexes: Range<usize>,
        writer: &mut ReplyWriter<'_>,
        guard: &mut ReadGuard<impl FnMut(usize) -> Result<(), Interruption>>,
    ) -> Result<(), Interruption> {
        // Long scans run even after a lookup has missed, so that their disk reads overlap with it.
        let mut result = Ok(());
        for index in indexes {
            match mem::replace(&mut self.lookups[index], Ok(Lookup::Skipped)) {
                Err(Interruption::WouldBlock) => result = Err(Interruption::WouldBlock),
                lookup => {
                    let plan = &self.queries[index];
                    ReplySink::new(plan, self.context.source, writer, guard)
                        .write_result(plan, lookup?)?;
                }
            }
            (guard.check_length)(writer.get_offset())?;
        }
        result
    }
}

impl<'a> StartedRead<'a> {
    /// [`Self::write_reply`] for a reply of at most `max_length` bytes.
    pub fn write_inline_reply(
        self,
        group: &mut Group<'a>,
        writer: &mut ReplyWriter<'_>,
        max_length: usize,
    ) -> bool {
        let end_offset = writer.get_offset() + max_length;
        self.write_reply(group, writer, |offset| {
            Interruption::check_length(offset, end_offset)
        })
    }

    /// Writes the results or an error, and returns `true`; or writes nothing, and returns `false`.
    /// `check_length` is called with the writer's offset at each row.
    pub fn write_reply(
        self,
        group: &mut Group<'a>,
        writer: &mut ReplyWriter<'_>,
        check_length: impl FnMut(usize) -> Result<(), Interruption>,
    ) -> bool {
        let start_offset = writer.get_offset();
        let Err(interruption) = self.write_results(group, writer, check_length) else {
            return true;
        };
        writer.truncate(start_offset);
        if let Interruption::Failed(error) = &interruption {
            counters::write_error(writer, error);
        }
        matches!(interruption, Interruption::Failed(_))
    }

    fn write_results(
        self,
        group: &mut Group<'a>,
        writer: &mut ReplyWriter<'_>,
        check_length: impl FnMut(usize) -> Result<(), Interruption>,
    ) -> Result<(), Interruption> {
        let (mut remainder, mut result_count) = (self.remainder?, self.queries.len());
        let ReadContext {
            source: ReadSource { view, io_mode },
            version,
        } = group.context;
        let mut guard = ReadGuard::new(check_length);
        writer.begin_array(2);
        writer.write_integer(view.get_lsn());
        let results = writer.begin_unsized_array(result_count);
        group.write_results(self.queries, writer, &mut guard)?;
        while !remainder.is_empty() {
            let mut group = Group::new(view, io_mode, version, LOOKUP_BATCH_LENGTH);
            remainder = group.add_queries(remainder)?;
            group.look_up(|_| {});
            group.write_results(0..group.queries.len(), writer, &mut guard)?;
            result_count += group.queries.len();
        }
        writer.end_unsized_array(results, result_count);
        Ok(())
    }
}
