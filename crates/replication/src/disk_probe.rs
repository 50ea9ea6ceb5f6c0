//! Fails requests and readiness while the disk completes no write, so that clients move to another
//! origin.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_store::BlobStore;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A probe is one small write, so a disk that is only busy with a large blob completes it sooner.
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub(super) struct DiskProbe {
    store: BlobStore,
    /// The start of the probe in progress.
    started_at: Arc<Mutex<Option<Instant>>>,
    /// The last probe's [`BlobStore::is_detached`].
    is_detached: Arc<AtomicBool>,
    /// The last probe failed with `EIO`.
    has_failed: Arc<AtomicBool>,
}

impl DiskProbe {
    pub fn new(store: BlobStore) -> Self {
        Self {
            store,
            started_at: Arc::default(),
            is_detached: Arc::default(),
            has_failed: Arc::default(),
        }
    }

    /// Fails while a probe has timed out, or found the store detached or failing.
    pub fn check_store(&self) -> io::Result<()> {
        if self.is_detached.load(Relaxed) {
            return Err(io::Error::other(format!(
                "{:?} has been deleted, moved or unmounted; restore it and restart this origin",
                self.store.get_directory()
            )));
        }
        if self.has_failed.load(Relaxed) {
            return Err(io::Error::other(format!(
                "a probe of {:?} has failed with an I/O error",
                self.store.get_directory()
            )));
        }
        self.check_progress()
    }

    /// Fails while a probe has timed out.
    fn check_progress(&self) -> io::Result<()> {
        match *self.started_at.lock() {
            Some(start) if start.elapsed() >= PROBE_TIMEOUT => Err(io::Error::new(
                io::ErrorKind::TimedOut,
                format!("this origin's disk has not completed a write within {PROBE_TIMEOUT:?}"),
            )),
            _ => Ok(()),
        }
    }

    /// Probes the disk while `operation` runs, and drops it once a probe has timed out.
    pub async fn run_unless_stalled<T>(&self, operation: impl Future<Output = T>) -> io::Result<T> {
        let wait_for_stall = async {
            loop {
                self.check_progress()?;
                tokio::time::sleep(PROBE_INTERVAL).await;
                self.start_probe();
            }
        };
        tokio::select! {
            biased;
            failure = wait_for_stall => failure,
            output = operation => Ok(output),
        }
    }

    pub async fn probe_periodically(self) {
        loop {
            splitkey_link::wait_for_tick(IDLE_PROBE_INTERVAL).await;
            self.start_probe();
        }
    }

    fn start_probe(&self) {
        let mut own_start = self.started_at.lock();
        if own_start.is_none() {
            let (store, started_at) = (self.store.clone(), self.started_at.clone());
            let (is_detached, has_failed) = (self.is_detached.clone(), self.has_failed.clone());
            tokio::task::spawn_blocking(move || {
                is_detached.store(store.is_detached(), Relaxed);
                // A full or read-only disk still serves what it has.
                let error_code = store
                    .probe_disk()
                    .err()
                    .and_then(|error| error.raw_os_error());
                has_failed.store(
                    error_code == Some(rustix::io::Errno::IO.raw_os_error()),
                    Relaxed,
                );
                started_at.lock().take();
            });
            *own_start = Some(Instant::now());
        }
    }
}
