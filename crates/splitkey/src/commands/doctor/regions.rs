//! Compares the regions in a DNS server's configuration with those of the edges.

use std::collections::BTreeSet;

use futures::future::join_all;
use splitkey_dns::DnsConfig;
use splitkey_link::{fleet::GetFleetStatus, rpc};
use tokio::time::timeout;

use super::{Findings, NETWORK_TIMEOUT, Severity};

pub(super) async fn check_regions(
    findings: &mut Findings,
    client: &rpc::Client,
    config: &DnsConfig,
) {
    let requests = (config.origins.iter())
        .map(|origin| timeout(NETWORK_TIMEOUT, client.invoke(GetFleetStatus, origin, &())));
    let fleets = join_all(requests).await.into_iter().flatten().flatten();
    let edge_regions =
        BTreeSet::from_iter(fleets.flat_map(|fleet| fleet.edges).map(|edge| edge.region));
    if edge_regions.is_empty() {
        return findings.report(
            Severity::Warning,
            "regions",
            "not checked, because no origin lists an edge",
        );
    }
    // The check of the configuration reports a map that does not load.
    for region in config.location.list_mapped_regions().unwrap_or_default() {
        // With coordinates, a region without edges gets the nearest ones.
        if !edge_regions.contains(&region) && !config.location.regions.contains_key(&region) {
            let message = format!(
                "region {region:?} has no edge and no entry in `location.regions`, so its clients get \
                 arbitrary edges; the edges are in {edge_regions:?}"
            );
            findings.report(Severity::Failure, "location.cidr_map", message);
        }
    }
    let positions = &config.location.regions;
    for region in edge_regions
        .iter()
        .filter(|region| !positions.is_empty() && !positions.contains_key(*region))
    {
        let message =
            format!("region {region:?} has edges but no entry, so they count as the farthest");
        findings.report(Severity::Warning, "location.regions", message);
    }
}
