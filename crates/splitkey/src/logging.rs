//! Structured log on standard error.

use std::io::IsTerminal;

use anyhow::Context;
use tracing_subscriber::EnvFilter;

const FILTER_VARIABLE: &str = "SPLITKEY_LOG";
const DEFAULT_FILTER: &str = "info,openraft=off,hickory_server=warn";

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum LogFormat {
    /// One line of `key=value` fields per event
    #[default]
    Text,
    /// One JSON object per event
    Json,
}

pub fn initialize_logging(format: LogFormat) -> anyhow::Result<()> {
    let directives = std::env::var(FILTER_VARIABLE).unwrap_or_default();
    let filter = EnvFilter::try_new(format!("{DEFAULT_FILTER},{directives}"))
        .with_context(|| format!("invalid {FILTER_VARIABLE}={directives:?}"))?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        // Reporting a failed write would panic when the log's disk is full.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}
