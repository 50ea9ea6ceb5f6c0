//! The hard cap on the bytes that an origin sends to edges.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{
    budget::{Budget, Charge, Usage},
    bulk_tags::BulkTags,
};

/// A token bucket emits at most its rate plus its burst in any second. The two fractions leave 1% of
/// the cap for heartbeat replies and for the two fill chunks whose tokens were collected earlier.
const RATE_FRACTION: f64 = 0.96;
const BURST_FRACTION: f64 = 0.03;
const FILL_CHUNK_FRACTION: f64 = 0.003;

/// Relay traffic is in excess when it is above this fraction of the cap, less the guaranteed fill.
pub(super) const RELAY_FRACTION: f64 = 0.94;

/// Fill serves running responses, so it gets up to this fraction of the cap however much relay traffic
/// new requests cause. The rest must exceed [`BODY_FRACTION`], or bodies alone would be in excess.
const GUARANTEED_FILL_FRACTION: f64 = 1.0 / 3.0;

/// The excess, in seconds of the cap, at which a heavy edge loses its priority, and at which
/// its new connections are refused.
pub(super) const PRIORITY_EXCESS: f64 = 0.01;
const CONNECTION_EXCESS: f64 = 0.02;
/// Excess above this is dropped, reserved handshakes included, so it must be rare.
pub(super) const MAX_EXCESS: f64 = 0.1;

/// Charged when a connection is admitted and deducted from the edge's next bytes. Without it, a
/// burst of connections would be admitted before any of their handshakes is counted.
const HANDSHAKE_RESERVATION: usize = 1200;

/// Passthrough bodies and listings are paced to this fraction of the cap.
const BODY_FRACTION: f64 = 0.5;
/// Their burst, in seconds of the cap. With one slice it must stay below `CONNECTION_EXCESS`, or one
/// download would make an idle origin refuse connections.
const BODY_BURST_FRACTION: f64 = 0.008;

/// The shortest part of a longer write that is granted. Each write pays for a TLS record, so links
/// that took the tokens as they accrued would spend them all on overhead.
pub(crate) const MIN_GRANT_LENGTH: f64 = 1024.0;

/// Each edge may send one short write of refusals with priority in this interval.
const URGENT_WRITE_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
enum Priority {
    High,
    /// Guaranteed fill.
    Medium,
    Low,
}

struct TokenBucket {
    rate: f64,
    burst: f64,
    tokens: f64,
    refilled_at: Option<Instant>,
}

impl TokenBucket {
    fn new(cap: f64, burst: f64) -> Self {
        Self {
            rate: cap * RATE_FRACTION,
            burst,
            tokens: burst,
            refilled_at: None,
        }
    }

    fn advance_to(&mut self, now: Instant) {
        // Threads read the clock before they take the lock, so `now` can be behind `refilled_at`.
        let refilled_at = self.refilled_at.get_or_insert(now);
        let elapsed = now.saturating_duration_since(*refilled_at);
        *refilled_at += elapsed;
        self.tokens = (self.tokens + self.rate * elapsed.as_secs_f64()).min(self.burst);
    }

    /// Takes up to `limit` tokens, but none while the bucket holds less than the reserve for higher
    /// priorities. It takes at most a sixth of the burst from that reserve.
    fn take(&mut self, limit: usize, priority: Priority, now: Instant) -> usize {
        self.advance_to(now);
        let reserve = match priority {
            Priority::High => 0.0,
            Priority::Medium => self.burst / 6.0,
            Priority::Low => self.burst / 3.0,
        };
        let min_length = MIN_GRANT_LENGTH.min(self.burst / 6.0).min(limit as f64);
        if self.tokens < reserve.max(min_length) {
            return 0;
        }
        let granted = limit.min((self.tokens - reserve).max(min_length) as usize);
        self.tokens -= granted as f64;
        granted
    }
}

/// One edge's part of the relay traffic.
#[derive(Default)]
pub(super) struct EdgeUplink {
    usage: Usage,
    /// Handshakes and pushes that have been admitted, but not sent yet.
    reserved_length: usize,
    /// Bulk tags that have been queued, but not sent yet.
    pub bulk_length: usize,
    next_urgent_time: Option<Instant>,
}

