//! Chooses the origins that an edge reports to and polls. Does no I/O.

use splitkey_link::Endpoint;
use splitkey_store::RendezvousSeed;

/// An edge keeps this many contacts that answer.
pub(crate) const CONTACT_COUNT: usize = 3;

/// Sorts `origins` in an order that is stable for one edge and uniform over the fleet.
pub(crate) fn sort_by_affinity(origins: &mut [Endpoint], edge_name: &str) {
    let key = RendezvousSeed::from_name(edge_name).0;
    origins.sort_by_cached_key(|origin| RendezvousSeed::from_name(&origin.name).compute_score(key));
}
