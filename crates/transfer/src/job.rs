//! The tables of one import or export, each with its file and the fields of its key.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use waybill_client::{Lsn, TableDefinition};

/// The kernel follows no more symbolic links.
pub const MAX_LINK_COUNT: usize = 40;

/// The options that say how a row's key appears in a file.
#[derive(Clone, Debug, clap::Args)]
pub struct KeyOptions {
    /// The field that holds each row's key, or the comma-separated fields that hold its parts.
    /// With several tables, repeat it as TABLE=FIELDS. [default: key]
    #[arg(long = "key", value_name = "FIELDS")]
    keys: Vec<String>,
    /// The text between the parts of a key.
    #[arg(long, value_name = "TEXT", default_value = "/")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key_separator: String,
}

/// One table and its file.
#[derive(Clone, Debug)]
pub struct Job {
    pub table: TableDefinition,
    /// Only an import knows them.
    pub required_columns: Vec<String>,
    /// The LSN since which `table` has had its columns. Only an import knows it.
    pub columns_version: Lsn,
    /// The start of the keys of the user's receipts, or empty for a role. Only an import knows it.
    pub receipt_prefix: String,
    pub file: PathBuf,
    /// What the manifest of the file says. Only an import knows it.
    pub exported_row_count: Option<u64>,
    /// The name of the field that holds each part of the key. Never empty.
    pub key_names: Vec<String>,
    /// Whether `--key` gave the names. Only such a field can also be a column.
    pub is_key_named: bool,
    pub key_separator: String,
}

impl Job {
    pub fn new(table: TableDefinition, file: &Path, fields: Option<&str>, separator: &str) -> Self {
        let split_fields = |fields: &str| fields.split(',').map(str::to_owned).collect();
        Self {
            key_names: fields.map_or_else(|| vec![choose_key_name(&table)], split_fields),
            is_key_named: fields.is_some(),
            key_separator: separator.to_owned(),
            table,
            required_columns: Vec::new(),
            columns_version: 0,
            receipt_prefix: String::new(),
            file: file.to_owned(),
            exported_row_count: None,
        }
    }
}

/// Returns the default name of the field that holds the key: `key`, with as many leading
/// underscores as make it differ from every column.
fn choose_key_name(table: &TableDefinition) -> String {
    let mut key_name = "key".to_owned();
    while table.columns.iter().any(|(name, _)| *name == key_name) {
        key_name.insert(0, '_');
    }
    key_name
}

/// Returns the same path for all spellings of a file, which need not exist.
pub fn resolve_path(path: &Path) -> PathBuf {
    let resolve_parent = || {
        let mut path = std::path::absolute(path).ok()?;
        // Any other error is a loop, or a link that the kernel does not let this user follow.
        let is_file_or_absent = match path.metadata() {
            Ok(metadata) => metadata.is_file(),
            Err(error) => error.kind() == ErrorKind::NotFound,
        };
        if is_file_or_absent {
            for _ in 0..MAX_LINK_COUNT {
                let Ok(target) = path.read_link() else { break };
                path = path.parent()?.join(target);
            }
        }
        Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
    };
    let existing = path.metadata().and_then(|_| path.canonicalize());
    let resolved = existing.ok().or_else(resolve_parent);
    resolved.unwrap_or_else(|| path.to_owned())
}

/// Returns the job of `first`, which is a table and its file, and that of each pair of `others`.
pub fn plan_jobs(
    tables: &[TableDefinition],
    first: (&str, &Path),
    others: &[String],
    options: &KeyOptions,
) -> Result<Vec<Job>> {
    let (pairs, remainder) = others.as_chunks();
    if let [table] = remainder {
        bail!("expected pairs of a table and a file, but no file follows {table:?}");
    }
    let pairs = pairs
        .iter()
        .map(|[table, file]| (&**table, Path::new(file)));
    let pairs: Vec<_> = std::iter::once(first).chain(pairs).collect();

    let mut key_fields = vec![None; pairs.len()];
    for key in &options.keys {
        let qualified = pairs.iter().enumerate().find_map(|(index, (table, _))| {
            Some((index, key.strip_prefix(table)?.strip_prefix('=')?))
        });
        let (index, fields) = (qualified.or((pairs.len() == 1).then_some((0, key))))
            .with_context(|| format!("--key {key} names none of the tables; write TABLE=FIELDS"))?;
        ensure!(
            key_fields[index].replace(fields).is_none(),
            "--key is given twice for table {}; separate the fields of one key with commas",
            pairs[index].0
        );
    }

    let mut jobs: Vec<Job> = Vec::new();
    for ((name, file), fields) in pairs.into_iter().zip(key_fields) {
        let table = tables.iter().find(|table| table.name == name);
        let table = table.with_context(|| {
            let names: Vec<_> = tables.iter().map(|table| &table.name).collect();
            format!("no such table {name:?}; the tables are {names:?}, and TABLE.CREATE adds one")
        })?;
        for job in &jobs {
            ensure!(job.table != *table, "table {name} is listed twice");
            ensure!(
                resolve_path(&job.file) != resolve_path(file),
                "file {} is listed twice",
                file.display()
            );
        }
        let job = Job::new(table.clone(), file, fields, &options.key_separator);
        for (index, field) in job.key_names.iter().enumerate() {
            ensure!(
                !field.trim().is_empty() && !job.key_names[..index].contains(field),
                "--key has an empty or repeated field {field:?} for table {name}"
            );
        }
        jobs.push(job);
    }
    Ok(jobs)
}
