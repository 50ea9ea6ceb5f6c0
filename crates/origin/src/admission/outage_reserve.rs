//! Charges the tags of outage reserves, which occupy the uplink and then an edge's memory.

use std::{hash::BuildHasher, time::Instant};

use rustc_hash::FxBuildHasher;
use splitkey_tagging::ReservePermit;

use super::{ClientShare, Resource::OutageReserve, budget::Charge};

/// Bytes of content for each byte of the longest tag.
const CONTENT_PER_TAG_BYTE: u64 = 512;

/// Content lengths are rounded down to this, so that most calls take no lock. The memory charged
/// for a connection covers the tags of the remainder.
const STEP: u64 = 8 << 20;

/// One connection's part of the budget. Tags that are undrained when it is dropped were wasted, and
/// count as spent until the budget refills.
pub(crate) struct OutageReservePermit {
    client: ClientShare,
    /// Both are lengths of content, in multiples of [`STEP`].
    granted_length: u64,
    undrained_length: u64,
}

fn get_tag_size(content_length: u64) -> f64 {
    (content_length / CONTENT_PER_TAG_BYTE) as f64
}

impl OutageReservePermit {
    pub fn new(client: ClientShare) -> Self {
        Self {
            client,
            granted_length: 0,
            undrained_length: 0,
        }
    }
}

impl ReservePermit for OutageReservePermit {
    fn get_client_hash(&self) -> u64 {
        FxBuildHasher.hash_one(self.client.prefix)
    }

    fn get_max_length(&self) -> u64 {
        self.granted_length + STEP
    }

    fn resize(&mut self, requested_length: u64, now: Instant) {
        let length = (requested_length / STEP * STEP).max(self.undrained_length);
        if length == self.granted_length {
            return;
        }
        self.client.update_ledger(|ledger| {
            ledger.budgets[OutageReserve].advance_to(now);
            let available = ledger.get_available(OutageReserve) as u64;
            let available_length = available.saturating_mul(CONTENT_PER_TAG_BYTE) / STEP * STEP;
            let length = length.min(self.granted_length.saturating_add(available_length));
            let change = get_tag_size(length) - get_tag_size(self.granted_length);
            ledger.charge(OutageReserve, Charge::Hold(change));
            self.granted_length = length;
        });
    }

    fn set_undrained_length(&mut self, length: u64) {
        self.undrained_length = length / STEP * STEP;
    }
}

impl Drop for OutageReservePermit {
    fn drop(&mut self) {
        if self.granted_length > 0 {
            let wasted_size = get_tag_size(self.undrained_length.min(self.granted_length));
            let held_size = get_tag_size(self.granted_length);
            self.client.update_ledger(|ledger| {
                ledger.charge(OutageReserve, Charge::Hold(-held_size));
                ledger.charge(OutageReserve, Charge::Spend(wasted_size));
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytesize::ByteSize;

    use super::*;
    use crate::admission::{Admission, AdmissionConfig};

    #[test]
    fn wasted_reserves_use_up_the_share_of_their_prefix_until_it_refills() {
        const MIB: u64 = 1 << 20;
        let admission = Admission::new(&AdmissionConfig {
            outage_reserve_memory: ByteSize::mib(9),
            ..AdmissionConfig::default()
        });
        let (edge, start) = (admission.get_edge_share("edge"), Instant::now());
        let run_download = |address: &str, seconds, undrained_length| {
            let client = edge.get_client_share(address.parse().unwrap());
            let mut permit = OutageReservePermit::new(client);
            permit.resize(1024 * MIB, start + Duration::from_secs(seconds));
            permit.set_undrained_length(undrained_length);
            (permit.get_max_length() - STEP) / MIB
        };
        for _ in 0..10 {
            assert_eq!(run_download("192.0.2.1", 0, 0), 1024);
        }
        let aborted = [(); 5].map(|()| run_download("192.0.2.1", 0, 1024 * MIB));
        assert_eq!(aborted, [1024, 1024, 1024, 1024, 0]);
        assert_eq!(run_download("198.51.100.1", 0, 0), 240);
        assert_eq!(run_download("192.0.2.1", 2400, 0), 1024);
    }
}
