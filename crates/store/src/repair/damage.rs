//! The files that are known to be damaged.
//!
//! A **marker** `<number>.damaged` beside such a file keeps that knowledge across a restart. Its
//! contents are the error, as text.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use waybill_vfs::{FileSystem, IoContext, OpenMode, StorageError, read_whole_file};

use super::SalvagedFile;
use crate::run::directory::{format_file_name, parse_file_name};
use crate::{ReadError, Result, Store};

const MARKER_EXTENSION: &str = "damaged";
/// Bounds the disk space of the files that wait for a peer.
const MAX_KEPT_SALVAGE_COUNT: usize = 8;

struct Damage {
    error: StorageError,
    is_announced: bool,
    has_marker: bool,
    /// Only old views and checkpoints still have the file.
    is_repaired: bool,
    attempt_count: u32,
    salvage: Option<Arc<SalvagedFile>>,
}

#[derive(Default)]
struct Files {
    open_numbers: BTreeSet<u64>,
    /// Its keys are among `open_numbers`.
    damages: BTreeMap<u64, Damage>,
}

/// Shared by the directory and all views of a store.
pub(crate) struct DamageRegistry {
    directory: PathBuf,
    files: Mutex<Files>,
}

/// Returns the number of the file whose marker has `name`.
pub(crate) fn parse_marker_name(name: &str) -> Option<u64> {
    let stem = name.strip_suffix(MARKER_EXTENSION)?;
    parse_file_name(&format!("{stem}sst"))
}

