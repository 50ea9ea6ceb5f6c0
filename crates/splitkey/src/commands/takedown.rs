//! `splitkey takedown`

use std::io::{self, Write};

use serde_json::json;
use splitkey_admin_api::publishing::GetTakedowns;
use splitkey_catalog::state::CatalogPath;
use splitkey_publisher::{
    CommitOptions, PublishRequest, TakedownConfirmation, build_path_parser, publish_plan,
};

use crate::admin::ConnectionOptions;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("action").required(true)))]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Files whose content is withdrawn; symlinks are not followed
    #[arg(group = "action", value_name = "PATH", value_parser = build_path_parser())]
    paths: Vec<CatalogPath>,
    /// Look the paths up in this generation instead of the current one
    #[arg(long, requires = "paths")]
    generation: Option<u64>,
    /// Do not ask when the content also has paths that were not named
    #[arg(long, requires = "paths")]
    yes: bool,
    /// Print the hash and size of all content that is taken down
    #[arg(long, group = "action")]
    list: bool,
    /// End a takedown; the next publish of the file uploads it again
    #[arg(long, group = "action", value_name = "HASH")]
    lift: Vec<String>,
    #[command(flatten)]
    commit: CommitOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let session = arguments.connection.connect().await?;
    if arguments.list {
        let blobs = session.call(GetTakedowns {}).await?;
        if arguments.commit.json {
            let objects = (blobs.iter()).map(|blob| json!({"hash": blob.hash, "size": blob.size}));
            let object = json!({"takedowns": Vec::from_iter(objects)});
            return Ok(writeln!(io::stdout(), "{object}")?);
        }
        for blob in blobs {
            writeln!(io::stdout(), "{} {}", blob.hash, blob.size)?;
        }
        return Ok(());
    }
    let description = match arguments.paths.first() {
        Some(_) => format!(
            "take down the content of {}",
            super::remove::describe_paths(&arguments.paths)
        ),
        None => format!("lift the takedown of {}", arguments.lift.join(" ")),
    };
    let request = PublishRequest {
        description,
        ..PublishRequest::default()
    };
    let mut confirmation = TakedownConfirmation {
        blobs: None,
        confirmed_paths: arguments.paths.iter().cloned().collect(),
        confirms_all: arguments.yes || arguments.commit.dry_run,
        is_json: arguments.commit.json,
    };
    let (commit, paths) = (&arguments.commit, &arguments.paths);
    let result = publish_plan(&session, commit, request, async |planner| {
        let (generation, lifted_hashes) = (arguments.generation, &arguments.lift);
        (planner.plan_takedowns(paths, generation, lifted_hashes, &mut confirmation)).await
    });
    super::remove::finish_withdrawal(&session, commit, paths, result.await).await
}
