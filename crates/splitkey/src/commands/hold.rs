//! `splitkey hold`

use std::io::{self, Write};

use splitkey_admin_api::publishing::{GetHolds, RELEASE_DESCRIPTION};
use splitkey_catalog::state::CatalogPath;
use splitkey_publisher::{CommitOptions, Plan, PublishRequest, build_path_parser, publish_plan};

use crate::admin::ConnectionOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Path of the site at and below which `publish` may change nothing
    #[arg(required_unless_present = "list", value_name = "PATH", value_parser = build_path_parser())]
    prefix: Option<CatalogPath>,
    /// End the hold of PATH
    #[arg(long)]
    release: bool,
    /// Print the held paths; `history --json` has them too
    #[arg(long, conflicts_with_all = ["prefix", "release", "json"])]
    list: bool,
    #[command(flatten)]
    commit: CommitOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let session = arguments.connection.connect().await?;
    let Some(prefix) = &arguments.prefix else {
        for prefix in session.call(GetHolds {}).await? {
            writeln!(io::stdout(), "{prefix}")?;
        }
        return Ok(());
    };
    let action = if arguments.release {
        RELEASE_DESCRIPTION
    } else {
        "hold"
    };
    let request = PublishRequest {
        description: format!("{action} {prefix}"),
        prefix: Some(prefix.clone()),
        ..PublishRequest::default()
    };
    Ok(
        publish_plan(&session, &arguments.commit, request, async |planner| {
            let change = match arguments.release {
                true => planner.plan_release(prefix).await?,
                false => planner.plan_hold(prefix, None).await?,
            };
            Ok(Plan::from_hold(change, prefix))
        })
        .await?,
    )
}