/// Bytes of relay traffic, and the part of them in bodies. A replaced process sends no fill.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct UplinkUsage {
    pub length: f64,
    body_length: f64,
}

/// A successor's answer to the usage of a replaced process.
#[derive(Serialize, Deserialize)]
pub(super) struct SuccessorUplink {
    /// In bytes per second.
    token_rate: f64,
    /// The tokens that it lacks.
    deficit: UplinkUsage,
}

/// Divides the cap between relay traffic (handshakes, headers, tags), which has priority, and fill.
pub(super) struct Uplink {
    /// The rate of `bucket` under this process's own cap.
    configured_rate: f64,
    bucket: TokenBucket,
    body_bucket: TokenBucket,
    /// Gives this process's bodies half of the rate while replaced processes keep `body_bucket` empty.
    /// `None` in a replaced process.
    guaranteed_body_bucket: Option<TokenBucket>,
    guaranteed_fill_bucket: TokenBucket,
    /// Counts the same bytes as `bucket`, but fill when it is written. It binds only after a stall.
    socket_bucket: TokenBucket,
    /// Since the last [`Self::take_usage`].
    usage: UplinkUsage,
    relay_budget: Budget,
    pub bulk_tags: BulkTags,
    pub max_fill_length: usize,
}

impl Uplink {
    pub fn new(bytes_per_second: f64) -> Self {
        Self {
            configured_rate: bytes_per_second * RATE_FRACTION,
            bucket: TokenBucket::new(bytes_per_second, bytes_per_second * BURST_FRACTION),
            socket_bucket: TokenBucket::new(bytes_per_second, bytes_per_second * BURST_FRACTION),
            usage: UplinkUsage::default(),
            bulk_tags: BulkTags::new(bytes_per_second),
            max_fill_length: (bytes_per_second * FILL_CHUNK_FRACTION) as usize,
            body_bucket: TokenBucket::new(
                bytes_per_second * BODY_FRACTION,
                bytes_per_second * BODY_BURST_FRACTION,
            ),
            guaranteed_body_bucket: Some(TokenBucket::new(
                bytes_per_second * BODY_FRACTION / 2.0,
                bytes_per_second * BODY_BURST_FRACTION,
            )),
            guaranteed_fill_bucket: TokenBucket::new(
                bytes_per_second * GUARANTEED_FILL_FRACTION,
                bytes_per_second * 2.0 * FILL_CHUNK_FRACTION,
            ),
            relay_budget: Budget::new(
                bytes_per_second * MAX_EXCESS,
                bytes_per_second * RELAY_FRACTION,
            ),
        }
    }

    /// Returns how many of `length` relay bytes may be sent now. A flooding edge has no priority.
    pub fn take_for_relay(&mut self, edge: &mut EdgeUplink, length: usize, now: Instant) -> usize {
        let priority = if self.is_over_share(edge, now) {
            Priority::Low
        } else {
            Priority::High
        };
        let granted = self.bucket.take(length, priority, now);
        self.charge_relay(edge, granted, now);
        granted
    }

    /// Like `take_for_relay`, for refusals, which a flooding edge needs most.
    pub fn take_for_refusals(
        &mut self,
        edge: &mut EdgeUplink,
        length: usize,
        now: Instant,
    ) -> usize {
        if edge.next_urgent_time.is_some_and(|time| now < time) {
            return 0;
        }
        let granted = self
            .bucket
            .take(length.min(MIN_GRANT_LENGTH as usize), Priority::High, now);
        if granted > 0 {
            edge.next_urgent_time = Some(now + URGENT_WRITE_INTERVAL);
            self.charge_relay(edge, granted, now);
        }
        granted
    }

