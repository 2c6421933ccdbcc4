//! Adds the [boundary](Boundary) of a repair.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::StoreWriter;
use crate::{Boundary, TableId};

impl<S> StoreWriter<S> {
    /// Separates all writes to table `id` so far from later ones. Returns `None` without that table.
    pub fn add_boundary(&mut self, id: TableId) -> Option<Arc<Boundary>> {
        let expiry_lsn = self.tables.get(&id)?.expiry_lsn;
        let run = self.add_run_without_files(id, 0);
        run.is_boundary.store(true, SeqCst);
        Some(Arc::new(Boundary {
            run,
            expiry_lsn,
            may_have_job: self.store.compactor.may_have_job.clone(),
        }))
    }
}
