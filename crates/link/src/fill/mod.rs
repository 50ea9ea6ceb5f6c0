//! Requests for segments, which origins and edges both answer, and prefetch requests.

mod chunk_buffer;
mod cipher;
mod client;
pub mod distance;
pub(crate) mod message;
pub(crate) mod pacing;
pub(crate) mod server;
pub mod takedown;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use splitkey_store::{Segment, align_to_groups};

pub use self::{
    chunk_buffer::ChunkBuffer,
    client::Client,
    message::{HOLDER_STATUS, Hedge, Purpose, SegmentRequest, SegmentResponse},
    pacing::WriteLimiter,
};
use crate::{
    Role,
    rpc::{Limits, Route, Rpc},
};

/// Declares the roles and limits of [`SegmentRequest`]s, which only fill connections carry.
pub const SEGMENT_ROUTE: Route = Route {
    path: "/edge/segments/{hash}/{size}/{index}",
    roles: &[Role::Edge],
    limits: Limits::FILL,
};
/// Unit of content that caches hold and verify, in bytes. A multiple of the record and group sizes.
pub const CHUNK_SIZE: u64 = 256 << 10;

/// Most packages are at most this long, and must not queue behind images.
const MAX_SMALL_SIZE: u64 = 1 << 20;

/// Asks an edge to fill segments. The reply is the number of them that it has cached.
pub struct PrefetchSegments;

impl Rpc for PrefetchSegments {
    const ROUTE: Route = Route {
        path: "/origin/prefetch",
        roles: &[Role::Origin],
        limits: Limits::TRUSTED,
    };
    const SERVER: Role = Role::Edge;
    type Request = Vec<Segment>;
    type Reply = u64;
}

/// What one fill transfers: a segment, or an *excerpt* of it for a short range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FillUnit {
    segment: Segment,
    start: u64,
    end: u64,
}

impl From<Segment> for FillUnit {
    fn from(segment: Segment) -> Self {
        let Range { start, end } = segment.range();
        Self {
            segment,
            start,
            end,
        }
    }
}

impl FillUnit {
    /// Returns the groups of `segment` that overlap `range`, if they are at most one chunk and a
    /// quarter of a segment of several chunks. Otherwise returns the whole segment.
    pub fn fit_to_range(segment: Segment, range: &Range<u64>) -> Self {
        let whole = Self::from(segment);
        let overlap = range.start.max(whole.start)..range.end.min(whole.end);
        if overlap.is_empty() || whole.size() <= CHUNK_SIZE {
            return whole;
        }
        let Range { start, end } = align_to_groups(segment.blob, &overlap);
        if end - start > CHUNK_SIZE.min(segment.size() / 4) {
            return whole;
        }
        Self {
            segment,
            start,
            end,
        }
    }

    pub fn segment(&self) -> Segment {
        self.segment
    }

    /// Blob offsets.
    pub fn range(&self) -> Range<u64> {
        self.start..self.end
    }

    pub fn size(&self) -> u64 {
        self.end - self.start
    }

    pub fn is_excerpt(&self) -> bool {
        self.size() < self.segment.size()
    }

    /// Whether it uses an origin's uplink queue for bulk transfers, which small ones bypass.
    pub fn is_bulk(&self) -> bool {
        self.size() > CHUNK_SIZE
    }

    /// Whether it uses an edge's connections and budgets for bulk transfers.
    pub fn uses_bulk_connection(&self) -> bool {
        self.size() > MAX_SMALL_SIZE
    }
}

/// [`FillUnit::is_bulk`] of a whole segment.
pub fn is_bulk(segment: &Segment) -> bool {
    FillUnit::from(*segment).is_bulk()
}

/// The content and order of a segment response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "LayoutFields", into = "LayoutFields")]
pub struct Layout {
    pub unit: FillUnit,
    /// The chunks of `unit` are rotated so that this one comes first.
    pub first_chunk_index: u8,
}

/// The segment, the blob offsets of the unit, and `first_chunk_index`.
type LayoutFields = (Segment, Range<u64>, u8);

impl From<Layout> for LayoutFields {
    fn from(layout: Layout) -> Self {
        (
            layout.unit.segment,
            layout.unit.range(),
            layout.first_chunk_index,
        )
    }
}

impl TryFrom<LayoutFields> for Layout {
    type Error = &'static str;

    fn try_from((segment, range, first_chunk_index): LayoutFields) -> Result<Self, Self::Error> {
        let unit = FillUnit::fit_to_range(segment, &range);
        (unit.size() > 0)
            .then(|| Self::new(unit, first_chunk_index))
            .ok_or("no such segment")
    }
}

impl Layout {
    /// An index past the end of `unit` counts as 0.
    pub fn new(unit: FillUnit, first_chunk_index: u8) -> Self {
        let is_valid = u64::from(first_chunk_index) * CHUNK_SIZE < unit.size();
        Self {
            unit,
            first_chunk_index: if is_valid { first_chunk_index } else { 0 },
        }
    }

    pub fn in_order(unit: impl Into<FillUnit>) -> Self {
        Self::new(unit.into(), 0)
    }

    /// Returns the blob offset of the chunk that is sent first.
    pub fn get_first_offset(&self) -> u64 {
        self.unit.start + u64::from(self.first_chunk_index) * CHUNK_SIZE
    }

    /// Lists the blob offsets of the chunks, in the order in which they are sent.
    pub fn list_chunks(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let FillUnit { start, end, .. } = self.unit;
        let first_offset = self.get_first_offset();
        [first_offset..end, start..first_offset]
            .into_iter()
            .flat_map(|range| range.step_by(CHUNK_SIZE as usize))
            .map(move |start| start..start + CHUNK_SIZE.min(end - start))
    }
}

#[cfg(test)]
mod tests {
    use splitkey_store::{BlobRef, GROUP_SIZE, SEGMENT_SIZE};

    use super::*;

    fn create_segment(size: u64) -> Segment {
        let blob = BlobRef {
            size: SEGMENT_SIZE + size,
            ..BlobRef::from_content(b"")
        };
        Segment { blob, index: 1 }
    }

    #[test]
    fn excerpt_is_whole_groups_and_a_small_part_of_its_segment() {
        for (size, range, expected) in [
            (SEGMENT_SIZE, 70_000..70_001, GROUP_SIZE..2 * GROUP_SIZE),
            (SEGMENT_SIZE, 1..CHUNK_SIZE, 0..CHUNK_SIZE),
            (SEGMENT_SIZE, 1..CHUNK_SIZE + 1, 0..SEGMENT_SIZE),
            (600_000, 599_999..900_000, 9 * GROUP_SIZE..600_000),
            (600_000, 0..3 * GROUP_SIZE, 0..600_000),
            (CHUNK_SIZE, 0..1, 0..CHUNK_SIZE),
        ] {
            let shift = |range: Range<u64>| SEGMENT_SIZE + range.start..SEGMENT_SIZE + range.end;
            let unit = FillUnit::fit_to_range(create_segment(size), &shift(range));
            assert_eq!(unit.range(), shift(expected));
            let layout = Layout::in_order(unit);
            assert_eq!(Layout::try_from(LayoutFields::from(layout)), Ok(layout));
        }
    }
}
