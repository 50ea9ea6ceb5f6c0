//! Has other origins pull blobs, or pushes small ones, and waits until enough of them have stored them.

use std::{io, sync::Arc, time::Instant};

use anyhow::bail;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use rustc_hash::FxHashSet;
use splitkey_admin_api::{
    pack,
    publishing::{MAX_INLINE_SIZE, is_segmented},
};
use splitkey_catalog::ClusterView;
use splitkey_link::Endpoint;
use splitkey_store::BlobRef;
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use super::{
    Replicator,
    admin::RequestError,
    peer_api::{Push, PushBlobs, StoreBlobs},
    replicator::PROBE_DELAY,
};

/// Returns once the voters of `view` that have answered one of `replies` with success are a majority, with
/// the names of all that have answered.
async fn wait_for_majority(
    view: &ClusterView,
    replies: &mut FuturesUnordered<JoinHandle<(String, anyhow::Result<()>)>>,
) -> Result<Vec<String>, RequestError> {
    let (mut holders, mut failures, mut answered) = (Vec::new(), Vec::new(), Vec::new());
    while let Some(reply) = replies.next().await {
        let (name, result) = reply.map_err(RequestError::from_transient)?;
        answered.push(name.clone());
        match result {
            Ok(()) => holders.push(name),
            Err(error) => failures.push(format!("{name}: {error:#}")),
        }
        if view.is_quorum(|name| holders.iter().any(|holder| holder == name)) {
            return Ok(answered);
        }
    }
    Err(RequestError::Unavailable(format!(
        "cannot store the blobs on a majority of the voters ({})",
        failures.join("; ")
    )))
}

fn check_stored(missing: &[BlobRef]) -> anyhow::Result<()> {
    match missing.first() {
        Some(blob) => bail!(
            "cannot fetch {} blobs, such as {}, or has no disk space for them",
            missing.len(),
            blob.hash
        ),
        None => Ok(()),
    }
}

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
        // Round trips then cost more than the copies, so learners do not wait for the voters.
        let is_small = blobs
            .iter()
            .map(|blob| blob.size)
            .fold(0, u64::saturating_add)
            <= MAX_INLINE_SIZE;
        let (immediate, packed): (Vec<_>, Vec<_>) =
            (blobs.iter().copied()).partition(|blob| is_small || is_segmented(blob));
        self.start_storing_on(list_members(false), immediate.into());
        wait_for_majority(view, &mut requests).await?;
        // Learners pull packs only now, and so spread them over several sources.
        self.start_storing_on(list_members(false), packed.into());
        Ok(())
    }

    /// Sends `contents` to every origin, which pulls the rest of `blobs`. Returns once a majority of the voters
    /// of `view` has them all, and the others have too or have had twice that time more. The blobs must
    /// already be reserved in the log.
    pub(super) async fn push_to_members(
        &self,
        view: &ClusterView,
        blobs: Vec<BlobRef>,
        contents: Vec<(BlobRef, Bytes)>,
    ) -> Result<(), RequestError> {
        if blobs.is_empty() {
            return Ok(());
        }
        let (push, started_at) = (Push { blobs, contents }, Instant::now());
        let mut replies = FuturesUnordered::from_iter(view.members.iter().map(|member| {
            let (replicator, member, push) = (self.clone(), member.endpoint.clone(), push.clone());
            tokio::spawn(async move {
                let result = replicator.push_to_member(&member, push).await;
                (member.name, result)
            })
        }));
        let mut answered = wait_for_majority(view, &mut replies).await?;
        // An origin that lacks a blob must read it from another for the first requests.
        let wait_for_others = async {
            let mut names = view.members.iter().map(|member| &member.endpoint.name);
            while let Some(name) = names.find(|name| !self.0.catalog.is_silent(name)) {
                while !answered.contains(name)
                    && let Some(reply) = replies.next().await
                {
                    answered.extend(reply.map(|(name, _)| name));
                }
            }
        };
        let _ = timeout(2 * started_at.elapsed(), wait_for_others).await;
        Ok(())
    }

    async fn push_to_member(&self, member: &Endpoint, push: Push) -> anyhow::Result<()> {
        check_stored(&match member.name == self.0.name {
            true => self.store_push(push).await?,
            false => self.0.store_client.invoke(PushBlobs, member, &push).await?,
        })
    }

    /// Returns the blobs of `push` that this origin still lacks.
    pub(super) async fn store_push(&self, push: Push) -> io::Result<Vec<BlobRef>> {
        let store_contents = self.run_blocking(move |inner| {
            let mut missing = FxHashSet::from_iter(inner.inventory.find_missing(push.blobs));
            let (blobs, contents): (Vec<_>, Vec<_>) = (push
                .contents
                .into_iter()
                .filter(|(blob, _)| missing.remove(blob)))
            .unzip();
            if !blobs.is_empty() {
                let reserve_space = |size| inner.free_space.reserve_space(size);
                pack::store_pack(blobs, &contents.concat()[..], &inner.store, reserve_space)?;
            }
            io::Result::Ok(Vec::from_iter(missing))
        });
        let store_all = async {
            let missing = store_contents.await?;
            Ok(match missing.is_empty() {
                true => missing,
                false => self.store_locally(missing).await,
            })
        };
        self.0.disk_probe.run_unless_stalled(store_all).await?
    }

    /// Returns once the voter `name` has left the read barrier's probes unanswered for an election timeout.
    pub(super) async fn wait_for_barrier_silence(&self, name: &str) {
        while !self.0.catalog.is_silent(name) {
            sleep(PROBE_DELAY).await;
        }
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
            tokio::select! {
                _ = self.run_unless_silent(member, request) => {}
                () = self.wait_for_barrier_silence(&member.name) => {}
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
        check_stored(&missing)
    }
}
