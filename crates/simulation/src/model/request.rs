//! The writes that clients send, and their encoding as commands.

use std::rc::Rc;

use bytes::Bytes;
use waybill_wal::Lsn;

/// The integer column of every table.
pub const NUMBER_COLUMN: &str = "number";
/// The byte string column of every table.
pub const DATA_COLUMN: &str = "data";

const TAG_PREFIX: &str = "request_";

/// The index of a request among those of its run.
pub type RequestIndex = usize;

/// Returns the text by which the commit frame of a request is recognized. A request uses it as its
/// commit id, or else as the name of a column or the key of a deleted row.
pub fn format_tag(index: RequestIndex) -> String {
    format!("{TAG_PREFIX}{index}_")
}

/// Returns the index in the first tag of `payload`, and the bytes after that tag.
pub fn find_tag(payload: &[u8]) -> Option<(RequestIndex, &[u8])> {
    let start =
        (payload.windows(TAG_PREFIX.len())).position(|window| window == TAG_PREFIX.as_bytes())?;
    let rest = &payload[start + TAG_PREFIX.len()..];
    let length = rest.iter().position(|&byte| byte == b'_')?;
    Some((
        str::from_utf8(&rest[..length]).ok()?.parse().ok()?,
        &rest[length + 1..],
    ))
}

/// The value of a non-null column.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    Integer(i64),
    Bytes(Bytes),
}

/// Column names with their values.
pub type Columns = Vec<(String, Value)>;

/// The columns that an `UPDATE` or a `MERGE` changes.
#[derive(Clone, Debug)]
pub struct Assignments {
    pub columns: Columns,
    /// The names of the columns that become null. None of them is in `columns`.
    pub null_columns: Vec<&'static str>,
}

/// An operation of a commit or an import.
#[derive(Clone, Debug)]
pub struct Operation {
    pub table: String,
    pub key: String,
    pub action: Action,
}

/// The effect of an [`Operation`]. Comparisons, increments and `RETURN` use [`NUMBER_COLUMN`].
#[derive(Clone, Debug)]
pub enum Action {
    Put(Columns),
    Insert(Columns),
    PutIfAbsent(Columns),
    Update(Assignments),
    Merge(Assignments),
    Fill(Columns),
    Return,
    Increment(i64),
    Delete,
    DeleteRange {
        before: String,
    },
    /// `None` requires any row, and version 0 an absent one.
    Check(Option<Lsn>),
    RequireAtLeast(i64),
    /// Skips the next operation unless the number is below the operand.
    IfBelow(i64),
}

/// The import that a commit publishes.
#[derive(Clone, Debug)]
pub struct Import {
    pub id: Lsn,
    pub parts: Rc<[Vec<Operation>]>,
    /// Whether the commit was sent only after all parts were acknowledged.
    pub is_confirmed: bool,
}

/// The definition of an index. No two requests use the same name.
#[derive(Clone, Debug)]
pub struct Index {
    pub name: String,
    pub columns: &'static [&'static str],
    pub is_unique: bool,
}

/// A write that takes effect at a commit frame.
#[derive(Clone, Debug)]
pub enum Request {
    Commit {
        has_id: bool,
        import: Option<Import>,
        operations: Vec<Operation>,
    },
    CreateTable {
        table: String,
        key_prefix_length: Option<u16>,
    },
    AddColumn {
        table: String,
    },
    /// As `AddColumn`, under an id and with a name that other columns may have had.
    AddNamedColumn {
        table: String,
        name: &'static str,
    },
    RenameColumn {
        table: String,
        name: &'static str,
        new_name: &'static str,
    },
    DropColumn {
        table: String,
        name: &'static str,
    },
    ExpireRows {
        table: String,
        before_lsn: Lsn,
    },
    DropTable {
        table: String,
    },
    CreateIndex {
        table: String,
        index: Index,
    },
    DropIndex {
        table: String,
        name: String,
    },
}

/// The arguments of a command.
#[derive(Clone, Default)]
pub struct Command(pub Vec<Bytes>);

impl Command {
    pub fn new(arguments: &[&dyn ToString]) -> Self {
        let mut command = Self::default();
        command.push_arguments(arguments);
        command
    }

    fn push_arguments(&mut self, arguments: &[&dyn ToString]) {
        self.0.extend(
            arguments
                .iter()
                .map(|argument| Bytes::from(argument.to_string())),
        );
    }

    fn push_columns(&mut self, columns: &Columns) {
        self.push_arguments(&[&columns.len()]);
        for (name, value) in columns {
            self.push_arguments(&[name]);
            match value {
                Value::Integer(integer) => self.push_arguments(&[integer]),
                Value::Bytes(bytes) => self.0.push(bytes.clone()),
            }
        }
    }

