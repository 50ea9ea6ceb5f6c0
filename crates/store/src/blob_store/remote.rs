//! Reads that continue at the store's [`RemoteSource`] where the local copy is missing, corrupt, unreadable or slow.

use std::ops::Range;

use super::BlobStore;
use crate::{
    BlobRef, Diversion, ReadError, RemoteReader, RemoteSource, Segment, SegmentCache, SourceRole,
};

impl BlobStore {
    /// Must be called once, on the tokio runtime on which `source` is to run.
    pub fn attach_remote_source(&self, source: impl RemoteSource, cache: Option<SegmentCache>) {
        let reader = RemoteReader::new(source, cache, self.0.loss_sender.clone());
        assert!(
            self.0.remote.set(reader).is_ok(),
            "the store already has a remote source"
        );
    }

    /// Does not block.
    pub fn get_remote_reader(&self) -> Option<&RemoteReader> {
        self.0.remote.get()
    }

    /// Does not block.
    pub fn get_source_role(&self) -> SourceRole {
        (self.get_remote_reader()).map_or(SourceRole::Fallback, RemoteReader::get_source_role)
    }

    /// Tells whether a bucket has the content, so that its absence here is no damage. Does not block.
    pub fn is_cache(&self) -> bool {
        self.get_source_role() != SourceRole::Fallback
    }

    pub(crate) fn get_segment_cache(&self) -> Option<&SegmentCache> {
        self.get_remote_reader()?.get_disk_cache()
    }

    /// Tells whether the disk cache has all of `range`. Does not block.
    pub fn is_range_cached(&self, blob: BlobRef, range: Range<u64>) -> bool {
        (self.get_segment_cache().filter(|_| self.is_cache()))
            .is_some_and(|cache| cache.iter_uncached(blob, range).next().is_none())
    }

    /// Returns the reader with which to repeat a local read that gave `result`, if any. Does not block.
    pub fn get_fallback_reader<T>(&self, result: &Result<T, ReadError>) -> Option<&RemoteReader> {
        let has_failed = matches!(
            result,
            Err(ReadError::Missing(_) | ReadError::Corrupt(_) | ReadError::Io(_))
        );
        self.get_remote_reader().filter(|_| has_failed)
    }

    /// See [`RemoteReader::is_disk_stalled`]. Does not block.
    pub fn is_disk_stalled(&self) -> bool {
        (self.get_remote_reader()).is_some_and(RemoteReader::is_disk_stalled)
    }

    /// Runs `read`, which may block on the disk, and returns `task` with its result. If the disk is
    /// stalled or `read` misses its deadline, `divert` gets `task` instead, on any thread, and must not block.
    pub fn read_with_deadline<Task: Send + 'static, T>(
        &self,
        task: Task,
        read: impl FnOnce() -> T,
        divert: impl FnOnce(Task, &RemoteReader, Diversion) + Send + 'static,
    ) -> Result<(Task, T), Diversion> {
        match self.get_remote_reader() {
            Some(reader) => reader.read_with_deadline(task, read, divert),
            None => Ok((task, read())),
        }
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
