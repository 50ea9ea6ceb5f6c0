//! Requests for segments, which origins and edges both answer, and prefetch requests.

use serde::{Deserialize, Serialize};
use splitkey_store::{BlobHash, BlobRef, Segment};

/// `GET` with [`SegmentPath`] and [`SegmentQuery`] returns the segment's verified stream.
pub const SEGMENT_ROUTE: &str = "/edge/segments/{hash}/{size}/{index}";
/// Index in the segment of the block that is sent first. A node that complies repeats the header.
pub const FIRST_BLOCK_HEADER: &str = "splitkey-first-block";
/// `Vec<Segment>` to `u64`, the number of them that the edge has cached on return.
pub const PREFETCH_PATH: &str = "/origin/prefetch";

/// Whether `segment` uses the connections and queues for bulk transfers, which small ones bypass.
pub fn is_bulk(segment: &Segment) -> bool {
    segment.size() > 256 << 10
}

/// Returns the value of [`FIRST_BLOCK_HEADER`], or 0.
pub fn parse_first_block(headers: &http::HeaderMap) -> u8 {
    headers
        .get(FIRST_BLOCK_HEADER)
        .and_then(|value| value.to_str().ok()?.parse().ok())
        .unwrap_or(0)
}

#[derive(Deserialize)]
pub struct SegmentPath {
    hash: BlobHash,
    size: u64,
    index: u64,
}

impl SegmentPath {
    /// Returns `None` if the index is past the end of the blob.
    pub fn to_segment(&self) -> Option<Segment> {
        let Self { hash, size, index } = *self;
        Some(Segment {
            blob: BlobRef { hash, size },
            index,
        })
        .filter(|segment| segment.size() > 0)
    }
}

#[derive(Deserialize)]
pub struct SegmentQuery {
    pub hedge: Option<Hedge>,
}

/// The kind of node that the requester is still waiting on for the same segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Hedge {
    Peer,
    Origin,
}

pub fn format_segment_uri(segment: &Segment, hedge: Option<Hedge>) -> String {
    let Segment { blob, index } = segment;
    let query = match hedge {
        None => "",
        Some(Hedge::Peer) => "?hedge=peer",
        Some(Hedge::Origin) => "?hedge=origin",
    };
    format!("/edge/segments/{}/{}/{index}{query}", blob.hash, blob.size)
}
