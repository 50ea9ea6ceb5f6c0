//! Counts the copies of blobs by having the origins examine their disks (journal/copy-counting.md).

use std::{collections::BTreeMap, time::Duration};

use futures::{Stream, StreamExt, stream::FuturesUnordered};
use rustc_hash::FxHashSet;
use splitkey_admin_api::publishing::{BATCH_LENGTH, FindAbsent};
use splitkey_catalog::ClusterView;
use splitkey_link::Endpoint;
use splitkey_store::BlobRef;
use tokio::time::{Instant, timeout_at};

use super::Replicator;

const MAX_CONCURRENT_BATCHES: usize = 4;
/// Long batches that an origin examines at once. More would take all blocking threads on a slow disk.
pub(super) const MAX_EXAMINATION_COUNT: usize = 8;
/// A shorter batch waits for no other, since a response may depend on it.
const LONG_BATCH_LENGTH: usize = 64;
/// Once a majority has answered and every blob has a holder, the remaining origins count as silent after
/// this time.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

/// The origins' answers about one batch of blobs.
pub(super) struct CopyCount {
    pub blobs: Vec<BlobRef>,
    /// For each origin that has answered, those of `blobs` that it lacks.
    absent: BTreeMap<String, FxHashSet<BlobRef>>,
}

impl CopyCount {
    pub fn new(blobs: Vec<BlobRef>) -> Self {
        Self {
            blobs,
            absent: BTreeMap::new(),
        }
    }

    pub fn add_reply(&mut self, name: &str, absent: impl IntoIterator<Item = BlobRef>) {
        self.absent
            .insert(name.into(), absent.into_iter().collect());
    }

    pub fn has_answered(&self, name: &str) -> bool {
        self.absent.contains_key(name)
    }

    pub fn is_held_by(&self, name: &str, blob: &BlobRef) -> bool {
        (self.absent.get(name)).is_some_and(|absent| !absent.contains(blob))
    }

    pub fn has_holder(&self, blob: &BlobRef) -> bool {
        self.absent.values().any(|absent| !absent.contains(blob))
    }

    /// Lists the blobs that no majority of the voters of `view` has shown.
    pub fn list_short_blobs(&self, view: &ClusterView) -> Vec<BlobRef> {
        if !view.is_quorum(|name| self.has_answered(name)) {
            return self.blobs.clone();
        }
        let doubtful = FxHashSet::from_iter(self.absent.values().flatten().copied());
        let is_short = |blob: &BlobRef| !view.is_quorum(|name| self.is_held_by(name, blob));
        doubtful.into_iter().filter(is_short).collect()
    }

    fn has_holder_of_each_blob(&self) -> bool {
        self.blobs.iter().all(|blob| self.has_holder(blob))
    }
}

impl Replicator {
    /// Returns those of `blobs` that this origin lacks. With `should_repair`, it schedules their repair.
    pub(super) async fn find_absent(
        &self,
        blobs: Vec<BlobRef>,
        should_repair: bool,
    ) -> Vec<BlobRef> {
        let permit = match blobs.len() {
            LONG_BATCH_LENGTH.. => self
                .0
                .examination_permits
                .clone()
                .acquire_owned()
                .await
                .ok(),
            _ => None,
        };
        self.run_blocking(move |inner| {
            let (absent, _permit) = (inner.inventory.find_missing(blobs), permit);
            // A report starts a round of repair, which asks the peers in turn. So only news is reported.
            let is_news =
                |blob: &&BlobRef| should_repair && !inner.inventory.is_known_missing(**blob);
            (absent.iter().filter(is_news)).for_each(|blob| inner.store.report_damage(*blob));
            absent
        })
        .await
    }

    /// Has `peer` run [`Self::find_absent`]. Returns `None` on failure.
    pub(super) async fn find_absent_at(
        &self,
        peer: &Endpoint,
        blobs: Vec<BlobRef>,
        should_repair: bool,
    ) -> Option<Vec<BlobRef>> {
        let request = FindAbsent {
            blobs,
            should_repair,
        };
        request.send_to(&self.0.control_client, peer).await
    }

    /// Yields the count of each batch of `blobs`. An origin that lacks one of them starts its repair.
    pub(super) fn count_copies<'a>(
        &'a self,
        view: &'a ClusterView,
        blobs: &'a [BlobRef],
    ) -> impl Stream<Item = CopyCount> + Send + 'a {
        let batches = blobs.chunks(BATCH_LENGTH);
        let counts = Vec::from_iter(batches.map(|batch| self.count_batch(view, batch)));
        futures::stream::iter(counts).buffer_unordered(MAX_CONCURRENT_BATCHES)
    }

    async fn count_batch(&self, view: &ClusterView, blobs: &[BlobRef]) -> CopyCount {
        let mut count = CopyCount::new(blobs.into());
        let is_voter = |name: &String| view.voter_sets.iter().any(|voters| voters.contains(name));
        let (voters, others): (Vec<_>, Vec<_>) = (view.members.iter())
            .map(|member| &member.endpoint)
            .partition(|member| is_voter(&member.name) && !self.0.catalog.is_silent(&member.name));
        let is_durable = |count: &CopyCount| count.list_short_blobs(view).is_empty();
        self.collect_replies(view, &voters, &mut count, is_durable)
            .await;
        // A learner may have the last copy, and a silent voter may have just returned.
        if !count.has_holder_of_each_blob() {
            (self.collect_replies(
                view,
                &others,
                &mut count,
                CopyCount::has_holder_of_each_blob,
            ))
            .await;
        }
        count
    }

    async fn collect_replies(
        &self,
        view: &ClusterView,
        members: &[&Endpoint],
        count: &mut CopyCount,
        is_complete: impl Fn(&CopyCount) -> bool,
    ) {
        let mut replies = FuturesUnordered::new();
        for &member in members {
            let blobs = count.blobs.clone();
            replies.push(async move {
                let absent = match member.name == self.0.name {
                    true => Some(self.find_absent(blobs, true).await),
                    false => {
                        let request = self.find_absent_at(member, blobs, true);
                        self.run_unless_silent(member, request).await.ok()?
                    }
                };
                Some((member, absent?))
            });
        }
        let mut deadline = None;
        while let Some(reply) = match deadline {
            Some(deadline) => timeout_at(deadline, replies.next()).await.ok().flatten(),
            None => replies.next().await,
        } {
            if let Some((member, absent)) = reply {
                count.add_reply(&member.name, absent);
                if is_complete(count) {
                    return;
                }
                if view.is_quorum(|name| count.has_answered(name))
                    && count.has_holder_of_each_blob()
                {
                    deadline.get_or_insert(Instant::now() + REPLY_TIMEOUT);
                }
            }
        }
    }
}
