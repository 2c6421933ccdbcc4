//! The objects that a backup adds to a repository, and their names.
//!
//! A name is a list of decimal numbers. Format version 1 wrote only the leading ones.
//!
//! ```text
//! log/FIRST-LAST-PREVIOUS-CHECKSUM-MAX_TIME-MIN_TIME-EPOCH_COUNT-LENGTH-ID
//! checkpoints/POSITION-COMMIT-REPLAY_AFTER-TIME-ID
//! tables/CHECKSUM-LENGTH-ID
//! ```
//!
//! `ID` is an `UploadId`. `LENGTH` is that of the plain text, also in an encrypted repository.

use object_store::ObjectMeta;
use object_store::path::Path as ObjectPath;
use waybill_store::CheckpointFile;
use waybill_wal::{LogPosition, Lsn};

/// Ends each name, so that no name is written twice and a late removal cannot affect a newer object.
/// Later uploads have greater ids. Objects of format version 1 have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UploadId {
    /// The generation of the writer's lease.
    pub generation: u64,
    pub sequence: u64,
}

impl UploadId {
    pub fn is_format_1(self) -> bool {
        self == Self::default()
    }

    /// Appends `numbers` and this id to `name`, which is the name in format version 1.
    fn extend_name(self, mut name: String, numbers: &[u64]) -> String {
        if !self.is_format_1() {
            let numbers = numbers.iter().chain([&self.generation, &self.sequence]);
            name.extend(numbers.map(|number| format!("-{number}")));
        }
        name
    }
}

/// A kind of object whose name describes it.
pub trait Object: Sized {
    const PREFIX: &str;

    fn format_name(&self) -> String;

    fn parse_name(name: &str, modified_time_us: u64) -> Option<Self>;

    /// Returns the length in bytes, if the name has it.
    fn get_length(&self) -> Option<u64>;

    fn get_path(&self) -> ObjectPath {
        ObjectPath::from_iter([Self::PREFIX, &self.format_name()])
    }

    /// Returns `None` for an object that no backup wrote.
    fn from_listing(listing: &ObjectMeta) -> Option<Self> {
        let modified_time_us = listing.last_modified.timestamp_micros() as u64;
        Self::parse_name(listing.location.filename()?, modified_time_us)
    }
}

/// Returns the `N` numbers of format version 1, the `M` that follow them or zeros, and the id.
fn parse_numbers<const N: usize, const M: usize>(
    name: &str,
) -> Option<([u64; N], [u64; M], UploadId)> {
    let numbers: Vec<u64> =
        (name.split('-').map(|part| part.parse().ok())).collect::<Option<_>>()?;
    match numbers.split_first_chunk()? {
        (&leading, []) => Some((leading, [0; M], UploadId::default())),
        (&leading, &[ref middle @ .., generation, sequence]) => {
            let upload_id = UploadId {
                generation,
                sequence,
            };
            Some((leading, middle.try_into().ok()?, upload_id))
        }
        _ => None,
    }
}

/// Consecutive plain frames, as a node streams them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogObject {
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
    /// The frame before the first. A jump lies between them if their LSNs are not consecutive.
    pub previous: LogPosition,
    /// The latest time of a commit in the object, or 0 if it has none.
    pub max_time_us: u64,
    /// The earliest such time. This and the next two fields are 0 in format version 1.
    pub min_time_us: u64,
    pub epoch_count: u64,
    pub length: u64,
    pub upload_id: UploadId,
    /// By the clock of the storage, and only in a listing.
    pub modified_time_us: u64,
}

impl LogObject {
    /// Returns a path after which the objects that start at or after `first_lsn` are listed.
    pub fn get_listing_offset(first_lsn: Lsn) -> ObjectPath {
        ObjectPath::from_iter([Self::PREFIX, &format!("{first_lsn:016}")])
    }

