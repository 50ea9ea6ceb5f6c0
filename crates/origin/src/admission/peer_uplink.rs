//! Charges the uplink for what clients make this origin send to the others: content that they read, and descriptors.

use std::{sync::Arc, time::Instant};

use futures::{FutureExt, future::BoxFuture};
use splitkey_replication::Uplink;

use super::{
    Admission, ClientShare, FillQueues, OriginState,
    Resource::DescriptorCopies,
    budget::{Budget, Charge},
};
use crate::metrics::add_link_overhead;

/// The fraction of the uplink cap that the copies of multipart descriptors may take.
const DESCRIPTOR_FRACTION: f64 = 0.05;
/// The copies of a descriptor with 512 ranges must fit.
const MIN_DESCRIPTOR_BURST: f64 = (1 << 20) as f64;

pub(super) fn create_descriptor_budget(uplink_rate: f64) -> Budget {
    let rate = uplink_rate * DESCRIPTOR_FRACTION;
    Budget::new(rate.max(MIN_DESCRIPTOR_BURST), rate)
}

impl ClientShare {
    /// Calls `create_descriptor` if the client's share has room for `copied_length` bytes, and charges them
    /// if that succeeds. Takes no lock for a `copied_length` of 0.
    pub fn admit_descriptor<T>(
        &self,
        copied_length: u64,
        now: Instant,
        create_descriptor: impl FnOnce() -> Option<T>,
    ) -> Option<T> {
        if copied_length == 0 || self.edge.get_max_fill_length() == usize::MAX {
            return create_descriptor();
        }
        let cost = self.update_ledger(|ledger| {
            let capacity = ledger.budgets[DescriptorCopies].advance_to(now).capacity;
            // With many origins and a low cap, the whole length would never fit.
            let has_room = (copied_length as f64).min(capacity / 2.0)
                <= ledger.get_available(DescriptorCopies);
            has_room.then_some(Charge::Spend(copied_length as f64))
        })?;
        let descriptor = create_descriptor()?;
        self.update_ledger(|ledger| ledger.charge(DescriptorCopies, cost));
        Some(descriptor)
    }
}

/// All other origins together get the turns of one edge.
struct PeerUplink {
    origin: Arc<OriginState>,
    queues: FillQueues,
}

impl Uplink for PeerUplink {
    fn get_max_length(&self) -> usize {
        self.origin.max_fill_length.unwrap_or(usize::MAX)
    }

    fn acquire_bytes(&self, length: usize, is_bulk: bool) -> BoxFuture<'_, ()> {
        async move {
            if self.origin.max_fill_length.is_none() {
                return;
            }
            let _peer_turn = self.queues[usize::from(is_bulk)].lock().await;
            let _origin_turn = self.origin.fill_queues[usize::from(is_bulk)].lock().await;
            let mut remaining = add_link_overhead(length);
            let take_tokens = |remaining: &mut usize| {
                let mut budgets = self.origin.budgets.lock();
                Some(
                    budgets
                        .uplink
                        .as_mut()?
                        .take_for_fill(remaining, Instant::now()),
                )
            };
            while let Some(delay) = take_tokens(&mut remaining)
                && remaining > 0
            {
                tokio::time::sleep(delay).await;
            }
        }
        .boxed()
    }
}

impl Admission {
    pub(crate) fn create_peer_uplink(&self) -> Arc<dyn Uplink> {
        Arc::new(PeerUplink {
            origin: self.origin.clone(),
            queues: FillQueues::default(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::admission::AdmissionConfig;

    #[test]
    fn multipart_descriptors_of_one_prefix_delay_only_its_own() {
        let config = AdmissionConfig {
            uplink_megabits_per_second: 800,
            ..AdmissionConfig::default()
        };
        let edge = Admission::new(&config).get_edge_share("edge");
        let [heavy, light] = [1, 2].map(|index| edge.get_client_share([10, 0, index, 1].into()));
        let start = Instant::now();
        let count_admitted = |client: &ClientShare, length, seconds| {
            let now = start + Duration::from_secs(seconds);
            let descriptors = (0..100).map(|_| client.admit_descriptor(length, now, || Some(())));
            descriptors.flatten().count()
        };
        // A descriptor that is not created costs nothing.
        assert!(
            heavy
                .admit_descriptor(2_000_000, start, || None::<()>)
                .is_none()
        );
        // 8/9 of 5 MB.
        assert_eq!(count_admitted(&heavy, 100_000, 0), 44);
        assert_eq!(count_admitted(&heavy, 0, 0), 100);
        assert!(count_admitted(&light, 100_000, 0) > 0);
        assert_eq!(count_admitted(&heavy, 100_000, 1), 44);
    }
}
