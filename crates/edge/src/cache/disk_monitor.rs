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
use splitkey_link::disk_space::DiskSpace;

use super::{
    disk::{DiskSettings, DiskTier},
    disk_set::DiskSlot,
};

const PROBE_FILE: &str = "probe";
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const REOPEN_DELAY: Duration = Duration::from_secs(2);
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// A disk is suspended once no probe, read or write has ended for this many watch intervals. So a
/// disk that is merely busy stays in use, and so do the disks of a process that was paused. One that
/// ends only reads for as long gets no new content.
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
                tier.write_count.fetch_add(1, Relaxed);
                let available_bytes =
                    DiskSpace::measure(directory).map(|space| space.available_bytes);
                let capacity =
                    (available_bytes.unwrap_or(u64::MAX)).saturating_add(tier.get_used_bytes());
                self.slot.capacity.store(capacity.min(size.0), Relaxed);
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

/// Counts the watch intervals in which a counter has not changed.
#[derive(Default)]
struct IdleTimer {
    last_count: Option<u64>,
    interval_count: u32,
}

impl IdleTimer {
    /// Returns whether `count` has been the same for [`MAX_IDLE_INTERVAL_COUNT`] intervals.
    fn record_count(&mut self, count: Option<u64>) -> bool {
        self.interval_count = match std::mem::replace(&mut self.last_count, count) == count {
            true => self.interval_count.saturating_add(1),
            false => 0,
        };
        self.interval_count >= MAX_IDLE_INTERVAL_COUNT
    }
}

async fn watch_progress(slot: Arc<DiskSlot>) {
    let directory = slot.config.directory.to_string_lossy();
    let gauge = slot.get_up_gauge();
    let (mut read_timer, mut write_timer) = (IdleTimer::default(), IdleTimer::default());
    let mut last_state = (false, false);
    while !slot.is_released.load(SeqCst) {
        tokio::time::sleep(WATCH_INTERVAL).await;
        let tier = slot.tier.load_full();
        let lacks_reads =
            read_timer.record_count(tier.as_ref().map(|tier| tier.read_count.load(Relaxed)));
        let lacks_writes =
            write_timer.record_count(tier.as_ref().map(|tier| tier.write_count.load(Relaxed)));
        let state = (lacks_writes, lacks_writes && lacks_reads);
        if std::mem::replace(&mut last_state, state) != state {
            match state {
                (_, true) => {
                    tracing::warn!(%directory, "a cache disk is out of use until it answers")
                }
                (true, _) => {
                    tracing::warn!(%directory, "a cache disk completes no write, and gets no new content")
                }
                _ if tier.is_some() => tracing::info!(%directory, "a cache disk answers again"),
                _ => {}
            }
        }
        (slot.is_suspended).store(lacks_writes && lacks_reads && tier.is_some(), SeqCst);
        slot.is_unwritable.store(lacks_writes, SeqCst);
        gauge.set((tier.is_some() && !lacks_writes).into());
        if let Some(tier) = tier.filter(|_| lacks_writes) {
            tier.abandon_writes();
        }
    }
}
