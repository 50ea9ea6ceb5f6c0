//! Streams a publisher's uploads to the bucket, through memory, and checks that a commit's blobs are there.

use std::{
    io::{self, Read},
    sync::{Arc, Weak},
};

use axum::body::Body;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use splitkey_admin_api::{pack, publishing::Stripe};
use splitkey_bucket::layout::{MAX_PART_SIZE, MAX_UNSTRIPED_SIZE, STRIPE_COUNT, count_parts};
use splitkey_catalog::{
    CatalogState,
    state::{ObjectName, StoredObject},
};
use splitkey_store::{BlobRef, Proof, Segment, VerifiedSegment, stream::get_encoded_size};
use tokio::{
    sync::{OnceCell, watch},
    time::timeout,
};

use super::{
    upload_memory::{MemoryPermit, UploadMemory},
    writer::{ObjectWriter, UploadScope, check_blob_size},
};
use crate::{Replicator, admin::RequestError};

const PACK_REQUEST_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Uploads {
    memory: Arc<UploadMemory>,
    striped: Mutex<FxHashMap<BlobRef, Weak<StripedUpload>>>,
}

/// Shared by the stripes of one blob.
struct StripedUpload {
    _scope: Arc<UploadScope>,
    name: ObjectName,
    /// Which stripes are durable. It also signals each segment that arrives.
    progress: watch::Sender<[bool; STRIPE_COUNT as usize]>,
    /// Cloned by each stripe that is being received or written, which has timeouts of its own.
    activity: Arc<()>,
    record: OnceCell<()>,
}

impl Uploads {
    fn join_striped_upload(&self, blob: BlobRef, scope: &Arc<UploadScope>) -> Arc<StripedUpload> {
        let mut uploads = self.striped.lock();
        uploads.retain(|_, upload| upload.strong_count() > 0);
        let existing = uploads.get(&blob).and_then(Weak::upgrade);
        // A recorded object may have been damaged or deleted since.
        (existing.filter(|upload| !upload.record.initialized())).unwrap_or_else(|| {
            let upload = Arc::new(StripedUpload {
                _scope: scope.clone(),
                name: scope.create_name(),
                progress: watch::Sender::default(),
                activity: Arc::default(),
                record: OnceCell::new(),
            });
            uploads.insert(blob, Arc::downgrade(&upload));
            upload
        })
    }
}

