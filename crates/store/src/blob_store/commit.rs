//! Stages new blobs and makes them durable.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::atomic::Ordering::SeqCst,
};

use rustix::{
    fs::{Mode, mkdirat},
    io::Errno,
};

use super::{BlobStore, FORMAT_NAME};
use crate::{
    BlobRef, BlobWriter, PartialBlob, StagedBlob,
    format_version::get_marker_path,
    ownership::ChangeGuard,
    pack::{PACK_DIRECTORY, StagedPack},
};

/// A larger batch syncs the whole file system once instead of each file.
const MAX_INDIVIDUAL_SYNCS: usize = 256;
/// Concurrent `fsync` calls share journal commits.
const SYNC_THREAD_COUNT: usize = 16;
/// Starting a thread costs more CPU time than an `fsync` (journal/publish-cost.md).
const MAX_SEQUENTIAL_SYNCS: usize = 4;

impl BlobStore {
    /// Starts writing `blob`: write its content, call [`BlobWriter::finish`], then [`Self::commit`].
    pub fn create_writer(&self, blob: BlobRef) -> io::Result<BlobWriter> {
        self.create_staged(|directory| BlobWriter::create(directory, blob))
    }

    /// Like [`Self::create_writer`], for segments in any order. `blob` must exceed [`GROUP_SIZE`].
    pub fn create_partial_blob(&self, blob: BlobRef) -> io::Result<PartialBlob> {
        self.create_staged(|directory| PartialBlob::create(directory, blob))
    }

    /// Calls `create` with the staging directory.
    pub(crate) fn create_staged<T>(
        &self,
        create: impl FnOnce(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let _guard = self.0.ownership.begin_change()?;
        self.restore_directory(&self.0.staging_directory)?;
        create(&self.0.staging_directory)
    }

    pub(crate) fn can_commit_packs(&self) -> bool {
        self.0.packs.is_writable()
    }

    /// Durably creates the store's subdirectory `path` if it has vanished.
    fn restore_directory(&self, path: &Path) -> io::Result<()> {
        if path.try_exists()? {
            return Ok(());
        }
        // After a lazy unmount, `path` leads to the mount point's own file system.
        let name = path.file_name().unwrap_or_default();
        match mkdirat(&self.0.directory_file, name, Mode::from_raw_mode(0o777)) {
            Ok(()) | Err(Errno::EXIST) => self.0.directory_file.sync_all(),
            Err(error) => Err(error.into()),
        }
    }

    /// Makes `batch` durable and readable, replacing existing copies. After a failure or a power
    /// loss, each blob is either complete or absent.
    pub fn commit(&self, batch: Vec<StagedBlob>) -> io::Result<()> {
        if batch.len() <= MAX_INDIVIDUAL_SYNCS || !self.try_sync_file_system() {
            sync_paths(&batch.iter().map(|staged| &staged.path).collect::<Vec<_>>())?;
        }
        let guard = self.0.ownership.begin_change()?;
        let (mut blobs, mut result) = (Vec::new(), Ok(()));
        for staged in batch {
            result = result.and(self.link_file(staged).map(|blob| blobs.push(blob)));
        }
        let prefixes: BTreeSet<_> = blobs.iter().map(|blob| blob.hash.0[0]).collect();
        sync_paths(
            &prefixes
                .into_iter()
                .map(|prefix| self.get_shard_directory(prefix))
                .collect::<Vec<_>>(),
        )?;
        if (blobs.iter()).any(|blob| self.0.packs.find_blob(*blob).is_some()) {
            self.0.packs.remove_replaced_blobs(&blobs)?;
        }
        self.mark_reliable(&blobs, &guard);
        result
    }

    fn link_file(&self, StagedBlob { blob, path }: StagedBlob) -> io::Result<BlobRef> {
        if !self.contains(blob) {
            self.0.unsynced.write().insert(blob);
        }
        // A rename between directories locks the whole file system, so it is used only to
        // replace a file (journal/publish-speed.md).
        if fs::hard_link(&path, self.get_path(blob)).is_err() {
            self.restore_directory(&self.get_shard_directory(blob.hash.0[0]))?;
            path.persist(self.get_path(blob))?;
        }
        self.0.open_files.remove(&blob);
        Ok(blob)
    }

    pub(crate) fn commit_pack(&self, pack: StagedPack) -> io::Result<()> {
        let guard = self.0.ownership.begin_change()?;
        let _format_guard = self.0.format_lock.lock();
        self.restore_directory(&self.0.directory.join(PACK_DIRECTORY))?;
        let [old_marker, new_marker] =
            [1, 2].map(|version| get_marker_path(&self.0.directory, FORMAT_NAME, version));
        if old_marker.exists() {
            fs::rename(old_marker, new_marker)?;
            self.0.directory_file.sync_all()?;
        }
        let blobs = pack.list_blobs();
        self.0.packs.commit_pack(pack)?;
        self.mark_reliable(&blobs, &guard);
        Ok(())
    }

    fn mark_reliable(&self, blobs: &[BlobRef], guard: &ChangeGuard) {
        for blob in blobs {
            self.0.unsynced.write().remove(blob);
            self.0.corrupt.remove(*blob, guard);
        }
        self.0.commit_count.fetch_add(1, SeqCst);
    }

    /// Returns a number that increases after blobs have been added. Does not block.
    pub fn get_commit_count(&self) -> u64 {
        self.0.commit_count.load(SeqCst)
    }

    /// Writes and commits one blob.
    pub fn insert(&self, content: &[u8]) -> io::Result<BlobRef> {
        let blob = BlobRef::from_content(content);
        let mut writer = self.create_writer(blob)?;
        writer.write_all(content)?;
        self.commit(vec![writer.finish()?])?;
        Ok(blob)
    }

    /// `syncfs` reports a write error once, to a caller that may not be the writer. After one
    /// failure its success proves nothing, so it is not used again.
    fn try_sync_file_system(&self) -> bool {
        let mut has_failed = self.0.has_syncfs_failed.lock();
        *has_failed = *has_failed || rustix::fs::syncfs(&self.0.directory_file).is_err();
        !*has_failed
    }
}

pub(super) fn sync_paths<P: AsRef<Path> + Sync>(paths: &[P]) -> io::Result<()> {
    let sync_chunk = |paths: &[P]| (paths.iter()).try_for_each(|path| File::open(path)?.sync_all());
    if paths.len() <= MAX_SEQUENTIAL_SYNCS {
        return sync_chunk(paths);
    }
    std::thread::scope(|scope| {
        let threads: Vec<_> = paths
            .chunks(paths.len().div_ceil(SYNC_THREAD_COUNT))
            .map(|paths| std::thread::Builder::new().spawn_scoped(scope, move || sync_chunk(paths)))
            .collect::<io::Result<_>>()?;
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("fsync does not panic"))
    })
}
