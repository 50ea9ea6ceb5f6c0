//! Choice of the nodes to ask for a segment, by rendezvous hashing. Does no I/O.
//!
//! A miss goes to the segment's regional owner, then to its owner among the *gateways*, which are
//! the edges next to the nearest origins, and then to one of those origins. That may name a *holder*, which
//! answers only from its cache.
//!
//! Views differ, but requests cannot form a loop. Every request goes to a higher score than the
//! sender's, except the first *gateway request* (`Purpose::Gateway`), which causes only
//! gateway requests.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use splitkey_link::{
    Endpoint, Role, fill::distance::DISTANCE_MARGIN, fleet::Member, frame::MAX_ORIGIN_PAYLOAD,
};
use splitkey_store::{RendezvousSeed, Segment};

use super::{
    Topology,
    connections::BulkConnections,
    locality::{Locality, OriginSite},
};

/// Peers that one fill asks before it turns to the origins.
const MAX_PEER_COUNT: usize = 8;
/// The owner among the gateways, and the one that replaces it.
const GATEWAY_CANDIDATE_COUNT: usize = 2;
/// All edges own the rest of an image. Sending every region its copy would saturate the gateways, and
/// delay packages by seconds (journal/fill-scheduler.md).
const MAX_GATEWAY_OFFSET: u64 = 256 << 20;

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
    pub connections: BulkConnections,
    pub seed: RendezvousSeed,
}

impl Node {
    /// Two edges that shared a budget between steps could each spend it waiting for the other.
    pub fn get_hop_id(&self, step: Step) -> u64 {
        self.seed.compute_score(step as u64)
    }

    pub fn role(&self) -> Role {
        match self.distance {
            Distance::Origin => Role::Origin,
            _ => Role::Edge,
        }
    }
}

/// The edges among which one owner of a segment asks the origins. It indexes `View::gateway_sets`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum OwnerSet {
    NearestGateways,
    AllGateways,
    AllEdges,
}

impl OwnerSet {
    pub fn choose_owners(segment: Segment) -> Self {
        match segment.range().end {
            ..=MAX_GATEWAY_OFFSET => Self::NearestGateways,
            _ => Self::AllEdges,
        }
    }

    /// Returns the edges of other regions that are asked for `segment` if an origin names them as its holder.
    pub fn choose_holders(segment: Segment) -> Self {
        match Self::choose_owners(segment) {
            Self::NearestGateways if segment.blob.size > MAX_ORIGIN_PAYLOAD as u64 => {
                Self::AllGateways
            }
            owners => owners,
        }
    }
}

/// What a fill fetches, and for whom.
#[derive(Clone, Copy, Debug)]
pub(super) struct Target {
    pub segment_id: u64,
    pub owners: OwnerSet,
    /// A peer has asked this edge for the segment with a gateway request.
    pub is_for_gateway: bool,
}

/// The capacity in which a node is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// The node has received the segment with its tags, and answers only from its cache.
    Holder,
    RegionalOwner,
    /// The request has `Purpose::Gateway`.
    Gateway,
    Origin,
}

/// The peers among which one owner of each segment asks the origins.
#[derive(Clone, Default)]
struct GatewaySet {
    peers: Vec<Arc<Node>>,
    includes_self: bool,
}

/// The other nodes, as one edge sees them.
pub(super) struct View {
    topology: Topology,
    own_seed: RendezvousSeed,
    regional_peers: Vec<Arc<Node>>,
    /// The gateways of the nearest origins, those of all origins, and every peer. A set that is
    /// unknown, or of which every member is avoided, gives way to the next.
    gateway_sets: [GatewaySet; 3],
    /// Each with its distance beyond the nearest one's, in units of [`DISTANCE_MARGIN`].
    origins: Vec<(Arc<Node>, u32)>,
}

