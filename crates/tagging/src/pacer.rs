//! Holds optional sweeps back while the tags of all sweeps exceed the uplink's spare capacity.

use std::time::Instant;

/// Credits and workers' ticks resume sweeps, so unused allowance must last from one tick to the next.
const MAX_ALLOWANCE_SECONDS: f64 = 0.5;
const MAX_DEFICIT_SECONDS: f64 = 1.0;

/// Holds nothing back until it has a rate.
#[derive(Default)]
pub(super) struct TagPacer {
    bytes_per_second: f64,
    allowance: f64,
    updated_at: Option<Instant>,
    /// The bytes of all tags that required sweeps have yielded.
    pub required_length: u64,
}

impl TagPacer {
    pub fn set_rate(&mut self, bytes_per_second: f64, now: Instant) {
        if self.updated_at.is_none() {
            (self.allowance, self.updated_at) = (f64::INFINITY, Some(now));
        }
        self.bytes_per_second = bytes_per_second;
        self.advance_to(now);
    }

    pub fn advance_to(&mut self, now: Instant) {
        if let Some(updated_at) = &mut self.updated_at {
            let (elapsed, rate) = (now - *updated_at, self.bytes_per_second);
            *updated_at += elapsed;
            self.allowance = (self.allowance.max(-rate * MAX_DEFICIT_SECONDS)
                + rate * elapsed.as_secs_f64())
            .min(rate * MAX_ALLOWANCE_SECONDS);
        }
    }

    pub fn charge_tags(&mut self, length: u64, is_optional: bool) {
        self.required_length += length * u64::from(!is_optional);
        self.allowance -= length as f64;
    }

    pub fn is_exhausted(&self) -> bool {
        self.updated_at.is_some() && self.allowance < 0.0
    }
}
