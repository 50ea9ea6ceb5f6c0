//! Continues the fill of a corrupt copy with content from another origin. The edge may reach no other
//! one, and the repair of the whole blob can take longer than a response waits.

use std::sync::Arc;

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use splitkey_link::fill::{CHUNK_SIZE, SegmentRequest};
use splitkey_store::{Proof, ReadError, Segment};

/// Returns the verified proof and content of a segment, if another origin sends it.
pub type PeerReader =
    Arc<dyn Fn(Segment) -> BoxFuture<'static, Option<(Proof, Bytes)>> + Send + Sync>;

type Chunks = BoxStream<'static, Result<Bytes, ReadError>>;

/// `chunks` is the store's stream for `request`.
pub(super) fn recover_chunks(
    chunks: Chunks,
    request: &SegmentRequest,
    reader: PeerReader,
) -> Chunks {
    let layout = request.layout;
    let read_chunk = move |(mut chunks, sent_length, reader): (Chunks, usize, PeerReader)| async move {
        let mut result = chunks.try_next().await;
        let segment = layout.unit.segment();
        if matches!(result, Err(ReadError::Corrupt(_)))
            && let Some((proof, content)) = reader(segment).await
        {
            let mut encoded = Vec::from(proof.encode(&layout.unit.range()));
            let get_index = |offset| (offset - segment.range().start) as usize;
            for range in layout.list_chunks() {
                encoded.extend_from_slice(&content[get_index(range.start)..get_index(range.end)]);
            }
            let rest = encoded[sent_length..]
                .chunks(CHUNK_SIZE as usize)
                .map(Bytes::copy_from_slice);
            chunks = stream::iter(Vec::from_iter(rest)).map(Ok).boxed();
            result = chunks.try_next().await;
        }
        Ok(result?.map(|chunk| {
            let state = (chunks, sent_length + chunk.len(), reader);
            (chunk, state)
        }))
    };
    stream::try_unfold((chunks, 0, reader), read_chunk).boxed()
}
