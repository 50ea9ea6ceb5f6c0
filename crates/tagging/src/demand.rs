//! Decides from a connection's credits how far ahead of its client to tag.

use std::time::{Duration, Instant};

use splitkey_link::frame::Attach;

use super::{GUARANTEED_RATE, TaggingConfig};

/// Lookahead of a new connection. Each drained byte adds at most one byte, which bounds the work that an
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

/// About the most that a client reads before its socket takes more from the edge, which then reports it.
const MAX_UNREPORTED_LENGTH: u64 = 512 << 10;

/// An edge reports any progress once a second, so a longer silence shows that there was none.
const MIN_BLOCKED_SILENCE: Duration = Duration::from_millis(1100);

/// Until this age, credits report what socket buffers took, not the client's rate. Tags cannot be
/// taken back, so one overestimate would last. Most aborts happen earlier too.
const BUFFER_FILL_TIME: Duration = Duration::from_millis(500);
/// At this age the recent rate no longer includes those bytes.
const RECENT_RATE_AGE: Duration = Duration::from_secs(10);
/// The recent rate sizes the outage reserve only from this multiple of the mean rate. Its ordinary
/// jitter would move each download's reserve by itself, and so keep downloads from sharing work.
const RECENT_RATE_FACTOR: f64 = 2.5;
/// Before this age, a connection's outage reserve is built only along with that of another, which lets
/// downloads that began together share the work.
const OUTAGE_RESERVE_DUE_AGE: Duration = Duration::from_millis(2750);
/// The outage reserve is at most this multiple of the drained bytes, which bounds what an abort
/// wastes. It lets a download build two minutes in its first 4 s.
pub(super) const OUTAGE_RESERVE_FACTOR: u64 = 32;
/// Replaces it for HMAC-SHA256, so that the wasted tags are under 5% of the drained bytes with either MAC.
const LONG_TAG_RESERVE_FACTOR: u64 = 20;
/// The time constant of the rate that sizes the outage reserve. It spans the pauses of clients that
/// read in bursts.
const MEAN_RATE_PERIOD: Duration = Duration::from_secs(20);

/// Limits the tags that each drained byte earns, as outage reserve and as lookahead. Level 0 allows
/// [`OUTAGE_RESERVE_FACTOR`] bytes, and each further level half as many.
#[derive(Clone, Copy, Default)]
pub(super) struct LookaheadLevel(pub u8);

/// Indexed by [`LookaheadLevel`]. At the last level a drained byte earns a quarter, so that a download
/// still reaches its full rate and, after 8 minutes, its full reserve.
pub(super) type PerLevel<T> = [T; 8];

impl LookaheadLevel {
    /// Returns at most `max_factor` times `earned_length`.
    fn scale_length(self, earned_length: u64, max_factor: u64) -> u64 {
        (earned_length.saturating_mul(OUTAGE_RESERVE_FACTOR) >> self.0)
            .min(earned_length.saturating_mul(max_factor))
    }
}

/// One stream's part of the budget for outage reserves. Lengths count bytes of content.
pub trait ReservePermit: Send {
    /// Returns a hash of the client's prefix, to which the stream's waste is attributed.
    fn get_client_hash(&self) -> u64;
    /// Returns the longest outage reserve that the stream may have.
    fn get_max_length(&self) -> u64;
    /// Grows toward `requested_length` as far as the budget allows, or shrinks to it. Tags cannot be
    /// taken back, so those that the edge holds stay charged.
    fn resize(&mut self, requested_length: u64, now: Instant);
    /// Records the length that is tagged and not drained.
    fn set_undrained_length(&mut self, length: u64);
}

