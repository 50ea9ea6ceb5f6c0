//! What origins count of each edge's responses, and what DNS servers report about each edge.

use std::{collections::BTreeSet, net::IpAddr, ops::AddAssign, time::Duration};

use serde::{Deserialize, Serialize};
use splitkey_link::{
    Rate, Role,
    rpc::{Limits, Route, Rpc},
};

use crate::cuts::CutEvidence;

/// The period that [`EdgeEvidence::recent`] and [`EdgeEvidence::cuts`] cover.
pub const EVIDENCE_PERIOD: Duration = Duration::from_secs(60);

/// The request field that carries a [`ProbeToken`], in hexadecimal. Edges cannot read requests.
pub const PROBE_FIELD: &str = "splitkey-probe";

/// A DNS server's random secret. A request that carries it is left out of logs and statistics.
pub type ProbeToken = u128;

/// The upper bounds of [`Counts::handshakes`] but the last.
pub const HANDSHAKE_BOUNDS_MILLISECONDS: [u32; 14] = [
    2, 5, 10, 20, 35, 50, 75, 100, 150, 200, 300, 500, 1000, 2000,
];

/// Several DNS servers may share one credential.
const STEERING_LIMITS: Limits = Limits {
    max_request_size: 64 << 10,
    rate: Rate::new(200, 1000),
    max_concurrency: 256,
    ..Limits::CONTROL
};

pub struct GetEvidence;

impl Rpc for GetEvidence {
    const ROUTE: Route = Route {
        path: "/admin/evidence",
        roles: &[Role::Origin, Role::Admin, Role::Publisher],
        limits: Limits::TRUSTED,
    };
    type Request = ();
    type Reply = EvidenceReport;
}

/// Returns the evidence of each edge that has recently had a long response, by name.
pub struct GetCutEvidence;

impl Rpc for GetCutEvidence {
    const ROUTE: Route = Route {
        path: "/steering/cuts",
        roles: &[Role::Steering],
        limits: STEERING_LIMITS,
    };
    type Request = ();
    type Reply = Vec<(String, CutEvidence)>;
}

pub struct GetSteeringReport;

impl Rpc for GetSteeringReport {
    const ROUTE: Route = Route {
        path: "/steering/report",
        roles: &[Role::Steering],
        limits: STEERING_LIMITS,
    };
    type Request = ();
    type Reply = SteeringReport;
}

/// What a DNS server cannot observe by itself.
#[derive(Serialize, Deserialize)]
pub struct SteeringReport {
    /// The edges through which this origin has recently refused a connection or a request.
    pub refused_edges: BTreeSet<String>,
    /// The members' IP addresses, as this origin resolves their names.
    pub origin_addresses: BTreeSet<IpAddr>,
}

/// Registers a DNS server's token, and the states of at most [`Self::MAX_EDGE_COUNT`] edges.
pub struct ReportDnsStates;

impl ReportDnsStates {
    pub const MAX_EDGE_COUNT: usize = 500;
}

impl Rpc for ReportDnsStates {
    const ROUTE: Route = Route {
        path: "/steering/states",
        roles: &[Role::Steering],
        limits: STEERING_LIMITS,
    };
    type Request = (ProbeToken, Vec<(String, DnsState)>);
    type Reply = ();
}

/// Whether a DNS server names an edge, or why not. A greater value is worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DnsState {
    InDns,
    /// In DNS, although clients' downloads are cut and no test download has been conclusive.
    Unverified,
    Draining,
    Saturated,
    NoUsableOrigin,
    ProbeFailed,
    CutsDownloads,
    /// Only the status has it. A DNS server sends `Saturated` instead.
    Slow,
}

/// How a response ended. An origin never knows that the client received it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The edge claims that it has written every byte to the client.
    ClaimedSent,
    /// The origin released every byte, and closed the connection before the edge's claim was due.
    Released,
    /// The edge or the client ended the connection first.
    Cut,
    /// The edge claims every byte, but the connection was then reset, which discards what socket
    /// buffers held.
    Reset,
    /// The edge held released bytes and claimed no progress for `http.send_timeout`.
    Stalled,
    /// The origin ended the connection with an error.
    Aborted,
    /// The link to the edge ended. The edge may still send what was released.
    LinkLost,
}

impl Outcome {
    pub const LABELS: [&str; 7] = [
        "claimed_sent",
        "released",
        "cut",
        "reset",
        "stalled",
        "aborted",
        "link_lost",
    ];

    pub fn as_str(self) -> &'static str {
        Self::LABELS[self as usize]
    }
}

/// Bytes of handshakes, heads and bodies, without the overhead of split-mode records.
#[derive(Clone, Copy)]
pub enum ByteKind {
    /// The origin sent them or their tags, without which no client accepts them.
    Released,
    /// The part of `Released` that the edge claims to have written to clients.
    Claimed,
    /// Content for which digest-mode clients got a token.
    Digest,
    /// Released for the probes of DNS servers.
    Probe,
}

