//! A segment, or whole groups of one, from an untrusted source, after its check against the blob's hash.

use std::ops::Range;

use bytes::Bytes;

use crate::{Proof, Segment, align_to_groups};

pub struct VerifiedSegment {
    segment: Segment,
    range: Range<u64>,
    proof: Proof,
    content: Bytes,
}

/// Splits `encoded` into its proof and content. Returns `None` unless it is the
/// [verified stream](crate::stream) of `range`, and `range` is whole groups of `segment`.
pub(crate) fn verify_range<'a>(
    segment: Segment,
    range: &Range<u64>,
    encoded: &'a [u8],
) -> Option<(Proof, &'a [u8])> {
    if range.is_empty()
        || !contains_range(&segment.range(), range)
        || align_to_groups(segment.blob, range) != *range
    {
        return None;
    }
    let proof_size = (encoded.len()).checked_sub((range.end - range.start) as usize)?;
    let (encoded_proof, content) = encoded.split_at(proof_size);
    let proof = Proof::decode(segment.blob, range, encoded_proof).ok()?;
    proof.verify_data(range.start, content).ok()?;
    Some((proof, content))
}

pub(crate) fn contains_range(outer: &Range<u64>, inner: &Range<u64>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

impl VerifiedSegment {
    /// Returns `None` unless `encoded` is the [verified stream](crate::stream) of `segment`.
    pub fn decode(segment: Segment, encoded: &Bytes) -> Option<Self> {
        Self::decode_range(segment, segment.range(), encoded)
    }

    /// Like [`Self::decode`], for the whole groups `range` of `segment`.
    pub fn decode_range(segment: Segment, range: Range<u64>, encoded: &Bytes) -> Option<Self> {
        let (proof, content) = verify_range(segment, &range, encoded)?;
        Some(Self {
            segment,
            range,
            proof,
            content: encoded.slice_ref(content),
        })
    }

    pub fn get_segment(&self) -> Segment {
        self.segment
    }

    /// Returns the blob offsets of the content.
    pub fn get_range(&self) -> Range<u64> {
        self.range.clone()
    }

    pub fn get_proof(&self) -> &Proof {
        &self.proof
    }

    /// `range` has blob offsets, and must lie within [`Self::get_range`].
    pub fn get_content(&self, range: Range<u64>) -> &[u8] {
        let start = self.range.start;
        &self.content[(range.start - start) as usize..(range.end - start) as usize]
    }

    /// Returns the [verified stream](crate::stream) of [`Self::get_range`]: its proof and its content.
    pub fn encode(&self) -> [Bytes; 2] {
        [self.proof.encode(&self.range), self.content.clone()]
    }
}
