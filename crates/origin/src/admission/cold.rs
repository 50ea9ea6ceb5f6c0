//! Admits responses whose content edges may have to fill from an origin.
//!
//! Content that has left the origins before is mostly still in some edge's cache, so it is refused or
//! charged only while a fill waits for the uplink.

use std::time::{Duration, Instant};

use splitkey_store::SEGMENT_SIZE;

use super::{ClientShare, Refusal, Resource::ColdContent, budget::Charge, fairness::HeavyClients};

/// The capacity of [`ColdContent`], in seconds of the uplink cap. It bounds the fill of a burst that is
/// admitted before any fill has waited for [`MAX_FILL_DELAY`].
pub(super) const COLD_CONTENT_SECONDS: f64 = 2.0;
/// A response is charged for what its edge requests at once, and at most for this fraction of the capacity.
const MAX_COST: u64 = 4 * SEGMENT_SIZE;
const MAX_COST_FRACTION: f64 = 1.0 / 4.0;

/// A charge ends when its bytes are drained, or after this time, since a slow client may be the cause.
const MAX_CHARGE_DURATION: Duration = Duration::from_secs(5);

const MAX_FILL_DELAY: Duration = Duration::from_secs(1);
/// Light clients are refused only at 8 s, shortly before package managers time out.
const MIN_DELAY_FRACTION: f64 = 1.0 / 8.0;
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
    /// No edge has received its blob.
    pub needs_fill: bool,
}

impl ColdBody {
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
    expires_at: Instant,
}

impl ColdPermit {
    pub fn has_ended(&self, drained_length: u64, now: Instant) -> bool {
        drained_length >= self.start_offset + self.cost || now >= self.expires_at
    }
}

impl Drop for ColdPermit {
    fn drop(&mut self) {
        let charge = Charge::Hold(-(self.cost as f64));
        (self.client).update_ledger(|ledger| ledger.charge(ColdContent, charge));
    }
}

impl ClientShare {
    fn is_charged(&self, body: ColdBody) -> bool {
        body.needs_fill || self.edge.is_any_fill_waiting(body.is_bulk)
    }

    pub fn check_cold_body(&self, body: ColdBody, now: Instant) -> Result<(), Refusal> {
        if !self.is_charged(body) {
            return Ok(());
        }
        let delay = self.edge.get_fill_delay(body.is_bulk, now);
        self.update_ledger(|ledger| {
            let cost = body.get_cost(ledger.budgets[ColdContent].capacity) as f64;
            let fraction = (ledger.budgets.cold_clients.clients).get_delay_fraction(self.prefix);
            let has_room = delay.mul_f64(fraction.max(MIN_DELAY_FRACTION)) < MAX_FILL_DELAY
                && ledger.get_available(ColdContent) >= cost;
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
        let is_charged = self.is_charged(body);
        self.update_ledger(|ledger| {
            let cold = &mut ledger.budgets.cold_clients;
            if cold.next_decay_time.is_none_or(|time| now >= time) {
                cold.next_decay_time = Some(now + DECAY_INTERVAL);
                cold.clients.decay_costs();
            }
            cold.clients.add_cost(self.prefix, body.length);
            let cost = body.get_cost(ledger.budgets[ColdContent].capacity);
            (is_charged && cost > 0).then(|| {
                ledger.charge(ColdContent, Charge::Hold(cost as f64));
                ColdPermit {
                    client: self.clone(),
                    cost,
                    start_offset,
                    expires_at: now + MAX_CHARGE_DURATION,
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
    async fn burst_is_refused_once_fill_waits_and_a_light_prefix_is_not() {
        let admission = Admission::new(&AdmissionConfig {
            uplink_megabits_per_second: 100,
            ..AdmissionConfig::default()
        });
        let (edge, now) = (admission.get_edge_share("edge"), Instant::now());
        let body = ColdBody {
            length: 1_000_000,
            is_bulk: true,
            needs_fill: false,
        };
        let admit_bodies = |address: &str, attempt_count, now| {
            let client = edge.get_client_share(address.parse().unwrap());
            let admitted = (0..attempt_count).filter(|_| client.check_cold_body(body, now).is_ok());
            Vec::from_iter(admitted.map(|_| client.record_cold_body(body, 0, now)))
        };
        assert_eq!(admit_bodies("192.0.2.1", 100, now).len(), 100);
        let mut fill = pin!(edge.acquire_uplink(100_000_000, true, now));
        assert!(futures::poll!(&mut fill).is_pending());
        // 8/9 of two seconds of the cap.
        assert_eq!(admit_bodies("192.0.2.1", 100, now).len(), 22);
        let later = now + 3 * MAX_FILL_DELAY;
        assert_eq!(admit_bodies("192.0.2.1", 1, later).len(), 0);
        assert_eq!(admit_bodies("198.51.100.1", 1, later).len(), 1);
    }
}
