//! Recognizes sequential readers of remote content. No I/O.

use quick_cache::sync::Cache;

use crate::Segment;

const MAX_MARK_COUNT: usize = 16_384;

pub(super) struct ReadAheadMarks {
    /// The next segment of each reader, with the number of segments that it has read ahead.
    streams: Cache<Segment, u64>,
    /// The offset of the only chunk that has been read of a segment.
    excerpts: Cache<Segment, u64>,
}

fn get_later_segment(segment: Segment, distance: u64) -> Option<Segment> {
    let index = segment.index.checked_add(distance)?;
    Some(Segment { index, ..segment }).filter(|later| later.size() > 0)
}

impl ReadAheadMarks {
    pub fn new() -> Self {
        Self {
            streams: Cache::new(MAX_MARK_COUNT),
            excerpts: Cache::new(MAX_MARK_COUNT),
        }
    }

    /// Makes a read of the following segment count as sequential.
    pub fn record_miss(&self, segment: Segment) {
        if let Some(next) = get_later_segment(segment, 1)
            && !self.streams.contains_key(&next)
        {
            self.streams.insert(next, 1);
        }
    }

    /// Returns false if another chunk of `segment` than the one at `offset` has been read.
    pub fn record_excerpt(&self, segment: Segment, offset: u64) -> bool {
        let first = (self.excerpts).get_or_insert_with(&segment, || Ok::<_, ()>(offset));
        first == Ok(offset)
    }

    /// Returns the segments to read ahead of a read of `segment`. Their number doubles with each
    /// sequential read, so at most about two thirds of what an aborted reader causes is wasted.
    pub fn advance_stream(
        &self,
        segment: Segment,
        get_max_length: impl FnOnce() -> u64,
    ) -> impl Iterator<Item = Segment> {
        let mark = (segment.index > 0 && self.streams.contains_key(&segment))
            .then(|| self.streams.remove(&segment));
        let length = (mark.flatten()).map_or(0, |(_, length)| (2 * length).min(get_max_length()));
        if let Some(next) = get_later_segment(segment, 1).filter(|_| length > 0) {
            self.streams.insert(next, length);
        }
        (1..=length).map_while(move |distance| get_later_segment(segment, distance))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlobHash, BlobRef, SEGMENT_SIZE};

    #[test]
    fn read_ahead_grows_only_along_a_sequential_read() {
        let blob = BlobRef {
            hash: BlobHash([0; 32]),
            size: 12 * SEGMENT_SIZE,
        };
        let marks = ReadAheadMarks::new();
        let count_read_ahead = |index| marks.advance_stream(Segment { blob, index }, || 8).count();
        marks.record_miss(Segment { blob, index: 0 });
        assert_eq!(
            [0, 7, 1, 1, 2, 3, 4].map(count_read_ahead),
            [0, 0, 2, 0, 4, 8, 7]
        );
    }
}
