//! Replaces runs of small log objects before the newest checkpoint with large ones.
//!
//! A merged object has the upload id of its last part, so the later objects still lead to it. Its
//! parts are removed only after it has been read back.

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use waybill_wal::Lsn;

use crate::ignore_corruption;
use crate::log_upload::OBJECT_BYTES;
use crate::objects::{LogObject, Object};
use crate::time_target::is_ahead_of_upload;
use crate::writer::Writer;

const MIN_PART_COUNT: usize = 16;
/// No checkpoint is uploaded during a merge, so this bounds the first one in an old repository.
const MAX_OBJECT_COUNT: usize = 20_000;
const MAX_CONCURRENT_READ_COUNT: usize = 16;

/// Merges the small objects of `spans`, which are consecutive, unless objects cannot be removed.
pub async fn merge_log_objects(writer: &Writer, spans: &[(LogObject, Lsn)]) -> Result<()> {
    let runs = list_runs(&spans[spans.len().saturating_sub(MAX_OBJECT_COUNT)..]);
    if runs.is_empty() {
        return Ok(());
    }
    let absent_path = ObjectPath::from_iter([LogObject::PREFIX, "absent"]);
    if let Err(error) = writer.repository.remove_paths(vec![absent_path]).await {
        tracing::debug!("small log objects are not merged, as none can be removed: {error:#}");
        return Ok(());
    }
    let (excluded_paths, mut part_paths) = (writer.get_excluded_paths(), Vec::new());
    for parts in runs {
        let merged = describe_merged_object(&parts);
        // A late removal could affect a name that is written again.
        if !excluded_paths.contains(&merged.get_path())
            && ignore_corruption(write_merged_object(writer, &merged, &parts).await)?.is_some()
        {
            part_paths.extend(parts.iter().map(Object::get_path));
        }
    }
    writer.remove_objects(part_paths).await
}

/// Returns the sequences of whole objects that have consecutive LSNs and fit into one.
fn list_runs(spans: &[(LogObject, Lsn)]) -> Vec<Vec<LogObject>> {
    let (mut runs, mut run_bytes) = (Vec::<Vec<LogObject>>::new(), 0);
    // A new upload time would hide a clock that was ahead.
    let parts = spans.iter().filter(|(object, last_lsn)| {
        object.last_lsn == *last_lsn
            && !object.upload_id.is_format_1()
            && !is_ahead_of_upload(object.max_time_us, object)
    });
    for &(object, _) in parts {
        run_bytes += object.length;
        match runs.last_mut().filter(|_| run_bytes <= OBJECT_BYTES as u64) {
            Some(run) if run[run.len() - 1].last_lsn + 1 == object.first_lsn => run.push(object),
            _ => {
                runs.push(vec![object]);
                run_bytes = object.length;
            }
        }
    }
    runs.retain(|run| run.len() >= MIN_PART_COUNT);
    runs
}

fn describe_merged_object(parts: &[LogObject]) -> LogObject {
    let min_times = parts.iter().map(|part| part.min_time_us);
    LogObject {
        first_lsn: parts[0].first_lsn,
        previous: parts[0].previous,
        max_time_us: parts.iter().map(|part| part.max_time_us).fold(0, u64::max),
        min_time_us: min_times.filter(|&time_us| time_us > 0).min().unwrap_or(0),
        epoch_count: parts.iter().map(|part| part.epoch_count).sum(),
        length: parts.iter().map(|part| part.length).sum(),
        ..parts[parts.len() - 1]
    }
}

async fn write_merged_object(
    writer: &Writer,
    merged: &LogObject,
    parts: &[LogObject],
) -> Result<()> {
    let reads: Vec<_> = (parts.iter())
        .map(|part| writer.repository.read_frames(part))
        .collect();
    let mut batches = stream::iter(reads).buffered(MAX_CONCURRENT_READ_COUNT);
    let mut bytes = Vec::with_capacity(merged.length as usize);
    while let Some(batch) = batches.try_next().await? {
        bytes.extend_from_slice(batch.as_bytes());
    }
    writer.write_object(merged, bytes).await?;
    let result = writer.repository.read_frames(merged).await;
    if result.as_ref().is_err_and(crate::is_corruption) {
        writer.quarantine_object(&merged.get_path()).await?;
    }
    result.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_ends_at_a_jump_at_the_size_limit_and_at_a_clock_that_was_ahead() {
        // (first LSN, length, commit time)
        let parts = (1..=20).map(|lsn| (lsn, 1, 1));
        let parts = (parts.chain((100..140).map(|lsn| (lsn, 1 << 20, 1))))
            .chain([(140, 1, u64::MAX)])
            .chain((141..160).map(|lsn| (lsn, 1, 1)));
        let spans: Vec<_> = (parts.map(|(lsn, length, time_us)| {
            let name = format!("{lsn}-{lsn}-0-0-{time_us}-{time_us}-0-{length}-1-{lsn}");
            (LogObject::parse_name(&name, 0).unwrap(), lsn)
        }))
        .collect();
        let merged = list_runs(&spans)
            .into_iter()
            .map(|run| describe_merged_object(&run));
        let bounds: Vec<_> = merged
            .map(|object| (object.first_lsn, object.last_lsn))
            .collect();
        assert_eq!(bounds, [(1, 20), (100, 115), (116, 131), (141, 159)]);
    }
}
