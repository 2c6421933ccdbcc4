use std::io;
use std::path::Path;
use std::sync::Arc;

use waybill_vfs::{File, FileSystem, OpenMode};

/// Creates a file whose contents and directory entry are durable.
pub fn create_synced_file(
    file_system: &dyn FileSystem,
    path: impl AsRef<Path>,
    bytes: &[u8],
) -> io::Result<Arc<dyn File>> {
    let path = path.as_ref();
    let file = file_system.open(path, OpenMode::Create)?;
    file.write_all_at(bytes, 0)?;
    file.sync_data()?;
    file_system.sync_directory(path.parent().expect("path has a parent"))?;
    Ok(file)
}
