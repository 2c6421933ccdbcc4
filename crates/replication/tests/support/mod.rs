//! Writes and checks the data of a test database.

use std::sync::Arc;

use waybill_engine::{
    CommitBatch, Database, DatabaseOptions, ImportPart, PendingOutcomes, WriteRequest,
    compute_digest,
};
use waybill_faultfs::generate_filler;
use waybill_protocol::{Command, RequestParser, encode_request};
use waybill_replication::NodeOptions;
use waybill_store::IoMode;
use waybill_wal::{LogOptions, Lsn};

pub const DATA_DIRECTORY: &str = "/data";
pub const CREATE_TABLE: &str = "TABLE.CREATE parcels note TEXT";

/// Returns options under which a checkpoint truncates nearly all of the log.
pub fn create_options(address: &str, follow: Option<&str>) -> NodeOptions {
    NodeOptions {
        data_directory: DATA_DIRECTORY.into(),
        advertise_address: address.to_owned(),
        follow: follow.map(str::to_owned),
        sync_follower_count: follow.is_none().then_some(0),
        database: DatabaseOptions {
            memory_limit_bytes: 256 << 20,
            log_retention_bytes: 0,
            log_retention_time: std::time::Duration::ZERO,
            disk_reserve_bytes: 0,
            log: LogOptions {
                segment_size_bytes: 32 << 10,
                ..LogOptions::default()
            },
            ..DatabaseOptions::default()
        },
        ..NodeOptions::default()
    }
}

/// Returns a `PUT` operation with an incompressible value of `length` bytes.
pub fn format_put(key: &str, length: usize) -> String {
    format!("PUT parcels {key} 1 note {}", generate_filler(key, length))
}

/// Submits a write command whose arguments are separated by spaces.
pub fn submit_command(database: &Database, command: &str) -> PendingOutcomes {
    let request = encode_request(&command.split(' ').collect::<Vec<_>>());
    let mut parser = RequestParser::default();
    parser.parse(&request).unwrap();
    let catalog = Arc::clone(database.get_view().get_schema());
    let mut batch = CommitBatch::default();
    match Command::parse(parser.get_arguments(&request)).unwrap() {
        Command::ChangeSchema(command) => batch.add_schema_command(command),
        Command::Commit { id, operations, .. } => batch.add_commit(&catalog, id, operations),
        Command::BeginImport => return database.submit(WriteRequest::BeginImport),
        Command::AddImportPart {
            import_id,
            part_index,
            operations,
        } => {
            let part = ImportPart::encode(&catalog, import_id, part_index, operations).unwrap();
            return database.submit(WriteRequest::AddImportPart(part));
        }
        command => panic!("{command:?} is not a supported write"),
    }
    assert!(database.prefetch(&mut batch, IoMode::Blocking));
    database.submit(WriteRequest::Commits(batch))
}

/// Returns the LSN and the digest of the current state.
pub fn get_digest(database: &Database) -> (Lsn, u128) {
    let view = database.get_view();
    (view.get_lsn(), compute_digest(&view).unwrap())
}
