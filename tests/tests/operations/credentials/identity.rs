//! What enrolment binds, the revocation of each role, and the rotation of the cluster CA.

use std::{fs, path::Path};

use anyhow::Result;
use serde_json::{Value, json};
use splitkey_admin_api::credentials::{ProbeQuorum, RenewCertificate};
use splitkey_harness::{Cluster, ClusterOptions, Node, RunCommand, Signal, wait_until};
use splitkey_link::{
    Authority, CredentialFiles, Credentials, Endpoint, Grant, Protocol, Role, read_pem, rpc,
};
use splitkey_load::{
    generator::{LoadGenerator, LoadOptions},
    history::Outcome,
};

use crate::{assert_contains, assert_failure, create_command, wait_for_load};

fn run_admin_command(cluster: &Cluster, arguments: &str) -> Result<String> {
    cluster.create_admin_command(arguments).run_checked()
}

/// One pooled connection to the first origin.
struct OpenConnection {
    runtime: tokio::runtime::Runtime,
    client: rpc::Client,
    credentials: Credentials,
    origin: Endpoint,
}

impl OpenConnection {
    /// Uses the credential files `STEM.pem` and `STEM.key` of the state directory.
    fn open(cluster: &Cluster, stem: &str) -> Result<Self> {
        let path = cluster.state_directory.join(stem);
        let credentials = Credentials::load(&CredentialFiles {
            ca_certificate: cluster.state_directory.join("cluster-ca.pem"),
            certificate: path.with_extension("pem"),
            private_key: path.with_extension("key"),
        })?;
        let connection = Self {
            runtime: tokio::runtime::Runtime::new()?,
            client: rpc::Client::new(credentials.clone()),
            credentials,
            origin: cluster.origins[0].read_config()?["origins"][0]
                .clone()
                .try_into()?,
        };
        assert!(connection.is_accepted(), "{stem}");
        Ok(connection)
    }

    fn is_accepted(&self) -> bool {
        (self
            .runtime
            .block_on(self.client.invoke(ProbeQuorum, &self.origin, &())))
        .is_ok()
    }

    /// Returns a future that completes when the origin closes a new consensus connection.
    fn open_consensus_connection(&self) -> Result<impl Future + use<>> {
        let connect = self
            .credentials
            .connect(&self.origin, Role::Origin, Protocol::Consensus);
        let mut stream = self.runtime.block_on(connect)?;
        Ok(async move { tokio::io::copy(&mut stream, &mut tokio::io::sink()).await })
    }

    fn can_renew(&self) -> bool {
        (self
            .runtime
            .block_on(self.client.invoke(RenewCertificate, &self.origin, &())))
        .is_ok()
    }
}

/// Runs `steps` beside downloads through the first two edges, none of which may fail. Its argument
/// waits for more of them.
fn run_under_load(
    cluster: &Cluster,
    steps: impl FnOnce(&dyn Fn() -> Result<()>) -> Result<()>,
) -> Result<()> {
    let options: LoadOptions =
        "--packages 100 --package-size 60kB --image-size 8MB --mix package=60,index=30,image=10 \
        --clients 24 --slow 0.9 --slow-rate 8MB --modes sha1=1,sha256=1 --duration 1h --threads 2"
            .parse()?;
    cluster.publish_corpus(&options.corpus, 1)?;
    let mut target = cluster.get_target();
    target.addresses.truncate(2);
    let load = LoadGenerator::start(&target, &options)?;
    let wait_for_downloads = || wait_for_load(&load, 200, 8);
    wait_for_downloads()?;
    steps(&wait_for_downloads)?;
    wait_for_downloads()?;
    let report = load.stop_and_report()?;
    report.ensure_correct()?;
    let failure_counts = (
        report.count_downloads(Outcome::Failed),
        report.interrupted_responses,
    );
    assert_eq!(failure_counts, (0, 0), "{report}");
    assert!(
        report
            .statuses
            .keys()
            .all(|status| [200, 304].contains(status)),
        "{report}"
    );
    Ok(())
}

