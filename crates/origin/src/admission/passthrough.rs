//! Charges the bodies that the origin sends itself: passthrough content and large listings.
//!
//! A body is charged as it is sent. It also holds a reservation that grows with its progress, so a
//! client that reads little blocks little, and fast downloads keep more of them from starting.

use std::time::{Duration, Instant};

use super::{ClientShare, Refusal, Resource::Passthrough, budget::Charge, client::Ledger};

/// The capacity of [`super::Resource::BodyWindows`]. It sustains the default rate of bodies over a round
/// trip of 200 ms.
pub(super) const WINDOW_CAPACITY: f64 = (32 << 20) as f64;

/// A body starts with a reservation of this length, or of `1 / INITIAL_DIVISOR` of its own if that
/// is more. The divisor bounds what the bodies in progress still need, as a multiple of the budget.
const MIN_RESERVATION: u64 = 1 << 20;
const INITIAL_DIVISOR: u64 = 256;
/// The reservation grows to this multiple of the bytes sent.
const PROGRESS_FACTOR: u64 = 8;

/// Sent bytes cannot be taken back, and a refill takes hours. So a prefix gets at most this fraction of
/// the capacity, of which two fit in one edge's share: beside one flooding prefix, another gets as much
/// as alone.
const MAX_PREFIX_FRACTION: f64 = 4.0 / 9.0;
/// Bodies that another server could send leave this fraction of the capacity to those that it could not.
const OVERFLOW_HEADROOM_FRACTION: f64 = 1.0 / 16.0;

/// One body at a time may be longer than this fraction of the capacity. The rest of it adds to the
/// deficit, and the next such body waits until refills have cleared that.
const MAX_BODY_FRACTION: f64 = 0.375;

/// Without budget, the bodies in progress share this fraction of the base rate at this interval, so
/// none times out. The rest refills the budget, and so reaches clients that use less.
const MIN_PROGRESS_FRACTION: f64 = 0.25;
const MIN_PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const MIN_PROGRESS_LENGTH: u64 = 256;

#[derive(Default)]
pub(super) struct OpenBodies {
    count: usize,
    has_oversized_body: bool,
    /// The sum of their `chargeable_length`.
    unsent_length: u64,
    /// Sent since the last report to a successor.
    pub unreported_length: u64,
}

impl Ledger<'_> {
    fn get_available_length(&self) -> f64 {
        let max_length = self.budgets[Passthrough].capacity * MAX_PREFIX_FRACTION;
        (self.get_available(Passthrough)).min(max_length - self.get_prefix_usage(Passthrough))
    }
}

impl ClientShare {
    /// Whether a body would leave the headroom even if all bodies in progress were sent to their end.
    /// Otherwise it should go to the site's overflow server, so that none of them slows down.
    pub fn has_spare_passthrough_budget(&self, length: u64, now: Instant) -> bool {
        self.update_ledger(|ledger| {
            let capacity = ledger.budgets[Passthrough].advance_to(now).capacity;
            let required_length = length + ledger.budgets.bodies.unsent_length;
            required_length as f64 + capacity * OVERFLOW_HEADROOM_FRACTION
                <= ledger.get_available_length()
                && length as f64 <= capacity * MAX_BODY_FRACTION
        })
    }

    /// Admits a body if all of it would fit the client's share now.
    pub fn admit_body(&self, length: u64, now: Instant) -> Result<BodyPermit, Refusal> {
        let (chargeable_length, reserved_length) = self.update_ledger(|ledger| {
            let budget = ledger.budgets[Passthrough].advance_to(now);
            let chargeable_length = length.min((budget.capacity * MAX_BODY_FRACTION) as u64);
            let is_oversized = chargeable_length < length;
            let may_be_oversized = chargeable_length > 0
                && budget.deficit == 0.0
                && !ledger.budgets.bodies.has_oversized_body;
            if (is_oversized && !may_be_oversized)
                || ledger.get_available_length() < chargeable_length as f64
            {
                return Err(Refusal::Passthrough);
            }
            let reserved_length =
                chargeable_length.min(MIN_RESERVATION.max(length / INITIAL_DIVISOR));
            ledger.charge(Passthrough, Charge::Hold(reserved_length as f64));
            ledger.budgets.bodies.count += 1;
            ledger.budgets.bodies.unsent_length += chargeable_length;
            ledger.budgets.bodies.has_oversized_body |= is_oversized;
            Ok((chargeable_length, reserved_length))
        })?;
        Ok(BodyPermit {
            client: self.clone(),
            is_oversized: chargeable_length < length,
            chargeable_length,
            reserved_length,
            sent_length: 0,
            sent_at: now,
        })
    }

