//! Finds taken-down content by the content itself, in the packs whose segment IDs have no checksums.
//!
//! A record does not state its blob, so each record of the right length is read and compared. That
//! can take long, so it runs in slices, and records whose IDs are almost right come first
//! (journal/bugs/x17-taken-down-content-on-edges.md).

use std::{
    collections::{HashMap, HashSet, VecDeque},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use rustc_hash::FxHashSet;
use splitkey_store::{BlobRef, GROUP_SIZE, Segment};

use super::{
    DiskTier,
    record::Trailer,
    storage::{BLOCK_SIZE, Location, PackId},
};

/// Of each round of takedowns, of which there is one every 5 s.
const TIME_SLICE: Duration = Duration::from_millis(100);
/// Holds any trailer and its padding.
const TAIL_LENGTH: u64 = 2 * BLOCK_SIZE as u64;

#[derive(Default)]
pub(super) struct MisnamedRecordSearch {
    /// Such packs never gain content, so each blob is looked for once in each.
    searched_blobs: HashSet<BlobRef>,
    searched_pack_ids: FxHashSet<PackId>,
    /// By the length of their records.
    segments: HashMap<u32, Vec<Segment>>,
    queue: VecDeque<Location>,
}

impl MisnamedRecordSearch {
    pub fn add_blobs(&mut self, disk: &DiskTier, mut blobs: HashSet<BlobRef>) {
        let pack_ids = disk.storage.list_unchecked_pack_ids();
        if !pack_ids.is_subset(&self.searched_pack_ids) {
            *self = Self::default();
        }
        blobs.retain(|&blob| !pack_ids.is_empty() && self.searched_blobs.insert(blob));
        let (mut lengths, mut id_halves) = (HashSet::new(), HashSet::new());
        for segment in blobs.into_iter().flat_map(Segment::list) {
            let length = segment.size() + Trailer::get_size(&segment);
            let length = length.next_multiple_of(BLOCK_SIZE as u64) as u32;
            lengths.insert(length);
            id_halves.extend(split_id(segment.compute_id()));
            self.segments.entry(length).or_default().push(segment);
        }
        (self.queue).retain(|location| !lengths.contains(&location.length));
        for shard in disk.shards.iter().filter(|_| !lengths.is_empty()) {
            let shard = shard.read();
            let candidates = shard.list_locations().filter(|location| {
                lengths.contains(&location.length)
                    && (location.get_pack_id()).is_some_and(|id| pack_ids.contains(&id))
            });
            for location in candidates {
                match (split_id(location.segment_id).iter()).any(|half| id_halves.contains(half)) {
                    true => self.queue.push_front(location),
                    false => self.queue.push_back(location),
                }
            }
        }
        self.searched_pack_ids = pack_ids;
    }

    /// Checks records for [`TIME_SLICE`], and erases those that match. Waits for the disk.
    pub fn advance(&mut self, disk: &DiskTier) {
        let deadline = Instant::now() + TIME_SLICE;
        while let Some(location) = self.queue.pop_front() {
            match check_record(disk, &location, &self.segments[&location.length]) {
                Ok(true) => drop(disk.discard_record(&location)),
                // The pack cannot be opened now, as for lack of descriptors.
                Err(error) if error.kind() != ErrorKind::NotFound => self.queue.push_back(location),
                Ok(false) | Err(_) => {}
            }
            if Instant::now() >= deadline {
                return;
            }
        }
        (self.segments, self.queue) = Default::default();
    }
}

fn split_id(segment_id: u64) -> [u64; 2] {
    [segment_id << 32 >> 32, segment_id >> 32 << 32]
}

/// Returns whether the record holds one of `segments`, or is unreadable and so might.
fn check_record(disk: &DiskTier, location: &Location, segments: &[Segment]) -> io::Result<bool> {
    let file = disk.storage.open_file(location, true)?;
    // A blob of one group has no proof, so its content is hashed.
    let start = match u64::from(location.length) {
        length if length <= GROUP_SIZE + TAIL_LENGTH => 0,
        length => length - TAIL_LENGTH,
    };
    let mut bytes = vec![0; (u64::from(location.length) - start) as usize];
    if (file.read_exact_at(&mut bytes, u64::from(location.offset) + start)).is_err() {
        return Ok(true);
    }
    Ok(segments.iter().any(|&segment| {
        let (content, trailer) = bytes.split_at((segment.size() - start) as usize);
        match segment.blob.size <= GROUP_SIZE {
            true => BlobRef::from_content(content) == segment.blob,
            false => {
                Trailer::decode(segment, &trailer[..Trailer::get_size(&segment) as usize]).is_ok()
            }
        }
    }))
}
