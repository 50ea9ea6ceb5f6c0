use std::time::{Duration, SystemTime, UNIX_EPOCH};

use splitkey_admin_api::{
    cuts::{CutCounts, NetworkHash},
    evidence::{Counts, DnsState, EdgeEvidence, EvidenceReport, HistoryPoint},
    health::{CatchUpProgress, EdgeRefusals, HealthReport},
    history::RateHistory,
    problems::ProblemKind,
    report::{CatalogSummary, EdgeStatistics, OriginReport, TrafficRates},
    status::{Reply, merge_replies},
};
use splitkey_catalog::{ClusterView, OriginMember};
use splitkey_link::fleet::{self, EdgeLoad};
use splitkey_store::BlobRef;
use splitkey_tls::{CertificateSummary, KeyType};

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

fn get_test_time() -> SystemTime {
    UNIX_EPOCH + Duration::from_mins(59)
}

fn create_endpoint(index: u64) -> Endpoint {
    Endpoint {
        name: format!("origin-{index}"),
        address: format!("origin-{index}.example:7400"),
    }
}

fn create_status(edge_count: u64) -> SiteStatus {
    merge_replies(&create_replies(edge_count), None, get_test_time())
}

/// The first five origins are voters. With at most 7 edges, the site has no problem.
fn create_replies(edge_count: u64) -> Vec<Reply> {
    let cluster = ClusterView {
        leader: Some("origin-0".into()),
        members: Vec::from_iter((0..ORIGIN_COUNT).map(|index| OriginMember {
            endpoint: create_endpoint(index),
            node_id: index,
            is_voter: index < 5,
        })),
        voter_sets: vec![(0..5).map(|index| create_endpoint(index).name).collect()],
        ..ClusterView::default()
    };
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
        let mut rate_history = RateHistory::default();
        for point in history.clone() {
            rate_history.add_sample(&create_endpoint(index).name, 60.0, point);
        }
        let report = OriginReport {
            version: "0.2.0".into(),
            catalog: Ok(CatalogSummary {
                generation: 1234,
                file_count: 5_000_000,
                byte_count: 12 << 40,
                revoked_edges: Vec::new(),
            }),
            cluster: cluster.clone(),
            rates: TrafficRates {
                sent_bytes_per_second: 1e6,
                delivered_bytes_per_second: 1.2e9,
            },
            certificates: Vec::new(),
            edges,
            edge_statistics,
        };
        Reply {
            bucket: None,
            deletions: None,
            edge_conditions: Default::default(),
            latest_requests: None,
            disk_fault: None,
            edge_claims: Default::default(),
            is_store_full: false,
            storage: Default::default(),
            standing: Default::default(),
            slow_origins: Default::default(),
            origin: create_endpoint(index),
            health: Some(HealthReport::default()),
            history: rate_history,
            report: Ok(report),
            evidence: EvidenceReport {
                edges: evidence,
                history: history.collect(),
            },
        }
    });
    replies.collect()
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

        let page = render_page(&status, &create_empty_traffic(), None).into_string();
        // A failure's output can be opened in a browser.
        println!("{page}");
        assert!(page.contains("out of DNS; above 90%"));
        assert!(page.len() < 60_000, "{} bytes", page.len());
        let offsets = ["edge-107", "<dl ", "<svg", "<table>"].map(|text| page.find(text).unwrap());
        assert!(offsets.is_sorted());
        assert!(!page.contains("edge-12<") && !page.contains("NaN"));

        let page = render_page(&status, &create_empty_traffic(), Some("region-12")).into_string();
        assert_eq!(
            page.matches(">edge-").count() as u64,
            edge_count / REGION_COUNT
        );
    }
}

#[test]
fn edges_are_sorted_by_number() {
    let mut status = create_status(107);
    (status.edges.iter_mut()).for_each(|edge| edge.region.clear());
    let edges = sort_edges(&status, |edge| {
        ["edge-100", "edge-20", "edge-3"].contains(&&*edge.name)
    });
    assert_eq!(
        Vec::from_iter(edges.iter().map(|edge| &edge.name)),
        ["edge-3", "edge-20", "edge-100"]
    );
}

