//! `splitkey rollback`

use crate::admin::ConnectionOptions;
use splitkey_publisher::{CommitOptions, publish_plan};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// A generation that `splitkey history` lists
    generation: u64,
    #[command(flatten)]
    commit: CommitOptions,
}

pub async fn run(
    Arguments {
        connection,
        generation,
        commit,
    }: Arguments,
) -> anyhow::Result<()> {
    let description = format!("rollback to generation {generation}");
    let session = connection.connect().await?;
    publish_plan(&session, &commit, &description, async |planner| {
        planner.plan_rollback(generation).await
    })
    .await
}
