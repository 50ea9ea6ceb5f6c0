//! Verified reads of the local copies.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::Stream;

use super::BlobStore;
use crate::{
    BlobRef, GROUP_SIZE, Proof, SEGMENT_SIZE, Segment, align_to_groups, blob_file::BlobFile,
    corruption::is_damage, encoder::Encoder, io_mode::IoMode, layout::format_relative_path,
    stream::list_parts,
};

pub(crate) const READ_SIZE: u64 = 4 * GROUP_SIZE;

/// Failure of a verified read.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("blob {} is missing", .0.hash)]
    Missing(BlobRef),
    #[error("blob {} is corrupt", .0.hash)]
    Corrupt(BlobRef),
    /// The disk has missed a [deadline](BlobStore::read_with_deadline), and other origins can be asked.
    #[error("the disk is stalled")]
    Stalled,
    /// A failure that says nothing about the blob, such as a lack of file descriptors.
    #[error("cannot read blob: {0}")]
    Io(#[from] io::Error),
}

impl ReadError {
    pub(crate) fn from_io(blob: BlobRef, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Missing(blob),
            kind if kind == io::ErrorKind::UnexpectedEof || is_damage(&error) => {
                Self::Corrupt(blob)
            }
            _ => Self::Io(error),
        }
    }
}

/// The verified proof of the segment that was read last.
#[derive(Default)]
pub struct ProofCache(Option<(Segment, Proof)>);

