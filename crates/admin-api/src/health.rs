//! What an origin reports about its ability to serve.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};
use splitkey_catalog::{CatalogState, state::sanitize_description};
use splitkey_link::{
    Role,
    rpc::{Limits, Route, Rpc},
};
use splitkey_store::BlobRef;

pub struct GetHealth;

impl Rpc for GetHealth {
    const ROUTE: Route = Route {
        path: "/admin/health",
        roles: &[Role::Origin, Role::Admin, Role::Publisher],
        limits: Limits::TRUSTED,
    };
    type Request = ();
    type Reply = HealthReport;
}

/// Tells whether the last minute's refusals continue.
pub struct GetLatestRequests;

impl GetLatestRequests {
    pub const PERIOD: Duration = Duration::from_secs(10);
}

impl Rpc for GetLatestRequests {
    const ROUTE: Route = Route {
        path: "/admin/latest-requests",
        ..GetHealth::ROUTE
    };
    type Request = ();
    /// The counts of the last [`Self::PERIOD`].
    type Reply = RequestSample;
}

/// Returns why the origin's blob store is unusable, if it is.
pub struct GetDiskFault;

impl Rpc for GetDiskFault {
    const ROUTE: Route = Route {
        path: "/admin/disk-fault",
        ..GetHealth::ROUTE
    };
    type Request = ();
    type Reply = Option<String>;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestSample {
    pub counts: RequestCounts,
    pub edges: BTreeMap<String, EdgeRefusals>,
}

/// The catalog's values are those last applied, so they need no quorum.
#[derive(Default, Serialize, Deserialize)]
pub struct HealthReport {
    pub latest_generation: Option<GenerationStatus>,
    pub held_prefixes: Vec<String>,
    /// The origins' names by region.
    pub read_groups: BTreeMap<String, Vec<String>>,
    pub has_read_group_lease: bool,
    /// The committed part of the tag capacity.
    pub demand_ratio: f64,
    /// Set while edges avoid this origin because it lacks content.
    pub catch_up: Option<CatchUpProgress>,
    pub unrepaired: UnrepairedBlobs,
    pub recent_requests: RequestCounts,
    /// The last minute's counts of the edges that have any.
    pub edge_refusals: BTreeMap<String, EdgeRefusals>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GenerationStatus {
    pub generation: u64,
    #[serde(with = "humantime_serde")]
    pub published_at: SystemTime,
    /// `None` for a generation of catalog format 1.
    pub author: Option<String>,
    /// The subcommand that made it.
    pub kind: String,
    pub description: String,
}

/// Returns the subcommand that has made a generation with `description`.
pub(crate) fn get_command_kind(description: &str) -> &str {
    match description.split(' ').next().unwrap_or_default() {
        "take" | "lift" | "takedown" => "takedown",
        "hold" | "release" => "hold",
        verb @ ("remove" | "rollback" | "restore") => verb,
        _ => "publish",
    }
}

impl GenerationStatus {
    /// Returns `None` before the first publish.
    pub fn from_state(state: &CatalogState) -> Option<Self> {
        let summary = (state.iter_generations().last()).filter(|last| last.generation > 0)?;
        let description = sanitize_description(&summary.description);
        let provenance = state.get_provenance(summary.generation);
        Some(Self {
            generation: summary.generation,
            published_at: SystemTime::UNIX_EPOCH + Duration::from_secs(summary.published_at),
            author: provenance.map(|provenance| provenance.author.clone()),
            kind: get_command_kind(&description).into(),
            description,
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatchUpProgress {
    pub missing_blobs: u64,
    pub missing_bytes: u64,
    /// Since the catch-up or the process began.
    pub copied_bytes: u64,
    /// At the mean rate so far. `None` until something has been copied.
    pub remaining_seconds: Option<u64>,
}

/// The retained blobs that an origin has failed to fetch from the others.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UnrepairedBlobs {
    pub count: usize,
    /// The first [`Self::MAX_LISTED_COUNT`], with at most that many current paths in all.
    pub paths: BTreeMap<BlobRef, Vec<String>>,
}

impl UnrepairedBlobs {
    pub const MAX_LISTED_COUNT: usize = 1000;

    /// Also true of every blob after the end of a truncated list.
    pub(crate) fn may_contain(&self, blob: &BlobRef) -> bool {
        self.paths.contains_key(blob)
            || (self.count > self.paths.len() && self.paths.range(blob..).next().is_none())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestCounts {
    /// Without the probes of DNS servers, like `refused_requests`.
    pub requests: u64,
    /// The requests that got 503.
    pub refused_requests: u64,
    /// Includes probes, and connections that the edge may then have taken to another origin.
    pub refusals_by_reason: BTreeMap<String, u64>,
}

impl<'a> std::iter::Sum<&'a Self> for RequestCounts {
    fn sum<I: Iterator<Item = &'a Self>>(addends: I) -> Self {
        let mut sum = Self::default();
        for counts in addends {
            sum.requests += counts.requests;
            sum.refused_requests += counts.refused_requests;
            for (reason, count) in &counts.refusals_by_reason {
                *sum.refusals_by_reason.entry(reason.clone()).or_default() += count;
            }
        }
        // Workers flush the two counters at different times.
        sum.requests = sum.requests.max(sum.refused_requests);
        sum
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EdgeRefusals {
    /// Requests and connections that origins refused.
    pub by_origins: u64,
    /// Connections that the edge claims to have refused, at its limits or for lack of an origin.
    pub by_edge: u64,
}

impl EdgeRefusals {
    pub(crate) fn get_total(self) -> u64 {
        self.by_origins.saturating_add(self.by_edge)
    }
}
