//! The plain bytes of objects, whether or not the repository is encrypted.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{GetOptions, GetRange, GetResult, GetResultPayload};
use tokio::task::spawn_blocking;

use crate::Repository;
use crate::encryption::{BLOCK_BYTES, find_blocks, get_block_capacity, get_stored_length};

const FILE_CHUNK_BYTES: u64 = 1 << 20;

pub type Chunks = BoxStream<'static, Result<Bytes>>;

pub enum TableContents {
    /// The whole file in a directory.
    File(std::fs::File),
    Stream(Chunks),
}

impl Repository {
    /// Returns the length of an object with `plain_length` bytes of contents.
    pub(crate) fn get_stored_length(&self, plain_length: u64) -> u64 {
        (self.key.as_ref()).map_or(plain_length, |_| get_stored_length(plain_length))
    }

    /// Returns the contents that fill an uploaded part of `stored_length` bytes.
    pub(crate) fn get_part_capacity(&self, stored_length: u64) -> u64 {
        (self.key.as_ref()).map_or(stored_length, |_| get_block_capacity(stored_length))
    }

    /// Returns the stored form of the part at `offset` of contents with `length` bytes.
    pub(crate) fn encode_part(
        &self,
        path: &ObjectPath,
        part: Vec<u8>,
        offset: u64,
        length: u64,
    ) -> Vec<u8> {
        match &self.key {
            Some(key) => key.encrypt_blocks(path, &part, offset, length),
            None => part,
        }
    }

    pub(crate) fn encode_object(&self, path: &ObjectPath, contents: Vec<u8>) -> Vec<u8> {
        let length = contents.len() as u64;
        self.encode_part(path, contents, 0, length)
    }

    /// Returns the contents of `bytes`, which are at `offset` of a stored object with `length` bytes.
    pub(crate) fn decode_part(
        &self,
        path: &ObjectPath,
        bytes: Bytes,
        offset: u64,
        length: u64,
    ) -> Result<Bytes> {
        let Some(key) = &self.key else {
            return Ok(bytes);
        };
        let contents = key.decrypt_blocks(path, &bytes, offset, length);
        (contents.map(Bytes::from))
            .ok_or_else(|| self.create_corruption_error(path, "the object fails authentication"))
    }

    pub(crate) async fn read_bytes(&self, path: &ObjectPath) -> Result<Bytes> {
        let bytes = self.get_object(path, None).await?.bytes().await?;
        let length = bytes.len() as u64;
        self.decode_part(path, bytes, 0, length)
    }

    /// `range` is not empty.
    pub(crate) async fn read_range(&self, path: &ObjectPath, range: Range<u64>) -> Result<Bytes> {
        let (stored_range, start) = self.find_stored_range(range.clone());
        let response = self
            .get_object(path, Some(stored_range.clone().into()))
            .await?;
        let length = response.meta.size;
        let bytes = self.decode_part(path, response.bytes().await?, stored_range.start, length)?;
        match start + (range.end - range.start) as usize {
            end if end <= bytes.len() => Ok(bytes.slice(start..end)),
            _ => Err(self.create_corruption_error(path, "the object is too short")),
        }
    }

