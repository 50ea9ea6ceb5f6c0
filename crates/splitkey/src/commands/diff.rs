//! `splitkey diff`

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{BufWriter, Write},
};

use splitkey_admin_api::publishing::{GetGeneration, Scope};
use splitkey_catalog::state::{CatalogPath, Content};
use splitkey_publisher::{build_path_parser, report_omitted_archives};

use super::ls::convert_to_json;
use crate::admin::ConnectionOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// The generation to compare from
    old: u64,
    /// The generation to compare to [default: the current one]
    new: Option<u64>,
    /// Compare only the paths below this directory of the site
    #[arg(long, value_name = "PATH", default_value = "/", value_parser = build_path_parser())]
    prefix: CatalogPath,
    /// Print one JSON object per line, with both versions of each path
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (session, prefix) = (arguments.connection.connect().await?, &arguments.prefix);
    let generations = match arguments.new {
        Some(new) => [arguments.old, new],
        None => [arguments.old, session.call(GetGeneration {}).await?],
    };
    // The old and the new content of each path.
    let mut versions: BTreeMap<CatalogPath, [Option<Content>; 2]> = BTreeMap::new();
    let (mut has_directory, mut omitted) = (false, BTreeSet::new());
    for (index, generation) in generations.into_iter().enumerate() {
        let own_entry = (session.get_entries(generation, std::slice::from_ref(prefix))).await?;
        has_directory |=
            (own_entry.iter().flatten()).any(|entry| entry.content == Content::Directory);
        let scope = Scope::ChangedSince(generations[1 - index]);
        for (path, entry) in
            (session.list_retained_entries(generation, prefix, scope, &mut omitted)).await?
        {
            versions.entry(path).or_default()[index] = entry.map(|entry| entry.content);
        }
    }
    // A directory that leads to such an archive may only seem absent.
    versions.retain(|path, _| !omitted.iter().any(|archive| archive.overlaps(path)));
    report_omitted_archives(&omitted);
    anyhow::ensure!(
        has_directory,
        "--prefix {prefix} is a directory in neither generation"
    );
    let mut output = BufWriter::new(std::io::stdout().lock());
    for (path, [old, new]) in versions {
        let change = match (&old, &new) {
            // Only its expiry time differs.
            _ if old == new => continue,
            (None, _) => "added",
            (_, None) => "removed",
            _ => "changed",
        };
        if arguments.json {
            let [old, new] = [old, new].map(|content| content.as_ref().map(convert_to_json));
            let object = serde_json::json!({"change": change, "path": path.to_string(), "old": old, "new": new});
            writeln!(output, "{object}")?;
        } else {
            let is_directory = new.or(old) == Some(Content::Directory);
            writeln!(
                output,
                "{change:7}  {path}{}",
                if is_directory { "/" } else { "" }
            )?;
        }
    }
    Ok(output.flush()?)
}
