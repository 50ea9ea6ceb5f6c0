//! Sans-I/O choice of the edge addresses in an answer.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use rand::seq::{IndexedRandom, IteratorRandom};
use serde::Serialize;
use splitkey_admin_api::evidence::DnsState;
use splitkey_link::fleet::EdgeStatus;

use crate::{health::Health, verdicts::Verdict};

/// Neighbouring regions are added until a client has this many addresses to fail over between.
const MIN_ANSWER_SIZE: usize = 2;
const MAX_ANSWER_SIZE: usize = 4;
const SATURATION_THRESHOLD: f64 = 0.9;
/// With no healthy edge, those that passed a probe within this time of the last one are used.
const FALLBACK_PERIOD: Duration = Duration::from_secs(10);
/// An edge is unheard once no origin has had its heartbeat for this long.
const MAX_HEARTBEAT_AGE_SECONDS: f64 = 10.0;

/// One address of an edge, as `/edges.json` lists it.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Candidate {
    name: String,
    region: String,
    address: IpAddr,
    port: u16,
    weight: u16,
    /// Whether answers can hold this address.
    in_dns: bool,
    healthy: bool,
    /// False while probes get 503, or no origin receives its heartbeats.
    has_usable_origin: bool,
    saturated: bool,
    /// An origin has excluded the edge as slow.
    slow: bool,
    draining: bool,
    cuts_downloads: bool,
    error: Option<String>,
    #[serde(skip)]
    is_unverified: bool,
    #[serde(skip)]
    is_refusing: bool,
    #[serde(skip)]
    is_cut_off: bool,
    #[serde(skip)]
    is_stable: bool,
    #[serde(skip)]
    is_unheard: bool,
    #[serde(skip)]
    is_quarantined: bool,
    #[serde(skip)]
    last_success_time: Option<Instant>,
}

impl Candidate {
    pub fn new(
        edge: &EdgeStatus,
        weight: u16,
        address: SocketAddr,
        health: &Health,
        verdict: Verdict,
        is_refused_by_origins: bool,
    ) -> Self {
        let is_near_limit = |value: u64, limit: u64| {
            limit > 0 && value as f64 >= SATURATION_THRESHOLD * limit as f64
        };
        let saturated = is_near_limit(edge.load.connection_count, edge.load.connection_limit)
            || is_near_limit(
                edge.sent_bytes_per_second,
                edge.capacity_bytes_per_second.unwrap_or(0),
            );
        let is_unverified = verdict == Verdict::Unverified;
        let exclusion = match verdict {
            Verdict::Excluded(reason) => Some(reason),
            Verdict::Accepted | Verdict::Unverified => None,
        };
        Self {
            name: edge.name.clone(),
            region: edge.region.clone(),
            address: address.ip(),
            port: address.port(),
            weight,
            in_dns: false,
            healthy: health.is_healthy(),
            has_usable_origin: health.has_usable_origin(),
            saturated,
            slow: false,
            draining: edge.load.is_draining,
            cuts_downloads: exclusion.is_some(),
            error: exclusion.or_else(|| health.error.clone()),
            is_unverified,
            // Without an overload to explain its resets, or without heartbeats, an edge is faulty.
            is_refusing: (health.is_refusing && (is_refused_by_origins || saturated)
                || health.is_healthy() && !health.has_usable_origin())
                && edge.is_live,
            is_cut_off: health.is_cut_off(),
            is_stable: health.is_stable(),
            is_unheard: edge.heartbeat_age_seconds > MAX_HEARTBEAT_AGE_SECONDS,
            is_quarantined: health.is_quarantined(),
            last_success_time: health.last_success_time,
        }
    }

    pub fn with_slowness(self, slow: bool) -> Self {
        Self { slow, ..self }
    }

    fn is_serving(&self) -> bool {
        self.healthy && self.has_usable_origin && !self.cuts_downloads
    }

    /// Returns `None` before the first probe has ended. Without `has_serving_edge`, an edge is in
    /// DNS only so that answers are not empty, and its state is its failure.
    fn get_state(&self, has_serving_edge: bool) -> Option<DnsState> {
        let in_dns = self.in_dns && has_serving_edge;
        Some(match self {
            _ if self.cuts_downloads => DnsState::CutsDownloads,
            _ if in_dns && self.is_unverified => DnsState::Unverified,
            _ if in_dns => DnsState::InDns,
            _ if self.draining => DnsState::Draining,
            _ if self.error.is_none() && self.last_success_time.is_none() => return None,
            _ if !self.healthy => DnsState::ProbeFailed,
            _ if !self.has_usable_origin => DnsState::NoUsableOrigin,
            _ => DnsState::Saturated,
        })
    }
}

