//! Sizes each reader's read-ahead by its speed, by how long fills take, and by the memory that is
//! left. Does no I/O.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use super::{CHUNK_SIZE, load::CHUNKS_PER_SEGMENT};

/// Holds nearly every package whole, so that its segments are filled in one round trip.
const INITIAL_CHUNK_COUNT: u64 = 64;
/// The bandwidth-delay product of 1 Gbit/s and half a second.
const MAX_CHUNK_COUNT: u64 = 256;
/// A window holds what its consumer takes in this many mean fill times, which covers the slow fills.
const FILL_TIME_FACTOR: u32 = 4;
const MIN_LEAD_TIME: Duration = Duration::from_millis(100);
const MAX_LEAD_TIME: Duration = Duration::from_secs(1);
/// Moving averages span about this many samples. A consumer takes chunks in bursts.
const AVERAGED_SAMPLE_COUNT: u32 = 16;

/// What all windows share.
pub(super) struct Budget {
    /// Bounds the sum of all windows, so that chunks are not evicted before their reader arrives.
    chunk_limit: u64,
    used_chunk_count: AtomicU64,
    /// Moving average over bulk fills.
    fill_microseconds: AtomicU64,
}

impl Budget {
    /// Allows half of the part of the memory tier that holds new chunks.
    pub fn new(memory_size: u64) -> Arc<Self> {
        Arc::new(Self {
            chunk_limit: memory_size / CHUNK_SIZE / 8,
            used_chunk_count: 0.into(),
            fill_microseconds: ((MAX_LEAD_TIME / FILL_TIME_FACTOR).as_micros() as u64).into(),
        })
    }

    /// Concurrent samples may overwrite each other.
    pub fn record_fill_time(&self, fill_time: Duration) {
        let mean = update_average(self.get_fill_time(), fill_time.min(MAX_LEAD_TIME));
        self.fill_microseconds
            .store(mean.as_micros() as u64, Relaxed);
    }

    fn get_fill_time(&self) -> Duration {
        Duration::from_micros(self.fill_microseconds.load(Relaxed))
    }
}

/// State of the chunk that a consumer has reached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    Hit,
    Loading,
    Absent,
}

pub(super) struct Window {
    budget: Arc<Budget>,
    chunk_count: u64,
    /// The index after the last chunk of the reader's range.
    end_index: u64,
    /// First chunk that has not been requested; 0 before the first access.
    next_index: u64,
    /// Moving average of the time from receiving a chunk to asking for the next.
    chunk_time: Duration,
    /// When the consumer received its previous chunk.
    pub received_at: Instant,
}

impl Window {
    pub fn new(budget: Arc<Budget>, end_index: u64, now: Instant) -> Self {
        Self {
            budget,
            chunk_count: 0,
            end_index,
            next_index: 0,
            chunk_time: Duration::ZERO,
            received_at: now,
        }
    }

