//! Renews the origins' leases on the blobs that digest-mode clients are reading.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use splitkey_link::{Credentials, Endpoint, digest::RenewLeases, rpc};
use splitkey_store::BlobRef;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps a request within the size limit of an edge's messages.
const BLOBS_PER_REQUEST: usize = 1024;

/// Each read in progress holds a clone of its blob's token.
#[derive(Clone, Default)]
pub struct LeaseRenewer(Arc<Mutex<HashMap<BlobRef, Arc<()>>>>);

impl LeaseRenewer {
    /// Must be called on a tokio runtime.
    pub fn start(credentials: &Credentials, origins: watch::Receiver<Vec<Endpoint>>) -> Self {
        let (renewer, client) = (Self::default(), rpc::Client::new(credentials.clone()));
        let handle = renewer.clone();
        splitkey_link::spawn_supervised(async move {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                let (blobs, origins) = (renewer.list_active_blobs(), origins.borrow().clone());
                let requests = blobs.chunks(BLOBS_PER_REQUEST).flat_map(|blobs| {
                    let client = &client;
                    origins.iter().map(move |origin| async move {
                        let blobs = blobs.to_vec();
                        let request = client.invoke(RenewLeases, origin, &blobs);
                        timeout(RENEWAL_INTERVAL, request).await
                    })
                });
                // A lease outlasts many failed renewals.
                futures::future::join_all(Vec::from_iter(requests)).await;
            }
        });
        handle
    }

    /// The lease on `blob` is renewed until the result is dropped.
    pub fn begin_read(&self, blob: BlobRef) -> Arc<()> {
        self.0.lock().entry(blob).or_default().clone()
    }

    fn list_active_blobs(&self) -> Vec<BlobRef> {
        let mut tokens = self.0.lock();
        tokens.retain(|_, token| Arc::strong_count(token) > 1);
        tokens.keys().copied().collect()
    }
}