    fn charge_relay(&mut self, edge: &mut EdgeUplink, granted: usize, now: Instant) {
        self.charge_socket_write(granted as f64, now);
        self.usage.length += granted as f64;
        let unreserved_length = granted.saturating_sub(edge.reserved_length);
        edge.reserved_length = edge.reserved_length.saturating_sub(granted);
        let bulk_length = unreserved_length.min(edge.bulk_length);
        edge.bulk_length -= bulk_length;
        self.update_tag_burst(now);
        (self.bulk_tags)
            .record_other_traffic(granted - bulk_length, unreserved_length - bulk_length);
        self.relay_budget
            .charge_edge(&mut edge.usage, Charge::Spend(unreserved_length as f64));
    }

    /// Reduces `remaining` by the fill bytes that may be sent now, and returns the time until the
    /// next call is useful.
    pub fn take_for_fill(&mut self, remaining: &mut usize, now: Instant) -> Duration {
        let requested_length = *remaining;
        let guarantee = &mut self.guaranteed_fill_bucket;
        guarantee.advance_to(now);
        let limit = (*remaining).min(guarantee.tokens as usize);
        let guaranteed_length = self.bucket.take(limit, Priority::Medium, now);
        guarantee.tokens -= guaranteed_length as f64;
        self.relay_budget.advance_to(now).borrowed += guaranteed_length as f64;
        *remaining -= guaranteed_length;
        *remaining -= self.bucket.take(*remaining, Priority::Low, now);
        self.bulk_tags
            .record_other_traffic(requested_length - *remaining, 0);
        let next_length = (*remaining as f64).min(self.bucket.burst / 6.0);
        Duration::from_secs_f64(next_length / self.bucket.rate)
    }

    /// Admits `length` bytes of fill to a link if they leave more tokens than waiting fills ever do.
    /// The link takes the tokens when it sends, but the bytes do not count as relay traffic.
    pub fn try_admit_push(
        &mut self,
        edge: &mut EdgeUplink,
        length: usize,
        backlog_length: usize,
        now: Instant,
    ) -> bool {
        self.bucket.advance_to(now);
        let is_admitted =
            self.bucket.tokens - (length + backlog_length) as f64 > self.bucket.burst * 2.0 / 3.0;
        if is_admitted {
            edge.reserved_length += length;
        }
        is_admitted
    }

    pub fn may_send_body(&mut self, now: Instant) -> bool {
        let mut has_tokens = false;
        for bucket in std::iter::once(&mut self.body_bucket).chain(&mut self.guaranteed_body_bucket)
        {
            bucket.advance_to(now);
            has_tokens |= bucket.tokens > 0.0;
        }
        has_tokens
    }

    pub fn charge_body(&mut self, length: usize) {
        self.body_bucket.tokens -= length as f64;
        if let Some(bucket) = &mut self.guaranteed_body_bucket {
            // What was sent beyond the guarantee is no debt.
            bucket.tokens = bucket.tokens.max(0.0) - length as f64;
        }
        self.usage.body_length += length as f64;
    }

    pub fn take_for_socket_write(&mut self, length: usize, now: Instant) -> usize {
        self.socket_bucket.take(length, Priority::High, now)
    }

    pub fn charge_socket_write(&mut self, length: f64, now: Instant) {
        self.socket_bucket.advance_to(now);
        self.socket_bucket.tokens -= length;
    }

    pub fn compute_send_duration(&self, length: u64) -> Duration {
        Duration::from_secs_f64(length as f64 / self.configured_rate)
    }

    pub fn take_usage(&mut self) -> UplinkUsage {
        std::mem::take(&mut self.usage)
    }

    /// Charges what a replaced process has sent.
    pub fn charge_predecessor(&mut self, usage: UplinkUsage, now: Instant) -> SuccessorUplink {
        let charge_bucket = |bucket: &mut TokenBucket, length: f64| {
            bucket.advance_to(now);
            // The limit bounds the pause after a report that was delayed.
            bucket.tokens = (bucket.tokens - length).max(-bucket.rate);
            (-bucket.tokens).max(0.0)
        };
        SuccessorUplink {
            token_rate: self.bucket.rate,
            deficit: UplinkUsage {
                length: charge_bucket(&mut self.bucket, usage.length),
                body_length: charge_bucket(&mut self.body_bucket, usage.body_length),
            },
        }
    }

