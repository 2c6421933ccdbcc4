//! Finds the objects from which a state can be restored. Any object may be missing or damaged.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Result, ensure};
use object_store::path::Path as ObjectPath;
use waybill_engine::{
    CheckpointPin, Epoch, STORE_DIRECTORY_NAME, get_epoch, has_election_gap, is_election_gap,
};
use waybill_store::CheckpointFile;
use waybill_wal::{LogPosition, Lsn};

use crate::inventory::{Inventory, LogPath};
use crate::objects::{CheckpointObject, LogObject, Object, TableKey, TableObject, UploadId};
use crate::{Repository, RestorableRange, ignore_corruption, is_corruption};

/// Bounds the length of an error message.
const MAX_DESCRIBED_DEFECT_COUNT: usize = 5;

/// A checkpoint all of whose table files are present.
pub struct CompleteCheckpoint {
    pub object: CheckpointObject,
    pub pin: CheckpointPin,
    pub tables: Vec<(CheckpointFile, TableObject)>,
}

/// All that a restore of `path.end_lsn` reads.
pub struct RestorePlan {
    pub checkpoint: CompleteCheckpoint,
    pub path: LogPath,
}

impl RestorePlan {
    /// Returns the part of the path that recovery from the checkpoint needs.
    pub fn get_needed_spans(&self) -> &[(LogObject, Lsn)] {
        (self.path).get_spans_after(self.checkpoint.pin.replay_after.lsn)
    }

    /// Returns the first LSN of the log objects from which this end, or a later one, can be planned.
    pub fn get_listing_lsn(&self) -> Lsn {
        let first_span = self.get_needed_spans().first().or(self.path.spans.last());
        first_span.map_or(self.path.end_lsn, |(object, _)| object.first_lsn)
    }

    pub async fn read_end_position(&self, repository: &Repository) -> Result<LogPosition> {
        let Some((object, lsn)) = self.get_needed_spans().last() else {
            return Ok(self.checkpoint.pin.position);
        };
        let batch = repository.read_frames(object).await?;
        Ok(batch.split_after(*lsn).0.get_last())
    }
}

/// One listing of a repository.
pub struct Planner {
    pub repository: Repository,
    /// Loses each checkpoint that turns out to be incomplete.
    pub inventory: Inventory,
    /// The listed objects that no restore can use.
    pub unusable_paths: Vec<ObjectPath>,
    pub tables: HashMap<TableKey, TableObject>,
    defects: Vec<String>,
}

impl Planner {
    pub async fn load(repository: &Repository, excluded: &HashSet<ObjectPath>) -> Result<Self> {
        // In this order, a running backup cannot make a listed checkpoint look incomplete.
        let checkpoints = repository.list_objects(excluded).await?;
        let log = repository.list_objects(excluded).await?;
        let table_listing = repository.list_objects::<TableObject>(excluded).await?;
        let tables = table_listing.index_tables();
        let superseded = (table_listing.objects.iter())
            .filter(|object| tables[&object.key].upload_id != object.upload_id);
        let mut unusable_paths: Vec<_> = superseded.map(Object::get_path).collect();
        let mut defects = Vec::new();
        for (path, length) in log.damaged.into_iter().chain(table_listing.damaged) {
            let display_path = repository.location.get_display_path(&path);
            defects.push(format!("{} has {length} bytes", display_path.display()));
            unusable_paths.push(path);
        }
        Ok(Self {
            repository: repository.clone(),
            inventory: Inventory::new(log.objects, checkpoints.objects),
            unusable_paths,
            tables,
            defects,
        })
    }

    /// Plans the end of the backup from the log objects that start at or after `listing_lsn`, so that
    /// the cost does not grow with the history. Returns `None` if those do not lead to the newest
    /// upload, or if that is before `min_lsn`; a full listing then decides. The plan has no table
    /// files.
    pub async fn plan_recent_end(
        repository: &Repository,
        excluded: &HashSet<ObjectPath>,
        listing_lsn: Lsn,
        min_lsn: Lsn,
    ) -> Result<Option<(Self, RestorePlan)>> {
        let checkpoints = repository.list_objects(excluded).await?.objects;
        let log = repository.list_log_from(listing_lsn, excluded).await?;
        let inventory = Inventory::new(log.objects, checkpoints);
        let Some(path) = inventory
            .find_newest_path()
            .filter(|path| path.end_lsn >= min_lsn)
        else {
            return Ok(None);
        };
        let Some(object) = inventory.list_usable_checkpoints(&path).pop() else {
            return Ok(None);
        };
        let Some(pin) = ignore_corruption(repository.read_checkpoint(&object).await)? else {
            return Ok(None);
        };
        let planner = Self {
            repository: repository.clone(),
            inventory,
            unusable_paths: Vec::new(),
            tables: HashMap::new(),
            defects: Vec::new(),
        };
        let tables = Vec::new();
        let checkpoint = CompleteCheckpoint {
            object,
            pin,
            tables,
        };
        Ok(Some((planner, RestorePlan { checkpoint, path })))
    }

