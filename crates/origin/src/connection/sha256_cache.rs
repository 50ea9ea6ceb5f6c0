//! SHA-256 digests of blobs, computed on demand for the `Digest` field.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use aws_lc_rs::digest;
use base64::{Engine, prelude::BASE64_STANDARD};
use parking_lot::Mutex;
use splitkey_store::{BlobRef, BlobStore, ReadError};

const MAX_THREAD_COUNT: usize = 4;
const MAX_DIGEST_COUNT: usize = 100_000;
const READ_LENGTH: usize = 1 << 20;

#[derive(Default)]
struct State {
    digests: HashMap<BlobRef, String>,
    in_progress: HashSet<BlobRef>,
}

/// Shared by all workers.
#[derive(Clone, Default)]
pub struct Sha256Cache(Arc<Mutex<State>>);

impl Sha256Cache {
    /// Returns the digest in base64, or starts to compute it and returns `None`.
    pub(crate) fn get_or_start(&self, blob: BlobRef, store: &BlobStore) -> Option<String> {
        let mut state = self.0.lock();
        let digest = state.digests.get(&blob).cloned();
        if digest.is_none()
            && state.in_progress.len() < MAX_THREAD_COUNT
            && state.in_progress.insert(blob)
        {
            let (cache, store) = (self.clone(), store.clone());
            std::thread::spawn(move || {
                // The store reports a failed read for repair, and the next call tries again.
                let result = compute_digest(blob, &store);
                let mut state = cache.0.lock();
                state.in_progress.remove(&blob);
                if state.digests.len() == MAX_DIGEST_COUNT {
                    state.digests.clear();
                }
                state.digests.extend(result.map(|digest| (blob, digest)));
            });
        }
        digest
    }
}

fn compute_digest(blob: BlobRef, store: &BlobStore) -> Result<String, ReadError> {
    let mut context = digest::Context::new(&digest::SHA256);
    let mut buffer = vec![0; READ_LENGTH];
    for offset in (0..blob.size).step_by(READ_LENGTH) {
        buffer.truncate((blob.size - offset).min(READ_LENGTH as u64) as usize);
        store.read_verified(blob, offset, &mut buffer)?;
        context.update(&buffer);
    }
    Ok(BASE64_STANDARD.encode(context.finish()))
}
