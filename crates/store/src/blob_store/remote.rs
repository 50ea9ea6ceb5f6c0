//! Reads that continue at the store's [`RemoteSource`] where the local copy is missing or corrupt.

use super::BlobStore;
use crate::{BlobRef, ReadError, RemoteReader, RemoteSource, Segment};

impl BlobStore {
    /// Must be called once, on the tokio runtime on which `source` is to run.
    pub fn attach_remote_source(&self, source: impl RemoteSource) {
        let reader = RemoteReader::new(source, self.0.loss_sender.clone());
        assert!(
            self.0.remote.set(reader).is_ok(),
            "the store already has a remote source"
        );
    }

    /// Does not block.
    pub fn get_remote_reader(&self) -> Option<&RemoteReader> {
        self.0.remote.get()
    }

    /// Returns the reader with which to repeat a local read that gave `result`, if any. Does not block.
    pub fn get_fallback_reader<T>(&self, result: &Result<T, ReadError>) -> Option<&RemoteReader> {
        let is_damaged = matches!(result, Err(ReadError::Missing(_) | ReadError::Corrupt(_)));
        self.get_remote_reader().filter(|_| is_damaged)
    }

    /// Like [`Self::read_verified`], for a range within one segment. It may wait for the network.
    pub fn read_local_or_remote(
        &self,
        blob: BlobRef,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<(), ReadError> {
        let result = self.read_verified(blob, offset, buffer);
        let segment = Segment::from_offset(blob, offset);
        if let Some(reader) = self.get_fallback_reader(&result)
            && let Some(fetched) = futures::executor::block_on(reader.read_segment(segment))
        {
            buffer.copy_from_slice(fetched.get_content(offset..offset + buffer.len() as u64));
            return Ok(());
        }
        result
    }
}