/// An edge that is in DNS, with its addresses of one family.
struct ListedEdge {
    weight: u16,
    addresses: Vec<IpAddr>,
}

#[derive(Default)]
pub(crate) struct EdgeTable {
    pub candidates: Vec<Candidate>,
    /// By region, for IPv4 and IPv6.
    families: [BTreeMap<String, Vec<ListedEdge>>; 2],
}

impl EdgeTable {
    pub fn new(mut candidates: Vec<Candidate>) -> Self {
        candidates
            .sort_by(|left, right| (&left.name, left.address).cmp(&(&right.name, right.address)));
        for addresses in candidates.chunk_by_mut(|left, right| left.name == right.name) {
            for address in &mut *addresses {
                address.is_refusing &= !address.cuts_downloads;
            }
            if addresses.iter().any(|address| address.is_quarantined) {
                for address in addresses {
                    (address.healthy, address.is_refusing) = (false, false);
                }
            }
        }
        Self::exclude_isolated_edges(&mut candidates);
        let latest_success_time = (candidates.iter())
            .filter_map(|edge| edge.last_success_time)
            .max();
        // Overloaded origins refuse probes at random. The few edges whose probes pass are no
        // better than the others, and could not serve every client.
        let count_edges = |condition: fn(&Candidate) -> bool| {
            let edges = candidates.chunk_by(|left, right| left.name == right.name);
            edges
                .filter(|addresses| addresses.iter().any(condition))
                .count()
        };
        let serving_count = count_edges(Candidate::is_serving);
        let is_fleet_overloaded =
            latest_success_time.is_some() && count_edges(|edge| edge.is_refusing) > serving_count;
        // The first condition that any edge meets applies, so that the site always has an address.
        let conditions: [&dyn Fn(&Candidate) -> bool; 6] = [
            &|edge| {
                is_fleet_overloaded && (edge.is_serving() || edge.is_refusing) && !edge.draining
            },
            &|edge| edge.is_serving() && !edge.draining && !edge.saturated && !edge.slow,
            &|edge| edge.is_serving() && !edge.draining,
            &|edge| edge.is_serving(),
            &|edge| serving_count == 0 && edge.healthy,
            &|edge| {
                serving_count == 0
                    && (edge.last_success_time)
                        .is_some_and(|time| Some(time + FALLBACK_PERIOD) >= latest_success_time)
            },
        ];
        let families = [false, true].map(|is_ipv6| {
            // Clients fall back from IPv6 to IPv4, so an IPv6 address must be as good as any other.
            let compared = (candidates.iter()).filter(|edge| is_ipv6 || edge.address.is_ipv4());
            let condition =
                (conditions.into_iter()).find(|condition| compared.clone().any(condition));
            let mut family: Vec<_> = candidates
                .iter_mut()
                .filter(|edge| edge.address.is_ipv6() == is_ipv6)
                .collect();
            let mut regions = BTreeMap::<_, Vec<_>>::new();
            if let Some(condition) = condition {
                family.retain(|edge| condition(edge));
                family.iter_mut().for_each(|edge| edge.in_dns = true);
                for addresses in family.chunk_by(|left, right| left.name == right.name) {
                    let edges = regions.entry(addresses[0].region.clone()).or_default();
                    edges.push(ListedEdge {
                        weight: addresses[0].weight,
                        addresses: addresses.iter().map(|edge| edge.address).collect(),
                    });
                }
            }
            regions
        });
        Self {
            candidates,
            families,
        }
    }

    /// Leaves out the edges that have lost the origins while others have not. An outage of the whole site
    /// begins and ends at one edge after another, and must not leave the clients to the first few.
    fn exclude_isolated_edges(candidates: &mut [Candidate]) {
        // Origins that refuse an edge's heartbeats refuse its fills too, which a probe does not need.
        let serving = candidates.iter().filter(|edge| edge.is_serving());
        let unheard_count = serving.clone().filter(|edge| edge.is_unheard).count();
        let are_most_heard = 2 * unheard_count <= serving.clone().count();
        let has_stable_edge = serving.clone().any(|edge| edge.is_stable);
        for edge in candidates {
            edge.is_refusing &= !(edge.is_cut_off && has_stable_edge);
            if edge.is_unheard && are_most_heard && edge.is_serving() {
                edge.has_usable_origin = false;
                edge.error = Some("no origin receives its heartbeats".into());
            }
        }
    }

    /// Returns whether no edge has ever passed a probe.
    pub fn is_empty(&self) -> bool {
        self.families.iter().all(BTreeMap::is_empty)
    }

