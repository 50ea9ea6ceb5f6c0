//! `splitkey dns` in front of a running cluster, queried with dig.

mod evidence;

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    process::Command,
    time::Instant,
};

use anyhow::{Context, Result};
use splitkey_harness::{
    Cluster, ClusterOptions, Direction, Proxy, RunCommand, fetch_plain_http, wait_until,
};

const CAA: &str = "ca.example; accounturi=https://ca.example/account/1; validationmethods=dns-01";
/// Client subnets of `region-0` and `region-1`.
const SUBNETS: [&str; 2] = ["192.0.2.0/24", "2001:db8::/48"];

/// Edge N is behind `proxies[N]` on 127.0.1.N. Edges 0 and 1 are in `region-0`, 2 and 3 in `region-1`.
struct Deployment {
    cluster: Cluster,
    proxies: Vec<Proxy>,
    dns_port: u16,
    dns_config: std::path::PathBuf,
}

impl Deployment {
    fn start(origin_count: usize) -> Result<Self> {
        Self::start_with(ClusterOptions::new(origin_count, 4))
    }

    fn start_with(options: ClusterOptions) -> Result<Self> {
        let cluster = Cluster::start_with(options.with_regions(2))?;
        cluster.publish_seeded_file("/probe", 1, 40_000)?;
        let mut proxies = Vec::new();
        for (index, edge) in cluster.edges.iter().enumerate() {
            let proxy = Proxy::start_on(
                Ipv4Addr::new(127, 0, 1, index as u8),
                cluster.addresses[index],
            )?;
            // The second address works too, but it is also the origins' address.
            edge.set_config(
                "public_addresses",
                vec![
                    proxy.address.to_string(),
                    cluster.addresses[index].to_string(),
                ],
            )?;
            edge.restart()?;
            proxies.push(proxy);
        }

        let directory = cluster.create_directory()?;
        let credentials = cluster
            .admin_config
            .parent()
            .context("no state directory")?;
        let dns_port = cluster.group.reserve_ports(2)?;
        fs::write(
            directory.join("map.txt"),
            format!("{} region-0\n{} region-1\n", SUBNETS[0], SUBNETS[1]),
        )?;
        let config = format!(
            r#"
            listen_addresses = ["0.0.0.0:{dns_port}"]
            metrics_address = "127.0.0.1:{metrics_port}"
            origins = {origins}
            credentials = {{ ca_certificate = "{credentials}/cluster-ca.pem", certificate = "{credentials}/steering.pem", private_key = "{credentials}/steering.key" }}
            health = {{ path = "/probe", ca_certificate = {ca_certificate:?} }}
            location = {{ cidr_map = "map.txt" }}
            [zone]
            hostnames = ["localhost", "mirror.example"]
            name_servers = ["ns1.example.org"]
            caa = ["{CAA}"]
            records = [
                "_acme-challenge CNAME challenge.example.org.",
                "child NS ns.child", "ns.child A 192.0.2.9",
                "*.wild TXT wildcard", "named.wild A 192.0.2.10",
            ]
            "#,
            metrics_port = dns_port + 1,
            origins = cluster.edges[0].read_config()?["origins"],
            credentials = credentials.display(),
            ca_certificate = cluster.ca_certificate,
        );
        let config_file = directory.join("dns.toml");
        fs::write(&config_file, config)?;
        cluster.group.spawn(
            Command::new(&cluster.binary)
                .args(["dns", "--config"])
                .arg(&config_file),
            "dns",
        )?;
        let deployment = Self {
            cluster,
            proxies,
            dns_port,
            dns_config: config_file,
        };
        deployment.wait_for_answer("0", &[0, 1, 2, 3])?;
        Ok(deployment)
    }

    fn run_dig(&self, arguments: &str) -> Result<String> {
        let port = self.dns_port.to_string();
        Command::new("dig")
            // The routing table would send the reply from 127.0.0.1, and dig would ignore it.
            .args(["@127.0.0.2", "-b", "127.0.0.1", "-p", &port])
            .args(arguments.split(' '))
            .run_checked()
    }

    /// Waits until the answer for `subnet` is exactly the edges in `expected_indexes`.
    fn wait_for_answer(&self, subnet: &str, expected_indexes: &[usize]) -> Result<()> {
        let expected: Vec<_> = expected_indexes
            .iter()
            .map(|&index| self.proxies[index].address.ip().to_string())
            .collect();
        let description = format!("the answer for subnet {subnet} is {expected:?}");
        let start = Instant::now();
        wait_until(&description, || {
            let output = self
                .run_dig(&format!("+short +subnet={subnet} mirror.example A"))
                .unwrap_or_default();
            let mut answer: Vec<_> = output.lines().collect();
            answer.sort_unstable();
            answer == expected
        })?;
        println!("after {:.2?} {description}", start.elapsed());
        Ok(())
    }

    fn fetch_edge_list(&self) -> Result<serde_json::Value> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, self.dns_port + 1));
        Ok(serde_json::from_str(
            &fetch_plain_http(address, "/edges.json?client=192.0.2.1")?.1,
        )?)
    }

    fn count_healthy_edges(&self) -> usize {
        let list = self.fetch_edge_list().unwrap();
        list["edges"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|edge| edge["healthy"] == true)
            .count()
    }
}

