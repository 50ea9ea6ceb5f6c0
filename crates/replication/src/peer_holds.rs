//! Keeps the other origins from deleting a blob that this one serves from their copies. Pins and leases
//! are local, so each origin names to its peers the pinned and leased blobs that it lacks.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use splitkey_store::BlobRef;
use tokio::time::{sleep, timeout};

use super::{Replicator, peer_api::HoldBlobs, replicator::ReplicatorState};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The holds of an origin that has died or is cut off end after this time.
const HOLD_DURATION: Duration = Duration::from_secs(15);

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

/// A blob stops counting as missing when its generation expires, so those of `held` are kept.
fn list_blobs_to_hold(inner: &ReplicatorState, held: &FxHashSet<BlobRef>) -> FxHashSet<BlobRef> {
    let pinned = inner.store.list_pins().into_iter().map(|(blob, _)| blob);
    let leased = inner
        .store
        .list_leases()
        .into_iter()
        .map(|lease| lease.blob);
    (pinned.chain(leased))
        .filter(|blob| held.contains(blob) || inner.inventory.is_known_missing(*blob))
        .filter(|blob| !inner.store.contains(*blob))
        .collect()
}

pub(super) async fn send_holds_periodically(replicator: Replicator) {
    let (mut held, mut sent_at) = (Arc::new(FxHashSet::default()), Instant::now());
    loop {
        sleep(CHECK_INTERVAL).await;
        if held.is_empty() && !replicator.0.inventory.has_known_missing() {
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
