//! What a layer of the store holds for a key, and how the entries of several layers fold into a row.
//!
//! ```
//! use waybill_entry::{Concatenation, EntryValue, FoldedEntry};
//!
//! let mut entry = FoldedEntry::new(9, EntryValue::Merge(b"c"));
//! entry.add_older(&Concatenation, 8, EntryValue::Merge(b"b"));
//! assert_eq!(entry.get_value(), EntryValue::Merge(&b"bc"[..]));
//! entry.add_older(&Concatenation, 7, EntryValue::Put(b"a"));
//! assert_eq!((entry.get_version(), entry.get_value()), (9, EntryValue::Put(&b"abc"[..])));
//! ```

use std::mem;

/// The effect of one write on a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryValue<B> {
    /// A whole row.
    Put(B),
    /// An operand, which a [`MergeOperator`] applies to the older entries. The result is a row, or none.
    Merge(B),
    /// A point tombstone.
    Delete,
}

impl<B> EntryValue<B> {
    /// Converts the bytes and keeps the kind.
    #[inline]
    pub fn map<T>(self, convert: impl FnOnce(B) -> T) -> EntryValue<T> {
        match self {
            Self::Put(row) => EntryValue::Put(convert(row)),
            Self::Merge(operand) => EntryValue::Merge(convert(operand)),
            Self::Delete => EntryValue::Delete,
        }
    }

    /// Borrows the bytes.
    #[inline]
    pub fn as_ref(&self) -> EntryValue<&B> {
        match self {
            Self::Put(row) => EntryValue::Put(row),
            Self::Merge(operand) => EntryValue::Merge(operand),
            Self::Delete => EntryValue::Delete,
        }
    }

    /// Returns the row or the operand.
    #[inline]
    pub fn into_bytes(self) -> Option<B> {
        match self {
            Self::Put(bytes) | Self::Merge(bytes) => Some(bytes),
            Self::Delete => None,
        }
    }

    /// Returns whether this is [`Self::Delete`].
    #[inline]
    pub fn is_tombstone(&self) -> bool {
        matches!(self, Self::Delete)
    }

    /// Returns whether this is [`Self::Merge`].
    #[inline]
    pub fn is_operand(&self) -> bool {
        matches!(self, Self::Merge(_))
    }
}

impl EntryValue<&[u8]> {
    /// Returns the length of the row or the operand, or 0.
    #[inline]
    pub fn get_length(self) -> usize {
        self.into_bytes().map_or(0, <[u8]>::len)
    }
}

impl<B> From<Option<B>> for EntryValue<B> {
    #[inline]
    fn from(row: Option<B>) -> Self {
        row.map_or(Self::Delete, Self::Put)
    }
}

/// What a [`MergeOperator`] made of an older entry and a newer operand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeOutcome {
    /// The result is in the output buffer, and has the version of the newer operand.
    Merged,
    /// As `Merged`, with this version. That of an operand is at least that of any row which it changes.
    MergedAt(u64),
    /// The operand has no effect: the older entry stays, with its version.
    Unchanged,
}

/// Gives operands their meaning.
///
/// Nodes flush and merge at different LSNs, so the operations must be deterministic and associative:
/// applying a combined operand equals applying its parts in order.
pub trait MergeOperator: Send + Sync {
    /// Appends the row that `operand` makes of `row` to `output`.
    fn apply(&self, row: Option<&[u8]>, operand: &[u8], output: &mut Vec<u8>) -> MergeOutcome;

    /// Appends the operand that has the effect of `older` and then `newer` to `output`. Each has its version.
    fn combine(
        &self,
        older: (u64, &[u8]),
        newer: (u64, &[u8]),
        output: &mut Vec<u8>,
    ) -> MergeOutcome;

    /// Returns the version of a row such that `operand` supersedes every entry of the key after that
    /// row. A lookup then skips the layers in between.
    fn get_base_version(&self, _operand: &[u8]) -> Option<u64> {
        None
    }
}

/// Appends each operand to the row. For tests and examples.
pub struct Concatenation;

impl MergeOperator for Concatenation {
    fn apply(&self, row: Option<&[u8]>, operand: &[u8], output: &mut Vec<u8>) -> MergeOutcome {
        self.combine((0, row.unwrap_or_default()), (0, operand), output)
    }

    fn combine(
        &self,
        (_, older): (u64, &[u8]),
        (_, newer): (u64, &[u8]),
        output: &mut Vec<u8>,
    ) -> MergeOutcome {
        output.extend_from_slice(older);
        output.extend_from_slice(newer);
        MergeOutcome::Merged
    }
}