    /// Returns the chunks to request now that the consumer has reached chunk `index`.
    pub fn advance_to(&mut self, index: u64, access: Access, now: Instant) -> Range<u64> {
        let chunk_time = now - self.received_at;
        self.chunk_time = update_average(self.chunk_time, chunk_time.min(MAX_LEAD_TIME));
        let lead_time =
            (self.budget.get_fill_time() * FILL_TIME_FACTOR).clamp(MIN_LEAD_TIME, MAX_LEAD_TIME);
        let needed_count = (lead_time.as_secs_f32() / self.chunk_time.as_secs_f32()).ceil() as u64;
        let desired_count = match access {
            // Readers that start at different offsets share no segment, and may be slow.
            _ if self.next_index == 0 && index > 0 => 0,
            _ if self.next_index == 0 => INITIAL_CHUNK_COUNT,
            _ if chunk_time > MAX_LEAD_TIME => 0,
            // The chunk was evicted, or a busy edge skipped its fill.
            Access::Absent if index < self.next_index => self.chunk_count / 2,
            // Fills then run at twice the consumer's rate. A larger burst overflows the paths' queues.
            _ => needed_count.min(self.chunk_count + 1),
        };
        // Windows that each take half of what the others leave converge on equal sizes.
        let used_count = self.budget.used_chunk_count.load(Relaxed);
        let available_count =
            (self.budget.chunk_limit + self.chunk_count).saturating_sub(used_count);
        let remaining_count = self.end_index.saturating_sub(index + 1);
        self.set_chunk_count(
            desired_count
                .min(MAX_CHUNK_COUNT)
                .min(available_count / 2)
                .min(remaining_count),
        );
        if access == Access::Absent || self.next_index <= index {
            self.next_index = index + 1;
        }
        // Requesting a segment's worth at a time lets one disk operation read several chunks.
        let (first_index, window_end) = (self.next_index, index + 1 + self.chunk_count);
        let batch_size = CHUNKS_PER_SEGMENT.min(self.chunk_count / 2);
        if window_end >= (first_index + batch_size).min(self.end_index) {
            self.next_index = window_end.max(first_index);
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
        self.budget
            .used_chunk_count
            .fetch_add(chunk_count.wrapping_sub(self.chunk_count), Relaxed);
        self.chunk_count = chunk_count;
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        self.set_chunk_count(0);
    }
}

fn update_average(average: Duration, sample: Duration) -> Duration {
    (average * (AVERAGED_SAMPLE_COUNT - 1) + sample) / AVERAGED_SAMPLE_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_that_starts_inside_a_blob_reads_ahead_only_once_it_proves_fast() {
        let (budget, now) = (Budget::new(400 << 20), Instant::now());
        let mut window = Window::new(budget.clone(), 1000, now);
        assert_eq!(window.advance_to(0, Access::Absent, now), 1..65);
        let mut window = Window::new(budget, 1000, now);
        assert!(window.advance_to(100, Access::Absent, now).is_empty());
        assert_eq!(window.advance_to(101, Access::Loading, now), 102..103);
    }

    #[test]
    fn waiting_readers_share_the_budget_and_slow_ones_return_it() {
        let (budget, now) = (Budget::new(400 << 20), Instant::now());
        for (reader_count, expected_counts) in [(1, 100..=100), (9, 18..=22)] {
            let mut windows: Vec<_> = (0..reader_count)
                .map(|_| Window::new(budget.clone(), 1000, now))
                .collect();
            for index in 0..50 {
                for window in &mut windows {
                    window.advance_to(index, Access::Loading, now);
                    assert!(budget.used_chunk_count.load(Relaxed) <= 200);
                }
            }
            assert!(
                windows
                    .iter()
                    .all(|window| expected_counts.contains(&window.chunk_count))
            );
            for index in 50..60 {
                windows[0].advance_to(index, Access::Hit, now + 2 * MAX_LEAD_TIME);
            }
            assert_eq!(windows[0].chunk_count, 0);
        }
        assert_eq!(budget.used_chunk_count.load(Relaxed), 0);
    }

    #[test]
    fn window_leads_by_four_fill_times_without_a_miss_and_despite_bursts() {
        for (fill_milliseconds, expected_counts) in [(200, 130..=190), (1, 16..=24)] {
            let (budget, mut now) = (Budget::new(8 << 30), Instant::now());
            (0..200)
                .for_each(|_| budget.record_fill_time(Duration::from_millis(fill_milliseconds)));
            let mut window = Window::new(budget, 10_000, now);
            window.advance_to(0, Access::Absent, now);
            for index in 1..1000 {
                // 52 MB/s, in bursts of four chunks.
                now += Duration::from_millis(if index % 4 == 0 { 20 } else { 0 });
                let requested = window.advance_to(index, Access::Hit, now);
                window.received_at = now;
                if index > 300 {
                    assert!(
                        expected_counts.contains(&window.chunk_count),
                        "{}",
                        window.chunk_count
                    );
                    assert!(requested.end - index + CHUNKS_PER_SEGMENT > *expected_counts.start());
                }
            }
        }
    }
}
