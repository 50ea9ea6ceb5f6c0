//! Continues the fill of a copy that cannot be read with remote content. The edge may reach no other
//! origin, and this one may never have room for the blob.

use std::sync::Arc;

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use splitkey_link::fill::{CHUNK_SIZE, SegmentRequest};
use splitkey_store::{ReadError, VerifiedSegment};

type Chunks = BoxStream<'static, Result<Bytes, ReadError>>;

/// `chunks` is the store's stream for `request`. After its first error, the result has the rest of the
/// same bytes from `read_segment`, or that error.
pub(super) fn continue_remotely(
    chunks: Chunks,
    request: &SegmentRequest,
    read_segment: impl Future<Output = Option<Arc<VerifiedSegment>>> + Send + 'static,
) -> Chunks {
    let layout = request.layout;
    let state = (chunks, 0, Some(read_segment));
    stream::try_unfold(
        state,
        move |(mut chunks, sent_length, mut read_segment)| async move {
            let mut result = chunks.try_next().await;
            if result.is_err()
                && let Some(read_segment) = read_segment.take()
                && let Some(fetched) = read_segment.await
            {
                let mut encoded = Vec::from(fetched.get_proof().encode(&layout.unit.range()));
                for range in layout.list_chunks() {
                    encoded.extend_from_slice(fetched.get_content(range));
                }
                let rest = encoded[sent_length..]
                    .chunks(CHUNK_SIZE as usize)
                    .map(Bytes::copy_from_slice);
                chunks = stream::iter(Vec::from_iter(rest)).map(Ok).boxed();
                result = chunks.try_next().await;
            }
            Ok(result?.map(|chunk| {
                let state = (chunks, sent_length + chunk.len(), read_segment);
                (chunk, state)
            }))
        },
    )
    .boxed()
}
