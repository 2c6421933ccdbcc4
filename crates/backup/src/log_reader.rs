//! Reads a part of the archived log while a backup may be merging its objects.

use std::collections::HashSet;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use waybill_wal::{FRAME_HEADER_BYTES, FrameBatch, Lsn};

use crate::inventory::{Inventory, LogPath};
use crate::log_upload::OBJECT_BYTES;
use crate::{Repository, is_corruption};

const MAX_CONCURRENT_DOWNLOAD_COUNT: usize = 4;
/// The most frames of a merged object.
pub const MAX_FRAME_COUNT: u64 = (OBJECT_BYTES / FRAME_HEADER_BYTES) as u64;

impl Repository {
    /// Passes the frames of `path` after `after_lsn` to `consume`, in order.
    pub(crate) async fn read_log(
        &self,
        path: &LogPath,
        mut after_lsn: Lsn,
        mut consume: impl FnMut(FrameBatch) -> Result<()>,
    ) -> Result<()> {
        let mut spans = path.get_spans_after(after_lsn).to_vec();
        'listing: loop {
            let downloads =
                stream::iter(std::mem::take(&mut spans)).map(async |(object, last_lsn)| {
                    (object, last_lsn, self.read_frames(&object).await)
                });
            let mut downloads = downloads.buffered(MAX_CONCURRENT_DOWNLOAD_COUNT);
            while let Some((object, last_lsn, result)) = downloads.next().await {
                if result.as_ref().is_err_and(is_corruption) {
                    let first_lsn = object.first_lsn.saturating_sub(MAX_FRAME_COUNT);
                    let listing = self.list_log_from(first_lsn, &HashSet::new()).await?;
                    let current =
                        Inventory::new(listing.objects, Vec::new()).trace_path(path.end_lsn);
                    spans = current.get_spans_after(after_lsn).to_vec();
                    if current.contains(after_lsn)
                        && spans.first().is_some_and(|span| span.0 != object)
                    {
                        continue 'listing;
                    }
                }
                consume(result?.split_after(last_lsn).0.split_after(after_lsn).1)?;
                after_lsn = last_lsn;
            }
            return Ok(());
        }
    }
}
