//! Choice of the nodes to ask for a segment, by rendezvous hashing. Does no I/O.
//!
//! An edge asks only peers whose score for the segment is higher than its own. Scores do not
//! depend on anyone's view of the membership, so requests cannot form a loop.

use std::sync::Arc;

use splitkey_link::{Endpoint, Role, fleet::Member};
use splitkey_store::RendezvousSeed;

use super::Topology;

/// Peers that one fill asks before it turns to the origins.
const MAX_PEER_COUNT: usize = 8;
/// The global owner and the peer that replaces it.
const GLOBAL_CANDIDATE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Distance {
    Region,
    Remote,
    Origin,
}

#[derive(Debug)]
pub(super) struct Node {
    pub endpoint: Endpoint,
    pub distance: Distance,
    seed: RendezvousSeed,
}

impl Node {
    pub fn role(&self) -> Role {
        match self.distance {
            Distance::Origin => Role::Origin,
            _ => Role::Edge,
        }
    }
}

/// The other nodes, as one edge sees them.
pub(super) struct View {
    topology: Topology,
    own_seed: RendezvousSeed,
    regional_peers: Vec<Arc<Node>>,
    all_peers: Vec<Arc<Node>>,
    origins: Vec<Arc<Node>>,
}

impl View {
    pub fn new(
        topology: Topology,
        name: &str,
        region: &str,
        members: &[Member],
        origins: &[Endpoint],
    ) -> Self {
        let create_node = |endpoint: &Endpoint, distance| {
            Arc::new(Node {
                endpoint: endpoint.clone(),
                distance,
                seed: RendezvousSeed::from_name(&endpoint.name),
            })
        };
        let mut view = Self {
            topology,
            own_seed: RendezvousSeed::from_name(name),
            regional_peers: Vec::new(),
            all_peers: Vec::new(),
            origins: origins
                .iter()
                .map(|endpoint| create_node(endpoint, Distance::Origin))
                .collect(),
        };
        for member in members.iter().filter(|member| member.endpoint.name != name) {
            if member.region == region {
                let node = create_node(&member.endpoint, Distance::Region);
                view.regional_peers.push(node.clone());
                view.all_peers.push(node);
            } else if topology == Topology::Rendezvous {
                view.all_peers
                    .push(create_node(&member.endpoint, Distance::Remote));
            }
        }
        view
    }

    pub fn is_regional_owner(&self, segment_id: u64) -> bool {
        self.find_best_peer(&self.regional_peers, segment_id, |_| true)
            .is_none()
    }

    /// Returns the node to ask after `asked`: the regional owner, the global candidates, and then
    /// each origin. Avoided peers own nothing, and avoided origins come last.
    pub fn choose_node(
        &self,
        segment_id: u64,
        asked: &[Arc<Node>],
        is_avoided: impl Fn(&Node) -> bool,
    ) -> Option<&Arc<Node>> {
        let is_new = |node: &Arc<Node>| !asked.iter().any(|other| Arc::ptr_eq(node, other));
        if asked.len() < MAX_PEER_COUNT {
            let regional_owner =
                self.find_best_peer(&self.regional_peers, segment_id, |node| !is_avoided(node));
            if regional_owner.is_some_and(is_new) {
                return regional_owner;
            }
            let best_new = self.find_best_peer(&self.all_peers, segment_id, |node| {
                is_new(node) && !is_avoided(node)
            });
            if let Some(candidate) = best_new {
                let outranks_candidate = |node: &&Arc<Node>| {
                    node.role() == Role::Edge
                        && !is_avoided(node)
                        && self.score_peer(node.seed, segment_id)
                            > self.score_peer(candidate.seed, segment_id)
                };
                if asked.iter().filter(outranks_candidate).count() < GLOBAL_CANDIDATE_COUNT {
                    return Some(candidate);
                }
            }
        }
        let origins = self.origins.iter().filter(|node| is_new(node));
        origins.max_by_key(|node| (!is_avoided(node), node.seed.compute_score(segment_id)))
    }

