//! An origin's durable set of blobs.

mod commit;
mod damage;
mod health;
mod pins;
mod presence;
mod read;
mod remote;
mod removal;

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, atomic::AtomicU64},
};

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashSet;
use rustix::{
    fs::{StatVfsMountFlags, fstatvfs},
    io::Errno,
};
use tokio::sync::{Notify, broadcast};

use self::commit::sync_paths;
pub(crate) use self::read::READ_SIZE;
pub use self::{
    presence::StoreSection,
    read::{ProofCache, ReadError},
};
use crate::{
    BlobRef, RemoteReader,
    blob_file::BlobFile,
    check_format_version,
    corruption::{CorruptBlobs, is_damage},
    damaged_directory::has_damaged_inode,
    format_version::get_marker_path,
    layout::{create_directory_if_writable, format_relative_path, ignore_not_found, is_read_only},
    ownership::Ownership,
    pack::{PACK_DIRECTORY, Packs},
    pin::PinTable,
};

/// Version 2 has packs. A store has version 1, which earlier releases open, until its first pack.
const FORMAT_NAME: &str = "splitkey-blob-store";
const MAX_OPEN_FILES: usize = 512;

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
    remote: OnceLock<RemoteReader>,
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
            remote: OnceLock::new(),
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
        match sync_paths(&directories) {
            // An image such as SquashFS or ISO 9660 has no `fsync`.
            Err(error)
                if Errno::from_io_error(&error) == Some(Errno::INVAL)
                    && (fstatvfs(&store.0.directory_file)?.f_flag)
                        .contains(StatVfsMountFlags::RDONLY) => {}
            result => result?,
        }
        Ok(store)
    }

    /// Waits for the changes in progress, refuses all later ones, and lets another process open the
    /// store. That process removes no blob before [`Self::release_removal_lock`] or the end of this
    /// one, because it does not know this one's pins.
    pub fn hand_over(&self) -> io::Result<()> {
        self.get_segment_cache()
            .inspect(|cache| cache.stop_writing());
        self.0.ownership.hand_over()
    }

    /// Lets the successor remove blobs. It must have opened the store and taken over the pins.
    pub fn release_removal_lock(&self) -> io::Result<()> {
        self.0.ownership.release_removal_lock()
    }

    /// Fails after [`Self::hand_over`].
    pub fn check_ownership(&self) -> io::Result<()> {
        self.0.ownership.begin_change().map(drop)
    }

    pub fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    /// Returns the path of the blob's file, which starts with its content. A packed blob has none.
    pub fn get_path(&self, blob: BlobRef) -> PathBuf {
        self.0.directory.join(format_relative_path(blob))
    }

    fn get_shard_directory(&self, prefix: u8) -> PathBuf {
        self.0.directory.join(format!("{prefix:02x}"))
    }
}
