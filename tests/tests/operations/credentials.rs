mod identity;
mod leaked_origin;

use std::{fs, io::Read, net::TcpStream, path::Path, process::Command, time::SystemTime};

use anyhow::Result;
use openssl::{
    ssl::{SslConnector, SslMethod},
    x509::X509,
};
use splitkey_harness::{Cluster, Mode, Node, RunCommand, wait_until};
use splitkey_link::{
    CredentialFiles, Credentials, Endpoint, Grant, PeerIdentity, Role,
    digest::BLOB_ALPN,
    fill::{self, Purpose, SegmentRequest},
    fleet::{Heartbeat, SendHeartbeat},
    rpc,
};
use splitkey_store::{BlobRef, Segment};

use crate::{assert_contains, assert_failure, create_command, create_site};

fn read_identity(certificate: &Path) -> Result<PeerIdentity> {
    PeerIdentity::from_certificate(&X509::from_pem(&fs::read(certificate)?)?.to_der()?)
}

fn read_link_address(node: &Node) -> String {
    let config = node.read_config().unwrap();
    config["link_address"].as_str().unwrap().to_owned()
}

/// Enrolls `name` again, and replaces its certificate and key in `directory`.
fn replace_credential(
    cluster: &Cluster,
    role: &str,
    name: &str,
    directory: &str,
    lifetime: &str,
) -> Result<PeerIdentity> {
    let (output, directory) = (
        cluster.create_directory()?,
        cluster.state_directory.join(directory),
    );
    let arguments =
        format!("enroll {name} --role {role} --address 127.0.0.1 --lifetime {lifetime}");
    cluster
        .create_admin_command(&arguments)
        .args((role == "publisher").then_some("--prefix=/"))
        .arg("--output")
        .arg(&output)
        .run_checked()?;
    for file in [format!("{role}.key"), format!("{role}.pem")] {
        fs::rename(output.join(&file), directory.join(&file))?;
    }
    read_identity(&directory.join(format!("{role}.pem")))
}

#[test]
fn an_enrolled_edge_gets_no_secret_but_its_own_key() -> Result<()> {
    let site = create_site()?;
    let mut private_keys = Vec::new();
    for entry in fs::read_dir(site.path().join("edge"))? {
        private_keys.extend(
            Some(fs::read_to_string(entry?.path())?).filter(|text| text.contains("PRIVATE KEY")),
        );
    }
    assert_eq!(private_keys.concat().matches("BEGIN").count(), 1);
    for file in ["cluster-ca.key", "publisher.key", "origin/origin.key"] {
        assert_ne!(fs::read_to_string(site.path().join(file))?, private_keys[0]);
    }
    Ok(())
}

#[test]
fn an_edge_credential_cannot_administer_or_pass_as_the_site() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    cluster.publish_files(&[("file", "content")])?;
    let state = &cluster.state_directory;
    fs::create_dir(state.join("tree"))?;
    fs::write(state.join("tree/file"), "replaced")?;
    for (role, file_stem) in [("edge", "edge-0/edge."), ("steering", "steering.")] {
        let config = fs::read_to_string(&cluster.admin_config)?.replace("publisher.", file_stem);
        fs::write(state.join("other.toml"), config)?;
        for arguments in [
            "publish tree",
            "remove file",
            "rollback 0",
            "status",
            "ls",
            "history",
            "revoke --force edge-1",
            &format!("origins add edge-0 {}", cluster.addresses[0]),
            "bootstrap --timeout 1s",
        ] {
            let mut command = create_command(state, &format!("{arguments} --config other.toml"))?;
            assert_failure(&mut command, &[&format!("role {role} may only request")])?;
        }
    }
    assert_eq!(cluster.get_generation()?, 1);
    assert_eq!(cluster.get(1, "/file")?.get_text(), "content");

    // The edge presents its own certificate for this protocol. Even a client that trusts the
    // cluster CA does not take it for the site's.
    let mut connector = SslConnector::builder(SslMethod::tls_client())?;
    connector.set_ca_file(state.join("cluster-ca.pem"))?;
    connector.set_alpn_protos(&[&[BLOB_ALPN.len() as u8], BLOB_ALPN.as_bytes()].concat())?;
    let result = connector
        .build()
        .connect(&cluster.hostname, TcpStream::connect(cluster.addresses[0])?);
    assert_contains(&result.unwrap_err().to_string(), &["hostname mismatch"]);
    Ok(())
}

