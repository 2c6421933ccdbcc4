//! `waybill tail`

pub mod archive;
mod cursor;
pub mod lines;
mod snapshot;

use std::io::{self, BufWriter, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use clap::Args;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use waybill_backup::Repository;
use waybill_client::{ChangeFeed, Client, ErrorCode, FeedPage, Query, Snapshot};
use waybill_protocol::split_epoch_id;
use waybill_transfer::ignore_memory_refusal;

use self::archive::open_archive;
use self::cursor::{Cursor, SelectionId, get_selection_id};
use self::lines::LineWriter;
use self::snapshot::print_snapshot;
use crate::freshness::ReaderOptions;
use crate::repository_options::{KeyOption, parse_time};
use crate::runtime::{StopSignals, run_to_completion};

const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// With `--once`, only a follower that lacks the newest commit is worth waiting for.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(20);
/// The number of fetched pages that may wait for the output.
const QUEUE_CAPACITY: usize = 2;
const OUTPUT_BUFFER_BYTES: usize = 64 << 10;
const CURSOR_LINE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Options {
    /// Start after the line with this cursor, or after the commit with this LSN. 0 is the
    /// beginning [default: the end of the log, reported as "started at cursor N" on standard error]
    #[arg(long, value_name = "CURSOR")]
    after: Option<Cursor>,
    /// Print only the changes of these comma-separated tables.
    #[arg(long = "table", value_name = "TABLE", value_delimiter = ',')]
    tables: Vec<String>,
    /// Print only the rows whose key starts with this text.
    #[arg(
        long,
        value_name = "TEXT",
        default_value = "",
        hide_default_value = true,
        requires = "tables"
    )]
    prefix: String,
    /// First print the rows that the tables have now, as one transaction, and then every later change.
    #[arg(long, requires = "tables", conflicts_with = "after")]
    snapshot: bool,
    /// Exit after the newest commit instead of waiting for more.
    #[arg(long)]
    once: bool,
    /// While only other tables change, print a line that holds only a cursor every few seconds.
    #[arg(long, requires = "tables")]
    cursor_lines: bool,
    /// Print the changes in this backup instead of a node's, by default all, and exit at its end.
    #[arg(long, value_name = "LOCATION", conflicts_with = "snapshot")]
    repository: Option<String>,
    #[command(flatten)]
    key: KeyOption,
    /// Start with the first archived commit after this RFC 3339 time.
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "repository", conflicts_with = "after")]
    since: Option<SystemTime>,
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
        result = print_changes(options, stop) => result.map(|()| ExitCode::SUCCESS),
        () = wait_for_signals => bail!("interrupted; pass the last line's cursor to --after"),
    }
}

/// The pages to print, and the task that fetches them.
struct PageSource {
    start: Cursor,
    /// The changes that the pages have.
    selection_id: SelectionId,
    /// The last commit to print, unless the pages end by themselves or never.
    last_lsn: Option<u64>,
    pages: mpsc::Receiver<FetchedPage>,
    fetcher: JoinHandle<Result<()>>,
}

/// A cursor that counts the changes of all tables needs a feed that has them all.
fn choose_selection_id(options: &Options) -> Result<SelectionId> {
    let own_id = get_selection_id(&options.tables, &options.prefix);
    let start = options.after.unwrap_or(Cursor::after_transaction(0));
    let selection_id = start.get_selection_id().unwrap_or(own_id);
    ensure!(
        (selection_id.is_none() && options.prefix.is_empty()) || selection_id == own_id,
        "--after {start} is inside a transaction, and was printed with other values of --table or --prefix; pass \
         those, or --after {} to print that transaction from its start",
        start.get_feed_lsn()
    );
    Ok(selection_id)
}

