//! How long fills with a waiting reader have been queued, for relay workers to read without a lock.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use splitkey_link::frame::FillDelays;

pub(super) struct QueueDelays {
    created_at: Instant,
    /// When the oldest small and the oldest bulk fill were queued, in microseconds after `created_at`.
    /// `u64::MAX` if there is none.
    queue_times: [AtomicU64; 2],
}

impl QueueDelays {
    pub fn new() -> Self {
        Self {
            created_at: Instant::now(),
            queue_times: [u64::MAX; 2].map(AtomicU64::new),
        }
    }

    /// `fills` has `is_bulk` and the queue time of the first such fill of each hop.
    pub fn set_first_fills(&self, fills: impl Iterator<Item = (bool, Instant)>) {
        let mut times = [u64::MAX; 2];
        for (is_bulk, queued_at) in fills {
            let time = &mut times[usize::from(is_bulk)];
            *time = (*time).min((queued_at - self.created_at).as_micros() as u64);
        }
        for (shared_time, time) in self.queue_times.iter().zip(times) {
            shared_time.store(time, Relaxed);
        }
    }

    pub fn get_delays(&self, now: Instant) -> FillDelays {
        FillDelays(
            self.queue_times
                .each_ref()
                .map(|time| match time.load(Relaxed) {
                    u64::MAX => Duration::ZERO,
                    time => now - (self.created_at + Duration::from_micros(time)),
                }),
        )
    }
}
