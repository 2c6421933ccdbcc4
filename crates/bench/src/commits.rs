//! Generates and encodes the commits of every shape.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use itoa::Buffer;
use rand::Rng;
use waybill_client::{Lsn, encode_command};

use crate::distribution::{RankDistribution, ShipmentDistribution};
use crate::ledger::{DEPOT_COUNT, EventId, TrackingNumber, get_unix_micros};
use crate::pipeline::Traffic;
use crate::reply::{ReplyReader, ReplyResult, require_that};
use crate::text::{format_hex, scramble_bits};
use crate::{LoadOptions, Mix, RowStyle, Shape, Statistics, transfers, wide_rows};

/// Everything from which a commit is encoded, so that a resend is identical.
pub(crate) struct Commit {
    shape: Shape,
    pub style: RowStyle,
    pub shipment: TrackingNumber,
    status: u8,
    pub depot: u32,
    updated_at: u64,
    pub event_id: EventId,
}

#[derive(Clone)]
pub(crate) struct CommitTraffic {
    shape: Shape,
    style: RowStyle,
    shipments: ShipmentDistribution,
    /// `None` gives each connection a fixed depot.
    depots: Option<RankDistribution>,
    next_event_id: Arc<AtomicU64>,
}

impl CommitTraffic {
    pub fn new(options: &LoadOptions, first_event_id: EventId) -> Result<Self> {
        let is_skewed = options.mix != Mix::Uniform;
        let exponent = if is_skewed { options.commit_skew } else { 0.0 };
        let depots = RankDistribution::new(DEPOT_COUNT.into(), options.depot_skew)?;
        Ok(Self {
            shape: options.shape,
            style: options.rows,
            shipments: ShipmentDistribution::new(options, exponent)?,
            depots: is_skewed.then_some(depots),
            next_event_id: Arc::new(AtomicU64::new(first_event_id.0)),
        })
    }
}

impl Traffic for CommitTraffic {
    type Request = Commit;

    fn generate_request(&self, rng: &mut impl Rng, connection_index: u32) -> Commit {
        Commit {
            shape: self.shape,
            style: self.style,
            shipment: self.shipments.sample_shipment(rng),
            status: rng.random_range(1..8),
            depot: match &self.depots {
                Some(depots) => depots.sample_rank(rng) as u32,
                None => connection_index % DEPOT_COUNT,
            },
            updated_at: get_unix_micros(),
            event_id: EventId(self.next_event_id.fetch_add(1, Ordering::Relaxed)),
        }
    }

    fn encode_request(commit: &Commit, output: &mut Vec<u8>) {
        let encode = match commit.shape {
            Shape::Scan => encode_scan,
            Shape::HotColumn => wide_rows::encode_increment,
            Shape::AnyColumn => wide_rows::encode_update,
            Shape::Replace => wide_rows::encode_replacement,
            Shape::Transfer => transfers::encode_transfer,
        };
        match commit.style {
            RowStyle::Fixed => encode(commit, &commit.event_id.get_key(&commit.shipment), output),
            RowStyle::Varied => {
                let halves: [u64; 2] = [commit.event_id.0, !commit.event_id.0].map(scramble_bits);
                encode(commit, halves.map(format_hex).as_flattened(), output);
            }
        }
    }

    fn check_reply(
        &self,
        commit: &Commit,
        previous_lsn: Lsn,
        reply: &mut ReplyReader,
        statistics: &mut Statistics,
    ) -> ReplyResult<Lsn> {
        let lsn = reply.read_integer()?;
        require_that(
            lsn > previous_lsn,
            "the commit's LSN is not above that of the connection's previous commit",
        )?;
        statistics.committed_events.add_event(commit.event_id);
        Ok(lsn)
    }
}

/// Updates a shipment, adds its event, counts it at a depot and records it in that depot's inventory.
fn encode_scan(scan: &Commit, id: &[u8], output: &mut Vec<u8>) {
    let key = &scan.shipment.0;
    let event_key = scan.event_id.get_key(&scan.shipment);
    let mut depot_buffer = Buffer::new();
    let depot = depot_buffer.format(scan.depot).as_bytes();
    let mut key_buffer = [b'/'; 32];
    let inventory_key = &mut key_buffer[..depot.len() + 1 + key.len()];
    inventory_key[..depot.len()].copy_from_slice(depot);
    inventory_key[depot.len() + 1..].copy_from_slice(key);
    #[rustfmt::skip]
    encode_command(output, &[
        b"COMMIT", id,
        b"UPDATE", b"shipments", key, b"3",
            b"status", &[b'0' + scan.status],
            b"depot", depot,
            b"updated_at", Buffer::new().format(scan.updated_at).as_bytes(),
        b"INCR", b"shipments", key, b"scan_count", b"1",
        b"INSERT", b"events", &event_key, b"1",
            b"detail", &scan.event_id.generate_event_detail(scan.style),
        b"INCR", b"depots", depot, b"scan_count", b"1",
        b"PUT", b"inventory", inventory_key, b"1",
            b"detail", &scan.event_id.generate_inventory_detail(scan.style),
    ]);
}
