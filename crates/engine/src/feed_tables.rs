//! The tables as they were at the commits of one page of the change feed.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use waybill_protocol::{Error, ErrorCode};
use waybill_store::TableId;
use waybill_wal::Lsn;

use crate::{Catalog, Table};

pub struct FeedTables<'a> {
    /// At or after the page's last commit.
    catalog: &'a Catalog,
    /// Tables with earlier columns, each with the LSN of their next change.
    rewound_tables: HashMap<TableId, (Table, Lsn)>,
}

impl<'a> FeedTables<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        Self {
            catalog,
            rewound_tables: HashMap::new(),
        }
    }

    /// Returns the table `id` with the column names at `lsn`, which is not below that of an earlier call.
    #[inline]
    pub fn find_table(&mut self, id: TableId, lsn: Lsn) -> Result<&Table, Error> {
        let table = self
            .catalog
            .get_current_or_dropped_table(id)
            .ok_or_else(|| {
                let message =
                    format_args!("the definition of the dropped table {id} is not retained");
                Error::new(ErrorCode::Truncated, message)
            })?;
        if table.get_removal_lsn() <= lsn {
            return Ok(table);
        }
        let entry = match self.rewound_tables.entry(id) {
            Entry::Occupied(entry) if lsn < entry.get().1 => entry,
            entry => entry.insert_entry(table.rewind_columns(lsn).ok_or_else(|| {
                let name = &table.name;
                let message =
                    format_args!("the column names of table {name} at LSN {lsn} are not retained");
                Error::new(ErrorCode::Truncated, message)
            })?),
        };
        Ok(&entry.into_mut().0)
    }
}
