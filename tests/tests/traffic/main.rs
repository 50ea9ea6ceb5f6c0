//! The operator's view of clients and limits on them, through a running cluster.

mod blocks;
mod rules;
mod statistics;

use std::{path::Path, process::Command};

use anyhow::Result;
use serde_json::Value;
use splitkey_harness::{Client, Cluster, Mode, RunCommand, wait_until};

/// Returns the first output of `splitkey ARGUMENTS --json` that satisfies `condition`.
fn wait_for_json(
    cluster: &Cluster,
    arguments: &str,
    condition: impl Fn(&Value) -> bool,
) -> Result<Value> {
    let mut report = Value::Null;
    let result = wait_until(&format!("`{arguments}` has the expected output"), || {
        let output = cluster
            .create_admin_command(arguments)
            .arg("--json")
            .run_checked();
        report = (output.ok())
            .and_then(|text| serde_json::from_str(&text).ok())
            .unwrap_or_default();
        condition(&report)
    });
    result.map_err(|error| error.context(format!("the last output was {report}")))?;
    Ok(report)
}

fn connect_from(
    cluster: &Cluster,
    source: [u8; 4],
    edge_index: usize,
    mode: Mode,
) -> Result<Client> {
    let context = mode
        .create_context_builder(&cluster.ca_certificate)?
        .build();
    Client::connect_from(
        source.into(),
        cluster.addresses[edge_index],
        &cluster.hostname,
        &context,
    )
}

/// Returns a download in digest mode.
fn create_get_command(cluster: &Cluster, path: &str, output_file: &Path) -> Command {
    let mut command = Command::new(&cluster.binary);
    command
        .args(["get", &cluster.get_url(0, path), "--output"])
        .arg(output_file)
        .arg("--cacert")
        .arg(&cluster.ca_certificate);
    command
}
