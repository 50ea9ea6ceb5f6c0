//! Verifies a fill's stream, and passes its chunks to the fetch.

use std::{fmt::Display, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use splitkey_link::fill::Layout;
use splitkey_store::{Proof, VerifyError};

use super::{Fetch, memory::Provenance};

#[derive(Debug, thiserror::Error)]
pub enum ReceiveError {
    #[error(transparent)]
    Corrupt(#[from] VerifyError),
    #[error("stream interrupted: {0}")]
    Interrupted(String),
    #[error("the response holds another range than the requested one")]
    UnexpectedRange,
}

impl Fetch {
    /// Verifies and publishes a verified stream with `layout`, and calls `report_chunk` after each
    /// chunk. Calls may overlap.
    pub async fn receive_stream(
        &self,
        stream: impl Stream<Item = Result<Bytes, impl Display>>,
        layout: Layout,
        mut report_chunk: impl FnMut(),
    ) -> Result<(), ReceiveError> {
        if layout.unit != self.unit() {
            return Err(ReceiveError::UnexpectedRange);
        }
        let (blob, range) = (self.segment().blob, layout.unit.range());
        let (mut stream, mut piece) = (pin!(stream), Bytes::new());
        let proof_size = Proof::get_encoded_size(blob, &range);
        let encoded = read_exact(&mut stream, &mut piece, proof_size).await?;
        let proof = Arc::new(Proof::decode(blob, &range, &encoded)?);
        for chunk_range in layout.list_chunks() {
            let length = (chunk_range.end - chunk_range.start) as usize;
            let data = read_exact(&mut stream, &mut piece, length).await?;
            proof.verify_data(chunk_range.start, &data)?;
            self.publish_chunk(chunk_range.start, data, &proof, Provenance::Fill);
            report_chunk();
        }
        Ok(())
    }
}

/// Takes `length` bytes from `piece` and then `stream`, leaving the unread rest in `piece`.
async fn read_exact(
    stream: &mut (impl Stream<Item = Result<Bytes, impl Display>> + Unpin),
    piece: &mut Bytes,
    length: usize,
) -> Result<Vec<u8>, ReceiveError> {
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
        let missing_length = length - data.len();
        data.reserve_exact(missing_length);
        data.extend_from_slice(&piece.split_to(piece.len().min(missing_length)));
    }
    Ok(data)
}
