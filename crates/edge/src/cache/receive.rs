//! Verifies a fill's stream, and passes its chunks to the load.

use std::{fmt::Display, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use splitkey_link::fill::Layout;
use splitkey_store::{Proof, VerifyError};

use super::{Load, memory::Provenance};

const MAX_PIECE_COUNT: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum ReceiveError {
    #[error(transparent)]
    Corrupt(#[from] VerifyError),
    #[error("stream interrupted: {0}")]
    Interrupted(String),
    #[error("the response holds another range than the requested one")]
    UnexpectedRange,
}

impl Load {
    /// Verifies and publishes a verified stream with `layout`, and calls `report_chunk` after each
    /// chunk. Calls may overlap.
    pub async fn receive_stream(
        &self,
        stream: impl Stream<Item = Result<Bytes, impl Display>>,
        layout: Layout,
        mut report_chunk: impl FnMut(),
    ) -> Result<(), ReceiveError> {
        let (unit, segment) = (self.layout().unit, self.layout().unit.segment());
        if layout.unit != unit && layout.unit != segment.into() {
            return Err(ReceiveError::UnexpectedRange);
        }
        let (blob, range) = (segment.blob, layout.unit.range());
        let (mut stream, mut piece) = (pin!(stream), Bytes::new());
        let proof_size = Proof::get_encoded_size(blob, &range);
        let encoded = read_exact(&mut stream, &mut piece, proof_size).await?;
        let proof = Arc::new(Proof::decode(blob, &range, &encoded.concat())?);
        // Filled only if the node does not implement excerpts and sends the whole segment.
        let mut excerpt = Vec::new();
        for chunk_range in layout.list_chunks() {
            let length = (chunk_range.end - chunk_range.start) as usize;
            let pieces = read_exact(&mut stream, &mut piece, length).await?;
            let _permit = if layout.unit.is_bulk() {
                let permit = self.verification_permits.acquire().await;
                tokio::task::yield_now().await;
                Some(permit)
            } else {
                None
            };
            let data = pieces.concat();
            proof.verify_data(chunk_range.start, &data)?;
            if layout.unit == unit {
                self.publish_chunk(chunk_range.start, data, &proof, Provenance::Fill);
            } else {
                let [start, end] = [unit.range().start, unit.range().end].map(|offset| {
                    (offset.clamp(chunk_range.start, chunk_range.end) - chunk_range.start) as usize
                });
                excerpt.push((chunk_range.start, data[start..end].to_vec()));
            }
            report_chunk();
        }
        if !excerpt.is_empty() {
            excerpt.sort_unstable();
            let data = excerpt.into_iter().flat_map(|(_, data)| data).collect();
            self.publish_chunk(unit.range().start, data, &proof, Provenance::Fill);
        }
        Ok(())
    }
}

/// Takes `length` bytes from `piece` and then `stream`, leaving the unread rest in `piece`.
async fn read_exact(
    stream: &mut (impl Stream<Item = Result<Bytes, impl Display>> + Unpin),
    piece: &mut Bytes,
    mut length: usize,
) -> Result<Vec<Bytes>, ReceiveError> {
    let (mut pieces, mut copied_tail) = (Vec::new(), Vec::new());
    while length > 0 {
        if piece.is_empty() {
            *piece = match stream.next().await {
                Some(Ok(piece)) => piece,
                Some(Err(error)) => return Err(ReceiveError::Interrupted(error.to_string())),
                None => return Err(ReceiveError::Interrupted("it ended early".into())),
            };
        }
        let taken = piece.split_to(piece.len().min(length));
        length -= taken.len();
        // Each piece keeps a receive buffer alive, so a peer must not be able to send many.
        if pieces.len() < MAX_PIECE_COUNT {
            pieces.push(taken);
        } else {
            copied_tail.extend_from_slice(&taken);
        }
    }
    pieces.push(copied_tail.into());
    Ok(pieces)
}
