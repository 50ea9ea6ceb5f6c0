//! Carries the pins of responses in progress to the process that replaces this one.
//!
//! Edges fill those responses from the successor, and may still do so after this process has sent its
//! last tag and exited. So the pins last for `drain_timeout`. That of a blob that is taken down lasts
//! only while a replaced process runs, which it shows by a shared lock on the file.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use splitkey_catalog::CatalogState;
use splitkey_store::{BlobPin, BlobRef, BlobStore};
use tokio::sync::watch;

const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub struct SavedPins {
    store: BlobStore,
    path: PathBuf,
    drain_timeout: Duration,
    /// Locked from the handover until this process exits.
    written_file: OnceLock<File>,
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
            written_file: OnceLock::new(),
            pins: Mutex::new(pins.collect()),
            store,
            path,
            drain_timeout,
        })
    }

    /// Never returns.
    pub async fn expire_pins(self: Arc<Self>, states: watch::Receiver<Arc<CatalogState>>) {
        loop {
            tokio::time::sleep(EXPIRY_CHECK_INTERVAL).await;
            if self.pins.lock().is_empty() {
                continue;
            }
            let path = self.path.clone();
            let is_locked = move || File::open(path).is_ok_and(|file| file.try_lock().is_err());
            let has_predecessor = tokio::task::spawn_blocking(is_locked).await.unwrap_or(true);
            let (state, now) = (states.borrow().clone(), SystemTime::now());
            self.pins.lock().retain(|blob, (_, expiry)| {
                now < *expiry && (has_predecessor || !state.get_takedowns().contains(blob))
            });
        }
    }

    pub fn add_pins(&self, blobs: Vec<BlobRef>) {
        let expiry = SystemTime::now() + self.drain_timeout;
        let pins = (blobs.into_iter()).map(|blob| (blob, (self.store.pin(blob), expiry)));
        self.pins.lock().extend(pins);
    }

    pub fn list_blobs(&self) -> HashSet<BlobRef> {
        self.pins.lock().keys().copied().collect()
    }

    /// Adds the blobs that anything else has pinned, so a restored pin does not extend itself.
    pub fn add_current_pins(&self) {
        let (mut pins, expiry) = (self.pins.lock(), SystemTime::now() + self.drain_timeout);
        for (blob, pin_count) in self.store.list_pins() {
            if pin_count > usize::from(pins.contains_key(&blob)) {
                pins.insert(blob, (self.store.pin(blob), expiry));
            }
        }
    }

    /// The successor reads the file at once, so it is not synced.
    pub fn write_file(&self) -> io::Result<()> {
        self.add_current_pins();
        let entries = Vec::from_iter(
            self.pins
                .lock()
                .iter()
                .map(|(blob, (_, expiry))| (*blob, *expiry)),
        );
        let mut file = File::create(&self.path)?;
        file.set_permissions(Permissions::from_mode(0o600))?;
        file.write_all(&postcard::to_vec(&entries).expect("pins have a postcard encoding"))?;
        self.written_file.get_or_init(|| file).lock_shared()
    }
}

fn read_entries(path: &Path) -> io::Result<Vec<(BlobRef, SystemTime)>> {
    postcard::from_bytes_exact(&fs::read(path)?)
        .map_err(|error| io::Error::other(format!("malformed content: {error:?}")))
}