    /// Plans the end of the backup, unless that is before `min_lsn`. With `listing_lsn`, the planner
    /// may know only the objects that [`Self::plan_recent_end`] lists, and the plan's table files.
    pub async fn load_with_end(
        repository: &Repository,
        excluded: &HashSet<ObjectPath>,
        listing_lsn: Option<Lsn>,
        min_lsn: Lsn,
    ) -> Result<(Self, Option<RestorePlan>)> {
        if let Some(lsn) = listing_lsn
            && let Some((mut planner, plan)) =
                Self::plan_recent_end(repository, excluded, lsn, min_lsn).await?
        {
            let CompleteCheckpoint { object, pin, .. } = plan.checkpoint;
            planner.tables = repository.find_tables(&pin.checkpoint, excluded).await?;
            if let Ok(checkpoint) = planner.add_tables(object, pin) {
                return Ok((planner, Some(RestorePlan { checkpoint, ..plan })));
            }
        }
        let mut planner = Self::load(repository, excluded).await?;
        let plan = planner.plan_end(min_lsn).await?;
        Ok((planner, plan))
    }

    /// Plans the end of the backup, unless that is before `min_lsn`.
    pub async fn plan_end(&mut self, min_lsn: Lsn) -> Result<Option<RestorePlan>> {
        let paths = self.inventory.list_paths().into_iter().rev();
        self.plan_first(paths.filter(|path| path.end_lsn >= min_lsn))
            .await
    }

    /// Plans the last commit at or below `lsn`. Fails if a forced promotion or a restore has jumped
    /// over `lsn`, and that is not archived: it may be an acknowledged commit of another history.
    pub async fn plan_lsn(&mut self, lsn: Lsn) -> Result<Option<RestorePlan>> {
        // Each gap is the LSN before it and the LSN after it.
        let log_objects = self.inventory.log_objects.iter();
        let mut gaps = Vec::from_iter(log_objects.map(|log| (log.previous.lsn, log.first_lsn)));
        let contains_lsn = |&(before, after): &(Lsn, Lsn)| before < lsn && lsn < after;
        // A checkpoint also covers the frames of open imports after its commit, which change no row.
        let mut candidates = self.inventory.checkpoints.clone();
        candidates.retain(|object| (object.commit_lsn..object.position_lsn).contains(&lsn));
        let (mut end_lsns, mut gap_epochs) = (Vec::new(), Vec::new());
        for object in candidates {
            let Some(checkpoint) = self.load_checkpoint(object).await? else {
                continue;
            };
            let epochs = checkpoint
                .pin
                .list_epochs(Path::new(STORE_DIRECTORY_NAME))?;
            let get_gap = |epoch: &Epoch| (epoch.previous_lsn, epoch.first_lsn);
            match epochs.iter().find(|epoch| contains_lsn(&get_gap(epoch))) {
                Some(epoch) => {
                    gaps.push(get_gap(epoch));
                    gap_epochs.push(*epoch);
                }
                None => end_lsns.push(object.position_lsn),
            }
        }
        let paths: Vec<_> = (end_lsns.into_iter().chain([lsn]))
            .map(|end_lsn| self.inventory.trace_path(end_lsn))
            .collect();
        if let Some(plan) = self.plan_first(paths).await? {
            return Ok(Some(plan));
        }
        // Of several gaps, the one that ends last belongs to the history that has survived.
        let gaps = gaps.into_iter().filter(contains_lsn);
        let Some((before, after)) = gaps.max_by_key(|&(_, after)| after) else {
            return Ok(None);
        };
        let is_election = match gap_epochs.iter().find(|epoch| epoch.first_lsn == after) {
            Some(epoch) => has_election_gap(epoch),
            None if is_election_gap(after - before - 1) => true,
            None => {
                (self.read_logged_epoch(after).await?).is_some_and(|epoch| has_election_gap(&epoch))
            }
        };
        ensure!(
            is_election,
            "cannot restore LSN {lsn}: a forced promotion or a restore discarded it, and the history \
             continues from LSN {before} at LSN {after}; pass --lsn {before} for the last state before that"
        );
        Box::pin(self.plan_lsn(before)).await
    }

