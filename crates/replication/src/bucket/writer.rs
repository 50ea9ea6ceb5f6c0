//! Writes verified content to new objects, and records them once they are durable.

use std::{collections::BTreeMap, io, sync::Arc};

use anyhow::Context;
use bytes::Bytes;
use parking_lot::Mutex;
use splitkey_admin_api::publishing::BATCH_LENGTH;
use splitkey_bucket::{
    Bucket, BucketError,
    layout::{MAX_PART_SIZE, PartBuilder, count_parts, list_part_segments},
};
use splitkey_catalog::state::{BucketCommand, Namespace, ObjectId, ObjectName, StoredObject};
use splitkey_store::{BlobRef, MAX_CACHED_BLOB_SIZE, Segment, is_small, stream::get_encoded_size};
use tokio::{runtime::Handle, task::JoinSet};

use crate::{Replicator, admin::RequestError};

/// The number of this origin's running uploads in each epoch. The collector leaves those epochs open.
#[derive(Clone, Default)]
pub(super) struct OpenEpochs(Arc<Mutex<BTreeMap<u32, usize>>>);

impl OpenEpochs {
    pub fn get_oldest(&self) -> Option<u32> {
        self.0.lock().keys().next().copied()
    }
}

/// Names new objects, and keeps their epoch open until it is dropped.
pub(super) struct UploadScope {
    pub bucket: Bucket,
    namespace: Namespace,
    epoch: u32,
    open_epochs: OpenEpochs,
}

impl UploadScope {
    pub fn create_name(&self) -> ObjectName {
        let (epoch, nonce) = (self.epoch, rand::random());
        ObjectName {
            namespace: self.namespace,
            id: ObjectId { epoch, nonce },
        }
    }
}

impl Drop for UploadScope {
    fn drop(&mut self) {
        self.open_epochs.0.lock().retain(|epoch, count| {
            *count -= usize::from(*epoch == self.epoch);
            *count > 0
        });
    }
}

impl Replicator {
    pub(super) async fn open_upload_scope(&self) -> Result<Arc<UploadScope>, RequestError> {
        let state = self.0.catalog.read_barrier().await?;
        let bucket = (self.0.bucket.get_bucket()).map_err(RequestError::from_transient)?;
        let identity = (state
            .get_cluster_identity()
            .context("the cluster has no identity yet"))
        .map_err(RequestError::from_transient)?;
        let (epoch, open_epochs) = (
            state.get_bucket().get_summary().epoch,
            &self.0.bucket.open_epochs,
        );
        *open_epochs.0.lock().entry(epoch).or_default() += 1;
        let scope = Arc::new(UploadScope {
            bucket: bucket.clone(),
            namespace: identity.into(),
            epoch,
            open_epochs: open_epochs.clone(),
        });
        // This may take seconds, in which the epoch must stay open.
        (self.get_writable_bucket(&state).await).map_err(RequestError::from_transient)?;
        Ok(scope)
    }

    /// `objects` must be durable, and their scope still open.
    pub(super) async fn record_objects(
        &self,
        objects: Vec<StoredObject>,
    ) -> Result<(), RequestError> {
        // The other origins may have moved to another bucket during the upload.
        (self.check_shared_bucket(&self.get_applied_state()).await)
            .map_err(RequestError::from_transient)?;
        let mut member_count = 0;
        let batches = Vec::from_iter(objects.chunk_by(|object, next| {
            member_count += object.members.len();
            let has_room = member_count + next.members.len() <= BATCH_LENGTH;
            member_count *= usize::from(has_room);
            has_room
        }));
        for batch in batches {
            (self.propose_bucket_command(BucketCommand::RecordObjects(batch.into()))).await?;
        }
        Ok(())
    }
}

/// Its methods block. Dropping it cancels the requests in progress.
pub(super) struct ObjectWriter {
    scope: Arc<UploadScope>,
    requests: JoinSet<Result<(), BucketError>>,
    max_request_count: usize,
    /// After a failed request, no object of this writer may be recorded.
    error: Option<BucketError>,
    pack: PartBuilder,
    pack_members: Vec<BlobRef>,
    objects: Vec<StoredObject>,
}