#[test]
fn unknown_region_stays_text() {
    let page =
        render_page(&create_status(1), &create_empty_traffic(), Some("<script>")).into_string();
    assert!(page.contains("Region &lt;script&gt;"));
}

fn disconnect_origins(replies: &mut [Reply]) {
    for reply in replies {
        (reply.report, reply.health) = (Err("Connection refused (os error 111)".into()), None);
        (reply.evidence, reply.history) = Default::default();
    }
}

fn update_health(replies: &mut [Reply], update: impl Fn(&mut HealthReport)) {
    replies
        .iter_mut()
        .flat_map(|reply| &mut reply.health)
        .for_each(update);
}

fn update_reports(replies: &mut [Reply], update: impl Fn(&mut OriginReport)) {
    replies
        .iter_mut()
        .flat_map(|reply| &mut reply.report)
        .for_each(update);
}

fn add_certificate(replies: &mut [Reply], remaining_days: u64) {
    update_reports(replies, |report| {
        report.certificates.push(CertificateSummary {
            path: "site.pem".into(),
            host_names: vec!["mirror.example".into()],
            key_type: KeyType::Rsa,
            expires_at: get_test_time() + Duration::from_hours(24 * remaining_days),
        });
    });
}

fn remove_blob(replies: &mut [Reply], paths: &[&str]) {
    update_health(replies, |health| {
        let blob = BlobRef::from_content(paths.concat().as_bytes());
        let paths = paths.iter().map(ToString::to_string).collect();
        health.unrepaired.paths.insert(blob, paths);
        health.unrepaired.count += 1;
    });
}

fn refuse_requests(replies: &mut [Reply], count_per_thousand: u64) {
    update_health(replies, |health| {
        health.recent_requests.requests = 1000;
        health.recent_requests.refused_requests = count_per_thousand;
    });
}

fn set_origin_share(replies: &mut [Reply], delivered_bytes_per_second: f64, share: f64) {
    update_reports(replies, |report| {
        report.rates = TrafficRates {
            sent_bytes_per_second: share * delivered_bytes_per_second / ORIGIN_COUNT as f64,
            delivered_bytes_per_second,
        };
    });
}

fn add_read_group(replies: &mut [Reply]) {
    update_health(replies, |health| {
        health.read_groups = [("eu".into(), vec!["origin-6".into(), "origin-7".into()])].into();
    });
}

/// Applies `change` to a healthy site, and returns the page.
#[track_caller]
fn assert_problems(
    expected_severity: Severity,
    expected_kinds: &[ProblemKind],
    change: impl Fn(&mut [Reply]),
) -> String {
    let mut replies = create_replies(4);
    change(&mut replies);
    let status = merge_replies(&replies, None, get_test_time());
    let mut kinds = Vec::from_iter(status.problems.iter().map(|problem| problem.kind));
    kinds.dedup();
    assert_eq!(
        (status.severity, &kinds[..]),
        (expected_severity, expected_kinds)
    );
    let page = render_page(&status, &create_empty_traffic(), None).into_string();
    assert!(!kinds.is_empty() || !page.contains("problem\""), "{page}");
    assert!(!page.contains("os error"), "{page}");
    page
}

#[test]
fn severity_follows_the_part_of_the_downloads_that_fails() {
    use {ProblemKind::*, Severity::*};
    assert_problems(Ok, &[], |replies| add_certificate(replies, 15));
    assert_problems(Warning, &[CertificateExpires], |replies| {
        add_certificate(replies, 13)
    });
    assert_problems(Outage, &[CertificateExpired], |replies| {
        add_certificate(replies, 0)
    });
    assert_problems(Degraded, &[CertificateExpired], |replies| {
        add_certificate(&mut replies[..1], 0);
        add_certificate(&mut replies[1..], 90);
    });
    assert_problems(Ok, &[], |replies| refuse_requests(replies, 9));
    assert_problems(Degraded, &[Refusals], |replies| {
        refuse_requests(replies, 10)
    });
    assert_problems(Outage, &[Refusals], |replies| refuse_requests(replies, 900));
    assert_problems(Ok, &[], |replies| set_origin_share(replies, 1e3, 421.0));
    assert_problems(Warning, &[OriginShare], |replies| {
        set_origin_share(replies, 1e6, 1.02)
    });
    // One edge's claim cannot make an outage of the site.
    assert_problems(Degraded, &[RefusesConnections], |replies| {
        let counts = EdgeRefusals {
            by_origins: 1,
            by_edge: u64::MAX,
        };
        update_health(replies, |health| {
            health.edge_refusals = [("edge-1".into(), counts)].into()
        });
    });
}

