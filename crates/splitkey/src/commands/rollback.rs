//! `splitkey rollback`

use std::time::Duration;

use anyhow::Context;
use splitkey_admin_api::publishing::ROLLBACK_DESCRIPTION;
use splitkey_catalog::state::CatalogPath;
use splitkey_publisher::{
    CommitOptions, Deletion, NestedArchives, PatternSet, PublishRequest, ReplacementOptions,
    build_path_parser, publish_plan,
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
    /// Keep serving the paths that the earlier tree lacks for this long, for clients with the newer index
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    delete_after: Option<Duration>,
    /// Also keep `publish` from changing the prefix, until `splitkey hold --release`
    #[arg(long, requires = "prefix")]
    hold: bool,
    /// Also restore the well-known secrets, such as .git or .htpasswd, that match this rsync pattern
    #[arg(long, value_name = "PATTERN")]
    include_secret: Vec<String>,
    /// Also restore the paths that a later publish has withdrawn because others could not read them
    #[arg(long)]
    include_private: bool,
    /// What happens to other archives inside the prefix that have been published since
    #[arg(long, value_name = "ACTION", requires = "prefix")]
    nested_archives: Option<NestedArchives>,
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
        delete_after,
        hold,
        include_secret,
        include_private,
        nested_archives,
        replacement,
        commit,
    }: Arguments,
) -> anyhow::Result<()> {
    let included_secrets =
        PatternSet::parse(&include_secret).context("invalid --include-secret")?;
    let location = prefix.as_ref().map(|prefix| format!(" at {prefix}"));
    let request = PublishRequest {
        description: format!(
            "{ROLLBACK_DESCRIPTION} {generation}{}",
            location.unwrap_or_default()
        ),
        prefix: Some(prefix.clone().unwrap_or_default()),
        replacement,
        ..PublishRequest::default()
    };
    let session = connection.connect().await?;
    Ok(publish_plan(&session, &commit, request, async |planner| {
        let deletion = Deletion::from_delay(delete_after.unwrap_or_default());
        let mut plan = planner
            .plan_rollback(
                generation,
                prefix.as_ref(),
                deletion,
                &included_secrets,
                include_private,
                nested_archives,
            )
            .await?;
        if let Some(prefix) = prefix.as_ref().filter(|_| hold) {
            plan.changes
                .push(planner.plan_hold(prefix, Some(generation)).await?);
        }
        Ok(plan)
    })
    .await?)
}
