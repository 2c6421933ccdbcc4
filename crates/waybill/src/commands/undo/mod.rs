//! `waybill undo`
//!
//! The repository has the commit and the rows before it, and the cluster has what followed. One import
//! writes the old rows, and the primary guards each of them against writes until its commit.

mod archive;
mod commit;
mod later_changes;
mod listing;
mod plan;
mod submission;
mod verdicts;

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::Args;
use waybill_backup::Repository;
use waybill_client::{Client, Error, ErrorCode, Lsn};

use self::commit::ArchivedCommit;
use self::later_changes::LaterChanges;
use self::listing::print_rows;
use self::plan::{Plan, Verdict};
use self::submission::{Strategy, submit_plan};
use self::verdicts::decide_rows;
use super::import::print_report;
use crate::freshness::ReaderOptions;
use crate::repository_options::KeyOption;
use crate::runtime::StopSignals;

const MAX_ATTEMPT_COUNT: u32 = 10;
/// The first attempts at a few rows are plain commits, which leave no stale index entries.
const DIRECT_ATTEMPT_COUNT: u32 = 3;

#[derive(Args)]
pub struct Options {
    /// The backup that holds the commit, and the state before it.
    #[arg(long, value_name = "LOCATION")]
    repository: String,
    #[command(flatten)]
    key: KeyOption,
    /// The commit or import to revert: the `lsn` of its lines in `waybill tail`.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    lsn: Lsn,
    /// List every row with what would happen to it, and change nothing.
    #[arg(long)]
    dry_run: bool,
    /// Revert the other rows if some have been written since. Those stay as they are, and are listed.
    #[arg(long)]
    skip_conflicts: bool,
    /// Where the fetched files are kept [default: the temporary directory]
    #[arg(long = "spool-dir", value_name = "DIR")]
    spool_directory: Option<PathBuf>,
    #[command(flatten)]
    nodes: ReaderOptions,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    // Dropping the future removes the fetched files.
    let mut signals = StopSignals::install()?;
    tokio::select! {
        result = undo_commit(&options) => return result.map(|()| ExitCode::SUCCESS),
        () = signals.wait_for_signal() => {}
    }
    tracing::error!("interrupted; the undo is applied whole or not at all, and can be run again");
    // The runtime would wait for a thread that reads the repository.
    std::process::exit(1)
}

async fn undo_commit(options: &Options) -> Result<()> {
    let lsn = options.lsn;
    let key_file = options.key.encryption_key_file.as_deref();
    let repository = Repository::open(&options.repository, key_file).await?;
    let client = options.nodes.connect_client().await?;
    let spool_directory = (options.spool_directory.clone()).unwrap_or_else(std::env::temp_dir);
    let commit = ArchivedCommit::read(&repository, lsn, spool_directory).await?;
    commit.check_history(&client).await?;
    let mut plan = commit.create_plan().await?;
    let mut later_changes = LaterChanges::new(&client, &repository, &commit);

    let undo_lsn = run_attempts(options, &client, &commit, &mut plan, &mut later_changes).await?;
    let is_listed = |verdict| match verdict {
        Verdict::Unchanged => false,
        Verdict::Revert { .. } => options.dry_run,
        Verdict::Conflict(_) => true,
    };
    if let Some(undo_lsn) = undo_lsn {
        // Exit status 1 would mean that nothing has changed.
        let list_conflicts = async {
            later_changes.read_through(undo_lsn - 1, &mut plan).await?;
            print_rows(&client, &plan, is_listed).await
        };
        if let Err(error) = list_conflicts.await {
            tracing::warn!("the list of skipped rows is incomplete: {error:#}");
        }
        let report = format_args!("undid LSN {lsn} at LSN {undo_lsn}: {}", plan.count_rows());
        print_report(io::stderr(), report);
        return Ok(());
    }
    print_rows(&client, &plan, is_listed).await?;
    let counts = plan.count_rows();
    match later_changes.get_earlier_undo_lsn() {
        _ if counts.conflict_count > 0 && !options.skip_conflicts => bail!(
            "nothing was changed, because the listed rows conflict with later commits ({}); \
             --skip-conflicts reverts the others ({})",
            counts.conflict_count,
            counts.revert_count
        ),
        Some(undo_lsn) if counts.revert_count == 0 && counts.unchanged_count > 0 => {
            let report = format_args!("LSN {lsn} was already undone at LSN {undo_lsn}: {counts}");
            print_report(io::stderr(), report);
        }
        _ if options.dry_run => print_report(io::stderr(), format_args!("dry run: {counts}")),
        _ => print_report(io::stderr(), format_args!("nothing was changed: {counts}")),
    }
    Ok(())
}

/// Returns the LSN of the undo, or `None` if the verdicts of `plan` call for no commit.
async fn run_attempts(
    options: &Options,
    client: &Client,
    commit: &ArchivedCommit<'_>,
    plan: &mut Plan,
    later_changes: &mut LaterChanges<'_>,
) -> Result<Option<Lsn>> {
    let mut last_error = anyhow::anyhow!("concurrent commits have changed its rows");
    for attempt in 0..MAX_ATTEMPT_COUNT {
        later_changes.read_to_end(plan).await?;
        commit.load_committed_state(plan).await?;
        decide_rows(client, plan).await?;
        later_changes.read_to_end(plan).await?;
        if plan.has_outdated_verdicts {
            continue;
        }
        let counts = plan.count_rows();
        if options.dry_run
            || counts.revert_count == 0
            || (counts.conflict_count > 0 && !options.skip_conflicts)
        {
            return Ok(None);
        }
        let strategy = Strategy {
            prefers_direct_commit: attempt < DIRECT_ATTEMPT_COUNT,
            skips_conflicts: options.skip_conflicts,
        };
        match submit_plan(client, plan, later_changes, strategy).await {
            Ok(Some(lsn)) => return Ok(Some(lsn)),
            Ok(None) => {}
            // The verdicts have not found this duplicate, also after the first such failure.
            Err(error) if [&error, &last_error].into_iter().all(is_duplicate) => {
                return Err(error.context(
                    "nothing was changed, because of a duplicate in an index that is still building \
                     or that this user cannot read whole; run the undo later, or with READ on the table",
                ));
            }
            Err(error) if error.downcast_ref().is_some_and(is_worth_retrying) => {
                tracing::warn!("attempt {} has failed: {error}", attempt + 1);
                last_error = error;
            }
            Err(error) => return Err(error),
        }
    }
    Err(last_error.context(format!(
        "the undo has failed {MAX_ATTEMPT_COUNT} times; it can be run again"
    )))
}

fn is_duplicate(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(Error::get_code) == Some(ErrorCode::Conflict)
        && error.to_string().contains("in the unique index")
}

/// An attempt with an unknown outcome is safe to repeat, because the versions that it checks are gone
/// once it has committed.
fn is_worth_retrying(error: &Error) -> bool {
    let message = error.to_string();
    // A failover aborts the import, and a schema change can overtake a part.
    let reasons = ["is not open", "no such ", "dropped"];
    error.is_transient()
        || error.is_ambiguous()
        || error.get_code() == Some(ErrorCode::Conflict)
        || (error.get_code() == Some(ErrorCode::Invalid)
            && reasons.iter().any(|reason| message.contains(reason)))
}
