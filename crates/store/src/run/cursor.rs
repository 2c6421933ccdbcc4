//! Iterates over the entries of a run, opening one file at a time.

use std::ops::Bound;
use std::sync::Arc;

use waybill_prefetch::interleave::run_to_completion;
use waybill_sstable::{Cursor, IoMode, ReadError, Sstable};

use crate::key::AbbreviatedKey;
use crate::read::iterator_options::{Access, IteratorOptions};
use crate::read::layer_iterator::IteratorEntry;
use crate::run::Run;
use crate::run::directory::TableFile;

const MIN_LONG_SCAN_ROW_COUNT: usize = 256;

pub(crate) struct RunCursor<'a> {
    /// The files that follow the open one in the direction of the scan.
    remaining_files: &'a [Arc<TableFile>],
    /// Never at its end.
    cursor: Option<(&'a Sstable, Cursor<'a>)>,
}

impl<'a> RunCursor<'a> {
    /// Starts at the first entry of `options.range`, which must not extend below the start key of
    /// `run`. The cursor may continue past the end of the range, but opens no file there. `access` is
    /// that of `options`, whose range need not live as long.
    pub async fn open(
        run: &'a Run,
        options: &IteratorOptions<'_>,
        access: Access<'a>,
    ) -> Result<Self, ReadError> {
        let files = &run.files[run.find_file_index(AbbreviatedKey::new(options.range.lower))..];
        let file_count =
            files.partition_point(|file| options.range.ends_after(file.get_first_key()));
        let mut run_cursor = Self {
            remaining_files: &files[..file_count],
            cursor: None,
        };
        run_cursor
            .open_next_file(options, access, options.get_start())
            .await?;
        Ok(run_cursor)
    }

    #[inline]
    pub fn get_entry(&self) -> Option<IteratorEntry<'_>> {
        let (key, version, value) = self.cursor.as_ref()?.1.get_entry()?;
        Some(IteratorEntry {
            key,
            version,
            value,
        })
    }

    /// Returns the cursor in the open file.
    #[inline]
    pub fn get_file_cursor(&self) -> Option<&Cursor<'a>> {
        Some(&self.cursor.as_ref()?.1)
    }

    pub fn get_file_cursor_mut(&mut self) -> Option<&mut Cursor<'a>> {
        Some(&mut self.cursor.as_mut()?.1)
    }

    #[inline]
    pub fn advance(&mut self, options: &IteratorOptions<'a>) -> Result<(), ReadError> {
        if let Some((sstable, cursor)) = &mut self.cursor {
            match cursor.advance() {
                Err(ReadError::WouldBlock)
                    if sstable.has_passed_range(cursor, options.range.get_bounds()) => {}
                result => result?,
            }
            if cursor.get_entry().is_none() {
                self.move_to_next_file(options)?;
            }
        }
        Ok(())
    }

    #[cold]
    fn move_to_next_file(&mut self, options: &IteratorOptions<'a>) -> Result<(), ReadError> {
        run_to_completion(self.open_next_file(options, options.access, Bound::Unbounded))
    }

    async fn open_next_file(
        &mut self,
        options: &IteratorOptions<'_>,
        access: Access<'a>,
        start: Bound<&[u8]>,
    ) -> Result<(), ReadError> {
        self.cursor = None;
        while let Some(file) = match options.reverse {
            true => self.remaining_files.split_off_last(),
            false => self.remaining_files.split_off_first(),
        } {
            let cursor = match access {
                Access::Sequential => file.sstable.scan_sequentially(start)?,
                Access::Cached { mode, prefix } => {
                    if let Some(prefix) = prefix
                        && !file.sstable.may_contain_prefix(prefix, mode)?
                    {
                        continue;
                    }
                    let is_long = prefix.is_none() && options.limit >= MIN_LONG_SCAN_ROW_COUNT;
                    if is_long && !options.reverse && mode == IoMode::Blocking {
                        let bounds = options.range.get_bounds();
                        file.sstable.read_scan_ahead(bounds, options.limit, mode);
                    }
                    let result = file.sstable.seek(start, options.reverse, mode).await;
                    if let Err(ReadError::WouldBlock) = result {
                        let bounds = options.range.get_bounds();
                        (file.sstable).request_scan_blocks(
                            bounds,
                            options.reverse,
                            options.limit,
                            mode,
                        );
                    }
                    let mut cursor = result?;
                    if is_long {
                        cursor.set_long_scan();
                    }
                    cursor
                }
            };
            if cursor.get_entry().is_some() {
                self.cursor = Some((&file.sstable, cursor));
                break;
            }
        }
        Ok(())
    }
}
