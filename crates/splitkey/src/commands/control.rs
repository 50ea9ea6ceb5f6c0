//! `splitkey reload` and `splitkey restart`.

use std::{
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::anyhow;

use crate::daemon::{Request, send_request};

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration with which the node is running on this machine
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Stop waiting for the outcome after this long
    #[arg(long, value_name = "DURATION", default_value = "90s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub async fn run(arguments: Arguments, request: Request) -> anyhow::Result<()> {
    let Arguments { config, timeout } = arguments;
    let reply = tokio::time::timeout(timeout, send_request(&config, request)).await;
    let message = reply.map_err(|_| {
        anyhow!(
            "no outcome within --timeout {timeout:?}; the node may still finish, so check its /ready, its log and its disks"
        )
    })??;
    Ok(writeln!(io::stdout(), "{message}")?)
}