/// Thresholds for the end of the tagged bytes, in ascending order.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    pub drained: u64,
    /// Tags below this wake the worker. Later ones can wait for the next credit.
    pub urgent: u64,
    /// Below this, the connection starts a sweep.
    pub due: u64,
    /// Tags from here on need no write of their own to the link. Not in order with the others.
    pub deferrable: u64,
    /// A sweep that the connection starts goes at least this far, unless it is late.
    pub refill: u64,
    /// Below this, tagging may continue in order to share work with other connections.
    pub shared_limit: u64,
    /// No work starts at or above this.
    pub limit: u64,
    pub bytes_per_second: f64,
    /// With spare capacity, `due`, `refill` and `shared_limit` are this much higher, so that the
    /// edge can continue while this origin is unreachable.
    pub outage_reserve: u64,
    /// Whether the connection starts sweeps for its outage reserve, or only follows others.
    pub is_outage_reserve_due: bool,
}

impl Demand {
    /// Returns the thresholds that apply with spare capacity.
    pub fn add_outage_reserve(self) -> Self {
        Self {
            due: self.due + self.outage_reserve,
            refill: self.refill + self.outage_reserve,
            shared_limit: self.shared_limit + self.outage_reserve,
            outage_reserve: 0,
            ..self
        }
    }

    /// Converts stream positions to blob offsets, given that `position` corresponds to `offset`.
    pub fn convert_to_offsets(self, position: u64, offset: u64) -> Self {
        let convert = |threshold: u64| threshold.saturating_add(offset).saturating_sub(position);
        Self {
            drained: convert(self.drained),
            urgent: convert(self.urgent),
            due: convert(self.due),
            deferrable: convert(self.deferrable),
            refill: convert(self.refill),
            shared_limit: convert(self.shared_limit),
            limit: convert(self.limit),
            ..self
        }
    }
}

/// Tracks how much a client has drained, and how fast.
#[derive(Clone, Default)]
pub(super) struct DrainMeter {
    drained: u64,
    /// The part of `drained` that earns lookahead and outage reserve.
    earned_length: u64,
    /// The length that the edge claimed to hold when it attached, and that time. This origin cannot
    /// check credits for it, so they count as drained only at [`GUARANTEED_RATE`].
    inherited_queue: Option<(u64, Instant)>,
    /// What the client may drain before a credit can tell. The reserve and the lookahead include it.
    pub burst_length: u64,
    pub has_long_tags: bool,
    pub level: LookaheadLevel,
    /// Drained bytes, decaying exponentially with [`RESERVE_DURATION`] as the time constant.
    recent_bytes: f64,
    updated_at: Option<Instant>,
    /// At the latest credit.
    age: Duration,
    /// The part of `age` that `mean_rate` covers.
    measured_time: Duration,
    /// Bytes per second.
    mean_rate: f64,
}

impl DrainMeter {
    /// The client's socket buffers are full, and its rate is the edge's estimate until credits replace it.
    pub fn for_attach(request: &Attach, now: Instant) -> Self {
        Self {
            inherited_queue: Some((request.queued_length, now)),
            updated_at: Some(now),
            age: BUFFER_FILL_TIME,
            mean_rate: (request.bytes_per_second as f64).min(GUARANTEED_RATE),
            ..Self::default()
        }
    }

    pub fn record_credit(&mut self, drained: u64, now: Instant) {
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        let periods = elapsed.div_duration_f64(RESERVE_DURATION);
        // The new bytes drained over the whole interval, so they have partly decayed too.
        let new_bytes = drained.saturating_sub(self.drained);
        self.recent_bytes = (self.recent_bytes + new_bytes as f64) / (1.0 + periods);
        self.update_mean_rate(new_bytes, elapsed);
        self.drained += new_bytes;
        let unearned_length = self.inherited_queue.map_or(0, |(length, attached_at)| {
            let plausible_length = GUARANTEED_RATE * (now - attached_at).as_secs_f64();
            (self.drained.min(length)).saturating_sub(plausible_length as u64)
        });
        self.earned_length = self.drained - unearned_length;
    }

