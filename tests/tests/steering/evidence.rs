//! What the origins' evidence and the DNS server's test downloads reveal about edges.

use std::{
    fs,
    net::{SocketAddr, UdpSocket},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::Result;
use serde_json::{Value, json};
use splitkey_harness::{
    Client, Cluster, ClusterOptions, Mode, Proxy, RunCommand,
    programs::{Browser, check_status_page},
    wait_until,
};

use crate::Deployment;

/// More than the socket buffers between an edge and its client hold.
const IMAGE_SIZE: u64 = 16 << 20;
const CUT_LENGTH: u64 = 500_000;
/// The required time to detection. The origins' own period and the DNS server's intervals set it.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(60);

/// Reads `length` bytes of `path` and closes the connection.
fn download(cluster: &Cluster, address: SocketAddr, path: &str, length: u64) -> Result<()> {
    let context = Mode::Sha256.create_context_builder(&cluster.ca_certificate)?;
    let mut client = Client::connect(address, &cluster.hostname, &context.build())?;
    client.send_request("GET", path, &[])?;
    assert_eq!(client.read_head()?.status, 200);
    client.read_bytes(length).map(drop)
}

fn list_problem_subjects(status: &Value) -> Vec<&str> {
    let problems = status["problems"].as_array().into_iter().flatten();
    Vec::from_iter(problems.flat_map(|problem| problem["subject"].as_str()))
}

fn run_doctor(cluster: &Cluster) -> Result<String> {
    let mut command = cluster.create_admin_command("doctor");
    // The resolver library answers for `localhost` itself.
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let resolver = format!("--resolver={}", socket.local_addr()?);
    Ok(command.arg(resolver).run_unchecked()?.stdout)
}

#[test]
fn status_alone_finds_a_cutting_edge_and_not_one_with_aborting_clients() -> Result<()> {
    let cluster = Cluster::start(3, 3)?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    cluster.publish_seeded_file("/package", 1, 100_000)?;
    let proxy = Proxy::start(cluster.addresses[0])?;
    proxy.cut_new_connections_after(Some(CUT_LENGTH));
    for _ in 0..3 {
        for length in [IMAGE_SIZE, 1000] {
            download(&cluster, cluster.addresses[1], "/image", length)?;
        }
    }
    download(&cluster, cluster.addresses[2], "/image", IMAGE_SIZE)?;
    let start = Instant::now();
    for _ in 0..6 {
        assert!(download(&cluster, proxy.address, "/image", IMAGE_SIZE).is_err());
        download(&cluster, proxy.address, "/package", 100_000)?;
    }
    let status = cluster.wait_for_status("every response has ended", |status| {
        status["total"]["ended_responses"] == 19
    })?;
    println!("found after {:.1?}", start.elapsed());
    assert!(start.elapsed() < DETECTION_TIMEOUT);
    assert_eq!(list_problem_subjects(&status), ["edge-0"]);
    let cut_counts = [0, 1, 2].map(|index| &status["edges"][index]["total"]["cut_responses"]);
    assert_eq!(cut_counts, [6, 3, 0]);
    assert_eq!(status["regions"][0]["total"]["cut_responses"], 9);
    assert_eq!(status["edges"][2]["version"], env!("CARGO_PKG_VERSION"));
    let totals = &status["edges"][2]["total"];
    for key in ["released_bytes", "claimed_bytes"] {
        let overhead = totals[key].as_u64().unwrap() - IMAGE_SIZE;
        assert!(overhead < 4096, "{totals}");
    }
    let text = cluster.create_admin_command("status").run_checked()?;
    println!("{text}");
    assert!(
        text.starts_with(
            "Clients can download, with 1 warning.\n\n(!) edge-0 (region-0): cuts downloads"
        ),
        "{text}"
    );
    let findings = run_doctor(&cluster)?;
    assert!(
        findings.contains("WARN  edge-0: cuts downloads"),
        "{findings}"
    );
    assert!(!findings.contains("edge-1"), "{findings}");
    Ok(())
}

#[test]
fn status_finds_cuts_of_responses_that_fit_into_socket_buffers() -> Result<()> {
    const SIZE: u64 = 600_000;
    let cluster = Cluster::start(1, 2)?;
    cluster.publish_seeded_file("/package", 1, SIZE)?;
    let context = Mode::Sha256
        .create_context_builder(&cluster.ca_certificate)?
        .build();
    for _ in 0..4 {
        let mut client = Client::connect(cluster.addresses[0], &cluster.hostname, &context)?;
        client.send_request("GET", "/package", &[])?;
        client.read_head()?;
        // As if a middlebox had buffered the whole response, and then reset the connection.
        client.read_bytes(SIZE)?;
        rustix::net::sockopt::set_socket_linger(client.get_socket(), Some(Duration::ZERO))?;
        drop(client);
        download(&cluster, cluster.addresses[1], "/package", SIZE)?;
    }
    let status = cluster.wait_for_status("every response has ended", |status| {
        status["total"]["ended_responses"] == 8
    })?;
    assert_eq!(list_problem_subjects(&status), ["edge-0"]);
    assert_eq!(status["total"]["cut_responses"], 4);
    Ok(())
}

#[test]
fn dns_drops_a_cutting_edge_and_keeps_one_whose_only_client_aborts() -> Result<()> {
    let deployment = Deployment::start(3)?;
    let (cluster, proxies) = (&deployment.cluster, &deployment.proxies);
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    for _ in 0..30 {
        download(cluster, cluster.addresses[1], "/image", 1000)?;
    }
    proxies[0].cut_new_connections_after(Some(CUT_LENGTH));
    let start = Instant::now();
    for _ in 0..6 {
        assert!(download(cluster, proxies[0].address, "/image", IMAGE_SIZE).is_err());
    }
    deployment.wait_for_answer("0", &[1, 2, 3])?;
    let status = cluster.wait_for_status("both edges have been tested", |status| {
        let edges = &status["edges"];
        edges[0]["dns_state"] == "cuts_downloads"
            && edges[1]["total"]["probe_bytes"].as_u64() >= Some(IMAGE_SIZE)
    })?;
    println!("found after {:.1?}", start.elapsed());
    assert!(start.elapsed() < DETECTION_TIMEOUT);
    assert_eq!(list_problem_subjects(&status), ["edge-0"]);
    assert_eq!(status["edges"][1]["total"]["cut_responses"], 30);
    assert_eq!(status["regions"][0]["in_dns_count"], 1);
    let findings = run_doctor(cluster)?;
    assert!(
        findings.contains("FAIL  edge-0: cuts downloads"),
        "{findings}"
    );
    assert!(!findings.contains("edge-1"), "{findings}");
    deployment.wait_for_answer("0", &[1, 2, 3])
}

#[test]
fn dns_drops_a_cutting_edge_against_which_the_origins_have_no_evidence() -> Result<()> {
    let deployment = Deployment::start(1)?;
    let cluster = &deployment.cluster;
    cluster.publish_seeded_file("/package", 1, 700_000)?;
    deployment.proxies[3].cut_new_connections_after(Some(CUT_LENGTH));
    // The origin sees what it would see of an edge whose credits are false.
    download(cluster, cluster.addresses[3], "/package", 700_000)?;
    deployment.wait_for_answer("0", &[0, 1, 2])?;
    let edge = &deployment.fetch_edge_list()?["edges"][3];
    let error = edge["error"].as_str().unwrap();
    assert!(
        error.starts_with("a test download of /package failed"),
        "{edge}"
    );
    Ok(())
}

#[test]
fn unusual_request_target_does_not_disable_the_test_download() -> Result<()> {
    let deployment = Deployment::start(1)?;
    let cluster = &deployment.cluster;
    cluster.publish_seeded_file("/package", 1, 700_000)?;
    deployment.proxies[3].cut_new_connections_after(Some(CUT_LENGTH));
    download(
        cluster,
        cluster.addresses[3],
        "/probe#/../`é/../p%61ckage",
        700_000,
    )?;
    deployment.wait_for_answer("0", &[0, 1, 2])
}

#[test]
fn logs_have_each_client_response_and_its_end_but_no_probe() -> Result<()> {
    let options = ClusterOptions::new(1, 4)
        .with_origin_setting("access_log.path=starts.txt")
        .with_origin_setting("access_log.outcome_path=outcomes.txt");
    let deployment = Deployment::start_with(options)?;
    let (cluster, origin) = (&deployment.cluster, &deployment.cluster.origins[0]);
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    let forged_fields = [
        ("User-Agent", "splitkey-dns"),
        ("splitkey-probe", &"0".repeat(32)),
    ];
    for mode in [Mode::Sha1, Mode::Tls13] {
        let mut client = cluster.connect(2, mode)?;
        client.get("/probe?forged", &forged_fields)?;
        client.head("/image?head", &[])?;
    }
    download(cluster, cluster.addresses[2], "/image?aborted", 1000)?;
    let mut client = cluster.connect(3, Mode::Sha256)?;
    client.send_request("GET", "/image?killed", &[])?;
    client.read_head()?;
    cluster.edges[3].kill()?;

    let read_log = |name| fs::read_to_string(origin.config.with_file_name(name)).unwrap();
    wait_until("the last response is logged", || {
        read_log("outcomes.txt").matches('?').count() == 6
    })?;
    let status = cluster.get_status()?;
    let metrics = origin.read_metrics()?;
    origin.terminate()?;
    let (starts, outcomes) = (read_log("starts.txt"), read_log("outcomes.txt"));
    assert_eq!(starts.matches("GET /probe").count(), 2, "{starts}");
    assert_eq!(starts.matches("splitkey-dns").count(), 2, "{starts}");
    assert_eq!(starts.lines().count(), outcomes.lines().count());
    assert!(metrics.sum("splitkey_origin_probes_total") >= 4.0);
    assert_eq!(status["responses"], starts.lines().count());

    for line in outcomes.lines().filter(|line| line.contains('?')) {
        let line: Value = serde_json::from_str(line)?;
        let (edge, outcome, body_length) = match line["target"].as_str().unwrap() {
            "/probe?forged" => ("edge-2", "claimed_sent", 40_000),
            "/image?head" => ("edge-2", "claimed_sent", 0),
            "/image?aborted" => ("edge-2", "cut", IMAGE_SIZE),
            _ => ("edge-3", "link_lost", IMAGE_SIZE),
        };
        // The origin may close a passthrough connection before the edge's last credit.
        let outcome = match (line["mode"].as_str(), line["outcome"].as_str()) {
            (Some("passthrough"), Some("released")) => "released",
            _ => outcome,
        };
        let fields = ["host", "edge", "outcome", "body_length"].map(|key| &line[key]);
        assert_eq!(
            json!(fields),
            json!(["localhost", edge, outcome, body_length]),
            "{line}"
        );
        let get_count = |key| line[key].as_u64().unwrap();
        let (claimed, released) = (get_count("claimed_sent_bytes"), get_count("released_bytes"));
        assert!(claimed <= released && released <= body_length, "{line}");
        match outcome {
            "claimed_sent" => assert_eq!(claimed, body_length, "{line}"),
            "released" => assert_eq!(released, body_length, "{line}"),
            _ => assert!(claimed < body_length, "{line}"),
        }
        assert!(
            line["duration_seconds"].is_f64() && line["time"].is_string(),
            "{line}"
        );
    }
    Ok(())
}

#[test]
fn stalled_responses_and_digest_mode_content_are_counted() -> Result<()> {
    let options = ClusterOptions::new(1, 1).with_origin_setting("http.send_timeout=3s");
    let cluster = Cluster::start_with(options)?;
    // More than the origin tags ahead of a client that does not read.
    cluster.publish_seeded_file("/image", 1, 4 * IMAGE_SIZE)?;
    cluster.publish_seeded_file("/package", 1, 100_000)?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    client.send_request("GET", "/image", &[])?;
    Command::new(&cluster.binary)
        .args(["get", &cluster.get_url(0, "/package"), "--output"])
        .arg(cluster.create_directory()?.join("package"))
        .arg("--cacert")
        .arg(&cluster.ca_certificate)
        .run_checked()?;
    wait_until("the origin has counted both", || {
        cluster.origins[0].read_metrics().is_ok_and(|metrics| {
            metrics.sum(r#"splitkey_origin_edge_responses_total{outcome="stalled"}"#) == 1.0
                && metrics.sum(r#"splitkey_origin_edge_bytes_total{kind="digest"}"#) == 100_000.0
        })
    })
}

#[test]
fn status_page_shows_what_the_dns_server_reports() -> Result<()> {
    let deployment = Deployment::start(3)?;
    let cluster = &deployment.cluster;
    let mut browser = Browser::start(&cluster.create_directory()?)?;
    let mut check_state =
        |name, expected_kinds: &[&str], in_dns_counts: [u64; 2], expected_text| {
            cluster.wait_for_status(name, |status| {
                let problems = status["problems"].as_array().into_iter().flatten();
                problems.map(|problem| &problem["kind"]).eq(expected_kinds)
                    && [0, 1].map(|index| &status["regions"][index]["in_dns_count"])
                        == in_dns_counts
            })?;
            let url = format!("http://{}/", cluster.origins[0].metrics_address);
            let text = check_status_page(&mut browser, &url, name)?;
            assert!(text.contains(expected_text), "{text}");
            anyhow::Ok(())
        };
    check_state("dns-healthy", &[], [2, 2], "in 2 of 2 regions")?;
    cluster.edges[2..].iter().try_for_each(|edge| edge.kill())?;
    let kinds = ["region_down", "down", "down"];
    check_state(
        "dns-dead-region",
        &kinds,
        [2, 0],
        "Clients can download, with 3 warnings",
    )?;
    for proxy in &deployment.proxies {
        proxy.cut_new_connections_after(Some(1));
    }
    let kinds = [&["no_edge_in_dns"][..], &kinds, &["out_of_dns"; 2]].concat();
    check_state("dns-no-edge", &kinds, [0, 0], "Some downloads fail")
}
