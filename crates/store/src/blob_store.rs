//! An origin's durable set of blobs.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Instant,
};

use bytes::Bytes;
use futures::Stream;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashSet;
use rustix::{
    fs::{AtFlags, Mode, OFlags, mkdirat, statat},
    io::Errno,
};
use tokio::sync::{Notify, broadcast};

use crate::{
    BlobPin, BlobRef, BlobWriter, GROUP_SIZE, PartialBlob, Proof, SavedLease, Segment, StagedBlob,
    align_to_groups,
    blob_file::{BlobFile, get_file_size},
    check_format_version,
    corruption::{CorruptBlobs, is_damage},
    damaged_directory::has_damaged_inode,
    encoder::Encoder,
    format_version::get_marker_path,
    io_mode::IoMode,
    ownership::{ChangeGuard, Ownership},
    pack::{PACK_DIRECTORY, Packs, StagedPack},
    pin::PinTable,
    stream::list_parts,
};

/// Version 2 has packs. A store has version 1, which earlier releases open, until its first pack.
const FORMAT_NAME: &str = "splitkey-blob-store";
const MAX_OPEN_FILES: usize = 512;
/// A larger batch syncs the whole file system once instead of each file.
const MAX_INDIVIDUAL_SYNCS: usize = 256;
/// Concurrent `fsync` calls share journal commits.
const SYNC_THREAD_COUNT: usize = 16;
pub(crate) const READ_SIZE: u64 = 4 * GROUP_SIZE;

/// Failure of a verified read.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("blob {} is missing", .0.hash)]
    Missing(BlobRef),
    #[error("blob {} is corrupt", .0.hash)]
    Corrupt(BlobRef),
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

/// Blobs in one directory, in a file each or in packs. Methods block unless they say otherwise.
#[derive(Clone)]
pub struct BlobStore(Arc<StoreState>);

struct StoreState {
    directory: PathBuf,
    staging_directory: PathBuf,
    /// `syncfs` on it reports write errors since it was opened.
    directory_file: File,
    has_syncfs_failed: Mutex<bool>,
    ownership: Ownership,
    /// Held while the format marker changes.
    format_lock: Mutex<()>,
    packs: Packs,
    pins: PinTable,
    lease_save_signal: OnceLock<Arc<Notify>>,
    open_files: quick_cache::sync::Cache<BlobRef, Arc<BlobFile>>,
    commit_count: AtomicU64,
    corrupt: CorruptBlobs,
    /// Blobs that have a file which is not yet durable.
    unsynced: RwLock<FxHashSet<BlobRef>>,
    damage_reports: Mutex<FxHashSet<BlobRef>>,
    damage_sender: broadcast::Sender<BlobRef>,
    loss_sender: broadcast::Sender<BlobRef>,
}

