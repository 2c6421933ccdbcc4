//! The ledger's rows and read keys, from a fixed seed.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

pub const SHIPMENTS: u32 = 0;
pub const EVENTS: u32 = 1;
pub const DEPOTS: u32 = 2;
pub const INVENTORY: u32 = 3;
pub const COMMIT_IDS: u32 = 4;
pub const TABLE_NAMES: [&str; 5] = ["shipments", "events", "depots", "inventory", "commit_ids"];
pub const SHIPMENT_COUNT: u64 = 2_000_000;
/// A tracking number and the delimiter.
pub const EVENT_PREFIX_LENGTH: usize = 19;

pub struct Row {
    pub table: u32,
    pub key: Vec<u8>,
    pub value: Vec<u8>,
    pub lsn: u64,
}

pub struct Workload {
    random: SmallRng,
    distributions: BTreeMap<(u64, u64), Zipf<f64>>,
    pub lsn: u64,
}

impl Workload {
    pub fn new() -> Self {
        Self {
            random: SmallRng::seed_from_u64(1),
            distributions: BTreeMap::new(),
            lsn: 0,
        }
    }

    /// Values are base64 characters, which LZ4 cannot compress.
    fn generate_row(&mut self, table: u32, key: Vec<u8>, value_length: usize) -> Row {
        let mut value = vec![0u8; value_length];
        self.random.fill(&mut value[..]);
        value.iter_mut().for_each(|byte| *byte = b'0' + *byte % 64);
        Row {
            table,
            key,
            value,
            lsn: self.lsn,
        }
    }

    fn sample_rank(&mut self, count: u64, exponent: f64) -> u64 {
        let create_zipf = || Zipf::new(count as f64, exponent).expect("count > 0");
        let zipf = self
            .distributions
            .entry((count, exponent.to_bits()))
            .or_insert_with(create_zipf);
        self.random.sample(*zipf) as u64
    }

    /// An `exponent` of 0 is uniform.
    pub fn generate_tracking_number(&mut self, exponent: f64) -> Vec<u8> {
        format_tracking_number(
            self.sample_rank(SHIPMENT_COUNT, exponent) * 2_654_435_761 % SHIPMENT_COUNT,
        )
    }

    pub fn generate_event_key(&mut self) -> Vec<u8> {
        format_event_key(&self.generate_tracking_number(0.8), self.lsn + 1)
    }

    pub fn generate_commit_id(&mut self) -> Vec<u8> {
        self.random.random::<[u8; 16]>().into()
    }

    pub fn generate_shipment(&mut self, index: u64) -> Row {
        self.lsn += 1;
        self.generate_row(SHIPMENTS, format_tracking_number(index), 182)
    }

    pub fn generate_commit(&mut self) -> [Row; 5] {
        self.lsn += 1;
        let tracking_number = self.generate_tracking_number(0.8);
        let depot = self.sample_rank(300, 0.99).to_string().into_bytes();
        let commit_id = self.generate_commit_id();
        [
            self.generate_row(EVENTS, format_event_key(&tracking_number, self.lsn), 100),
            self.generate_row(INVENTORY, [&depot[..], b"/", &tracking_number].concat(), 30),
            self.generate_row(SHIPMENTS, tracking_number, 182),
            self.generate_row(DEPOTS, depot, 8),
            self.generate_row(COMMIT_IDS, commit_id, 8),
        ]
    }
}

fn format_tracking_number(index: u64) -> Vec<u8> {
    format!(
        "SP{:016X}",
        xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes())
    )
    .into()
}

fn format_event_key(tracking_number: &[u8], event_id: u64) -> Vec<u8> {
    [tracking_number, format!("/{event_id:016x}").as_bytes()].concat()
}
