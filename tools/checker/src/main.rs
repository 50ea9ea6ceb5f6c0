#![forbid(unsafe_code)]
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;
use splitkey_checker::check_history;
use splitkey_checker::history::{read_history, read_json_lines};
use splitkey_checker::load::{Summarizer, merge_summaries};

/// Checks recorded histories against the documented guarantees
#[derive(Parser)]
enum Arguments {
    /// Check a history of splitkey-faults. Exits with 1 if it violates a guarantee
    Check { history: PathBuf },
    /// Check a history of splitkey-load, and print a JSON summary for `merge`
    Summarize {
        history: PathBuf,
        /// IP:PORT of an edge that `merge --kill-time` refers to; may be repeated
        #[arg(long)]
        victim_edge: Vec<SocketAddr>,
    },
    /// Check the summaries of all client machines. Exits with 1 if they violate a guarantee
    Merge {
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
        /// JSON lines of version, start_time and confirmation_time, in Unix microseconds
        #[arg(long)]
        publishes: PathBuf,
        /// Report how soon after this Unix time, in seconds, the victim edges' responses resumed
        #[arg(long)]
        kill_time: Option<f64>,
    },
}

fn main() -> Result<()> {
    match Arguments::parse() {
        Arguments::Check { history } => check_history(&read_history(&history)?).print_verdict(),
        Arguments::Summarize {
            history,
            victim_edge,
        } => {
            let mut summarizer = Summarizer::new(victim_edge);
            for entry in read_json_lines(&history)? {
                summarizer.add_entry(&entry?);
            }
            let summary = summarizer.into_summary();
            Ok(serde_json::to_writer(std::io::stdout().lock(), &summary)?)
        }
        Arguments::Merge {
            summaries,
            publishes,
            kill_time,
        } => {
            let read_summary = |path: &PathBuf| {
                let summary = read_json_lines(path)?.next();
                summary.with_context(|| format!("{} is empty", path.display()))?
            };
            let summaries: Vec<_> = summaries.iter().map(read_summary).collect::<Result<_>>()?;
            let publishes: Vec<_> = read_json_lines(&publishes)?.collect::<Result<_>>()?;
            let kill_time = kill_time.map(|seconds| (seconds * 1e6) as u64);
            merge_summaries(&summaries, &publishes, kill_time).print_verdict()
        }
    }
}