    /// Pauses this replaced process for as long as its successor lacks tokens. It also uses the lower of
    /// their caps, since it would otherwise repay each deficit sooner than the successor.
    pub fn apply_deficit(&mut self, successor: Option<SuccessorUplink>, now: Instant) {
        let (rate, deficit) = match successor {
            Some(successor) => (successor.token_rate, successor.deficit),
            None => (f64::INFINITY, UplinkUsage::default()),
        };
        let factor = rate.min(self.configured_rate) / self.bucket.rate;
        self.guaranteed_body_bucket = None;
        for (bucket, length) in [
            (&mut self.bucket, deficit.length),
            (&mut self.body_bucket, deficit.body_length),
        ] {
            bucket.rate *= factor;
            bucket.burst *= factor;
            if length > 0.0 {
                bucket.advance_to(now);
                bucket.tokens = bucket.tokens.min(-length);
            }
        }
    }

    pub fn try_admit_connection(&mut self, edge: &mut EdgeUplink, now: Instant) -> bool {
        let is_tag_burst = self.update_tag_burst(now);
        let budget = &mut self.relay_budget;
        if !is_tag_burst && budget.is_over_share(&edge.usage, CONNECTION_EXCESS / MAX_EXCESS) {
            return false;
        }
        self.bulk_tags
            .record_other_traffic(0, HANDSHAKE_RESERVATION);
        budget.charge_edge(&mut edge.usage, Charge::Spend(HANDSHAKE_RESERVATION as f64));
        edge.reserved_length += HANDSHAKE_RESERVATION;
        true
    }

    pub fn has_relay_excess(&mut self, now: Instant) -> bool {
        !self.update_tag_burst(now) && self.relay_budget.is_exhausted(PRIORITY_EXCESS / MAX_EXCESS)
    }

    /// See [`BulkTags::update_burst`].
    fn update_tag_burst(&mut self, now: Instant) -> bool {
        let budget = self.relay_budget.advance_to(now);
        (self.bulk_tags).update_burst(budget.is_exhausted(PRIORITY_EXCESS / MAX_EXCESS), now)
    }

