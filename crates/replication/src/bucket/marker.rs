//! The site's marker. By reading it, an origin knows that it has reached the site's bucket or a copy of it,
//! and that no other cluster has replaced its own.

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use splitkey_bucket::{Bucket, MetadataKey};
use splitkey_catalog::{CatalogState, state::StorePhase};
use splitkey_link::{ClusterIdentity, wait_for_tick};

use super::StoreConfig;
use crate::Replicator;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A marker that has failed for this time is reported although objects can be read.
const REPORT_DELAY: Duration = Duration::from_secs(5);
/// The first read of a new client also has to connect.
const REPLACEMENT_ATTEMPT_COUNT: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error(
    "{url} is not this site's bucket: its object site-{marker:016x} is missing or wrong; if the \
     bucket has lost its content, run `splitkey store move bucket` and publish again"
)]
pub(super) struct MissingMarker {
    url: String,
    marker: u64,
}

#[derive(Clone)]
pub(super) struct MarkerCheck {
    marker: u64,
    pub error: Option<String>,
    failing_since: Option<Instant>,
    /// The last that was read. It keeps a replaced cluster from taking the place of a lost one.
    owner: Option<Rank>,
}

impl MarkerCheck {
    pub fn has_lasting_error(&self) -> bool {
        (self.failing_since).is_some_and(|time| time.elapsed() >= REPORT_DELAY)
    }
}

/// The replacement epoch and the epoch of a cluster, which order clusters as edges do.
type Rank = [u64; 2];

fn get_rank(identity: &ClusterIdentity) -> Rank {
    [identity.replacement_epoch, identity.epoch]
}

/// What the marker's two objects have.
#[derive(Clone, Copy)]
struct MarkerContent {
    epoch: Option<u64>,
    owner: Option<Rank>,
}

impl MarkerContent {
    /// Returns the epoch of a cluster that has taken the bucket from the one with `rank`.
    fn find_successor(self, rank: Rank) -> Option<u64> {
        match self.owner {
            Some(owner @ [_, epoch]) if owner > rank => Some(epoch),
            // Release 0.5.0 writes only its epoch.
            owner => {
                (self.epoch).filter(|epoch| *epoch > rank[1].max(owner.unwrap_or_default()[1]))
            }
        }
    }
}

async fn read_numbers<const COUNT: usize>(
    bucket: &Bucket,
    key: MetadataKey,
) -> anyhow::Result<Option<[u64; COUNT]>> {
    (bucket.read_metadata(key).await)
        .map_err(|cause| anyhow!("cannot read {}: {cause}", bucket.get_url()))
}

fn get_marker(state: &CatalogState) -> anyhow::Result<u64> {
    (state.get_bucket().get_summary().marker).context("the site has no bucket")
}

fn get_site_identity(state: &CatalogState) -> Option<&ClusterIdentity> {
    (state.get_cluster_identity()).filter(|identity| !identity.is_rehearsal)
}

impl Replicator {
    /// Fails with [`MissingMarker`] if the bucket has nothing of the site.
    async fn read_marker_content(&self, marker: u64) -> anyhow::Result<MarkerContent> {
        self.read_marker_in(self.0.bucket.get_bucket()?, marker)
            .await
    }

    async fn read_marker_in(&self, bucket: &Bucket, marker: u64) -> anyhow::Result<MarkerContent> {
        let (epoch, owner) = tokio::try_join!(
            read_numbers(bucket, MetadataKey::Marker(marker)),
            read_numbers(bucket, MetadataKey::Owner(marker))
        )?;
        if epoch.is_none()
            && owner.is_none()
            && !bucket.has_any_object(&self.choose_samples().await).await?
        {
            let url = bucket.get_url().to_string();
            bail!(MissingMarker { url, marker });
        }
        let epoch = epoch.map(|[epoch]| epoch);
        Ok(MarkerContent { epoch, owner })
    }

    /// Fails unless this origin reaches the bucket with `marker`, or a copy of it.
    pub(super) async fn read_marker(&self, marker: u64) -> anyhow::Result<()> {
        self.read_marker_content(marker).await.map(drop)
    }

