//! Decides which workers link to which origins. Does no I/O.
//!
//! Each worker links to every origin, unless that would cost an origin too many descriptors. The
//! workers of a larger edge have overlapping subsets of the origins, and link to the nearest.

use std::{collections::BTreeSet, time::Duration};

use splitkey_link::frame::HostExpiry;

use super::selection::is_equally_near;

/// The links from one edge to each origin up to which the mesh is full. 1,000 edges then take 8,000
/// of an origin's descriptors.
const LINKS_PER_ORIGIN: usize = 8;
/// Each worker links to this many of the nearest origins, if there are as many.
const NEAR_LINK_COUNT: usize = 2;

/// Returns the union of [`assign_origins`] over all origins, and over those with a valid certificate for
/// each host.
pub(super) fn assign_origins_for_hosts(
    worker_count: usize,
    origins: &[Option<(Duration, HostExpiry)>],
    rotation: usize,
) -> Vec<BTreeSet<usize>> {
    let list_latencies = |host_name: Option<&String>| {
        Vec::from_iter(origins.iter().map(|origin| {
            let (latency, expiry) = origin.as_ref()?;
            host_name
                .is_none_or(|name| !expiry.is_expired(name))
                .then_some(*latency)
        }))
    };
    let hosts = (origins.iter().flatten()).flat_map(|(_, expiry)| expiry.iterate_hosts());
    let host_names = BTreeSet::from_iter(hosts.map(|(name, _)| Some(name)).chain([None]));
    let mut assignment = vec![BTreeSet::new(); worker_count];
    for latencies in BTreeSet::from_iter(host_names.into_iter().map(list_latencies)) {
        let additions = assign_origins(worker_count, &latencies, rotation);
        for (indexes, added_indexes) in assignment.iter_mut().zip(additions) {
            indexes.extend(added_indexes);
        }
    }
    assignment
}

/// Returns each worker's origin indexes. `latencies` has each origin's latency, or `None` while it
/// accepts no connections.
fn assign_origins(
    worker_count: usize,
    latencies: &[Option<Duration>],
    rotation: usize,
) -> Vec<Vec<usize>> {
    let origin_count = latencies.len();
    let least_latency = latencies.iter().flatten().copied().min();
    let is_nearest = |index: &usize| {
        (latencies[*index].zip(least_latency))
            .is_some_and(|(latency, least)| is_equally_near(latency, least))
    };
    let subset_size = (LINKS_PER_ORIGIN * origin_count / worker_count).max(NEAR_LINK_COUNT);
    let assign_worker = |worker_index: usize| {
        let start = worker_index * origin_count / worker_count + rotation;
        let mut remaining = (start..start + origin_count).map(|index| index % origin_count);
        let mut indexes = Vec::from_iter(remaining.by_ref().take(subset_size));
        let near_count = indexes.iter().copied().filter(is_nearest).count();
        indexes.extend(
            remaining
                .filter(is_nearest)
                .take(NEAR_LINK_COUNT.saturating_sub(near_count)),
        );
        indexes
    };
    (0..worker_count).map(assign_worker).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_links(assignment: &[Vec<usize>], origin_count: usize) -> Vec<usize> {
        let count_workers = |origin| assignment.iter().filter(|a| a.contains(&origin)).count();
        (0..origin_count).map(count_workers).collect()
    }

    #[test]
    fn fixed_links_are_even_and_give_each_worker_distinct_origins() {
        for (worker_count, origin_count) in
            (1..=64).flat_map(|count| [count; 16].into_iter().zip(1..))
        {
            let assignment = assign_origins(worker_count, &vec![None; origin_count], 5);
            let mut link_counts = count_links(&assignment, origin_count);
            assert_eq!(assignment.concat().len(), link_counts.iter().sum::<usize>());
            assert!((assignment.iter()).all(|origins| origins.len() >= origin_count.min(2)));
            link_counts.sort();
            assert!(link_counts[origin_count - 1] <= link_counts[0] + 1);
        }
        assert_eq!(assign_origins(16, &[], 0).concat().len(), 0);
    }

    #[test]
    fn every_worker_links_to_the_nearest_origins_that_accept_connections() {
        let mut origins = [100, 101, 20, 21, 150, 151, 200, 201]
            .map(|milliseconds| Some(Duration::from_millis(milliseconds)));
        let count = |origins: &[_]| count_links(&assign_origins(16, origins, 3), 8);
        assert_eq!(count(&origins), [8, 8, 16, 16, 8, 8, 8, 8]);
        origins[2..4].fill(None);
        assert_eq!(count(&origins), [16, 16, 8, 8, 8, 8, 8, 8]);
    }

    #[test]
    fn every_worker_links_to_the_only_origin_with_a_valid_certificate() {
        let expiry = HostExpiry::new([("a.example".into(), true)].into(), false);
        let mut origins = vec![Some((Duration::from_millis(1), expiry)); 4];
        let count_origin_links = |origins: &[_]| {
            let assignment = assign_origins_for_hosts(16, origins, 0).into_iter();
            count_links(&Vec::from_iter(assignment.map(Vec::from_iter)), 4)
        };
        assert_eq!(count_origin_links(&origins), [8; 4]);
        origins[3] = Some((Duration::from_millis(100), HostExpiry::default()));
        assert_eq!(count_origin_links(&origins)[3], 16);
    }

    #[test]
    fn equally_near_origins_get_equal_links_and_at_most_eight() {
        let origins = [Some(Duration::from_millis(1)); 8];
        for (worker_count, expected_count) in [(2, 2), (8, 8), (16, 8), (32, 8)] {
            let link_counts = count_links(&assign_origins(worker_count, &origins, 0), 8);
            assert_eq!(link_counts, [expected_count; 8]);
        }
    }
}
