//! Admits responses whose content edges may have to fill from an origin.
//!
//! Content that has left the origins before is mostly still in some edge's cache, so it is refused
//! only while *refills* of such content wait for the uplink, which shows that caches have been lost.
//! From then on it is also charged like new content, which is all that applies to hot content. A cached
//! body returns its charge at once.

use std::time::{Duration, Instant};

use splitkey_store::SEGMENT_SIZE;

use super::{ClientShare, Refusal, Resource::ColdContent, budget::Charge, fairness::HeavyClients};

/// The capacity of [`ColdContent`], in seconds of the uplink cap. It bounds the fill of a burst that is
/// admitted before any fill has waited for [`MAX_FILL_DELAY`].
pub(super) const COLD_CONTENT_SECONDS: f64 = 2.0;
/// A response is charged for what its edge requests at once, and at most for this fraction of the capacity.
const MAX_COST: u64 = 2 * SEGMENT_SIZE;
const MAX_COST_FRACTION: f64 = 1.0 / 4.0;

/// A charge ends when its bytes are drained, or once its fill has had time to arrive and no fill waits.
const MIN_CHARGE_DURATION: Duration = Duration::from_millis(250);
/// While other fill keeps the uplink busy, a slow client's charge ends after this time.
const MAX_CHARGE_DURATION: Duration = Duration::from_secs(10);

const MAX_FILL_DELAY: Duration = Duration::from_secs(1);
/// Light clients are refused only at 8 s, shortly before package managers time out.
const MIN_DELAY_FRACTION: f64 = 1.0 / 8.0;
/// Below this delay fraction, heavier prefixes have caused most of the recent fill.
const LIGHT_CLIENT_FRACTION: f64 = 1.0 / 2.0;
const DECAY_INTERVAL: Duration = Duration::from_millis(500);

/// The prefixes that caused the recent fill. A segment's owner requests it for the other edges, so they
/// are counted across edges.
#[derive(Default)]
pub(super) struct ColdClients {
    clients: HeavyClients,
    next_decay_time: Option<Instant>,
}

/// A body that may need fill.
#[derive(Clone, Copy)]
pub(crate) struct ColdBody {
    pub length: u64,
    pub is_bulk: bool,
    /// Some of its blob has never left the origins.
    pub needs_fill: bool,
    /// Its blob was served in the last seconds, so it is probably cached.
    pub is_hot: bool,
    /// Refills were late in the last seconds, so its edge may lack it even if it is hot.
    pub follows_late_refills: bool,
    /// From [`super::EdgeShare::estimate_fill_delay`].
    pub fill_delay: Duration,
}

impl ColdBody {
    pub fn is_delayed(self) -> bool {
        self.fill_delay >= MAX_FILL_DELAY
    }

    fn needs_budget(self) -> bool {
        self.needs_fill || self.follows_late_refills
    }

    fn get_cost(self, capacity: f64) -> u64 {
        (self.length.min(MAX_COST)).min((capacity * MAX_COST_FRACTION) as u64)
    }
}

/// Holds part of [`ColdContent`] until it is dropped.
pub(crate) struct ColdPermit {
    client: ClientShare,
    cost: u64,
    /// The connection's output length before the response.
    start_offset: u64,
    is_bulk: bool,
    started_at: Instant,
}

impl ColdPermit {
    pub fn has_ended(&self, drained_length: u64, now: Instant) -> bool {
        let age = now - self.started_at;
        drained_length >= self.start_offset + self.cost
            || age >= MAX_CHARGE_DURATION
            || age >= MIN_CHARGE_DURATION && !self.client.edge.is_any_fill_waiting(self.is_bulk)
    }
}

impl Drop for ColdPermit {
    fn drop(&mut self) {
        let charge = Charge::Hold(-(self.cost as f64));
        (self.client).update_ledger(|ledger| ledger.charge(ColdContent, charge));
    }
}

