//! A round starts an epoch, and then decides which members of an object are needed.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use rustc_hash::FxHashSet;
use splitkey_admin_api::publishing::BATCH_LENGTH;
use splitkey_catalog::{
    CatalogState, RetainedBlobs,
    state::{BucketCommand, StoredObject},
};
use splitkey_store::BlobRef;
use tokio::time::timeout;

use crate::{
    Replicator,
    inventory::{abbreviate_blob, iter_reserved_blobs},
    peer_api::{BucketUse, GetBucketUse},
};

const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// The responses of an origin that does not answer may still read any object. After this time they may be cut.
const SILENCE_TIMEOUT: Duration = Duration::from_hours(1);

/// What the origins' responses and uploads need.
pub(in crate::bucket) struct ClusterUse {
    pub held_blobs: FxHashSet<BlobRef>,
    oldest_upload_epoch: Option<u32>,
    pub is_complete: bool,
}

/// The members of one object that it still holds for the catalog.
pub(super) struct Removal {
    pub object: StoredObject,
    /// They must be copied before the object can go.
    pub needed: Vec<BlobRef>,
    pub unneeded: Vec<BlobRef>,
    /// A response still reads a member that is taken down, which is in neither list.
    pub is_takedown_held: bool,
}

/// The catalog ignores a release if a blob has been reserved or lifted since the round that names these.
#[derive(Clone, Copy)]
pub(super) struct ReleaseCondition {
    epoch: u32,
    takedown_version: u64,
}

pub(super) struct Round {
    pub state: Arc<CatalogState>,
    pub condition: ReleaseCondition,
    held_blobs: FxHashSet<BlobRef>,
    may_release_garbage: bool,
}

pub(super) fn has_taken_down_member(object: &StoredObject, state: &CatalogState) -> bool {
    (object.members.iter()).any(|blob| state.get_takedowns().contains(blob))
}

impl Round {
    /// Returns a function that divides an object's members, and passes to `defer` the garbage that must stay for
    /// now. Without `retained`, every blob counts as retained. Both functions block.
    pub fn create_planner(
        &self,
        retained: Option<RetainedBlobs>,
        defer: impl Fn(BlobRef),
    ) -> impl Fn(StoredObject) -> Removal {
        let state = &*self.state;
        let mut reserved = Vec::from_iter(iter_reserved_blobs(state).map(abbreviate_blob));
        reserved.sort_unstable();
        move |object| {
            let (mut needed, mut unneeded, mut is_takedown_held) = (Vec::new(), Vec::new(), false);
            for blob in state.get_bucket().iter_located_members(&object) {
                if state.get_takedowns().contains(&blob) {
                    match self.held_blobs.contains(&blob) {
                        true => is_takedown_held = true,
                        false => unneeded.push(blob),
                    }
                } else if retained.as_ref().is_none_or(|blobs| blobs.contains(blob))
                    || reserved.binary_search(&abbreviate_blob(blob)).is_ok()
                {
                    needed.push(blob);
                } else if self.held_blobs.contains(&blob) || !self.may_release_garbage {
                    defer(blob);
                    needed.push(blob);
                } else {
                    unneeded.push(blob);
                }
            }
            Removal {
                object,
                needed,
                unneeded,
                is_takedown_held,
            }
        }
    }
}

impl Replicator {
    pub(crate) async fn get_bucket_use(&self) -> std::io::Result<BucketUse> {
        Ok(BucketUse {
            held_blobs: self.list_holds(None).await?,
            oldest_upload_epoch: self.0.bucket.open_epochs.get_oldest(),
        })
    }

    /// Must follow a barrier, so that it covers the responses that started before that barrier's state.
    pub(in crate::bucket) async fn query_cluster_use(&self) -> ClusterUse {
        let peers = self.list_peers();
        let replies = join_all(peers.iter().map(|peer| async move {
            let request = self.0.control_client.invoke(GetBucketUse, peer, &());
            timeout(QUERY_TIMEOUT, self.run_unless_silent(peer, request))
                .await
                .ok()?
                .ok()?
                .ok()
        }));
        let (mut replies, own) = tokio::join!(replies, self.get_bucket_use());
        replies.push(own.ok());
        ClusterUse {
            is_complete: replies.iter().all(Option::is_some),
            oldest_upload_epoch: (replies.iter().flatten())
                .filter_map(|reply| reply.oldest_upload_epoch)
                .min(),
            held_blobs: replies
                .into_iter()
                .flatten()
                .flat_map(|reply| reply.held_blobs)
                .collect(),
        }
    }

    /// Starts an epoch, and closes the earlier ones that no upload uses.
    pub(super) async fn begin_round(&self) -> anyhow::Result<Round> {
        let collection = &self.0.bucket.collection;
        let earlier_state = self.read_current_state().await?;
        self.get_owned_bucket(&earlier_state).await?;
        let earlier = *earlier_state.get_bucket().get_summary();
        let (epoch, delay) = (earlier.epoch + 1, self.get_deletion_delay());
        let time = (collection.clock.lock()).read_time(earlier.epoch_time, Instant::now(), delay);
        (self.propose_bucket_command(BucketCommand::AdvanceEpoch { epoch, time })).await?;

        let state = self.read_current_state().await?;
        let usage = self.query_cluster_use().await;
        let command = BucketCommand::CloseEpochs {
            first_open_epoch: (usage.oldest_upload_epoch)
                .map_or(earlier.epoch, |oldest| oldest.min(earlier.epoch)),
            first_unswept_epoch: 0,
        };
        self.propose_bucket_command(command).await?;
        let mut silent_since = collection.silent_since.lock();
        *silent_since = (!usage.is_complete).then(|| silent_since.unwrap_or_else(Instant::now));
        Ok(Round {
            condition: ReleaseCondition {
                epoch,
                takedown_version: state.get_takedown_version(),
            },
            state,
            held_blobs: usage.held_blobs,
            may_release_garbage: silent_since.is_none_or(|time| time.elapsed() >= SILENCE_TIMEOUT),
        })
    }

    pub(super) async fn release_unneeded_members(
        &self,
        removals: &[Removal],
        condition: ReleaseCondition,
    ) -> anyhow::Result<()> {
        let blobs = Vec::from_iter(removals.iter().flat_map(|removal| removal.unneeded.clone()));
        for batch in blobs.chunks(BATCH_LENGTH) {
            let command = BucketCommand::ReleaseBlobs {
                blobs: batch.into(),
                epoch: condition.epoch,
                takedown_version: condition.takedown_version,
            };
            self.propose_bucket_command(command).await?;
        }
        Ok(())
    }
}
