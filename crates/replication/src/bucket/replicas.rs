//! Tells the site's bucket from a replica, which has the marker too. An origin writes a new nonce, and a
//! majority of the voters must find it in their buckets.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use splitkey_bucket::MetadataKey;
use splitkey_catalog::CatalogState;
use splitkey_store::BlobRef;
use tokio::time::timeout;

use crate::{
    Replicator,
    peer_api::{NonceRequest, ReadNonce},
};

/// The other origins may be restarted with another bucket.
const PROOF_LIFETIME: Duration = Duration::from_secs(60);
/// Requests that wait for one comparison share its result, whatever it is.
const RESULT_LIFETIME: Duration = Duration::from_millis(250);
const REPLY_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Default)]
enum Verdict {
    #[default]
    Unknown,
    /// For the bucket with this marker.
    Proved(u64),
    /// The voters that lack the nonce leave no majority. They need not be one.
    Refuted {
        names: Vec<String>,
        is_majority: bool,
    },
}

#[derive(Default)]
pub(super) struct ReplicaCheck {
    verdict: Mutex<Verdict>,
    /// The duration of the last comparison, and why it gave no verdict. Held during a comparison.
    last_comparison: tokio::sync::Mutex<Option<(Range<Instant>, Option<String>)>>,
    /// When an origin without a proof last compared. It may have been restarted with another bucket.
    doubted_at: Mutex<Option<Instant>>,
}

impl ReplicaCheck {
    pub fn is_proved(&self) -> bool {
        matches!(*self.verdict.lock(), Verdict::Proved(_))
    }

    pub fn is_outvoted(&self) -> bool {
        matches!(
            *self.verdict.lock(),
            Verdict::Refuted {
                is_majority: true,
                ..
            }
        )
    }

    pub fn check_not_refuted(&self) -> anyhow::Result<()> {
        match &*self.verdict.lock() {
            Verdict::Refuted { names, .. } => bail!(
                "what this origin writes does not reach the bucket of {}: `store.url` or \
                 `store.endpoint` names a copy of the site's bucket",
                names.join(", ")
            ),
            _ => Ok(()),
        }
    }
}

impl Replicator {
    pub(super) async fn read_nonce(&self, request: NonceRequest) -> anyhow::Result<Option<u64>> {
        if !request.is_proved {
            *self.0.bucket.replica_check.doubted_at.lock() = Some(Instant::now());
        }
        let key = MetadataKey::Nonce(request.namespace, request.name_hash);
        let nonce = self.0.bucket.get_bucket()?.read_metadata(key).await?;
        if nonce.is_none() {
            self.read_marker(request.marker).await?;
        }
        Ok(nonce.map(|[nonce]| nonce))
    }