    /// Charges `length` bytes that are rendered and not sent, such as those that measure a listing.
    pub fn charge_rendering(&self, length: u64, now: Instant) -> Result<(), Refusal> {
        self.update_ledger(|ledger| {
            ledger.budgets[Passthrough].advance_to(now);
            if ledger.get_available_length() < length as f64 {
                return Err(Refusal::Passthrough);
            }
            ledger.charge(Passthrough, Charge::Spend(length as f64));
            Ok(())
        })
    }
}

/// Releases its reservation when dropped.
pub(crate) struct BodyPermit {
    client: ClientShare,
    is_oversized: bool,
    /// The unsent bytes that count against the client's share. `reserved_length` is part of it.
    chargeable_length: u64,
    reserved_length: u64,
    sent_length: u64,
    sent_at: Instant,
}

impl BodyPermit {
    /// Returns how many bytes may be sent now. After 0, ask again later.
    pub fn get_allowance(&mut self, now: Instant) -> u64 {
        if self.chargeable_length == 0 {
            return u64::MAX;
        }
        if self.reserved_length > 0 {
            return self.reserved_length;
        }
        self.client.clone().update_ledger(|ledger| {
            self.extend_reservation(ledger, now);
            if self.reserved_length > 0 || now < self.sent_at + MIN_PROGRESS_INTERVAL {
                return self.reserved_length;
            }
            let rate = ledger.budgets[Passthrough].refill_rate * MIN_PROGRESS_FRACTION;
            let length = rate * MIN_PROGRESS_INTERVAL.as_secs_f64();
            MIN_PROGRESS_LENGTH.max(length as u64 / ledger.budgets.bodies.count as u64)
        })
    }

    /// What exceeds the reservation is borrowed, or adds to the deficit in the rest of an oversized body.
    pub fn record_sent(&mut self, length: u64, now: Instant) {
        // The chunked coding adds a few bytes to the admitted length.
        let length = if self.is_oversized {
            length
        } else {
            length.min(self.chargeable_length)
        };
        let charged_length = length.min(self.chargeable_length);
        let covered_length = length.min(self.reserved_length);
        self.reserved_length -= covered_length;
        self.chargeable_length = self.chargeable_length.saturating_sub(length);
        self.sent_length += length;
        self.sent_at = now;
        self.client.clone().update_ledger(|ledger| {
            let budget = ledger.budgets[Passthrough].advance_to(now);
            budget.borrowed += (charged_length - covered_length) as f64;
            budget.deficit += (length - charged_length) as f64;
            ledger.budgets.bodies.unreported_length += length;
            ledger.budgets.bodies.unsent_length -= charged_length;
            ledger.charge(Passthrough, Charge::Hold(-(covered_length as f64)));
            ledger.charge(Passthrough, Charge::Spend(covered_length as f64));
            self.extend_reservation(ledger, now);
        });
    }

    fn extend_reservation(&mut self, ledger: &mut Ledger, now: Instant) {
        ledger.budgets[Passthrough].advance_to(now);
        let target =
            (self.chargeable_length).min(MIN_RESERVATION.max(PROGRESS_FACTOR * self.sent_length));
        let increase = target.saturating_sub(self.reserved_length);
        let increase = increase.min(ledger.get_available_length() as u64);
        ledger.charge(Passthrough, Charge::Hold(increase as f64));
        self.reserved_length += increase;
    }
}

