//! Segments: the unit of caching and of fill.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::BlobRef;

/// Size of every segment of a blob except the last.
pub const SEGMENT_SIZE: u64 = 2 << 20;

/// The bytes of `blob` from `index * SEGMENT_SIZE` to the next multiple or the end of the blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Segment {
    pub blob: BlobRef,
    pub index: u64,
}

impl Segment {
    /// Returns the segment that holds the byte at `offset`.
    pub fn from_offset(blob: BlobRef, offset: u64) -> Self {
        Self {
            blob,
            index: offset / SEGMENT_SIZE,
        }
    }

    /// Lists the segments of `blob`. An empty blob has none.
    pub fn list(blob: BlobRef) -> impl Iterator<Item = Self> {
        (0..blob.size.div_ceil(SEGMENT_SIZE)).map(move |index| Self { blob, index })
    }

    /// Lists the segments that hold the bytes `range` of `blob`.
    pub fn list_overlapping(blob: BlobRef, range: Range<u64>) -> impl Iterator<Item = Self> {
        let end = range.end.min(blob.size);
        let end_index = if range.start < end {
            end.div_ceil(SEGMENT_SIZE)
        } else {
            0
        };
        (range.start / SEGMENT_SIZE..end_index).map(move |index| Self { blob, index })
    }

    /// Blob offsets of this segment; empty if `index` is past the end of the blob.
    pub fn range(&self) -> Range<u64> {
        let start = self.index.saturating_mul(SEGMENT_SIZE).min(self.blob.size);
        start..start + SEGMENT_SIZE.min(self.blob.size - start)
    }

    pub fn size(&self) -> u64 {
        let range = self.range();
        range.end - range.start
    }

    /// Computes a uniformly distributed identifier that is the same on every node.
    pub fn compute_id(&self) -> u64 {
        hash_to_u64(&[
            &self.blob.hash.0,
            &self.blob.size.to_le_bytes(),
            &self.index.to_le_bytes(),
        ])
    }
}

/// A node's seed for rendezvous hashing. The node with the highest score owns a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RendezvousSeed(pub u64);

impl RendezvousSeed {
    pub fn from_name(node_name: &str) -> Self {
        Self(hash_to_u64(&[node_name.as_bytes()]))
    }

    /// Applies the SplitMix64 finalizer to the seed XOR `segment_id`.
    pub fn compute_score(self, segment_id: u64) -> u64 {
        let mut score = self.0 ^ segment_id;
        score = (score ^ (score >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        score = (score ^ (score >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        score ^ (score >> 31)
    }
}

fn hash_to_u64(parts: &[&[u8]]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(part);
    }
    let mut prefix = [0; 8];
    hasher.finalize_xof().fill(&mut prefix);
    u64::from_le_bytes(prefix)
}