#[test]
fn a_revoked_edge_is_disconnected_and_stays_refused_after_restarts() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    cluster.publish_files(&[("file", "content")])?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    assert_eq!(client.get("/file", &[])?.status, 200);
    assert_failure(
        &mut cluster.create_admin_command("revoke edge-9"),
        &["edge-9", "--force"],
    )?;
    cluster
        .create_admin_command("revoke edge-0")
        .run_checked()?;
    wait_until("edge-0 has lost its links", || !cluster.edges[0].is_ready())?;
    assert!(client.stream.read_exact(&mut [0]).is_err());
    assert!(cluster.get(0, "/file").is_err());
    cluster
        .create_admin_command("revoke edge-0")
        .run_checked()?;

    cluster.edges[0].kill()?;
    for origin in &cluster.origins {
        origin.restart()?;
    }
    cluster.edges[0].start()?;
    wait_until("edge-0 listens", || {
        TcpStream::connect(cluster.addresses[0]).is_ok()
    })?;
    cluster.wait_until_serving(1)?;
    assert!(cluster.get(0, "/file").is_err());
    let mut doctor = create_command(&cluster.state_directory, "doctor --config edge-0/edge.toml")?;
    assert_failure(
        &mut doctor,
        &["FAIL  origin-0", "FAIL  origin-1", "FAIL  origin-2"],
    )?;
    let status = cluster.get_status()?;
    assert_eq!(status["revoked_edges"], serde_json::json!(["edge-0"]));
    assert_eq!(status["edges"].as_array().unwrap().len(), 1);
    Ok(())
}

#[test]
fn restarted_nodes_refuse_a_revoked_edge_before_they_have_caught_up() -> Result<()> {
    let cluster = Cluster::start(2, 2)?;
    cluster.publish_files(&[("file", "content")])?;
    assert_eq!(cluster.get(1, "/file")?.get_text(), "content");
    let directory = cluster.state_directory.join("edge-0");
    let credentials = Credentials::load(&CredentialFiles {
        ca_certificate: cluster.state_directory.join("cluster-ca.pem"),
        certificate: directory.join("edge.pem"),
        private_key: directory.join("edge.key"),
    })?;
    let heartbeat = Heartbeat {
        placement: splitkey_link::Placement {
            region: "region-0".into(),
            link_address: read_link_address(&cluster.edges[0]),
            public_addresses: Vec::new(),
        },
        capacity_bytes_per_second: None,
        load: Default::default(),
        cursor: None,
    };
    let segment = Segment::from_offset(BlobRef::from_content(b"content"), 0);
    let runtime = tokio::runtime::Runtime::new()?;
    let (origin, peer) = (&cluster.origins[0], &cluster.edges[1]);
    // Returns whether each kind of request is authorized with the credential of edge-0.
    let send_requests = || {
        let [origin, peer] = [origin, peer].map(|node| Endpoint {
            name: node.name.clone(),
            address: read_link_address(node),
        });
        runtime.block_on(async {
            let client = rpc::Client::new(credentials.clone());
            let fill_client = fill::Client::new(credentials.clone());
            let read_segment = async |endpoint, role| {
                let request = SegmentRequest::new(segment, Purpose::Fill);
                match fill_client.request_segment(endpoint, role, request).await {
                    Err(rpc::Error::Status { status, .. }) => status == 404,
                    result => result.is_ok(),
                }
            };
            let reply = client.invoke(SendHeartbeat, &origin, &heartbeat);
            let renewal = client.call::<String>(&origin, Role::Origin, "/edge/renew", &());
            [
                reply.await.is_ok(),
                renewal.await.is_ok(),
                read_segment(&origin, Role::Origin).await,
                read_segment(&peer, Role::Edge).await,
            ]
        })
    };
    assert_eq!(send_requests(), [true; 4]);

    // origin-0 returns to a catalog from before the revocation, and has no quorum.
    let (catalog, backup) = (
        origin.data_directory.join("catalog"),
        cluster.create_directory()?,
    );
    Command::new("cp")
        .arg("-aT")
        .args([&catalog, &backup])
        .run_checked()?;
    cluster
        .create_admin_command("revoke edge-0")
        .run_checked()?;
    peer.terminate()?;
    cluster.origins.iter().try_for_each(Node::kill)?;
    fs::remove_dir_all(&catalog)?;
    fs::rename(backup, catalog)?;
    for node in [origin, peer] {
        node.start()?;
        wait_until("the node listens", || {
            TcpStream::connect(read_link_address(node)).is_ok()
        })?;
    }
    assert_eq!(send_requests(), [false; 4]);

    cluster.origins[1].start()?;
    origin.wait_until_ready()?;
    peer.wait_until_ready()?;
    assert_eq!(send_requests(), [false; 4]);
    Ok(())
}

