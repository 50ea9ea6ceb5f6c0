//! The tag work to which an origin has committed itself, and the admission of further downloads.

use std::sync::Arc;

use parking_lot::Mutex;
use splitkey_link::frame::OriginDemand;
use splitkey_record::MacAlgorithm;
use splitkey_tagging::Commitment;

use super::{EdgeIndex, Refusal, client::EDGE_SHARE_FACTOR, count_items_ahead};

/// Until its link is next measured, a download counts with the more expensive MAC.
const ASSUMED_ALGORITHM: MacAlgorithm = MacAlgorithm::Sha256;

#[derive(Default)]
struct Ledger {
    total: Commitment,
    /// Indexed by [`EdgeIndex`].
    edges: Vec<Commitment>,
    capacity: u64,
    is_catching_up: bool,
}

/// Shared by an origin's workers.
#[derive(Clone, Default)]
pub struct TagDemand(Arc<Mutex<Ledger>>);

impl TagDemand {
    pub fn get_demand(&self) -> OriginDemand {
        let ledger = self.0.lock();
        OriginDemand {
            committed: ledger.total.get_bytes_per_second(&ledger.total),
            capacity: ledger.capacity,
            is_catching_up: ledger.is_catching_up,
        }
    }

    pub(crate) fn set_capacity(&self, bytes_per_second: u64) {
        self.0.lock().capacity = bytes_per_second;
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
    pub origin: TagDemand,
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

    /// Refuses a new download that would slow the admitted ones. Another edge counts only up to a
    /// multiple of this one's demand, so that its claims cannot exclude all others.
    pub fn check_download(&self) -> Result<(), Refusal> {
        let ledger = self.origin.0.lock();
        let get_rate = |commitment: &Commitment| commitment.get_bytes_per_second(&ledger.total);
        let limit = (ledger.capacity as f64 * OriginDemand::ADMISSION_LIMIT) as u64;
        let share = get_rate(&ledger.edges[self.edge_index]) * EDGE_SHARE_FACTOR as u64;
        let has_room = get_rate(&ledger.total) < limit
            || count_items_ahead(ledger.edges.iter().map(get_rate), share) < limit;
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
        origin.set_capacity(20_000_000_000);
        let mut links = Vec::from_iter((0..84).map(|index| origin.open_link(index)));
        let admit_until_refused = |links: &mut [LinkCommitment]| {
            let attempts = (0..20_000).filter(|index| {
                let link = &mut links[index % links.len()];
                link.check_download()
                    .map(|()| link.add_download(Some(1_000_000)))
                    .is_ok()
            });
            attempts.count()
        };
        assert_eq!(admit_until_refused(&mut links), 9500);
        (links.iter_mut()).for_each(|link| link.set_commitment(Commitment::default()));

        let mut flooding_link = origin.open_link(84);
        (0..50_000).for_each(|_| flooding_link.add_download(Some(u64::MAX)));
        assert_eq!(flooding_link.check_download(), Err(Refusal::TagWork));
        // It counts as 16 of 100 edges.
        assert_eq!(admit_until_refused(&mut links), 9500 * 84 / 100);
        drop((links, flooding_link));
        assert_eq!(origin.get_demand().committed, 0);
    }
}
