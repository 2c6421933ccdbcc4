//! Parses recorded requests, borrowing from their bytes.

use std::cmp::Ordering;

use anyhow::{Result, bail};

use crate::resp::{Value, parse_number, take_header};

/// The remaining arguments of a request. Equal if their bytes are equal.
#[derive(Clone, Copy, PartialEq)]
pub struct Arguments<'a>(&'a [u8]);

/// Column names with their values, or with their types.
pub type Pairs<'a> = Vec<(&'a [u8], &'a [u8])>;

/// A request, with its long tail of operations or queries still unparsed.
pub enum Command<'a> {
    Commit {
        id: &'a [u8],
        operations: Arguments<'a>,
    },
    Resolve {
        id: &'a [u8],
    },
    DropTable {
        id: &'a [u8],
        table: &'a [u8],
    },
    ExpireRows {
        id: &'a [u8],
        table: &'a [u8],
        before_lsn: u64,
    },
    /// `TABLE.RENAMECOLUMN`, or without `new_name` `TABLE.DROPCOLUMN`.
    ChangeColumn {
        id: &'a [u8],
        table: &'a [u8],
        column: &'a [u8],
        new_name: Option<&'a [u8]>,
    },
    /// `TABLE.CREATE` or `TABLE.ADDCOLUMN`, which have no id but may be repeated.
    DefineColumns {
        table: &'a [u8],
        columns: Arguments<'a>,
    },
    ListTables,
    BeginImport,
    AddImportPart {
        import_id: &'a [u8],
        part_index: u64,
        operations: Arguments<'a>,
    },
    AbortImport {
        import_id: &'a [u8],
    },
    Read {
        min_lsn: u64,
        max_lag_ms: Option<u64>,
        is_latest: bool,
        snapshot_id: Option<&'a [u8]>,
        queries: Arguments<'a>,
    },
    OpenSnapshot {
        min_lsn: u64,
    },
    Digest,
    /// A command that neither changes nor reveals data.
    CreateUser,
    Other,
}

pub enum Operation<'a> {
    Import {
        import_id: &'a [u8],
        part_count: u64,
    },
    Row {
        table: &'a [u8],
        key: &'a [u8],
        action: Action<'a>,
    },
}

pub enum Action<'a> {
    Put(Pairs<'a>),
    Insert(Pairs<'a>),
    Update(Pairs<'a>),
    Fill(Pairs<'a>),
    /// The only one of its commit, and under no `IF`.
    Return {
        column: &'a [u8],
    },
    Increment {
        column: &'a [u8],
        delta: i64,
    },
    Delete,
    DeleteRange {
        before: &'a [u8],
    },
    CheckPresent,
    CheckVersion(u64),
    Require(Condition<'a>),
    If {
        condition: Condition<'a>,
        skip_count: usize,
    },
}

pub struct Condition<'a> {
    pub column: &'a [u8],
    /// The results of comparing the column with `value` that satisfy the condition.
    /// `None` stands for a null column or an absent row.
    pub accepted: &'static [Option<Ordering>],
    pub value: &'a [u8],
}

pub enum Query<'a> {
    Get { table: &'a [u8], key: &'a [u8] },
    Scan { table: &'a [u8], scan: Scan<'a> },
    Find { table: &'a [u8], find: Find<'a> },
}

#[derive(Default)]
pub struct Find<'a> {
    pub index: Option<&'a [u8]>,
    pub equal_values: Vec<&'a [u8]>,
    pub prefix: Option<&'a [u8]>,
    pub from: Option<&'a [u8]>,
    pub before: Option<&'a [u8]>,
    pub conditions: Vec<Condition<'a>>,
    pub columns: Option<Vec<&'a [u8]>>,
    pub is_reverse: bool,
    pub cursor: Option<&'a [u8]>,
    /// `None` stands for `COUNT`.
    pub limit: Option<usize>,
}

#[derive(Default)]
pub struct Scan<'a> {
    pub prefix: &'a [u8],
    pub from: &'a [u8],
    pub after: Option<&'a [u8]>,
    pub before: Option<&'a [u8]>,
    pub is_reverse: bool,
    pub limit: usize,
}

