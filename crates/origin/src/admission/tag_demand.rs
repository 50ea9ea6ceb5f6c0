//! The tag work to which an origin has committed itself, and the admission of further downloads.

use std::sync::Arc;

use parking_lot::Mutex;
use splitkey_link::frame::OriginDemand;
use splitkey_record::MacAlgorithm;
use splitkey_tagging::{Capacity, Commitment, Source};

use super::{EdgeIndex, Refusal, client::EDGE_SHARE_FACTOR, count_items_ahead};

/// Until its link is next measured, a download counts with the more expensive MAC.
const ASSUMED_ALGORITHM: MacAlgorithm = MacAlgorithm::Sha256;

/// Below [`OriginDemand::SPILL_LIMIT`].
const SCARCE_UTILIZATION: f64 = 0.8;

/// In single seconds, capacity falls to this fraction of its average (journal/balancing.md).
const MIN_CAPACITY_FRACTION: f64 = 0.6;

#[derive(Default)]
struct Ledger {
    total: Commitment,
    /// Indexed by [`EdgeIndex`].
    edges: Vec<Commitment>,
    /// Indexed by [`Source`].
    capacities: [Capacity; 2],
    is_catching_up: bool,
}

impl Ledger {
    fn get_demand(&self) -> OriginDemand {
        OriginDemand {
            committed: self.total.get_bytes_per_second(&self.total),
            capacity: self.capacities[Source::Disk as usize].current,
            is_catching_up: self.is_catching_up,
        }
    }

    /// Once capacity is scarce, another edge counts only up to a multiple of this one's demand, so
    /// that its claims cannot make the origin full for all others.
    fn get_edge_demand(&self, edge_index: EdgeIndex, capacity: u64) -> OriginDemand {
        let mut demand = OriginDemand {
            capacity,
            ..self.get_demand()
        };
        let scarce_rate = (demand.capacity as f64 * SCARCE_UTILIZATION) as u64;
        if demand.committed > scarce_rate {
            let get_rate = |commitment: &Commitment| commitment.get_bytes_per_second(&self.total);
            let share = get_rate(&self.edges[edge_index]) * EDGE_SHARE_FACTOR as u64;
            demand.committed =
                count_items_ahead(self.edges.iter().map(get_rate), share).max(scarce_rate);
        }
        demand
    }
}

/// Shared by an origin's workers.
#[derive(Clone, Default)]
pub struct TagDemand(Arc<Mutex<Ledger>>);

impl TagDemand {
    pub fn get_demand(&self) -> OriginDemand {
        self.0.lock().get_demand()
    }

    pub(crate) fn set_capacity(&self, source: Source, capacity: Capacity) {
        self.0.lock().capacities[source as usize] = capacity;
    }

    pub fn set_catching_up(&self, is_catching_up: bool) {
        self.0.lock().is_catching_up = is_catching_up;
    }

    pub(crate) fn open_link(&self, edge_index: EdgeIndex) -> LinkCommitment {
        let edges = &mut self.0.lock().edges;
        edges.resize(edges.len().max(edge_index + 1), Commitment::default());
        LinkCommitment {
            origin: self.clone(),
            edge_index,
            commitment: Commitment::default(),
        }
    }
}

/// One link's part of the committed demand, until it is dropped.
pub(crate) struct LinkCommitment {
    origin: TagDemand,
    edge_index: EdgeIndex,
    commitment: Commitment,
}

impl LinkCommitment {
    pub fn set_commitment(&mut self, commitment: Commitment) {
        let previous = std::mem::replace(&mut self.commitment, commitment);
        if previous != commitment {
            let ledger = &mut *self.origin.0.lock();
            for sum in [&mut ledger.total, &mut ledger.edges[self.edge_index]] {
                *sum += commitment;
                *sum -= previous;
            }
        }
    }

    /// Counts a download before the link's next measurement does.
    pub fn add_download(&mut self, bytes_per_second: Option<u64>) {
        let mut commitment = self.commitment;
        commitment += Commitment::for_download(ASSUMED_ALGORITHM, bytes_per_second);
        self.set_commitment(commitment);
    }

    pub fn get_demand(&self) -> OriginDemand {
        let ledger = self.origin.0.lock();
        ledger.get_edge_demand(self.edge_index, ledger.get_demand().capacity)
    }

    pub fn set_capacity(&self, source: Source, capacity: Capacity) {
        self.origin.set_capacity(source, capacity);
    }

    pub fn has_many_short_downloads(&self) -> bool {
        self.origin.0.lock().total.has_many_short_downloads()
    }

    pub fn is_mostly_unmeasured(&self) -> bool {
        self.origin.0.lock().total.is_mostly_unmeasured()
    }

    /// Refuses a new download that would slow the admitted ones. Only their reserves bridge a passing
    /// loss of capacity, so the limit rises with them from the lowest capacity to the highest.
    pub fn check_download(&self, source: Source) -> Result<(), Refusal> {
        let ledger = self.origin.0.lock();
        let Capacity { current, peak } = std::cmp::max_by_key(
            ledger.capacities[source as usize],
            ledger.capacities[Source::Disk as usize],
            |capacity| capacity.current,
        );
        let min_capacity = current as f64 * MIN_CAPACITY_FRACTION;
        let capacity =
            min_capacity + (peak as f64 - min_capacity) * ledger.total.get_reserve_fraction();
        let demand = ledger.get_edge_demand(self.edge_index, capacity as u64);
        let has_room = demand.get_utilization() < OriginDemand::ADMISSION_LIMIT;
        has_room.then_some(()).ok_or(Refusal::TagWork)
    }
}

impl Drop for LinkCommitment {
    fn drop(&mut self) {
        self.set_commitment(Commitment::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn downloads_are_admitted_up_to_the_limit_and_one_edge_cannot_exclude_the_others() {
        let origin = TagDemand::default();
        origin.set_capacity(
            Source::Disk,
            Capacity {
                current: 20_000_000_000,
                peak: 30_000_000_000,
            },
        );
        let mut links = Vec::from_iter((0..84).map(|index| origin.open_link(index)));
        let admit_until_refused = |links: &mut [LinkCommitment]| {
            let attempts = (0..20_000).filter(|index| {
                let link = &mut links[index % links.len()];
                link.check_download(Source::Disk)
                    .map(|()| link.add_download(Some(1_000_000)))
                    .is_ok()
            });
            attempts.count()
        };
        assert_eq!(admit_until_refused(&mut links), 5700);
        (links.iter_mut()).for_each(|link| link.set_commitment(Commitment::default()));

        let mut flooding_link = origin.open_link(84);
        (0..50_000).for_each(|_| flooding_link.add_download(Some(u64::MAX)));
        assert_eq!(
            flooding_link.check_download(Source::Disk),
            Err(Refusal::TagWork)
        );
        assert!(links[0].get_demand().get_utilization() < OriginDemand::SPILL_LIMIT);
        // It counts as 16 of 100 edges.
        assert_eq!(admit_until_refused(&mut links), 5700 * 84 / 100);
        drop((links, flooding_link));
        assert_eq!(origin.get_demand().committed, 0);
    }
}