#[test]
fn each_role_is_revoked_at_once_and_on_open_connections() -> Result<()> {
    let cluster = Cluster::start(3, 3)?;
    run_under_load(&cluster, |wait_for_downloads| {
        run_admin_command(&cluster, "enroll debian --role publisher --prefix /")?;
        run_admin_command(&cluster, "enroll operator --role admin")?;
        let mut revoke_member = cluster.create_admin_command("revoke origin-2");
        assert_failure(&mut revoke_member, &["origins remove origin-2"])?;
        assert_failure(
            &mut cluster.create_admin_command("revoke admin"),
            &["itself"],
        )?;
        for (name, stem) in [
            ("debian", "debian/publisher"),
            ("operator", "operator/publisher"),
            ("dns-0", "steering"),
            ("edge-2", "edge-2/edge"),
            ("origin-2", "origin-2/origin"),
        ] {
            let connection = OpenConnection::open(&cluster, stem)?;
            assert!(connection.can_renew(), "{name}");
            let mut consensus_closure = None;
            if name == "origin-2" {
                consensus_closure = Some(connection.open_consensus_connection()?);
                cluster.origins[2].terminate()?;
                run_admin_command(&cluster, "origins remove origin-2")?;
            }
            run_admin_command(&cluster, &format!("revoke {name}"))?;
            assert!(
                !connection.is_accepted() && !connection.can_renew(),
                "{name}"
            );
            if let Some(closure) = consensus_closure {
                let wait = async { tokio::time::timeout(splitkey_harness::TIMEOUT, closure).await };
                connection.runtime.block_on(wait)?;
            }
            wait_for_downloads()?;
        }
        Ok(())
    })?;

    // Without a quorum, a restarted origin has not applied its log.
    cluster.origins.iter().try_for_each(Node::kill)?;
    cluster.origins[0].start()?;
    wait_until("origin-0 answers", || {
        run_admin_command(&cluster, "origins list").is_ok()
    })?;
    let mut list = create_command(
        &cluster.state_directory,
        "origins list --config operator/admin.toml",
    )?;
    assert_failure(&mut list, &[])
}

#[test]
fn force_revokes_a_name_in_whichever_role_it_has() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let directory = cluster.create_directory()?;
    let enroll = format!(
        "enroll ci --role publisher --prefix / --output {}",
        directory.display()
    );
    run_admin_command(&cluster, &enroll)?;
    let connection =
        OpenConnection::open(&cluster, &directory.join("publisher").to_string_lossy())?;
    std::fs::remove_dir_all(cluster.state_directory.join("issued_certificates"))?;
    assert_failure(&mut cluster.create_admin_command("revoke ci"), &["--force"])?;
    run_admin_command(&cluster, "revoke --force ci")?;
    assert!(!connection.is_accepted());
    Ok(())
}

#[test]
fn a_publisher_cannot_administer() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    run_admin_command(&cluster, "enroll debian --role publisher --prefix /debian")?;
    let create_publisher_command = |arguments: &str| {
        create_command(
            &cluster.state_directory.join("debian"),
            &format!("{arguments} --config admin.toml"),
        )
    };
    create_publisher_command("status")?.run_checked()?;
    for arguments in [
        "revoke edge-0",
        "edges set edge-0 --region other",
        "origins remove origin-0",
        "recover --accept-data-loss",
    ] {
        assert_failure(
            &mut create_publisher_command(arguments)?,
            &["role publisher may only request"],
        )?;
    }
    Ok(())
}

fn reload_nodes(cluster: &Cluster) -> Result<()> {
    for (nodes, log_file) in [
        (&cluster.origins, "origin.log"),
        (&cluster.edges, "edge.log"),
    ] {
        for node in nodes {
            let path = cluster.state_directory.join(&node.name).join(log_file);
            let count_reloads =
                || fs::read_to_string(&path).map_or(0, |log| log.matches("reloaded").count());
            let reload_count = count_reloads();
            node.get_process().send_signal(Signal::HUP);
            wait_until("the node has reloaded", || count_reloads() > reload_count)?;
        }
    }
    Ok(())
}

