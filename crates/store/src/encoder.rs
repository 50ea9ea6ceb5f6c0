//! Produces the [verified stream](crate::stream) of a range of a stored blob.

use std::ops::Range;

use bytes::Bytes;

use crate::{
    BlobRef, BlobStore, Proof, ReadError, Segment, blob_file::BlobFile, blob_store::READ_SIZE,
    io_mode::IoMode, stream::list_parts,
};

pub(crate) struct Encoder {
    store: BlobStore,
    blob: BlobRef,
    remaining: Range<u64>,
    /// The start of a rotated part, which follows `remaining` under the same proof.
    postponed: Option<Range<u64>>,
    /// The proof of the current part, once its first chunk has been encoded.
    proof: Option<Proof>,
    may_use_cache: bool,
}

impl Encoder {
    pub fn new(store: BlobStore, blob: BlobRef, range: Range<u64>) -> Self {
        Self {
            blob,
            store,
            remaining: range,
            postponed: None,
            proof: None,
            may_use_cache: true,
        }
    }

    /// Makes it read only the durable copy.
    pub fn bypass_cache(mut self) -> Self {
        self.may_use_cache = false;
        self
    }

    /// Makes the data start at `first_offset`, if that is past the start. The range must then be one part.
    pub fn rotate_to(mut self, first_offset: u64) -> Self {
        if first_offset > self.remaining.start {
            self.postponed = Some(self.remaining.start..first_offset);
            self.remaining.start = first_offset;
        }
        self
    }

    /// Returns the next chunk, or `None` at the end. The first chunk of a part starts with its proof.
    /// After an error, the next call tries the same chunk again.
    pub fn encode_next(&mut self, mode: IoMode) -> Result<Option<Bytes>, ReadError> {
        let blob = self.blob;
        let Some(part) = list_parts(blob, self.remaining.clone()).next() else {
            return Ok(None);
        };
        let end = part.end.min(part.start + READ_SIZE);
        let encode_chunk = |file: &BlobFile| {
            let read_chunk = |prefix: &[u8], proof| {
                let mut chunk = vec![0; prefix.len() + (end - part.start) as usize];
                chunk[..prefix.len()].copy_from_slice(prefix);
                file.read_data(proof, part.start, &mut chunk[prefix.len()..], mode)?;
                Ok(chunk)
            };
            if let Some(proof) = &self.proof {
                return read_chunk(&[], proof);
            }
            let proved_range = self.postponed.as_ref().unwrap_or(&part).start..part.end;
            let proof = file.read_proof(&proved_range, mode)?;
            let chunk = read_chunk(&proof.encode(&proved_range), &proof)?;
            self.proof = Some(proof);
            Ok(chunk)
        };
        let chunk = match self.may_use_cache {
            true => (self.store).read_segment_file(
                Segment::from_offset(blob, part.start),
                mode,
                encode_chunk,
            ),
            false => self.store.read_file(blob, mode, encode_chunk),
        }?;
        self.remaining.start = end;
        if end == part.end {
            match self.postponed.take() {
                Some(postponed) => self.remaining = postponed,
                None => self.proof = None,
            }
        }
        Ok(Some(chunk.into()))
    }
}
