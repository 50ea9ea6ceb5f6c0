//! Decides which segment to request from which peer. Sans-I/O.
//!
//! A *seed* is a peer that receives the upload or had the whole blob from the start. Rendezvous
//! hashing picks one origin to copy each segment from the seeds, and the others copy it from that
//! one, so every origin sends about one copy. If that origin is late, the next in rank takes over.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splitkey_store::{BlobRef, RendezvousSeed, Segment};

/// Bytes requested from one peer at a time: 160 MB/s at a round trip of 100 ms.
const PEER_WINDOW: u64 = 16 << 20;
/// A peer with more bytes outstanding gets no hedged request.
const HEDGE_WINDOW: u64 = PEER_WINDOW / 4;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(500);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);

/// What an origin holds of one blob.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Availability {
    Absent,
    /// `is_uploading` means that a publisher is sending the other segments to that origin.
    Partial {
        bitmap: Vec<u8>,
        is_uploading: bool,
    },
    Complete,
}

impl Availability {
    pub fn from_presence(presence: impl Iterator<Item = bool>, is_uploading: bool) -> Self {
        let mut bitmap = Vec::new();
        for (index, is_present) in presence.enumerate() {
            bitmap.resize(index / 8 + 1, 0);
            bitmap[index / 8] |= u8::from(is_present) << (index % 8);
        }
        Self::Partial {
            bitmap,
            is_uploading,
        }
    }
}

enum SourceState {
    Unknown,
    Known(Availability),
    Failed,
}

struct Source {
    name: String,
    rendezvous: RendezvousSeed,
    state: SourceState,
    is_seed: bool,
}

impl Source {
    fn has_segment(&self, index: usize) -> bool {
        match &self.state {
            SourceState::Known(Availability::Complete) => true,
            SourceState::Known(Availability::Partial { bitmap, .. }) => bitmap
                .get(index / 8)
                .is_some_and(|byte| byte >> (index % 8) & 1 == 1),
            _ => false,
        }
    }

    fn may_add_segments(&self) -> bool {
        match self.state {
            SourceState::Unknown => true,
            SourceState::Known(Availability::Partial { is_uploading, .. }) => is_uploading,
            _ => false,
        }
    }
}

struct MissingSegment {
    id: u64,
    /// When the latest request in progress began.
    requested_at: Option<Instant>,
    /// The number of peers that have it, and since when.
    holders: Option<(usize, Instant)>,
}

struct Download {
    is_urgent: bool,
    sequence_number: i64,
    sources: Vec<Source>,
    /// By segment index.
    missing: Vec<Option<MissingSegment>>,
}

#[derive(Default)]
struct Peer {
    /// The start of each request in progress.
    requests: FxHashMap<Segment, Instant>,
    /// Duration of the latest request.
    latency: Duration,
}

pub struct Schedule {
    own_rendezvous: RendezvousSeed,
    downloads: FxHashMap<BlobRef, Download>,
    download_count: i64,
    peers: FxHashMap<String, Peer>,
}

impl Schedule {
    pub fn new(own_name: &str) -> Self {
        Self {
            own_rendezvous: RendezvousSeed::from_name(own_name),
            downloads: FxHashMap::default(),
            download_count: 0,
            peers: FxHashMap::default(),
        }
    }

