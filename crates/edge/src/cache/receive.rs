//! Verifies a fill's stream, and passes its chunks to the fetch.

use std::{io, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use splitkey_link::fill::{Layout, SegmentResponse};
use splitkey_store::{Proof, VerifyError};

use super::{Fetch, metrics::Tier};

#[derive(Debug, thiserror::Error)]
pub enum ReceiveError {
    #[error(transparent)]
    Corrupt(#[from] VerifyError),
    #[error("stream interrupted: {0}")]
    Interrupted(String),
}

impl Fetch {
    /// Verifies and publishes the chunks of `response`, and calls `report_chunk` with the length of
    /// each. Stops at the chunk that completes the unit. Calls may overlap.
    pub async fn receive_response(
        &self,
        response: SegmentResponse,
        mut report_chunk: impl FnMut(usize),
    ) -> Result<(), ReceiveError> {
        let layout = Layout::new(self.unit(), response.first_chunk_index);
        let (blob, range) = (self.segment().blob, layout.unit.range());
        let (mut stream, mut piece) = (response.pieces, Bytes::new());
        let proof_size = Proof::get_encoded_size(blob, &range);
        let encoded = read_exact(&mut stream, &mut piece, proof_size).await?;
        let proof = Arc::new(Proof::decode(blob, &range, &encoded)?);
        for chunk_range in layout.list_chunks() {
            let length = (chunk_range.end - chunk_range.start) as usize;
            let data = read_exact(&mut stream, &mut piece, length).await?;
            proof.verify_data(chunk_range.start, &data)?;
            let completes_unit = self.publish_chunk(chunk_range.start, data, &proof, Tier::Fill);
            report_chunk(length);
            if completes_unit {
                break;
            }
        }
        Ok(())
    }
}

/// Takes `length` bytes from `piece` and then `stream`, leaving the unread rest in `piece`.
async fn read_exact(
    stream: &mut (impl Stream<Item = Result<Bytes, io::Error>> + Unpin),
    piece: &mut Bytes,
    length: usize,
) -> Result<Bytes, ReceiveError> {
    let mut data = Vec::new();
    while data.len() < length {
        if piece.is_empty() {
            // An empty piece would keep the connection from reusing its receive buffer.
            *piece = Bytes::new();
            *piece = match stream.next().await {
                Some(Ok(piece)) => piece,
                Some(Err(error)) => return Err(ReceiveError::Interrupted(error.to_string())),
                None => return Err(ReceiveError::Interrupted("it ended early".into())),
            };
        }
        if data.is_empty() && piece.len() == length {
            return Ok(std::mem::take(piece));
        }
        let missing_length = length - data.len();
        data.reserve_exact(missing_length);
        data.extend_from_slice(&piece.split_to(piece.len().min(missing_length)));
    }
    Ok(data.into())
}
