//! Carries the pins of responses in progress to the process that replaces this one.
//!
//! Edges fill those responses from the successor, and may still do so after this process has sent its
//! last tag and exited. So the pins last for `drain_timeout`. That of a blob that is taken down lasts
//! only while a replaced process may read it. That process locks the whole file while it can still start
//! responses, and then [each blob](PinLocks) of a running one.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use splitkey_catalog::CatalogState;
use splitkey_store::{BlobPin, BlobRef, BlobStore};
use tokio::sync::watch;

use crate::{pin_locks::PinLocks, relay::DRAIN_REQUEST_TIMEOUT};

const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The locks of a replaced process.
struct Handover {
    started_at: Instant,
    locked_file: File,
    pin_locks: PinLocks,
}

pub struct SavedPins {
    store: BlobStore,
    path: PathBuf,
    drain_timeout: Duration,
    /// The mutex also orders the writes to the file.
    handover: Mutex<Option<Handover>>,
    /// Each pin with its expiry.
    pins: Mutex<HashMap<BlobRef, (BlobPin, SystemTime)>>,
}

impl SavedPins {
    /// Restores the pins of earlier processes. Must be called before garbage collection starts.
    pub fn open(data_directory: &Path, store: BlobStore, drain_timeout: Duration) -> Arc<Self> {
        let path = data_directory.join("pins-1");
        let entries = read_entries(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!("cannot read {}: {error}", path.display());
            }
            Vec::new()
        });
        let pins = (entries.into_iter()).map(|(blob, expiry)| (blob, (store.pin(blob), expiry)));
        Arc::new(Self {
            handover: Mutex::default(),
            pins: Mutex::new(pins.collect()),
            store,
            path,
            drain_timeout,
        })
    }

    /// Never returns.
    pub async fn expire_pins(self: Arc<Self>, states: watch::Receiver<Arc<CatalogState>>) {
        loop {
            splitkey_link::wait_for_tick(EXPIRY_CHECK_INTERVAL).await;
            // The locks may be held during file operations.
            if self.pins.try_lock().is_some_and(|pins| pins.is_empty())
                && self
                    .handover
                    .try_lock()
                    .is_some_and(|handover| handover.is_none())
            {
                continue;
            }
            let (saved_pins, state) = (self.clone(), states.borrow().clone());
            let _ = tokio::task::spawn_blocking(move || {
                saved_pins.remove_expired_pins(&state);
                if let Err(error) = saved_pins.lock_current_pins() {
                    tracing::debug!(
                        "cannot lock the pins in {}: {error}",
                        saved_pins.path.display()
                    );
                }
            })
            .await;
        }
    }

    fn remove_expired_pins(&self, state: &CatalogState) {
        let mut unread_blobs = self.list_blobs();
        unread_blobs.retain(|blob| {
            let is_locked = || PinLocks::open(&self.path)?.is_locked_elsewhere(*blob);
            state.get_takedowns().contains(blob) && !is_locked().unwrap_or(false)
        });
        let now = SystemTime::now();
        (self.pins.lock())
            .retain(|blob, (_, expiry)| now < *expiry && !unread_blobs.contains(blob));
    }

    /// Narrows the lock of a replaced process to the blobs of its responses, once none can start.
    fn lock_current_pins(&self) -> io::Result<()> {
        if let Some(handover) = &mut *self.handover.lock()
            && handover.started_at.elapsed() > DRAIN_REQUEST_TIMEOUT
        {
            let blobs = self.list_current_pins(&self.pins.lock());
            handover.pin_locks.set_blobs(blobs)?;
            handover.locked_file.unlock()?;
        }
        Ok(())
    }

    /// Also appends the pins to the file in the background, so that they survive a crash of this process.
    pub fn add_pins(self: Arc<Self>, blobs: Vec<BlobRef>) {
        let expiry = SystemTime::now() + self.drain_timeout;
        let pins = (blobs.iter()).map(|&blob| (blob, (self.store.pin(blob), expiry)));
        self.pins.lock().extend(pins);
        tokio::task::spawn_blocking(move || {
            let _guard = self.handover.lock();
            let entries = Vec::from_iter(blobs.into_iter().map(|blob| (blob, expiry)));
            let file = (File::options().append(true).create(true).mode(0o600)).open(&self.path);
            if let Err(error) = file.and_then(|file| write_entries(&file, &entries)) {
                tracing::warn!("cannot append to {}: {error}", self.path.display());
            }
        });
    }

    pub fn list_blobs(&self) -> HashSet<BlobRef> {
        self.pins.lock().keys().copied().collect()
    }

    /// Lists the blobs that anything but `pins` has pinned, so a restored pin does not extend itself.
    fn list_current_pins(&self, pins: &HashMap<BlobRef, (BlobPin, SystemTime)>) -> Vec<BlobRef> {
        (self.store.list_pins().into_iter())
            .filter(|(blob, pin_count)| *pin_count > usize::from(pins.contains_key(blob)))
            .map(|(blob, _)| blob)
            .collect()
    }

    pub fn add_current_pins(&self) {
        let (mut pins, expiry) = (self.pins.lock(), SystemTime::now() + self.drain_timeout);
        for blob in self.list_current_pins(&pins) {
            pins.insert(blob, (self.store.pin(blob), expiry));
        }
    }

    /// The successor reads the file at once, so it is not synced.
    pub fn write_file(&self) -> io::Result<()> {
        let mut handover = self.handover.lock();
        self.add_current_pins();
        let entries = Vec::from_iter(
            self.pins
                .lock()
                .iter()
                .map(|(blob, (_, expiry))| (*blob, *expiry)),
        );
        let file = File::create(&self.path)?;
        file.set_permissions(Permissions::from_mode(0o600))?;
        write_entries(&file, &entries)?;
        file.lock_shared()?;
        *handover = Some(Handover {
            started_at: Instant::now(),
            locked_file: file,
            pin_locks: PinLocks::open(&self.path)?,
        });
        Ok(())
    }
}

fn write_entries(mut file: &File, entries: &[(BlobRef, SystemTime)]) -> io::Result<()> {
    file.write_all(&postcard::to_vec(entries).expect("pins have a postcard encoding"))
}

/// The file is a sequence of lists, of which a full disk may have truncated the last.
fn read_entries(path: &Path) -> io::Result<Vec<(BlobRef, SystemTime)>> {
    let content = fs::read(path)?;
    let (mut entries, mut remaining) = (Vec::new(), &content[..]);
    while let Ok((list, rest)) = postcard::take_from_bytes::<Vec<(BlobRef, SystemTime)>>(remaining)
    {
        entries.extend(list);
        remaining = rest;
    }
    if !remaining.is_empty() {
        tracing::warn!(
            "the last {} bytes of {} are malformed",
            remaining.len(),
            path.display()
        );
    }
    Ok(entries)
}