    /// `presence` tells for each segment whether this origin has it.
    pub fn add_download<'a>(
        &mut self,
        blob: BlobRef,
        presence: impl Iterator<Item = bool>,
        peer_names: impl Iterator<Item = &'a str>,
        is_urgent: bool,
    ) {
        let missing = Segment::list(blob)
            .zip(presence)
            .map(|(segment, is_present)| {
                (!is_present).then(|| MissingSegment {
                    id: segment.compute_id(),
                    requested_at: None,
                    holders: None,
                })
            });
        let sources = peer_names.map(|name| Source {
            name: name.into(),
            rendezvous: RendezvousSeed::from_name(name),
            is_seed: false,
            state: SourceState::Unknown,
        });
        self.download_count += 1;
        let download = Download {
            is_urgent,
            sequence_number: self.download_count,
            sources: sources.collect(),
            missing: missing.collect(),
        };
        self.downloads.insert(blob, download);
    }

    pub fn remove_download(&mut self, blob: BlobRef) {
        self.downloads.remove(&blob);
    }

    /// Tells whether `blob` lacks a segment that a peer has or may get.
    pub fn can_progress(&self, blob: BlobRef) -> bool {
        self.downloads.get(&blob).is_some_and(|download| {
            download.missing.iter().enumerate().any(|(index, slot)| {
                slot.is_some()
                    && (download.sources.iter())
                        .any(|source| source.may_add_segments() || source.has_segment(index))
            })
        })
    }

    pub fn record_availability(&mut self, peer: &str, blob: BlobRef, availability: Availability) {
        self.set_source_state(peer, blob, SourceState::Known(availability));
    }

    /// Excludes `peer` from the rest of this download of `blob`.
    pub fn record_failure(&mut self, peer: &str, blob: BlobRef) {
        self.set_source_state(peer, blob, SourceState::Failed);
    }

    fn set_source_state(&mut self, peer: &str, blob: BlobRef, state: SourceState) {
        if let Some(download) = self.downloads.get_mut(&blob)
            && let Some(source) = (download.sources.iter_mut()).find(|source| source.name == peer)
            && !matches!(source.state, SourceState::Failed)
        {
            source.is_seed |= matches!(
                (&source.state, &state),
                (
                    SourceState::Unknown,
                    SourceState::Known(Availability::Complete)
                ) | (
                    _,
                    SourceState::Known(Availability::Partial {
                        is_uploading: true,
                        ..
                    })
                )
            );
            source.state = state;
        }
    }

    pub fn record_segment(&mut self, segment: Segment) {
        if let Some(download) = self.downloads.get_mut(&segment.blob) {
            download.missing[segment.index as usize] = None;
        }
    }

    /// Returns the next segment to request from `peer_name`. Call [`Self::finish_request`] for it.
    pub fn start_request(&mut self, peer_name: &str, now: Instant) -> Option<Segment> {
        let peer = self.peers.entry(peer_name.into()).or_default();
        let outstanding_size: u64 = peer.requests.keys().map(Segment::size).sum();
        if outstanding_size >= PEER_WINDOW {
            return None;
        }
        let hedge_delay = (2 * peer.latency).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
        let may_hedge = |start| outstanding_size < HEDGE_WINDOW && now >= start + hedge_delay;
        let mut best = None;
        for (&blob, download) in &mut self.downloads {
            let sources = || download.sources.iter();
            let Some(source) = sources().find(|source| source.name == peer_name) else {
                continue;
            };
            for (index, slot) in download.missing.iter_mut().enumerate() {
                let Some(missing) = slot else { continue };
                let segment = Segment {
                    blob,
                    index: index as u64,
                };
                if !source.has_segment(index)
                    || !missing.requested_at.is_none_or(may_hedge)
                    || peer.requests.contains_key(&segment)
                {
                    continue;
                }
                let holders = || sources().filter(|other| other.has_segment(index));
                let holder_count = holders().count();
                missing.holders.take_if(|(count, _)| *count != holder_count);
                let (_, unchanged_since) = *missing.holders.get_or_insert((holder_count, now));
                let own_score = self.own_rendezvous.compute_score(missing.id);
                let rank = sources()
                    .filter(|other| {
                        !other.has_segment(index) && !matches!(other.state, SourceState::Failed)
                    })
                    .filter(|other| other.rendezvous.compute_score(missing.id) > own_score)
                    .count() as u32;
                let delay_count = rank + u32::from(holders().any(|holder| !holder.is_seed));
                if source.is_seed
                    && !download.is_urgent
                    && now < unchanged_since + delay_count * hedge_delay
                {
                    continue;
                }
                // An origin takes its own share oldest first, and another's from the other end.
                let direction = if rank == 0 { 1 } else { -1 };
                let order = (
                    !download.is_urgent,
                    missing.requested_at.is_some(),
                    holder_count,
                    rank,
                    direction * download.sequence_number,
                    direction * index as i64,
                );
                if best.is_none_or(|(best_order, _)| order < best_order) {
                    best = Some((order, segment));
                }
            }
        }
        let (_, segment) = best?;
        peer.requests.insert(segment, now);
        self.get_missing_mut(segment)?.requested_at = Some(now);
        Some(segment)
    }

    pub fn finish_request(&mut self, peer_name: &str, segment: Segment, now: Instant) {
        if let Some(peer) = self.peers.get_mut(peer_name)
            && let Some(start) = peer.requests.remove(&segment)
        {
            peer.latency = now - start;
            if let Some(missing) = self.get_missing_mut(segment) {
                missing.requested_at.take_if(|latest| *latest == start);
            }
        }
    }

    pub fn is_missing(&mut self, segment: Segment) -> bool {
        self.get_missing_mut(segment).is_some()
    }

    fn get_missing_mut(&mut self, segment: Segment) -> Option<&mut MissingSegment> {
        self.downloads.get_mut(&segment.blob)?.missing[segment.index as usize].as_mut()
    }
}