    fn update_mean_rate(&mut self, new_bytes: u64, elapsed: Duration) {
        // The age counts from the first full record, because a head can precede its content by seconds.
        if self.drained < splitkey_record::MAX_PLAINTEXT_LENGTH as u64 {
            return;
        }
        if self.age >= BUFFER_FILL_TIME && !elapsed.is_zero() {
            let earlier = self.measured_time.min(MEAN_RATE_PERIOD).as_secs_f64();
            self.mean_rate =
                (self.mean_rate * earlier + new_bytes as f64) / (earlier + elapsed.as_secs_f64());
            self.measured_time += elapsed;
        } else if !self.measured_time.is_zero() {
            self.mean_rate +=
                new_bytes as f64 / self.measured_time.min(MEAN_RATE_PERIOD).as_secs_f64();
        }
        self.age += elapsed;
    }

    /// Returns the mean rate. Until a credit has reported more than what socket buffers took, it returns
    /// an upper bound if the client has left them full although the edge holds tags, and otherwise `None`.
    pub fn estimate_rate(&self, undrained_length: u64, now: Instant) -> Option<u64> {
        if self.mean_rate > 0.0 {
            return Some(self.mean_rate as u64);
        }
        let silence = now - self.updated_at?;
        let is_blocked = silence >= MIN_BLOCKED_SILENCE
            && self.drained.min(undrained_length) >= splitkey_record::MAX_PLAINTEXT_LENGTH as u64;
        let buffer_length = self.drained.min(MAX_UNREPORTED_LENGTH);
        is_blocked.then(|| (buffer_length as f64 / silence.as_secs_f64()) as u64)
    }

    /// Returns what the client will probably drain in twice [`RESERVE_DURATION`].
    pub fn predict_drained_length(&self, now: Instant) -> u64 {
        let elapsed = now - self.updated_at.unwrap_or(now);
        let burst_length = self.burst_length * u64::from(self.age < BUFFER_FILL_TIME);
        let length = 2.0 * self.recent_bytes + burst_length as f64;
        (length * (-elapsed.div_duration_f64(RESERVE_DURATION)).exp()) as u64
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        (self.updated_at).is_some_and(|time| now >= time + MEAN_RATE_PERIOD)
    }

    fn compute_outage_reserve(&self, config: &TaggingConfig) -> u64 {
        // The recent rate takes over when a download starts on a connection that was idle.
        let recent_rate = self.recent_bytes / RESERVE_DURATION.as_secs_f64();
        let rate =
            if self.age < RECENT_RATE_AGE || recent_rate < self.mean_rate * RECENT_RATE_FACTOR {
                self.mean_rate
            } else {
                recent_rate
            };
        let length = rate * config.outage_reserve.as_secs_f64();
        let factor = if self.has_long_tags {
            LONG_TAG_RESERVE_FACTOR
        } else {
            OUTAGE_RESERVE_FACTOR
        };
        (length as u64)
            .min(self.level.scale_length(self.earned_length, factor))
            .min(config.max_outage_reserve.as_u64())
    }

    /// Returns how far beyond the drained bytes each level would let the connection's own sweeps go.
    pub fn predict_undrained_lengths(&self, config: &TaggingConfig) -> PerLevel<u64> {
        std::array::from_fn(|index| {
            let level = LookaheadLevel(index as u8);
            let demand = Self {
                level,
                ..self.clone()
            }
            .get_demand(config);
            demand.refill - demand.drained
                + demand.outage_reserve * u64::from(demand.is_outage_reserve_due)
        })
    }

