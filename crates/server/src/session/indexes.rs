//! `INDEX.LIST`.

use std::collections::HashMap;

use waybill_engine::{Accuracy, Index, IndexState, Table};
use waybill_protocol::ReplyWriter;

use super::{Failure, Session};

impl Session<'_> {
    pub(super) async fn list_indexes(&mut self, table_name: Option<&[u8]>) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let view = database.get_view();
        if let Some((access, name)) = self.access.as_ref().zip(table_name) {
            access.check_table(name)?;
        }
        let mut tables = match table_name {
            Some(name) => vec![view.get_schema().find_table(name)?],
            None => view.get_schema().list_tables().collect(),
        };
        tables.retain(|table| self.can_see_table(&table.name));
        let statistics = database.get_store_statistics().tables;
        let file_bytes: HashMap<_, _> = (statistics
            .iter()
            .map(|table| (table.table, table.file_bytes)))
        .collect();
        let mut reservation = self.transport.replies.create_reservation();
        let mut output = Vec::new();
        let mut writer = ReplyWriter::new(&mut output, self.transport.replies.version);
        writer.begin_array(2);
        writer.write_integer(view.get_lsn());
        writer.begin_array(tables.iter().map(|table| table.indexes.len()).sum());
        for table in tables {
            for index in &table.indexes {
                write_index(
                    &mut writer,
                    table,
                    index,
                    *file_bytes.get(&index.id).unwrap_or(&0),
                    self.can_read_table(&table.name),
                );
                reservation.reserve_reply(writer.get_offset())?;
            }
        }
        self.get_writer().write_encoded(&output);
        Ok(())
    }
}

/// Unless `can_read_rows`, it omits what the rows of the table determine.
fn write_index(
    writer: &mut ReplyWriter<'_>,
    table: &Table,
    index: &Index,
    file_bytes: u64,
    can_read_rows: bool,
) {
    let (state, error) = match &index.status.state {
        IndexState::Waiting => ("waiting", None),
        IndexState::Building(_) => ("building", None),
        IndexState::Ready => ("ready", None),
        IndexState::Failed(_) if !can_read_rows => (
            "failed",
            Some(("error", "the reason needs READ on the table")),
        ),
        IndexState::Failed(reason) => ("failed", Some(("error", reason.as_str()))),
    };
    let texts = [
        ("table", &*table.name),
        ("index", &index.name),
        ("state", state),
    ];
    let numbers = [
        ("unique", index.is_unique.into()),
        (
            "built_rows",
            index.status.built_row_count * u64::from(can_read_rows),
        ),
        ("exact", (index.status.accuracy == Accuracy::Exact).into()),
        ("bytes", file_bytes * u64::from(can_read_rows)),
    ];
    writer.begin_map(texts.len() + error.iter().len() + 1 + numbers.len());
    for (name, text) in texts.into_iter().chain(error) {
        writer.write_bytes(name.as_bytes());
        writer.write_bytes(text.as_bytes());
    }
    writer.write_bytes(b"columns");
    writer.begin_array(index.column_ids.len());
    for &id in &index.column_ids {
        let column = table
            .get_column(id)
            .expect("an indexed column is never dropped");
        writer.write_bytes(column.name.as_bytes());
    }
    for (name, number) in numbers {
        writer.write_bytes(name.as_bytes());
        writer.write_integer(number);
    }
}