    /// Returns the contents of a table file from `offset` on. With 0, it sends no range request, which
    /// some servers refuse.
    pub(crate) async fn open_table(&self, path: &ObjectPath, offset: u64) -> Result<TableContents> {
        let (stored_range, start) = self.find_stored_range(offset..offset);
        let range = (stored_range.start > 0).then_some(GetRange::Offset(stored_range.start));
        let response = self.get_object(path, range).await?;
        let length = response.meta.size;
        let chunks = match (response.payload, &self.key) {
            (GetResultPayload::File(file, _), None) => return Ok(TableContents::File(file)),
            (GetResultPayload::File(file, _), _) => stream_file(file, stored_range.start..length),
            (GetResultPayload::Stream(chunks), _) => chunks.err_into().boxed(),
        };
        if self.key.is_none() {
            return Ok(TableContents::Stream(chunks));
        }
        let (repository, path) = (self.clone(), path.clone());
        let (mut buffer, mut offset, mut start) = (BytesMut::new(), stored_range.start, start);
        let decrypt_chunk = move |chunk: Result<Bytes>| {
            buffer.extend_from_slice(&chunk?);
            let blocks = match offset + buffer.len() as u64 >= length {
                true => buffer.split(),
                false => buffer.split_to(buffer.len() - buffer.len() % BLOCK_BYTES as usize),
            };
            let blocks_offset = offset;
            offset += blocks.len() as u64;
            let mut contents =
                repository.decode_part(&path, blocks.freeze(), blocks_offset, length)?;
            start -= contents.split_to(start.min(contents.len())).len();
            Ok(contents)
        };
        Ok(TableContents::Stream(chunks.map(decrypt_chunk).boxed()))
    }

    /// As [`Self::open_table`], for all of the file.
    pub(crate) async fn stream_table(&self, path: &ObjectPath) -> Result<Chunks> {
        Ok(match self.open_table(path, 0).await? {
            TableContents::File(file) => {
                let length = file.metadata()?.len();
                stream_file(file, 0..length)
            }
            TableContents::Stream(chunks) => chunks,
        })
    }

    /// Returns the stored bytes that hold `range`, and where it starts in their contents.
    fn find_stored_range(&self, range: Range<u64>) -> (Range<u64>, usize) {
        (self.key.as_ref()).map_or((range.clone(), 0), |_| find_blocks(&range))
    }

    async fn get_object(&self, path: &ObjectPath, range: Option<GetRange>) -> Result<GetResult> {
        let options = GetOptions::new().with_range(range);
        match self.location.store.get_opts(path, options).await {
            Err(object_store::Error::NotFound { .. }) => {
                Err(self.create_corruption_error(path, "the object is missing"))
            }
            result => Ok(result?),
        }
    }
}

/// The stream of the object store would change threads for every 8 KiB.
fn stream_file(file: std::fs::File, range: Range<u64>) -> Chunks {
    let (file, end) = (Arc::new(file), range.end);
    let read_chunk = move |offset: u64| {
        let (file, mut chunk) = (
            file.clone(),
            vec![0; FILE_CHUNK_BYTES.min(end - offset) as usize],
        );
        let read = spawn_blocking(move || file.read_exact_at(&mut chunk, offset).map(|()| chunk));
        async { Ok(read.await??.into()) }
    };
    (stream::iter(range.step_by(FILE_CHUNK_BYTES as usize)).then(read_chunk)).boxed()
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;

    use super::*;

    #[tokio::test]
    async fn encrypted_object_is_read_from_any_offset() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let key_file = directory.path().join("key");
        std::fs::write(&key_file, "0a".repeat(32))?;
        let repository =
            Repository::open(directory.path().to_str().unwrap(), Some(&key_file)).await?;
        let (path, contents) = (
            "a".into(),
            Vec::from_iter((0..3_000_000).map(|it| (it % 251) as u8)),
        );
        let bytes = repository.encode_object(&path, contents.clone());
        repository.location.store.put(&path, bytes.into()).await?;
        let block_end = get_block_capacity(BLOCK_BYTES) as usize;
        for offset in [0, 1, block_end - 1, block_end, block_end + 1, 2_999_990] {
            let TableContents::Stream(chunks) = repository.open_table(&path, offset as u64).await?
            else {
                panic!("the stored bytes were returned");
            };
            assert!(chunks.try_collect::<Vec<_>>().await?.concat() == contents[offset..]);
            let range = repository
                .read_range(&path, offset as u64..offset as u64 + 10)
                .await?;
            assert_eq!(range, contents[offset..offset + 10]);
        }
        Ok(())
    }
}
