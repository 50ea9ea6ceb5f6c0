//! Reports slow edges to the origins, which decide on their exclusion.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_admin_api::slow_edges::{ExchangeSlowEdges, SlowCause, is_common_cause};
use splitkey_link::{Endpoint, rpc};
use tokio::{sync::watch, time::timeout};

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);
const REPLY_LIFETIME: Duration = EXCHANGE_INTERVAL.saturating_add(EXCHANGE_TIMEOUT);

/// What this server has measured of one address that passes its probes.
pub(crate) struct Observation<'a> {
    pub edge_name: &'a str,
    pub region: &'a str,
    pub mean_delay: Duration,
    pub is_suspect: bool,
    pub finding: Option<SlowCause>,
}

#[derive(Default)]
pub(crate) struct SlowEdgeExchange {
    findings: watch::Sender<BTreeMap<String, SlowCause>>,
    /// By the origin's name.
    exclusions: Mutex<BTreeMap<String, (BTreeSet<String>, Instant)>>,
    /// Most edges are slow, so more probes would only add to the origins' load.
    pub has_common_cause: AtomicBool,
    /// The lower median of the addresses' `mean_delay`, or zero if there is only one.
    pub fleet_delay: Mutex<Duration>,
}

impl SlowEdgeExchange {
    pub async fn follow_origin(&self, client: &rpc::Client, origin: &Endpoint) {
        let mut findings = self.findings.subscribe();
        loop {
            let request = (findings.borrow_and_update().clone().into_iter())
                .take(ExchangeSlowEdges::MAX_EDGE_COUNT)
                .collect();
            let call = client.invoke(ExchangeSlowEdges, origin, &request);
            if let Ok(Ok(names)) = timeout(EXCHANGE_TIMEOUT, call).await {
                (self.exclusions.lock()).insert(origin.name.clone(), (names, Instant::now()));
            }
            let _ = timeout(EXCHANGE_INTERVAL, findings.changed()).await;
        }
    }

    pub fn update_findings(&self, observations: Vec<Observation>) {
        let mut delays = Vec::from_iter(observations.iter().map(|address| address.mean_delay));
        *self.fleet_delay.lock() = match delays.len() {
            0 | 1 => Duration::ZERO,
            count => *delays.select_nth_unstable((count - 1) / 2).1,
        };
        let (new_findings, has_common_cause) = select_findings(observations);
        self.has_common_cause.store(has_common_cause, Relaxed);
        self.findings.send_if_modified(|findings| {
            let has_new_edge = new_findings.keys().any(|name| !findings.contains_key(name));
            *findings = new_findings;
            has_new_edge
        });
    }

    pub fn list_excluded_names(&self) -> BTreeSet<String> {
        let mut exclusions = self.exclusions.lock();
        exclusions.retain(|_, (_, time)| time.elapsed() < REPLY_LIFETIME);
        let names = exclusions.values().flat_map(|(names, _)| names);
        names.cloned().collect()
    }
}

/// Returns the findings that have no common cause in the fleet or in their region, such as a slow origin,
/// and whether the fleet has one. An edge is as fast as its best address.
fn select_findings(mut observations: Vec<Observation>) -> (BTreeMap<String, SlowCause>, bool) {
    observations.sort_by_key(|address| {
        let slowness = (address.finding.is_some(), address.is_suspect);
        (address.region, address.edge_name, slowness)
    });
    observations.dedup_by_key(|address| address.edge_name);
    let has_common_cause = |edges: &[Observation]| {
        let suspects = (edges.iter()).filter(|edge| edge.is_suspect || edge.finding.is_some());
        edges.len() > 1 && is_common_cause(suspects.count(), edges.len())
    };
    if has_common_cause(&observations) {
        return (BTreeMap::new(), true);
    }
    let findings = (observations.chunk_by(|left, right| left.region == right.region))
        .filter(|edges| !has_common_cause(edges))
        .flatten()
        .filter_map(|edge| Some((edge.edge_name.to_owned(), edge.finding?)));
    (findings.collect(), false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn findings_with_a_common_cause_or_a_fast_address_are_withheld() {
        // Each address is an edge's name, its region, and `f` for fast, `?` for suspect or `s` for slow.
        for (addresses, expected_names) in [
            ("a1s b1f c2f d2f", "a"),
            ("a1s b1? c2f d2f", ""),
            ("a1s b1f c2? d2?", ""),
            ("a1s b2f c3f", "a"),
            ("a1s a1f b1f", ""),
            ("a1s", "a"),
        ] {
            let observations = addresses.split(' ').map(|text| Observation {
                edge_name: &text[..1],
                region: &text[1..2],
                mean_delay: Duration::ZERO,
                is_suspect: !text.ends_with('f'),
                finding: text.ends_with('s').then_some(SlowCause::TestDownload {
                    bytes_per_second: 1,
                }),
            });
            let (findings, _) = select_findings(observations.collect());
            assert_eq!(String::from_iter(findings.into_keys()), expected_names);
        }
    }
}