impl View {
    pub fn new(
        topology: Topology,
        name: &str,
        region: &str,
        members: &[Member],
        origins: &[Endpoint],
        locality: &Locality,
    ) -> Self {
        let create_node = |endpoint: &Endpoint, distance, connections| {
            Arc::new(Node {
                endpoint: endpoint.clone(),
                distance,
                connections,
                seed: RendezvousSeed::from_name(&endpoint.name),
            })
        };
        let list_sites = || {
            origins
                .iter()
                .filter_map(|origin| locality.get(&origin.name))
        };
        let min_round_trip = list_sites()
            .map(|site| site.round_trip)
            .min()
            .unwrap_or_default();
        let get_rank = |site: &OriginSite| {
            (site.round_trip - min_round_trip).div_duration_f32(DISTANCE_MARGIN) as u32
        };
        let nearest_count = list_sites().filter(|site| get_rank(site) == 0).count();
        // A download's segments are spread over all pairs of an edge of this region and a source.
        let regional_count = (members.iter())
            .filter(|member| topology == Topology::Rendezvous && member.region == region)
            .count()
            .max(1);
        let origins = origins.iter().map(|endpoint| {
            let site = locality.get(&endpoint.name);
            let round_trip = site.map_or(Duration::ZERO, |site| site.round_trip);
            let connections = BulkConnections::new(round_trip, nearest_count * regional_count);
            (
                create_node(endpoint, Distance::Origin, connections),
                site.map_or(0, get_rank),
            )
        });

        let mut gateway_sites = HashMap::<&str, &OriginSite>::new();
        let mut nearest_names = HashSet::new();
        for site in list_sites().filter(|_| topology == Topology::Rendezvous) {
            let names = site.gateway_names.iter().map(String::as_str);
            gateway_sites.extend(names.clone().map(|name| (name, site)));
            nearest_names.extend(names.filter(|_| get_rank(site) == 0));
        }
        let get_memberships = |name: &str| {
            [
                nearest_names.contains(name),
                gateway_sites.contains_key(name),
                true,
            ]
        };
        let mut gateway_sets = get_memberships(name).map(|includes_self| GatewaySet {
            peers: Vec::new(),
            includes_self,
        });
        let mut regional_peers = Vec::new();
        for Member {
            endpoint,
            region: peer_region,
        } in members
        {
            let distance = match topology {
                _ if endpoint.name == name => continue,
                _ if peer_region == region => Distance::Region,
                Topology::Rendezvous => Distance::Remote,
                Topology::RegionalParent => continue,
            };
            // A gateway is about as far away as its origin.
            let site = gateway_sites
                .get(&*endpoint.name)
                .filter(|_| distance == Distance::Remote);
            let connections = site.map_or_else(BulkConnections::default, |site| {
                BulkConnections::new(site.round_trip, site.gateway_names.len() * regional_count)
            });
            let node = create_node(endpoint, distance, connections);
            for (set, is_member) in gateway_sets.iter_mut().zip(get_memberships(&endpoint.name)) {
                set.peers.extend(is_member.then(|| node.clone()));
            }
            regional_peers.extend((distance == Distance::Region).then_some(node));
        }
        Self {
            topology,
            own_seed: RendezvousSeed::from_name(name),
            regional_peers,
            gateway_sets,
            origins: origins.collect(),
        }
    }

    pub fn is_regional_owner(&self, segment_id: u64) -> bool {
        !(self.regional_peers.iter()).any(|peer| self.outranks_self(peer, segment_id))
    }

    /// Returns the peer `seed`, if it is in this region or in `set`. A new connection to another distant
    /// peer would take seconds.
    pub fn find_holder(&self, seed: RendezvousSeed, set: OwnerSet) -> Option<&Arc<Node>> {
        let set = if self.count_gateways() == 0 {
            OwnerSet::AllEdges
        } else {
            set
        };
        let peers = &self.gateway_sets[set as usize].peers;
        (self.regional_peers.iter().chain(peers)).find(|peer| peer.seed == seed)
    }

    /// Returns the gateway to which this edge offers a segment that it has received with its tags. An
    /// edge next to an origin offers nothing, because other regions can fill from it.
    pub fn find_offer_recipient(&self, target: Target) -> Option<&Arc<Node>> {
        let gateways = &self.gateway_sets[target.owners as usize].peers;
        let [owner, _] = self.find_best_peers(gateways, target.segment_id, 0, |_| false);
        owner.filter(|_| !self.gateway_sets[0].includes_self)
    }

