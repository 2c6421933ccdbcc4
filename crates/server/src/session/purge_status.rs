//! `PURGE.STATUS`

use std::io;

use tokio::task::spawn_blocking;
use waybill_engine::convert_storage_error;

use super::{Failure, Session};

impl Session<'_> {
    pub(super) async fn report_purge_status(&mut self) -> Result<(), Failure> {
        let status = self.get_database().await?.get_purge_status();
        let context = self.context.clone();
        let listing = spawn_blocking(move || context.node.list_saved_directories());
        let listing = (self.transport.wait_for(listing).await?).map_err(io::Error::from)?;
        let directories = listing.map_err(|error| convert_storage_error(&error))?;
        let mut writer = self.get_writer();
        writer.begin_map(3);
        writer.write_bytes(b"purged_lsn");
        writer.write_integer(status.purged_lsn);
        writer.write_bytes(b"waiting_for");
        match status.wait {
            Some(wait) => writer.write_bytes(wait.as_bytes()),
            None => writer.write_null(),
        }
        writer.write_bytes(b"saved_directories");
        writer.begin_array(directories.len());
        for directory in directories {
            writer.write_bytes(directory.as_os_str().as_encoded_bytes());
        }
        Ok(())
    }
}