impl BlobStore {
    /// Fills `buffer` from `offset` and verifies it against the blob's hash. Both ends of the range
    /// must be multiples of [`GROUP_SIZE`] or the end of the blob. After an error, `buffer` holds
    /// unverified bytes.
    pub fn read_verified(
        &self,
        blob: BlobRef,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<(), ReadError> {
        self.read_verified_with(blob, offset, buffer, &mut ProofCache::default())
    }

    /// Like [`Self::read_verified`], but consecutive reads of one segment share `proof_cache`'s proof.
    pub fn read_verified_with(
        &self,
        blob: BlobRef,
        offset: u64,
        buffer: &mut [u8],
        proof_cache: &mut ProofCache,
    ) -> Result<(), ReadError> {
        self.read_groups(blob, offset, buffer, proof_cache, IoMode::Blocking)
    }

    /// Returns the verified bytes of `range`, which must be whole groups, if they are in the kernel's
    /// page cache. Does not wait for the disk. After `None`, only a blocking read tells the cause.
    pub fn try_read_verified(&self, blob: BlobRef, range: Range<u64>) -> Option<Vec<u8>> {
        let mut buffer = vec![0; (range.end - range.start) as usize];
        let proof_cache = &mut ProofCache::default();
        let result = self.read_groups(
            blob,
            range.start,
            &mut buffer,
            proof_cache,
            IoMode::Nonblocking,
        );
        result.ok().map(|()| buffer)
    }

    /// Opens a blob of one segment and submits the read of its content, without waiting for that read.
    pub fn prefetch_blob(&self, blob: BlobRef) {
        let segment = Segment::from_offset(blob, 0);
        let _ = self.read_segment_file(segment, IoMode::Blocking, BlobFile::prefetch_content);
    }

    fn read_groups(
        &self,
        blob: BlobRef,
        offset: u64,
        buffer: &mut [u8],
        proof_cache: &mut ProofCache,
        mode: IoMode,
    ) -> Result<(), ReadError> {
        let range = offset..offset.saturating_add(buffer.len() as u64);
        if !range.is_empty() && align_to_groups(blob, &range) != range {
            let message = format!(
                "range {range:?} is not whole groups of a blob of {} bytes",
                blob.size
            );
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message).into());
        }
        // The only empty blob has no segment that a bucket or a cache could hold.
        if range.is_empty() && self.is_cache() {
            return Ok(());
        }
        if range == (0..blob.size) && (blob.size <= SEGMENT_SIZE || !self.is_cache()) {
            let segment = Segment::from_offset(blob, 0);
            return self.read_segment_file(segment, mode, |file| file.read_all(buffer, mode));
        }
        if range.is_empty() {
            return self.read_file(blob, mode, |_| Ok(()));
        }
        list_parts(blob, range).try_for_each(|part| {
            let target = &mut buffer[(part.start - offset) as usize..(part.end - offset) as usize];
            let segment = Segment::from_offset(blob, part.start);
            self.read_segment_file(segment, mode, |file| {
                let (_, proof) = match &mut proof_cache.0 {
                    Some(entry) if entry.0 == segment => entry,
                    entry => entry.insert((segment, file.read_proof(&segment.range(), mode)?)),
                };
                file.read_data(proof, part.start, target, mode)
            })
        })
    }

    /// Like [`Self::read_file`], but prefers the cache's copy of `segment`, the only part that `read` may use.
    pub(crate) fn read_segment_file<T>(
        &self,
        segment: Segment,
        mode: IoMode,
        mut read: impl FnMut(&BlobFile) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        if let Some(reader) = self.get_remote_reader().filter(|_| self.is_cache())
            && let Some(cache) = reader.get_disk_cache()
            && let Some(value) = cache.read_segment(segment, mode, &mut read)
        {
            reader.continue_read_ahead(segment);
            return Ok(value);
        }
        self.read_file(segment.blob, mode, read)
    }

    /// Reads and verifies all of `blob`, including its stored tree nodes. After a success, `blob` no
    /// longer counts as corrupt.
    pub fn verify_blob(&self, blob: BlobRef) -> Result<(), ReadError> {
        self.0.open_files.remove(&blob);
        self.read_file(blob, IoMode::Blocking, |_| Ok(()))?;
        let mut encoder = Encoder::new(self.clone(), blob, 0..blob.size).bypass_cache();
        while encoder.encode_next(IoMode::Blocking)?.is_some() {}
        if let Ok(guard) = self.0.ownership.begin_change() {
            self.0.corrupt.remove(blob, &guard);
        }
        Ok(())
    }

    /// Returns the [verified stream](crate::stream) of `range` in chunks of about 256 KiB, each
    /// verified as it is read. Stop at its first error. It does not pin `blob`, because a pin lets
    /// edges fill it and delays its takedown.
    pub fn encode_range(
        &self,
        blob: BlobRef,
        range: Range<u64>,
    ) -> impl Iterator<Item = Result<Bytes, ReadError>> + Send + use<> {
        let mut encoder = Encoder::new(self.clone(), blob, range);
        std::iter::from_fn(move || encoder.encode_next(IoMode::Blocking).transpose())
    }

    /// Like [`Self::encode_range`], one chunk per poll, but does not wait for the disk: a chunk that is
    /// not in the kernel's page cache is read on one of tokio's blocking threads.
    pub fn stream_range(
        &self,
        blob: BlobRef,
        range: Range<u64>,
    ) -> impl Stream<Item = Result<Bytes, ReadError>> + Send + use<> {
        self.stream_chunks(Encoder::new(self.clone(), blob, range), false)
    }

    /// Like [`Self::stream_range`], but may end with [`ReadError::Stalled`]. If `first_offset` is past the start of `range`, it must start a group,
    /// and `range` must lie in one segment. The data before `first_offset` then comes last.
    pub fn stream_rotated_range(
        &self,
        blob: BlobRef,
        range: Range<u64>,
        first_offset: u64,
    ) -> impl Stream<Item = Result<Bytes, ReadError>> + Send + use<> {
        let encoder = Encoder::new(self.clone(), blob, range).rotate_to(first_offset);
        self.stream_chunks(encoder, true)
    }

    fn stream_chunks(
        &self,
        encoder: Encoder,
        has_deadline: bool,
    ) -> impl Stream<Item = Result<Bytes, ReadError>> + Send + use<> {
        let state = (self.clone(), encoder);
        futures::stream::try_unfold(state, move |(store, mut encoder)| async move {
            tokio::task::coop::consume_budget().await;
            if let Ok(chunk) = encoder.encode_next(IoMode::Nonblocking) {
                return Ok(chunk.map(|chunk| (chunk, (store, encoder))));
            }
            let read = move || (encoder.encode_next(IoMode::Blocking), encoder);
            let (result, encoder) = match has_deadline {
                true => store.spawn_read(read).await.ok_or(ReadError::Stalled)?,
                false => (tokio::task::spawn_blocking(read).await).map_err(io::Error::from)?,
            };
            Ok(result?.map(|chunk| (chunk, (store, encoder))))
        })
    }

    /// Runs `read` on one of tokio's blocking threads. Returns `None` if the disk is stalled.
    async fn spawn_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (store, (sender, receiver)) = (self.clone(), tokio::sync::oneshot::channel());
        tokio::task::spawn_blocking(move || {
            if let Ok((sender, value)) = store.read_with_deadline(sender, read, |_, _, _| {}) {
                let _ = sender.send(value);
            }
        });
        receiver.await.ok()
    }

    pub(crate) fn read_file<T>(
        &self,
        blob: BlobRef,
        mode: IoMode,
        mut read: impl FnMut(&BlobFile) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        let location = self.0.packs.find_blob(blob);
        if location.is_none()
            && let Some(file) = self.0.open_files.get(&blob)
        {
            match read(&file) {
                Ok(value) => return Ok(value),
                Err(error) if mode == IoMode::Nonblocking => return Err(error),
                // The descriptor may refer to a file that a repair has replaced.
                Err(_) => drop(self.0.open_files.remove(&blob)),
            }
        }
        let directory = &self.0.directory_file;
        let file = match location {
            Some(location) => (self.0.packs.open_pack(directory, location, mode))
                .map(|pack| BlobFile::from_pack(pack, location.get_offset(), blob))
                .map_err(|error| ReadError::from_io(blob, error)),
            None => BlobFile::open(directory, &format_relative_path(blob), blob, mode),
        };
        let result = file.and_then(|file| {
            let value = read(&file)?;
            // A small blob is read in one call, so its descriptor would only displace others.
            if blob.size > READ_SIZE {
                self.0.open_files.insert(blob, Arc::new(file));
            }
            Ok(value)
        });
        if mode == IoMode::Nonblocking {
            return result;
        }
        // The copy was replaced or removed during the read.
        if result.is_err() && location != self.0.packs.find_blob(blob) {
            return self.read_file(blob, mode, read);
        }
        if let (Err(ReadError::Corrupt(_)), _) | (Err(ReadError::Missing(_)), Some(_)) =
            (&result, location)
        {
            self.0
                .corrupt
                .insert(blob, self.0.ownership.begin_change().ok());
        }
        match result {
            Err(ReadError::Missing(_)) if self.is_cache() => {}
            Err(ReadError::Corrupt(_) | ReadError::Missing(_)) => self.report_damage(blob),
            _ => {}
        }
        result
    }
}
