//! Carries the pins of responses in progress to the process that replaces this one.
//!
//! Edges fill those responses from the successor, and may still do so after this process has sent its
//! last tag and exited. So the pins last for `drain_timeout`. That of a blob that is taken down lasts
//! only while a replaced process runs, which it shows by a shared lock on the file.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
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
    /// Has a shared lock from the handover until this process exits. The mutex orders the writes.
    written_file: Mutex<Option<File>>,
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
            written_file: Mutex::default(),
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

    /// Also appends the pins to the file in the background, so that they survive a crash of this process.
    pub fn add_pins(self: Arc<Self>, blobs: Vec<BlobRef>) {
        let expiry = SystemTime::now() + self.drain_timeout;
        let pins = (blobs.iter()).map(|&blob| (blob, (self.store.pin(blob), expiry)));
        self.pins.lock().extend(pins);
        tokio::task::spawn_blocking(move || {
            let _guard = self.written_file.lock();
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
        let mut written_file = self.written_file.lock();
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
        written_file.get_or_insert(file).lock_shared()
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