    /// Returns the epoch whose frame starts an intact log object at `first_lsn`.
    async fn read_logged_epoch(&self, first_lsn: Lsn) -> Result<Option<Epoch>> {
        let objects = self.inventory.log_objects.iter();
        for object in objects.filter(|object| object.first_lsn == first_lsn) {
            if let Some(batch) = ignore_corruption(self.repository.read_frames(object).await)? {
                let frame = (&batch).into_iter().next();
                return Ok(frame.and_then(|frame| get_epoch(&frame, object.previous.lsn)));
            }
        }
        Ok(None)
    }

    /// Returns the restorable ranges, oldest first. They overlap where a promotion forked the log.
    pub async fn list_ranges(&mut self) -> Result<Vec<RestorableRange>> {
        let mut ranges = Vec::new();
        for path in self.inventory.list_paths() {
            let checkpoints = self.inventory.list_usable_checkpoints(&path);
            if let Some(checkpoint) = self.find_complete_checkpoint(checkpoints).await? {
                ranges.push(RestorableRange::new(&checkpoint.object, &path));
            }
        }
        ranges.sort_by_key(|range| range.last_lsn);
        Ok(ranges)
    }

    /// Says what can be restored, and which objects were found missing or damaged.
    pub async fn describe_contents(&mut self) -> Result<String> {
        let ranges = self.list_ranges().await?;
        let mut parts: Vec<_> = ranges.iter().map(ToString::to_string).collect();
        match parts.first_mut() {
            Some(first) => first.insert_str(0, "the backup covers "),
            None => parts.push("nothing can be restored".to_owned()),
        }
        parts.extend(
            self.defects
                .iter()
                .take(MAX_DESCRIBED_DEFECT_COUNT)
                .cloned(),
        );
        Ok(parts.join("; "))
    }

    /// Returns `None`, and forgets `object`, if it is damaged or lacks a table file.
    pub async fn load_checkpoint(
        &mut self,
        object: CheckpointObject,
    ) -> Result<Option<CompleteCheckpoint>> {
        let pin = self.repository.read_checkpoint(&object).await;
        match pin.and_then(|pin| self.add_tables(object, pin)) {
            Err(error) if is_corruption(&error) => {
                self.defects.push(error.to_string());
                self.inventory.checkpoints.retain(|other| *other != object);
                self.unusable_paths.push(object.get_path());
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Plans the first of `paths` that can be restored, from its newest checkpoint.
    async fn plan_first(
        &mut self,
        paths: impl IntoIterator<Item = LogPath>,
    ) -> Result<Option<RestorePlan>> {
        for path in paths {
            let mut checkpoints = self.inventory.list_usable_checkpoints(&path);
            checkpoints.reverse();
            if let Some(checkpoint) = self.find_complete_checkpoint(checkpoints).await? {
                return Ok(Some(RestorePlan { checkpoint, path }));
            }
        }
        Ok(None)
    }

    async fn find_complete_checkpoint(
        &mut self,
        objects: Vec<CheckpointObject>,
    ) -> Result<Option<CompleteCheckpoint>> {
        for object in objects {
            if let Some(checkpoint) = self.load_checkpoint(object).await? {
                return Ok(Some(checkpoint));
            }
        }
        Ok(None)
    }

    pub fn add_tables(
        &self,
        object: CheckpointObject,
        pin: CheckpointPin,
    ) -> Result<CompleteCheckpoint> {
        let mut tables = Vec::new();
        for file in pin.checkpoint.get_files() {
            let Some(&table) = self.tables.get(&(&file).into()) else {
                let path = TableObject::new(&file, UploadId::default()).get_path();
                let reason = format!("the object is missing, and {} needs it", object.get_path());
                return Err(self.repository.create_corruption_error(&path, reason));
            };
            tables.push((file, table));
        }
        Ok(CompleteCheckpoint {
            object,
            pin,
            tables,
        })
    }
}
