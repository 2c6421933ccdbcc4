//! Reassembles imports from their parts, and checks the rules for ids, parts and aborts.

use std::collections::btree_map::Entry::{Occupied, Vacant};
use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};

use super::command::{Arguments, Command, Operation};
use super::model::Transaction;
use super::{Entry, Promise, Report};
use crate::history::Exchange;
use crate::resp::Value;

#[derive(Default)]
struct Import<'a> {
    /// By index, the first acknowledged attempt, or else one with an unknown outcome.
    parts: BTreeMap<u64, (Arguments<'a>, &'a Exchange)>,
    /// When `IMPORT.ABORT` was acknowledged.
    aborted_ns: Option<u64>,
}

#[derive(Default)]
pub struct Imports<'a> {
    unpublished: HashMap<&'a [u8], Import<'a>>,
    /// By table, when its latest applied `TABLE.DROP` was sent.
    drop_times_ns: BTreeMap<&'a [u8], u64>,
}

impl<'a> Imports<'a> {
    pub fn new(entries: &'a [Entry<'a>], report: &mut Report) -> Result<Self> {
        let mut imports = Self::default();
        let mut begins = HashMap::new();
        for &Entry {
            exchange,
            ref command,
        } in entries
        {
            match *command {
                Command::BeginImport if exchange.is_successful() => {
                    let import_id = Value::parse(&exchange.reply)?.to_identifier()?;
                    if let Some(other) = begins.insert(import_id, exchange) {
                        report.add_violation(
                            Promise::Import,
                            "an import id was reused".to_owned(),
                            &[other, exchange],
                        );
                    }
                }
                Command::AbortImport { import_id } if exchange.is_successful() => {
                    let import = imports.unpublished.entry(import_id).or_default();
                    import.aborted_ns.get_or_insert(exchange.received_ns);
                }
                Command::AddImportPart {
                    import_id,
                    part_index,
                    operations,
                } if exchange.is_successful() || exchange.is_indeterminate() => {
                    let import = imports.unpublished.entry(import_id).or_default();
                    import.add_part(part_index, operations, exchange, report);
                }
                _ => {}
            }
        }
        Ok(imports)
    }

    pub fn record_table_drop(&mut self, table: &'a [u8], exchange: &Exchange) {
        self.drop_times_ns.insert(table, exchange.sent_ns);
    }

    /// Parses the operations of `commit`, with those of its import. Fails if that import cannot
    /// be published at this point of the replay.
    pub fn expand_commit(
        &self,
        operations: Arguments<'a>,
        commit: &Exchange,
    ) -> Result<Transaction<'a>> {
        let operations = operations.parse_operations()?;
        let mut imported = Vec::new();
        if let Some(&Operation::Import {
            import_id,
            part_count,
        }) = operations.first()
        {
            let import = self
                .unpublished
                .get(import_id)
                .context("the import is unknown or already published")?;
            ensure!(
                import
                    .aborted_ns
                    .is_none_or(|aborted_ns| commit.sent_ns < aborted_ns),
                "the import was aborted"
            );
            let is_acknowledged = |(_, (_, part)): (_, &(_, &Exchange))| part.is_successful();
            ensure!(
                !import.parts.range(part_count..).any(is_acknowledged),
                "the import has more than {part_count} parts"
            );
            for index in 0..part_count {
                let (operations, part) = import
                    .parts
                    .get(&index)
                    .with_context(|| format!("part {index} is missing"))?;
                let operations = operations.parse_operations()?;
                let is_dropped = |operation: &Operation| {
                    matches!(operation, Operation::Row { table, .. }
                        if self.drop_times_ns.get(table).is_some_and(|&sent_ns| part.received_ns < sent_ns))
                };
                ensure!(
                    !part.is_successful() || !operations.iter().any(is_dropped),
                    "a table of part {index} was dropped"
                );
                imported.extend(operations);
            }
        }
        Ok(Transaction {
            imported,
            operations,
        })
    }

    /// Returns whether `transaction` published an import.
    pub fn record_publication(&mut self, transaction: &Transaction<'a>) -> bool {
        matches!(transaction.operations.first(), Some(Operation::Import { import_id, .. })
            if self.unpublished.remove(import_id).is_some())
    }
}

impl<'a> Import<'a> {
    fn add_part(
        &mut self,
        index: u64,
        operations: Arguments<'a>,
        exchange: &'a Exchange,
        report: &mut Report,
    ) {
        if exchange.is_successful() && index > 0 && !self.parts.contains_key(&(index - 1)) {
            report.add_violation(
                Promise::Import,
                "a part was accepted after a skipped index".to_owned(),
                &[exchange],
            );
        }
        match self.parts.entry(index) {
            Vacant(slot) => {
                slot.insert((operations, exchange));
            }
            Occupied(mut slot) if exchange.is_successful() => {
                let (first_operations, first) = *slot.get();
                if !first.is_successful() {
                    slot.insert((operations, exchange));
                } else if first_operations != operations {
                    report.add_violation(
                        Promise::Import,
                        "two different parts have one index".to_owned(),
                        &[first, exchange],
                    );
                }
            }
            Occupied(_) => {}
        }
    }
}
