//! Decides which of the copies that a move has left on this origin's disk the bucket replaces.

use futures::StreamExt;
use rustc_hash::FxHashSet;
use splitkey_admin_api::pack;
use splitkey_catalog::state::FormatVersion;
use splitkey_store::BlobRef;

use super::unchecked_objects::{CHECK_CONCURRENCY, group_by_object};
use crate::Replicator;

impl Replicator {
    /// Returns those of the retained `blobs` that the bucket has now, after an upload of those that it lacked.
    pub(crate) async fn secure_in_bucket(&self, blobs: Vec<BlobRef>) -> Vec<BlobRef> {
        let mut stored = Vec::new();
        if !blobs.is_empty()
            && let Err(error) = self.collect_stored(blobs, &mut stored).await
        {
            tracing::warn!("local copies stay until the bucket has them: {error:#}");
        }
        stored
    }

    /// Continues after the failure of one object, and returns the last error.
    async fn collect_stored(
        &self,
        blobs: Vec<BlobRef>,
        stored: &mut Vec<BlobRef>,
    ) -> anyhow::Result<()> {
        let state = self.get_applied_state();
        let bucket = self.get_writable_bucket(&state).await?;
        let grouped_state = state.clone();
        let grouping = self.run_blocking(move |_| {
            let bucket = grouped_state.get_bucket();
            let (recorded, unstored): (Vec<_>, Vec<_>) =
                (blobs.into_iter()).partition(|blob| bucket.has_intact_copy(*blob));
            let empty_blob = recorded.iter().copied().find(|blob| blob.size == 0);
            (
                group_by_object(bucket, recorded, |_| true),
                unstored,
                empty_blob,
            )
        });
        let (groups, mut unstored, empty_blob) = grouping.await;
        stored.extend(empty_blob);
        // A leader of release 0.5.0 ends a move without reading the objects back.
        let needs_reading = state.get_format_version() < FormatVersion::EIGHTH;
        let mut results = futures::stream::iter(groups)
            .map(|(object, blobs)| async move {
                anyhow::ensure!(!bucket.is_failing(), "the bucket does not answer");
                let damaged = match needs_reading {
                    true => self.verify_object(&object).await?,
                    false => self.examine_object(&object).await?,
                };
                Ok((damaged, blobs))
            })
            .buffer_unordered(CHECK_CONCURRENCY);
        let mut outcome = Ok(());
        while let Some(result) = results.next().await {
            match result {
                Ok((damaged, blobs)) => {
                    let damaged = FxHashSet::from_iter(damaged);
                    unstored.extend(blobs.iter().filter(|blob| damaged.contains(blob)));
                    stored.extend(blobs.iter().filter(|blob| !damaged.contains(blob)));
                }
                Err(error) => outcome = Err(error),
            }
        }
        for batch in pack::split_into_packs(&unstored, |blob| *blob) {
            let unread = FxHashSet::from_iter(self.copy_to_bucket(batch.into(), false).await?);
            let uploaded =
                Vec::from_iter(batch.iter().copied().filter(|blob| !unread.contains(blob)));
            tracing::info!(
                blob_count = uploaded.len(),
                "uploaded local copies that the bucket lacked"
            );
            self.remove_records(&uploaded, &state).await?;
            stored.extend(uploaded);
        }
        outcome
    }
}