    /// Fails if too few voters can read their buckets for a verdict.
    async fn compare_buckets(&self, state: &CatalogState, marker: u64) -> anyhow::Result<Verdict> {
        let view = self.get_cluster_view();
        if view.is_quorum(|name| name == self.0.name) {
            return Ok(Verdict::Proved(marker));
        }
        let identity = (state.get_cluster_identity()).context("the cluster has no identity yet")?;
        let name_hash = BlobRef::from_content(self.0.name.as_bytes()).hash.0;
        let request = NonceRequest {
            marker,
            namespace: identity.into(),
            name_hash: u64::from_le_bytes(std::array::from_fn(|index| name_hash[index])),
            is_proved: self.0.bucket.replica_check.is_proved(),
        };
        let (key, nonce) = (
            MetadataKey::Nonce(request.namespace, request.name_hash),
            rand::random(),
        );
        (self
            .0
            .bucket
            .get_bucket()?
            .write_metadata(key, &[nonce])
            .await)
            .map_err(|error| anyhow::anyhow!("cannot write to the bucket: {error}"))?;
        let mut voters = self.list_peers();
        voters.retain(|peer| view.voter_sets.iter().any(|set| set.contains(&peer.name)));
        let mut replies = FuturesUnordered::from_iter(voters.iter().map(|peer| async move {
            // The request must also reach a voter whose reply is not needed, since it may end that voter's proof.
            let (replicator, recipient) = (self.clone(), peer.clone());
            let reply = self.0.runtime.spawn(async move {
                let reply = (replicator.0.control_client).invoke(ReadNonce, &recipient, &request);
                timeout(
                    REPLY_TIMEOUT,
                    replicator.run_unless_silent(&recipient, reply),
                )
                .await
            });
            match reply.await.ok()?.ok()?.ok()? {
                Ok(read_nonce) => Some((peer.name.clone(), read_nonce == Some(nonce))),
                // Release 0.5.0 knows only that it has the marker.
                Err(error) => error.is_unknown_route().then(|| (peer.name.clone(), true)),
            }
        }));
        let (mut agreeing, mut names) = (vec![self.0.name.clone()], Vec::new());
        let contains = |names: &[String], name: &str| names.iter().any(|other| other == name);
        while let Some(reply) = replies.next().await {
            match reply {
                Some((name, true)) => agreeing.push(name),
                Some((name, false)) => names.push(name),
                None => {}
            }
            if view.is_quorum(|name| contains(&agreeing, name)) {
                return Ok(Verdict::Proved(marker));
            }
        }
        if view.is_quorum(|name| !contains(&names, name)) {
            bail!("no majority of the voters can read what this origin writes to the bucket");
        }
        let is_majority = view.is_quorum(|name| contains(&names, name));
        Ok(Verdict::Refuted { names, is_majority })
    }

    /// Fails unless a majority of the voters has once found this origin's nonce, and none has refuted that since.
    pub(super) async fn check_shared_bucket(&self, state: &CatalogState) -> anyhow::Result<()> {
        self.check_proof(state, None).await
    }

    /// Fails if a new comparison refutes this origin: an object that seems lost may be in a bucket to which the
    /// other origins have just moved. It needs no proof, since a full bucket refuses the nonce.
    pub(super) async fn check_not_replica(&self, state: &CatalogState) -> anyhow::Result<()> {
        let _ = self.check_proof(state, Some(Instant::now())).await;
        self.0.bucket.replica_check.check_not_refuted()
    }

    /// Repeats the comparison if it has expired, or began before `earliest_start` or the last doubt.
    async fn check_proof(
        &self,
        state: &CatalogState,
        earliest_start: Option<Instant>,
    ) -> anyhow::Result<()> {
        let marker = (state.get_bucket().get_summary().marker).context("the site has no bucket")?;
        let check = &self.0.bucket.replica_check;
        let is_proved = || matches!(*check.verdict.lock(), Verdict::Proved(own) if own == marker);
        let earliest_start = earliest_start.max(*check.doubted_at.lock());
        let mut last_comparison = check.last_comparison.lock().await;
        let lifetime = match is_proved() {
            true => PROOF_LIFETIME,
            false => RESULT_LIFETIME,
        };
        if (last_comparison.as_ref()).is_none_or(|(times, _)| {
            times.end.elapsed() >= lifetime || Some(times.start) < earliest_start
        }) {
            let started_at = Instant::now();
            let mut result = self.compare_buckets(state, marker).await;
            // The process that this one has replaced may have overwritten the nonce.
            if matches!(result, Ok(Verdict::Refuted { .. })) && check.check_not_refuted().is_ok() {
                result = self.compare_buckets(state, marker).await;
            }
            let error = result.map(|verdict| *check.verdict.lock() = verdict).err();
            *last_comparison = Some((
                started_at..Instant::now(),
                error.map(|error| format!("{error:#}")),
            ));
        }
        check.check_not_refuted()?;
        match last_comparison
            .as_ref()
            .and_then(|(_, error)| error.clone())
        {
            _ if is_proved() => Ok(()),
            error => bail!(error.unwrap_or_else(|| "the site has just changed its bucket".into())),
        }
    }
}
