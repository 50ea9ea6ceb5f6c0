//! Writes several blobs that are committed together.

use std::io::{self, Write};

use crate::{BlobRef, BlobStore, StagedBlob, blob_store::READ_SIZE, pack::PackWriter};

/// With fewer small blobs, a batch writes files: every start reads the table of every pack.
const MIN_PACK_LENGTH: u32 = 32;

/// Dropping it deletes what was written.
pub struct BatchWriter<'a> {
    store: &'a BlobStore,
    pack: Option<PackWriter>,
    files: Vec<StagedBlob>,
}

/// Tells whether a pack can hold `blob`.
pub fn is_small(blob: &BlobRef) -> bool {
    (1..=READ_SIZE).contains(&blob.size)
}

impl<'a> BatchWriter<'a> {
    /// `blobs` are the ones that the caller expects to write.
    pub fn create(store: &'a BlobStore, blobs: &[BlobRef]) -> io::Result<Self> {
        let small_count = blobs.iter().copied().filter(is_small).count() as u32;
        let pack = (small_count >= MIN_PACK_LENGTH && store.can_commit_packs())
            .then(|| store.create_staged(|directory| PackWriter::create(directory, small_count)));
        Ok(Self {
            store,
            pack: pack.transpose()?,
            files: Vec::new(),
        })
    }

    /// Fails with [`io::ErrorKind::InvalidData`] unless the content has the size and hash of `blob`.
    /// After an error, the earlier blobs can still be committed.
    pub fn write_blob(
        &mut self,
        blob: BlobRef,
        write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        match &mut self.pack {
            Some(pack) if is_small(&blob) && !pack.is_full() => {
                pack.write_blob(blob, write_content)
            }
            _ => {
                let mut writer = self.store.create_writer(blob)?;
                write_content(&mut writer)?;
                writer.finish().map(|staged| self.files.push(staged))
            }
        }
    }

    /// See [`BlobStore::commit`].
    pub fn commit(self) -> io::Result<()> {
        if let Some(pack) = self.pack {
            self.store.commit_pack(pack.finish()?)?;
        }
        self.store.commit(self.files)
    }
}
