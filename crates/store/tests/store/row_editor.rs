//! A merge operator with each kind of operand that the store must tell apart.

use serde::{Deserialize, Serialize};
use waybill_store::{MergeOperator, MergeOutcome};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct EditedRow {
    /// The version of the whole row from which this one differs only in `counter`.
    pub base_version: Option<u64>,
    pub counter: u64,
    pub bytes: Vec<u8>,
}

/// An operand is a list of these, oldest first.
#[derive(Serialize, Deserialize)]
pub enum Edit {
    /// Written only over a live row with this `base_version`.
    Patch {
        base_version: u64,
        counter: u64,
    },
    Append(u8),
    PutIfAbsent(Vec<u8>),
}

pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

pub fn decode_row(bytes: &[u8]) -> EditedRow {
    postcard::from_bytes(bytes).unwrap()
}

fn decode_edits(operand: &[u8]) -> Vec<Edit> {
    postcard::from_bytes(operand).unwrap()
}

pub struct RowEditor;

impl MergeOperator for RowEditor {
    fn apply(&self, row: Option<&[u8]>, operand: &[u8], output: &mut Vec<u8>) -> MergeOutcome {
        let (mut row, mut outcome) = (row.map(decode_row), MergeOutcome::Unchanged);
        for edit in decode_edits(operand) {
            let is_present = row.is_some();
            let row = row.get_or_insert_default();
            match edit {
                Edit::PutIfAbsent(_) if is_present => continue,
                Edit::PutIfAbsent(bytes) => row.bytes = bytes,
                Edit::Patch { counter, .. } => row.counter = counter,
                Edit::Append(byte) => {
                    row.base_version = None;
                    row.bytes.push(byte);
                }
            }
            outcome = MergeOutcome::Merged;
        }
        if outcome == MergeOutcome::Merged {
            output.extend(encode(&row.unwrap()));
        }
        outcome
    }

    fn combine(
        &self,
        (_, older): (u64, &[u8]),
        (_, newer): (u64, &[u8]),
        output: &mut Vec<u8>,
    ) -> MergeOutcome {
        let (mut edits, newer) = (decode_edits(older), decode_edits(newer));
        match newer[..] {
            [Edit::PutIfAbsent(_)] => return MergeOutcome::Unchanged,
            [Edit::Patch { .. }] => edits = newer,
            _ => edits.extend(newer),
        }
        output.extend(encode(&edits));
        MergeOutcome::Merged
    }

    fn get_base_version(&self, operand: &[u8]) -> Option<u64> {
        match decode_edits(operand)[..] {
            [Edit::Patch { base_version, .. }] => Some(base_version),
            _ => None,
        }
    }
}
