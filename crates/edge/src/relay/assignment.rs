//! Decides which workers link to which origins. Does no I/O.
//!
//! An edge links to the first origins of its ranking, more of them as their load grows. A client
//! cannot change its worker, so a worker links to all of those or to none. More workers link as more
//! have clients.

use std::collections::BTreeSet;

use splitkey_link::frame::HostExpiry;

use super::{
    outliers::compute_median,
    selection::{Candidate, rank_origins},
    window::TARGET_UTILIZATION,
};
use crate::contacts::select_for_round;

/// An idle edge links to this many usable origins: the first, and spares for failures and bursts.
const MIN_ORIGIN_COUNT: usize = 4;
/// The linked origins carry this multiple of their current load at the target utilization.
const HEADROOM: f64 = 2.0;
/// The workers of an idle edge that have links. 1,000 such edges take 8,000 of an origin's descriptors.
const MIN_LINKED_WORKER_COUNT: usize = 8;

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

/// Returns the indexes of `origins` for each worker of `client_counts`. `retry_round` selects the further
/// origin to retry.
pub(super) fn assign_links(
    client_counts: &[usize],
    origins: &[OriginState],
    retry_round: usize,
) -> Vec<BTreeSet<usize>> {
    let mut selected = select_origins(origins, client_counts.iter().sum());
    // While many origins are down, one worker tries the rest in turn, so that their return causes no storm.
    let mut unusable_count = 0;
    let probed = Vec::from_iter(selected.extract_if(.., |index| {
        let is_usable = origins[*index].availability == Availability::Usable;
        unusable_count += usize::from(!is_usable);
        !is_usable && unusable_count > MIN_ORIGIN_COUNT + 1
    }));
    let mut assignment = Vec::from_iter(
        select_workers(client_counts)
            .map(|is_linked| BTreeSet::from_iter(selected.iter().copied().filter(|_| is_linked))),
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

/// Tells for each worker whether it has links: those with clients, and as many of the first others.
fn select_workers(client_counts: &[usize]) -> impl Iterator<Item = bool> {
    let used_count = client_counts.iter().filter(|count| **count > 0).count();
    let spare_count = used_count.max(MIN_LINKED_WORKER_COUNT.saturating_sub(used_count));
    let mut idle_count = 0;
    client_counts.iter().map(move |client_count| {
        idle_count += usize::from(*client_count == 0);
        *client_count > 0 || idle_count <= spare_count
    })
}

/// Returns indexes of `origins` in rank order. An origin with a defect keeps its links, which show
/// when that ends, but does not count.
fn select_origins(origins: &[OriginState], client_count: usize) -> Vec<usize> {
    let usable_origins =
        (origins.iter()).filter(|origin| origin.availability == Availability::Usable);
    let typical_latency =
        compute_median(usable_origins.map(|origin| origin.report.candidate.load.barrier_latency));
    let candidates = Vec::from_iter(origins.iter().map(|origin| {
        let mut candidate = origin.report.candidate.clone();
        // An origin that has never reported would otherwise seem nearer than all that have.
        if candidate.demand.is_none() {
            candidate.load.barrier_latency = typical_latency.unwrap_or_default();
        }
        (candidate.evidence.verdict, candidate.demand) = (None, None);
        candidate.is_at_connection_limit = false;
        candidate
    }));
    let mut ranking = Vec::from_iter(candidates.iter().enumerate());
    let tier_lengths = rank_origins(&mut ranking);
    let tiers = (tier_lengths.into_iter().enumerate())
        .flat_map(|(tier, length)| std::iter::repeat_n(tier, length));
    let (mut missing_count, mut used_tiers) = (MIN_ORIGIN_COUNT as f64, BTreeSet::new());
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

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use splitkey_link::frame::{OriginDemand, OriginLoad};

    use super::*;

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
        Vec::from_iter(assign_links(&[100, 0], origins, 0).swap_remove(worker_index))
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
        let count_origins = |client_count| assign_links(&[client_count, 0], &origins, 0)[1].len();
        assert_eq!([0, 2, 100].map(count_origins), [5, 7, 32]);
    }

    #[test]
    fn slow_barriers_do_not_make_an_edge_try_every_origin() {
        for latencies in [[40; 4], [3, 91, 25, 60], [91, 60, 25, 3]] {
            let mut origins = create_origins(0.0);
            for origin in &mut origins {
                (origin.report.candidate).record_round_trip(Duration::ZERO, Instant::now());
                origin.availability = Availability::Unknown;
            }
            for _ in 0..32 {
                for index in assign_links(&[0], &origins, 0).swap_remove(0) {
                    let candidate = &mut origins[index].report.candidate;
                    candidate.load.barrier_latency = Duration::from_millis(latencies[index % 4]);
                    candidate.demand = Some(OriginDemand {
                        committed: 0,
                        capacity: 1000,
                        is_catching_up: false,
                    });
                    origins[index].availability = Availability::Usable;
                }
            }
            origins.retain(|origin| origin.availability == Availability::Usable);
            assert!(origins.len() <= 10, "{} with {latencies:?}", origins.len());
        }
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
            (0..27).flat_map(|round| assign_links(&[100, 0], &origins, round).swap_remove(0));
        assert_eq!(BTreeSet::from_iter(tried_indexes).len(), 32);
        assert_eq!(list_links(&origins, 1), [0, 1, 2, 3, 4]);
        origins[20].availability = Availability::Usable;
        assert_eq!(list_links(&origins, 1), [0, 1, 2, 3, 4, 20]);
    }

    #[test]
    fn workers_with_clients_and_as_many_spares_link_to_all_selected_origins() {
        let origins = create_origins(0.0);
        for (used_indexes, expected_indexes) in [
            (vec![], Vec::from_iter(0..8)),
            (vec![0, 40], Vec::from_iter((0..7).chain([40]))),
            (Vec::from_iter(0..8), Vec::from_iter(0..16)),
            (Vec::from_iter(0..40), Vec::from_iter(0..64)),
        ] {
            let counts = Vec::from_iter((0..64).map(|index| used_indexes.contains(&index).into()));
            for (index, links) in assign_links(&counts, &origins, 0).iter().enumerate() {
                let expected = match expected_indexes.contains(&index) {
                    true => BTreeSet::from([0, 1, 2, 3, 8]),
                    false => BTreeSet::new(),
                };
                assert_eq!(*links, expected, "worker {index} beside {used_indexes:?}");
            }
        }
    }
}
