//! Iterates over the entries of a run, opening one file at a time.

use std::ops::Bound;
use std::sync::Arc;

use waybill_sstable::interleave::run_alone;
use waybill_sstable::{Cursor, ReadError};

use crate::directory::TableFile;
use crate::key::Headed;
use crate::merge_plan::{Access, MergePlan};
use crate::merge_source::MergeEntry;
use crate::run::Run;

pub(crate) struct RunCursor<'a> {
    /// The files that follow the open one in the direction of the scan.
    remaining_files: &'a [Arc<TableFile>],
    /// Never at its end.
    cursor: Option<Cursor<'a>>,
}

impl<'a> RunCursor<'a> {
    /// Starts at the first entry of `plan.range`, which must not extend below the start key of
    /// `run`. The cursor may continue past the end of the range, but opens no file there.
    pub async fn open(run: &'a Run, plan: &MergePlan<'_>) -> Result<Self, ReadError> {
        let files = &run.files[run.find_file_index(Headed::new(plan.range.lower))..];
        let file_count = files.partition_point(|file| plan.range.ends_after(file.get_first_key()));
        let mut run_cursor = Self {
            remaining_files: &files[..file_count],
            cursor: None,
        };
        run_cursor.open_next_file(plan, plan.get_start()).await?;
        Ok(run_cursor)
    }

    #[inline]
    pub fn get_entry(&self) -> Option<MergeEntry<'_>> {
        let (key, version, value) = self.cursor.as_ref()?.get_entry()?;
        Some(MergeEntry {
            key,
            version,
            value,
        })
    }

    #[inline]
    pub fn advance(&mut self, plan: &MergePlan<'_>) -> Result<(), ReadError> {
        if let Some(cursor) = &mut self.cursor {
            cursor.advance()?;
            if cursor.get_entry().is_none() {
                self.move_to_next_file(plan)?;
            }
        }
        Ok(())
    }

    #[cold]
    fn move_to_next_file(&mut self, plan: &MergePlan<'_>) -> Result<(), ReadError> {
        run_alone(self.open_next_file(plan, Bound::Unbounded))
    }

    async fn open_next_file(
        &mut self,
        plan: &MergePlan<'_>,
        start: Bound<&[u8]>,
    ) -> Result<(), ReadError> {
        self.cursor = None;
        while let Some(file) = match plan.reverse {
            true => self.remaining_files.split_off_last(),
            false => self.remaining_files.split_off_first(),
        } {
            let cursor = match plan.access {
                Access::Sequential => file.sstable.scan_sequentially(start)?,
                Access::Cached { mode, prefix } => {
                    if let Some(prefix) = prefix
                        && !file.sstable.may_contain_prefix(prefix, mode)?
                    {
                        continue;
                    }
                    file.sstable.seek(start, plan.reverse, mode).await?
                }
            };
            if cursor.get_entry().is_some() {
                self.cursor = Some(cursor);
                break;
            }
        }
        Ok(())
    }
}