async fn open_live_feed(options: &Options) -> Result<PageSource> {
    let client = options.nodes.connect_client().await?;
    let current_lsn = client.get_session_lsn();
    let snapshot = client.open_snapshot().await?;
    let newest_lsn = snapshot.get_lsn();
    let result = match options.snapshot {
        true => start_with_snapshot(&client, &snapshot, options)
            .await
            .map(Some),
        false => check_tables(&snapshot, options)
            .await
            .map(|()| options.after),
    };
    // After a failure, the node releases the snapshot at its timeout.
    let _ = snapshot.close().await;
    let after = result?;

    // An applied LSN can be that of a frame which follows the newest commit.
    let start = after.unwrap_or(Cursor::after_transaction(current_lsn.min(newest_lsn)));
    // Waiting for the log to reach the cursor would skip every commit up to it.
    ensure!(
        start.lsn <= client.get_session_lsn(),
        "--after {start} is beyond the newest commit, at LSN {newest_lsn}; it may be a cursor of \
         another database"
    );

    let selection_id = choose_selection_id(options)?;
    let open_feed = |cursor: String| {
        let tables = options.tables.iter().filter(|_| selection_id.is_some());
        tables.fold(client.open_feed(cursor).with_types(), |feed, table| {
            feed.with_prefix(table, &options.prefix)
        })
    };

    // The feed would start before a cursor's transaction, and miss that a promotion discarded it.
    let mut probe = open_feed(start.format_transaction_end());
    probe.resolve_epoch().await?;
    let start = start.with_epoch(get_epoch_id(&probe));
    while ignore_memory_refusal(probe.read_page(Duration::ZERO).await)?.is_none() {}
    let feed = open_feed(start.get_feed_lsn().to_string());
    let (page_sender, pages) = mpsc::channel(QUEUE_CAPACITY);
    let last_lsn = options.once.then_some(newest_lsn);
    let fetcher = tokio::spawn(fetch_pages(feed, last_lsn, page_sender));
    Ok(PageSource {
        start,
        selection_id,
        last_lsn,
        pages,
        fetcher,
    })
}

async fn print_changes(options: Options, mut stop: watch::Receiver<bool>) -> Result<()> {
    let open_source = async {
        match &options.repository {
            Some(location) => {
                open_archive(
                    &Repository::open(location, options.key.encryption_key_file.as_deref()).await?,
                    &options,
                )
                .await
            }
            None => open_live_feed(&options).await,
        }
    };
    let PageSource {
        start,
        selection_id,
        last_lsn,
        pages,
        fetcher,
    } = tokio::select! {
        result = open_source => result?,
        // The rows of a snapshot are one transaction.
        _ = stop.wait_for(|&is_stopping| is_stopping), if !options.snapshot => return Ok(()),
    };
    if options.after.is_none() && !options.snapshot {
        writeln!(io::stderr(), "started at cursor {start}")?;
    }
    let (outcome_sender, outcome) = oneshot::channel();
    let is_archive = options.repository.is_some();
    // The thread is detached, because it may be blocked on standard output.
    std::thread::spawn(move || {
        outcome_sender.send(run_to_completion(async {
            let output = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, io::stdout().lock());
            let mut writer = LineWriter::new(output, &options.tables, start, selection_id);
            let outcome = print_pages(pages, &mut writer, &options, last_lsn, stop).await?;
            if options.cursor_lines {
                writer.write_cursor_line()?;
            }
            writer.flush()?;
            // The cursor of the last line may be older than the retained log.
            if !options.tables.is_empty() && writer.is_between_transactions() {
                writeln!(
                    io::stderr(),
                    "stopped at cursor {}",
                    writer.get_end_cursor()
                )?;
            }
            Ok(outcome)
        }))
    });
    let outcome = outcome.await?;
    if is_archive && !matches!(outcome, Ok(Outcome::PagesEnded)) {
        // It stops at its next page, and then releases its pin through this runtime.
        let _ = fetcher.await;
        return outcome.map(drop);
    }
    match outcome? {
        Outcome::Stopped => Ok(()),
        Outcome::PagesEnded => fetcher.await?,
    }
}

/// Prints the rows of `snapshot`, and returns the cursor after them.
async fn start_with_snapshot(
    client: &Client,
    snapshot: &Snapshot,
    options: &Options,
) -> Result<Cursor> {
    let mut probe = client.open_feed(snapshot.get_lsn());
    probe.resolve_epoch().await?;
    let end = Cursor::after_transaction(snapshot.get_lsn()).with_epoch(get_epoch_id(&probe));
    print_snapshot(snapshot, &options.tables, &options.prefix, end)
        .await
        .map(|()| end)
}