impl BlobStore {
    /// Opens or creates the store and deletes unfinished writes. Reads the table of every pack.
    pub fn open(directory: impl AsRef<Path>) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        let marker_path = get_marker_path(&directory, FORMAT_NAME, 2);
        let has_packs = marker_path.exists() || has_damaged_inode(&marker_path);
        check_format_version(&directory, FORMAT_NAME, if has_packs { 2 } else { 1 })?;
        let directory_file = File::open(&directory)?;
        let ownership = Ownership::acquire(&directory)?;
        let pack_directory = directory.join(PACK_DIRECTORY);
        let staging_directories =
            ["staging", "staging.substitute"].map(|name| directory.join(name));
        // An entry with a damaged inode stays in a store that is a mount point.
        let staging_directory = staging_directories
            .iter()
            .find(|path| !has_damaged_inode(path))
            .cloned()
            .ok_or(Errno::BADMSG)?;
        let store = Self(Arc::new(StoreState {
            staging_directory: staging_directory.clone(),
            ownership,
            format_lock: Mutex::default(),
            corrupt: CorruptBlobs::open(&directory)?,
            packs: Packs::open(pack_directory.clone())?,
            directory,
            directory_file,
            has_syncfs_failed: Mutex::new(false),
            pins: PinTable::new(),
            lease_save_signal: OnceLock::new(),
            open_files: quick_cache::sync::Cache::new(MAX_OPEN_FILES),
            commit_count: AtomicU64::new(0),
            unsynced: RwLock::default(),
            damage_reports: Mutex::default(),
            damage_sender: broadcast::Sender::new(1024),
            loss_sender: broadcast::Sender::new(1024),
        }));
        // The directory itself stays, because a full disk could not create it again.
        for entry in staging_directories.iter().flat_map(fs::read_dir).flatten() {
            // After a handover, the previous process may remove its own files first.
            match ignore_not_found(fs::remove_file(entry?.path())) {
                Err(error) if is_read_only(&error) || is_damage(&error) => {}
                result => result?,
            }
        }
        let mut directories: Vec<_> = (0..=u8::MAX)
            .map(|prefix| store.get_shard_directory(prefix))
            .chain([pack_directory])
            // The blobs of a damaged directory count as missing.
            .filter(|path| !fs::metadata(path).is_err_and(|error| is_damage(&error)))
            .collect();
        directories.extend([staging_directory, store.0.directory.clone()]);
        (directories.iter()).try_for_each(|path| create_directory_if_writable(path).map(drop))?;
        directories.retain(|path| !matches!(path.try_exists(), Ok(false)));
        // The previous process may have died between a rename and the sync of its directory.
        sync_paths(&directories)?;
        Ok(store)
    }

    /// Starts writing `blob`: write its content, call [`BlobWriter::finish`], then [`Self::commit`].
    pub fn create_writer(&self, blob: BlobRef) -> io::Result<BlobWriter> {
        self.create_staged(|directory| BlobWriter::create(directory, blob))
    }

    /// Like [`Self::create_writer`], for segments in any order. `blob` must exceed [`GROUP_SIZE`].
    pub fn create_partial_blob(&self, blob: BlobRef) -> io::Result<PartialBlob> {
        self.create_staged(|directory| PartialBlob::create(directory, blob))
    }

    /// Writes and syncs a temporary file of one byte. On a read-only file system, which is what
    /// ext4 becomes when its device fails, it reads a stored file instead.
    pub fn probe_disk(&self) -> io::Result<()> {
        let mut file = match self.create_staged(|directory| tempfile::tempfile_in(directory)) {
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                return self.read_uncached_block();
            }
            result => result?,
        };
        file.write_all(&[0])?;
        file.sync_data()
    }

    /// Reads the first block of one blob file or pack, if any exists, with `O_DIRECT`.
    fn read_uncached_block(&self) -> io::Result<()> {
        #[repr(align(4096))]
        struct AlignedBlock([u8; 4096]);

        let shards = (0..=u8::MAX).map(|prefix| self.get_shard_directory(prefix));
        for directory in shards.chain([self.0.directory.join(PACK_DIRECTORY)]) {
            let entry = match fs::read_dir(directory) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                entries => entries?.next(),
            };
            if let Some(entry) = entry {
                let flags = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
                let file = rustix::fs::open(entry?.path(), flags, Mode::empty())?;
                rustix::io::read(file, &mut AlignedBlock([0; 4096]).0)?;
                break;
            }
        }
        Ok(())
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

    fn is_reliable(&self, blob: BlobRef) -> bool {
        !self.0.corrupt.contains(blob) && !self.0.unsynced.read().contains(&blob)
    }

    /// Writes and commits one blob.
    pub fn insert(&self, content: &[u8]) -> io::Result<BlobRef> {
        let blob = BlobRef::from_content(content);
        let mut writer = self.create_writer(blob)?;
        writer.write_all(content)?;
        self.commit(vec![writer.finish()?])?;
        Ok(blob)
    }

    /// Tells, with at most one `stat`, whether `blob` is durable, of full length and not known to be corrupt.
    pub fn contains(&self, blob: BlobRef) -> bool {
        let has_full_length = match self.0.packs.find_blob(blob) {
            Some(location) => (self.read_size(&location.format_pack_path()))
                .is_ok_and(|size| size >= location.get_offset() + get_file_size(blob)),
            None => self.read_file_size(blob) == Ok(get_file_size(blob)),
        };
        has_full_length && self.is_reliable(blob)
    }

    /// Tells whether `blob` is stored, even if it is corrupt.
    pub fn has_copy(&self, blob: BlobRef) -> bool {
        self.0.packs.find_blob(blob).is_some() || self.read_file_size(blob) != Err(Errno::NOENT)
    }

    fn read_file_size(&self, blob: BlobRef) -> Result<u64, Errno> {
        self.read_size(&format_relative_path(blob))
    }

    /// `path` is relative to the store's directory.
    fn read_size(&self, path: &str) -> Result<u64, Errno> {
        Ok(statat(&self.0.directory_file, path, AtFlags::empty())?.st_size as u64)
    }

    /// Returns true if [`Self::contains`] would, and the kernel's caches show it. Does not wait for the
    /// disk.
    pub fn is_known_present(&self, blob: BlobRef) -> bool {
        let has_file = || {
            (IoMode::Nonblocking.open_file(&self.0.directory_file, &format_relative_path(blob)))
                .and_then(|file| file.metadata())
                .is_ok_and(|metadata| metadata.len() == get_file_size(blob))
        };
        (self.0.packs.find_blob(blob).is_some() || has_file()) && self.is_reliable(blob)
    }

    /// Lists every copy of a blob, corrupt ones included, one directory or pack at a time.
    pub fn list(&self) -> impl Iterator<Item = io::Result<BlobRef>> {
        self.list_files().chain(self.0.packs.list_blobs())
    }

    /// Lists the blobs for which [`Self::contains`] holds, with one `stat` for each pack.
    pub fn list_intact(&self) -> impl Iterator<Item = io::Result<BlobRef>> {
        let files =
            (self.list_files()).filter(|blob| !matches!(blob, Ok(blob) if !self.contains(*blob)));
        let packed = (self.0.packs.list_blobs())
            .filter(|blob| !matches!(blob, Ok(blob) if !self.is_reliable(*blob)));
        files.chain(packed)
    }

    fn list_files(&self) -> impl Iterator<Item = io::Result<BlobRef>> {
        (0..=u8::MAX).flat_map(
            |prefix| match list_directory(&self.get_shard_directory(prefix)) {
                Ok(blobs) => blobs.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            },
        )
    }

    /// Protects `blob` from removal, whether or not it is present. Makes no system call.
    pub fn pin(&self, blob: BlobRef) -> BlobPin {
        self.0.pins.pin(blob)
    }

    /// Pins `blob` for a few minutes. Does not block.
    pub fn grant_lease(&self, blob: BlobRef) {
        self.0
            .pins
            .lock_leases(blob)
            .grant_lease(blob, Instant::now());
    }

    /// Makes [`Self::prepare_lease`] ask for saves through `signal`.
    pub fn require_saved_leases(&self, signal: Arc<Notify>) {
        let _ = self.0.lease_save_signal.set(signal);
    }

    /// After [`Self::require_saved_leases`], grants a lease on `blob` and returns false until
    /// [`Self::mark_lease_saved`]. Does not block.
    pub fn prepare_lease(&self, blob: BlobRef) -> bool {
        let Some(signal) = self.0.lease_save_signal.get() else {
            return true;
        };
        self.grant_lease(blob);
        let is_saved = (self.0.pins.lock_leases(blob)).is_saved(blob, Instant::now());
        if !is_saved {
            signal.notify_one();
        }
        is_saved
    }

    pub fn mark_lease_saved(&self, blob: BlobRef) {
        self.0.pins.lock_leases(blob).mark_saved(blob);
    }

    /// Extends a current lease, up to a limit, and returns whether it did. Does not block.
    pub fn renew_lease(&self, blob: BlobRef) -> bool {
        self.0
            .pins
            .lock_leases(blob)
            .renew_lease(blob, Instant::now())
    }

    /// Ends the lease on `blob` if it can no longer be renewed. Does not block.
    pub fn end_unrenewable_lease(&self, blob: BlobRef) {
        (self.0.pins.lock_leases(blob)).end_unrenewable_lease(blob, Instant::now());
    }

    pub fn list_leases(&self) -> Vec<SavedLease> {
        self.0.pins.list_leases()
    }

    /// Takes over a lease that [`Self::list_leases`] returned in an earlier process.
    pub fn restore_lease(&self, lease: SavedLease) {
        (self.0.pins.lock_leases(lease.blob)).restore_lease(lease, Instant::now());
    }

    /// Returns each pinned blob with its number of pins.
    pub fn list_pins(&self) -> Vec<(BlobRef, usize)> {
        self.0.pins.list_pins()
    }

    pub fn is_pinned(&self, blob: BlobRef) -> bool {
        self.0.pins.is_pinned(blob)
    }

    /// Waits for the changes in progress, refuses all later ones, and lets another process open the
    /// store. That process removes no blob before [`Self::release_removal_lock`] or the end of this
    /// one, because it does not know this one's pins.
    pub fn hand_over(&self) -> io::Result<()> {
        self.0.ownership.hand_over()
    }

    /// Lets the successor remove blobs. It must have opened the store and taken over the pins.
    pub fn release_removal_lock(&self) -> io::Result<()> {
        self.0.ownership.release_removal_lock()
    }

    /// While the result is open, the removal lock survives the end of this process.
    pub fn duplicate_removal_lock(&self) -> io::Result<File> {
        self.0.ownership.duplicate_removal_lock()
    }

    /// Tells whether the store's directory has been deleted, moved or unmounted since it was opened.
    pub fn is_detached(&self) -> bool {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        match fs::metadata(&self.0.directory).map(get_identity) {
            Ok(found) => {
                (self.0.directory_file.metadata()).is_ok_and(|own| get_identity(own) != found)
            }
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }

    /// Fails after [`Self::hand_over`].
    pub fn check_ownership(&self) -> io::Result<()> {
        self.0.ownership.begin_change().map(drop)
    }

    /// Deletes `blob` and returns true, or returns false if it is pinned. The caller decides again
    /// later, because the blob may be published anew before its last pin is dropped.
    /// [`Self::erase_removed_blobs`] must follow a series of removals.
    pub fn remove(&self, blob: BlobRef) -> io::Result<bool> {
        let guard = self.0.ownership.begin_change()?;
        if self.is_pinned(blob) || self.0.ownership.has_earlier_reader(&guard)? {
            return Ok(false);
        }
        ignore_not_found(fs::remove_file(self.get_path(blob)))?;
        self.0.open_files.remove(&blob);
        self.0.packs.remove_blob(blob);
        self.0.corrupt.remove(blob, &guard);
        Ok(true)
    }

    /// Returns the packs whose table could not be read. Their blobs count as missing, and
    /// [`Self::remove`] does not reach them.
    pub fn list_unreadable_packs(&self) -> Vec<PathBuf> {
        self.0.packs.list_unreadable_packs()
    }

    /// Reads the unreadable packs and the corrupt blobs again, because a read error may be transient.
    /// Returns whether any of them has become readable.
    pub fn recheck_damage(&self) -> bool {
        let mut has_recovered = self
            .0
            .packs
            .reload_unreadable_packs(|blob| !self.contains(blob));
        // A reloaded pack may have content that was taken down while it was unreadable.
        self.0.commit_count.fetch_add(has_recovered.into(), SeqCst);
        for blob in self.0.corrupt.list_blobs() {
            has_recovered |= self.has_copy(blob) && self.verify_blob(blob).is_ok();
        }
        has_recovered
    }

    /// Has [`Self::erase_removed_blobs`] delete these results of [`Self::list_unreadable_packs`].
    pub fn remove_unreadable_packs(&self, paths: &[PathBuf]) {
        self.0.packs.remove_unreadable_packs(paths);
    }

    /// Erases the removed and replaced blobs in packs, and frees their space.
    pub fn erase_removed_blobs(&self) -> io::Result<()> {
        let (mut erasures, mut result) = (self.0.packs.erase_removed_blobs(), Ok(()));
        // An earlier process may still read a copy that this one has replaced.
        while let guard = self.0.ownership.begin_change()?
            && !self.0.ownership.has_earlier_reader(&guard)?
            && let Some(erasure) = erasures.next()
        {
            result = result.and(erasure);
        }
        result
    }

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
        self.read_file(blob, mode, |file| {
            if range == (0..blob.size) {
                return file.read_all(buffer, mode);
            }
            list_parts(blob, range.clone()).try_for_each(|part| {
                let target =
                    &mut buffer[(part.start - offset) as usize..(part.end - offset) as usize];
                let segment = Segment::from_offset(blob, part.start);
                let (_, proof) = match &mut proof_cache.0 {
                    Some(entry) if entry.0 == segment => entry,
                    entry => entry.insert((segment, file.read_proof(&segment.range(), mode)?)),
                };
                file.read_data(proof, part.start, target, mode)
            })
        })
    }

    /// Reads and verifies all of `blob`, including its stored tree nodes. After a success, `blob` no
    /// longer counts as corrupt.
    pub fn verify_blob(&self, blob: BlobRef) -> Result<(), ReadError> {
        self.0.open_files.remove(&blob);
        self.read_file(blob, IoMode::Blocking, |_| Ok(()))?;
        self.encode_range(blob, 0..blob.size)
            .try_for_each(|chunk| chunk.map(drop))?;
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
        self.stream_rotated_range(blob, range, 0)
    }

    /// Like [`Self::stream_range`]. If `first_offset` is past the start of `range`, it must start a group,
    /// and `range` must lie in one segment. The data before `first_offset` then comes last.
    pub fn stream_rotated_range(
        &self,
        blob: BlobRef,
        range: Range<u64>,
        first_offset: u64,
    ) -> impl Stream<Item = Result<Bytes, ReadError>> + Send + use<> {
        let encoder = Encoder::new(self.clone(), blob, range).rotate_to(first_offset);
        futures::stream::try_unfold(encoder, |mut encoder| async move {
            tokio::task::coop::consume_budget().await;
            if let Ok(chunk) = encoder.encode_next(IoMode::Nonblocking) {
                return Ok(chunk.map(|chunk| (chunk, encoder)));
            }
            tokio::task::spawn_blocking(move || {
                Ok((encoder.encode_next(IoMode::Blocking)?).map(|chunk| (chunk, encoder)))
            })
            .await
            .map_err(io::Error::from)?
        })
    }

    /// Subscribes to the blobs that reads find missing or corrupt. Every failed read reports again,
    /// so a receiver may ignore lag.
    pub fn subscribe_to_damage(&self) -> broadcast::Receiver<BlobRef> {
        self.0.damage_sender.subscribe()
    }

    /// Tells the subscribers that `blob` is needed and is missing or corrupt.
    pub fn report_damage(&self, blob: BlobRef) {
        self.0.damage_reports.lock().insert(blob);
        let _ = self.0.damage_sender.send(blob);
    }

    pub fn subscribe_to_losses(&self) -> broadcast::Receiver<BlobRef> {
        self.0.loss_sender.subscribe()
    }

    /// Tells the subscribers that `blob` is missing or corrupt, and that no other origin can supply it.
    pub fn report_loss(&self, blob: BlobRef) {
        let _ = self.0.loss_sender.send(blob);
    }

    /// Tells whether [`Self::take_damage_reports`] would return `blob`. Does not block.
    pub fn has_damage_report(&self, blob: BlobRef) -> bool {
        self.0.damage_reports.lock().contains(&blob)
    }

    /// Returns the blobs that were reported since the last call. Unlike a subscription, it omits none.
    pub fn take_damage_reports(&self) -> FxHashSet<BlobRef> {
        std::mem::take(&mut self.0.damage_reports.lock())
    }

    pub fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    /// Returns the path of the blob's file, which starts with its content. A packed blob has none.
    pub fn get_path(&self, blob: BlobRef) -> PathBuf {
        self.0.directory.join(format_relative_path(blob))
    }

    /// `syncfs` reports a write error once, to a caller that may not be the writer. After one
    /// failure its success proves nothing, so it is not used again.
    fn try_sync_file_system(&self) -> bool {
        let mut has_failed = self.0.has_syncfs_failed.lock();
        *has_failed = *has_failed || rustix::fs::syncfs(&self.0.directory_file).is_err();
        !*has_failed
    }

    fn get_shard_directory(&self, prefix: u8) -> PathBuf {
        self.0.directory.join(format!("{prefix:02x}"))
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
        if let Err(ReadError::Corrupt(_) | ReadError::Missing(_)) = result {
            self.report_damage(blob);
        }
        result
    }
}