impl<'a> Command<'a> {
    pub fn parse(mut request: &'a [u8]) -> Result<Self> {
        take_header(&mut request)?;
        let mut rest = Arguments(request);
        Ok(match rest.take_bytes()? {
            b"COMMIT" => Self::Commit {
                id: rest.take_bytes()?,
                operations: rest,
            },
            b"COMMIT.RESOLVE" => Self::Resolve {
                id: rest.take_bytes()?,
            },
            b"TABLE.DROP" => Self::DropTable {
                id: rest.take_bytes()?,
                table: rest.take_bytes()?,
            },
            b"TABLE.EXPIRE" => {
                let (id, table) = rest.take_pair()?;
                let Some(before_lsn) = rest.take_option(b"BEFORE") else {
                    bail!("the model of TABLE.EXPIRE needs BEFORE");
                };
                Self::ExpireRows {
                    id,
                    table,
                    before_lsn: parse_number(before_lsn)?,
                }
            }
            b"TABLE.RENAMECOLUMN" | b"TABLE.DROPCOLUMN" => Self::ChangeColumn {
                id: rest.take_bytes()?,
                table: rest.take_bytes()?,
                column: rest.take_bytes()?,
                new_name: rest.take_bytes().ok(),
            },
            b"TABLE.CREATE" | b"TABLE.ADDCOLUMN" => Self::DefineColumns {
                table: rest.take_bytes()?,
                columns: rest,
            },
            b"TABLE.LIST" => Self::ListTables,
            b"IMPORT.BEGIN" => Self::BeginImport,
            b"IMPORT.PART" => Self::AddImportPart {
                import_id: rest.take_bytes()?,
                part_index: rest.take_number()?,
                operations: rest,
            },
            b"IMPORT.ABORT" => Self::AbortImport {
                import_id: rest.take_bytes()?,
            },
            b"READ" => {
                // The load sends `LATEST` only with its `TIMEOUT`.
                let is_latest = rest.take_option(b"LATEST").is_some();
                if is_latest {
                    rest.take_bytes()?;
                }
                let min_lsn = rest.take_min_lsn()?;
                let max_lag_ms = rest.take_option(b"MAXLAG").map(parse_number).transpose()?;
                let snapshot_id = rest.take_option(b"SNAPSHOT");
                Self::Read {
                    min_lsn,
                    max_lag_ms,
                    is_latest,
                    snapshot_id,
                    queries: rest,
                }
            }
            b"SNAPSHOT.OPEN" => Self::OpenSnapshot {
                min_lsn: rest.take_min_lsn()?,
            },
            b"DB.DIGEST" => Self::Digest,
            b"USER.CREATE" => Self::CreateUser,
            _ => Self::Other,
        })
    }
}