    /// Returns whether edges have IPv4 addresses, of which none can be named.
    pub fn is_ipv4_failing(&self) -> bool {
        self.families[0].is_empty() && self.candidates.iter().any(|edge| edge.address.is_ipv4())
    }

    fn iterate_edges(&self) -> impl Iterator<Item = &[Candidate]> {
        self.candidates
            .chunk_by(|left, right| left.name == right.name)
    }

    pub fn count_edges(&self) -> usize {
        self.iterate_edges().count()
    }

    /// Returns the state of each edge's best address.
    pub fn list_states(&self) -> Vec<(String, DnsState)> {
        let has_serving_edge = self.candidates.iter().any(Candidate::is_serving);
        let states = self.iterate_edges().filter_map(|addresses| {
            let state = addresses
                .iter()
                .filter_map(|address| address.get_state(has_serving_edge))
                .min()?;
            Some((addresses[0].name.clone(), state))
        });
        states.collect()
    }

    /// Draws a healthy address of the edge, and one of another edge that serves clients.
    pub fn select_test_addresses(
        &self,
        edge_name: &str,
    ) -> (Option<SocketAddr>, Option<SocketAddr>) {
        let select_address = |condition: &dyn Fn(&Candidate) -> bool| {
            let candidates = self.candidates.iter().filter(|edge| condition(edge));
            let edge = candidates.choose(&mut rand::rng())?;
            Some(SocketAddr::new(edge.address, edge.port))
        };
        (
            select_address(&|edge| edge.name == edge_name && edge.healthy),
            select_address(&|edge| edge.name != edge_name && edge.is_serving()),
        )
    }

    /// Draws edges from the nearest regions, and one address of each. Regions at equal distance are
    /// drawn from together.
    pub fn select_addresses(
        &self,
        is_ipv6: bool,
        compute_distance: impl Fn(&str) -> f64,
    ) -> Vec<IpAddr> {
        let regions = self.families[usize::from(is_ipv6)].iter();
        let mut regions: Vec<_> = regions
            .map(|(name, edges)| (compute_distance(name), edges))
            .collect();
        regions.sort_by(|left, right| left.0.total_cmp(&right.0));
        let mut answer = Vec::new();
        for group in regions.chunk_by(|left, right| left.0 == right.0) {
            let mut edges: Vec<_> = group.iter().flat_map(|(_, edges)| *edges).collect();
            let edge_count = edges.len();
            retain_by_weight(&mut edges);
            let count = if answer.is_empty() {
                MAX_ANSWER_SIZE
            } else {
                MIN_ANSWER_SIZE - answer.len()
            };
            for ListedEdge { addresses, .. } in edges.sample(&mut rand::rng(), count) {
                let address = addresses[rand::random_range(..addresses.len())];
                if !answer.contains(&address) {
                    answer.push(address);
                }
            }
            // A farther edge must not take the share that the weights have denied to a nearer one.
            if answer.len() >= MIN_ANSWER_SIZE || edges.len() < edge_count {
                break;
            }
        }
        answer
    }
}