#[cfg(test)]
mod tests {
    use splitkey_store::{BlobHash, SEGMENT_SIZE};

    use super::*;

    const SEGMENT_COUNT: usize = 60;
    const BLOB: BlobRef = BlobRef {
        hash: BlobHash([7; 32]),
        size: SEGMENT_COUNT as u64 * SEGMENT_SIZE,
    };

    /// Origins `a`, `b` and `c` lack the blob, and `seed` has it.
    fn create_schedule(own_name: &str, is_urgent: bool) -> Schedule {
        let mut schedule = Schedule::new(own_name);
        let peers = ["seed", "a", "b", "c"]
            .into_iter()
            .filter(|name| *name != own_name);
        schedule.add_download(BLOB, std::iter::repeat(false), peers, is_urgent);
        schedule.record_availability("seed", BLOB, Availability::Complete);
        schedule
    }

    /// Completes every request that `peer` can get at `now`, and returns their segment indexes.
    fn fetch_segments(schedule: &mut Schedule, peer: &str, now: Instant) -> Vec<u64> {
        Vec::from_iter(std::iter::from_fn(|| {
            let segment = schedule.start_request(peer, now)?;
            schedule.record_segment(segment);
            schedule.finish_request(peer, segment, now);
            Some(segment.index)
        }))
    }

    #[test]
    fn seed_sends_each_segment_once() {
        let fetch_share =
            |name| fetch_segments(&mut create_schedule(name, false), "seed", Instant::now());
        let mut indexes = ["a", "b", "c"].map(fetch_share).concat();
        indexes.sort();
        assert_eq!(indexes, Vec::from_iter(0..SEGMENT_COUNT as u64));
    }

    #[test]
    fn shares_of_silent_and_failed_peers_are_taken_over() {
        let start = Instant::now();
        let mut schedule = create_schedule("a", false);
        fetch_segments(&mut schedule, "seed", start);
        assert!(schedule.can_progress(BLOB));
        fetch_segments(&mut schedule, "seed", start + 2 * MIN_HEDGE_DELAY);
        assert!(!schedule.can_progress(BLOB));

        let mut schedule = create_schedule("a", false);
        schedule.record_failure("b", BLOB);
        schedule.record_failure("c", BLOB);
        assert_eq!(
            fetch_segments(&mut schedule, "seed", start).len(),
            SEGMENT_COUNT
        );
    }

    #[test]
    fn urgent_download_waits_for_no_peer() {
        let indexes = fetch_segments(&mut create_schedule("a", true), "seed", Instant::now());
        assert_eq!(indexes.len(), SEGMENT_COUNT);
    }

    #[test]
    fn stalled_requests_fill_one_window_and_are_hedged() {
        let start = Instant::now();
        let mut schedule = create_schedule("a", false);
        schedule.record_availability("b", BLOB, Availability::Complete);
        schedule.record_failure("c", BLOB);
        let stalled_count = std::iter::from_fn(|| schedule.start_request("b", start)).count();
        assert_eq!(stalled_count as u64 * SEGMENT_SIZE, PEER_WINDOW);
        let counts = [start, start + MIN_HEDGE_DELAY]
            .map(|now| fetch_segments(&mut schedule, "seed", now).len());
        assert_eq!(counts, [SEGMENT_COUNT - stalled_count, stalled_count]);
    }

    #[test]
    fn download_ends_with_an_interrupted_upload() {
        let mut schedule = create_schedule("a", false);
        schedule.record_availability("b", BLOB, Availability::Absent);
        schedule.record_failure("c", BLOB);
        for is_uploading in [true, false] {
            let availability = Availability::from_presence([false].into_iter(), is_uploading);
            schedule.record_availability("seed", BLOB, availability);
            assert_eq!(schedule.can_progress(BLOB), is_uploading);
        }
    }
}
