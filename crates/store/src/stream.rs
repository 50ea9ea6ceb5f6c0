//! The verified stream: a byte range of a blob in a form that is checked against the blob's name.
//!
//! The range is extended to whole groups and split into *parts* at segment boundaries. Each part
//! is sent as its [`Proof`] followed by its bytes. An empty range gives an empty stream.

use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};

use crate::{BlobRef, GROUP_SIZE, Proof, Segment, VerifyError, align_to_groups};

/// Lists the parts of the stream of `range`. Offsets past the end of `blob` are ignored.
pub(crate) fn list_parts(blob: BlobRef, mut range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let part = get_first_part(blob, &range)?;
        range.start = part.end;
        Some(part)
    })
}

fn get_first_part(blob: BlobRef, range: &Range<u64>) -> Option<Range<u64>> {
    let end = range
        .end
        .min(Segment::from_offset(blob, range.start).range().end);
    (range.start < end).then(|| align_to_groups(blob, &(range.start..end)))
}

/// Returns the length of the stream of `range`, in time proportional to its number of parts.
pub fn get_encoded_size(blob: BlobRef, range: Range<u64>) -> u64 {
    list_parts(blob, range)
        .map(|part| Proof::get_encoded_size(blob, &part) as u64 + (part.end - part.start))
        .sum()
}

/// Sans-I/O decoder that releases exactly the requested range, and only after verifying it.
pub struct Decoder {
    blob: BlobRef,
    remaining: Range<u64>,
    proof: Option<Proof>,
    /// The groups of the current part that have not been verified yet.
    part: Range<u64>,
    /// A proof or group that is split across inputs.
    partial: BytesMut,
}

impl Decoder {
    /// Offsets in `range` past the end of `blob` are ignored.
    pub fn new(blob: BlobRef, range: Range<u64>) -> Self {
        let remaining = range.start..range.end.min(blob.size);
        Self {
            blob,
            remaining,
            proof: None,
            part: 0..0,
            partial: BytesMut::new(),
        }
    }

    /// Consumes a prefix of `input` and returns the next verified bytes. Returns `None` once
    /// `input` is empty or the range is finished. Groups that lie within `input` are not copied.
    pub fn decode(&mut self, input: &mut Bytes) -> Result<Option<Bytes>, VerifyError> {
        let Some(next_part) = get_first_part(self.blob, &self.remaining) else {
            return Ok(None);
        };
        if self.part.is_empty() {
            let Some(encoded) =
                self.take_bytes(input, Proof::get_encoded_size(self.blob, &next_part))
            else {
                return Ok(None);
            };
            self.proof = Some(Proof::decode(self.blob, &next_part, &encoded)?);
            self.part = next_part;
        }
        let group_count = if self.partial.is_empty() {
            input.len() as u64 / GROUP_SIZE
        } else {
            0
        };
        let start = self.part.start;
        let length = (group_count.max(1) * GROUP_SIZE).min(self.part.end - start);
        let Some(data) = self.take_bytes(input, length as usize) else {
            return Ok(None);
        };
        self.proof
            .as_ref()
            .expect("a part starts with its proof")
            .verify_data(start, &data)?;
        self.part.start += length;
        let end = self.part.start.min(self.remaining.end);
        let output = data.slice((self.remaining.start - start) as usize..(end - start) as usize);
        self.remaining.start = end;
        Ok(Some(output))
    }

    /// Tells whether the whole range was released. A stream that ends earlier is truncated.
    pub fn is_finished(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Blob offset of the next byte to be released.
    pub fn offset(&self) -> u64 {
        self.remaining.start
    }

    fn take_bytes(&mut self, input: &mut Bytes, length: usize) -> Option<Bytes> {
        if self.partial.is_empty() && input.len() >= length {
            return Some(input.split_to(length));
        }
        let missing_length = length - self.partial.len();
        let copied_length = missing_length.min(input.len());
        if copied_length > 0 {
            self.partial.reserve(missing_length);
            self.partial.extend_from_slice(&input[..copied_length]);
            input.advance(copied_length);
        }
        (copied_length == missing_length).then(|| self.partial.split().freeze())
    }
}
