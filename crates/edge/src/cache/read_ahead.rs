//! Sizes each reader's read-ahead by its speed and by the memory that is left. Does no I/O.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use super::CHUNK_SIZE;

/// Holds nearly every package whole, so that its segments are filled in one round trip.
const INITIAL_CHUNK_COUNT: u64 = 64;
/// The bandwidth-delay product of 1 Gbit/s and 270 ms.
const MAX_CHUNK_COUNT: u64 = 128;
/// A window shrinks when its consumer would need longer than this to drain it.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(1);

/// Bounds the sum of all windows, so that chunks are not evicted before their reader arrives.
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
            received_at: now,
        }
    }

    /// Returns the chunks to request now that the consumer has reached chunk `index`.
    pub fn advance_to(&mut self, index: u64, access: Access, now: Instant) -> Range<u64> {
        let drain_time = (now - self.received_at) * self.chunk_count.max(1) as u32;
        let was_evicted = access == Access::Absent && index < self.next_index;
        let desired_count = match access {
            // Readers that start at different offsets share no segment, and may be slow.
            _ if self.next_index == 0 && index > 0 => 0,
            _ if self.next_index == 0 => INITIAL_CHUNK_COUNT,
            _ if was_evicted || drain_time > MAX_DRAIN_TIME => self.chunk_count / 2,
            Access::Hit => self.chunk_count,
            Access::Loading | Access::Absent => (2 * self.chunk_count).clamp(1, MAX_CHUNK_COUNT),
        };
        // Windows that each take half of what the others leave converge on equal sizes.
        let Budget {
            chunk_limit,
            used_chunk_count,
        } = &*self.budget;
        let available_count =
            (chunk_limit + self.chunk_count).saturating_sub(used_chunk_count.load(Relaxed));
        let remaining_count = self.end_index.saturating_sub(index + 1);
        self.set_chunk_count(desired_count.min(available_count / 2).min(remaining_count));
        if access == Access::Absent || self.next_index <= index {
            self.next_index = index + 1;
        }
        let first_index = self.next_index;
        // Requesting half a window at a time lets one disk operation read several chunks.
        if first_index - index <= self.chunk_count.div_ceil(2) {
            self.next_index = index + 1 + self.chunk_count;
        }
        first_index..self.next_index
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
                windows[0].advance_to(index, Access::Hit, now + 2 * MAX_DRAIN_TIME);
            }
            assert_eq!(windows[0].chunk_count, 0);
        }
        assert_eq!(budget.used_chunk_count.load(Relaxed), 0);
    }
}
