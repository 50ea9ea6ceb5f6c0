//! Tells a collector which blobs to examine. These are hints: a lost one only delays a deletion.

use parking_lot::Mutex;
use splitkey_store::BlobRef;

/// At 40 bytes each.
const MAX_LENGTH: usize = 1 << 20;

/// The blobs that have lost a reference or a reservation. They may still be retained.
#[derive(Default)]
pub struct ReleasedBlobs(Mutex<Option<Vec<BlobRef>>>);

impl ReleasedBlobs {
    /// Returns in ascending order those since the previous call, or `None` if they are unknown, as at the
    /// first call. A state that a later read barrier returns has each of these releases.
    pub fn take_blobs(&self) -> Option<Vec<BlobRef>> {
        let mut blobs = self.0.lock().replace(Vec::new())?;
        blobs.sort_unstable();
        blobs.dedup();
        Some(blobs)
    }

    pub fn add_blobs(&self, blobs: impl IntoIterator<Item = BlobRef>) {
        let mut queue = self.0.lock();
        if let Some(queued) = &mut *queue {
            queued.extend(blobs.into_iter().take(MAX_LENGTH + 1 - queued.len()));
        }
        queue.take_if(|queued| queued.len() > MAX_LENGTH);
    }

    pub fn mark_unknown(&self) {
        *self.0.lock() = None;
    }
}
