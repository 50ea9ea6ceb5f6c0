//! Takes each of several disks out of use while it fails or hangs, and back in when it works.
//!
//! Only a disk's own thread touches it, so that thread may hang. A task watches it from outside.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::{
        Arc,
        atomic::Ordering::{Relaxed, SeqCst},
    },
    thread::sleep,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::{
    fs::{OFlags, fcntl_setfl},
    io::Errno,
};

use super::{
    disk::{DiskSettings, DiskTier},
    disk_set::DiskSlot,
};

const PROBE_FILE: &str = "probe";
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const REOPEN_DELAY: Duration = Duration::from_secs(2);
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// A disk is suspended once no probe, read or write has ended for this many watch intervals. So a
/// disk that is merely busy stays in use, and so do the disks of a process that was paused.
const MAX_IDLE_INTERVAL_COUNT: u32 = 16;

/// Changes when a file system is mounted or unmounted, or the directory is replaced.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct DirectoryId {
    device: u64,
    inode: u64,
}

struct Monitor {
    slot: Arc<DiskSlot>,
    /// Whether this is the cache in the data directory.
    may_create_directory: bool,
    settings: DiskSettings,
    /// Of all disks, so that two paths to one directory do not both open it.
    open_directories: Arc<Mutex<HashSet<DirectoryId>>>,
}

pub(super) fn start_monitors(slots: &[Arc<DiskSlot>], settings: &DiskSettings) -> io::Result<()> {
    let open_directories = Arc::default();
    for (index, slot) in slots.iter().enumerate() {
        let monitor = Monitor {
            slot: slot.clone(),
            may_create_directory: index == 0,
            settings: settings.clone(),
            open_directories: Arc::clone(&open_directories),
        };
        std::thread::Builder::new()
            .name("cache-monitor".into())
            .spawn(move || monitor.run())?;
        settings.runtime.spawn(watch_progress(slot.clone()));
    }
    Ok(())
}

impl Monitor {
    fn run(self) {
        let directory = self.slot.config.directory.display();
        let mut last_error = String::new();
        while !self.slot.is_released.load(SeqCst) {
            let Err(error) = self.use_disk(&mut last_error) else {
                return;
            };
            if last_error != error.to_string() {
                tracing::error!(%directory, %error, "carrying on without a cache disk");
                last_error = error.to_string();
            }
            if let Some(tier) = self.slot.tier.swap(None) {
                close_tier(tier);
            }
            sleep(REOPEN_DELAY);
        }
    }

    /// Opens the disk and probes it, until it fails or is released.
    fn use_disk(&self, last_error: &mut String) -> io::Result<()> {
        let directory = &self.slot.config.directory;
        if self.may_create_directory {
            fs::create_dir_all(directory)?;
        }
        let id = identify_directory(directory)?;
        write_probe(directory)?;
        if !self.open_directories.lock().insert(id) {
            return Err(io::Error::other("another disk has the same directory"));
        }
        let (size, settings) = (self.slot.config.size, self.settings.clone());
        let result = DiskTier::open(directory.clone(), size, false, settings).and_then(|tier| {
            tracing::info!(directory = %directory.display(), "opened a cache disk");
            last_error.clear();
            self.slot.tier.store(Some(tier.clone()));
            while !self.slot.is_released.load(SeqCst) {
                if identify_directory(directory)? != id {
                    return Err(io::Error::other("the directory was unmounted or replaced"));
                }
                write_probe(directory)?;
                tier.operation_count.fetch_add(1, Relaxed);
                sleep(PROBE_INTERVAL);
            }
            // The release may have preceded the opening.
            tier.stop_writing();
            Ok(())
        });
        self.open_directories.lock().remove(&id);
        result
    }
}

/// Returns when no other thread uses `tier`. So a directory never has two writers in one process, a
/// disk that hangs again and again takes no more threads, and no network thread closes its files.
fn close_tier(tier: Arc<DiskTier>) {
    tier.stop_writing();
    while Arc::strong_count(&tier) > 1 {
        tier.abandon_writes();
        sleep(WATCH_INTERVAL);
    }
}

fn identify_directory(directory: &Path) -> io::Result<DirectoryId> {
    let metadata = fs::metadata(directory)?;
    Ok(DirectoryId {
        device: metadata.dev(),
        inode: metadata.ino(),
    })
}

/// Writes one block, past the page cache where that is possible. A lack of space, descriptors or memory
/// says nothing about the disk.
fn write_probe(directory: &Path) -> io::Result<()> {
    #[repr(align(4096))]
    struct Block([u8; 4096]);
    let mut options = File::options();
    let file = (options.write(true).create(true)).open(directory.join(PROBE_FILE));
    let result = file.and_then(|file| {
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        file.write_all_at(&Block([0; 4096]).0, 0)
    });
    result.or_else(|error| match (error.kind(), Errno::from_io_error(&error)) {
        (ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::OutOfMemory, _)
        | (_, Some(Errno::MFILE | Errno::NFILE)) => Ok(()),
        _ => Err(error),
    })
}

async fn watch_progress(slot: Arc<DiskSlot>) {
    let directory = slot.config.directory.to_string_lossy();
    let gauge = slot.get_up_gauge();
    let (mut last_count, mut idle_interval_count) = (None, 0u32);
    while !slot.is_released.load(SeqCst) {
        tokio::time::sleep(WATCH_INTERVAL).await;
        let tier = slot.tier.load_full();
        let count = (tier.as_ref()).map(|tier| tier.operation_count.load(Relaxed));
        idle_interval_count = match std::mem::replace(&mut last_count, count) == count {
            true => idle_interval_count.saturating_add(1),
            false => 0,
        };
        let is_suspended = idle_interval_count >= MAX_IDLE_INTERVAL_COUNT && tier.is_some();
        if idle_interval_count == MAX_IDLE_INTERVAL_COUNT {
            tracing::warn!(%directory, "a cache disk is out of use until it answers");
        }
        if slot.is_suspended.swap(is_suspended, SeqCst) && !is_suspended && tier.is_some() {
            tracing::info!(%directory, "a cache disk answers again");
        }
        gauge.set((tier.is_some() && !is_suspended).into());
        if let Some(tier) = tier.filter(|_| is_suspended) {
            tier.abandon_writes();
        }
    }
}
