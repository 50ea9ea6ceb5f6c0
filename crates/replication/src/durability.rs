//! Decides which published blobs a publish must upload again before it may be confirmed
//! (journal/copy-counting.md).

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::StreamExt;
use rustc_hash::FxHashSet;
use splitkey_admin_api::publishing::CopyCheck;
use splitkey_catalog::ClusterView;
use splitkey_store::BlobRef;
use tokio::time::timeout;

use super::{
    Replicator, admin::RequestError, copies::CopyCount, inventory::iter_reserved_blobs,
    peer_api::HasCaughtUp,
};

const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, PartialEq)]
enum Verdict {
    /// A majority had it at its confirmation, and the voters that answer do not contradict that.
    Durable,
    /// A majority will have it when the voters that are catching up have finished.
    AwaitsCatchUp,
    NeedsUpload,
}

/// Judges a blob that no majority has shown. `is_confirmed` is false if its copies may be what a failed
/// upload has left. No count of the present copies can tell that while a voter is silent.
fn judge_blob(
    blob: &BlobRef,
    count: &CopyCount,
    view: &ClusterView,
    is_confirmed: bool,
    catching_up: &BTreeSet<String>,
) -> Verdict {
    let may_hold = |name: &str| count.is_held_by(name, blob) || !count.has_answered(name);
    if !is_confirmed || !count.has_holder(blob) {
        Verdict::NeedsUpload
    } else if view.is_quorum(may_hold) {
        Verdict::Durable
    } else if view.is_quorum(|name| may_hold(name) || catching_up.contains(name)) {
        Verdict::AwaitsCatchUp
    } else {
        Verdict::NeedsUpload
    }
}

impl Replicator {
    /// Counts the copies of `blobs`, which must be retained. Those to upload are recorded as
    /// unconfirmed before this returns, so no later check relies on what a failed upload leaves.
    pub(super) async fn check_copies(&self, blobs: &[BlobRef]) -> Result<CopyCheck, RequestError> {
        let view = &self.get_cluster_view();
        let (mut counts, mut shortages) = (self.count_copies(view, blobs), Vec::new());
        while let Some(mut count) = counts.next().await {
            count.blobs = count.list_short_blobs(view);
            shortages.extend((!count.blobs.is_empty()).then_some(count));
        }
        let mut check = CopyCheck::default();
        if shortages.is_empty() {
            return Ok(check);
        }
        let catching_up = self.list_members_catching_up(view).await;
        // A blob is recorded or reserved before it is uploaded, so the state is read after the stores.
        let state = self.0.catalog.read_barrier().await?;
        let (view, judged_state) = (view.clone(), state.clone());
        let judge_blobs = self.run_blocking(move |_| {
            let mut unreserved =
                FxHashSet::from_iter(shortages.iter().flat_map(|count| &count.blobs));
            for blob in iter_reserved_blobs(&judged_state) {
                unreserved.remove(&blob);
            }
            for count in &shortages {
                for blob in &count.blobs {
                    let is_confirmed =
                        unreserved.contains(blob) && !judged_state.is_unconfirmed(blob);
                    match judge_blob(blob, count, &view, is_confirmed, &catching_up) {
                        _ if judged_state.get_takedowns().contains(blob) => {}
                        Verdict::Durable => {}
                        Verdict::AwaitsCatchUp => check.catching_up_count += 1,
                        Verdict::NeedsUpload => check.blobs_to_upload.push(*blob),
                    }
                }
            }
            check
        });
        let check = judge_blobs.await;
        self.record_unconfirmed(&check.blobs_to_upload, &state)
            .await?;
        Ok(check)
    }

    /// Tells whether this origin has, at any time since its start, had all blobs that others have.
    pub(super) fn has_caught_up(&self) -> bool {
        self.0.progress.has_caught_up.load(Relaxed)
    }

    /// Includes the members that do not say, such as those of release 0.4.0.
    async fn list_members_catching_up(&self, view: &ClusterView) -> BTreeSet<String> {
        let mut queries = Vec::new();
        for member in view.members.iter().map(|member| &member.endpoint) {
            queries.push(async move {
                let has_caught_up = if member.name == self.0.name {
                    self.has_caught_up()
                } else if self.0.catalog.is_silent(&member.name) {
                    false
                } else {
                    let request = self.0.control_client.invoke(HasCaughtUp, member, &());
                    let reply = timeout(QUERY_TIMEOUT, self.run_unless_silent(member, request));
                    matches!(reply.await, Ok(Ok(Ok(true))))
                };
                (!has_caught_up).then(|| member.name.clone())
            });
        }
        let names = futures::future::join_all(queries).await;
        names.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character of `voters` is a voter that has the blob (`+`), lacks it (`-`), lacks it while it
    /// catches up (`c`) or is silent (`?`). Returns `None` if a majority has shown the blob.
    fn judge_voters(voters: &str, is_confirmed: bool) -> Option<Verdict> {
        let blob = BlobRef::from_content(b"a");
        let (mut count, mut catching_up) = (CopyCount::new(vec![blob]), BTreeSet::new());
        for (index, voter) in voters.char_indices().filter(|(_, voter)| *voter != '?') {
            count.add_reply(&index.to_string(), (voter != '+').then_some(blob));
            catching_up.extend((voter == 'c').then(|| index.to_string()));
        }
        let view = ClusterView {
            voter_sets: vec![(0..voters.len()).map(|index| index.to_string()).collect()],
            ..ClusterView::default()
        };
        (count.list_short_blobs(&view) == [blob])
            .then(|| judge_blob(&blob, &count, &view, is_confirmed, &catching_up))
    }

    #[test]
    fn a_majority_of_copies_needs_no_history() {
        for voters in ["+", "++-", "+?+", "+-+?+"] {
            assert_eq!(judge_voters(voters, false), None, "{voters}");
        }
    }

    #[test]
    fn a_blob_without_a_holder_or_a_possible_majority_is_uploaded() {
        for voters in ["-", "--?", "cc?", "???", "+-", "+--", "++---", "+c---"] {
            assert_eq!(
                judge_voters(voters, true),
                Some(Verdict::NeedsUpload),
                "{voters}"
            );
        }
    }

    #[test]
    fn only_a_confirmed_blob_may_rely_on_other_voters() {
        for (voters, expected) in [
            ("+-?", Verdict::Durable),
            ("+??--", Verdict::Durable),
            ("+cc", Verdict::AwaitsCatchUp),
            ("+c-", Verdict::AwaitsCatchUp),
        ] {
            assert_eq!(judge_voters(voters, true), Some(expected), "{voters}");
            assert_eq!(
                judge_voters(voters, false),
                Some(Verdict::NeedsUpload),
                "{voters}"
            );
        }
    }
}
