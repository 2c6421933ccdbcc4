//! The grammar of the commands that change a whole table.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Arguments, Column, ColumnExpiry, CommandKind, Error, ExpiryBound, IndexDefinition, LogMode,
    TableDefinition,
};

/// Precedes the version in the `CONFLICT` of a command whose `VERSION` is outdated.
pub const SCHEMA_VERSION_FIELD: &str = "schema_version=";

/// A command that changes a whole table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SchemaCommand {
    /// The commit id, or `None` for `-` and for a command without one.
    pub id: Option<Vec<u8>>,
    /// The argument of `AFTER`, or `u64::MAX`.
    pub after_lsn: u64,
    /// The argument of `VERSION`, or `u64::MAX`. The command must not undo one with a higher LSN.
    pub max_version: u64,
    /// Recognizes a resend. It covers the name of the command and what follows its options.
    pub fingerprint: u64,
    /// The name of the table.
    pub table: Vec<u8>,
    /// The change.
    pub action: SchemaAction,
}

/// What a [`SchemaCommand`] does to its table.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants mirror the command reference")]
pub enum SchemaAction {
    CreateTable(TableDefinition),
    AddColumn(Column),
    RenameColumn {
        column: Vec<u8>,
        new_name: String,
    },
    DropColumn(Vec<u8>),
    SetLogMode(LogMode),
    DropTable,
    ExpireRows(ExpiryBound),
    /// The server runs this as a series of commits.
    ExpireByColumn(ColumnExpiry),
    CreateIndex(IndexDefinition),
    DropIndex(Vec<u8>),
    /// With the key prefix, which may be empty.
    Purge(Vec<u8>),
}

impl SchemaAction {
    /// Returns whether the action drops a table or an index.
    pub fn is_drop(&self) -> bool {
        matches!(self, Self::DropTable | Self::DropIndex(_))
    }
}

/// The start of a schema command.
#[derive(Clone, Copy)]
pub(crate) struct SchemaSyntax {
    name: &'static str,
    pub kind: CommandKind,
    /// The least number of arguments after the id and its options, or `None` without an id.
    required_count: Option<usize>,
}

/// Returns the schema command called `name`, in any case.
pub(crate) fn find_schema_syntax(name: &[u8]) -> Option<SchemaSyntax> {
    use CommandKind::{ChangeSchema, DropSchemaObject};
    let commands = [
        ("TABLE.CREATE", ChangeSchema, None),
        ("TABLE.ADDCOLUMN", ChangeSchema, None),
        ("TABLE.SETLOG", ChangeSchema, None),
        ("TABLE.GUARD", ChangeSchema, Some(2)),
        ("TABLE.RENAMECOLUMN", ChangeSchema, Some(3)),
        ("TABLE.DROPCOLUMN", DropSchemaObject, Some(2)),
        ("TABLE.DROP", DropSchemaObject, Some(1)),
        ("TABLE.EXPIRE", ChangeSchema, Some(3)),
        ("TABLE.PURGE", DropSchemaObject, None),
        ("INDEX.CREATE", ChangeSchema, Some(4)),
        ("INDEX.DROP", DropSchemaObject, Some(2)),
    ];
    let (name, kind, required_count) =
        (commands.into_iter()).find(|command| command.0.as_bytes().eq_ignore_ascii_case(name))?;
    Some(SchemaSyntax {
        name,
        kind,
        required_count,
    })
}

