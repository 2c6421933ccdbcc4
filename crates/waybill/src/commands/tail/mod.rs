//! `waybill tail`

mod cursor;
mod lines;

use std::io::{self, BufWriter};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use tokio::sync::{oneshot, watch};
use waybill_client::Change;

use self::cursor::Cursor;
use self::lines::LineWriter;
use crate::freshness::ReaderOptions;
use crate::runtime::{StopSignals, run_to_completion};

const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// With `--once`, only a follower that lacks the newest commit is worth waiting for.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(20);

#[derive(Args)]
pub struct Options {
    /// Start after the line with this cursor, or after the commit with this LSN. 0 is the
    /// beginning [default: at the next commit]
    #[arg(long, value_name = "CURSOR")]
    after: Option<Cursor>,
    /// Print only the changes of these comma-separated tables.
    #[arg(long = "table", value_name = "TABLE", value_delimiter = ',')]
    tables: Vec<String>,
    /// Exit after the newest commit instead of waiting for more.
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    nodes: ReaderOptions,
}

/// The first signal stops the output at the end of a transaction, and the second at once.
pub async fn run(options: Options) -> Result<ExitCode> {
    let mut signals = StopSignals::install()?;
    let (stop_sender, stop) = watch::channel(false);
    let (result_sender, result) = oneshot::channel();
    // The thread is detached, because it may be blocked on standard output.
    std::thread::spawn(move || {
        result_sender.send(run_to_completion(print_changes(&options, stop)))
    });
    let wait_for_signals = async {
        signals.wait_for_signal().await;
        stop_sender.send_replace(true);
        signals.wait_for_signal().await;
    };
    tokio::select! {
        result = result => result?.map(|()| ExitCode::SUCCESS),
        () = wait_for_signals => bail!("interrupted; pass the last line's cursor to --after"),
    }
}

async fn print_changes(options: &Options, mut stop: watch::Receiver<bool>) -> Result<()> {
    let client = tokio::select! {
        client = options.nodes.connect_client() => client?,
        _ = stop.wait_for(|&is_stopping| is_stopping) => return Ok(()),
    };
    let snapshot = client.open_snapshot().await?;
    let newest_lsn = snapshot.get_lsn();
    let tables = snapshot.list_tables().await?;
    snapshot.close().await?;

    let start = (options.after).unwrap_or(Cursor::after_transaction(newest_lsn));
    // Waiting for the log to reach the cursor would skip every commit up to it.
    ensure!(
        start.lsn <= client.get_session_lsn(),
        "--after {start} is beyond the newest commit, at LSN {newest_lsn}; it may be a cursor of \
         another database"
    );
    let mut unknown_tables = options.tables.clone();
    unknown_tables.retain(|name| !tables.iter().any(|table| table.name == *name));
    if !unknown_tables.is_empty() && !options.once {
        tracing::warn!("the tables {unknown_tables:?} do not exist now");
    }

    // The feed would start before a cursor's transaction, and miss that a promotion discarded it.
    client
        .open_feed(start.lsn)
        .read_page(Duration::ZERO)
        .await?;
    let mut feed = client.open_feed(start.get_feed_lsn());
    let output = BufWriter::new(io::stdout().lock());
    let mut writer = LineWriter::new(output, &options.tables, start);
    let timeout = if options.once {
        CATCH_UP_TIMEOUT
    } else {
        WAIT_TIMEOUT
    };
    loop {
        let can_stop = writer.is_between_transactions();
        let page = tokio::select! {
            biased;
            _ = stop.wait_for(|&is_stopping| is_stopping), if can_stop => return Ok(()),
            page = feed.read_page(timeout) => page?,
        };
        for transaction in page {
            writer.write_transaction(&transaction)?;
            if transaction.is_complete && *stop.borrow() {
                return Ok(writer.flush()?);
            }
            for change in &transaction.changes {
                if let Change::DropTable { table } = change {
                    unknown_tables.retain(|name| name != table);
                }
            }
        }
        writer.flush()?;
        // The feed's cursor inside a transaction is not a number.
        let lsn = feed.get_cursor().parse::<u64>();
        if options.once && lsn.is_ok_and(|lsn| lsn >= newest_lsn) {
            ensure!(
                unknown_tables.is_empty(),
                "the tables {unknown_tables:?} did not exist at any commit that was read"
            );
            return Ok(());
        }
    }
}