    /// Fails if this process reads the site's bucket, and one with `config` could not.
    pub async fn check_store_replacement(&self, config: &StoreConfig) -> anyhow::Result<()> {
        let state = self.get_applied_state();
        // The new process judges a table that does not open, because its environment may differ.
        let (true, Ok(marker), Ok(bucket)) = (
            is_bucket_in_use(&state),
            get_marker(&state),
            config.open_bucket(),
        ) else {
            return Ok(());
        };
        let mut result = Ok(());
        for _ in 0..REPLACEMENT_ATTEMPT_COUNT {
            result = match &bucket {
                Some(bucket) => self.read_marker_in(bucket, marker).await.map(drop),
                None => Err(anyhow!("it has no `store.url`")),
            };
            if result.is_ok() || self.read_marker(marker).await.is_err() {
                return Ok(());
            }
        }
        result
    }

    /// Returns `false` if this origin has no bucket, or one that has nothing of the site.
    pub(super) async fn has_marker(&self, marker: u64) -> anyhow::Result<bool> {
        match self.read_marker(marker).await {
            Err(error) if error.is::<MissingMarker>() || self.0.bucket.bucket.is_none() => {
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    /// Makes this cluster the owner of the bucket, unless it is a rehearsal.
    pub(super) async fn write_marker(&self, state: &CatalogState) -> anyhow::Result<()> {
        if let Some(identity) = get_site_identity(state) {
            let (bucket, marker) = (self.0.bucket.get_bucket()?, get_marker(state)?);
            // In the other order, a crash could leave a replaced cluster's epoch without its rank.
            (bucket.write_metadata(MetadataKey::Marker(marker), &[identity.epoch])).await?;
            (bucket.write_metadata(MetadataKey::Owner(marker), &get_rank(identity))).await?;
        }
        Ok(())
    }

    /// Takes the bucket from a replaced cluster of release 0.5.0 that has since raised the marker's epoch. The
    /// marker cannot tell that from a later replacement, so only an operator's command does this.
    pub(super) async fn override_marker_epoch(&self, state: &CatalogState) -> anyhow::Result<()> {
        if let Some(identity) = get_site_identity(state)
            && identity.replacement_epoch > 0
            && let rank = get_rank(identity)
            && let Some(marker) = state.get_bucket().get_summary().get_binding_marker()
            && let content = self.read_marker_content(marker).await?
            && content.owner <= Some(rank)
            && content.find_successor(rank).is_some()
        {
            self.write_marker(state).await?;
        }
        Ok(())
    }

    fn record_marker_check(
        &self,
        marker: u64,
        result: &anyhow::Result<MarkerContent>,
    ) -> MarkerCheck {
        let mut last_check = self.0.bucket.marker_check.lock();
        let previous = last_check.take().filter(|check| check.marker == marker);
        let error = result.as_ref().err();
        let check = MarkerCheck {
            marker,
            error: error.map(|error| format!("{error:#}")),
            failing_since: error.map(|_| {
                (previous.as_ref().and_then(|check| check.failing_since))
                    .unwrap_or_else(Instant::now)
            }),
            owner: (result.as_ref().ok().and_then(|content| content.owner))
                .or(previous.as_ref().and_then(|check| check.owner)),
        };
        match (previous.and_then(|check| check.error), &check.error) {
            (None, Some(error)) => tracing::error!("{error}"),
            (Some(_), None) => tracing::info!("the bucket works again"),
            _ => {}
        }
        last_check.insert(check).clone()
    }

    /// Reads the site's marker now. Returns the epoch of the cluster that has replaced this one, if any.
    /// Otherwise it writes a marker that is lost, or is that of an earlier cluster.
    pub(super) async fn check_marker(&self, state: &CatalogState) -> anyhow::Result<Option<u64>> {
        let (marker, started_at) = (get_marker(state)?, Instant::now());
        let result = self.read_marker_content(marker).await;
        let check = self.record_marker_check(marker, &result);
        if result
            .as_ref()
            .is_err_and(|error| error.is::<MissingMarker>())
        {
            self.0.bucket.unchecked_objects.reset(state);
        }
        if result.is_err() {
            self.0.bucket.get_bucket()?.record_failure(started_at);
        }
        let (content, identity) = (result?, state.get_cluster_identity());
        let rank = identity.map(get_rank).unwrap_or_default();
        let owner = check.owner;
        let successor = MarkerContent { owner, ..content }.find_successor(rank);
        if successor.is_none()
            && (content.epoch, content.owner) != (Some(rank[1]), Some(rank))
            && let Err(error) = self.write_marker(state).await
        {
            // A full bucket must stay collectable. Its fence matters only while the marker is another cluster's.
            ensure!(content.epoch.is_none_or(|epoch| epoch == rank[1]), error);
        }
        Ok(successor)
    }

    /// An object in another bucket would be recorded although no other origin can read it.
    pub(super) async fn get_writable_bucket(
        &self,
        state: &CatalogState,
    ) -> anyhow::Result<&Bucket> {
        let marker = state.get_bucket().get_summary().marker;
        let check = self.0.bucket.marker_check.lock().clone();
        if !check.is_some_and(|check| Some(check.marker) == marker && check.error.is_none()) {
            self.check_marker(state).await?;
        }
        self.check_shared_bucket(state).await?;
        self.0.bucket.get_bucket()
    }

    /// Fails if the bucket belongs to another cluster, or is only a copy of the site's.
    pub(super) async fn get_owned_bucket(&self, state: &CatalogState) -> anyhow::Result<&Bucket> {
        ensure!(
            get_site_identity(state).is_some() || !state.is_collection_suspended(),
            "a rehearsal never deletes from the site's bucket"
        );
        if let Some(epoch) = self.check_marker(state).await? {
            bail!("a cluster with the later epoch {epoch} uses the bucket");
        }
        // A full bucket refuses the nonce, and must stay collectable.
        let _ = self.check_shared_bucket(state).await;
        self.0.bucket.replica_check.check_not_refuted()?;
        self.0.bucket.get_bucket()
    }

    /// Fails if another history of the site may need what `state` does not.
    pub(super) async fn get_collectable_bucket(
        &self,
        state: &CatalogState,
    ) -> anyhow::Result<&Bucket> {
        ensure!(!state.is_collection_suspended(), "collection is suspended");
        self.get_owned_bucket(state).await
    }
}

pub(super) fn is_bucket_in_use(state: &CatalogState) -> bool {
    state.get_store_phase() != StorePhase::Local
}

pub(super) async fn check_marker_periodically(replicator: Replicator) {
    let (store, mut next_check_at) = (&replicator.0.bucket, Instant::now());
    loop {
        replicator.wait_for_state(is_bucket_in_use).await;
        let has_failed =
            (store.marker_check.lock().as_ref()).is_none_or(|check| check.error.is_some());
        if has_failed || Instant::now() >= next_check_at {
            next_check_at = Instant::now() + CHECK_INTERVAL;
            let state = replicator.get_applied_state();
            if replicator.check_marker(&state).await.is_ok() {
                let _ = replicator.update_unchecked_objects(&state).await;
                if !store.replica_check.is_proved() {
                    let _ = replicator.check_shared_bucket(&state).await;
                }
            }
        }
        wait_for_tick(TICK_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacement_outranks_a_later_recovery_of_the_former_cluster() {
        let (former, site, recovered_former, recovered_site) = ([0, 0], [5, 5], [0, 9], [5, 7]);
        for (epoch, owner, rank, expected) in [
            (Some(5), Some(site), former, Some(5)),
            (Some(5), Some(site), recovered_former, Some(5)),
            (Some(9), Some(recovered_former), site, None),
            (Some(7), Some(recovered_site), site, Some(7)),
            (None, Some(site), former, Some(5)),
            (None, None, site, None),
            // These epochs are from release 0.5.0.
            (Some(5), None, former, Some(5)),
            (Some(5), Some(former), former, Some(5)),
            (Some(0), None, site, None),
        ] {
            assert_eq!(
                MarkerContent { epoch, owner }.find_successor(rank),
                expected
            );
        }
    }
}
