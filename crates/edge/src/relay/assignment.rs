//! Decides which workers link to which origins. Does no I/O.
//!
//! An edge links to the first origins of its ranking, more of them as their load grows. Each worker
//! links to all of those, unless that would cost an origin too many descriptors. The workers of a
//! larger edge have overlapping subsets, and link to the nearest.

use std::{collections::BTreeSet, time::Duration};

use splitkey_link::frame::HostExpiry;

use super::{
    selection::{Candidate, is_equally_near, rank_origins},
    window::TARGET_UTILIZATION,
};
use crate::contacts::select_for_round;

/// An idle edge links to this many usable origins: the first, and spares for failures and bursts.
const MIN_ORIGIN_COUNT: usize = 4;
/// The linked origins carry this multiple of their current load at the target utilization.
const HEADROOM: f64 = 2.0;
/// The links from one edge to each origin up to which the mesh is full. 1,000 edges then take 8,000
/// of an origin's descriptors.
const LINKS_PER_ORIGIN: usize = 8;
/// Each worker links to this many of the nearest origins, if there are as many.
const NEAR_LINK_COUNT: usize = 2;

#[derive(Clone, Default)]
pub(super) struct OriginReport {
    pub candidate: Candidate,
    pub host_expiry: HostExpiry,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Availability {
    /// It has no link, or only new ones.
    #[default]
    Unknown,
    Usable,
    /// No link to it can serve clients.
    Unusable,
}

#[derive(Clone, Default)]
pub(super) struct OriginState {
    /// The last one.
    pub report: OriginReport,
    pub availability: Availability,
}

/// Returns each worker's indexes of `origins`. `retry_round` selects the further origin to retry.
pub(super) fn assign_links(
    worker_count: usize,
    client_count: usize,
    origins: &[OriginState],
    retry_round: usize,
) -> Vec<BTreeSet<usize>> {
    let min_count = MIN_ORIGIN_COUNT.max(NEAR_LINK_COUNT * worker_count / LINKS_PER_ORIGIN);
    let mut selected = select_origins(origins, min_count, client_count);
    // While many origins are down, one worker tries the rest in turn, so that their return causes no storm.
    let mut unusable_count = 0;
    let probed = Vec::from_iter(selected.extract_if(.., |index| {
        let is_usable = origins[*index].availability == Availability::Usable;
        unusable_count += usize::from(!is_usable);
        !is_usable && unusable_count > min_count + 1
    }));
    let latencies = Vec::from_iter(selected.iter().map(|index| {
        let OriginState {
            report,
            availability,
        } = &origins[*index];
        let latency =
            (report.candidate.get_latency()).filter(|_| *availability == Availability::Usable);
        Some((latency?, report.host_expiry.clone()))
    }));
    let mut assignment = Vec::from_iter(
        (assign_origins_for_hosts(worker_count, &latencies).into_iter())
            .map(|ranks| BTreeSet::from_iter(ranks.into_iter().map(|rank| selected[rank]))),
    );
    let is_any_usable = (origins.iter()).any(|origin| origin.availability == Availability::Usable);
    let (untried, mut retried): (Vec<_>, Vec<_>) =
        (probed.iter()).partition(|index| origins[**index].availability == Availability::Unknown);
    if is_any_usable {
        assignment[0].extend(untried);
    } else if !probed.is_empty() {
        // The cluster probably has no quorum, so the untried origins are no better.
        retried = Vec::from_iter((0..origins.len()).filter(|index| !selected.contains(index)));
    }
    assignment[0].extend(select_for_round(&retried, 1, retry_round));
    assignment
}

/// Returns indexes of `origins` in rank order. An origin with a defect keeps its links, which show
/// when that ends, but does not count.
fn select_origins(origins: &[OriginState], min_count: usize, client_count: usize) -> Vec<usize> {
    let candidates = Vec::from_iter(origins.iter().map(|origin| {
        let mut candidate = origin.report.candidate.clone();
        (candidate.evidence.verdict, candidate.demand) = (None, None);
        candidate.is_at_connection_limit = false;
        candidate
    }));
    let mut ranking = Vec::from_iter(candidates.iter().enumerate());
    let tier_lengths = rank_origins(&mut ranking);
    let tiers = (tier_lengths.into_iter().enumerate())
        .flat_map(|(tier, length)| std::iter::repeat_n(tier, length));
    let (mut missing_count, mut used_tiers) = (min_count as f64, BTreeSet::new());
    // New links load the origins too. Without this limit, that load makes a large fleet open all links.
    let mut spare_count = client_count as f64;
    let selected = (ranking.into_iter().zip(tiers)).filter(|&((index, _), tier)| {
        // A second tier serves at once when the first is lost with its region.
        let is_second_tier = used_tiers.len() == 1 && !used_tiers.contains(&tier);
        if missing_count < 1.0 && !is_second_tier {
            return false;
        }
        let OriginState {
            report,
            availability,
        } = &origins[index];
        let origin = &report.candidate;
        if *availability != Availability::Unusable
            && origin.evidence.verdict.is_none()
            && !origin.is_full()
            && !report.host_expiry.has_expired_host()
        {
            used_tiers.insert(tier);
            missing_count -= 1.0;
        }
        if *availability == Availability::Usable {
            missing_count += match origin.get_utilization() {
                Some(utilization) => {
                    let count = (HEADROOM * utilization / TARGET_UTILIZATION).min(spare_count);
                    spare_count -= count;
                    count
                }
                None => HEADROOM / TARGET_UTILIZATION,
            };
        }
        true
    });
    Vec::from_iter(selected.map(|((index, _), _)| index))
}

/// Returns the union of [`assign_origins`] over all origins, and over those with a valid certificate for
/// each host.
fn assign_origins_for_hosts(
    worker_count: usize,
    origins: &[Option<(Duration, HostExpiry)>],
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
        let additions = assign_origins(worker_count, &latencies);
        for (indexes, added_indexes) in assignment.iter_mut().zip(additions) {
            indexes.extend(added_indexes);
        }
    }
    assignment
}

