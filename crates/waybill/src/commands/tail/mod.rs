//! `waybill tail`

mod cursor;
mod lines;

use std::collections::HashSet;
use std::io::{self, BufWriter};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use tokio::sync::{mpsc, oneshot, watch};
use waybill_client::{Change, ChangeFeed, FeedPage};

use self::cursor::Cursor;
use self::lines::LineWriter;
use crate::freshness::ReaderOptions;
use crate::runtime::{StopSignals, run_to_completion};

const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// With `--once`, only a follower that lacks the newest commit is worth waiting for.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(20);
/// The number of fetched pages that may wait for the output.
const QUEUE_CAPACITY: usize = 2;
const OUTPUT_BUFFER_BYTES: usize = 64 << 10;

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
    let wait_for_signals = async {
        signals.wait_for_signal().await;
        stop_sender.send_replace(true);
        signals.wait_for_signal().await;
    };
    tokio::select! {
        result = print_changes(&options, stop) => result.map(|()| ExitCode::SUCCESS),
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
    let feed = client.open_feed(start.get_feed_lsn());
    let (page_sender, pages) = mpsc::channel(QUEUE_CAPACITY);
    let fetcher = tokio::spawn(fetch_pages(
        feed,
        options.once.then_some(newest_lsn),
        page_sender,
    ));
    let (outcome_sender, outcome) = oneshot::channel();
    let tables = options.tables.clone();
    // The thread is detached, because it may be blocked on standard output.
    std::thread::spawn(move || {
        outcome_sender.send(run_to_completion(print_pages(pages, &tables, start, stop)))
    });
    if let Outcome::PagesEnded { dropped_tables } = outcome.await?? {
        fetcher.await??;
        unknown_tables.retain(|name| !dropped_tables.contains(name));
        ensure!(
            unknown_tables.is_empty(),
            "the tables {unknown_tables:?} did not exist at any commit that was read"
        );
    }
    Ok(())
}

/// Why printing has ended.
enum Outcome {
    Stopped,
    /// `dropped_tables` are those of `--table` that a printed change has dropped.
    PagesEnded {
        dropped_tables: HashSet<String>,
    },
}

async fn print_pages(
    mut pages: mpsc::Receiver<FeedPage>,
    tables: &[String],
    start: Cursor,
    mut stop: watch::Receiver<bool>,
) -> Result<Outcome> {
    let output = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, io::stdout().lock());
    let mut writer = LineWriter::new(output, tables, start);
    let mut dropped_tables = HashSet::new();
    loop {
        let can_stop = writer.is_between_transactions();
        let page = tokio::select! {
            biased;
            _ = stop.wait_for(|&is_stopping| is_stopping), if can_stop => return Ok(Outcome::Stopped),
            page = pages.recv() => page,
        };
        let Some(page) = page else {
            return Ok(Outcome::PagesEnded { dropped_tables });
        };
        for transaction in page.decode_transactions() {
            let transaction = transaction?;
            writer.write_transaction(&transaction)?;
            if transaction.is_complete && *stop.borrow() {
                writer.flush()?;
                return Ok(Outcome::Stopped);
            }
            for change in transaction.changes {
                if let Change::DropTable { table } = change
                    && tables.contains(&table)
                {
                    dropped_tables.insert(table);
                }
            }
        }
        writer.flush()?;
    }
}

/// Sends the pages of `feed` through the commit at `last_lsn`, or without end if that is `None`.
async fn fetch_pages(
    mut feed: ChangeFeed,
    last_lsn: Option<u64>,
    page_sender: mpsc::Sender<FeedPage>,
) -> Result<()> {
    let timeout = last_lsn.map_or(WAIT_TIMEOUT, |_| CATCH_UP_TIMEOUT);
    loop {
        let page = feed.read_encoded_page(timeout).await?;
        page_sender.send(page).await?;
        // The feed's cursor inside a transaction is not a number.
        if let (Some(last_lsn), Ok(lsn)) = (last_lsn, feed.get_cursor().parse::<u64>())
            && lsn >= last_lsn
        {
            return Ok(());
        }
    }
}