    /// Returns the thresholds as positions in the connection's plaintext stream.
    pub fn get_demand(&self, config: &TaggingConfig) -> Demand {
        let (drained, max_lookahead) = (self.drained, config.max_lookahead.as_u64());
        let earned = self.earned_length;
        let lookahead =
            (INITIAL_LOOKAHEAD + self.burst_length + self.level.scale_length(earned, 1))
                .min(max_lookahead.max(INITIAL_LOOKAHEAD));
        let ideal_reserve = MIN_RESERVE + self.recent_bytes as u64;
        // Only a client that has shown its speed requires the burst. A new one gets it from spare
        // capacity, since most of a release day's clients would need minutes to read it.
        let required_burst = self.burst_length.min(2 * self.recent_bytes as u64);
        let optional_burst = if self.age < BUFFER_FILL_TIME {
            self.burst_length - required_burst
        } else {
            0
        };
        let reserve = (ideal_reserve + required_burst).min(lookahead / 2);
        let shared_lookahead =
            INITIAL_SHARED_LOOKAHEAD + earned - earned.min(SLOW_GROWTH_LENGTH) / 2;
        Demand {
            drained,
            urgent: drained + (MIN_RESERVE / 2).max(reserve / 16),
            due: drained + reserve,
            // The rate of a new connection is unknown.
            deferrable: if self.age < BUFFER_FILL_TIME {
                u64::MAX
            } else {
                drained + reserve
            },
            refill: drained + 2 * reserve,
            shared_limit: drained + shared_lookahead.clamp(2 * reserve, lookahead),
            limit: drained + lookahead,
            bytes_per_second: ideal_reserve as f64 / RESERVE_DURATION.as_secs_f64(),
            outage_reserve: self.compute_outage_reserve(config).max(optional_burst),
            is_outage_reserve_due: self.age >= OUTAGE_RESERVE_DUE_AGE || optional_burst > 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_socket_buffers_take_do_not_enlarge_the_outage_reserve() {
        const RATE: u64 = 30_000;
        let (mut meter, start) = (DrainMeter::default(), Instant::now());
        // The head, and after a slow fill a burst that two credits report.
        let burst = [(0, 300), (4000, 300_000), (4200, 600_000)];
        let paced = (1..30).map(|second| (4000 + 1000 * second, 600_000 + RATE * second));
        let mut largest_reserve = 0;
        for (milliseconds, drained) in burst.into_iter().chain(paced) {
            meter.record_credit(drained, start + Duration::from_millis(milliseconds));
            let demand = meter.get_demand(&TaggingConfig::default());
            largest_reserve = largest_reserve.max(demand.outage_reserve);
        }
        assert!(
            (119..130).contains(&(largest_reserve / RATE)),
            "{largest_reserve}"
        );
    }

    #[test]
    fn claims_of_an_attach_earn_no_lookahead_or_reserve() {
        let (config, now) = (TaggingConfig::default(), Instant::now());
        let request = Attach {
            id: splitkey_link::frame::DescriptorId([0; 16]),
            record_index: 1 << 16,
            queued_length: 1 << 30,
            bytes_per_second: u64::MAX,
            is_optional: false,
        };
        let mut meter = DrainMeter::for_attach(&request, now);
        for drained in [0, request.queued_length] {
            meter.record_credit(drained, now);
            let demand = meter.get_demand(&config);
            assert_eq!(
                (demand.limit, demand.outage_reserve),
                (drained + INITIAL_LOOKAHEAD, 0)
            );
        }
    }

    #[test]
    fn burst_is_required_only_for_a_fast_client() {
        const BURST_LENGTH: u64 = 8 << 20;
        let config = TaggingConfig {
            outage_reserve: Duration::ZERO,
            ..TaggingConfig::default()
        };
        for (bytes_per_second, is_fast) in [(30_000, false), (20_000_000, true)] {
            let mut meter = DrainMeter {
                burst_length: BURST_LENGTH,
                ..DrainMeter::default()
            };
            let (demand, start) = (meter.get_demand(&config), Instant::now());
            assert!(demand.refill <= 1 << 20 && demand.is_outage_reserve_due);
            assert!(demand.add_outage_reserve().due > BURST_LENGTH);
            for second in 1..=3 {
                meter.record_credit(
                    bytes_per_second * second,
                    start + Duration::from_secs(second),
                );
            }
            let demand = meter.get_demand(&config).add_outage_reserve();
            assert_eq!(demand.due - demand.drained > BURST_LENGTH, is_fast);
            assert_eq!(demand.refill - demand.drained > 2 << 20, is_fast);
        }
    }
}