    pub fn count_edges(&self) -> usize {
        self.gateway_sets[2].peers.len() + 1
    }

    pub fn count_gateways(&self) -> usize {
        self.gateway_sets[1].peers.len() + usize::from(self.gateway_sets[1].includes_self)
    }

    /// Lists the nearest gateways. A gateway also asks the other gateways and the nearest origins.
    pub fn list_regular_sources(&self) -> impl Iterator<Item = &Arc<Node>> {
        let [nearest, all, _] = &self.gateway_sets;
        let gateways = if all.includes_self || nearest.peers.is_empty() {
            all
        } else {
            nearest
        };
        let asks_origins = gateways.includes_self || gateways.peers.is_empty();
        let origins = self
            .origins
            .iter()
            .filter(move |(_, rank)| asks_origins && *rank == 0);
        gateways.peers.iter().chain(origins.map(|(node, _)| node))
    }

    /// Returns the node to ask after `asked`: the regional owner, two gateways, and then each origin
    /// by distance. Avoided peers own nothing, and avoided origins come last.
    pub fn choose_node(
        &self,
        target: Target,
        asked: &[Arc<Node>],
        is_avoided: impl Fn(&Node) -> bool,
    ) -> Option<(&Arc<Node>, Step)> {
        let is_new = |node: &Arc<Node>| !asked.iter().any(|other| Arc::ptr_eq(node, other));
        let peer =
            (asked.len() < MAX_PEER_COUNT).then(|| self.choose_peer(target, is_new, &is_avoided));
        peer.flatten().or_else(|| {
            let origins = self.origins.iter().filter(|(node, _)| is_new(node));
            let (node, _) = origins.min_by_key(|(node, rank)| {
                (
                    is_avoided(node),
                    *rank,
                    !node.seed.compute_score(target.segment_id),
                )
            })?;
            Some((node, Step::Origin))
        })
    }

    /// Whether a fill for `target` may wait for `node`, which was asked as `step`.
    pub fn may_wait_for(&self, target: Target, node: &Node, step: Step) -> bool {
        match step {
            Step::RegionalOwner => !target.is_for_gateway,
            Step::Gateway => !target.is_for_gateway || self.outranks_self(node, target.segment_id),
            Step::Holder | Step::Origin => true,
        }
    }

    fn choose_peer(
        &self,
        target: Target,
        is_new: impl Fn(&Arc<Node>) -> bool,
        is_avoided: impl Fn(&Node) -> bool,
    ) -> Option<(&Arc<Node>, Step)> {
        let segment_id = target.segment_id;
        let mut sets = self.gateway_sets[target.owners as usize..].iter();
        let set =
            sets.find(|set| set.includes_self || !set.peers.iter().all(|peer| is_avoided(peer)))?;
        let is_gateway = set.includes_self || target.is_for_gateway;
        let own_score = self.score_peer(self.own_seed, segment_id);
        let rank_peers =
            |peers, min_score| self.find_best_peers(peers, segment_id, min_score, &is_avoided);
        let gateways = rank_peers(&set.peers, if is_gateway { own_score } else { 0 });
        // The owner among the gateways must not ask a regional owner that would ask it in turn.
        gateways[0]?;
        let [regional_owner, _] = rank_peers(&self.regional_peers, own_score);
        match regional_owner.filter(|node| !target.is_for_gateway && is_new(node)) {
            Some(node) => Some((node, Step::RegionalOwner)),
            None => Some((
                gateways.into_iter().flatten().find(|node| is_new(node))?,
                Step::Gateway,
            )),
        }
    }

