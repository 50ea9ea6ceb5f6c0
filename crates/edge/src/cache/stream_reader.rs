//! Reads a verified stream in pieces whose length the caller chooses.

use std::ops::Range;

use bytes::Bytes;
use futures::future::poll_fn;
use splitkey_store::Segment;

use super::{CacheError, Reader};

/// Holds no content between its calls.
pub struct StreamReader {
    reader: Reader,
    /// The blob offsets that have not been returned.
    remaining: Range<u64>,
    /// The end of the content whose proof has been returned.
    proved_end: u64,
}

impl StreamReader {
    /// `range` consists of whole groups.
    pub(super) fn new(reader: Reader, range: Range<u64>) -> Self {
        Self {
            reader,
            proved_end: range.start,
            remaining: range,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Returns a segment's proof, which may be empty, or up to `max_length` bytes of content without
    /// copying them. The stream must not be finished.
    pub async fn read_piece(&mut self, max_length: usize) -> Result<Bytes, CacheError> {
        let Range { start, end } = self.remaining;
        let chunk = poll_fn(|context| self.reader.poll_chunk(context, start)).await?;
        if start == self.proved_end {
            let segment = Segment::from_offset(self.reader.blob(), start);
            self.proved_end = segment.range().end.min(end);
            return Ok(chunk.proof.encode(&(start..self.proved_end)));
        }
        let mut piece = chunk.slice_from(start);
        piece.truncate((end - start).min(max_length as u64) as usize);
        self.remaining.start += piece.len() as u64;
        Ok(piece)
    }
}
