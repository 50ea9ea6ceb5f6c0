//! Has other origins pull blobs, and waits until enough of them have.

use std::sync::Arc;

use anyhow::bail;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use splitkey_admin_api::publishing::is_segmented;
use splitkey_catalog::ClusterView;
use splitkey_link::Endpoint;
use splitkey_store::BlobRef;
use tokio::time::sleep;

use super::{Replicator, admin::RequestError, peer_api::StoreBlobs, replicator::PROBE_DELAY};

/// Up to this many bytes, learners do not wait for the voters: round trips cost more than the copies.
const MAX_DIRECT_SIZE: u64 = 256 << 10;

impl Replicator {
    /// Returns once `blobs` are durable: in the site's bucket, or on a majority of the voters of `view`.
    /// The other origins continue in the background. The blobs must already be reserved in the log.
    pub(super) async fn store_on_majority(
        &self,
        view: &ClusterView,
        blobs: Arc<[BlobRef]>,
    ) -> Result<(), RequestError> {
        if blobs.is_empty() {
            return Ok(());
        }
        if self.writes_to_bucket() {
            return self.store_in_bucket(blobs.to_vec()).await;
        }
        let list_members = |is_voter| {
            let members = view.members.iter();
            members
                .filter(move |member| member.is_voter == is_voter)
                .map(|member| member.endpoint.clone())
        };
        let mut requests = FuturesUnordered::from_iter(list_members(true).map(|voter| {
            let name = voter.name.clone();
            let request = self.clone().store_on_member(voter, blobs.clone());
            tokio::spawn(request.map(|result| (name, result)))
        }));
        let is_small = blobs
            .iter()
            .map(|blob| blob.size)
            .fold(0, u64::saturating_add)
            <= MAX_DIRECT_SIZE;
        let (immediate, packed): (Vec<_>, Vec<_>) =
            (blobs.iter().copied()).partition(|blob| is_small || is_segmented(blob));
        self.start_storing_on(list_members(false), immediate.into());
        let (mut holders, mut failures) = (Vec::new(), Vec::new());
        while let Some(reply) = requests.next().await {
            match reply.map_err(RequestError::from_transient)? {
                (name, Ok(())) => holders.push(name),
                (name, Err(error)) => failures.push(format!("{name}: {error:#}")),
            }
            if view.is_quorum(|name| holders.iter().any(|holder| holder == name)) {
                // Learners pull packs only now, and so spread them over several sources.
                self.start_storing_on(list_members(false), packed.into());
                return Ok(());
            }
        }
        Err(RequestError::Unavailable(format!(
            "cannot store the blobs on a majority of the voters ({})",
            failures.join("; ")
        )))
    }

    /// Has `members` pull `blobs` in the background.
    pub(super) fn start_storing_on(
        &self,
        members: impl IntoIterator<Item = Endpoint>,
        blobs: Arc<[BlobRef]>,
    ) {
        for member in members.into_iter().filter(|_| !blobs.is_empty()) {
            let request = self.clone().store_on_member(member, blobs.clone());
            self.0.runtime.spawn(request);
        }
    }

    /// Returns once every origin has stored `blobs`, has failed to, or has stopped responding.
    pub(super) async fn store_on_all(&self, blobs: Arc<[BlobRef]>) {
        if self.writes_to_bucket() {
            return;
        }
        let view = self.get_cluster_view();
        let members = view.members.iter().map(|member| &member.endpoint);
        let responsive = members.filter(|member| !self.0.catalog.is_silent(&member.name));
        let requests = responsive.map(|member| async {
            let request = self.clone().store_on_member(member.clone(), blobs.clone());
            // The barrier's probes cover a silence that began before this request.
            let barrier_silence = async {
                while !self.0.catalog.is_silent(&member.name) {
                    sleep(PROBE_DELAY).await;
                }
            };
            tokio::select! {
                _ = self.run_unless_silent(member, request) => {}
                () = barrier_silence => {}
            }
        });
        futures::future::join_all(requests).await;
    }

    pub(super) async fn store_on_member(
        self,
        member: Endpoint,
        blobs: Arc<[BlobRef]>,
    ) -> anyhow::Result<()> {
        let missing = if member.name == self.0.name {
            self.0
                .disk_probe
                .run_unless_stalled(self.store_locally(blobs.to_vec()))
                .await?
        } else {
            self.0
                .store_client
                .invoke(StoreBlobs, &member, &blobs.to_vec())
                .await?
        };
        match missing.first() {
            Some(blob) => bail!(
                "cannot fetch {} blobs, such as {}, or has no disk space for them",
                missing.len(),
                blob.hash
            ),
            None => Ok(()),
        }
    }
}
