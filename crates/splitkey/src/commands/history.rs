//! `splitkey history`

use std::io::Write;

use bytesize::ByteSize;
use splitkey_admin_api::publishing::GetHistory;
use splitkey_publisher::format_unix_time;

use crate::admin::ConnectionOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (generations, immutable_prefixes) = arguments
        .connection
        .connect()
        .await?
        .call(GetHistory {})
        .await?;
    let immutable_prefixes = Vec::from_iter(immutable_prefixes.iter().map(ToString::to_string));
    let mut output = std::io::stdout().lock();
    if arguments.json {
        let history = serde_json::json!({"generations": generations, "immutable_prefixes": immutable_prefixes});
        return Ok(writeln!(output, "{history:#}")?);
    }
    writeln!(
        output,
        "GENERATION  PUBLISHED              CHANGES      FILES        SIZE  DESCRIPTION"
    )?;
    for summary in generations {
        writeln!(
            output,
            "{:>10}  {}  {:>8}  {:>9}  {:>10}  {}",
            summary.generation,
            format_unix_time(summary.published_at),
            summary.change_count,
            summary.totals.file_count,
            ByteSize(summary.totals.byte_count).to_string(),
            summary.description,
        )?;
    }
    if !immutable_prefixes.is_empty() {
        writeln!(
            output,
            "\nImmutable prefixes: {}",
            immutable_prefixes.join(" ")
        )?;
    }
    Ok(())
}
