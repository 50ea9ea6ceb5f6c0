use std::path::PathBuf;

use clap::Parser;
use splitkey_checker::{check_history, history::read_history};

/// Checks a history that splitkey-faults recorded. Exits with 1 if it violates a guarantee
#[derive(Parser)]
struct Arguments {
    /// File of JSON lines
    history: PathBuf,
}

fn main() -> anyhow::Result<()> {
    check_history(&read_history(&Arguments::parse().history)?).print_verdict()
}
