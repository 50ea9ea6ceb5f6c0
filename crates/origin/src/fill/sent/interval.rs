//! The time between two reports of sent blobs (journal/push.md).
//!
//! A report costs as much CPU time as two cold requests, and a late one lets a second origin send the same
//! blob. So the interval grows with each push and shrinks with each such duplicate.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

pub(super) const MIN_INTERVAL: Duration = Duration::from_millis(25);
const STEP: Duration = Duration::from_micros(250);
const MAX_STEP_COUNT: u32 = 1500;
/// The interval stays at its minimum unless fewer than one in this many pushes are duplicates.
const STEPS_PER_DUPLICATE: u32 = 100;

#[derive(Default)]
pub(super) struct ReportInterval {
    step_count: AtomicU32,
    urgency_signal: Notify,
}

impl ReportInterval {
    pub fn record_push(&self) {
        (self.step_count).update(Relaxed, Relaxed, |count| MAX_STEP_COUNT.min(count + 1));
    }

    pub fn record_duplicate(&self) {
        (self.step_count).update(Relaxed, Relaxed, |count| {
            count.saturating_sub(STEPS_PER_DUPLICATE)
        });
        self.expedite_reports();
    }

    /// Ends the current waits after [`MIN_INTERVAL`].
    pub fn expedite_reports(&self) {
        self.urgency_signal.notify_waiters();
    }

    /// The interval begins with this call, not with the first poll.
    pub fn start_wait(&self) -> impl Future {
        let urgency = timeout(self.get_duration(), self.urgency_signal.notified());
        futures::future::join(sleep(MIN_INTERVAL), urgency)
    }

    fn get_duration(&self) -> Duration {
        MIN_INTERVAL + STEP * self.step_count.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_grows_only_while_duplicates_are_rare() {
        let interval = ReportInterval::default();
        assert_eq!(interval.get_duration(), MIN_INTERVAL);
        (0..100_000).for_each(|_| interval.record_push());
        assert_eq!(interval.get_duration(), Duration::from_millis(400));
        for _ in 0..30 {
            (0..50).for_each(|_| interval.record_push());
            interval.record_duplicate();
        }
        assert_eq!(interval.get_duration(), MIN_INTERVAL);
    }
}
