//! `splitkey remove`

use splitkey_catalog::state::CatalogPath;
use splitkey_publisher::{CommitOptions, build_path_parser, publish_plan};

use crate::admin::ConnectionOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Files, symlinks or whole directories; the leading slash is optional
    #[arg(required = true, value_name = "PATH", value_parser = build_path_parser())]
    paths: Vec<CatalogPath>,
    #[command(flatten)]
    commit: CommitOptions,
}

pub async fn run(
    Arguments {
        connection,
        paths,
        commit,
    }: Arguments,
) -> anyhow::Result<()> {
    let description = match paths.len() - 1 {
        0 => format!("remove {}", paths[0]),
        other_count => format!("remove {} and {other_count} more", paths[0]),
    };
    let session = connection.connect().await?;
    publish_plan(&session, &commit, &description, async |planner| {
        planner.plan_removal(&paths).await
    })
    .await
}
