//! Decides which published blobs a publish must upload again before it may be confirmed
//! (journal/copy-counting.md).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all};
use rustc_hash::FxHashSet;
use splitkey_admin_api::publishing::StrictCopyCheck;
use splitkey_catalog::{ClusterView, state::StorePhase};
use splitkey_store::BlobRef;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use super::{Replicator, admin::RequestError, copies::CopyCount, inventory::iter_reserved_blobs};

/// The checks that one credential runs at once. Each holds a list of up to all of the site's blobs.
const MAX_CLIENT_CHECK_COUNT: usize = 8;
/// A voter that is still fetching a blob after this time counts as able to store it.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);

/// Tells whether `blob` has a holder, and the silent voters could complete its majority.
fn may_have_majority(blob: &BlobRef, count: &CopyCount, view: &ClusterView) -> bool {
    count.has_holder(blob)
        && view.is_quorum(|name| count.is_held_by(name, blob) || !count.has_answered(name))
}

/// Judges a blob that no majority has shown. It relies on silent voters only if the others cannot store a
/// majority of copies, so that a removal is not refused. `is_confirmed` is false if its copies may be
/// what a failed upload has left. No count of the present copies can tell that while a voter is silent.
fn needs_upload(
    blob: &BlobRef,
    count: &CopyCount,
    view: &ClusterView,
    is_confirmed: bool,
    unwritable_voters: &BTreeSet<String>,
) -> bool {
    let can_hold = |name: &str| {
        count.is_held_by(name, blob)
            || count.has_answered(name) && !unwritable_voters.contains(name)
    };
    !is_confirmed || !may_have_majority(blob, count, view) || view.is_quorum(can_hold)
}

impl Replicator {
    /// Waits until the credential `name` may run another [`Self::check_copies`].
    pub(super) async fn acquire_check_permit(&self, name: &Arc<str>) -> OwnedSemaphorePermit {
        let permits = (self.0.check_permits.lock().entry(name.clone()))
            .or_insert_with(|| Arc::new(Semaphore::new(MAX_CLIENT_CHECK_COUNT)))
            .clone();
        (permits.acquire_owned().await).expect("the semaphore is never closed")
    }

    /// Counts the copies of `blobs`, which must be retained. Those to upload are recorded as
    /// unconfirmed before this returns, so no later check relies on what a failed upload leaves.
    pub(super) async fn check_copies(
        &self,
        blobs: &[BlobRef],
    ) -> Result<StrictCopyCheck, RequestError> {
        let state = self.get_applied_state();
        let phase = state.get_store_phase();
        if phase == StorePhase::Local {
            return self.check_local_copies(blobs).await;
        }
        // A move may end without a lifted blob, so only its copies at the move's target count.
        let is_lifted = |blob: &BlobRef| state.get_lifted_blobs().contains(blob);
        let (mut local_blobs, others): (Vec<_>, Vec<_>) = (blobs.iter().copied())
            .partition(|blob| phase == StorePhase::MovingToLocal && is_lifted(blob));
        self.probe_sample(state.clone(), &others).await;
        let mut blobs_to_upload = Vec::new();
        for blob in self.select_unstored(state.clone(), others).await? {
            match phase == StorePhase::Bucket || is_lifted(&blob) {
                true => blobs_to_upload.push(blob),
                false => local_blobs.push(blob),
            }
        }
        let mut check = self.check_local_copies(&local_blobs).await?;
        check.blobs_to_upload.extend(blobs_to_upload);
        Ok(check)
    }

    /// Judges `blobs` by the copies on the origins' disks.
    async fn check_local_copies(&self, blobs: &[BlobRef]) -> Result<StrictCopyCheck, RequestError> {
        let view = self.get_cluster_view();
        let shortages = self.find_shortages(&view, blobs).await?;
        if shortages.is_empty() {
            return Ok(StrictCopyCheck::default());
        }
        let unwritable_voters = self.list_unwritable_voters(&view, &shortages).await;
        // Those attempts may have added copies, or found one corrupt.
        let short_blobs = Vec::from_iter(shortages.into_iter().flat_map(|count| count.blobs));
        let shortages = self.find_shortages(&view, &short_blobs).await?;
        // A blob is recorded or reserved before it is uploaded, so the state is read after the stores.
        let state = self.0.catalog.read_barrier().await?;
        let judged_state = state.clone();
        let judge_blobs = self.run_blocking(move |_| {
            let mut unreserved =
                FxHashSet::from_iter(shortages.iter().flat_map(|count| &count.blobs));
            for blob in iter_reserved_blobs(&judged_state) {
                unreserved.remove(&blob);
            }
            let mut check = StrictCopyCheck::default();
            for count in &shortages {
                let takedowns = judged_state.get_takedowns();
                for blob in count.blobs.iter().filter(|blob| !takedowns.contains(blob)) {
                    let is_confirmed =
                        unreserved.contains(blob) && !judged_state.is_unconfirmed(blob);
                    match needs_upload(blob, count, &view, is_confirmed, &unwritable_voters) {
                        true => check.blobs_to_upload.push(*blob),
                        false => check.unproved_blobs.push(*blob),
                    }
                }
            }
            check
        });
        let check = judge_blobs.await;
        (self.record_unconfirmed(&check.blobs_to_upload, &state)).await?;
        Ok(check)
    }