pub(super) fn check_blob_size(blob: BlobRef) -> io::Result<()> {
    if blob.size > MAX_CACHED_BLOB_SIZE {
        let message = format!(
            "a file in a bucket may have 1 TiB, but one has {} bytes",
            blob.size
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(())
}

impl ObjectWriter {
    pub fn new(scope: Arc<UploadScope>, max_request_count: usize) -> Self {
        Self {
            scope,
            requests: JoinSet::new(),
            max_request_count,
            error: None,
            pack: PartBuilder::default(),
            pack_members: Vec::new(),
            objects: Vec::new(),
        }
    }

    /// `read_segment` returns a segment's verified stream, which it must have verified. After its error,
    /// other blobs can still be written.
    pub fn write_blob(
        &mut self,
        blob: BlobRef,
        mut read_segment: impl FnMut(Segment) -> io::Result<Vec<Bytes>>,
    ) -> io::Result<()> {
        check_blob_size(blob)?;
        if is_small(&blob) {
            let segment = Segment::from_offset(blob, 0);
            let encoded = read_segment(segment)?;
            if self.pack.get_size() + get_encoded_size(blob, 0..blob.size) > MAX_PART_SIZE
                || self.pack_members.len() == BATCH_LENGTH
            {
                self.flush_pack()?;
            }
            self.pack.append_segment(segment, encoded);
            self.pack_members.push(blob);
        } else if blob.size > 0 {
            let (name, members) = (self.scope.create_name(), [blob].into());
            self.write_parts(name, blob, 0..count_parts(blob), read_segment)?;
            self.objects.push(StoredObject { name, members });
        }
        Ok(())
    }

    /// Like [`Self::write_blob`], for some parts of an object that [`Self::finish`] does not return.
    pub fn write_parts(
        &mut self,
        name: ObjectName,
        blob: BlobRef,
        part_indexes: impl Iterator<Item = u64>,
        mut read_segment: impl FnMut(Segment) -> io::Result<Vec<Bytes>>,
    ) -> io::Result<()> {
        for part_index in part_indexes {
            let mut part = PartBuilder::default();
            for segment in list_part_segments(blob, part_index) {
                part.append_segment(segment, read_segment(segment)?);
            }
            self.start_request(name, part_index, part)?;
        }
        Ok(())
    }

    pub fn has_failed(&self) -> bool {
        self.error.is_some()
    }

    /// Returns the objects of [`Self::write_blob`], once every part is durable.
    pub fn finish(mut self) -> io::Result<Vec<StoredObject>> {
        self.flush_pack()?;
        self.wait_for_requests(0)?;
        Ok(self.objects)
    }

    fn flush_pack(&mut self) -> io::Result<()> {
        if self.pack_members.is_empty() {
            return Ok(());
        }
        let (name, pack) = (self.scope.create_name(), std::mem::take(&mut self.pack));
        let members = std::mem::take(&mut self.pack_members).into();
        self.objects.push(StoredObject { name, members });
        self.start_request(name, 0, pack)
    }

    fn start_request(
        &mut self,
        name: ObjectName,
        part_index: u64,
        part: PartBuilder,
    ) -> io::Result<()> {
        self.wait_for_requests(self.max_request_count - 1)?;
        let bucket = self.scope.bucket.clone();
        (self.requests).spawn(async move { bucket.write_part(name, part_index, part).await });
        Ok(())
    }

    fn wait_for_requests(&mut self, max_count: usize) -> io::Result<()> {
        while self.error.is_none() && self.requests.len() > max_count {
            self.error = match Handle::current().block_on(self.requests.join_next()) {
                Some(Ok(result)) => result.err(),
                Some(Err(error)) => Some(BucketError::Unavailable(error.to_string())),
                None => None,
            };
        }
        match &self.error {
            Some(error) => Err(io::Error::other(format!(
                "cannot write to the bucket: {error}"
            ))),
            None => Ok(()),
        }
    }
}
