//! Copies the needed members of packs to new ones.

use anyhow::anyhow;
use futures::future::join_all;
use rustc_hash::FxHashSet;
use splitkey_admin_api::{format::format_count, pack};
use splitkey_bucket::Bucket;
use splitkey_store::{Segment, VerifiedSegment};
use tokio::sync::mpsc;

use super::{
    Task,
    round::{ReleaseCondition, Removal, has_taken_down_member},
};
use crate::{Replicator, bucket::writer::ObjectWriter};

/// The packs whose remaining members are written together.
const REWRITE_BATCH_LENGTH: usize = 8;

/// The packs that one round has found to be less than half in use.
pub(super) type RepackingPlan = (Vec<Removal>, ReleaseCondition);

impl Replicator {
    /// Returns the needed members that can be read, and an error if there are others.
    async fn read_needed_members(
        &self,
        bucket: &Bucket,
        Removal { object, needed, .. }: &Removal,
    ) -> (Vec<VerifiedSegment>, anyhow::Result<()>) {
        let members = match bucket.read_pack(object.clone()).await {
            Ok(members) => members.into_iter().flatten(),
            Err(error) => {
                // If only this pack fails, the record of its damage lets a publish replace it.
                if !bucket.is_failing() {
                    let _ = self.verify_object(object).await;
                }
                return (Vec::new(), Err(error.into()));
            }
        };
        let mut unread = FxHashSet::from_iter(needed.iter().copied());
        let contents =
            Vec::from_iter(members.filter(|member| unread.remove(&member.get_segment().blob)));
        if unread.is_empty() {
            return (contents, Ok(()));
        }
        let error = anyhow!(
            "object {:016x} has {} that cannot be read; publish the source again",
            object.name.id.nonce,
            format_count(unread.len() as u64, "retained file")
        );
        let segments = unread.into_iter().flat_map(Segment::list).collect();
        let result = self.record_damage(object.name.id, segments).await;
        (contents, result.and(Err(error)))
    }

    /// Copies the needed members of each pack. One that cannot be read stays where it is, even beside content that
    /// is taken down, because the failure may be transient and the pack is its only copy. Returns the result of the
    /// reads, unless nothing could be written.
    pub(super) async fn rewrite_packs(
        &self,
        removals: &[Removal],
    ) -> anyhow::Result<anyhow::Result<()>> {
        let scope = self.open_upload_scope().await?;
        let reads = (removals.iter())
            .filter(|removal| !removal.needed.is_empty())
            .map(|removal| self.read_needed_members(&scope.bucket, removal));
        let (contents, results): (Vec<_>, Vec<_>) = join_all(reads).await.into_iter().unzip();
        let mut writer = ObjectWriter::new(scope.clone(), REWRITE_BATCH_LENGTH);
        let writing = pack::spawn_transfer(move || {
            for content in contents.into_iter().flatten() {
                writer.write_blob(content.get_segment().blob, |_| Ok(content.encode().into()))?;
            }
            writer.finish()
        });
        (self.record_checked_objects(&scope.bucket, writing.await??)).await?;
        Ok(results.into_iter().collect())
    }

    async fn repack_batch(
        &self,
        removals: &mut [Removal],
        condition: ReleaseCondition,
    ) -> anyhow::Result<()> {
        // An earlier plan, or the purge of a takedown, may have dealt with a pack meanwhile.
        let state = self.get_applied_state();
        for Removal { object, needed, .. } in &mut *removals {
            let is_purged = has_taken_down_member(object, &state);
            needed.retain(|blob| {
                let location = state.get_bucket().get_location(*blob);
                !is_purged && location.is_some_and(|location| location.object == object.name)
            });
        }
        let read_result = self.rewrite_packs(removals).await?;
        self.release_unneeded_members(removals, condition).await?;
        read_result
    }

    pub(super) async fn run_repacking(&self, mut plans: mpsc::Receiver<RepackingPlan>) {
        while let Some((mut removals, condition)) = plans.recv().await {
            let mut result = Ok(());
            for batch in removals.chunks_mut(REWRITE_BATCH_LENGTH) {
                result = result.and(self.repack_batch(batch, condition).await);
            }
            (self.0.bucket.collection).record_result(Task::Repacking, result);
        }
    }
}
