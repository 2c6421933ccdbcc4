//! Index definitions and their grammar.

use crate::limits::MAX_INDEXED_COLUMN_COUNT;
use crate::{Arguments, Error, Quoted};

/// The arguments of `INDEX.CREATE` after the table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexDefinition {
    /// The name, unique in its table.
    pub name: String,
    /// The names of the indexed columns, at least one.
    pub columns: Vec<Vec<u8>>,
    /// Whether no two rows may have the same values.
    pub is_unique: bool,
}

impl Arguments<'_> {
    pub(crate) fn take_index_definition(&mut self) -> Result<IndexDefinition, Error> {
        let name = self.take_name("index")?;
        let columns = self.take_list("the count of indexed columns", MAX_INDEXED_COLUMN_COUNT)?;
        if columns.is_empty() {
            return Err(Error::invalid("an index needs at least one column"));
        }
        if let Some(index) = (1..columns.len()).find(|&end| columns[..end].contains(&columns[end]))
        {
            let column = Quoted(columns[index]);
            return Err(Error::invalid(format_args!(
                "column {column} is given twice"
            )));
        }
        Ok(IndexDefinition {
            name,
            columns: columns.into_iter().map(Vec::from).collect(),
            is_unique: self.take_if_keyword("UNIQUE"),
        })
    }
}
