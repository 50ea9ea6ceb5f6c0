//! The subcommands that write a site and send its sessions to servers on other machines.

use std::fs;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use humantime::parse_duration;
use splitkey_harness::Target;

use super::{Arrivals, Plan, SessionLoad, Site, Traffic};
use crate::generator::raise_descriptor_limit;

/// The writer and every client of a site must be given the same values.
#[derive(clap::Args)]
struct SiteOptions {
    #[arg(long, default_value = "packages")]
    traffic: Traffic,
    /// Multiplies the number of packages and the size of images
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Seed of the content
    #[arg(long, default_value_t = 1)]
    site_seed: u64,
}

impl SiteOptions {
    fn create_site(&self) -> Site {
        Site::new(self.traffic, self.scale, self.site_seed)
    }
}

#[derive(clap::Args)]
pub struct WriteSiteOptions {
    directory: PathBuf,
    /// Content version of the indexes. Above 1, only the files that a publish changes are written
    #[arg(long, default_value_t = 1)]
    version: u32,
    #[command(flatten)]
    site: SiteOptions,
}

pub fn write_site(options: &WriteSiteOptions) -> Result<()> {
    let (site, directory) = (options.site.create_site(), &options.directory);
    let describe_error = || format!("cannot write the site to {}", directory.display());
    if options.version == 1 {
        site.write_pool(directory).with_context(describe_error)?;
    }
    (site.write_update(directory, options.version)).with_context(describe_error)?;
    Ok(())
}

#[derive(clap::Args)]
pub struct SessionOptions {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    site: SiteOptions,
    /// Mean requests per second [default: request every package and image once]
    #[arg(long)]
    rate: Option<f64>,
    /// No session of --rate starts after this time
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Seed of the sessions. Give each machine its own
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value = "2")]
    threads: NonZeroU64,
    /// Write the report to this file as JSON
    #[arg(long)]
    report: PathBuf,
}

pub fn send_sessions(options: &SessionOptions) -> Result<()> {
    raise_descriptor_limit()?;
    let site = options.site.create_site();
    let plan = match options.rate {
        Some(rate) => Plan::draw_for_duration(&site, options.seed, rate, options.duration),
        None => Plan::cover_site(&site),
    };
    let load = SessionLoad {
        target: &options.target,
        plan: &plan,
        arrivals: Arrivals::OpenLoop,
        pool_version: site.pool_version,
        threads: options.threads,
        // The publisher is elsewhere. `last_request_times` shows stale responses afterwards.
        confirmed_version: &AtomicU32::new(0),
    };
    let report = load.run_to_end()?;
    fs::write(&options.report, serde_json::to_vec(&report)?)
        .with_context(|| format!("cannot write {}", options.report.display()))?;
    ensure!(
        report.wrong_responses + report.failed_sessions == 0,
        "{} wrong responses and {} failed sessions: {:?}",
        report.wrong_responses,
        report.failed_sessions,
        report.errors
    );
    Ok(())
}
