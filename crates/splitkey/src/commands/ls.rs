//! `splitkey ls`

use std::{
    collections::BTreeSet,
    io::{BufWriter, Write},
};

use splitkey_admin_api::publishing::Scope;
use splitkey_catalog::state::{CatalogPath, Content, Escaped};
use splitkey_publisher::{build_path_parser, format_unix_time, report_omitted_archives};

use crate::admin::ConnectionOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Path to list; symlinks are not followed
    #[arg(default_value = "/", value_parser = build_path_parser())]
    path: CatalogPath,
    /// List this generation instead of the current one
    #[arg(long)]
    generation: Option<u64>,
    /// Also list subdirectories
    #[arg(long, short = 'R')]
    recursive: bool,
    /// Print one JSON object per line, with each file's hash
    #[arg(long)]
    json: bool,
}

pub(super) fn convert_to_json(content: &Content) -> serde_json::Value {
    match content {
        Content::File(blob) => {
            serde_json::json!({"type": "file", "size": blob.size, "hash": blob.hash})
        }
        Content::Symlink(target) => {
            serde_json::json!({"type": "symlink", "target": Escaped(target).to_string()})
        }
        Content::Directory => serde_json::json!({"type": "directory"}),
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let session = arguments.connection.connect().await?;
    let (generation, entry) = session
        .find_entry(arguments.generation, &arguments.path)
        .await?;
    let scope = if arguments.recursive {
        Scope::Descendants
    } else {
        Scope::Children
    };
    let entries = match entry.content {
        Content::Directory => {
            let mut omitted = BTreeSet::new();
            let entries =
                (session.list_retained_entries(generation, &arguments.path, scope, &mut omitted))
                    .await?;
            report_omitted_archives(&omitted);
            entries
        }
        _ => vec![(arguments.path, Some(entry))],
    };
    let has_expiries =
        (entries.iter().flat_map(|(_, entry)| entry)).any(|entry| entry.expiry.is_some());
    let clock = match has_expiries {
        true => Some(session.read_clock().await?),
        false => None,
    };
    let mut output = BufWriter::new(std::io::stdout().lock());
    for (path, entry) in entries
        .into_iter()
        .filter_map(|(path, entry)| Some((path, entry?)))
    {
        let expires_at =
            (entry.expiry.zip(clock)).map(|(expiry, clock)| clock.estimate_unix_time(expiry));
        if arguments.json {
            let mut object = convert_to_json(&entry.content);
            object["path"] = path.to_string().into();
            object["expires_at"] = expires_at.into();
            writeln!(output, "{object}")?;
            continue;
        }
        match entry.content {
            Content::File(blob) => write!(output, "{:>12}  {path}", blob.size)?,
            Content::Symlink(target) => {
                write!(output, "{:>12}  {path} -> {}", "symlink", Escaped(&target))?
            }
            Content::Directory => write!(output, "{:>12}  {path}/", "directory")?,
        }
        match expires_at {
            Some(time) => writeln!(output, "  (expires {})", format_unix_time(time))?,
            None => writeln!(output)?,
        }
    }
    Ok(output.flush()?)
}
