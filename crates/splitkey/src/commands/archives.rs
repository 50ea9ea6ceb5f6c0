//! `splitkey archives`

use std::io::{self, Write};

use bytesize::ByteSize;
use splitkey_admin_api::publishing::{ArchiveSummary, GetArchiveSummaries};
use splitkey_catalog::state::CatalogPath;
use splitkey_publisher::{
    CommitOptions, Plan, PublishRequest, build_path_parser, format_unix_time, publish_plan,
};

use crate::admin::ConnectionOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    #[arg(default_value = "list")]
    action: Action,
    /// Directory of the site to add or remove
    #[arg(
        value_name = "PATH",
        value_parser = build_path_parser(),
        required_if_eq_any = [("action", "add"), ("action", "remove")]
    )]
    prefix: Option<CatalogPath>,
    #[command(flatten)]
    commit: CommitOptions,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Action {
    /// List the archives, each with its last publish
    List,
    /// Give a published directory a history of its own; `publish --prefix` does that too
    Add,
    /// Return an archive's paths to the enclosing archive; no file is withdrawn
    Remove,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    match (&arguments.prefix, arguments.action) {
        (None, _) => list_archives(&arguments).await,
        (Some(_), Action::List) => anyhow::bail!("`archives list` takes no PATH"),
        (Some(prefix), action) => change_archive(&arguments, prefix, action == Action::Add).await,
    }
}

fn convert_to_json(archive: &ArchiveSummary) -> serde_json::Value {
    let last_publish = archive.last_publish.as_ref().map(|publish| {
        serde_json::json!({"time": publish.time, "author": publish.author, "prefix": publish.prefix.to_string()})
    });
    serde_json::json!({
        "prefix": archive.prefix.to_string(),
        "file_count": archive.totals.file_count,
        "byte_count": archive.totals.byte_count,
        "generations": archive.generations,
        "last_publish": last_publish,
    })
}

async fn list_archives(arguments: &Arguments) -> anyhow::Result<()> {
    let session = arguments.connection.connect().await?;
    let archives = session.call(GetArchiveSummaries {}).await?;
    let mut output = io::stdout().lock();
    if arguments.commit.json {
        let archives = Vec::from_iter(archives.iter().map(convert_to_json));
        return Ok(writeln!(
            output,
            "{:#}",
            serde_json::json!({"archives": archives})
        )?);
    }
    writeln!(
        output,
        "    FILES        SIZE  GENERATIONS  LAST PUBLISH          AUTHOR            ARCHIVE"
    )?;
    for archive in archives {
        let publish = archive.last_publish.as_ref();
        writeln!(
            output,
            "{:>9}  {:>10}  {:>11}  {:20}  {:16}  {}",
            archive.totals.file_count,
            ByteSize(archive.totals.byte_count).to_string(),
            archive.generations.len(),
            publish.map_or("-".into(), |publish| format_unix_time(publish.time)
                .to_string()),
            publish.map_or("-", |publish| &publish.author),
            archive.prefix,
        )?;
    }
    Ok(())
}

async fn change_archive(
    arguments: &Arguments,
    prefix: &CatalogPath,
    is_archive: bool,
) -> anyhow::Result<()> {
    let session = arguments.connection.connect().await?;
    let action = if is_archive { "add" } else { "remove" };
    let request = PublishRequest {
        description: format!("archives {action} {prefix}"),
        prefix: Some(prefix.clone()),
        ..PublishRequest::default()
    };
    Ok(
        publish_plan(&session, &arguments.commit, request, async |planner| {
            Ok(Plan::from_iter([planner
                .plan_archive_change(prefix, is_archive)
                .await?]))
        })
        .await?,
    )
}