/// Returns each worker's origin indexes. `latencies` has each origin's latency, or `None` while it
/// accepts no connections. The first workers, which serve light load, get the first origins.
fn assign_origins(worker_count: usize, latencies: &[Option<Duration>]) -> Vec<Vec<usize>> {
    let origin_count = latencies.len();
    let least_latency = latencies.iter().flatten().copied().min();
    let is_nearest = |index: &usize| {
        (latencies[*index].zip(least_latency))
            .is_some_and(|(latency, least)| is_equally_near(latency, least))
    };
    let subset_size = (LINKS_PER_ORIGIN * origin_count / worker_count).max(NEAR_LINK_COUNT);
    let assign_worker = |worker_index: usize| {
        let start = worker_index * origin_count / worker_count;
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
    use std::time::Instant;

    use splitkey_link::frame::OriginLoad;

    use super::*;

    fn count_links(assignment: &[Vec<usize>], origin_count: usize) -> Vec<usize> {
        let count_workers = |origin| assignment.iter().filter(|a| a.contains(&origin)).count();
        (0..origin_count).map(count_workers).collect()
    }

    /// Returns 32 usable origins, in 4 tiers of 8.
    fn create_origins(utilization: f64) -> Vec<OriginState> {
        Vec::from_iter((0..32).map(|index| {
            let mut origin = OriginState::default();
            let candidate = &mut origin.report.candidate;
            candidate.origin.name = format!("{index:02}").into();
            candidate.record_round_trip(Duration::from_millis(index / 8 * 50), Instant::now());
            candidate.load.utilization = Some(OriginLoad::encode_utilization(utilization));
            origin.availability = Availability::Usable;
            origin
        }))
    }

    fn list_links(origins: &[OriginState], worker_index: usize) -> Vec<usize> {
        Vec::from_iter(assign_links(2, 100, origins, 0).swap_remove(worker_index))
    }

    #[test]
    fn links_follow_the_load_and_reach_a_second_tier() {
        let mut origins = create_origins(0.0);
        assert_eq!(list_links(&origins, 1), [0, 1, 2, 3, 8]);
        origins[0].report.candidate.load.utilization = Some(OriginLoad::encode_utilization(0.45));
        assert_eq!(list_links(&origins, 1), [0, 1, 2, 3, 4, 5, 8]);
        assert_eq!(list_links(&create_origins(0.3), 1).len(), 32);
    }

    #[test]
    fn load_adds_no_more_origins_than_the_edge_has_clients() {
        let origins = create_origins(0.3);
        let count_origins = |client_count| assign_links(2, client_count, &origins, 0)[1].len();
        assert_eq!([0, 2, 100].map(count_origins), [5, 7, 32]);
    }

    #[test]
    fn defective_origins_keep_their_links_but_do_not_count() {
        let mut origins = create_origins(0.0);
        origins[0].availability = Availability::Unusable;
        origins[1].report.candidate.is_at_connection_limit = true;
        origins[2].report.host_expiry = HostExpiry::new([("a.example".into(), true)].into(), false);
        assert_eq!(list_links(&origins, 1), [0, 1, 2, 3, 4, 5, 6, 8]);
    }

    #[test]
    fn one_worker_tries_the_further_origins_in_turn_while_all_are_down() {
        let mut origins = create_origins(0.0);
        (origins.iter_mut()).for_each(|origin| origin.availability = Availability::Unusable);
        assert_eq!(list_links(&origins, 0), [0, 1, 2, 3, 4, 5]);
        let tried_indexes =
            (0..27).flat_map(|round| assign_links(2, 100, &origins, round).swap_remove(0));
        assert_eq!(BTreeSet::from_iter(tried_indexes).len(), 32);
        assert_eq!(list_links(&origins, 1), [0, 1, 2, 3, 4]);
        origins[20].availability = Availability::Usable;
        assert_eq!(list_links(&origins, 1), [0, 1, 2, 3, 4, 20]);
    }

    #[test]
    fn fixed_links_are_even_and_give_each_worker_distinct_origins() {
        for (worker_count, origin_count) in
            (1..=64).flat_map(|count| [count; 16].into_iter().zip(1..))
        {
            let assignment = assign_origins(worker_count, &vec![None; origin_count]);
            let mut link_counts = count_links(&assignment, origin_count);
            assert_eq!(assignment.concat().len(), link_counts.iter().sum::<usize>());
            assert!((assignment.iter()).all(|origins| origins.len() >= origin_count.min(2)));
            link_counts.sort();
            assert!(link_counts[origin_count - 1] <= link_counts[0] + 1);
        }
        assert_eq!(assign_origins(16, &[]).concat().len(), 0);
    }

    #[test]
    fn every_worker_links_to_the_nearest_origins_that_accept_connections() {
        let mut origins = [100, 101, 20, 21, 150, 151, 200, 201]
            .map(|milliseconds| Some(Duration::from_millis(milliseconds)));
        let count = |origins: &[_]| count_links(&assign_origins(16, origins), 8);
        assert_eq!(count(&origins), [8, 8, 16, 16, 8, 8, 8, 8]);
        origins[2..4].fill(None);
        assert_eq!(count(&origins), [16, 16, 8, 8, 8, 8, 8, 8]);
    }

    #[test]
    fn every_worker_links_to_the_only_origin_with_a_valid_certificate() {
        let expiry = HostExpiry::new([("a.example".into(), true)].into(), false);
        let mut origins = vec![Some((Duration::from_millis(1), expiry)); 4];
        let count_origin_links = |origins: &[_]| {
            let assignment = assign_origins_for_hosts(16, origins).into_iter();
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
            let link_counts = count_links(&assign_origins(worker_count, &origins), 8);
            assert_eq!(link_counts, [expected_count; 8]);
        }
    }
}