#[test]
fn answers_name_near_edges_and_drop_failing_ones() -> Result<()> {
    let deployment = Deployment::start(1)?;
    deployment.wait_for_answer(SUBNETS[0], &[0, 1])?;
    deployment.wait_for_answer(SUBNETS[1], &[2, 3])?;

    deployment.cluster.edges[0].kill()?;
    deployment.wait_for_answer("0", &[1, 2, 3])?;
    deployment.proxies[1].set_corrupting(true);
    deployment.wait_for_answer(SUBNETS[0], &[2, 3])?;
    deployment.proxies[1].set_corrupting(false);
    deployment.proxies[2].set_blocked(Direction::ToClient, true);
    deployment.wait_for_answer(SUBNETS[0], &[3])?;
    assert_eq!(
        deployment.fetch_edge_list()?["answer"],
        serde_json::json!(["127.0.1.3"])
    );

    // The edge that stalled returns, while the one that corrupted stays out.
    deployment.proxies[2].set_blocked(Direction::ToClient, false);
    deployment.wait_for_answer("0", &[2, 3])?;

    deployment.cluster.origins[0].kill()?;
    wait_until("every probe fails", || {
        deployment.count_healthy_edges() == 0
    })?;
    let answer = deployment.run_dig("+short mirror.example A")?;
    assert!(
        !answer.is_empty()
            && answer
                .lines()
                .all(|address| address.starts_with("127.0.1.")),
        "{answer}"
    );
    Ok(())
}

#[test]
fn zone_has_its_static_records_and_negative_answers() -> Result<()> {
    let deployment = Deployment::start(1)?;
    for (query, expected) in [
        ("+short mirror.example CAA", &*format!("0 issue \"{CAA}\"")),
        ("+short +tcp MiRRor.example NS", "ns1.example.org."),
        ("+short +noedns mirror.example A", "127.0.1."),
        (
            "+short _acme-challenge.mirror.example TXT",
            "challenge.example.org.",
        ),
        (
            "+subnet=192.0.2.0/24 mirror.example A",
            "CLIENT-SUBNET: 192.0.2.0/24/24",
        ),
        (
            "mirror.example AAAA",
            "aa rd; QUERY: 1, ANSWER: 0, AUTHORITY: 1",
        ),
        ("absent.mirror.example A", "status: NXDOMAIN"),
        ("+dnssec mirror.example A", "flags: do;"),
        (
            "+subnet=192.0.2.0/24 absent.mirror.example A",
            "CLIENT-SUBNET: 192.0.2.0/24/0",
        ),
        (
            "+subnet=192.0.2.0/24 mirror.example AAAA",
            "CLIENT-SUBNET: 192.0.2.0/24/0",
        ),
        (
            "a.child.mirror.example TXT",
            "flags: qr rd; QUERY: 1, ANSWER: 0, AUTHORITY: 1, ADDITIONAL: 2",
        ),
        (
            "child.mirror.example NS",
            "flags: qr rd; QUERY: 1, ANSWER: 0, AUTHORITY: 1",
        ),
        ("child.mirror.example DS", "aa rd; QUERY: 1, ANSWER: 0"),
        ("+short a.b.wild.mirror.example TXT", "wildcard"),
        (
            "named.wild.mirror.example TXT",
            "aa rd; QUERY: 1, ANSWER: 0",
        ),
        ("a.named.wild.mirror.example TXT", "status: NXDOMAIN"),
        ("other.example A", "status: REFUSED"),
        (
            "+edns=1 +noednsnegotiation mirror.example A",
            "status: BADVERS",
        ),
    ] {
        let output = deployment.run_dig(query)?;
        assert!(
            output.contains(expected),
            "dig {query}: expected {expected:?} in\n{output}"
        );
    }
    Ok(())
}

#[test]
fn authentic_503_counts_as_healthy() -> Result<()> {
    let deployment = Deployment::start(3)?;
    let origins = &deployment.cluster.origins;
    origins[1].kill()?;
    origins[2].kill()?;
    wait_until("several rounds of probes get 503", || {
        origins[0].read_metrics().is_ok_and(|metrics| {
            metrics.sum(r#"splitkey_origin_probes_total{status="503"}"#) >= 12.0
        })
    })?;
    wait_until("every edge is healthy", || {
        deployment.count_healthy_edges() == 4
    })
}

#[test]
fn doctor_finds_a_misspelt_region_and_an_invalid_line_in_the_cidr_map() -> Result<()> {
    let deployment = Deployment::start(1)?;
    for (map, expected_code, expected_text) in [
        ("192.0.2.0/24 region-1", 0, "No check failed"),
        (
            "192.0.2.0/24 regoin-1",
            1,
            "region \"regoin-1\" has no edge",
        ),
        ("192.0.2.0/33 region-1", 1, "line 1"),
    ] {
        fs::write(deployment.dns_config.with_file_name("map.txt"), map)?;
        let output = Command::new(&deployment.cluster.binary)
            .args(["doctor", "--config"])
            .arg(&deployment.dns_config)
            .run_unchecked()?;
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
        assert!(output.stdout.contains(expected_text), "{output:?}");
    }
    Ok(())
}

#[test]
fn revoked_edge_leaves_dns_although_a_removed_origin_still_lists_it() -> Result<()> {
    let deployment = Deployment::start(3)?;
    let cluster = &deployment.cluster;
    let mut config: toml::Table = fs::read_to_string(&deployment.dns_config)?.parse()?;
    config["origins"] = vec![config["origins"][2].clone()].into();
    fs::write(&deployment.dns_config, config.to_string())?;
    Command::new(&cluster.binary)
        .args(["reload", "--config"])
        .arg(&deployment.dns_config)
        .run_checked()?;
    for arguments in ["origins remove origin-2", "revoke edge-0"] {
        cluster.create_admin_command(arguments).run_checked()?;
    }
    wait_until("the DNS server has dropped edge-0", || {
        (deployment.fetch_edge_list()).is_ok_and(|list| list["edges"][0]["name"] == "edge-1")
    })
}
