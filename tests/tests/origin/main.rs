//! The origin's handling of bad input, overload and shutdown, through a running cluster.

mod admission;
mod bad_input;
mod balancing;
mod choice;
mod descriptors;
mod serving;
mod tls_options;
mod workers;

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions};

/// Starts one origin with `settings`, each of the form `dotted.key=value`.
fn start_cluster(edge_count: usize, settings: &[&str]) -> Result<Cluster> {
    let options = ClusterOptions::new(1, edge_count);
    Cluster::start_with((settings.iter()).fold(options, |options, setting| {
        options.with_origin_setting(setting)
    }))
}
