//! Key sequences of the ledger's tables, and of tables with long common prefixes.

use rand::Rng;
use rand::rngs::SmallRng;

const SHIPMENT_COUNT: u64 = 5_000_000;

/// The keys and the value length of one table.
pub struct Shape {
    pub name: &'static str,
    pub value_length: usize,
    /// Returns the key of the write with the given index.
    pub generate_key: fn(u64, &mut SmallRng) -> Vec<u8>,
}

pub const SHAPES: [Shape; 6] = [
    Shape {
        name: "shipments",
        value_length: 190,
        generate_key: |_, random| generate_tracking_number(random).into(),
    },
    Shape {
        name: "events",
        value_length: 100,
        generate_key: |index, random| {
            format!("{}/{index:016x}", generate_tracking_number(random)).into()
        },
    },
    Shape {
        name: "inventory",
        value_length: 30,
        generate_key: |_, random| {
            format!(
                "{}/{}",
                generate_depot(random),
                generate_tracking_number(random)
            )
            .into()
        },
    },
    Shape {
        name: "depots",
        value_length: 8,
        generate_key: |_, random| generate_depot(random).to_string().into(),
    },
    Shape {
        name: "commit_ids",
        value_length: 0,
        generate_key: |_, random| random.random::<[u8; 16]>().into(),
    },
    Shape {
        name: "sequential",
        value_length: 100,
        generate_key: |index, _| format!("warehouse/europe/north/{index:020}").into(),
    },
];

/// Approximates a Zipf distribution with exponent 0.8.
fn generate_tracking_number(random: &mut SmallRng) -> String {
    let rank = (random.random::<f64>().powi(5) * SHIPMENT_COUNT as f64) as u64;
    format!("SP{:016X}", rank.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// Approximates a Zipf distribution with exponent 1 over 300 depots.
fn generate_depot(random: &mut SmallRng) -> u32 {
    301f64.powf(random.random()) as u32
}
