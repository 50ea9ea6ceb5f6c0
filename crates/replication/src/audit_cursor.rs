//! Chooses the blobs that each audit examines, so that its cost does not grow with the site.

use std::sync::Arc;

use splitkey_catalog::{ReleasedBlobs, RetainedBlobs};
use splitkey_store::{BlobRef, BlobStore, StoreSection};

/// The stored blobs, and the retained ones, that one audit examines besides the released ones.
pub(super) const SLICE_LENGTH: usize = 1 << 17;

pub(super) struct AuditCursor {
    pub released: Arc<ReleasedBlobs>,
    pub slice_length: usize,
    /// The retained blobs of the last slice, whose copies go only once the bucket has shown its own.
    pub moved_blobs: Vec<BlobRef>,
    /// Those that the current pass over the store has not listed yet.
    sections: Vec<StoreSection>,
    /// Set during a pass that stands in for unknown releases, so that it must not pause.
    is_pass_urgent: bool,
    phase_version: u64,
    last_retained_blob: Option<BlobRef>,
}

impl AuditCursor {
    pub fn new(released: Arc<ReleasedBlobs>) -> Self {
        Self {
            released,
            slice_length: SLICE_LENGTH,
            moved_blobs: Vec::new(),
            sections: Vec::new(),
            is_pass_urgent: false,
            phase_version: 0,
            last_retained_blob: None,
        }
    }

    pub fn start_urgent_pass(&mut self) {
        self.sections.clear();
        self.is_pass_urgent = true;
    }

    /// A move to the bucket ends the need for every local copy, without a release.
    pub fn record_phase(&mut self, phase_version: u64) {
        if std::mem::replace(&mut self.phase_version, phase_version) != phase_version {
            self.start_urgent_pass();
        }
    }

    pub fn is_pass_urgent(&self) -> bool {
        self.is_pass_urgent
    }

    pub fn has_unexamined_blobs(&self) -> bool {
        self.last_retained_blob.is_some()
    }

    /// Returns those that were released since the previous call. Must precede the audit's read barrier,
    /// because a blob that is still retained in the audit's state is not returned again.
    pub fn take_released_blobs(&mut self) -> Vec<BlobRef> {
        self.released.take_blobs().unwrap_or_else(|| {
            self.start_urgent_pass();
            Vec::new()
        })
    }

    /// Returns the blobs of the next sections of `store`.
    pub fn list_stored_slice(&mut self, store: &BlobStore) -> Vec<BlobRef> {
        if self.sections.is_empty() {
            self.sections = Vec::from_iter(store.iter_sections());
        }
        let mut blobs = Vec::new();
        while blobs.len() < self.slice_length
            && let Some(section) = self.sections.pop()
        {
            match store.list_section(section) {
                Ok(listed) => blobs.extend(listed),
                Err(error) => tracing::warn!("cannot audit the blob store: {error}"),
            }
        }
        self.is_pass_urgent &= !self.sections.is_empty();
        blobs
    }

    pub fn list_retained_slice(&mut self, retained: &RetainedBlobs) -> Vec<BlobRef> {
        let remaining = retained.iter_after(self.last_retained_blob);
        let blobs = Vec::from_iter(remaining.take(self.slice_length));
        self.last_retained_blob = blobs.get(self.slice_length - 1).copied();
        blobs
    }
}