#[test]
fn credentials_are_renewed_before_they_expire() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    cluster.publish_files(&[("file", "content")])?;
    cluster
        .create_admin_command("revoke edge-1")
        .run_checked()?;
    let mut certificates = Vec::new();
    for (role, node) in [
        ("edge", &cluster.edges[1]),
        ("origin", &cluster.origins[0]),
        ("edge", &cluster.edges[0]),
    ] {
        node.kill()?;
        let identity = replace_credential(&cluster, role, &node.name, &node.name, "15s")?;
        certificates.push((node.config.with_extension("pem"), identity));
        node.start()?;
    }
    let identity = replace_credential(&cluster, "publisher", "admin", "", "15s")?;
    let last_expiry = identity.not_after + std::time::Duration::from_secs(1);
    certificates.push((cluster.state_directory.join("publisher.pem"), identity));
    while SystemTime::now() < last_expiry {
        // Any administrative command renews the publisher's credential.
        cluster.create_admin_command("status").run_unchecked()?;
        std::thread::sleep(std::time::Duration::from_millis(500));
    }

    for (path, first) in &certificates[1..] {
        let current = read_identity(path)?;
        assert!(current.not_after > first.not_after, "{path:?}");
        assert_eq!(current.get_lifetime(), first.get_lifetime());
        assert_eq!(
            PeerIdentity {
                not_before: first.not_before,
                not_after: first.not_after,
                ..current
            },
            *first
        );
    }
    // New links need the renewed certificates: one from memory and the other from disk.
    cluster.origins[0].restart()?;
    cluster.wait_until_serving(0)?;
    assert_eq!(cluster.get_generation()?, 1);

    cluster.edges[1].kill()?;
    let mut revoked_edge =
        create_command(&cluster.state_directory, "edge --config edge-1/edge.toml")?;
    assert_failure(
        &mut revoked_edge,
        &["edge.pem expired at", "splitkey enroll"],
    )
}

#[test]
fn an_origin_refuses_a_ca_key_that_would_issue_invalid_certificates() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.origins[0].kill()?;
    cluster.origins[0].set_config("ca_private_key", "origin.key")?;
    let mut origin = create_command(
        &cluster.state_directory,
        "origin --config origin-0/origin.toml",
    )?;
    assert_failure(&mut origin, &["key `ca_private_key`", "does not match"])
}

#[test]
fn enrolling_a_name_again_changes_only_what_the_options_state() -> Result<()> {
    let (site, outputs) = (create_site()?, tempfile::tempdir()?);
    let enroll = |arguments: &str| {
        create_command(
            site.path(),
            &format!("enroll --config admin.toml {arguments}"),
        )
    };
    let enroll_elsewhere = |arguments: &str, file: &str| {
        let output = tempfile::tempdir_in(&outputs)?;
        enroll(arguments)?
            .arg("--output")
            .arg(output.path())
            .run_checked()?;
        let identity = read_identity(&output.path().join(file))?;
        anyhow::Ok(((*identity.grant).clone(), identity.get_lifetime()))
    };
    let create_prefixes = |prefix: &str| Grant::Prefixes(vec![prefix.into()]);

    // Release 0.2.0 left only the credential's own directory.
    enroll("debian --role publisher --prefix /debian")?.run_checked()?;
    let _ = fs::remove_dir_all(site.path().join("issued_certificates"));
    assert_eq!(
        enroll_elsewhere("debian --role publisher", "publisher.pem")?.0,
        create_prefixes("/debian")
    );
    enroll("debian --role publisher --prefix /debian/pool --output second")?.run_checked()?;
    assert_eq!(
        enroll_elsewhere("debian --role publisher", "publisher.pem")?.0,
        create_prefixes("/debian/pool")
    );
    fs::remove_dir_all(site.path().join("issued_certificates"))?;
    assert_failure(
        &mut enroll("debian --role publisher --output third")?,
        &["differ; pass --prefix"],
    )?;

    let expected = enroll_elsewhere(
        "tokyo --region asia --address 127.0.0.7 --link-address 127.0.0.8:9 --lifetime 30d",
        "edge.pem",
    )?;
    for arguments in ["tokyo --address 127.0.0.7", "tokyo"] {
        assert_eq!(enroll_elsewhere(arguments, "edge.pem")?, expected);
    }
    Ok(())
}

#[test]
fn an_origin_is_enrolled_in_its_region() -> Result<()> {
    let site = create_site()?;
    for (options, directory) in [
        ("--region asia --address 127.0.0.2", "tokyo"),
        ("--output renewed", "renewed"),
    ] {
        let arguments = format!("enroll --config admin.toml tokyo --role origin {options}");
        create_command(site.path(), &arguments)?.run_checked()?;
        let config: toml::Table =
            fs::read_to_string(site.path().join(directory).join("origin.toml"))?.parse()?;
        assert_eq!(config.get("region"), Some(&"asia".into()));
    }
    Ok(())
}
