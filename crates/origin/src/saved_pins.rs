//! Carries the pins of responses in progress to the process that replaces this one.
//!
//! Edges fill those responses from the successor, and may still do so after this process has sent its
//! last tag and exited. So the pins last for `drain_timeout`.

use std::{
    collections::HashMap,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use splitkey_store::{BlobPin, BlobRef, BlobStore};

pub struct SavedPins {
    store: BlobStore,
    path: PathBuf,
    drain_timeout: Duration,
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
        let saved_pins = Arc::new(Self {
            pins: Mutex::new(pins.collect()),
            store,
            path,
            drain_timeout,
        });
        let expiring = saved_pins.clone();
        splitkey_link::spawn_supervised(async move {
            while let Some(expiry) = expiring.find_first_expiry() {
                tokio::time::sleep(expiry.duration_since(SystemTime::now()).unwrap_or_default())
                    .await;
                let now = SystemTime::now();
                expiring.pins.lock().retain(|_, (_, expiry)| now < *expiry);
            }
        });
        saved_pins
    }

    fn find_first_expiry(&self) -> Option<SystemTime> {
        self.pins.lock().values().map(|(_, expiry)| *expiry).min()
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
        fs::write(
            &self.path,
            postcard::to_vec(&entries).expect("pins have a postcard encoding"),
        )
    }
}

fn read_entries(path: &Path) -> io::Result<Vec<(BlobRef, SystemTime)>> {
    postcard::from_bytes_exact(&fs::read(path)?)
        .map_err(|error| io::Error::other(format!("malformed content: {error:?}")))
}
