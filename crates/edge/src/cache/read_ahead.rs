//! Sizes each reader's read-ahead. As in Linux, it grows when its reader has to wait, so it
//! needs no estimate of the client's speed or of the fill time. Does no I/O.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use super::{CHUNK_SIZE, fetch::CHUNKS_PER_SEGMENT};

/// Holds nearly every package whole, so that its segments are filled in one round trip.
const INITIAL_CHUNK_COUNT: u64 = 64;
/// The bandwidth-delay product of 1 Gbit/s and half a second.
const MAX_CHUNK_COUNT: u64 = 256;
/// A read-ahead loses a quarter after each such time without a wait.
const DECAY_INTERVAL: Duration = Duration::from_secs(2);
/// A consumer that takes longer for one chunk gets no read-ahead.
const MAX_CHUNK_TIME: Duration = Duration::from_secs(1);

/// Bounds the read-ahead of all readers, so that chunks are not evicted before their reader arrives.
pub(super) struct Budget {
    chunk_limit: u64,
    used_chunk_count: AtomicU64,
}

impl Budget {
    /// Allows half of the part of the memory tier that holds new chunks.
    pub fn new(memory_size: u64) -> Arc<Self> {
        Arc::new(Self {
            chunk_limit: memory_size / CHUNK_SIZE / 8,
            used_chunk_count: 0.into(),
        })
    }
}

pub(super) struct ReadAhead {
    budget: Arc<Budget>,
    chunk_count: u64,
    /// What `chunk_count` approaches.
    target_count: u64,
    target_changed_at: Instant,
    /// The index after the last chunk of the reader's range.
    end_index: u64,
    /// First chunk that has not been requested; 0 before the first access.
    next_index: u64,
    /// When the consumer received its previous chunk.
    pub received_at: Option<Instant>,
}

impl ReadAhead {
    pub fn new(budget: Arc<Budget>, end_index: u64, now: Instant) -> Self {
        Self {
            budget,
            chunk_count: 0,
            target_count: CHUNKS_PER_SEGMENT,
            target_changed_at: now,
            end_index,
            next_index: 0,
            received_at: None,
        }
    }

    /// Returns the chunks to request now that the consumer has reached chunk `index`.
    pub fn advance_to(&mut self, index: u64, is_waiting: bool, now: Instant) -> Range<u64> {
        if is_waiting || now - self.target_changed_at > DECAY_INTERVAL {
            let target_count = match is_waiting {
                true => 2 * self.chunk_count,
                false => self.target_count * 3 / 4,
            };
            self.target_count = target_count.clamp(CHUNKS_PER_SEGMENT, MAX_CHUNK_COUNT);
            self.target_changed_at = now;
        }
        let desired_count = match self.received_at {
            None if index == 0 => {
                self.target_count = INITIAL_CHUNK_COUNT;
                INITIAL_CHUNK_COUNT
            }
            // Readers that start at different offsets share no segment, and may be slow.
            None => 0,
            Some(time) if now - time > MAX_CHUNK_TIME => 0,
            // Fills then run at twice the consumer's rate. A larger burst overflows the paths' queues.
            Some(_) => self.target_count.min(self.chunk_count + 1),
        };
        // Readers that each take half of what the others leave converge on equal sizes.
        let used_count = self.budget.used_chunk_count.load(Relaxed);
        let available_count =
            (self.budget.chunk_limit + self.chunk_count).saturating_sub(used_count);
        let remaining_count = self.end_index.saturating_sub(index + 1);
        self.set_chunk_count(desired_count.min(available_count / 2).min(remaining_count));
        self.next_index = self.next_index.max(index + 1);
        // Requesting a segment's worth at a time lets one disk operation read several chunks.
        let (first_index, read_ahead_end) = (self.next_index, index + 1 + self.chunk_count);
        let batch_size = CHUNKS_PER_SEGMENT.min(self.chunk_count / 2);
        if read_ahead_end >= (first_index + batch_size).min(self.end_index) {
            self.next_index = read_ahead_end.max(first_index);
        }
        first_index..self.next_index
    }

    /// Charges a chunk that is requested before the first access, while half of the budget is free.
    pub fn try_reserve_first_chunk(&mut self) -> bool {
        let has_room = self.budget.used_chunk_count.load(Relaxed) < self.budget.chunk_limit / 2;
        self.set_chunk_count(has_room.into());
        has_room
    }

    fn set_chunk_count(&mut self, chunk_count: u64) {
        (self.budget.used_chunk_count)
            .fetch_add(chunk_count.wrapping_sub(self.chunk_count), Relaxed);
        self.chunk_count = chunk_count;
    }
}

impl Drop for ReadAhead {
    fn drop(&mut self) {
        self.set_chunk_count(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_readers_share_the_budget_and_slow_ones_return_it() {
        let (budget, now) = (Budget::new(400 << 20), Instant::now());
        for (reader_count, expected_counts) in [(1, 100..=100), (9, 18..=22)] {
            let mut read_aheads: Vec<_> = (0..reader_count)
                .map(|_| ReadAhead::new(budget.clone(), 1000, now))
                .collect();
            for index in 0..50 {
                for read_ahead in &mut read_aheads {
                    read_ahead.advance_to(index, true, now);
                    read_ahead.received_at = Some(now);
                    assert!(budget.used_chunk_count.load(Relaxed) <= 200);
                }
            }
            assert!(
                (read_aheads.iter())
                    .all(|read_ahead| expected_counts.contains(&read_ahead.chunk_count))
            );
            read_aheads[0].advance_to(50, false, now + 2 * MAX_CHUNK_TIME);
            assert_eq!(read_aheads[0].chunk_count, 0);
        }
        assert_eq!(budget.used_chunk_count.load(Relaxed), 0);
    }

    #[test]
    fn read_ahead_hides_the_fill_time_and_stays_near_the_bandwidth_delay_product() {
        // Clients of 420 and 10 Mbit/s.
        for (first_index, chunk_milliseconds, fill_milliseconds, max_final_count) in [
            (0, 5, 400, 200),
            (0, 5, 1, 8),
            (100, 5, 100, 60),
            (100, 200, 400, 8),
        ] {
            let [chunk_time, fill_time] =
                [chunk_milliseconds, fill_milliseconds].map(Duration::from_millis);
            let (mut now, mut total_wait) = (Instant::now(), Duration::ZERO);
            let mut read_ahead = ReadAhead::new(Budget::new(8 << 30), 10_000, now);
            let mut arrival_times = std::collections::HashMap::new();
            for index in first_index..4000 {
                let mut request_chunk = |index| {
                    *(arrival_times.entry(index / CHUNKS_PER_SEGMENT)).or_insert(now + fill_time)
                };
                let wait = request_chunk(index) - now;
                let requested = read_ahead.advance_to(index, !wait.is_zero(), now);
                assert!(index > first_index || requested.is_empty() == (first_index > 0));
                for index in requested {
                    request_chunk(index);
                }
                total_wait += wait;
                read_ahead.received_at = Some(now + wait);
                now += wait + chunk_time;
            }
            assert!(total_wait <= 4 * fill_time, "{total_wait:?}");
            assert!(read_ahead.chunk_count <= max_final_count);
        }
    }
}