    pub fn get_upload_order(&self) -> (UploadId, Lsn, Lsn) {
        (self.upload_id, self.first_lsn, self.last_lsn)
    }
}

impl Object for LogObject {
    const PREFIX: &str = "log";

    fn format_name(&self) -> String {
        let LogPosition { lsn, checksum } = self.previous;
        let name = format!(
            "{:016}-{}-{lsn}-{checksum}-{}",
            self.first_lsn, self.last_lsn, self.max_time_us
        );
        (self.upload_id).extend_name(name, &[self.min_time_us, self.epoch_count, self.length])
    }

    fn parse_name(name: &str, modified_time_us: u64) -> Option<Self> {
        let (leading, [min_time_us, epoch_count, length], upload_id) = parse_numbers(name)?;
        let [first_lsn, last_lsn, lsn, checksum, max_time_us] = leading;
        Some(Self {
            first_lsn,
            last_lsn,
            previous: LogPosition { lsn, checksum },
            max_time_us,
            min_time_us,
            epoch_count,
            length,
            upload_id,
            modified_time_us,
        })
    }

    fn get_length(&self) -> Option<u64> {
        (!self.upload_id.is_format_1()).then_some(self.length)
    }
}

/// The manifest of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointObject {
    /// The last frame that the checkpoint covers.
    pub position_lsn: Lsn,
    pub upload_id: UploadId,
    /// The last commit at or below `position_lsn`.
    pub commit_lsn: Lsn,
    /// Recovery from the checkpoint needs the frames after this LSN.
    pub replay_after_lsn: Lsn,
    pub upload_time_us: u64,
}

impl Object for CheckpointObject {
    const PREFIX: &str = "checkpoints";

    fn format_name(&self) -> String {
        let name = format!(
            "{:016}-{}-{}-{}",
            self.position_lsn, self.commit_lsn, self.replay_after_lsn, self.upload_time_us
        );
        self.upload_id.extend_name(name, &[])
    }

    fn parse_name(name: &str, _: u64) -> Option<Self> {
        let (leading, [], upload_id) = parse_numbers(name)?;
        let [position_lsn, commit_lsn, replay_after_lsn, upload_time_us] = leading;
        Some(Self {
            position_lsn,
            upload_id,
            commit_lsn,
            replay_after_lsn,
            upload_time_us,
        })
    }

    fn get_length(&self) -> Option<u64> {
        None
    }
}

/// Identifies a table file. Equal file names on two nodes, or before and after a re-seed, do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TableKey {
    checksum: u64,
    length: u64,
}

impl From<&CheckpointFile> for TableKey {
    fn from(file: &CheckpointFile) -> Self {
        Self {
            checksum: file.checksum,
            length: file.length,
        }
    }
}

/// A table file, shared by all checkpoints that list it.
#[derive(Clone, Copy, Debug)]
pub struct TableObject {
    pub key: TableKey,
    pub upload_id: UploadId,
    /// By the clock of the storage, and only in a listing.
    pub modified_time_us: u64,
}

impl TableObject {
    pub fn new(file: &CheckpointFile, upload_id: UploadId) -> Self {
        Self {
            key: file.into(),
            upload_id,
            modified_time_us: 0,
        }
    }
}

impl Object for TableObject {
    const PREFIX: &str = "tables";

    fn format_name(&self) -> String {
        let name = format!("{:016x}-{}", self.key.checksum, self.key.length);
        self.upload_id.extend_name(name, &[])
    }

    fn parse_name(name: &str, modified_time_us: u64) -> Option<Self> {
        let (checksum, numbers) = name.split_once('-')?;
        let checksum = u64::from_str_radix(checksum, 16).ok()?;
        let ([length], [], upload_id) = parse_numbers(numbers)?;
        Some(Self {
            key: TableKey { checksum, length },
            upload_id,
            modified_time_us,
        })
    }

    fn get_length(&self) -> Option<u64> {
        Some(self.key.length)
    }
}