    fn is_over_share(&mut self, edge: &EdgeUplink, now: Instant) -> bool {
        let budget = self.relay_budget.advance_to(now);
        budget.is_over_share(&edge.usage, PRIORITY_EXCESS / MAX_EXCESS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_second_exceeds_the_cap_and_a_light_edge_is_never_delayed() {
        const CAP: usize = 1_000_000;
        let edge = &mut EdgeUplink::default();
        let light_edge = &mut EdgeUplink::default();
        let start = Instant::now();
        let mut uplink = Uplink::new(CAP as f64);
        let sent_by_millisecond: Vec<usize> = (0..6000)
            .map(|millisecond| {
                if (2000..3500).contains(&millisecond) {
                    return 0;
                }
                let now = start + Duration::from_millis(millisecond);
                let flood_length = uplink.take_for_relay(edge, 2000, now);
                let mut remaining = CAP;
                uplink.take_for_fill(&mut remaining, now);
                let light_length = uplink.take_for_relay(light_edge, 50, now);
                if (1000..2000).contains(&millisecond) {
                    assert_eq!(light_length, 50, "at {millisecond} ms");
                    assert!(
                        uplink.is_over_share(edge, now) && !uplink.is_over_share(light_edge, now)
                    );
                }
                flood_length + light_length + CAP - remaining
            })
            .collect();
        let windows = sent_by_millisecond.windows(1000);
        let peak: usize = windows.map(|window| window.iter().sum()).max().unwrap();
        assert!((CAP * 95 / 100..=CAP).contains(&peak), "{peak}");
    }

    #[test]
    fn frequent_attempts_do_not_spend_the_cap_on_record_overhead() {
        const CAP: usize = 125_000;
        let edge = &mut EdgeUplink::default();
        let (mut uplink, start) = (Uplink::new(CAP as f64), Instant::now());
        let record_overhead = crate::metrics::add_link_overhead(1) - 1;
        let payload_length: usize = (0..10_000)
            .map(|index| {
                uplink.take_for_relay(edge, CAP, start + Duration::from_micros(100 * index))
            })
            .map(|granted_length| granted_length.saturating_sub(record_overhead))
            .sum();
        assert!(payload_length > CAP * 9 / 10, "{payload_length}");
    }

    #[test]
    fn flooding_edge_sends_refusals_from_the_reserve_at_a_limited_rate() {
        let edge = &mut EdgeUplink::default();
        let (mut uplink, now) = (Uplink::new(1_000_000.0), Instant::now());
        while uplink.take_for_relay(edge, 1000, now) > 0 {}
        let times = [now, now, now + URGENT_WRITE_INTERVAL];
        assert_eq!(
            times.map(|time| uplink.take_for_refusals(edge, 5000, time)),
            [1024, 0, 1024]
        );
    }

    #[test]
    fn overload_refuses_connections_and_not_the_requests_of_admitted_ones() {
        let edge = &mut EdgeUplink::default();
        let start = Instant::now();
        let mut uplink = Uplink::new(1_000_000.0);
        let (mut request_times, mut response_count) = (std::collections::VecDeque::new(), 0);
        let mut backlog_length = 0;
        // 2,000 connections a second, of 2,000 bytes each: five times the relay budget.
        for index in 0..20_000 {
            let now = start + Duration::from_micros(500 * index as u64);
            if uplink.try_admit_connection(edge, now) {
                backlog_length += 1000;
                request_times.push_back(now + Duration::from_millis(100));
            }
            while request_times.pop_front_if(|time| *time <= now).is_some() {
                backlog_length += 1000;
                response_count += 1;
            }
            backlog_length -= uplink.take_for_relay(edge, backlog_length, now);
            assert!(
                index < 2000 || backlog_length < 40_000,
                "over 40 ms of backlog at {index}"
            );
        }
        assert!(response_count > 4500, "{response_count}");
    }

    #[test]
    fn bulk_tags_refuse_connections_only_if_required_ones_cause_a_lasting_excess() {
        let cases = [
            (500_000, true, false),
            (1_500_000, false, false),
            (1_500_000, true, true),
        ];
        for (tag_length, is_required, expects_refusals) in cases {
            let edge = &mut EdgeUplink::default();
            let (mut uplink, start) = (Uplink::new(1_000_000.0), Instant::now());
            let mut has_refused = false;
            for millisecond in 0..3000 {
                let now = start + Duration::from_millis(millisecond);
                edge.bulk_length += tag_length * usize::from(millisecond % 1000 == 0);
                let required_length =
                    tag_length as u64 * millisecond / 1000 * u64::from(is_required);
                uplink.bulk_tags.measure_spare_rate(required_length, now);
                uplink.take_for_relay(edge, edge.bulk_length + edge.reserved_length, now);
                has_refused |= millisecond % 50 == 0 && !uplink.try_admit_connection(edge, now);
            }
            assert_eq!(has_refused, expects_refusals);
        }
    }

    #[test]
    fn relay_flood_leaves_fill_its_guarantee_and_is_in_excess() {
        const CAP: usize = 10_000_000;
        let edge = &mut EdgeUplink::default();
        let (mut uplink, start) = (Uplink::new(CAP as f64), Instant::now());
        let (mut fill_length, mut excess_count) = (0, 0);
        for millisecond in 0..5000 {
            let now = start + Duration::from_millis(millisecond);
            uplink.take_for_relay(edge, CAP / 1000 * 9 / 10, now);
            let mut remaining = uplink.max_fill_length;
            uplink.take_for_fill(&mut remaining, now);
            fill_length += uplink.max_fill_length - remaining;
            excess_count += usize::from(uplink.has_relay_excess(now));
        }
        assert!(fill_length > 5 * CAP * 3 / 10, "{fill_length}");
        assert!(excess_count > 2500, "{excess_count}");
    }
}
