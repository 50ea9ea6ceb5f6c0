//! `splitkey store`.

use std::{
    io::Write,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use splitkey_admin_api::bucket::{
    BucketReport, ResumeCollection, StartMove, StoreKind, StorePhase, StoreStatus,
};

use crate::{
    admin::{Admin, AdminArguments},
    table::format_table,
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print where the content is, and each origin's cache and access to the bucket
    Status {
        #[command(flatten)]
        admin: AdminArguments,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Move the content while the site serves, and wait for the end. The origins continue if this is interrupted
    Move {
        #[command(flatten)]
        admin: AdminArguments,
        target: Target,
    },
    /// Let the origins delete from the bucket again, after a restore or `recover --accept-data-loss`
    ResumeCollection {
        #[command(flatten)]
        admin: AdminArguments,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Target {
    /// The bucket in the origins' `store.url`
    Bucket,
    /// Every origin's own disk
    Local,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Status { admin, json } => {
            print_status(&Admin::load(&admin.config).await?, json).await
        }
        Command::Move { admin, target } => {
            let target = match target {
                Target::Bucket => StoreKind::Bucket,
                Target::Local => StoreKind::Local,
            };
            move_content(&Admin::load(&admin.config).await?, target).await
        }
        Command::ResumeCollection { admin } => {
            let admin = Admin::load(&admin.config).await?;
            let collect_status = || StoreStatus::collect(&admin.rpc, &admin.origins);
            let earlier = collect_status().await;
            admin.submit_change::<ResumeCollection>(&()).await?;
            match (
                earlier.get_site_report(),
                collect_status().await.get_site_report(),
            ) {
                (Some(earlier), Some(later))
                    if earlier.object_count > 0
                        && later.object_count == 0
                        && later.phase_version > earlier.phase_version =>
                {
                    print_outcome!(
                        "No origin finds the site in a bucket, so the site has forgotten its {} objects. \
                         If they still exist, delete them yourself.",
                        earlier.object_count
                    )
                }
                _ => print_outcome!(
                    "The origins delete the objects that the catalog no longer needs."
                ),
            }
            Ok(())
        }
    }
}

fn describe_phase(phase: StorePhase) -> &'static str {
    match phase {
        StorePhase::Local => "on every origin's disk",
        StorePhase::MovingToBucket => "moving to the bucket",
        StorePhase::Bucket => "in the bucket",
        StorePhase::MovingToLocal => "moving to the origins' disks",
    }
}

fn describe_progress(report: &BucketReport) -> Option<String> {
    let progress = report.move_progress.as_ref()?;
    let obstacle = (progress.obstacle.as_ref()).map(|cause| format!("; waiting: {cause}"));
    Some(format!(
        "{} blobs ({}) remain{}",
        progress.remaining_blob_count,
        ByteSize(progress.remaining_bytes),
        obstacle.unwrap_or_default()
    ))
}

async fn print_status(admin: &Admin, is_json: bool) -> anyhow::Result<()> {
    let status = StoreStatus::collect(&admin.rpc, &admin.origins).await;
    let site = status.get_site_report().context("no origin answers")?;
    if is_json {
        return Ok(writeln!(
            std::io::stdout(),
            "{}",
            serde_json::to_string_pretty(&status)?
        )?);
    }
    let mut text = format!("The content is {}.\n", describe_phase(site.phase));
    text.extend(describe_progress(site).map(|progress| progress + ".\n"));
    if site.object_count > 0 {
        let (count, size) = (site.object_count, ByteSize(site.stored_bytes));
        text += &format!("The bucket has {count} objects ({size}).\n");
    } else if site.phase == StorePhase::Local
        && status.deletions.values().any(|report| report.is_collecting)
    {
        text += "The bucket may still have objects of failed uploads.\n";
    }
    text.extend(
        (status.iter_overdue_takedowns()).map(|(name, text)| format!("(!) {name}: {text}\n")),
    );
    text.extend(
        [site.describe_damage(), site.describe_collection_obstacle()]
            .into_iter()
            .flatten()
            .map(|problem| format!("(!) {problem}\n")),
    );
    let rows = status.origins.iter().map(|(name, report)| match report {
        Some(report) => [
            name.clone(),
            report.url.clone().unwrap_or("-".into()),
            format!(
                "{} of {}",
                ByteSize(report.cache_used_bytes),
                ByteSize(report.cache_size_bytes)
            ),
            Vec::from_iter(
                report
                    .error
                    .clone()
                    .into_iter()
                    .chain(report.describe_cache_fault()),
            )
            .join("; "),
        ],
        None => [
            name.clone(),
            "-".into(),
            "-".into(),
            "does not answer".into(),
        ],
    });
    let headings = ["ORIGIN", "BUCKET", "CACHE", "PROBLEM"].map(String::from);
    let table = format_table(&Vec::from_iter([headings].into_iter().chain(rows)));
    Ok(write!(std::io::stdout(), "{text}\n{table}")?)
}

async fn move_content(admin: &Admin, target: StoreKind) -> anyhow::Result<()> {
    let phase_version = admin.submit_change::<StartMove>(&target).await?;
    let [moving_phase, final_phase] = target.get_phases();
    let (mut printed, mut next_print_at) = (None, Instant::now());
    loop {
        let status = StoreStatus::collect(&admin.rpc, &admin.origins).await;
        if let Some(site) =
            (status.get_site_report()).filter(|site| site.phase_version >= phase_version)
        {
            if site.phase == final_phase {
                print_outcome!("The content is {}.", describe_phase(final_phase));
                return Ok(());
            }
            ensure!(
                site.phase == moving_phase,
                "another command has reversed the move"
            );
            let progress = describe_progress(site);
            if let Some(text) = progress
                .as_ref()
                .filter(|_| progress != printed && Instant::now() >= next_print_at)
            {
                let _ = writeln!(
                    std::io::stderr(),
                    "{}: {text}",
                    describe_phase(moving_phase)
                );
                (printed, next_print_at) = (progress, Instant::now() + PROGRESS_INTERVAL);
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
