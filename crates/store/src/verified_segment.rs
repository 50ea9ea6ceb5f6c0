//! A segment from an untrusted source, after its check against the blob's hash.

use std::ops::Range;

use bytes::Bytes;

use crate::{Proof, Segment};

pub struct VerifiedSegment {
    segment: Segment,
    proof: Proof,
    content: Bytes,
}

/// Splits `encoded` into its proof and content. Returns `None` unless it is the
/// [verified stream](crate::stream) of `segment`, and `segment` lies within its blob.
pub(crate) fn verify_segment(segment: Segment, encoded: &[u8]) -> Option<(Proof, &[u8])> {
    let range = Some(segment.range()).filter(|range| !range.is_empty())?;
    let (encoded_proof, content) =
        encoded.split_at(encoded.len().checked_sub(segment.size() as usize)?);
    let proof = Proof::decode(segment.blob, &range, encoded_proof).ok()?;
    proof.verify_data(range.start, content).ok()?;
    Some((proof, content))
}

impl VerifiedSegment {
    /// Returns `None` unless `encoded` is the [verified stream](crate::stream) of `segment`.
    pub fn decode(segment: Segment, encoded: &Bytes) -> Option<Self> {
        let (proof, content) = verify_segment(segment, encoded)?;
        Some(Self {
            segment,
            proof,
            content: encoded.slice_ref(content),
        })
    }

    pub fn get_segment(&self) -> Segment {
        self.segment
    }

    pub fn get_proof(&self) -> &Proof {
        &self.proof
    }

    /// `range` has blob offsets, and must lie within the segment.
    pub fn get_content(&self, range: Range<u64>) -> &[u8] {
        let start = self.segment.range().start;
        &self.content[(range.start - start) as usize..(range.end - start) as usize]
    }
}