#[test]
fn file_is_lost_only_if_every_reachable_origin_lacks_it() {
    use {ProblemKind::*, Severity::*};
    let page = assert_problems(Degraded, &[LostFiles], |replies| {
        remove_blob(replies, &["/<b>", "/copy"])
    });
    assert!(page.contains("lacks 2 files: /&lt;b&gt;, /copy"));
    assert_problems(Warning, &[LostOldFiles], |replies| {
        remove_blob(replies, &[])
    });
    assert_problems(Warning, &[MissingBlobs], |replies| {
        remove_blob(&mut replies[..1], &["/a"]);
        remove_blob(&mut replies[1..], &["/b"]);
    });
    assert_problems(Degraded, &[LostFiles, OriginFailed], |replies| {
        disconnect_origins(&mut replies[7..]);
        remove_blob(replies, &["/a"]);
    });
}

#[test]
fn origin_failures_are_judged_by_voters_read_groups_and_content() {
    use {ProblemKind::*, Severity::*};
    let page = assert_problems(Warning, &[OriginFailed], |replies| {
        disconnect_origins(&mut replies[4..])
    });
    assert!(page.contains("The charts lack the traffic of origin-4, origin-5"));
    assert_problems(Warning, &[NoRedundancy, OriginFailed], |replies| {
        disconnect_origins(&mut replies[3..5])
    });
    assert_problems(Unknown, &[NoQuorum, OriginFailed], disconnect_origins);
    assert_problems(Warning, &[PublishingBlocked, OriginFailed], |replies| {
        add_read_group(replies);
        disconnect_origins(&mut replies[6..]);
    });
    assert_problems(Degraded, &[NoQuorum, OriginFailed], |replies| {
        add_read_group(replies);
        disconnect_origins(&mut replies[..6]);
        update_reports(replies, |report| {
            report.catalog = Err(splitkey_catalog::Unavailable("no majority".into()))
        });
    });
    let page = assert_problems(Warning, &[NoRedundancy, CatchingUp], |replies| {
        update_health(&mut replies[1..], |health| {
            health.catch_up = Some(CatchUpProgress {
                missing_blobs: 900,
                missing_bytes: 3 << 40,
                copied_bytes: 1 << 40,
                remaining_seconds: Some(18_000),
            });
        });
    });
    assert!(page.contains("25% copied; 3.0 TiB in 900 files left, about 5 h"));
}

#[test]
fn origins_of_the_previous_release_still_give_a_status() {
    let page = assert_problems(Severity::Ok, &[], |replies| {
        replies[6..]
            .iter_mut()
            .for_each(|reply| reply.health = None)
    });
    assert!(page.contains("refusals and missing files on origin-6, origin-7"));
}

#[test]
fn quiet_minutes_do_not_scale_the_chart_of_the_origin_share() {
    let mut status = create_status(4);
    status.history[10].delivered_bytes_per_second = 19e3;
    status.history[30].delivered_bytes_per_second = 1e6;
    let page = render_page(&status, &create_empty_traffic(), None).into_string();
    let chart = page.split("<figure>").nth(4).unwrap();
    assert!(
        chart.contains("peak 800%") && chart.contains("<span>10%</span><span>5%</span>"),
        "{chart}"
    );
}

fn create_empty_traffic() -> TrafficReport {
    splitkey_admin_api::traffic::SiteTraffic::default().create_report(&Dimension::ALL, 0)
}