#[test]
fn rotation_of_the_ca_fails_no_download_and_ends_what_the_old_key_signed() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions::new(3, 2))?;
    // Whoever holds the leaked key makes a credential that the site's directory does not list.
    let directory = cluster.create_directory()?;
    let enroll = format!(
        "enroll unlisted --role admin --output {}",
        directory.display()
    );
    run_admin_command(&cluster, &enroll)?;
    assert_failure(
        &mut cluster.create_admin_command("rotate-ca reissue"),
        &["rotate-ca trust"],
    )?;
    run_under_load(&cluster, |wait_for_downloads| {
        run_admin_command(&cluster, "rotate-ca trust")?;
        reload_nodes(&cluster)?;
        let unlisted =
            OpenConnection::open(&cluster, &directory.join("publisher").to_string_lossy())?;
        assert_failure(
            &mut cluster.create_admin_command("rotate-ca finish"),
            &["rotate-ca reissue"],
        )?;
        run_admin_command(&cluster, "rotate-ca reissue")?;
        reload_nodes(&cluster)?;
        wait_for_downloads()?;
        assert!(unlisted.is_accepted() && !unlisted.can_renew());
        run_admin_command(&cluster, "rotate-ca finish")?;
        reload_nodes(&cluster)?;
        assert!(!unlisted.is_accepted());
        assert!(OpenConnection::open(&cluster, "publisher")?.can_renew());
        cluster.publish_files(&[("after", "rotation")])
    })?;
    let proxy_url = cluster.start_local_proxy(&cluster.addresses)?;
    let mut curl = std::process::Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", &format!("{proxy_url}/after")]);
    assert_eq!(curl.run_checked()?, "rotation");
    for node in cluster.origins.iter().chain(&cluster.edges) {
        node.restart()?;
    }
    cluster.wait_until_serving(0)
}

/// Restarts the edge with a configuration that claims `region` and an IPv6 address, and returns
/// the region and the addresses that origins then report.
fn announce_placement(cluster: &Cluster, region: &str) -> Result<Value> {
    let edge = &cluster.edges[0];
    edge.set_config("region", region)?;
    edge.set_config("public_addresses", vec!["[::1]:1"])?;
    edge.restart()?;
    read_placement(cluster)
}

fn read_placement(cluster: &Cluster) -> Result<Value> {
    let edge = &cluster.get_status()?["edges"][0];
    Ok(json!([edge["region"], edge["public_addresses"]]))
}

fn replace_edge_credential(state_directory: &Path, source: &Path) -> Result<()> {
    for file in ["edge.pem", "edge.key"] {
        fs::rename(source.join(file), state_directory.join("edge-0").join(file))?;
    }
    Ok(())
}

#[test]
fn an_edge_is_where_the_site_put_it() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let (state, directory) = (&cluster.state_directory, cluster.create_directory()?);

    // A certificate of release 0.1.0 has no placement, so the first announcement is kept.
    let authority = Authority::from_pem(
        &read_pem(&state.join("cluster-ca.pem"))?,
        &read_pem(&state.join("cluster-ca.key"))?,
    )?;
    let issued = authority.issue_credential(
        Role::Edge,
        "edge-0",
        splitkey_harness::TIMEOUT * 100,
        &Grant::None,
    )?;
    fs::write(directory.join("edge.pem"), issued.certificate_pem)?;
    fs::write(directory.join("edge.key"), issued.private_key_pem)?;
    replace_edge_credential(state, &directory)?;
    cluster.publish_files(&[("file", "content")])?;
    assert_eq!(
        announce_placement(&cluster, "first")?,
        json!(["first", ["[::1]:1"]])
    );
    cluster.origins[0].restart()?;
    assert_eq!(
        announce_placement(&cluster, "second")?,
        json!(["first", ["[::1]:1"]])
    );

    let enroll = format!(
        "enroll edge-0 --region north --address 127.0.0.9 --output {}",
        directory.display()
    );
    run_admin_command(&cluster, &enroll)?;
    replace_edge_credential(state, &directory)?;
    assert_eq!(
        announce_placement(&cluster, "third")?,
        json!(["north", ["127.0.0.9:443"]])
    );

    let output = run_admin_command(&cluster, "edges set edge-0 --region south")?;
    assert_contains(&output, &["south", "127.0.0.9:7401"]);
    assert_eq!(
        announce_placement(&cluster, "fourth")?,
        json!(["south", ["127.0.0.9:443"]])
    );
    assert_failure(
        &mut cluster.create_admin_command("edges set edge-9 --region south"),
        &["edge-9"],
    )
}