impl ClientShare {
    pub fn check_cold_body(&self, body: ColdBody) -> Result<(), Refusal> {
        if !body.needs_budget() && !body.is_delayed() {
            return Ok(());
        }
        self.update_ledger(|ledger| {
            let cost = body.get_cost(ledger.budgets[ColdContent].capacity) as f64;
            let fraction = (ledger.budgets.cold_clients.clients)
                .get_delay_fraction(self.prefix, body.length.min(MAX_COST));
            // The budget alone bounds the fill of bodies that are charged in full.
            let is_exempt = body.is_hot
                || body.needs_fill
                    && cost >= body.length as f64
                    && fraction < LIGHT_CLIENT_FRACTION;
            let has_room = (is_exempt
                || body.fill_delay.mul_f64(fraction.max(MIN_DELAY_FRACTION)) < MAX_FILL_DELAY)
                && (!body.needs_budget() || ledger.get_available(ColdContent) >= cost);
            has_room.then_some(()).ok_or(Refusal::Uplink)
        })
    }

    /// Counts a body whose response starts at `start_offset` of its connection's output.
    pub fn record_cold_body(
        &self,
        body: ColdBody,
        start_offset: u64,
        now: Instant,
    ) -> Option<ColdPermit> {
        let may_cause_delay =
            body.needs_budget() || body.length > MAX_COST || !body.fill_delay.is_zero();
        if !may_cause_delay {
            return None;
        }
        self.update_ledger(|ledger| {
            let cold = &mut ledger.budgets.cold_clients;
            if cold.next_decay_time.is_none_or(|time| now >= time) {
                cold.next_decay_time = Some(now + DECAY_INTERVAL);
                cold.clients.decay_costs();
            }
            cold.clients.add_cost(self.prefix, body.length);
            let cost = body.get_cost(ledger.budgets[ColdContent].capacity);
            // Another worker may have taken the room since the check. What is left belongs to other prefixes.
            let has_room = ledger.get_available(ColdContent) >= cost as f64;
            (body.needs_budget() && cost > 0 && has_room).then(|| {
                ledger.charge(ColdContent, Charge::Hold(cost as f64));
                ColdPermit {
                    client: self.clone(),
                    cost,
                    start_offset,
                    is_bulk: body.is_bulk,
                    started_at: now,
                }
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;
    use crate::admission::{Admission, AdmissionConfig};

    #[tokio::test]
    async fn new_content_has_a_budget_and_sent_content_is_refused_only_behind_refills() {
        let admission = Admission::new(&AdmissionConfig {
            uplink_megabits_per_second: 100,
            ..AdmissionConfig::default()
        });
        let (edge, now) = (admission.get_edge_share("edge"), Instant::now());
        let count_admitted = |address: &str, needs_fill, attempt_count, now| {
            let client = edge.get_client_share(address.parse().unwrap());
            let body = ColdBody {
                length: 1_000_000,
                is_bulk: true,
                needs_fill,
                is_hot: false,
                follows_late_refills: false,
                fill_delay: edge.estimate_fill_delay(true, needs_fill, Duration::ZERO, now),
            };
            let admitted = (0..attempt_count).filter(|_| client.check_cold_body(body).is_ok());
            Vec::from_iter(admitted.map(|_| client.record_cold_body(body, 0, now))).len()
        };
        // 8/9 of two seconds of the cap.
        assert_eq!(count_admitted("192.0.2.1", true, 100, now), 22);
        let mut first_fill = pin!(edge.acquire_for_fill(100_000_000, true, false, now));
        assert!(futures::poll!(&mut first_fill).is_pending());
        let later = now + 3 * MAX_FILL_DELAY;
        assert_eq!(count_admitted("192.0.2.1", true, 1, later), 0);
        assert_eq!(count_admitted("192.0.2.1", false, 100, later), 100);
        let mut refill = pin!(edge.acquire_for_fill(100_000_000, true, true, now));
        assert!(futures::poll!(&mut refill).is_pending());
        assert_eq!(count_admitted("192.0.2.1", false, 1, later), 0);
        assert_eq!(count_admitted("198.51.100.1", false, 1, later), 1);
        // No delay that a flood has caused refuses a light prefix a short body, until it floods too.
        let after_stall = now + 20 * MAX_FILL_DELAY;
        assert_eq!(count_admitted("203.0.113.1", true, 1, after_stall), 1);
        assert!(count_admitted("203.0.113.1", true, 100, after_stall) < 6);
    }
}
