//! Tells published blobs from those that a publisher has only uploaded.

use std::{sync::Arc, time::Duration};

use splitkey_catalog::{BlobIndex, CatalogState, RetainedBlobs, catch_read_error, read_cached};
use splitkey_store::{BlobRef, Segment};
use tokio::{
    sync::{Mutex, Semaphore, watch},
    task::spawn_blocking,
    time::sleep,
};

use super::SentBlobs;

/// Bounds the threads that edges can make wait for the index.
const MAX_READER_COUNT: usize = 16;
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_mins(1);

#[derive(Clone)]
pub(crate) struct PublishedBlobs {
    states: watch::Receiver<Arc<CatalogState>>,
    index: Arc<BlobIndex>,
    read_permits: Arc<Semaphore>,
    update_lock: Arc<Mutex<()>>,
}

impl PublishedBlobs {
    pub fn new(states: watch::Receiver<Arc<CatalogState>>, index: Arc<BlobIndex>) -> Self {
        Self {
            states,
            index,
            read_permits: Arc::new(Semaphore::new(MAX_READER_COUNT)),
            update_lock: Arc::default(),
        }
    }

    /// A blob stops being published at its takedown, and about a second after its generations have expired.
    pub async fn contains(&self, blob: BlobRef) -> bool {
        if self.states.borrow().get_takedowns().contains(&blob) {
            return false;
        }
        let recent = self.index.get_recent_blobs();
        let is_recent = match read_cached(|| recent.contains(blob)) {
            Ok(is_recent) => is_recent,
            // An update can take long, and must not delay the blobs that were published before it.
            Err(_) => {
                let lookup = self.run_reader(move || recent.contains(blob));
                lookup.await.unwrap_or(false)
            }
        };
        is_recent || self.read_blobs(move |blobs| blobs.contains(blob)).await
    }

    /// Returns `None` if `read` needs an unreadable page.
    async fn run_reader<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let permit = self.read_permits.clone().acquire_owned().await;
        let reader = spawn_blocking(move || (catch_read_error(read), permit).0);
        reader.await.ok()?.ok()
    }

    /// Calls `read` with the blobs of the applied state. Waits while they are unreadable, because an
    /// incomplete set would deny published blobs.
    async fn read_blobs<T: Send + 'static>(
        &self,
        read: impl FnOnce(RetainedBlobs) -> T + Clone + Send + 'static,
    ) -> T {
        loop {
            // Only one of these waits for an update on a thread, which leaves the permits to other lookups.
            let (blobs, guard) = (self.clone(), self.update_lock.clone().lock_owned().await);
            let update = spawn_blocking(move || {
                let (state, _guard) = (blobs.states.borrow().clone(), guard);
                blobs.index.get_blobs(&state)
            });
            if let Ok(Ok(blobs)) = update.await
                && let read = read.clone()
                && let Some(result) = self.run_reader(move || read(blobs)).await
            {
                return result;
            }
            sleep(READ_RETRY_INTERVAL).await;
        }
    }

    /// Removes from `sent_blobs` those that are no longer retained. Never returns.
    pub async fn remove_expired_blobs(self, sent_blobs: SentBlobs) {
        let released = self.index.subscribe_to_releases();
        loop {
            splitkey_link::wait_for_tick(EXPIRY_CHECK_INTERVAL).await;
            // An origin that is still loading the catalog would remove all.
            if self.states.borrow().generation() == 0 {
                continue;
            }
            let expired = match released.take_blobs() {
                Some(blobs) if blobs.is_empty() => continue,
                Some(blobs) => {
                    let blobs = Arc::<[BlobRef]>::from(blobs);
                    let search = self.read_blobs(move |retained| {
                        let expired = blobs.iter().filter(|blob| !retained.contains(**blob));
                        expired.map(|blob| compute_fingerprint(*blob)).collect()
                    });
                    search.await
                }
                None => {
                    let mut fingerprints = sent_blobs.list_fingerprints();
                    let search = self.read_blobs(move |retained| {
                        let mut blobs = retained.iter_after(None);
                        while !fingerprints.is_empty()
                            && let Some(blob) = blobs.next()
                        {
                            fingerprints.remove(&compute_fingerprint(blob));
                        }
                        fingerprints
                    });
                    search.await
                }
            };
            let sent_blobs = sent_blobs.clone();
            let _ = spawn_blocking(move || sent_blobs.remove_fingerprints(&expired)).await;
        }
    }
}

pub(super) fn compute_fingerprint(blob: BlobRef) -> u64 {
    Segment::from_offset(blob, 0).compute_id()
}
