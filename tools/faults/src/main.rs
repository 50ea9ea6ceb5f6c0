//! Records a history of publishes and downloads while nodes fail, and checks it.

#![forbid(unsafe_code)]

mod injector;
mod machines;
mod recorder;
mod tree_check;
mod workload;

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use injector::{Injector, InjectorOptions};
use machines::Machines;
use recorder::Recorder;
use splitkey_checker::{
    check_history,
    history::{Event, read_history},
};
use splitkey_harness::{TIMEOUT, find_binary};
use tokio::signal::unix::{SignalKind, signal};
use workload::{Site, Workload, WorkloadOptions};

/// Records a history of publishes and downloads while nodes fail, and checks it
#[derive(Parser)]
enum Arguments {
    /// Start a cluster on this machine, and inject seeded random faults
    Run {
        #[command(flatten)]
        options: WorkloadOptions,
        #[command(flatten)]
        faults: InjectorOptions,
    },
    /// Use a running site while something else injects faults. Without --prefix, DELETES THE SITE'S CONTENT
    Record {
        #[command(flatten)]
        options: WorkloadOptions,
        #[command(flatten)]
        site: Site,
        /// Time under load, unless SIGTERM ends it earlier. All faults must end within it
        #[arg(long, value_parser = humantime::parse_duration)]
        duration: Duration,
        /// Some origins run release 0.5.0, so accept its responses too
        #[arg(long)]
        previous_release: bool,
    },
    /// Publish random trees with symlinks, and compare the site with the file system
    Trees(tree_check::TreeOptions),
}

fn main() -> Result<()> {
    match Arguments::parse() {
        Arguments::Run { options, faults } => {
            enter_mount_namespace()?;
            let binary = (faults.previous_binary.clone().filter(|_| faults.no_upgrade))
                .map_or_else(|| find_binary("splitkey"), Ok)?;
            record_and_check(&options, faults.previous_binary.is_some(), |recorder| {
                let machines = Machines::start(
                    &faults,
                    // The default reserve covers the long file, which then needs no takeover.
                    options.seed % 2 == 1,
                    &binary,
                    &options.output_directory,
                )?;
                let site = machines.describe_site();
                let workload = Workload::new(&site, recorder, binary, TIMEOUT)?;
                workload.record_history(&options, |is_stopped, publisher| {
                    Injector::new(&machines, recorder, &workload, publisher, options.seed)
                        .inject_faults(&faults, is_stopped)
                })
            })
        }
        Arguments::Record {
            options,
            site,
            duration,
            previous_release,
        } => {
            record_and_check(&options, previous_release, |recorder| {
                // A fault may last for the whole duration.
                Workload::new(
                    &site,
                    recorder,
                    find_binary("splitkey")?,
                    duration + TIMEOUT,
                )?
                .record_history(&options, |_, _| wait_for_sigterm(duration))
            })
        }
        Arguments::Trees(options) => tree_check::check_random_trees(&options),
    }
}

fn record_and_check(
    options: &WorkloadOptions,
    has_previous_release: bool,
    record_history: impl FnOnce(&Recorder) -> Result<()>,
) -> Result<()> {
    std::fs::create_dir_all(&options.output_directory)?;
    let history_path = options.output_directory.join("history.jsonl");
    let recorder = Recorder::create(&history_path)?;
    if has_previous_release {
        recorder.record_event(Event::PreviousRelease);
    }
    recorder.record_outage(record_history(&recorder));
    check_history(&read_history(&history_path)?).print_verdict()
}

#[tokio::main(flavor = "current_thread")]
async fn wait_for_sigterm(timeout: Duration) -> Result<()> {
    let mut sigterm = signal(SignalKind::terminate())?;
    eprintln!("recording");
    let _ = tokio::time::timeout(timeout, sigterm.recv()).await;
    Ok(())
}

/// Executes this program again in namespaces of its own, where it can mount the nodes' disks.
fn enter_mount_namespace() -> Result<()> {
    const MARKER_VARIABLE: &str = "SPLITKEY_FAULTS_IN_NAMESPACE";
    if std::env::var_os(MARKER_VARIABLE).is_some() {
        return Ok(());
    }
    let error = Command::new("unshare")
        .args(["--map-root-user", "--mount"])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(MARKER_VARIABLE, "1")
        .exec();
    Err(error).context("cannot execute unshare")
}