impl DamageRegistry {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            files: Mutex::default(),
        }
    }

    pub fn add_file(&self, number: u64) {
        self.files.lock().open_numbers.insert(number);
    }

    /// Forgets an obsolete file and removes its marker. Returns whether the file was damaged.
    pub fn remove_file(&self, file_system: &dyn FileSystem, number: u64) -> bool {
        let mut files = self.files.lock();
        files.open_numbers.remove(&number);
        let damage = files.damages.remove(&number);
        drop(files);
        if damage.is_some() {
            // The next start removes a marker without a file.
            let _ = file_system.remove_file(&self.get_marker_path(number));
        }
        damage.is_some()
    }

    /// Records `error` if it is damage in an open file. Returns whether it names a table file.
    pub fn record_error(&self, error: &StorageError) -> bool {
        let StorageError::Corrupt { path, .. } = error else {
            return false;
        };
        let name = path
            .strip_prefix(&self.directory)
            .ok()
            .and_then(Path::to_str);
        let Some(number) = name.and_then(parse_file_name) else {
            return false;
        };
        let mut files = self.files.lock();
        if files.open_numbers.contains(&number) {
            files.damages.entry(number).or_insert_with(|| Damage {
                error: error.clone(),
                is_announced: false,
                has_marker: false,
                is_repaired: false,
                attempt_count: 0,
                salvage: None,
            });
        }
        true
    }

    #[cold]
    pub fn record_read_error(&self, error: &ReadError) {
        if let ReadError::Storage(error) = error {
            self.record_error(error);
        }
    }

    /// Returns the errors of the files that need a repair, oldest file first.
    pub fn list_errors(&self) -> Vec<StorageError> {
        let files = self.files.lock();
        let damages = files.damages.values().filter(|damage| !damage.is_repaired);
        damages.map(|damage| damage.error.clone()).collect()
    }

    /// Returns the numbers of the files that need a repair, those with the fewest attempts first.
    pub fn list_numbers(&self) -> Vec<u64> {
        let files = self.files.lock();
        let mut damages = Vec::from_iter(files.damages.iter().filter(|item| !item.1.is_repaired));
        damages.sort_by_key(|(_, damage)| damage.attempt_count);
        damages.into_iter().map(|(&number, _)| number).collect()
    }

    /// Counts an attempt to repair a file, and returns the salvage that an earlier one has kept.
    pub fn begin_attempt(&self, number: u64) -> Option<Arc<SalvagedFile>> {
        let mut files = self.files.lock();
        let damage = files.damages.get_mut(&number)?;
        damage.attempt_count += 1;
        damage.salvage.clone()
    }

    pub fn keep_salvage(&self, salvage: &Arc<SalvagedFile>) {
        let damages = &mut self.files.lock().damages;
        let kept_count = (damages.values().filter(|damage| damage.salvage.is_some())).count();
        if let Some(damage) = damages.get_mut(&salvage.number)
            && kept_count < MAX_KEPT_SALVAGE_COUNT
        {
            damage.salvage = Some(salvage.clone());
        }
    }

    /// Discards the kept salvage of a file that is no longer in the durable checkpoint.
    pub fn end_repair(&self, number: u64, is_repaired: bool) {
        if let Some(damage) = self.files.lock().damages.get_mut(&number) {
            (damage.salvage, damage.is_repaired) = (None, damage.is_repaired || is_repaired);
        }
    }

    /// Returns the error in each marker, by file number.
    pub fn read_markers(
        &self,
        file_system: &dyn FileSystem,
    ) -> Result<BTreeMap<u64, StorageError>> {
        let names =
            (file_system.list_directory(&self.directory)).context("list", &self.directory)?;
        let read_marker = |number| {
            // The marker itself can be damaged. Its name says enough.
            let text = read_whole_file(file_system, &self.get_marker_path(number));
            let text = text.ok().flatten().unwrap_or_default();
            let (offset, reason) = (String::from_utf8_lossy(&text).split_once(' '))
                .and_then(|(offset, reason)| Some((offset.parse().ok()?, reason.to_owned())))
                .unwrap_or((0, "found before the last start".to_owned()));
            let path = self.directory.join(format_file_name(number));
            (number, StorageError::corrupt(&path, offset, reason))
        };
        let numbers = names.iter().filter_map(|name| parse_marker_name(name));
        Ok(numbers.map(read_marker).collect())
    }

    fn get_marker_path(&self, number: u64) -> PathBuf {
        (self.directory.join(format_file_name(number))).with_extension(MARKER_EXTENSION)
    }

    fn write_marker(&self, file_system: &dyn FileSystem, number: u64, text: &str) -> Result<()> {
        let path = self.get_marker_path(number);
        let result = file_system.open(&path, OpenMode::Create).and_then(|file| {
            file.write_all_at(text.as_bytes(), 0)?;
            file.sync_data()?;
            file_system.sync_directory(&self.directory)
        });
        match result {
            // Whoever has deleted the directory has been reported.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.context("write", &path),
        }
    }
}

impl<S> Store<S> {
    /// Records corruption that did not come from a read through a view. Returns whether `error`
    /// names a table file of this store.
    pub fn record_damage(&self, error: &StorageError) -> bool {
        self.directory.damage.record_error(error)
    }

    /// Returns the first error of each table file that needs a repair.
    pub fn list_damage(&self) -> Vec<StorageError> {
        self.directory.damage.list_errors()
    }

    /// Calls `announce` once for each damaged file, and makes the knowledge of it durable.
    pub fn persist_damage(&self, announce: impl Fn(&StorageError)) -> Result<()> {
        let registry = &self.directory.damage;
        let (mut new_errors, mut markers) = (Vec::new(), Vec::new());
        for (&number, damage) in &mut registry.files.lock().damages {
            if !std::mem::replace(&mut damage.is_announced, true) {
                new_errors.push(damage.error.clone());
            }
            if let StorageError::Corrupt { offset, reason, .. } = &damage.error
                && !(damage.has_marker || damage.is_repaired)
            {
                markers.push((number, format!("{offset} {reason}")));
            }
        }
        new_errors.iter().for_each(announce);
        for (number, text) in markers {
            registry.write_marker(&*self.directory.file_system, number, &text)?;
            if let Some(damage) = registry.files.lock().damages.get_mut(&number) {
                damage.has_marker = true;
            }
        }
        Ok(())
    }
}
