//! `waybill tail`

use std::borrow::Cow;
use std::io::{self, BufWriter, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use serde::{Serialize, Serializer};
use waybill_client::{Change, FeedTransaction};
use waybill_transfer::format_text;

use crate::discovery::AddressOptions;

const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// With `--once`, only a follower that lacks the newest commit is worth waiting for.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(20);

#[derive(Args)]
pub struct Options {
    /// Start after this commit LSN. 0 is the beginning [default: at the next commit]
    #[arg(long, value_name = "LSN")]
    after: Option<u64>,
    /// Print only the changes of these comma-separated tables.
    #[arg(long = "table", value_name = "TABLE", value_delimiter = ',')]
    tables: Vec<String>,
    /// Exit after the newest commit instead of waiting for more.
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    nodes: AddressOptions,
}

/// One line of output.
#[derive(Serialize)]
struct Line<'a> {
    lsn: u64,
    time: &'a str,
    id: Option<Cow<'a, str>>,
    table: &'a str,
    #[serde(flatten)]
    change: ChangeFields<'a>,
}

#[derive(Serialize)]
#[serde(tag = "change", rename_all = "snake_case")]
enum ChangeFields<'a> {
    Put {
        key: Cow<'a, str>,
        version: u64,
        #[serde(serialize_with = "serialize_pairs")]
        columns: Vec<(Cow<'a, str>, Cow<'a, str>)>,
    },
    Delete {
        key: Cow<'a, str>,
    },
    DeleteRange {
        from: Cow<'a, str>,
        before: Cow<'a, str>,
    },
    CreateTable {
        #[serde(serialize_with = "serialize_pairs")]
        columns: Vec<(&'a str, &'a str)>,
        key_prefix_length: Option<u64>,
    },
    AddColumn {
        column: &'a str,
        column_type: &'a str,
    },
    DropTable,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let client = options.nodes.connect_client().await?;
    // Unlike a read, this asks the primary. A follower may lack the newest commits.
    let tables = client.list_tables().await?;
    let newest_lsn = client.get_session_lsn();
    for name in &options.tables {
        if !tables.iter().any(|table| table.name == *name) {
            tracing::warn!("table {name:?} does not exist now");
        }
    }
    if let Some(lsn) = options.after.filter(|&lsn| lsn > newest_lsn) {
        tracing::warn!("--after {lsn} is beyond the newest commit, at LSN {newest_lsn}");
    }

    let mut feed = client.open_feed(options.after.unwrap_or(newest_lsn));
    let mut output = BufWriter::new(io::stdout().lock());
    let timeout = if options.once {
        CATCH_UP_TIMEOUT
    } else {
        WAIT_TIMEOUT
    };
    loop {
        for transaction in feed.read_page(timeout).await? {
            write_transaction(&mut output, &transaction, &options.tables)?;
        }
        output.flush()?;
        // A cursor inside a transaction is not a number.
        let lsn = feed.get_cursor().parse::<u64>();
        if options.once && lsn.is_ok_and(|lsn| lsn >= newest_lsn) {
            return Ok(ExitCode::SUCCESS);
        }
    }
}

fn write_transaction(
    output: &mut impl Write,
    transaction: &FeedTransaction,
    tables: &[String],
) -> io::Result<()> {
    let time = humantime::format_rfc3339_micros(transaction.time).to_string();
    for (table, change) in transaction.changes.iter().map(convert_change) {
        if tables.is_empty() || tables.iter().any(|name| name == table) {
            let line = Line {
                lsn: transaction.lsn,
                time: &time,
                id: transaction.id.as_deref().map(format_text),
                table,
                change,
            };
            serde_json::to_writer(&mut *output, &line)?;
            output.write_all(b"\n")?;
        }
    }
    Ok(())
}

fn convert_change(change: &Change) -> (&str, ChangeFields<'_>) {
    match change {
        Change::Put { table, row } => {
            let columns = row.columns.iter();
            let fields = ChangeFields::Put {
                key: format_text(&row.key),
                version: row.version,
                columns: (columns.map(|(name, value)| (format_text(name), format_text(value))))
                    .collect(),
            };
            (table, fields)
        }
        Change::Delete { table, key } => {
            let key = format_text(key);
            (table, ChangeFields::Delete { key })
        }
        Change::DeleteRange {
            table,
            from,
            before,
        } => {
            let (from, before) = (format_text(from), format_text(before));
            (table, ChangeFields::DeleteRange { from, before })
        }
        Change::CreateTable {
            table,
            key_prefix_length,
        } => {
            let columns = table.columns.iter();
            let fields = ChangeFields::CreateTable {
                columns: (columns.map(|(name, column_type)| (&**name, column_type.as_str())))
                    .collect(),
                key_prefix_length: *key_prefix_length,
            };
            (&table.name, fields)
        }
        Change::AddColumn {
            table,
            column,
            column_type,
        } => {
            let column_type = column_type.as_str();
            (
                table,
                ChangeFields::AddColumn {
                    column,
                    column_type,
                },
            )
        }
        Change::DropTable { table } => (table, ChangeFields::DropTable),
    }
}

/// Writes an object whose members keep their order.
fn serialize_pairs<T: Serialize, S: Serializer>(
    pairs: &[(T, T)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(pairs.iter().map(|(name, value)| (name, value)))
}
