//! Pauses the connections that are offered to an origin after it has refused one.
//!
//! An origin refuses a flooding prefix long before the others. So a prefix that it has refused recently
//! pauses only such prefixes.

use std::time::{Duration, Instant};

use quick_cache::unsync::Cache;
use splitkey_link::frame::ClientPrefix;

/// Without it, refusals take over a tenth of an overloaded origin's uplink.
const BACKOFF_DURATION: Duration = Duration::from_millis(10);
const PREFIX_RETENTION: Duration = Duration::from_secs(10);
const MAX_PREFIX_COUNT: usize = 256;

pub(super) struct Backoff {
    refusal_times: Cache<ClientPrefix, Instant>,
    /// For all prefixes, and for the recently refused ones.
    general_end_time: Instant,
    repeated_end_time: Instant,
}

impl Backoff {
    pub fn new(now: Instant) -> Self {
        Self {
            refusal_times: Cache::new(MAX_PREFIX_COUNT),
            general_end_time: now,
            repeated_end_time: now,
        }
    }

    /// The first refusal after a quiet period does not show that other prefixes would be refused.
    pub fn record_refusal(&mut self, prefix: ClientPrefix, now: Instant) {
        let is_first =
            self.refusal_times.is_empty() || now >= self.repeated_end_time + PREFIX_RETENTION;
        if !is_first && !self.was_refused(prefix, now) {
            self.general_end_time = now + BACKOFF_DURATION;
        }
        self.repeated_end_time = now + BACKOFF_DURATION;
        self.refusal_times.insert(prefix, now);
    }

    pub fn allows_connection(&self, prefix: ClientPrefix, now: Instant) -> bool {
        now >= self.general_end_time
            && (now >= self.repeated_end_time || !self.was_refused(prefix, now))
    }

    fn was_refused(&self, prefix: ClientPrefix, now: Instant) -> bool {
        (self.refusal_times.get(&prefix)).is_some_and(|time| now < *time + PREFIX_RETENTION)
    }
}
