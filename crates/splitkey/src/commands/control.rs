//! `splitkey reload` and `splitkey restart`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use crate::daemon::{Request, send_request};

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration with which the node is running on this machine
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run(arguments: Arguments, request: Request) -> anyhow::Result<()> {
    let message = send_request(&arguments.config, request).await?;
    Ok(writeln!(io::stdout(), "{message}")?)
}