fn format_relative_path(blob: BlobRef) -> String {
    format!("{:02x}/{}", blob.hash.0[0], format_file_name(blob))
}

pub(crate) fn format_file_name(blob: BlobRef) -> String {
    format!("{}-{}", blob.hash, blob.size)
}

/// Returns the blobs that have a file in `directory`, or none if it is missing or damaged.
pub(crate) fn list_directory(directory: &Path) -> io::Result<Vec<BlobRef>> {
    let read_names = || {
        let mut blobs = Vec::new();
        for entry in fs::read_dir(directory)? {
            blobs.extend(entry?.file_name().to_str().and_then(parse_file_name));
        }
        io::Result::Ok(blobs)
    };
    match read_names() {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => {
            Ok(Vec::new())
        }
        result => result,
    }
}

fn parse_file_name(name: &str) -> Option<BlobRef> {
    let (hash, size) = name.split_once('-')?;
    Some(BlobRef {
        hash: hash.parse().ok()?,
        size: size.parse().ok()?,
    })
}

fn sync_paths<P: AsRef<Path> + Sync>(paths: &[P]) -> io::Result<()> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = paths
            .chunks(paths.len().div_ceil(SYNC_THREAD_COUNT).max(1))
            .map(|paths| {
                let sync = move || {
                    paths
                        .iter()
                        .try_for_each(|path| File::open(path)?.sync_all())
                };
                std::thread::Builder::new().spawn_scoped(scope, sync)
            })
            .collect::<io::Result<_>>()?;
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("fsync does not panic"))
    })
}

/// A backup may be read-only.
fn is_read_only(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::PermissionDenied
    )
}

/// Returns false if `path` stays absent, as in a read-only copy without empty directories.
pub(crate) fn create_directory_if_writable(path: &Path) -> io::Result<bool> {
    match fs::create_dir_all(path) {
        Err(error) if is_read_only(&error) => Ok(false),
        result => result.map(|()| true),
    }
}

pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
