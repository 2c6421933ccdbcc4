//! An import, and the check that every node shows it entirely or not at all.

use std::cell::Cell;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use serde::Serialize;
use waybill_client::{Import, Lsn, Query, Row};

use crate::ledger::{TrackingNumber, append_rows, put_shipments};
use crate::node_probe::NodeProbe;
use crate::plain_commit::commit_import;
use crate::text::{Text, format_hex};
use crate::{Failures, RowStyle, Topology};

const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// A probe reads this many rows, evenly spaced from the import's first to its last.
const PROBE_ROW_COUNT: u64 = 9;

/// What an import does to its shipments.
#[derive(Clone, Copy, Debug)]
pub enum ImportMode {
    /// Creates them.
    Create,
    /// Replaces them, whether or not they exist.
    Replace {
        /// The Unix microseconds at which the import began, which no older row has reached.
        start_time: u64,
    },
    /// Sets only their column `parties`.
    Merge {
        /// Starts the text, so that a probe recognizes it.
        revision: u64,
    },
}

impl ImportMode {
    async fn send_rows(
        self,
        import: &mut Import,
        indexes: Range<u64>,
        style: RowStyle,
    ) -> waybill_client::Result<()> {
        let Self::Merge { revision } = self else {
            return put_shipments(import, indexes, style).await;
        };
        let prefix: [u8; 16] = format_hex(revision);
        append_rows(import, indexes, |rows, index| {
            let parties = Text::generate(&prefix, style, revision + index, 160);
            rows.merge(
                "shipments",
                TrackingNumber::from_index(index).0,
                &[("parties", parties[..].into())],
                &[],
            );
        })
        .await
    }

    fn is_applied_to(self, row: &Row) -> bool {
        match self {
            Self::Create => true,
            Self::Replace { start_time } => {
                (row.get::<u64>("updated_at")).is_ok_and(|time| time >= start_time)
            }
            Self::Merge { revision } => (row.get::<Vec<u8>>("parties"))
                .is_ok_and(|text| text.starts_with(&format_hex(revision))),
        }
    }
}

/// The result of an import.
#[derive(Clone, Debug, Serialize)]
pub struct ImportReport {
    /// The number of shipments.
    pub row_count: u64,
    /// The LSN of the commit.
    pub lsn: Lsn,
    /// The time from the start of the import to its acknowledgement.
    pub duration_s: f64,
    /// The number of reads that sampled the import's rows.
    pub probe_count: u64,
    /// Nodes that showed a part of the import, or showed it at other LSNs than from its commit on.
    pub wrong_answers: Failures,
    /// Nodes that failed a probe, and were not probed further.
    pub errors: Failures,
}

/// What the probes of one node have seen.
#[derive(Default)]
struct Observations {
    probe_count: u64,
    last_absent_lsn: Option<Lsn>,
    first_present_lsn: Option<Lsn>,
    first_partial_lsn: Option<Lsn>,
    error: Option<waybill_client::Error>,
}

impl Observations {
    fn record_probe(&mut self, lsn: Lsn, present_count: u64) {
        self.probe_count += 1;
        match present_count {
            0 => self.last_absent_lsn = Some(lsn),
            PROBE_ROW_COUNT => self.first_present_lsn = self.first_present_lsn.or(Some(lsn)),
            _ => self.first_partial_lsn = self.first_partial_lsn.or(Some(lsn)),
        }
    }

    fn find_violation(&self, commit_lsn: Lsn) -> Option<String> {
        let (state, lsn) = if let Some(lsn) = self.first_partial_lsn {
            ("partly visible", lsn)
        } else if let Some(lsn) = self.first_present_lsn.filter(|&lsn| lsn < commit_lsn) {
            ("visible", lsn)
        } else {
            let lsn = self.last_absent_lsn.filter(|&lsn| lsn >= commit_lsn)?;
            ("absent", lsn)
        };
        Some(format!(
            "the import with commit LSN {commit_lsn} was {state} at LSN {lsn}"
        ))
    }
}

