//! `splitkey remove`

use splitkey_catalog::state::CatalogPath;
use splitkey_publisher::{
    CommitOptions, PublishError, PublishRequest, Session, build_path_parser, print_diagnostic,
    publish_plan,
};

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
    let result = publish_plan(&session, &commit, request, async |planner| {
        planner.plan_removal(&paths).await
    });
    finish_withdrawal(&session, &commit, &paths, result.await).await
}

/// Returns `result`, that of a withdrawal of `paths`. A restore may have lost the absent ones, which must then stay absent.
pub(super) async fn finish_withdrawal(
    session: &Session,
    commit: &CommitOptions,
    paths: &[CatalogPath],
    result: Result<(), PublishError>,
) -> anyhow::Result<()> {
    if matches!(result, Err(PublishError::InvalidRequest(_)))
        && !commit.dry_run
        && !paths.is_empty()
        && let Err(error) = session.record_lost_withdrawals(paths).await
    {
        print_diagnostic!("warning: cannot record the absent paths for later lists: {error:#}");
    }
    Ok(result?)
}

/// `paths` must not be empty.
pub(super) fn describe_paths(paths: &[CatalogPath]) -> String {
    match paths.len() - 1 {
        0 => paths[0].to_string(),
        other_count => format!("{} and {other_count} more", paths[0]),
    }
}
