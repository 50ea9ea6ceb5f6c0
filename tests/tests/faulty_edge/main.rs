//! An edge that misbehaves can delay and deny its own service, and nothing more.

mod key_isolation;
mod toward_clients;
mod toward_nodes;
mod truncation;

use std::net::Ipv4Addr;

use anyhow::Result;
use splitkey::config::load_config;
use splitkey_faulty_edge::FaultyEdge;
use splitkey_harness::{Cluster, wait_until};

/// Replaces edge 0 with a faulty edge that has its credential and addresses.
fn start_faulty_edge(cluster: &Cluster) -> Result<FaultyEdge> {
    cluster.edges[0].kill()?;
    let relay_address = (Ipv4Addr::LOCALHOST, cluster.group.reserve_ports(1)?).into();
    let edge = FaultyEdge::start(&load_config(&cluster.edges[0].config)?, relay_address)?;
    wait_until("the faulty edge is ready", || edge.is_ready())?;
    Ok(edge)
}