/// Imports the shipments that have `indexes`, which must not be empty, while probing every
/// node. Returns when every node has applied the import or failed a probe.
pub async fn run_checked_import(
    topology: &Topology,
    indexes: Range<u64>,
    style: RowStyle,
    mode: ImportMode,
) -> Result<ImportReport> {
    let row_count = indexes.end - indexes.start;
    let get_probe = |position| {
        let index = indexes.start + (row_count - 1) * position / (PROBE_ROW_COUNT - 1);
        Query::get("shipments", TrackingNumber::from_index(index).0)
    };
    let queries: Vec<_> = (0..PROBE_ROW_COUNT).map(get_probe).collect();

    let commit_lsn = Cell::new(None);
    let send_import = async {
        let primary = topology.connect_cluster_client().await?;
        let start = Instant::now();
        let mut import = primary.begin_import().await?;
        mode.send_rows(&mut import, indexes.clone(), style).await?;
        let lsn = commit_import(&primary, import).await?;
        commit_lsn.set(Some(lsn));
        anyhow::Ok((lsn, start.elapsed()))
    };
    let probes = join_all(topology.get_addresses().map(|address| {
        probe_node(
            NodeProbe::new(address, &topology.connector),
            &queries,
            mode,
            &commit_lsn,
        )
    }));
    let ((lsn, duration), observations) =
        tokio::try_join!(send_import, async { Ok(probes.await) })?;

    let (mut wrong_answers, mut errors) = (Failures::default(), Failures::default());
    for (address, observations) in topology.get_addresses().zip(&observations) {
        if let Some(error) = &observations.error {
            errors.record(format!("import probe of {address}: {error}"));
        }
        if let Some(violation) = observations.find_violation(lsn) {
            wrong_answers.record(format!("{address}: {violation}"));
        }
    }
    Ok(ImportReport {
        row_count,
        lsn,
        duration_s: duration.as_secs_f64(),
        probe_count: observations.iter().map(|node| node.probe_count).sum(),
        wrong_answers,
        errors,
    })
}

/// Probes `node` until it has answered at or above `commit_lsn`, or has failed.
async fn probe_node(
    mut node: NodeProbe<'_>,
    queries: &[Query],
    mode: ImportMode,
    commit_lsn: &Cell<Option<Lsn>>,
) -> Observations {
    let mut observations = Observations::default();
    loop {
        let reply = match node.read_at(commit_lsn.get().unwrap_or(0), queries).await {
            Ok(reply) => reply,
            Err(error) => {
                return Observations {
                    error: Some(error),
                    ..observations
                };
            }
        };
        let rows = reply
            .results
            .iter()
            .flatten()
            .filter(|row| mode.is_applied_to(row));
        observations.record_probe(reply.lsn, rows.count() as u64);
        match commit_lsn.get() {
            Some(lsn) if reply.lsn >= lsn => return observations,
            Some(_) => {}
            None => tokio::time::sleep(PROBE_INTERVAL).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn import_must_appear_entirely_at_its_commit_lsn() {
        let cases = [
            ([(9, 0), (10, PROBE_ROW_COUNT)], None),
            ([(9, 0), (10, 1)], Some("was partly visible at LSN 10")),
            ([(8, 0), (9, PROBE_ROW_COUNT)], Some("was visible at LSN 9")),
            (
                [(10, 0), (11, PROBE_ROW_COUNT)],
                Some("was absent at LSN 10"),
            ),
        ];
        for (probes, expected) in cases {
            let mut observations = Observations::default();
            for (lsn, present_count) in probes {
                observations.record_probe(lsn, present_count);
            }
            let expected = expected.map(|text| format!("the import with commit LSN 10 {text}"));
            assert_eq!(observations.find_violation(10), expected);
        }
    }
}