    /// Returns the counts of those of `blobs` that no majority has shown. Fails unless one has answered.
    pub(super) async fn find_shortages(
        &self,
        view: &ClusterView,
        blobs: &[BlobRef],
    ) -> Result<Vec<CopyCount>, RequestError> {
        let (mut counts, mut shortages) = (self.count_copies(view, blobs), Vec::new());
        while let Some(mut count) = counts.next().await {
            if !view.is_quorum(|name| count.has_answered(name)) {
                let cause =
                    "no majority of the voters has checked its copies of the unchanged files";
                return Err(RequestError::Unavailable(cause.into()));
            }
            count.blobs = count.list_short_blobs(view);
            shortages.extend((!count.blobs.is_empty()).then_some(count));
        }
        Ok(shortages)
    }

    /// Has each voter fetch the largest blob that it lacks and that would otherwise rely on a silent
    /// voter. Returns those that fail to.
    async fn list_unwritable_voters(
        &self,
        view: &ClusterView,
        shortages: &[CopyCount],
    ) -> BTreeSet<String> {
        let mut attempts = Vec::new();
        for voter in
            (view.members.iter().filter(|member| member.is_voter)).map(|member| &member.endpoint)
        {
            let answers = (shortages.iter()).filter(|count| count.has_answered(&voter.name));
            let blobs = answers.flat_map(|count| {
                (count.blobs.iter()).filter(|blob| {
                    !count.is_held_by(&voter.name, blob) && may_have_majority(blob, count, view)
                })
            });
            if let Some(&blob) = blobs.max_by_key(|blob| blob.size) {
                attempts.push(async move {
                    let storing = self.clone().store_on_member(voter.clone(), [blob].into());
                    let has_failed = matches!(timeout(STORE_TIMEOUT, storing).await, Ok(Err(_)));
                    has_failed.then(|| voter.name.clone())
                });
            }
        }
        join_all(attempts).await.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character of `voters` is a voter that has the blob (`+`), lacks it (`-`), lacks it and is full
    /// (`f`) or is silent (`?`). Returns whether it needs an upload, or `None` if a majority has shown it.
    fn judge_voters(voters: &str, is_confirmed: bool) -> Option<bool> {
        let blob = BlobRef::from_content(b"a");
        let (mut count, mut full_voters) = (CopyCount::new(vec![blob]), BTreeSet::new());
        for (index, voter) in voters.char_indices().filter(|(_, voter)| *voter != '?') {
            count.add_reply(&index.to_string(), (voter != '+').then_some(blob));
            full_voters.extend((voter == 'f').then(|| index.to_string()));
        }
        let view = ClusterView {
            voter_sets: vec![(0..voters.len()).map(|index| index.to_string()).collect()],
            ..ClusterView::default()
        };
        (count.list_short_blobs(&view) == [blob])
            .then(|| needs_upload(&blob, &count, &view, is_confirmed, &full_voters))
    }

    #[test]
    fn a_majority_of_copies_needs_no_history() {
        for voters in ["+", "++-", "+?+", "+-+?+"] {
            assert_eq!(judge_voters(voters, false), None, "{voters}");
        }
    }

    #[test]
    fn a_blob_without_a_holder_or_a_possible_majority_is_uploaded() {
        for voters in [
            "-", "--?", "ff?", "???", "+-", "+--", "+ff", "++---", "+ff?f",
        ] {
            assert_eq!(judge_voters(voters, true), Some(true), "{voters}");
        }
    }

    #[test]
    fn a_blob_is_uploaded_if_the_answering_voters_can_store_a_majority() {
        for voters in ["+-?", "+??--", "++f-?"] {
            assert_eq!(judge_voters(voters, true), Some(true), "{voters}");
        }
    }

    #[test]
    fn only_a_confirmed_blob_may_rely_on_silent_voters() {
        for voters in ["+f?", "+??f-", "++ff?"] {
            assert_eq!(judge_voters(voters, true), Some(false), "{voters}");
            assert_eq!(judge_voters(voters, false), Some(true), "{voters}");
        }
    }
}
