//! SHA-256 hashes of blobs, computed on demand for the `Digest` field.

use std::{collections::HashSet, sync::Arc};

use aws_lc_rs::digest;
use base64::{Engine, prelude::BASE64_STANDARD};
use parking_lot::Mutex;
use splitkey_record::CHUNK_LENGTH;
use splitkey_store::{BlobRef, BlobStore, ReadError};
use tokio::sync::mpsc;

const MAX_COMPUTATION_COUNT: usize = 4;
const MAX_HASH_COUNT: usize = 100_000;

struct Hashes {
    completed: quick_cache::sync::Cache<BlobRef, String>,
    in_progress: Mutex<HashSet<BlobRef>>,
}

/// Shared by all workers.
#[derive(Clone)]
pub struct Sha256Cache {
    hashes: Arc<Hashes>,
    requests: mpsc::UnboundedSender<BlobRef>,
}

impl Sha256Cache {
    /// Returns the cache and the tokio task that computes its hashes.
    pub fn new(store: BlobStore) -> (Self, impl Future<Output = ()>) {
        let (requests, mut receiver) = mpsc::unbounded_channel();
        let hashes = Arc::new(Hashes {
            completed: quick_cache::sync::Cache::new(MAX_HASH_COUNT),
            in_progress: Mutex::default(),
        });
        let cache = Self {
            hashes: hashes.clone(),
            requests,
        };
        let task = async move {
            while let Some(blob) = receiver.recv().await {
                let (hashes, store) = (hashes.clone(), store.clone());
                tokio::task::spawn_blocking(move || {
                    // The store reports a failed read for repair, and the next request tries again.
                    if let Ok(hash) = compute_hash(blob, &store) {
                        hashes.completed.insert(blob, hash);
                    }
                    hashes.in_progress.lock().remove(&blob);
                });
            }
        };
        (cache, task)
    }

    /// Returns the hash in base64, or asks for its computation and returns `None`.
    pub(crate) fn get_or_request(&self, blob: BlobRef) -> Option<String> {
        let hash = self.hashes.completed.get(&blob);
        if hash.is_none() {
            let mut in_progress = self.hashes.in_progress.lock();
            if in_progress.len() < MAX_COMPUTATION_COUNT && in_progress.insert(blob) {
                let _ = self.requests.send(blob);
            }
        }
        hash
    }
}

fn compute_hash(blob: BlobRef, store: &BlobStore) -> Result<String, ReadError> {
    let mut context = digest::Context::new(&digest::SHA256);
    let mut buffer = vec![0; CHUNK_LENGTH];
    for offset in (0..blob.size).step_by(CHUNK_LENGTH) {
        buffer.truncate((blob.size - offset).min(CHUNK_LENGTH as u64) as usize);
        store.read_local_or_remote(blob, offset, &mut buffer)?;
        context.update(&buffer);
    }
    Ok(BASE64_STANDARD.encode(context.finish()))
}
