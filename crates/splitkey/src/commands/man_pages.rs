//! `splitkey man-pages`.

use std::path::PathBuf;

use anyhow::Context;
use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write splitkey.1 and a page for each subcommand
    directory: PathBuf,
}

pub fn run(Arguments { directory }: Arguments) -> anyhow::Result<()> {
    std::fs::create_dir_all(&directory)
        .and_then(|()| clap_mangen::generate_to(crate::Cli::command(), &directory))
        .with_context(|| format!("cannot write to {}", directory.display()))
}
