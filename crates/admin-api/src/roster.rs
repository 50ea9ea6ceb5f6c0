//! Requests that invite, drain, weight and list edges.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime},
};

use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use splitkey_catalog::state::{DEFAULT_EDGE_WEIGHT, EdgeRoster};
use splitkey_link::{
    Endpoint, Placement, Role,
    fleet::GetFleetStatus,
    join::SecretHash,
    rpc::{self, Route, Rpc},
};

use crate::{
    credentials::AssignPlacement, format::format_names, report::GetReport, status::SiteStatus,
};

pub const MAX_TOKEN_LIFETIME: Duration = Duration::from_hours(7 * 24);
const ENROLLED: &str = "enrolled";

/// Changes the edge with this name.
pub struct ChangeEdge;

impl Rpc for ChangeEdge {
    const ROUTE: Route = Route {
        path: "/admin/change-edge",
        ..AssignPlacement::ROUTE
    };
    type Request = (String, EdgeChange);
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub enum EdgeChange {
    SetDrained(bool),
    SetWeight(u16),
    Invite {
        secret_hash: SecretHash,
        placement: Placement,
        certificate_lifetime: Duration,
        token_lifetime: Duration,
    },
}

impl EdgeChange {
    /// Changes of one subject take effect in the order in which their commands began.
    pub fn format_subject(&self, edge: &str) -> String {
        let property = match self {
            Self::SetDrained(_) => "drain state",
            Self::SetWeight(_) => "weight",
            Self::Invite { .. } => "join token",
        };
        format!("the {property} of edge {edge}")
    }
}

/// Returns the edges that the catalog records and has not revoked, after a read barrier.
pub struct GetRoster;

impl Rpc for GetRoster {
    const ROUTE: Route = Route {
        path: "/admin/roster",
        ..GetReport::ROUTE
    };
    type Request = ();
    type Reply = Roster;
}

pub type Roster = BTreeMap<String, RosterEntry>;

#[derive(Clone, Serialize, Deserialize)]
pub struct RosterEntry {
    pub has_connected: bool,
    pub has_joined: bool,
    pub is_drained: bool,
    pub weight: u16,
    pub token: Option<TokenStatus>,
}

impl Default for RosterEntry {
    fn default() -> Self {
        Self {
            has_connected: false,
            has_joined: false,
            is_drained: false,
            weight: DEFAULT_EDGE_WEIGHT,
            token: None,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TokenStatus {
    pub placement: Placement,
    pub certificate_lifetime: Duration,
    pub expires_at: SystemTime,
}

pub struct GetEdgeWeights;

impl Rpc for GetEdgeWeights {
    const ROUTE: Route = Route {
        path: "/steering/weights",
        roles: &[Role::Steering],
        ..GetFleetStatus::ROUTE
    };
    type Request = ();
    type Reply = EdgeWeights;
}

#[derive(Default, Serialize, Deserialize)]
pub struct EdgeWeights {
    /// Higher at an origin that has applied more changes of edges, drains included. A change of a
    /// placement does not count, so an origin that hears from a leader adds 1.
    pub version: u64,
    /// Those that differ from the default.
    weights: BTreeMap<String, u16>,
}

impl EdgeWeights {
    pub fn new(roster: &EdgeRoster) -> Self {
        let weights = (roster.edges.iter())
            .filter(|(_, record)| record.weight != DEFAULT_EDGE_WEIGHT)
            .map(|(name, record)| (name.clone(), record.weight));
        Self {
            version: roster.version,
            weights: weights.collect(),
        }
    }

    pub fn get_weight(&self, edge: &str) -> u16 {
        (self.weights.get(edge).copied()).unwrap_or(DEFAULT_EDGE_WEIGHT)
    }
}

/// Returns `None` if none of `origins` has a quorum.
pub(crate) async fn fetch_roster(client: &rpc::Client, origins: &[Endpoint]) -> Option<Roster> {
    let mut replies = FuturesUnordered::from_iter(
        (origins.iter()).map(|origin| client.invoke(GetRoster, origin, &())),
    );
    while let Some(reply) = replies.next().await {
        if let Ok(roster) = reply {
            return Some(roster);
        }
    }
    None
}

/// An edge that has a credential or a token, but of which no origin has ever had a heartbeat.
#[derive(Serialize)]
pub struct UnconnectedEdge {
    pub name: String,
    #[serde(flatten)]
    pub placement: Option<Placement>,
    /// `enrolled` if it has a certificate, else `invited` or `token expired`.
    pub state: &'static str,
}

impl SiteStatus {
    pub fn get_roster_entry(&self, edge: &str) -> RosterEntry {
        let entry = self.roster.as_ref().and_then(|roster| roster.get(edge));
        entry.cloned().unwrap_or_default()
    }

    /// Includes the edges that have been down for longer than the origins keep their heartbeats.
    pub fn list_edge_names(&self) -> BTreeSet<&str> {
        let names = (self.edges.iter().map(|edge| &edge.name))
            .chain(self.never_connected_edges.iter().map(|edge| &edge.name))
            .chain(self.roster.iter().flat_map(Roster::keys));
        names.map(String::as_str).collect()
    }

    pub fn has_credential(&self, edge: &str) -> bool {
        match (self.never_connected_edges.iter()).find(|known| known.name == edge) {
            Some(known) => known.state == ENROLLED,
            None => self.list_edge_names().contains(edge),
        }
    }

    /// Returns the placement of the edge's last heartbeat, or else of its token or certificate.
    pub fn find_placement(&self, edge: &str) -> Option<Placement> {
        let heard = self.edges.iter().find(|heard| heard.name == edge);
        let unconnected = (self.never_connected_edges.iter()).find(|known| known.name == edge);
        (heard.map(|heard| Placement {
            region: heard.region.clone(),
            link_address: heard.link_address.clone(),
            public_addresses: heard.public_addresses.clone(),
        }))
        .or_else(|| unconnected?.placement.clone())
        .or_else(|| Some(self.get_roster_entry(edge).token?.placement))
    }

    /// Returns a label and a text for each kind of edge that `edges` does not explain.
    pub(crate) fn list_roster_notes(&self) -> impl Iterator<Item = (&'static str, String)> {
        let unconnected = (self.never_connected_edges.iter())
            .map(|edge| format!("{} ({})", edge.name, edge.state));
        let entries = self.roster.iter().flatten();
        let drained = (entries.filter(|(_, entry)| entry.is_drained)).map(|(name, _)| name.clone());
        let notes = [
            ("Never connected", Vec::from_iter(unconnected)),
            ("Drained", Vec::from_iter(drained)),
        ];
        (notes.into_iter().filter(|(_, names)| !names.is_empty()))
            .map(|(label, names)| (label, format_names(names.iter().map(String::as_str))))
    }

    /// Sets `never_connected_edges`. `enrolled_edges` are those whose certificates were issued
    /// without an origin.
    pub fn update_unconnected_edges(
        &mut self,
        enrolled_edges: BTreeMap<String, Option<Placement>>,
    ) {
        let Some(roster) = &self.roster else {
            return;
        };
        let invited = roster.iter().filter_map(|(name, entry)| {
            let token = entry.token.as_ref()?;
            let state = match entry.has_joined || enrolled_edges.contains_key(name) {
                true => ENROLLED,
                false if token.expires_at <= self.time => "token expired",
                false => "invited",
            };
            Some((name, Some(&token.placement), state))
        });
        let enrolled =
            (enrolled_edges.iter()).map(|(name, placement)| (name, placement.as_ref(), ENROLLED));
        let mut edges =
            BTreeMap::from_iter(enrolled.chain(invited).map(|(name, placement, state)| {
                let edge = UnconnectedEdge {
                    name: name.clone(),
                    placement: placement.cloned(),
                    state,
                };
                (name, edge)
            }));
        edges.retain(|name, _| !roster.get(*name).is_some_and(|entry| entry.has_connected));
        for name in (self.edges.iter().map(|edge| &edge.name)).chain(&self.revoked_edges) {
            edges.remove(name);
        }
        self.never_connected_edges = edges.into_values().collect();
    }
}
