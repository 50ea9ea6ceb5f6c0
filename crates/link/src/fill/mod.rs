//! Requests for segments, which origins and edges both answer, and prefetch requests.

pub mod distance;
pub mod takedown;

use std::ops::Range;

use bytes::Bytes;
use http::{HeaderMap, HeaderValue};
use serde::{Deserialize, Serialize};
use splitkey_store::{BlobHash, BlobRef, Segment, align_to_groups};

use crate::{
    Role,
    rpc::{Limits, Route, Rpc},
};

/// `GET` with [`SegmentPath`] and [`SegmentQuery`] returns the segment's verified stream. `PUT` at an
/// edge *offers* the segment, which the sender has received with its tags: the edge fills it from there.
pub const SEGMENT_ROUTE: Route = Route {
    path: "/edge/segments/{hash}/{size}/{index}",
    roles: &[Role::Edge],
    limits: Limits::FILL,
};
/// Unit of content that caches hold and verify, in bytes. A multiple of the record and group sizes.
pub const CHUNK_SIZE: u64 = 256 << 10;

/// Its presence asks the receiver to act as a gateway: to wait only for origins, and for gateways with
/// a higher score that it asks in the same way.
pub const GATEWAY_HEADER: &str = "splitkey-gateway";

/// In a request to an origin, it allows an empty response with this header, which names the edge that
/// received the blob with its tags. In a request to an edge, `?` forbids a fill, and a number is the
/// holder's `RendezvousSeed`.
pub const HOLDER_HEADER: &str = "splitkey-holder";
/// Most packages are at most this long, and must not queue behind images.
const MAX_SMALL_SIZE: u64 = 1 << 20;

const FIRST_CHUNK_HEADER: &str = "splitkey-first-block";
const EXCERPT_HEADER: &str = "splitkey-excerpt";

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

/// The content and order of a segment response. A request states the layout that it prefers, and
/// the response the one that it has, which without headers is the whole segment in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub unit: FillUnit,
    /// The chunks of `unit` are rotated so that this one comes first.
    pub first_chunk_index: u8,
}

impl Layout {
    pub fn in_order(unit: impl Into<FillUnit>) -> Self {
        Self {
            unit: unit.into(),
            first_chunk_index: 0,
        }
    }

    /// Ignores invalid values.
    pub fn from_headers(segment: Segment, headers: &HeaderMap) -> Self {
        let get_text = |name| headers.get(name)?.to_str().ok();
        let parse_range = |text: &str| {
            let (start, end) = text.split_once('-')?;
            Some(start.parse().ok()?..end.parse().ok()?)
        };
        let range = get_text(EXCERPT_HEADER).and_then(parse_range);
        let unit = FillUnit::fit_to_range(segment, &range.unwrap_or(0..0));
        let first_chunk_index = get_text(FIRST_CHUNK_HEADER)
            .and_then(|text| text.parse::<u8>().ok())
            .filter(|&index| u64::from(index) * CHUNK_SIZE < unit.size());
        Self {
            unit,
            first_chunk_index: first_chunk_index.unwrap_or(0),
        }
    }

    pub fn to_headers(&self) -> HeaderMap {
        let mut headers = HeaderMap::new();
        if self.first_chunk_index > 0 {
            headers.insert(FIRST_CHUNK_HEADER, u16::from(self.first_chunk_index).into());
        }
        if self.unit.is_excerpt() {
            let text = format!("{}-{}", self.unit.start, self.unit.end);
            let value = HeaderValue::try_from(text).expect("digits are valid in a header");
            headers.insert(EXCERPT_HEADER, value);
        }
        headers
    }

    /// Lists the blob offsets of the chunks, in the order in which they are sent.
    pub fn list_chunks(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let FillUnit { start, end, .. } = self.unit;
        let first_offset = start + u64::from(self.first_chunk_index) * CHUNK_SIZE;
        [first_offset..end, start..first_offset]
            .into_iter()
            .flat_map(|range| range.step_by(CHUNK_SIZE as usize))
            .map(move |start| start..start + CHUNK_SIZE.min(end - start))
    }
}

/// Keeps `guard` until `bytes` have been written to the socket or discarded. HTTP/2 drops a body
/// once it has taken the last piece, which a receiver can then leave unread for ever.
pub fn hold_until_sent(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Guarded<Guard> {
        bytes: Bytes,
        _guard: Guard,
    }
    impl<Guard> AsRef<[u8]> for Guarded<Guard> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Guarded {
        bytes,
        _guard: guard,
    })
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

#[cfg(test)]
mod tests {
    use splitkey_store::{GROUP_SIZE, SEGMENT_SIZE};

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
            assert_eq!(
                Layout::from_headers(unit.segment, &layout.to_headers()),
                layout
            );
        }
    }

    #[test]
    fn invalid_headers_select_the_whole_segment_in_order() {
        let segment = create_segment(600_000);
        for (excerpt, first_chunk) in [("9-1", "3"), ("0-1", "-1"), ("x", "256"), ("", "")] {
            let mut headers = HeaderMap::new();
            headers.insert(EXCERPT_HEADER, HeaderValue::from_static(excerpt));
            headers.insert(FIRST_CHUNK_HEADER, HeaderValue::from_static(first_chunk));
            assert_eq!(
                Layout::from_headers(segment, &headers),
                Layout::in_order(segment)
            );
        }
    }
}
