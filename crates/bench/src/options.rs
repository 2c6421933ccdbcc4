//! The command-line options of the load.

use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;

use clap::{Args, Parser, ValueEnum, value_parser};

use crate::schedule::MAX_BURST_FACTOR;

/// The pace of one kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rate {
    /// Open loop: requests are due at fixed intervals, and their latency starts when they are due.
    PerSecond(u32),
    /// Closed loop: every reply is followed by a new request.
    Max,
}

impl FromStr for Rate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "max" => Ok(Self::Max),
            _ => (text.parse().map(Self::PerSecond))
                .map_err(|_| "expected requests per second, or max".to_owned()),
        }
    }
}

/// The distribution of requests over shipments and depots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Mix {
    /// Zipf-distributed shipments and depots.
    Skewed,
    /// Commits choose shipments uniformly, with one depot per connection; reads stay skewed.
    Uniform,
    /// 95% of requests are skewed over the newest shipments, and 5% go to any shipment.
    Recent,
}

/// What a commit writes, and with that what a read returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Shape {
    /// Update a shipment and add its event. Read a shipment and its newest events.
    Scan,
    /// Increment the counter of a 1 KiB row with 17 columns. Read such a row.
    HotColumn,
    /// As hot-column, and also set a random one of the 16 text columns.
    AnyColumn,
    /// Replace a whole 1 KiB row. Read such a row.
    Replace,
    /// Move money between two of 8 accounts and add a posting. Read all balances.
    Transfer,
}

impl Shape {
    /// Returns the table whose column `scan_count` every commit increments once.
    pub fn get_counter_table(self) -> &'static str {
        match self {
            Self::HotColumn | Self::AnyColumn => "wide_rows",
            Self::Scan | Self::Replace | Self::Transfer => "depots",
        }
    }
}

/// The contents of text columns and commit ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum RowStyle {
    /// Random characters, of one length per column. A commit's id is the key of its event.
    Fixed,
    /// Compressible words and numbers, from empty to three times that length. Ids are random.
    Varied,
}

