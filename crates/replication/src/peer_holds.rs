//! Keeps the other origins from deleting a blob that this one serves from their copies. Pins and leases
//! are local, so an origin asks its peers before each deletion for the pinned and leased blobs that they
//! lack. Each also announces those, for the times when it cannot answer.

use std::{
    collections::HashMap,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use splitkey_store::{BlobRef, BlobStore};
use tokio::time::timeout;

use super::{
    Replicator,
    peer_api::{GetHolds, HoldBlobs},
    replicator::ReplicatorState,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The holds of an origin that has died or is cut off end after this time.
const HOLD_DURATION: Duration = Duration::from_secs(15);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

struct Hold {
    blobs: FxHashSet<BlobRef>,
    expires_at: Instant,
}

/// What each peer has last named. A hold only prevents deletion: it permits no fill, and is not passed on.
#[derive(Default)]
pub(super) struct PeerHolds(Mutex<HashMap<Arc<str>, Hold>>);

impl PeerHolds {
    /// Replaces the holds of `peer_name`.
    pub fn set_holds(&self, peer_name: Arc<str>, blobs: FxHashSet<BlobRef>, now: Instant) {
        let expires_at = now + HOLD_DURATION;
        self.0.lock().insert(peer_name, Hold { blobs, expires_at });
    }

    pub fn is_held(&self, blob: BlobRef, now: Instant) -> bool {
        (self.0.lock().values()).any(|hold| now < hold.expires_at && hold.blobs.contains(&blob))
    }
}

fn iter_pinned_or_leased(store: &BlobStore) -> impl Iterator<Item = BlobRef> {
    let pinned = store.list_pins().into_iter().map(|(blob, _)| blob);
    pinned.chain(store.list_leases().into_iter().map(|lease| lease.blob))
}

impl Replicator {
    /// Returns those of `candidates`, or of all blobs, that this origin has pinned or leased and lacks.
    pub(super) async fn list_holds(
        &self,
        candidates: Option<Vec<BlobRef>>,
    ) -> io::Result<FxHashSet<BlobRef>> {
        let listing = self.run_blocking(|ReplicatorState { store, .. }| {
            let blobs = match candidates {
                Some(blobs) => {
                    Vec::from_iter(blobs.into_iter().filter(|blob| store.is_pinned(*blob)))
                }
                None => iter_pinned_or_leased(store).collect(),
            };
            store.select_absent(blobs).into_iter().collect()
        });
        self.0.disk_probe.run_unless_stalled(listing).await
    }

    /// Records each responsive peer's [`Self::list_holds`].
    pub(super) async fn query_holds(&self, candidates: Option<Vec<BlobRef>>) {
        let (peers, candidates) = (self.list_peers(), &candidates);
        let peers = (peers.iter()).filter(|peer| !self.0.catalog.is_silent(&peer.name));
        join_all(peers.map(|peer| async move {
            let request = self.0.control_client.invoke(GetHolds, peer, candidates);
            let reply = timeout(QUERY_TIMEOUT, self.run_unless_silent(peer, request));
            if let Ok(Ok(Ok(blobs))) = reply.await {
                let holds = &self.0.inventory.queried_holds;
                holds.set_holds(peer.name.as_str().into(), blobs, Instant::now());
            }
        }))
        .await;
    }
}

/// A blob stops counting as missing when its generation expires, so those of `held` are kept.
fn list_blobs_to_hold(inner: &ReplicatorState, held: &FxHashSet<BlobRef>) -> FxHashSet<BlobRef> {
    iter_pinned_or_leased(&inner.store)
        .filter(|blob| held.contains(blob) || inner.inventory.is_known_missing(*blob))
        .filter(|blob| !inner.store.contains(*blob))
        .collect()
}

pub(super) async fn send_holds_periodically(replicator: Replicator) {
    // The pins and leases of an earlier process may be on blobs that are no longer retained.
    let restored = replicator.list_holds(None).await.unwrap_or_default();
    let (mut held, mut sent_at) = (Arc::new(restored), Instant::now());
    loop {
        splitkey_link::wait_for_tick(CHECK_INTERVAL).await;
        if held.is_empty() && !replicator.0.inventory.may_have_missing() {
            continue;
        }
        let previous = held.clone();
        let blobs = replicator.run_blocking(move |inner| list_blobs_to_hold(inner, &previous));
        let blobs = Arc::new(blobs.await);
        if blobs != held || !blobs.is_empty() && sent_at.elapsed() >= RENEWAL_INTERVAL {
            (held, sent_at) = (blobs, Instant::now());
            for peer in replicator.list_peers() {
                let (client, blobs) = (replicator.0.control_client.clone(), held.clone());
                // The next renewal or the expiry corrects a request that fails or is overtaken.
                tokio::spawn(async move {
                    let _ =
                        timeout(RENEWAL_INTERVAL, client.invoke(HoldBlobs, &peer, &*blobs)).await;
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_lasts_until_its_peer_omits_it_or_it_expires() {
        let (holds, blob, now) = (
            PeerHolds::default(),
            BlobRef::from_content(b"a"),
            Instant::now(),
        );
        for name in ["a", "b"] {
            holds.set_holds(name.into(), [blob].into_iter().collect(), now);
        }
        holds.set_holds("a".into(), FxHashSet::default(), now);
        assert!(holds.is_held(blob, now) && !holds.is_held(blob, now + HOLD_DURATION));
        holds.set_holds("b".into(), FxHashSet::default(), now);
        assert!(!holds.is_held(blob, now));
    }
}
