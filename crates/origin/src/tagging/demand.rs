//! Decides from a connection's credits how far ahead of its client to tag.

use std::time::{Duration, Instant};

/// Lookahead of a new connection. Each drained byte adds one byte, which bounds the work that an
/// abort wastes by the work that was useful.
const INITIAL_LOOKAHEAD: u64 = 4 << 20;
/// How far a new connection runs ahead only to share work. It also grows with the drained bytes.
const INITIAL_SHARED_LOOKAHEAD: u64 = 1 << 20;
/// These first drained bytes add only half as much, because short or slow downloads gain little.
const SLOW_GROWTH_LENGTH: u64 = 16 << 20;
/// The edge should always hold tags for this long at the client's recent rate: the interval of its
/// periodic credits plus a refill.
const RESERVE_DURATION: Duration = Duration::from_millis(1500);
/// Added to every reserve. Half of it must exceed what an edge may leave unreported (128 KiB).
const MIN_RESERVE: u64 = 512 << 10;

/// Thresholds for the end of the tagged bytes, in ascending order.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    pub drained: u64,
    /// Tags below this wake the worker. Later ones can wait for the next credit.
    pub urgent: u64,
    /// Below this, the connection starts a sweep.
    pub due: u64,
    /// A sweep that the connection starts goes at least this far, unless it is late.
    pub refill: u64,
    /// Below this, tagging may continue in order to share work with other connections.
    pub shared_limit: u64,
    /// No work starts at or above this.
    pub limit: u64,
    pub bytes_per_second: f64,
}

impl Demand {
    /// Converts stream positions to blob offsets, given that `position` corresponds to `offset`.
    pub fn convert_to_offsets(self, position: u64, offset: u64) -> Self {
        let convert = |threshold: u64| (threshold + offset).saturating_sub(position);
        Self {
            drained: convert(self.drained),
            urgent: convert(self.urgent),
            due: convert(self.due),
            refill: convert(self.refill),
            shared_limit: convert(self.shared_limit),
            limit: convert(self.limit),
            ..self
        }
    }
}

/// Tracks how much a client has drained, and how fast.
#[derive(Default)]
pub(super) struct DrainMeter {
    drained: u64,
    /// Drained bytes, decaying exponentially with [`RESERVE_DURATION`] as the time constant.
    recent_bytes: f64,
    updated_at: Option<Instant>,
}

impl DrainMeter {
    pub fn record_credit(&mut self, drained: u64, now: Instant) {
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        let periods = elapsed.div_duration_f64(RESERVE_DURATION);
        // The new bytes drained over the whole interval, so they have partly decayed too.
        let new_bytes = drained.saturating_sub(self.drained);
        self.recent_bytes = (self.recent_bytes + new_bytes as f64) / (1.0 + periods);
        self.drained += new_bytes;
    }

    /// Returns the thresholds as positions in the connection's plaintext stream.
    pub fn get_demand(&self, max_lookahead: u64) -> Demand {
        let drained = self.drained;
        let lookahead = (INITIAL_LOOKAHEAD + drained).min(max_lookahead.max(INITIAL_LOOKAHEAD));
        let ideal_reserve = MIN_RESERVE + self.recent_bytes as u64;
        let reserve = ideal_reserve.min(lookahead / 2);
        let shared_lookahead =
            INITIAL_SHARED_LOOKAHEAD + drained - drained.min(SLOW_GROWTH_LENGTH) / 2;
        Demand {
            drained,
            urgent: drained + (MIN_RESERVE / 2).max(reserve / 16),
            due: drained + reserve,
            refill: drained + 2 * reserve,
            shared_limit: drained + shared_lookahead.clamp(2 * reserve, lookahead),
            limit: drained + lookahead,
            bytes_per_second: ideal_reserve as f64 / RESERVE_DURATION.as_secs_f64(),
        }
    }
}
