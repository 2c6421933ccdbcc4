//! A file system that leaves a hole for each written page of zeros. No file may be overwritten.

use std::any::Any;
use std::io::Result;
use std::path::Path;
use std::sync::Arc;

use waybill_vfs::{Advice, BLOCK_SIZE_BYTES, File, FileSystem, OpenMode, OsFileSystem};

#[derive(Debug)]
pub struct SparseFileSystem;

#[derive(Debug)]
struct SparseFile(Arc<dyn File>);

macro_rules! forward {
    ($target:tt; $(fn $name:ident($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {
        $(fn $name(&self, $($parameter: $type),*) -> Result<$output> {
            self.$target().$name($($parameter),*)
        })*
    };
}

impl SparseFileSystem {
    fn get_inner(&self) -> &dyn FileSystem {
        &OsFileSystem
    }
}

impl FileSystem for SparseFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> Result<Arc<dyn File>> {
        Ok(Arc::new(SparseFile(OsFileSystem.open(path, mode)?)))
    }

    fn get_available_bytes(&self, _: &Path) -> Result<u64> {
        Ok(1 << 60)
    }

    forward! {
        get_inner;
        fn exists(path: &Path) -> bool;
        fn rename(from: &Path, to: &Path) -> ();
        fn remove_file(path: &Path) -> ();
        fn create_directory(path: &Path) -> ();
        fn remove_directory(path: &Path) -> ();
        fn list_directory(path: &Path) -> Vec<String>;
        fn sync_directory(path: &Path) -> ();
        fn lock_directory(path: &Path) -> Box<dyn Any + Send + Sync>;
        fn get_file_identity(path: &Path) -> u128;
    }
}

impl SparseFile {
    fn get_inner(&self) -> &dyn File {
        &*self.0
    }
}

impl File for SparseFile {
    /// A table file ends with a footer, so its length is right without the holes.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        let pages = bytes
            .chunks(BLOCK_SIZE_BYTES)
            .zip((offset..).step_by(BLOCK_SIZE_BYTES));
        (pages.filter(|(page, _)| **page != [0; BLOCK_SIZE_BYTES]))
            .try_for_each(|(page, offset)| self.0.write_all_at(page, offset))
    }

    fn allocate(&self, _: u64) -> Result<()> {
        Ok(())
    }

    fn advise(&self, advice: Advice, offset: u64, length: u64) -> Result<()> {
        match advice {
            Advice::WriteBack => Ok(()),
            _ => self.0.advise(advice, offset, length),
        }
    }

    forward! {
        get_inner;
        fn read_exact_at(buffer: &mut [u8], offset: u64) -> ();
        fn try_read_cached_at(buffer: &mut [u8], offset: u64) -> bool;
        fn sync_data() -> ();
        fn get_length() -> u64;
        fn set_length(length: u64) -> ();
    }
}