    /// Returns those of `peers` with the highest scores above `min_score`, in descending order.
    fn find_best_peers<'a>(
        &self,
        peers: &'a [Arc<Node>],
        segment_id: u64,
        min_score: u64,
        is_avoided: impl Fn(&Node) -> bool,
    ) -> [Option<&'a Arc<Node>>; GATEWAY_CANDIDATE_COUNT] {
        let mut best = [(min_score, None); GATEWAY_CANDIDATE_COUNT];
        for peer in peers {
            let score = self.score_peer(peer.seed, segment_id);
            let index = best.partition_point(|(best_score, _)| *best_score >= score);
            if index < best.len() && !is_avoided(peer) {
                best[index..].rotate_right(1);
                best[index] = (score, Some(peer));
            }
        }
        best.map(|(_, peer)| peer)
    }

    fn outranks_self(&self, node: &Node, segment_id: u64) -> bool {
        self.score_peer(node.seed, segment_id) > self.score_peer(self.own_seed, segment_id)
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
    use rand::prelude::*;

    use super::{OwnerSet::*, *};

    type Views = HashMap<String, View>;

    /// Creates the view of each of `edge_count` edges in `region_count` regions. Origin `N` of
    /// `site_count` is in region `N`, and regions lie 50 ms apart on a line. An edge knows the members
    /// and gateways that `is_known` accepts.
    fn create_views(
        edge_count: usize,
        region_count: usize,
        site_count: usize,
        mut is_known: impl FnMut() -> bool,
    ) -> Views {
        let create_endpoint = |name| Endpoint {
            name,
            address: String::new(),
        };
        let members: Vec<_> = (0..edge_count)
            .map(|index| Member {
                endpoint: create_endpoint(format!("edge-{index}")),
                region: (index % region_count).to_string(),
            })
            .collect();
        let origins: Vec<_> = (0..site_count.max(1))
            .map(|site| create_endpoint(format!("origin-{site}")))
            .collect();
        let create_view = |Member { endpoint, region }: &Member| {
            let known: Vec<_> = members.iter().filter(|_| is_known()).cloned().collect();
            let locality = (0..site_count).map(|site| {
                let gateways = members
                    .iter()
                    .filter(|member| member.region == site.to_string() && is_known());
                let origin_site = OriginSite {
                    round_trip: Duration::from_millis(50)
                        * site.abs_diff(region.parse().unwrap()) as u32,
                    gateway_names: gateways
                        .map(|member| member.endpoint.name.clone())
                        .collect(),
                };
                (origins[site].name.clone(), origin_site)
            });
            let view = View::new(
                Topology::Rendezvous,
                &endpoint.name,
                region,
                &known,
                &origins,
                &locality.collect(),
            );
            (endpoint.name.clone(), view)
        };
        members.iter().map(create_view).collect()
    }

    fn create_target(segment_id: u64) -> Target {
        Target {
            segment_id,
            owners: AllGateways,
            is_for_gateway: false,
        }
    }

    /// Follows first choices from `name` and returns each edge with the node that it asks.
    fn trace_route<'a>(
        views: &'a Views,
        mut name: &'a str,
        mut target: Target,
    ) -> Vec<(&'a str, &'a Node)> {
        let mut hops = Vec::new();
        while let Some(view) = views.get(name) {
            let (node, step) = view.choose_node(target, &[], |_| false).unwrap();
            hops.push((name, &**node));
            (name, target.is_for_gateway) = (&node.endpoint.name, step == Step::Gateway);
        }
        hops
    }

    #[test]
    fn segment_enters_each_region_once_and_leaves_the_origins_once_or_once_per_site() {
        for (site_count, owners, expected_copy_count) in [
            (0, NearestGateways, 1),
            (1, NearestGateways, 1),
            (4, AllGateways, 1),
            (4, NearestGateways, 4),
            (4, AllEdges, 1),
        ] {
            let views = create_views(300, 30, site_count, || true);
            for segment_id in StdRng::seed_from_u64(1).random_iter().take(20) {
                let target = Target {
                    owners,
                    ..create_target(segment_id)
                };
                let routes: Vec<_> = views
                    .keys()
                    .map(|name| trace_route(&views, name, target))
                    .collect();
                assert!(routes.iter().all(|route| route.len() <= 3));
                let hops: HashMap<_, _> = routes.into_iter().flatten().collect();
                let list_hops =
                    |distance| hops.iter().filter(move |hop| hop.1.distance == distance);
                assert_eq!(list_hops(Distance::Origin).count(), expected_copy_count);
                assert_eq!(
                    list_hops(Distance::Remote).count(),
                    30 - expected_copy_count
                );
                for (name, origin) in
                    list_hops(Distance::Origin).filter(|_| site_count > 0 && owners != AllEdges)
                {
                    let region = name["edge-".len()..].parse::<usize>().unwrap() % 30;
                    assert_eq!(origin.endpoint.name, format!("origin-{region}"));
                }
                let owners = views
                    .values()
                    .filter(|view| view.is_regional_owner(segment_id));
                assert_eq!(owners.count(), 30);
            }
        }
    }

    #[test]
    fn new_edge_takes_its_share_of_segments_and_no_others_move() {
        let [before, after] = [39, 40].map(|edge_count| create_views(edge_count, 4, 0, || true));
        let mut moved_count = 0;
        for target in StdRng::seed_from_u64(2)
            .random_iter()
            .take(40_000)
            .map(create_target)
        {
            let [old, new] = [&before, &after]
                .map(|views| trace_route(views, "edge-0", target).pop().unwrap().0);
            assert!(new == old || new == "edge-39");
            moved_count += usize::from(new != old);
        }
        assert!((900..1100).contains(&moved_count), "{moved_count}");
    }

    #[test]
    fn other_edges_replace_gateways_that_are_all_avoided() {
        let views = create_views(40, 4, 1, || true);
        let is_gateway = |node: &Node| node.connections.is_distant();
        for target in StdRng::seed_from_u64(4)
            .random_iter()
            .take(20)
            .map(create_target)
        {
            let others = (0..40)
                .filter(|index| index % 4 > 0)
                .map(|index| &views[&format!("edge-{index}")]);
            let steps = others.map(|view| {
                view.choose_node(target, &[], |node| {
                    node.role() == Role::Edge && is_gateway(node)
                })
                .unwrap()
                .1
            });
            assert_eq!(steps.filter(|step| *step == Step::Origin).count(), 1);
        }
    }

    #[test]
    fn requests_and_hedges_form_no_loop_under_differing_views() {
        let mut random = StdRng::seed_from_u64(3);
        for round in 0..300 {
            let views = create_views(20, 3, round % 3, || random.random_bool(0.6));
            let target = Target {
                owners: [NearestGateways, AllGateways, AllEdges][random.random_range(0..3)],
                ..create_target(random.random())
            };
            let mut waits_for = HashMap::new();
            for (name, view) in &views {
                let is_avoided = |node: &Node| {
                    node.endpoint.name.len() == name.len() && node.endpoint.name < *name
                };
                // A fill asks some nodes, and goes on after a gateway request has joined it.
                let (mut asked, mut requests) = (Vec::new(), Vec::new());
                for is_for_gateway in [false, true] {
                    let target = Target {
                        is_for_gateway,
                        ..target
                    };
                    while let Some((node, step)) = view.choose_node(target, &asked, is_avoided) {
                        asked.push(node.clone());
                        requests.push((node, step));
                    }
                    let awaited = requests
                        .iter()
                        .filter(|(node, step)| view.may_wait_for(target, node, *step));
                    let awaited =
                        awaited.map(|(node, step)| (&node.endpoint.name, *step == Step::Gateway));
                    waits_for.insert((name, is_for_gateway), awaited.collect::<Vec<_>>());
                }
                assert!(asked.iter().any(|node| node.distance == Distance::Origin));
            }
            // A graph is acyclic if removing its sinks repeatedly empties it.
            while !waits_for.is_empty() {
                let remaining: HashSet<_> = waits_for.keys().copied().collect();
                waits_for.retain(|_, awaited| awaited.iter().any(|fill| remaining.contains(fill)));
                assert!(
                    waits_for.len() < remaining.len(),
                    "loop among {remaining:?}"
                );
            }
        }
    }
}