impl Arguments<'_> {
    /// Takes a command that [`find_schema_syntax`] knows, from its name on.
    pub(crate) fn take_schema_command(&mut self) -> Result<SchemaCommand, Error> {
        let syntax = self.next().and_then(find_schema_syntax);
        let SchemaSyntax {
            mut name,
            required_count,
            ..
        } = syntax.expect("the name has given the kind");
        let (mut id, mut after_lsn, mut max_version) = (None, u64::MAX, u64::MAX);
        if let Some(required_count) = required_count {
            id = self.take_commit_id()?.map(Vec::from);
            after_lsn = self.take_lsn_option("AFTER", required_count)?;
            max_version = self.take_lsn_option("VERSION", required_count)?;
            if self.is_empty() {
                return Err(Error::invalid(format_args!(
                    "missing argument: table; {name} takes an id, or -, before it"
                )));
            }
        }
        if name == "TABLE.GUARD" {
            let guarded = self.next().and_then(find_schema_syntax);
            let message = "TABLE.GUARD takes TABLE.CREATE, TABLE.ADDCOLUMN or TABLE.SETLOG";
            name = (guarded
                .filter(|syntax| syntax.required_count.is_none() && syntax.name != "TABLE.PURGE"))
            .ok_or_else(|| Error::invalid(message))?
            .name;
        }
        let arguments_hash = self.get_fingerprint();
        let table = self.clone().take_bytes("table")?;
        let action = self.take_schema_action(name.as_bytes())?;
        // Stored ids of format version 3 have the first two fingerprints.
        let fingerprint = match action {
            SchemaAction::DropTable => xxh3_64_with_seed(table, 1),
            SchemaAction::ExpireRows(bound) => {
                let (seed, value) = match bound {
                    ExpiryBound::Age(age) => (2, age.as_nanos()),
                    ExpiryBound::BeforeLsn(lsn) => (3, lsn.into()),
                };
                xxh3_64_with_seed(&value.to_le_bytes(), xxh3_64_with_seed(table, seed))
            }
            _ => xxh3_64_with_seed(name.as_bytes(), arguments_hash),
        };
        Ok(SchemaCommand {
            id,
            after_lsn,
            max_version,
            fingerprint,
            table: table.into(),
            action,
        })
    }

    /// Takes the table and the following arguments of the command `name`.
    fn take_schema_action(&mut self, name: &[u8]) -> Result<SchemaAction, Error> {
        if name == b"TABLE.CREATE" {
            return self.take_table_definition().map(SchemaAction::CreateTable);
        }
        self.take_bytes("table")?;
        Ok(match name {
            b"TABLE.ADDCOLUMN" => SchemaAction::AddColumn(self.take_column()?),
            b"TABLE.RENAMECOLUMN" => SchemaAction::RenameColumn {
                column: self.take_bytes("column")?.into(),
                new_name: match self.is_empty() {
                    true => {
                        return Err(Error::invalid(
                            "missing argument: TABLE.RENAMECOLUMN takes an id, or -, a table, a column and its new name",
                        ));
                    }
                    false => self.take_name("column")?,
                },
            },
            b"TABLE.DROPCOLUMN" => SchemaAction::DropColumn(
                self.take_bytes("column; TABLE.DROPCOLUMN takes an id, or -, before the table")?
                    .into(),
            ),
            b"TABLE.SETLOG" => SchemaAction::SetLogMode(self.take_log_mode()?),
            b"TABLE.DROP" => SchemaAction::DropTable,
            b"TABLE.PURGE" => SchemaAction::Purge(match self.take_if_keyword("PREFIX") {
                true => self.take_key("PREFIX")?.into(),
                false => Vec::new(),
            }),
            b"TABLE.EXPIRE" => self.take_expiry()?,
            b"INDEX.CREATE" => SchemaAction::CreateIndex(self.take_index_definition()?),
            b"INDEX.DROP" => SchemaAction::DropIndex(
                self.take_bytes("index; INDEX.DROP takes an id, or -, a table and an index")?
                    .into(),
            ),
            _ => unreachable!("the command is classified"),
        })
    }

    /// Takes `keyword lsn`, or returns `u64::MAX`. If only `required_count` arguments remain, the
    /// first one is a table, which may be named like the keyword.
    pub(crate) fn take_lsn_option(
        &mut self,
        keyword: &str,
        required_count: usize,
    ) -> Result<u64, Error> {
        if self.len() > required_count && self.take_if_keyword(keyword) {
            return self.take_number(keyword);
        }
        Ok(u64::MAX)
    }
}