/// Warns of each selected table that does not exist. With `--once`, fails if it never has.
async fn check_tables(snapshot: &Snapshot, options: &Options) -> Result<()> {
    for table in &options.tables {
        let error = match snapshot
            .read(&[Query::get(table, format!("{}-", options.prefix))])
            .await
        {
            Err(error) if error.get_code() == Some(ErrorCode::Invalid) => error,
            Err(error) if error.get_code() != Some(ErrorCode::Corrupt) => return Err(error.into()),
            _ => continue,
        };
        ensure!(
            !options.once || error.to_string().ends_with("it was dropped"),
            "the table {table:?} did not exist at any commit ({error})"
        );
        tracing::warn!("the table {table:?} does not exist now");
    }
    Ok(())
}

fn get_epoch_id(feed: &ChangeFeed) -> Option<u64> {
    split_epoch_id(feed.get_cursor())?.1
}

struct FetchedPage {
    page: FeedPage,
    /// The LSN at which it ends, unless that is inside a transaction.
    end_lsn: Option<u64>,
    /// The epoch of its end and of all its transactions.
    epoch_id: Option<u64>,
}

/// Why printing has ended.
enum Outcome {
    Stopped,
    PagesEnded,
}

async fn print_pages(
    mut pages: mpsc::Receiver<FetchedPage>,
    writer: &mut LineWriter<'_, impl Write>,
    options: &Options,
    last_lsn: Option<u64>,
    mut stop: watch::Receiver<bool>,
) -> Result<Outcome> {
    let mut cursor_line_time = Instant::now();
    loop {
        let can_stop = writer.is_between_transactions();
        let page = tokio::select! {
            biased;
            _ = stop.wait_for(|&is_stopping| is_stopping), if can_stop => return Ok(Outcome::Stopped),
            page = pages.recv() => page,
        };
        let Some(FetchedPage {
            page,
            end_lsn,
            epoch_id,
        }) = page
        else {
            return Ok(Outcome::PagesEnded);
        };
        for transaction in page.decode_transactions() {
            let transaction = transaction?;
            check_resumed_commit(writer.get_end_cursor(), Some(transaction.lsn))?;
            if last_lsn.is_some_and(|last_lsn| transaction.lsn > last_lsn) {
                return Ok(Outcome::Stopped);
            }
            writer.write_transaction(&transaction, epoch_id)?;
            if transaction.is_complete && *stop.borrow() {
                return Ok(Outcome::Stopped);
            }
        }
        if let Some(lsn) = end_lsn.filter(|&lsn| lsn >= writer.get_end_cursor().lsn) {
            check_resumed_commit(writer.get_end_cursor(), None)?;
            writer.advance_end_cursor(Cursor::after_transaction(lsn).with_epoch(epoch_id));
        }
        if options.cursor_lines && cursor_line_time.elapsed() >= CURSOR_LINE_INTERVAL {
            writer.write_cursor_line()?;
            cursor_line_time = Instant::now();
        }
        writer.flush()?;
    }
}

/// Fails if `cursor` is inside another transaction than the next one of the feed, at `next_lsn`.
fn check_resumed_commit(cursor: Cursor, next_lsn: Option<u64>) -> Result<()> {
    ensure!(
        cursor.get_feed_lsn() == cursor.lsn || next_lsn == Some(cursor.lsn),
        "the commit of cursor {cursor} is not in the log; a promotion may have discarded it"
    );
    Ok(())
}

/// Sends the pages of `feed` through the commit at `last_lsn`, or without end if that is `None`.
async fn fetch_pages(
    mut feed: ChangeFeed,
    last_lsn: Option<u64>,
    page_sender: mpsc::Sender<FetchedPage>,
) -> Result<()> {
    let timeout = last_lsn.map_or(WAIT_TIMEOUT, |_| CATCH_UP_TIMEOUT);
    loop {
        let Some(page) = ignore_memory_refusal(feed.read_encoded_page(timeout).await)? else {
            continue;
        };
        let (end_lsn, epoch_id) = (feed.get_lsn(), get_epoch_id(&feed));
        page_sender
            .send(FetchedPage {
                page,
                end_lsn,
                epoch_id,
            })
            .await?;
        if let (Some(last_lsn), Some(lsn)) = (last_lsn, end_lsn)
            && lsn >= last_lsn
        {
            return Ok(());
        }
    }
}