impl Drop for BodyPermit {
    fn drop(&mut self) {
        self.client.update_ledger(|ledger| {
            ledger.charge(Passthrough, Charge::Hold(-(self.reserved_length as f64)));
            ledger.budgets.bodies.count -= 1;
            ledger.budgets.bodies.unsent_length -= self.chargeable_length;
            ledger.budgets.bodies.has_oversized_body &= !self.is_oversized;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::{Admission, AdmissionConfig};

    /// Its prefix may use 5.3 GiB.
    fn create_client() -> ClientShare {
        let config = AdmissionConfig {
            passthrough_burst: bytesize::ByteSize::gib(12),
            ..AdmissionConfig::default()
        };
        let edge = Admission::new(&config).get_edge_share("edge");
        edge.get_client_share([192, 0, 2, 1].into())
    }

    /// Returns the length that the permit allowed.
    fn send_up_to(permit: &mut BodyPermit, max_length: u64, now: Instant) -> u64 {
        let mut sent_length = 0;
        while let length @ 1.. = permit.get_allowance(now).min(max_length - sent_length) {
            permit.record_sent(length, now);
            sent_length += length;
        }
        sent_length
    }

    /// Returns the number of bodies of `length` that were sent before the first refusal.
    fn download_until_refused(client: &ClientShare, length: u64, now: Instant) -> usize {
        std::iter::from_fn(|| client.admit_body(length, now).ok())
            .map(|mut permit| assert_eq!(send_up_to(&mut permit, length, now), length))
            .count()
    }

    #[test]
    fn prefix_gets_as_much_beside_a_flooding_prefix_as_alone() {
        let edge = Admission::new(&AdmissionConfig::default()).get_edge_share("edge");
        let now = Instant::now();
        let counts = [1, 2, 3, 4].map(|index| {
            let client = edge.get_client_share([10, 0, index, 1].into());
            download_until_refused(&client, 16 << 20, now)
        });
        // 4/9 of 6 GiB twice, and then 11/12 of the rest of the edge's 16/17.
        assert_eq!(counts, [170, 170, 19, 2]);
    }

    #[test]
    fn overflow_counts_unsent_bodies_and_leaves_headroom() {
        const LENGTH: u64 = 1 << 30;
        let (client, now) = (create_client(), Instant::now());
        let admit_spare_bodies = || {
            Vec::from_iter(std::iter::from_fn(|| {
                (client.has_spare_passthrough_budget(LENGTH, now))
                    .then(|| client.admit_body(LENGTH, now).unwrap())
            }))
        };
        // Aborted bodies no longer count.
        assert_eq!(admit_spare_bodies().len(), 4);
        let permits = admit_spare_bodies();
        assert_eq!(permits.len(), 4);
        for mut permit in permits {
            assert_eq!(send_up_to(&mut permit, LENGTH, now), LENGTH);
        }
        assert!(!client.has_spare_passthrough_budget(LENGTH, now));
        assert!(client.admit_body(LENGTH, now).is_ok());
    }

    #[test]
    fn oversized_body_blocks_only_other_oversized_bodies_until_its_deficit_is_refilled() {
        const LENGTH: u64 = 20 << 30;
        let (client, start) = (create_client(), Instant::now());
        // An aborted body leaves neither usage nor a deficit.
        drop(client.admit_body(LENGTH, start).unwrap());
        let mut permit = client.admit_body(LENGTH, start).unwrap();
        assert!(client.admit_body(LENGTH, start).is_err());
        assert_eq!(send_up_to(&mut permit, LENGTH, start), LENGTH);
        drop(permit);
        assert!(client.admit_body(500 << 20, start).is_ok());
        // The base rate of 1 MiB/s refills 20 GiB in 20,480 s.
        for (seconds, is_admitted) in [(0, false), (20_479, false), (20_481, true)] {
            let now = start + Duration::from_secs(seconds);
            assert_eq!(
                client.admit_body(LENGTH, now).is_ok(),
                is_admitted,
                "at {seconds} s"
            );
        }
    }

    #[test]
    fn slow_downloads_hold_a_multiple_of_what_they_were_sent() {
        let (client, now) = (create_client(), Instant::now());
        let mut permits = Vec::from_iter((0..22).map(|_| client.admit_body(2 << 30, now).unwrap()));
        for permit in &mut permits {
            assert_eq!(send_up_to(permit, 8 << 20, now), 8 << 20);
        }
        assert!(client.admit_body(3 << 30, now).is_ok());
    }

    #[test]
    fn bodies_that_outgrow_a_prefix_share_all_progress_and_stay_near_the_rate() {
        check_progress_beyond_budget(&[create_client()]);
    }

    #[test]
    fn bodies_that_outgrow_the_budget_all_progress_and_stay_near_its_rate() {
        let edge = Admission::new(&AdmissionConfig::default()).get_edge_share("edge");
        let clients = [1, 2, 3].map(|index| edge.get_client_share([10, 0, index, 1].into()));
        check_progress_beyond_budget(&clients);
    }

    fn check_progress_beyond_budget(clients: &[ClientShare]) {
        const LENGTH: u64 = 1 << 30;
        let start = Instant::now();
        let mut permits =
            Vec::from_iter(clients.iter().flat_map(|client| {
                std::iter::from_fn(move || client.admit_body(LENGTH, start).ok())
            }));
        let mut send_all = |seconds| {
            let now = start + Duration::from_secs(seconds);
            Vec::from_iter(
                permits
                    .iter_mut()
                    .map(|permit| send_up_to(permit, 16 << 20, now)),
            )
        };
        let burst_length: u64 = send_all(0).iter().sum();
        assert!(burst_length <= 6 << 30, "{burst_length}");
        for seconds in (2..100).step_by(2) {
            let lengths = send_all(seconds);
            let total_length: u64 = lengths.iter().sum();
            assert!(!lengths.contains(&0), "a body stalled at {seconds} s");
            // Reservations from the burst last for a few rounds.
            assert!(
                seconds < 50 || total_length <= 4 << 20,
                "{total_length} at {seconds} s"
            );
        }
    }
}
