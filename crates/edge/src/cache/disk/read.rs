//! Reads of the disk tier: from the page cache on any thread, and otherwise on a blocking one.

use std::{
    fs::File,
    io::{self, ErrorKind},
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
};

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use splitkey_link::fill::FillUnit;
use splitkey_store::{Proof, Segment};

use super::DiskTier;
use crate::cache::{
    CHUNK_SIZE, Load,
    disk_index::FileKey,
    load::CHUNKS_PER_SEGMENT,
    memory::{Chunk, ChunkKey, Provenance},
    metrics::METRICS,
    segment_file::{StoredSegment, Trailer},
};

pub(super) struct OpenFile {
    file: File,
    /// Set for a bulk segment.
    trailer: OnceLock<Trailer>,
}

impl DiskTier {
    /// Reads chunk `index` of `segment` from the page cache, and never waits for the disk. After
    /// `None`, [`Self::read_chunks`] determines whether it is absent, damaged or merely not resident.
    pub fn read_resident_chunk(&self, segment: Segment, index: usize) -> Option<Arc<Chunk>> {
        let file_key = FileKey::from_segment(&segment);
        let (data, proof) = self
            .read_chunk(segment, file_key, index, Provenance::PageCache)
            .ok()?;
        let key = ChunkKey::new(
            segment.into(),
            segment.range().start + index as u64 * CHUNK_SIZE,
        );
        Some(Chunk::new(
            key,
            data,
            proof,
            file_key,
            Provenance::PageCache,
        ))
    }

    /// Publishes the chunks of `load` whose bits are set in `chunk_mask`. Returns false on a miss.
    pub async fn read_chunks(self: &Arc<Self>, load: &Arc<Load>, chunk_mask: u8) -> bool {
        if !load.layout().unit.is_bulk() {
            self.packs_indexed.wait().await;
        }
        if !self.may_contain(&load.file_key) {
            return false;
        }
        let _permit = self.read_permits.acquire().await;
        let (disk, load) = (self.clone(), load.clone());
        let read = move || {
            let (segment, key) = (load.segment(), load.file_key);
            let mut indexes =
                (0..CHUNKS_PER_SEGMENT as usize).filter(|index| chunk_mask & (1 << index) != 0);
            let result = indexes.try_for_each(|index| {
                let (data, proof) = disk.read_chunk(segment, key, index, Provenance::Disk)?;
                let start = segment.range().start + index as u64 * CHUNK_SIZE;
                load.publish_chunk(start, data, &proof, Provenance::Disk);
                Ok(())
            });
            result
                .map_err(|error| disk.handle_read_error(&segment, key, &error))
                .is_ok()
        };
        tokio::task::spawn_blocking(read).await.unwrap_or(false)
    }

    /// After [`Self::stop_writing`], another process adds files.
    fn may_contain(&self, key: &FileKey) -> bool {
        !self.is_index_complete.load(Relaxed)
            || self.is_read_only.load(Relaxed)
            || self.contains(key)
    }

    fn handle_read_error(&self, segment: &Segment, key: FileKey, error: &io::Error) {
        // The other process may still be writing the file.
        if self.is_read_only.load(Relaxed) {
            return;
        }
        // The refill must be appended anew, whatever has become of the pack.
        self.packs.erase_record(key.segment_id);
        if error.kind() != ErrorKind::NotFound {
            tracing::warn!(blob = %segment.blob.hash, index = segment.index, %error, "discarding a cached segment");
            METRICS.corrupt_segments.inc();
            self.discard_file(key);
        }
    }

    /// With [`Provenance::PageCache`] it fails instead of waiting.
    fn read_chunk(
        &self,
        segment: Segment,
        segment_key: FileKey,
        index: usize,
        provenance: Provenance,
    ) -> io::Result<(Vec<u8>, Arc<Proof>)> {
        let (may_wait, is_bulk) = (
            provenance == Provenance::Disk,
            FillUnit::from(segment).is_bulk(),
        );
        let (key, offset) = match self.packs.find_record(segment_key.segment_id) {
            Some((pack_id, offset)) if !is_bulk => (FileKey::from_pack(pack_id), offset),
            _ => (segment_key, 0),
        };
        let lock = self.get_deletion_lock(&key);
        let _guard = if may_wait {
            lock.read()
        } else {
            lock.try_read().ok_or(ErrorKind::WouldBlock)?
        };
        let open_file = match self.open_files.get(&key) {
            Some(open_file) => open_file,
            None if !self.may_contain(&segment_key) => return Err(ErrorKind::NotFound.into()),
            None => {
                let open_file = Arc::new(OpenFile {
                    file: self.open_file(&key, may_wait)?,
                    trailer: OnceLock::new(),
                });
                // The other process deletes files without closing them here.
                if !self.is_read_only.load(Relaxed) {
                    self.open_files.insert(key, open_file.clone());
                }
                open_file
            }
        };
        let stored = StoredSegment {
            segment,
            file: &open_file.file,
            offset,
            read_flags: if may_wait { 0 } else { libc::RWF_NOWAIT },
        };
        if !is_bulk {
            return stored.read_only_chunk();
        }
        let trailer = match open_file.trailer.get() {
            Some(trailer) => trailer,
            None => {
                let trailer = stored.read_trailer()?;
                open_file.trailer.get_or_init(|| trailer)
            }
        };
        if trailer.segment != segment {
            return Err(io::Error::other(
                "the file holds another segment with the same ID",
            ));
        }
        Ok((stored.read_chunk(trailer, index)?, trailer.proof.clone()))
    }

    /// Failing to open, as for lack of descriptors, says nothing about the content.
    fn open_file(&self, key: &FileKey, may_wait: bool) -> Result<File, ErrorKind> {
        // An update of the access time would make a later read wait for the file system's journal.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
        let resolve_flags = if may_wait {
            ResolveFlags::empty()
        } else {
            ResolveFlags::CACHED
        };
        let descriptor = openat2(CWD, self.get_path(key), flags, Mode::empty(), resolve_flags);
        // Only a file's owner may use O_NOATIME.
        let file = match descriptor {
            Err(_) if may_wait => File::open(self.get_path(key)).ok(),
            descriptor => descriptor.ok().map(File::from),
        };
        file.ok_or(ErrorKind::NotFound)
    }
}