/// The shape of the commits and reads. The defaults are the ledger load at 40,000 commits/s.
#[derive(Clone, Debug, Parser)]
pub struct LoadOptions {
    /// Commits per second in total; `max` runs a closed loop.
    #[arg(long, default_value = "40000", value_name = "RATE")]
    pub commit_rate: Rate,
    /// Connections to the primary.
    #[arg(long, default_value_t = 300, value_name = "N", value_parser = value_parser!(u32).range(1..=10_000))]
    pub commit_connections: u32,
    /// The most commits in flight per connection.
    #[arg(long, default_value_t = 16, value_name = "N", value_parser = value_parser!(u32).range(1..=4096))]
    pub commit_depth: u32,
    /// Generator threads for commits [default: by rate, connections and cores].
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=256))]
    pub commit_threads: Option<u32>,
    /// Tracking reads per second in total; `max` runs a closed loop.
    #[arg(long, default_value = "150000", value_name = "RATE")]
    pub read_rate: Rate,
    /// Connections in total to the followers, or to the primary if it has none.
    #[arg(long, default_value_t = 64, value_name = "N", value_parser = value_parser!(u32).range(1..=10_000))]
    pub read_connections: u32,
    /// The most reads in flight per connection.
    #[arg(long, default_value_t = 16, value_name = "N", value_parser = value_parser!(u32).range(1..=4096))]
    pub read_depth: u32,
    /// Generator threads for reads [default: by rate, connections and cores].
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=256))]
    pub read_threads: Option<u32>,
    /// Milliseconds without a reply after which reads leave a node that the client avoids. That
    /// counts as an error.
    #[arg(long, default_value_t = 1000, value_name = "MS")]
    pub read_timeout_ms: u32,
    /// Shipments that commits and reads address. Missing ones are created first.
    #[arg(long, default_value_t = 2_000_000, value_name = "N", value_parser = value_parser!(u64).range(1..1 << 31))]
    pub shipments: u64,
    /// The mean number of events with which a missing shipment is created.
    #[arg(long, default_value_t = 0, value_name = "N", value_parser = value_parser!(u64).range(..=1000))]
    pub history_events: u64,
    /// What a commit writes, and with that what a read returns.
    #[arg(long, default_value = "scan")]
    pub shape: Shape,
    /// The contents of text columns and commit ids. All runs on one database need the same value.
    #[arg(long, default_value = "fixed")]
    pub rows: RowStyle,
    /// The number of cold shipments per second that become the most popular, and then cool down.
    #[arg(long, default_value_t = 0, value_name = "RATE")]
    pub drift: u32,
    /// The distribution of requests over shipments and depots.
    #[arg(long, default_value = "skewed")]
    pub mix: Mix,
    /// The number of shipments that the mix `recent` favours.
    #[arg(long, default_value_t = 1_000_000, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub recent_shipments: u64,
    /// The Zipf exponent of the shipments of commits; 0 is uniform.
    #[arg(long, default_value_t = 0.8, value_name = "EXPONENT")]
    pub commit_skew: f64,
    /// The Zipf exponent of the shipments of reads.
    #[arg(long, default_value_t = 0.99, value_name = "EXPONENT")]
    pub read_skew: f64,
    /// The Zipf exponent of the 300 depot counters.
    #[arg(long, default_value_t = 0.99, value_name = "EXPONENT")]
    pub depot_skew: f64,
    /// The Zipf exponent of the requests per connection, within each generator thread. The depth of
    /// a connection is in proportion to its share.
    #[arg(long, default_value_t = 0.0, value_name = "EXPONENT", value_parser = |text: &str| parse_number(text, 0.0..=10.0))]
    pub connection_skew: f64,
    /// For a tenth of the time, send at this multiple of both rates. The mean rates stay the same.
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR", value_parser = |text: &str| parse_number(text, 1.0..=MAX_BURST_FACTOR))]
    pub burst_factor: f64,
    /// The length of each burst.
    #[arg(long, default_value_t = 100, value_name = "MS", value_parser = value_parser!(u32).range(1..))]
    pub burst_ms: u32,
    /// Expire events and inventory rows at this age, and let each import replace one that is this
    /// old, so that the data stops growing. All later runs on the database need the option too.
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["shape", "history_events"], value_parser = value_parser!(u32).range(1..))]
    pub retention: Option<u32>,
    /// Only read, beside another generator that commits. Lag and counters are left to that one.
    #[arg(long, conflicts_with = "commit_rate")]
    pub read_only: bool,
}

fn parse_number(text: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.ok_or_else(|| {
        format!(
            "expected a number from {} to {}",
            range.start(),
            range.end()
        )
    })
}

impl LoadOptions {
    pub(crate) fn get_retention(&self) -> Option<Duration> {
        (self.retention).map(|seconds| Duration::from_secs(seconds.into()))
    }
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self::parse_from(["bench"])
    }
}

/// The options of `waybill bench`.
#[derive(Clone, Debug, Args)]
pub struct BenchOptions {
    /// The shape of the commits and reads.
    #[command(flatten)]
    pub load: LoadOptions,
    /// Divide the connections among this many temporary users. Needs the admin password.
    #[arg(long = "users", default_value_t = 0, value_name = "N")]
    pub user_count: u32,
    /// Seconds between the starts of imports; 0 disables them. The first starts after 3 s.
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    pub import_interval: u32,
    /// Shipments of 200 bytes per import.
    #[arg(long, default_value_t = 1_000_000, value_name = "N", value_parser = value_parser!(u64).range(1..1 << 31))]
    pub import_rows: u64,
    /// Let imports set the text of existing shipments, while commits update their other columns.
    #[arg(long, conflicts_with = "shape")]
    pub merge_imports: bool,
    /// Measured seconds. The run continues while an import is open.
    #[arg(long, default_value_t = 60, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..))]
    pub duration: u32,
    /// Seconds of load before the measurement.
    #[arg(long, default_value_t = 3, value_name = "SECONDS")]
    pub warm_up: u32,
    /// The period of each report, to which the limits apply.
    #[arg(long, default_value_t = 10_000, value_name = "MS", value_parser = value_parser!(u32).range(100..))]
    pub window_ms: u32,
    /// Print one JSON object per window, per import and for the summary.
    #[arg(long)]
    pub json: bool,
}
