//! Keeps the blob index near the applied state, and saves it.

use std::{sync::Arc, time::Duration};

use splitkey_link::wait_for_tick;

use super::{node::Node, page_maintenance::run_blocking, storage::BlobIndex};
use crate::state::FormatVersion;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// A stopping runtime waits for its blocking tasks.
struct StopWritingOnDrop<'a>(&'a BlobIndex);

impl Drop for StopWritingOnDrop<'_> {
    fn drop(&mut self) {
        self.0.stop_writing();
    }
}

impl Node {
    /// Never returns.
    pub(super) async fn run_blob_indexing(&self) {
        let _guard = StopWritingOnDrop(&self.storage.blob_index);
        let mut states = self.storage.state.subscribe_catalog();
        loop {
            wait_for_tick(UPDATE_INTERVAL).await;
            let (index, state) = (
                self.storage.blob_index.clone(),
                Arc::clone(&states.borrow_and_update()),
            );
            // Earlier formats keep their trees in memory, and a start indexes them again.
            let catalog_store = (state.get_format_version() >= FormatVersion::SEVENTH)
                .then(|| self.storage.state.pages.get_current().store);
            let has_pending_work = run_blocking(move || {
                let result = index.get_blobs(&state).map(drop);
                drop(state);
                result.is_err() || index.save_checkpoint_if_due(catalog_store.as_ref())
            });
            if !has_pending_work.await {
                let _ = states.changed().await;
            }
        }
    }
}