/// Keeps a random subset, such that a uniform choice from it picks each edge in proportion to its
/// weight. The order of an answer cannot do that, because resolvers shuffle it. Equal weights keep
/// every edge.
///
/// A threshold that `n` edges reach is drawn with probability `n / total weight`. So each of an edge's
/// `weight` thresholds gives it `1 / total weight` of the clients.
fn retain_by_weight(edges: &mut Vec<&ListedEdge>) {
    if let Ok(edge) = edges.choose_weighted(&mut rand::rng(), |edge| u64::from(edge.weight)) {
        let threshold = rand::random_range(1..=edge.weight);
        edges.retain(|edge| edge.weight >= threshold);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Edges 0 and 1 are in region "0", which is nearest, 2 and 3 in "1", and 4 and 5 in "2".
    fn select_edges(modify_edge: impl Fn(u8, &mut Candidate)) -> Vec<u8> {
        let now = Instant::now();
        let candidates = (0..6).map(|index| {
            let mut edge = Candidate {
                name: index.to_string(),
                region: (index / 2).to_string(),
                address: [192, 0, 2, index].into(),
                port: 443,
                weight: 100,
                in_dns: false,
                healthy: true,
                has_usable_origin: true,
                saturated: false,
                slow: false,
                draining: false,
                cuts_downloads: false,
                error: None,
                is_unverified: false,
                is_refusing: false,
                is_cut_off: false,
                is_stable: true,
                is_unheard: false,
                is_quarantined: false,
                last_success_time: Some(now),
            };
            modify_edge(index, &mut edge);
            edge
        });
        let answer = EdgeTable::new(candidates.collect())
            .select_addresses(false, |region| region.parse().unwrap());
        (0..6)
            .filter(|&index| answer.contains(&[192, 0, 2, index].into()))
            .collect()
    }

    #[test]
    fn ipv4_answer_has_a_draining_edge_but_no_failed_one_while_ipv6_is_served() {
        let select_ipv4_edges = |is_healthy| {
            select_edges(|index, edge| match index {
                0 => (edge.healthy, edge.draining) = (is_healthy, true),
                _ => edge.address = [0x2001, 0xdb8, 0, 0, 0, 0, 0, u16::from(index)].into(),
            })
        };
        assert_eq!(select_ipv4_edges(true), [0]);
        assert!(select_ipv4_edges(false).is_empty());
    }

    #[test]
    fn clients_that_pick_any_address_of_an_answer_follow_the_weights() {
        const ANSWER_COUNT: u32 = 40_000;
        // A weight of 0 leaves the edge in a farther region.
        for weights in [[300, 100, 0, 0, 0, 0], [400, 400, 100, 100, 100, 25]] {
            let mut shares = [0.0; 6];
            for _ in 0..ANSWER_COUNT {
                let answer = select_edges(|index, edge| {
                    let weight = weights[usize::from(index)];
                    if weight > 0 {
                        (edge.region, edge.weight) = ("0".into(), weight);
                    }
                });
                for &index in &answer {
                    shares[usize::from(index)] += 1.0 / answer.len() as f64 / ANSWER_COUNT as f64;
                }
            }
            let total_weight = f64::from(weights.iter().sum::<u16>());
            for (share, weight) in shares.into_iter().zip(weights) {
                // This is over eight standard deviations.
                let error = share - f64::from(weight) / total_weight;
                assert!(error.abs() < 0.012, "{shares:?} for {weights:?}");
            }
        }
    }

    #[test]
    fn an_edge_with_many_addresses_counts_once() {
        let merge_edges = |index, edge: &mut Candidate| {
            edge.region = "0".into();
            edge.name = if index < 5 { "large" } else { "small" }.into();
        };
        assert!(matches!(select_edges(merge_edges)[..], [0..5, 5]));
        let answer = select_edges(|index, edge| {
            merge_edges(index, edge);
            edge.is_quarantined = index == 0;
        });
        assert_eq!(answer, [5]);
    }

    #[test]
    fn answer_spills_to_the_nearest_region_with_usable_edges() {
        assert_eq!(select_edges(|_, _| {}), [0, 1]);
        assert!(matches!(
            select_edges(|index, edge| edge.healthy = index != 0)[..],
            [1, 2 | 3]
        ));
        assert_eq!(
            select_edges(|index, edge| edge.saturated = index < 2),
            [2, 3]
        );
        assert_eq!(
            select_edges(|index, edge| edge.draining = index < 4),
            [4, 5]
        );
    }

    #[test]
    fn refusing_edges_are_left_out_only_while_they_are_no_majority() {
        for (refusing_count, expected_edges) in [(2, [2, 3]), (5, [0, 1])] {
            let answer = select_edges(|index, edge| {
                edge.is_refusing = index < refusing_count;
                edge.healthy = !edge.is_refusing;
            });
            assert_eq!(answer, expected_edges);
        }
    }

    #[test]
    fn cut_off_majority_is_left_out_once_another_edge_is_stable() {
        for (is_stable, expected_edges) in [(true, [4, 5]), (false, [0, 1])] {
            let answer = select_edges(|index, edge| {
                (edge.is_cut_off, edge.is_refusing) = (index < 4, index < 4);
                (edge.has_usable_origin, edge.is_stable) = (index >= 4, index >= 4 && is_stable);
            });
            assert_eq!(answer, expected_edges);
        }
    }

    #[test]
    fn unheard_edges_are_left_out_only_while_they_are_no_majority() {
        for (unheard_count, expected_edges) in [(2, [2, 3]), (4, [0, 1])] {
            let answer = select_edges(|index, edge| edge.is_unheard = index < unheard_count);
            assert_eq!(answer, expected_edges);
        }
    }

    #[test]
    fn edges_without_a_usable_origin_are_left_out_while_another_has_one() {
        assert_eq!(
            select_edges(|index, edge| edge.has_usable_origin = index >= 4),
            [4, 5]
        );
        assert_eq!(
            select_edges(|_, edge| edge.has_usable_origin = false),
            [0, 1]
        );
    }

    #[test]
    fn answer_is_not_empty_when_every_edge_is_saturated_or_failing() {
        assert_eq!(select_edges(|_, edge| edge.saturated = true), [0, 1]);
        let answer = select_edges(|index, edge| {
            edge.healthy = false;
            edge.last_success_time.take_if(|_| index < 2);
        });
        assert_eq!(answer, [2, 3]);
    }
}
