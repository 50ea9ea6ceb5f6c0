//! Tells when the bucket has stopped answering. No I/O.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// After this time without an answer to any read of an object, probes decide whether the bucket works.
const PROBE_DELAY: Duration = Duration::from_millis(500);
const FAILURE_DELAY: Duration = Duration::from_secs(2);

/// A hedge costs this many successful reads, so hedges add at most 5% to the load of a slow bucket.
const HEDGE_COST: u32 = 20;
const MAX_HEDGE_DEBT: u32 = 10 * HEDGE_COST;

#[derive(Default)]
pub(crate) struct Health {
    /// The start of the first read since the last answer. An error, a hang and a throttled request all
    /// leave it set, and so does a cancelled read until a probe has been answered.
    unanswered_since: Mutex<Option<Instant>>,
    hedge_debt: AtomicU32,
}

impl Health {
    pub fn try_acquire_hedge(&self) -> bool {
        let add_cost = |debt| Some(debt + HEDGE_COST).filter(|debt| *debt <= MAX_HEDGE_DEBT);
        (self.hedge_debt.try_update(Relaxed, Relaxed, add_cost)).is_ok()
    }

    pub fn record_read(&self) {
        (self.hedge_debt).update(Relaxed, Relaxed, |debt| debt.saturating_sub(1));
    }

    pub fn record_request(&self, now: Instant) {
        self.unanswered_since.lock().get_or_insert(now);
    }

    pub fn record_answer(&self) {
        *self.unanswered_since.lock() = None;
    }

    pub fn needs_probe(&self, now: Instant) -> bool {
        self.unanswered_since
            .lock()
            .is_some_and(|since| now >= since + PROBE_DELAY)
    }

    pub fn is_failing(&self, now: Instant) -> bool {
        self.unanswered_since
            .lock()
            .is_some_and(|since| now >= since + FAILURE_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_answer_ends_a_failure_and_later_requests_do_not_postpone_one() {
        let (health, now) = (Health::default(), Instant::now());
        health.record_request(now);
        health.record_request(now + PROBE_DELAY);
        assert!(health.needs_probe(now + PROBE_DELAY) && !health.is_failing(now + PROBE_DELAY));
        assert!(health.is_failing(now + FAILURE_DELAY));
        health.record_answer();
        assert!(!health.needs_probe(now + FAILURE_DELAY));
    }
}