    pub fn push_operations(&mut self, operations: &[Operation]) {
        for Operation { table, key, action } in operations {
            let (keyword, rest): (_, &[&dyn ToString]) = match action {
                Action::Put(_) => ("PUT", &[]),
                Action::Insert(_) => ("INSERT", &[]),
                Action::PutIfAbsent(_) => ("PUTIFABSENT", &[]),
                Action::Update(_) => ("UPDATE", &[]),
                Action::Merge(_) => ("MERGE", &[]),
                Action::Fill(_) => ("FILL", &[]),
                Action::Return => ("RETURN", &[&1, &NUMBER_COLUMN]),
                Action::Increment(delta) => ("INCR", &[&NUMBER_COLUMN, delta]),
                Action::Delete => ("DELETE", &[]),
                Action::DeleteRange { before } => ("DELETERANGE", &[before]),
                Action::Check(None) => ("CHECK", &[&"*"]),
                Action::Check(Some(version)) => ("CHECK", &[version]),
                Action::RequireAtLeast(operand) => ("REQUIRE", &[&NUMBER_COLUMN, &"GE", operand]),
                Action::IfBelow(operand) => ("IF", &[&NUMBER_COLUMN, &"LT", operand, &1]),
            };
            self.push_arguments(&[&keyword, table, key]);
            self.push_arguments(rest);
            if let Some(columns) = action.get_columns() {
                self.push_columns(columns);
            }
            let null_columns = action.get_null_columns();
            if !null_columns.is_empty() {
                self.push_arguments(&[&"NULL", &null_columns.len()]);
                self.0.extend(null_columns.iter().copied().map(Bytes::from));
            }
        }
    }
}

impl Action {
    pub fn get_columns(&self) -> Option<&Columns> {
        match self {
            Self::Put(columns)
            | Self::Insert(columns)
            | Self::PutIfAbsent(columns)
            | Self::Fill(columns) => Some(columns),
            Self::Update(assignments) | Self::Merge(assignments) => Some(&assignments.columns),
            _ => None,
        }
    }

    pub fn get_null_columns(&self) -> &[&'static str] {
        match self {
            Self::Update(assignments) | Self::Merge(assignments) => &assignments.null_columns,
            _ => &[],
        }
    }
}

impl Request {
    /// Returns whether the request has a commit id.
    pub fn has_id(&self) -> bool {
        matches!(
            self,
            Self::Commit { has_id: true, .. }
                | Self::DropTable { .. }
                | Self::ExpireRows { .. }
                | Self::AddNamedColumn { .. }
                | Self::RenameColumn { .. }
                | Self::DropColumn { .. }
                | Self::CreateIndex { .. }
                | Self::DropIndex { .. }
        )
    }

    /// Returns whether sending the request again is safe: it has an id or is idempotent.
    pub fn can_resend(&self) -> bool {
        !matches!(self, Self::Commit { has_id: false, .. })
    }

    pub fn encode(&self, index: RequestIndex) -> Command {
        let tag = format_tag(index);
        match self {
            Self::Commit {
                has_id,
                import,
                operations,
            } => {
                let mut command = Command::new(&[&"COMMIT", if *has_id { &tag } else { &"-" }]);
                if let Some(import) = import {
                    command.push_arguments(&[&"IMPORT", &import.id, &import.parts.len()]);
                }
                command.push_operations(operations);
                command
            }
            Self::CreateTable {
                table,
                key_prefix_length,
            } => {
                let mut command = Command::new(&[&"TABLE.CREATE", table]);
                command.push_arguments(&[
                    &NUMBER_COLUMN,
                    &"INT",
                    &DATA_COLUMN,
                    &"BYTES",
                    &tag,
                    &"INT",
                ]);
                if let Some(length) = key_prefix_length {
                    command.push_arguments(&[&"KEYPREFIX", length]);
                }
                command
            }
            Self::AddColumn { table } => Command::new(&[&"TABLE.ADDCOLUMN", table, &tag, &"INT"]),
            Self::AddNamedColumn { table, name } => Command::new(&[
                &"TABLE.GUARD",
                &tag,
                &"TABLE.ADDCOLUMN",
                table,
                name,
                &"INT",
            ]),
            Self::RenameColumn {
                table,
                name,
                new_name,
            } => Command::new(&[&"TABLE.RENAMECOLUMN", &tag, table, name, new_name]),
            Self::DropColumn { table, name } => {
                Command::new(&[&"TABLE.DROPCOLUMN", &tag, table, name])
            }
            Self::ExpireRows { table, before_lsn } => {
                Command::new(&[&"TABLE.EXPIRE", &tag, table, &"BEFORE", before_lsn])
            }
            Self::CreateIndex { table, index } => {
                let mut command = Command::new(&[
                    &"INDEX.CREATE",
                    &tag,
                    table,
                    &index.name,
                    &index.columns.len(),
                ]);
                let words = index
                    .columns
                    .iter()
                    .chain(index.is_unique.then_some(&"UNIQUE"));
                command.0.extend(words.copied().map(Bytes::from));
                command
            }
            Self::DropIndex { table, name } => Command::new(&[&"INDEX.DROP", &tag, table, name]),
            Self::DropTable { table } => Command::new(&[&"TABLE.DROP", &tag, table]),
        }
    }
}
