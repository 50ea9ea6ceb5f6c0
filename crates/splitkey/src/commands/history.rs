//! `splitkey history`

use std::{collections::BTreeMap, io::Write};

use bytesize::ByteSize;
use splitkey_admin_api::publishing::{
    GetArchiveSummaries, GetGeneration, GetHistory, GetHolds, GetProvenances, GetRetainedPrefixes,
};
use splitkey_catalog::state::sanitize_description;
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
    let session = arguments.connection.connect().await?;
    // `--if-generation` needs the current generation's newest number.
    let current_number = session.call(GetGeneration {}).await?;
    let (generations, immutable_prefixes) = session.call(GetHistory {}).await?;
    let provenances = session
        .call(GetProvenances {
            first_generation: 0,
        })
        .await?;
    let retained_prefixes = session.call(GetRetainedPrefixes {}).await?;
    let archives = session.call(GetArchiveSummaries {}).await?;
    let thinned_before = BTreeMap::from_iter(
        (archives.iter()).filter_map(|own| Some((own.prefix.to_string(), own.thinned_before?))),
    );
    let holds = session.call(GetHolds {}).await?;
    let holds = Vec::from_iter(holds.iter().map(ToString::to_string));
    let newest_generation = generations.last().map(|summary| summary.generation);
    let get_number = |generation: u64| match Some(generation) == newest_generation {
        true => generation.max(current_number),
        false => generation,
    };
    let get_author = |generation| Some(provenances.get(&generation)?.author.as_str());
    let immutable_prefixes = Vec::from_iter(immutable_prefixes.iter().map(ToString::to_string));
    let mut output = std::io::stdout().lock();
    if arguments.json {
        let generations = Vec::from_iter(generations.iter().map(|summary| {
            let provenance = provenances.get(&summary.generation);
            let prefix = provenance.and_then(|provenance| provenance.prefix.as_ref());
            let mut object = serde_json::json!(summary);
            object["generation"] = get_number(summary.generation).into();
            object["first_number"] = summary.generation.into();
            object["author"] = get_author(summary.generation).into();
            object["prefix"] = prefix.map(ToString::to_string).into();
            let retained_prefix = retained_prefixes.get(&summary.generation).cloned();
            object["retained_prefix"] = retained_prefix.unwrap_or_default().to_string().into();
            object
        }));
        let history = serde_json::json!({"generations": generations, "immutable_prefixes": immutable_prefixes, "holds": holds, "thinned_before": thinned_before});
        return Ok(writeln!(output, "{history:#}")?);
    }
    writeln!(
        output,
        "GENERATION  PUBLISHED              CHANGES      FILES        SIZE  AUTHOR            DESCRIPTION"
    )?;
    for summary in generations {
        let retained_prefix = retained_prefixes.get(&summary.generation);
        writeln!(
            output,
            "{:>10}  {}  {:>8}  {:>9}  {:>10}  {:16}  {}{}",
            summary.generation,
            format_unix_time(summary.published_at),
            summary.change_count,
            summary.totals.file_count,
            ByteSize(summary.totals.byte_count).to_string(),
            get_author(summary.generation).unwrap_or("-"),
            retained_prefix.map_or_else(String::new, |prefix| format!("[only {prefix}] ")),
            sanitize_description(&summary.description),
        )?;
    }
    if let Some(newest) = newest_generation.filter(|newest| *newest < current_number) {
        writeln!(
            output,
            "{current_number:>10}  (no change since generation {newest})"
        )?;
    }
    let thinned = thinned_before.iter();
    let thinned = thinned.map(|(prefix, number)| format!("{prefix} (before {number})"));
    for (title, prefixes) in [
        ("Thinned by age, past max_generations", thinned.collect()),
        ("Immutable prefixes", immutable_prefixes),
        ("Held prefixes", holds),
    ] {
        if !prefixes.is_empty() {
            writeln!(output, "\n{title}: {}", prefixes.join(" "))?;
        }
    }
    Ok(())
}
