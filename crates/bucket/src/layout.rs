//! Where each segment is within an object. No I/O.
//!
//! An object is stored as one or more *parts*, each under a key of its own. A pack has one part: the
//! [verified streams](splitkey_store::stream) of its members. A large blob's parts have up to four
//! segments each, so that one ranged GET returns a segment together with its proof.

use std::ops::Range;

use bytes::Bytes;
use splitkey_catalog::state::{BlobLocation, StoredObject};
use splitkey_store::{BlobRef, SEGMENT_SIZE, Segment, stream::get_encoded_size};

const SEGMENTS_PER_PART: u64 = 4;
pub const MAX_PART_SIZE: u64 = SEGMENTS_PER_PART * SLOT_SIZE;
/// A segment, its proof and padding.
const SLOT_SIZE: u64 = SEGMENT_SIZE + PADDING.len() as u64;
static PADDING: [u8; 2048] = [0; 2048];

/// A larger blob is uploaded as [`STRIPE_COUNT`] streams of interleaved segments. No part has segments
/// of two, so no stream waits for another.
pub const MAX_UNSTRIPED_SIZE: u64 = 64 << 20;
pub const STRIPE_COUNT: u64 = 4;

fn get_stripe_count(blob: BlobRef) -> u64 {
    match blob.size {
        ..=MAX_UNSTRIPED_SIZE => 1,
        _ => STRIPE_COUNT,
    }
}

/// Returns the index of the part that has `segment`, and the bytes of its verified stream in that part.
pub fn locate_segment(segment: Segment, location: BlobLocation) -> (u64, Range<u64>) {
    let stripe_count = get_stripe_count(segment.blob);
    let (position, stripe) = (segment.index / stripe_count, segment.index % stripe_count);
    let start = u64::from(location.offset) + position % SEGMENTS_PER_PART * SLOT_SIZE;
    (
        position / SEGMENTS_PER_PART * stripe_count + stripe,
        start..start + get_encoded_size(segment.blob, segment.range()),
    )
}

/// Lists the segments in part `part_index` of the object that has only `blob`.
pub fn list_part_segments(blob: BlobRef, part_index: u64) -> impl Iterator<Item = Segment> {
    let stripe_count = get_stripe_count(blob);
    let first_position = part_index / stripe_count * SEGMENTS_PER_PART;
    (first_position..first_position + SEGMENTS_PER_PART)
        .map(move |position| position * stripe_count + part_index % stripe_count)
        .map(move |index| Segment { blob, index })
        .filter(|segment| segment.size() > 0)
}

/// Returns the number of parts of the object that has only `blob`.
pub fn count_parts(blob: BlobRef) -> u64 {
    let (segment_count, stripe_count) = (blob.size.div_ceil(SEGMENT_SIZE), get_stripe_count(blob));
    let row_length = SEGMENTS_PER_PART * stripe_count;
    segment_count / row_length * stripe_count + stripe_count.min(segment_count % row_length)
}

/// Returns the size of each part of `object`.
pub fn list_part_sizes(object: &StoredObject) -> Vec<u64> {
    let Some((blob, location)) = object.iter_locations().last() else {
        return Vec::new();
    };
    let last_segments =
        (0..count_parts(blob)).filter_map(|part| list_part_segments(blob, part).last());
    Vec::from_iter(last_segments.map(|segment| locate_segment(segment, location).1.end))
}

/// The body of one part.
#[derive(Default)]
pub struct PartBuilder {
    pub(crate) chunks: Vec<Bytes>,
    size: u64,
}

impl PartBuilder {
    /// Appends the verified stream of a pack's next member, or of a large blob's next segment.
    pub fn append_segment(&mut self, segment: Segment, encoded: impl IntoIterator<Item = Bytes>) {
        let padding_length = match segment.index {
            0 => 0,
            _ => self.size.next_multiple_of(SLOT_SIZE) - self.size,
        };
        let padding = Bytes::from_static(&PADDING[..padding_length as usize]);
        for chunk in [padding]
            .into_iter()
            .chain(encoded)
            .filter(|chunk| !chunk.is_empty())
        {
            self.size += chunk.len() as u64;
            self.chunks.push(chunk);
        }
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }
}

#[cfg(test)]
mod tests {
    use splitkey_catalog::state::{Namespace, ObjectId, ObjectName};
    use splitkey_link::ClusterId;
    use splitkey_store::{BlobHash, MAX_CACHED_BLOB_SIZE};

    use super::*;

    fn create_object(sizes: &[u64]) -> StoredObject {
        let namespace = Namespace {
            cluster_id: ClusterId(1),
            cluster_epoch: 0,
        };
        let (id, hash) = (ObjectId::default(), BlobHash([0; 32]));
        StoredObject {
            name: ObjectName { namespace, id },
            members: sizes.iter().map(|&size| BlobRef { hash, size }).collect(),
        }
    }

    #[test]
    fn every_segment_is_where_the_builder_has_put_it() {
        let stream = Bytes::from(vec![0; SLOT_SIZE as usize]);
        let large_sizes =
            (1..=70).flat_map(|count| [0, 1].map(|extra| vec![count * SEGMENT_SIZE + extra]));
        for sizes in large_sizes.chain([vec![1], vec![7, 70_000, 256 << 10, 1]]) {
            let object = create_object(&sizes);
            let (mut part_sizes, mut segment_count) = (Vec::new(), 0);
            for part_index in 0..count_parts(object.members[0]) {
                let mut part = PartBuilder::default();
                for (blob, location) in object.iter_locations() {
                    for segment in list_part_segments(blob, part_index) {
                        let length = get_encoded_size(blob, segment.range());
                        part.append_segment(segment, [stream.slice(..length as usize)]);
                        let expected = (part_index, part.get_size() - length..part.get_size());
                        assert_eq!(locate_segment(segment, location), expected);
                        segment_count += 1;
                    }
                }
                part_sizes.push(part.get_size());
            }
            assert_eq!(part_sizes, list_part_sizes(&object));
            assert_eq!(
                segment_count,
                sizes
                    .iter()
                    .map(|size| size.div_ceil(SEGMENT_SIZE))
                    .sum::<u64>()
            );
        }
    }

    #[test]
    fn the_largest_proof_fits_its_slot() {
        let blob = create_object(&[MAX_CACHED_BLOB_SIZE]).members[0];
        assert!(get_encoded_size(blob, 0..SEGMENT_SIZE) <= SLOT_SIZE);
    }
}
