//! Sends and receives [packs](pack).

use std::{
    io::{self, Write},
    sync::Arc,
};

use axum::body::Body;
use rustc_hash::FxHashSet;
use splitkey_admin_api::pack;
use splitkey_store::{BlobRef, Segment};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Replicator, admin::RequestError, metrics::SENT_BYTES};

/// Uploads and downloads of one credential, each of which has a thread. A publish has up to 32.
const MAX_CLIENT_TRANSFERS: usize = 1024;
/// The blobs of a pack whose remote reads overlap: from other origins, and from a bucket.
const READ_AHEAD_COUNTS: [usize; 2] = [8, 32];

impl Replicator {
    /// Fails if the credential `name` has [`MAX_CLIENT_TRANSFERS`] in progress.
    pub(super) fn acquire_client_permit(
        &self,
        name: &Arc<str>,
    ) -> Result<OwnedSemaphorePermit, RequestError> {
        let create_permits = || Arc::new(Semaphore::new(MAX_CLIENT_TRANSFERS));
        let permits = self
            .0
            .client_permits
            .lock()
            .entry(name.clone())
            .or_insert_with(create_permits)
            .clone();
        permits.try_acquire_owned().map_err(|_| {
            RequestError::Unavailable(format!(
                "{name} already has {MAX_CLIENT_TRANSFERS} transfers at this origin"
            ))
        })
    }

    /// Stores a pack durably and returns its blobs. After a failure, the complete ones are kept.
    pub(super) async fn receive_pack(&self, body: Body) -> io::Result<Arc<[BlobRef]>> {
        let inner = self.0.clone();
        pack::receive_body(body, move |body| {
            let (blobs, input) = pack::decode_body::<Vec<BlobRef>>(body)?;
            pack::store_pack(blobs, input, &inner.store, |size| {
                inner.free_space.reserve_space(size)
            })
            .map(Arc::from)
        })
        .await
    }

    /// The pack ends early at a blob that is missing or corrupt here, which the store then reports.
    pub(super) fn send_peer_pack(&self, blobs: Vec<BlobRef>) -> Body {
        let (store, header, mut buffer) = (self.0.store.clone(), blobs.clone(), Vec::new());
        let write_content = move |index: usize, output: &mut dyn Write| {
            pack::write_stored_blob(&store, blobs[index], &mut buffer, output)?;
            SENT_BYTES.inc_by(blobs[index].size);
            Ok(())
        };
        pack::encode_pack(&header, write_content).0
    }

    /// Reads remotely what is missing or corrupt here. The blobs in `absent` are known to be missing.
    pub(super) fn send_client_pack(
        &self,
        blobs: Vec<BlobRef>,
        absent: FxHashSet<BlobRef>,
        permit: impl Send + 'static,
    ) -> Body {
        let (store, header, mut buffer) = (
            self.0.store.clone(),
            blobs.clone(),
            vec![0; pack::CHUNK_SIZE],
        );
        let mut read_ahead_end = 0;
        let read_ahead_count = READ_AHEAD_COUNTS[usize::from(store.is_cache())];
        let write_content = move |index: usize, output: &mut dyn Write| {
            let (blob, _permit) = (blobs[index], &permit);
            let end = blobs.len().min(index + read_ahead_count);
            for &blob in &blobs[std::mem::replace(&mut read_ahead_end, end)..end] {
                if let Some(reader) = store.get_remote_reader().filter(|_| absent.contains(&blob)) {
                    Segment::list(blob)
                        .take(1)
                        .for_each(|segment| reader.read_ahead(segment));
                }
            }
            for offset in (0..blob.size).step_by(pack::CHUNK_SIZE) {
                let chunk =
                    &mut buffer[..(blob.size - offset).min(pack::CHUNK_SIZE as u64) as usize];
                store.read_local_or_remote(blob, offset, chunk)?;
                output.write_all(chunk)?;
            }
            Ok(())
        };
        pack::encode_pack(&header, write_content).0
    }
}