impl ByteKind {
    pub const LABELS: [&str; 4] = ["released", "claimed", "digest", "probe"];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    /// Indexed by [`Outcome`].
    pub responses: [u64; Outcome::LABELS.len()],
    /// Indexed by [`ByteKind`].
    pub bytes: [u64; ByteKind::LABELS.len()],
    /// By duration, which is one round trip from the origin through the edge to the client.
    pub handshakes: [u64; HANDSHAKE_BOUNDS_MILLISECONDS.len() + 1],
    pub handshake_seconds: f64,
    pub response_seconds: f64,
}

impl Counts {
    pub fn add_handshake(&mut self, duration: Duration) {
        let index = (HANDSHAKE_BOUNDS_MILLISECONDS)
            .partition_point(|bound| Duration::from_millis((*bound).into()) < duration);
        self.handshakes[index] += 1;
        self.handshake_seconds += duration.as_secs_f64();
    }

    pub(crate) fn get_bytes(&self, kind: ByteKind) -> u64 {
        self.bytes[kind as usize]
    }

    pub fn get_response_count(&self) -> u64 {
        self.responses.iter().sum()
    }

    /// Includes reset and stalled responses.
    pub fn get_cut_count(&self) -> u64 {
        let outcomes = [Outcome::Cut, Outcome::Reset, Outcome::Stalled];
        outcomes
            .map(|outcome| self.responses[outcome as usize])
            .iter()
            .sum()
    }

    /// Interpolates within a bucket, as Prometheus does.
    pub(crate) fn estimate_handshake_seconds(&self, quantile: f64) -> Option<f64> {
        let total_count = Some(self.handshakes.iter().sum::<u64>()).filter(|count| *count > 0)?;
        let (mut rank, mut lower_bound) = (total_count as f64 * quantile, 0.0);
        for (count, bound) in self.handshakes.iter().zip(HANDSHAKE_BOUNDS_MILLISECONDS) {
            let (count, upper_bound) = (*count as f64, f64::from(bound) / 1000.0);
            if rank <= count {
                return Some(lower_bound + (upper_bound - lower_bound) * rank / count);
            }
            (rank, lower_bound) = (rank - count, upper_bound);
        }
        Some(lower_bound)
    }
}

impl AddAssign<&Self> for Counts {
    fn add_assign(&mut self, other: &Self) {
        add_elements(&mut self.responses, &other.responses);
        add_elements(&mut self.bytes, &other.bytes);
        add_elements(&mut self.handshakes, &other.handshakes);
        self.handshake_seconds += other.handshake_seconds;
        self.response_seconds += other.response_seconds;
    }
}

/// Adds each element of `addends` to the element of `sums` with the same index.
pub(crate) fn add_elements<T: AddAssign + Copy, const LENGTH: usize>(
    sums: &mut [T; LENGTH],
    addends: &[T; LENGTH],
) {
    for (sum, addend) in sums.iter_mut().zip(addends) {
        *sum += *addend;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EdgeEvidence {
    /// As the edge claims it.
    pub version: Option<String>,
    /// The worst state that a DNS server has recently reported.
    pub dns_state: Option<DnsState>,
    /// Since the origin started.
    pub total: Counts,
    pub recent: Counts,
    pub cuts: CutEvidence,
}

impl AddAssign<&Self> for EdgeEvidence {
    fn add_assign(&mut self, other: &Self) {
        self.version = self.version.take().or_else(|| other.version.clone());
        self.dns_state = self.dns_state.max(other.dns_state);
        self.total += &other.total;
        self.recent += &other.recent;
        self.cuts += &other.cuts;
    }
}

/// The means of one minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryPoint {
    /// The minute's start.
    pub unix_time: u64,
    /// As the edges claim it, for the whole site.
    pub delivered_bytes_per_second: f64,
    pub origin_sent_bytes_per_second: f64,
    pub responses_per_second: f64,
    pub cut_responses_per_second: f64,
    pub refusals_per_second: f64,
    /// The minute's minimum.
    pub up_edge_count: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct EvidenceReport {
    pub edges: Vec<(String, EdgeEvidence)>,
    /// The last hour, oldest first.
    pub history: Vec<HistoryPoint>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handshake_quantiles_are_interpolated_and_capped() {
        let mut counts = Counts::default();
        assert_eq!(counts.estimate_handshake_seconds(0.5), None);
        for milliseconds in [60, 70, 100, 60_000] {
            counts.add_handshake(Duration::from_millis(milliseconds));
        }
        assert_eq!(counts.estimate_handshake_seconds(0.75), Some(0.1));
        assert_eq!(counts.estimate_handshake_seconds(0.99), Some(2.0));
    }
}