fn reject_content(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

fn read_bytes(input: &mut impl Read, size: u64) -> io::Result<Bytes> {
    let mut content = vec![0; size as usize];
    input.read_exact(&mut content)?;
    Ok(content.into())
}

/// Holds its memory until the bucket has the last of its slices.
struct ReservedContent {
    content: Bytes,
    _permit: MemoryPermit,
}

impl AsRef<[u8]> for ReservedContent {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

fn write_packed_blob(
    writer: &mut ObjectWriter,
    blob: BlobRef,
    input: &mut impl Read,
    reserve_memory: impl FnOnce(u64) -> io::Result<MemoryPermit>,
) -> io::Result<()> {
    check_blob_size(blob)?;
    if blob.size > MAX_UNSTRIPED_SIZE {
        let message = format!("a blob of {} bytes must be sent in stripes", blob.size);
        return Err(reject_content(message));
    }
    let _permit = reserve_memory(blob.size)?;
    let content = read_bytes(input, blob.size)?;
    write_content(
        writer,
        blob,
        Bytes::from_owner(ReservedContent { content, _permit }),
    )
}

fn write_content(writer: &mut ObjectWriter, blob: BlobRef, content: Bytes) -> io::Result<()> {
    let (received, proof) = Proof::prove_content(&content);
    if received != blob {
        let message = format!("content does not have the hash of blob {}", blob.hash);
        return Err(reject_content(message));
    }
    writer.write_blob(blob, |segment| {
        let range = segment.range();
        let content = content.slice(range.start as usize..range.end as usize);
        Ok(vec![proof.encode(&range), content])
    })
}

impl Replicator {
    /// Tells whether an upload that starts now goes to the bucket. Its commit corrects a stale answer.
    pub(crate) fn writes_to_bucket(&self) -> bool {
        self.get_applied_state()
            .get_store_phase()
            .writes_to_bucket()
    }

    /// Returns once the blobs of a [pack] are durable and recorded.
    pub(crate) async fn upload_pack_to_bucket(
        &self,
        body: Body,
        credential: Arc<str>,
    ) -> Result<(), RequestError> {
        let (scope, inner) = (self.open_upload_scope().await?, self.0.clone());
        let mut writer = ObjectWriter::new(scope.clone(), PACK_REQUEST_COUNT);
        let receive = pack::receive_body(body, move |body| {
            let (blobs, mut input) = pack::decode_body::<Vec<BlobRef>>(body)?;
            let size = (blobs.iter()).fold(0u64, |size, blob| size.saturating_add(blob.size));
            if blobs.len() > 1 && size > pack::MAX_PACK_SIZE {
                return Err(reject_content(format!(
                    "a pack of {size} bytes is too large"
                )));
            }
            let reserve_memory = |size| {
                inner
                    .bucket
                    .uploads
                    .memory
                    .reserve_memory(&credential, size)
            };
            for blob in blobs {
                write_packed_blob(&mut writer, blob, &mut input, reserve_memory)?;
            }
            writer.finish()
        });
        self.record_upload(receive.await?).await
    }

    /// Like [`Self::upload_pack_to_bucket`], for the contents of a small publish.
    pub(crate) async fn upload_contents_to_bucket(
        &self,
        contents: Vec<(BlobRef, Bytes)>,
    ) -> Result<(), RequestError> {
        if contents.is_empty() {
            return Ok(());
        }
        let scope = self.open_upload_scope().await?;
        let mut writer = ObjectWriter::new(scope.clone(), PACK_REQUEST_COUNT);
        let write_contents = self.run_blocking(move |_| {
            for (blob, content) in contents {
                write_content(&mut writer, blob, content)?;
            }
            writer.finish()
        });
        self.record_upload(write_contents.await?).await
    }

    /// Returns once every stripe of the blob is durable, and the blob is recorded.
    pub(crate) async fn upload_stripe_to_bucket(
        &self,
        body: Body,
        credential: Arc<str>,
    ) -> Result<(), RequestError> {
        let (scope, inner) = (self.open_upload_scope().await?, self.0.clone());
        let receive = pack::receive_body(body, move |body| {
            let (stripe, mut input) = pack::decode_body::<Stripe>(body)?;
            let (blob, index) = (stripe.blob, stripe.index as u64);
            check_blob_size(blob)?;
            let expected_indexes = [index, index.saturating_add(STRIPE_COUNT)];
            if blob.size <= MAX_UNSTRIPED_SIZE
                || index >= STRIPE_COUNT
                || !(stripe.list_segments().take(2).map(|segment| segment.index))
                    .eq(expected_indexes)
            {
                let message =
                    format!("only a blob over 64 MiB has stripes, and then {STRIPE_COUNT}");
                return Err(reject_content(message));
            }
            let _memory =
                (inner.bucket.uploads.memory).reserve_memory(&credential, 2 * MAX_PART_SIZE)?;
            let upload = inner.bucket.uploads.join_striped_upload(blob, &scope);
            let _activity = upload.activity.clone();
            let read_segment = |segment: Segment| {
                let encoded = read_bytes(&mut input, get_encoded_size(blob, segment.range()))?;
                VerifiedSegment::decode(segment, &encoded).ok_or_else(|| {
                    let (index, hash) = (segment.index, blob.hash);
                    reject_content(format!("content is not segment {index} of blob {hash}"))
                })?;
                upload.progress.send_modify(|_| ());
                Ok(vec![encoded])
            };
            let mut writer = ObjectWriter::new(scope, 1);
            let part_indexes = (index..count_parts(blob)).step_by(STRIPE_COUNT as usize);
            writer.write_parts(upload.name, blob, part_indexes, read_segment)?;
            writer.finish()?;
            upload
                .progress
                .send_modify(|stripes| stripes[stripe.index] = true);
            Ok((blob, upload))
        });
        let (blob, upload) = receive.await?;
        let mut progress = upload.progress.subscribe();
        while progress.borrow_and_update().contains(&false) {
            if (timeout(pack::STALL_TIMEOUT, progress.changed()).await).is_err()
                && Arc::strong_count(&upload.activity) == 1
            {
                return Err(RequestError::from_transient(
                    "the other stripes have stalled",
                ));
            }
        }
        let (name, members) = (upload.name, [blob].into());
        let record = || self.record_upload(vec![StoredObject { name, members }]);
        upload.record.get_or_try_init(record).await.copied()
    }

    async fn record_upload(&self, objects: Vec<StoredObject>) -> Result<(), RequestError> {
        let blobs = Vec::from_iter(
            objects
                .iter()
                .flat_map(|object| object.members.iter().copied()),
        );
        let state = self.get_applied_state();
        self.record_objects(objects).await?;
        self.remove_records(&blobs, &state).await
    }

    /// Returns once the bucket has `blobs`, which must be reserved. It copies those that were uploaded to
    /// the origins' disks before a move began.
    pub(crate) async fn store_in_bucket(&self, blobs: Vec<BlobRef>) -> Result<(), RequestError> {
        let unstored = self
            .select_unstored(self.get_applied_state(), blobs)
            .await?;
        if unstored.is_empty() {
            return Ok(());
        }
        // The applied state may lack the record of an upload that has been confirmed.
        let state = Arc::new(CatalogState::clone(&*self.0.catalog.read_barrier().await?));
        let unstored = self.select_unstored(state, unstored).await?;
        self.copy_to_bucket(unstored, true).await.map(drop)
    }
}