impl<'a> Arguments<'a> {
    fn take_bytes(&mut self) -> Result<&'a [u8]> {
        Value::parse_next(&mut self.0)?.as_bytes()
    }

    fn take_number<T: std::str::FromStr>(&mut self) -> Result<T> {
        parse_number(self.take_bytes()?)
    }

    /// Takes `keyword` and the argument after it, if `keyword` comes next.
    fn take_option(&mut self, keyword: &[u8]) -> Option<&'a [u8]> {
        let mut rest = *self;
        rest.take_bytes().ok().filter(|&word| word == keyword)?;
        let value = rest.take_bytes().ok()?;
        *self = rest;
        Some(value)
    }

    fn take_min_lsn(&mut self) -> Result<u64> {
        let min_lsn = self.take_option(b"MINLSN");
        self.take_option(b"TIMEOUT");
        min_lsn.map_or(Ok(0), parse_number)
    }

    fn take_pair(&mut self) -> Result<(&'a [u8], &'a [u8])> {
        Ok((self.take_bytes()?, self.take_bytes()?))
    }

    fn take_counted_pairs(&mut self) -> Result<Pairs<'a>> {
        (0..self.take_number::<usize>()?)
            .map(|_| self.take_pair())
            .collect()
    }

    fn take_condition(&mut self) -> Result<Condition<'a>> {
        use Ordering::{Equal, Greater, Less};
        let column = self.take_bytes()?;
        let accepted: &[_] = match self.take_bytes()? {
            b"EQ" => &[Some(Equal)],
            b"NE" => &[Some(Less), Some(Greater), None],
            b"LT" => &[Some(Less)],
            b"LE" => &[Some(Less), Some(Equal)],
            b"GT" => &[Some(Greater)],
            b"GE" => &[Some(Greater), Some(Equal)],
            word => bail!("unknown comparison {}", word.escape_ascii()),
        };
        Ok(Condition {
            column,
            accepted,
            value: self.take_bytes()?,
        })
    }

    fn take_operation(&mut self) -> Result<Operation<'a>> {
        let name = self.take_bytes()?;
        if name == b"IMPORT" {
            return Ok(Operation::Import {
                import_id: self.take_bytes()?,
                part_count: self.take_number()?,
            });
        }
        let (table, key) = self.take_pair()?;
        let action = match name {
            b"PUT" => Action::Put(self.take_counted_pairs()?),
            b"INSERT" => Action::Insert(self.take_counted_pairs()?),
            b"UPDATE" => Action::Update(self.take_counted_pairs()?),
            b"FILL" => Action::Fill(self.take_counted_pairs()?),
            b"RETURN" => match self.take_pair()? {
                (b"1", column) => Action::Return { column },
                _ => bail!("the model of RETURN needs one column"),
            },
            b"INCR" => Action::Increment {
                column: self.take_bytes()?,
                delta: self.take_number()?,
            },
            b"DELETE" => Action::Delete,
            b"DELETERANGE" => Action::DeleteRange {
                before: self.take_bytes()?,
            },
            b"CHECK" => match self.take_bytes()? {
                b"*" => Action::CheckPresent,
                version => Action::CheckVersion(parse_number(version)?),
            },
            b"REQUIRE" => Action::Require(self.take_condition()?),
            b"IF" => Action::If {
                condition: self.take_condition()?,
                skip_count: self.take_number()?,
            },
            _ => bail!("unknown operation {}", name.escape_ascii()),
        };
        Ok(Operation::Row { table, key, action })
    }

    fn take_query(&mut self) -> Result<Query<'a>> {
        let (name, table) = self.take_pair()?;
        if name == b"GET" {
            return Ok(Query::Get {
                table,
                key: self.take_bytes()?,
            });
        }
        if name == b"FIND" {
            return self.take_find().map(|find| Query::Find { table, find });
        }
        let mut scan = Scan::default();
        loop {
            match self.take_bytes()? {
                b"PREFIX" => scan.prefix = self.take_bytes()?,
                b"FROM" => scan.from = self.take_bytes()?,
                b"AFTER" => scan.after = Some(self.take_bytes()?),
                b"BEFORE" => scan.before = Some(self.take_bytes()?),
                b"REV" => scan.is_reverse = true,
                b"LIMIT" => break,
                word => bail!("unknown scan option {}", word.escape_ascii()),
            }
        }
        scan.limit = self.take_number()?;
        Ok(Query::Scan { table, scan })
    }

    fn take_find(&mut self) -> Result<Find<'a>> {
        let take_list = |rest: &mut Self| -> Result<Vec<_>> {
            (0..rest.take_number::<usize>()?)
                .map(|_| rest.take_bytes())
                .collect()
        };
        let mut find = Find::default();
        while find.limit.is_none() {
            match self.take_bytes()? {
                b"INDEX" => find.index = Some(self.take_bytes()?),
                b"EQ" => find.equal_values = take_list(self)?,
                b"PREFIX" => find.prefix = Some(self.take_bytes()?),
                b"FROM" => find.from = Some(self.take_bytes()?),
                b"BEFORE" => find.before = Some(self.take_bytes()?),
                b"WHERE" => find.conditions.push(self.take_condition()?),
                b"COLUMNS" => find.columns = Some(take_list(self)?),
                b"REV" => find.is_reverse = true,
                b"CURSOR" => find.cursor = Some(self.take_bytes()?),
                b"LIMIT" => find.limit = Some(self.take_number()?),
                b"COUNT" => break,
                word => bail!("unknown FIND option {}", word.escape_ascii()),
            }
        }
        Ok(find)
    }

    fn parse_all<T>(mut self, take_item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = Vec::new();
        while !self.0.is_empty() {
            items.push(take_item(&mut self)?);
        }
        Ok(items)
    }

    pub fn parse_operations(self) -> Result<Vec<Operation<'a>>> {
        self.parse_all(Self::take_operation)
    }

    pub fn parse_queries(self) -> Result<Vec<Query<'a>>> {
        self.parse_all(Self::take_query)
    }

    /// Returns column names and types. `KEYPREFIX` is left out because it never changes a result.
    pub fn parse_columns(self) -> Result<Pairs<'a>> {
        let mut columns = self.parse_all(Self::take_pair)?;
        columns.retain(|&(name, _)| name != b"KEYPREFIX");
        Ok(columns)
    }

    pub fn starts_with_import(mut self) -> bool {
        self.take_option(b"IMPORT").is_some()
    }
}
