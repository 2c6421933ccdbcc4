//! What the subcommands that read a backup share.

use std::path::PathBuf;
use std::time::SystemTime;

use chrono::DateTime;
use waybill_engine::DatabaseOptions;

/// Bounds the memory of a replay. More would only save a few checkpoints.
pub const MEMORY_LIMIT_BYTES: u64 = 1 << 30;

#[derive(clap::Args)]
pub struct KeyOption {
    /// The key of an encrypted repository, as from `openssl rand -hex 32`. The first backup into a
    /// repository decides whether it is encrypted.
    #[arg(long, env = "WAYBILL_ENCRYPTION_KEY_FILE", value_name = "FILE")]
    pub encryption_key_file: Option<PathBuf>,
}

pub fn get_replay_options() -> DatabaseOptions {
    DatabaseOptions {
        memory_limit_bytes: MEMORY_LIMIT_BYTES,
        ..DatabaseOptions::default()
    }
}

pub fn parse_time(text: &str) -> Result<SystemTime, String> {
    DateTime::parse_from_rfc3339(text).map(Into::into).map_err(|error| {
        format!("{error}; expected a time with an offset, such as 2027-01-08T06:00:00Z or 2027-01-08T07:00:00+01:00")
    })
}
