//! The slow disk work of a seed, which runs beside the connection.

use std::sync::Arc;

use parking_lot::Mutex;
use waybill_engine::create_reserve_file;
use waybill_store::{Checkpoint, complete_checkpoint_file, install_checkpoint};
use waybill_vfs::{IoContext, StorageError};
use waybill_wal::{DatabaseId, create_log, open_log};

use super::SeedFailure;
use super::paced_file::WriteBack;
use super::spool::Spool;
use crate::NodeState;
use crate::directory::{SEED_LOG_DIRECTORY, SEED_STORE_DIRECTORY};
use crate::protocol::SeedOffer;

/// Blocking work for any thread. Jobs may run concurrently and finish in any order.
pub struct SeedJob {
    pub(super) node: Arc<NodeState>,
    pub(super) task: Task,
}

pub(super) enum Task {
    WriteBack(WriteBack),
    VerifyFile {
        file_index: usize,
        name: String,
        /// Whether an earlier process has written a part of it.
        is_resumed: bool,
        checkpoint: Arc<Checkpoint>,
    },
    Seal {
        offer: SeedOffer,
        checkpoint: Arc<Checkpoint>,
        spool: Arc<Mutex<Spool>>,
    },
    Switch(DatabaseId),
}

/// The result of a [`SeedJob`], for [`Supervisor::finish_job`](crate::Supervisor::finish_job).
pub struct SeedJobResult(pub(super) Result<(), SeedFailure>);

impl SeedJob {
    /// Does the work.
    pub fn run(self) -> SeedJobResult {
        let node = &self.node;
        SeedJobResult(match self.task {
            Task::WriteBack(write_back) => write_back.run().map_err(SeedFailure::Local),
            Task::VerifyFile {
                file_index,
                name,
                is_resumed,
                checkpoint,
            } => {
                let directory = node.options.data_directory.join(SEED_STORE_DIRECTORY);
                match complete_checkpoint_file(
                    &node.file_system,
                    &directory,
                    &checkpoint,
                    file_index,
                ) {
                    Err(error) if error.is_corruption() && is_resumed => {
                        Err(SeedFailure::DamagedPart(error))
                    }
                    Err(error) if error.is_corruption() => {
                        Err(SeedFailure::DamagedFile { name, error })
                    }
                    result => result.map_err(SeedFailure::Local),
                }
            }
            Task::Seal {
                offer,
                checkpoint,
                spool,
            } => seal_seed(node, &offer, &checkpoint, &spool).map_err(SeedFailure::Local),
            Task::Switch(database_id) => {
                node.switch_to_seed(database_id).map_err(SeedFailure::Fatal)
            }
        })
    }
}

/// Makes the seed a complete, durable database: a log through the checkpoint, and the manifest.
fn seal_seed(
    node: &NodeState,
    offer: &SeedOffer,
    checkpoint: &Checkpoint,
    spool: &Mutex<Spool>,
) -> Result<(), StorageError> {
    let (file_system, directory) = (&node.file_system, &node.options.data_directory);
    let (log_directory, log_options) = (
        directory.join(SEED_LOG_DIRECTORY),
        &node.options.database.log,
    );
    let (database_id, start) = (offer.database_id, offer.replay_after);
    create_log(file_system, &log_directory, database_id, start)?;
    let mut log = open_log(file_system, &log_directory, database_id, start, log_options)?;
    while spool.lock().get_range().start.lsn < offer.checkpoint_position.lsn {
        let batch = spool
            .lock()
            .pop_batch()?
            .expect("the spool reaches the checkpoint");
        // A spool that was started for an earlier checkpoint begins before `start`.
        let (_, batch) = batch.split_after(start.lsn);
        if !batch.is_empty() {
            let group = log.writer.write_group(&[batch])?;
            log.witness.record(&[group])?;
        }
    }
    // The switch removes the reserve file of the old database.
    create_reserve_file(&**file_system, &log_directory, &node.options.database)?;
    install_checkpoint(
        file_system,
        &directory.join(SEED_STORE_DIRECTORY),
        checkpoint,
    )?;
    file_system
        .sync_directory(directory)
        .context("sync", directory)
}
