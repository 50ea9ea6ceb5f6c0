//! `splitkey completions`.

use std::io::Write;

use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Arguments {
    /// Shell to generate the script for
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(
        arguments.shell,
        &mut crate::Cli::command(),
        "splitkey",
        &mut script,
    );
    Ok(std::io::stdout().write_all(&script)?)
}
