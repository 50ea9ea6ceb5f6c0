//! `splitkey rollback`

use splitkey_catalog::state::CatalogPath;
use splitkey_publisher::{
    CommitOptions, PublishRequest, ReplacementOptions, build_path_parser, publish_plan,
};

use crate::admin::ConnectionOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// A generation that `splitkey history` lists
    generation: u64,
    /// Restore only this path of the site; required if several archives have changed since
    #[arg(long, value_name = "PATH", value_parser = build_path_parser())]
    prefix: Option<CatalogPath>,
    #[command(flatten)]
    replacement: ReplacementOptions,
    #[command(flatten)]
    commit: CommitOptions,
}

pub async fn run(
    Arguments {
        connection,
        generation,
        prefix,
        replacement,
        commit,
    }: Arguments,
) -> anyhow::Result<()> {
    let location = prefix.as_ref().map(|prefix| format!(" at {prefix}"));
    let request = PublishRequest {
        description: format!(
            "rollback to generation {generation}{}",
            location.unwrap_or_default()
        ),
        prefix: Some(prefix.clone().unwrap_or_default()),
        replacement,
        ..PublishRequest::default()
    };
    let session = connection.connect().await?;
    Ok(publish_plan(&session, &commit, request, async |planner| {
        planner.plan_rollback(generation, prefix.as_ref()).await
    })
    .await?)
}