    /// Returns the eligible peer with the highest score, if it is higher than this edge's.
    fn find_best_peer<'a>(
        &self,
        peers: &'a [Arc<Node>],
        segment_id: u64,
        is_eligible: impl Fn(&Arc<Node>) -> bool,
    ) -> Option<&'a Arc<Node>> {
        let (mut best_peer, mut best_score) = (None, self.score_peer(self.own_seed, segment_id));
        for peer in peers {
            let score = self.score_peer(peer.seed, segment_id);
            if score > best_score && is_eligible(peer) {
                (best_peer, best_score) = (Some(peer), score);
            }
        }
        best_peer
    }

    fn score_peer(&self, seed: RendezvousSeed, segment_id: u64) -> u64 {
        seed.compute_score(match self.topology {
            Topology::Rendezvous => segment_id,
            Topology::RegionalParent => 0,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use rand::prelude::*;

    use super::*;

    /// Gives each of `edge_count` edges in `region_count` regions the members that `is_known` accepts.
    fn create_views(
        edge_count: usize,
        region_count: usize,
        mut is_known: impl FnMut() -> bool,
    ) -> HashMap<String, View> {
        let create_endpoint = |name| Endpoint {
            name,
            address: String::new(),
        };
        let members: Vec<_> = (0..edge_count)
            .map(|index| Member {
                endpoint: create_endpoint(format!("edge-{index}")),
                region: format!("region-{}", index % region_count),
            })
            .collect();
        let origins = [create_endpoint("origin".into())];
        let create_view = |Member { endpoint, region }: &Member| {
            let known: Vec<_> = members.iter().filter(|_| is_known()).cloned().collect();
            (
                endpoint.name.clone(),
                View::new(
                    Topology::Rendezvous,
                    &endpoint.name,
                    region,
                    &known,
                    &origins,
                ),
            )
        };
        members.iter().map(create_view).collect()
    }

    /// Follows first choices from `name` and returns each edge with the distance of its next hop.
    fn trace_route<'a>(
        views: &'a HashMap<String, View>,
        mut name: &'a str,
        segment_id: u64,
    ) -> Vec<(&'a str, Distance)> {
        let mut hops = Vec::new();
        while let Some(view) = views.get(name) {
            let node = view.choose_node(segment_id, &[], |_| false).unwrap();
            hops.push((name, node.distance));
            name = &node.endpoint.name;
        }
        hops
    }

    #[test]
    fn segment_leaves_the_origin_once_and_enters_each_region_once() {
        let views = create_views(300, 30, || true);
        for segment_id in StdRng::seed_from_u64(1).random_iter().take(20) {
            let routes: Vec<_> = views
                .keys()
                .map(|name| trace_route(&views, name, segment_id))
                .collect();
            assert!(routes.iter().all(|route| route.len() <= 3));
            let hops: HashSet<_> = routes.into_iter().flatten().collect();
            let count_hops = |distance| hops.iter().filter(|hop| hop.1 == distance).count();
            assert_eq!(
                (count_hops(Distance::Origin), count_hops(Distance::Remote)),
                (1, 29)
            );
            assert_eq!(
                views
                    .values()
                    .filter(|view| view.is_regional_owner(segment_id))
                    .count(),
                30
            );
        }
    }

    #[test]
    fn new_edge_takes_its_share_of_segments_and_no_others_move() {
        let [before, after] = [39, 40].map(|edge_count| create_views(edge_count, 4, || true));
        let mut moved_count = 0;
        for segment_id in StdRng::seed_from_u64(2).random_iter().take(40_000) {
            let [old, new] = [&before, &after]
                .map(|views| trace_route(views, "edge-0", segment_id).pop().unwrap().0);
            assert!(new == old || new == "edge-39");
            moved_count += usize::from(new != old);
        }
        assert!((900..1100).contains(&moved_count), "{moved_count}");
    }

    #[test]
    fn requests_and_hedges_form_no_loop_under_differing_views() {
        let mut random = StdRng::seed_from_u64(3);
        for _ in 0..100 {
            let views = create_views(20, 3, || random.random_bool(0.6));
            let segment_id = random.random();
            let mut waits_for = HashMap::new();
            for (name, view) in &views {
                let mut asked = Vec::new();
                let is_avoided = |node: &Node| {
                    node.endpoint.name.len() == name.len() && node.endpoint.name < *name
                };
                while let Some(node) = view.choose_node(segment_id, &asked, is_avoided) {
                    asked.push(node.clone());
                }
                assert_eq!(asked.last().unwrap().distance, Distance::Origin);
                waits_for.insert(name, asked);
            }
            // A graph is acyclic if removing its sinks repeatedly empties it.
            while !waits_for.is_empty() {
                let remaining: HashSet<_> = waits_for.keys().copied().collect();
                waits_for.retain(|_, asked| {
                    asked
                        .iter()
                        .any(|node| remaining.contains(&node.endpoint.name))
                });
                assert!(
                    waits_for.len() < remaining.len(),
                    "loop among {remaining:?}"
                );
            }
        }
    }
}
