//! `splitkey remove`

use splitkey_catalog::state::CatalogPath;
use splitkey_publisher::{CommitOptions, PublishRequest, build_path_parser, publish_plan};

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
    let request = PublishRequest {
        description: format!("remove {}", describe_paths(&paths)),
        prefix: Some(CatalogPath::find_common_prefix(&paths)),
        ..PublishRequest::default()
    };
    let session = connection.connect().await?;
    Ok(publish_plan(&session, &commit, request, async |planner| {
        planner.plan_removal(&paths).await
    })
    .await?)
}

/// `paths` must not be empty.
pub(super) fn describe_paths(paths: &[CatalogPath]) -> String {
    match paths.len() - 1 {
        0 => paths[0].to_string(),
        other_count => format!("{} and {other_count} more", paths[0]),
    }
}
