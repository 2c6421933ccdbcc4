//! The size of each table, for `TABLE.STATS`, the metrics and the status page.

use std::collections::HashMap;

use waybill_engine::Database;

pub struct TableSize {
    pub name: String,
    /// Until a compaction merges them, each stored version and deletion of a row counts.
    pub approximate_row_count: u64,
    pub file_bytes: u64,
}

pub fn list_table_sizes(database: &Database) -> Vec<TableSize> {
    let statistics = database.get_store_statistics().tables;
    let statistics: HashMap<_, _> = statistics
        .iter()
        .map(|table| (table.table, table))
        .collect();
    let view = database.get_view();
    let tables = view.get_schema().list_tables();
    let sizes = tables.map(|table| {
        let statistics = statistics.get(&table.id);
        TableSize {
            name: table.name.clone(),
            approximate_row_count: statistics.map_or(0, |table| table.entry_count),
            file_bytes: statistics.map_or(0, |table| table.file_bytes),
        }
    });
    sizes.collect()
}
