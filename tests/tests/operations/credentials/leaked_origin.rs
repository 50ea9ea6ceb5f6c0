//! The remedy for a leaked origin works although that origin keeps running.

use std::fs;

use anyhow::Result;
use splitkey_harness::{Cluster, Node, RunCommand, wait_until};
use splitkey_link::{CredentialFiles, Credentials, Endpoint, Role, rpc};

use super::read_link_address;
use crate::create_command;

fn count_links(edge: &Node, origin: &Node) -> f64 {
    let name = format!("splitkey_edge_links{{origin=\"{}\"}}", origin.name);
    edge.read_metrics()
        .map_or(f64::NAN, |metrics| metrics.sum(&name))
}

/// Returns whether `peer` answers a request that has the credential of edge-0.
fn accepts_first_edge(cluster: &Cluster, peer: &Node) -> Result<bool> {
    let state = &cluster.state_directory;
    let client = rpc::Client::new(Credentials::load(&CredentialFiles {
        ca_certificate: state.join("cluster-ca.pem"),
        certificate: state.join("edge-0/edge.pem"),
        private_key: state.join("edge-0/edge.key"),
    })?);
    let endpoint = Endpoint {
        name: peer.name.clone(),
        address: read_link_address(peer),
    };
    let call = client.call::<()>(&endpoint, Role::Edge, "/undeclared", &());
    let result = tokio::runtime::Runtime::new()?.block_on(call);
    Ok(matches!(result, Err(rpc::Error::Status { status, .. }) if status == 404))
}

#[test]
fn a_removed_origin_cannot_withhold_revocations() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    let (leaked_origin, edge) = (&cluster.origins[2], &cluster.edges[1]);
    // The edge takes its membership from the only origin that it lists, and discovers the others.
    edge.set_config("origins", vec![edge.read_config()?["origins"][2].clone()])?;
    edge.restart()?;
    wait_until("the edge has discovered origin-0", || {
        count_links(edge, &cluster.origins[0]) > 0.0
    })?;
    assert!(accepts_first_edge(&cluster, edge)?);

    for arguments in [
        "origins remove origin-2",
        "revoke origin-2",
        "revoke edge-0",
    ] {
        cluster.create_admin_command(arguments).run_checked()?;
    }
    wait_until("the edge refuses edge-0", || {
        accepts_first_edge(&cluster, edge).is_ok_and(|is_accepted| !is_accepted)
    })?;
    wait_until("the edge has no link to origin-2", || {
        count_links(edge, leaked_origin) == 0.0
    })?;
    cluster.wait_until_serving(1)
}

#[test]
fn rotation_closes_links_to_an_origin_that_has_only_the_old_ca() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let (leaked_origin, edge) = (&cluster.origins[2], &cluster.edges[0]);
    wait_until("the edge has a link to origin-2", || {
        count_links(edge, leaked_origin) > 0.0
    })?;
    cluster
        .create_admin_command("origins remove origin-2")
        .run_checked()?;
    fs::remove_file(leaked_origin.config.with_extension("pem"))?;
    for step in ["trust", "reissue", "finish"] {
        cluster
            .create_admin_command(&format!("rotate-ca {step}"))
            .run_checked()?;
        for node in cluster.origins[..2].iter().chain([edge]) {
            create_command(&cluster.state_directory, "reload --config")?
                .arg(&node.config)
                .run_checked()?;
        }
    }
    wait_until("the edge has no link to origin-2", || {
        count_links(edge, leaked_origin) == 0.0
    })?;
    cluster.wait_until_serving(0)
}
