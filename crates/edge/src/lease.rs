//! Renews the origins' leases on the blobs that digest-mode clients are reading.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use splitkey_link::{Credentials, Endpoint, digest::RenewLeases, rpc};
use splitkey_store::{BlobRef, SEGMENT_SIZE};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps a request within the size limit of an edge's messages.
const BLOBS_PER_REQUEST: usize = 1024;
/// Bounds the rate of the renewals that new reads cause.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Default)]
pub struct LeaseRenewer(Arc<RenewerState>);

#[derive(Default)]
struct RenewerState {
    /// Each read in progress holds a clone of its blob's token.
    tokens: Mutex<HashMap<BlobRef, Arc<()>>>,
    /// Blobs of several segments whose first read has just begun.
    new_blobs: Mutex<Vec<BlobRef>>,
    new_blob_signal: Notify,
}

impl LeaseRenewer {
    /// Must be called on a tokio runtime.
    pub fn start(credentials: &Credentials, origins: watch::Receiver<Vec<Endpoint>>) -> Self {
        let (renewer, client) = (Self::default(), rpc::Client::new(credentials.clone()));
        let (state, handle) = (renewer.0.clone(), renewer.clone());
        let (new_client, new_origins) = (client.clone(), origins.clone());
        splitkey_link::spawn_supervised(async move {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                let origins = origins.borrow().clone();
                renew_leases(client.clone(), origins, renewer.list_active_blobs()).await;
            }
        });
        // Until its first renewal, only the origin that sent the manifest has a lease.
        splitkey_link::spawn_supervised(async move {
            loop {
                state.new_blob_signal.notified().await;
                let blobs = std::mem::take(&mut *state.new_blobs.lock());
                let origins = new_origins.borrow().clone();
                tokio::spawn(renew_leases(new_client.clone(), origins, blobs));
                sleep(MIN_RENEWAL_INTERVAL).await;
            }
        });
        handle
    }

    /// The lease on `blob` is renewed until the result is dropped.
    pub fn begin_read(&self, blob: BlobRef) -> Arc<()> {
        let create_token = || {
            // A blob of one segment is filled when its read begins.
            if blob.size > SEGMENT_SIZE {
                self.0.new_blobs.lock().push(blob);
                self.0.new_blob_signal.notify_one();
            }
            Arc::default()
        };
        (self
            .0
            .tokens
            .lock()
            .entry(blob)
            .or_insert_with(create_token))
        .clone()
    }

    fn list_active_blobs(&self) -> Vec<BlobRef> {
        let mut tokens = self.0.tokens.lock();
        tokens.retain(|_, token| Arc::strong_count(token) > 1);
        tokens.keys().copied().collect()
    }
}

/// A lease outlasts many failed renewals, so failures are ignored.
async fn renew_leases(client: rpc::Client, origins: Vec<Endpoint>, blobs: Vec<BlobRef>) {
    let mut requests = Vec::new();
    for blobs in blobs.chunks(BLOBS_PER_REQUEST) {
        for origin in &origins {
            let (client, blobs) = (&client, blobs.to_vec());
            requests.push(async move {
                timeout(RENEWAL_INTERVAL, client.invoke(RenewLeases, origin, &blobs)).await
            });
        }
    }
    futures::future::join_all(requests).await;
}
