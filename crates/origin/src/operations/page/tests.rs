use splitkey_admin_api::{
    cuts::{CutCounts, NetworkHash},
    evidence::{Counts, DnsState, EdgeEvidence, EvidenceReport, HistoryPoint},
    report::{CatalogSummary, EdgeStatistics, OriginReport, TrafficRates},
    status::{Reply, merge_replies},
};
use splitkey_link::fleet::{self, EdgeLoad};

use super::*;

const REGION_COUNT: u64 = 30;
const ORIGIN_COUNT: u64 = 8;

/// In each hundred edges, number 7 cuts downloads, 8 and 9 are down, 10 drains and 11 is saturated.
fn create_edge(index: u64) -> (fleet::EdgeStatus, EdgeStatistics, (String, EdgeEvidence)) {
    let name = format!("edge-{index}");
    let dns_state = match index % 100 {
        7 => DnsState::CutsDownloads,
        8 | 9 => DnsState::ProbeFailed,
        10 => DnsState::Draining,
        11 => DnsState::Saturated,
        _ => DnsState::InDns,
    };
    let (mut counts, mut cuts) = <(Counts, CutCounts)>::default();
    counts.responses[0] = 10 + index % 7;
    counts.bytes[0] = (index % 13 + 1) << 36;
    counts.add_handshake(std::time::Duration::from_millis(
        5 + index % REGION_COUNT * 9,
    ));
    if dns_state == DnsState::CutsDownloads {
        counts.responses[2] = 5 + index % 9;
        for network_index in 0..counts.responses[2] as u8 {
            cuts.add_cut(
                NetworkHash::new([10, network_index, 0, 1].into()),
                1 << 20,
                500_000,
            );
        }
    }
    let heartbeat = fleet::EdgeStatus {
        name: name.clone(),
        region: format!("region-{:02}", index % REGION_COUNT),
        link_address: format!("{name}.example:7400"),
        public_addresses: Vec::new(),
        capacity_bytes_per_second: None,
        load: EdgeLoad {
            is_draining: dns_state == DnsState::Draining,
            cache_hit_bytes: 900 + index % 90,
            cache_miss_bytes: 20,
            cache_used_bytes: 800 << 30,
            ..EdgeLoad::default()
        },
        sent_bytes_per_second: (index % 13 + 1) << 19,
        is_live: dns_state != DnsState::ProbeFailed,
        heartbeat_age_seconds: 0.5,
    };
    let statistics = EdgeStatistics {
        name: name.clone(),
        open_connections: index % 13,
        split_connections: 9000,
        passthrough_connections: 100,
        responses: 40_000,
        ..EdgeStatistics::default()
    };
    let evidence = EdgeEvidence {
        version: (!index.is_multiple_of(4)).then(|| "0.2.0".into()),
        dns_state: Some(dns_state),
        total: counts,
        recent: counts,
        cuts: cuts.to_evidence(),
    };
    (heartbeat, statistics, (name, evidence))
}

fn create_status(edge_count: u64) -> SiteStatus {
    let replies = (0..ORIGIN_COUNT).map(|index| {
        let (edges, edge_statistics, evidence) = (0..edge_count).map(create_edge).collect();
        let history = (0..60).map(|minute| HistoryPoint {
            unix_time: minute * 60,
            delivered_bytes_per_second: 1.1e9 + 3e8 * (minute as f64 / 7.0).sin(),
            origin_sent_bytes_per_second: 1e6,
            responses_per_second: 58.0 + 9.0 * (minute as f64 / 5.0).sin(),
            cut_responses_per_second: if minute > 50 { 0.9 } else { 0.2 },
            refusals_per_second: f64::from(minute == 20),
            up_edge_count: (edge_count - minute / 40 * edge_count / 50) as f64,
        });
        let report = OriginReport {
            version: "0.2.0".into(),
            catalog: Ok(CatalogSummary {
                generation: 1234,
                file_count: 5_000_000,
                byte_count: 12 << 40,
                revoked_edges: Vec::new(),
            }),
            cluster: Default::default(),
            rates: TrafficRates {
                sent_bytes_per_second: 1e6,
                delivered_bytes_per_second: 1.2e9,
            },
            certificates: Vec::new(),
            edges,
            edge_statistics,
        };
        Reply {
            origin: Endpoint {
                name: format!("origin-{index}"),
                address: format!("origin-{index}.example:7400"),
            },
            report: Ok(report),
            evidence: EvidenceReport {
                edges: evidence,
                history: history.collect(),
            },
        }
    });
    merge_replies(&Vec::from_iter(replies))
}

#[test]
fn overview_of_a_large_fleet_is_short_and_starts_with_its_problems() {
    for edge_count in [300, 3000] {
        let status = create_status(edge_count);
        assert_eq!(status.problems.len() as u64, edge_count / 100 * 4);
        assert!(status.problems[0].message.starts_with("cuts downloads"));
        let in_dns_counts = status.regions.iter().flat_map(|region| region.in_dns_count);
        assert_eq!(in_dns_counts.sum::<usize>() as u64, edge_count / 100 * 95);
        assert_eq!(status.history[20].refusals_per_second, ORIGIN_COUNT as f64);

        assert!(
            status
                .summarize_problems()
                .iter()
                .any(|(_, message)| message.starts_with("out of DNS"))
        );

        let page = render_page(&status, None).into_string();
        // A failure's output can be opened in a browser.
        println!("{page}");
        assert!(page.len() < 60_000, "{} bytes", page.len());
        let offsets = ["edge-107", "<dl>", "<svg", "<table>"].map(|text| page.find(text).unwrap());
        assert!(offsets.is_sorted());
        assert!(!page.contains("edge-12<") && !page.contains("NaN"));

        let page = render_page(&status, Some("region-12")).into_string();
        assert_eq!(
            page.matches(">edge-").count() as u64,
            edge_count / REGION_COUNT
        );
    }
}

#[test]
fn unknown_region_stays_text() {
    let page = render_page(&create_status(1), Some("<script>")).into_string();
    assert!(page.contains("Region &lt;script&gt;"));
}