/// One entry with the effect of several entries of a key, which are added from the newest to the oldest.
#[derive(Clone, Debug)]
pub struct FoldedEntry {
    version: u64,
    kind: EntryValue<()>,
    bytes: Vec<u8>,
    scratch: Vec<u8>,
    /// An older row with a lower version is absent for the operand in `bytes`.
    expiry_lsn: u64,
    /// The newer operands, which wait until this entry is a row, whose version they must check.
    deferred: Option<Box<FoldedEntry>>,
}

impl Default for FoldedEntry {
    fn default() -> Self {
        Self::new(0, EntryValue::Delete)
    }
}

impl FoldedEntry {
    /// Copies the newest entry.
    pub fn new(version: u64, value: EntryValue<&[u8]>) -> Self {
        Self {
            version,
            kind: value.map(|_| ()),
            bytes: value.into_bytes().unwrap_or_default().to_vec(),
            scratch: Vec::new(),
            expiry_lsn: 0,
            deferred: None,
        }
    }

    /// As [`Self::new`], but reuses the buffers.
    pub fn reset(&mut self, version: u64, value: EntryValue<&[u8]>) {
        (self.expiry_lsn, self.deferred) = (0, None);
        self.set_entry(version, value);
    }

    /// Folds in the next older entry. Does nothing unless the result so far is an operand.
    pub fn add_older(
        &mut self,
        operator: &dyn MergeOperator,
        version: u64,
        value: EntryValue<&[u8]>,
    ) {
        if !self.kind.is_operand() {
            return;
        }
        let (operand, output) = (&self.bytes, &mut self.scratch);
        output.clear();
        output.reserve(operand.len() * 2 + value.get_length());
        let (outcome, kind) = match value {
            // The version of the row is not known yet, because an operand may leave it unchanged.
            EntryValue::Merge(_) if self.expiry_lsn > 0 => {
                let newer = mem::replace(self, Self::new(version, value));
                self.deferred = Some(Box::new(newer));
                return;
            }
            EntryValue::Merge(older) => (
                operator.combine((version, older), (self.version, operand), output),
                EntryValue::Merge(()),
            ),
            _ => {
                let row = value.into_bytes().filter(|_| version >= self.expiry_lsn);
                match operator.apply(row, operand, output) {
                    MergeOutcome::Unchanged if row.is_none() => {
                        output.clear();
                        (MergeOutcome::Merged, EntryValue::Delete)
                    }
                    outcome => (outcome, EntryValue::Put(())),
                }
            }
        };
        match outcome {
            MergeOutcome::Merged | MergeOutcome::MergedAt(_) => {
                if let MergeOutcome::MergedAt(version) = outcome {
                    self.version = version;
                }
                self.kind = kind;
                mem::swap(&mut self.bytes, &mut self.scratch);
            }
            MergeOutcome::Unchanged => self.set_entry(version, value),
        }
        if let Some(mut newer) = self.deferred.take() {
            newer.add_older(operator, self.version, self.get_value());
            *self = *newer;
        }
    }

    /// States that the rows with a version below `expiry_lsn` expired after all older entries were
    /// written, and before those that were added so far.
    #[inline]
    pub fn add_expiry(&mut self, operator: &dyn MergeOperator, expiry_lsn: u64) {
        // An operand that names its base was written over a live row.
        if expiry_lsn > self.expiry_lsn
            && self.kind.is_operand()
            && operator.get_base_version(&self.bytes).is_none()
        {
            self.expiry_lsn = expiry_lsn;
        }
    }

    /// Returns whether no single entry has the effect of those added so far, because an expiry lies
    /// among or below them. Older entries must then be added until the result is a row.
    pub fn needs_older_entries(&self) -> bool {
        self.kind.is_operand() && (self.expiry_lsn > 0 || self.deferred.is_some())
    }

    fn set_entry(&mut self, version: u64, value: EntryValue<&[u8]>) {
        self.version = version;
        self.bytes.clear();
        self.kind = value.map(|bytes| self.bytes.extend_from_slice(bytes));
    }

    /// States that the key has no older entry, which turns an operand into a row or a tombstone.
    pub fn finish(&mut self, operator: &dyn MergeOperator) {
        self.add_older(operator, 0, EntryValue::Delete);
    }

    /// Returns the version of the newest entry that has had an effect.
    #[inline]
    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Returns the result so far.
    #[inline]
    pub fn get_value(&self) -> EntryValue<&[u8]> {
        self.kind.map(|()| &self.bytes[..])
    }
}
