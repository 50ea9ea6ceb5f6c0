//! Spreads a load over child processes, because the descriptor limit applies to each process.

use std::io::{Write, stdin, stdout};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitkey_harness::Target;

use super::{LoadGenerator, LoadOptions, Shard, raise_descriptor_limit};
use crate::report::Report;

/// Lets every child load its certificates before the first client is due.
const START_DELAY: Duration = Duration::from_millis(200);

/// A child's first line of input. A second line starts the drain; the end of input ends the run.
#[derive(Serialize, Deserialize)]
struct Job {
    target: Target,
    options: LoadOptions,
    shard: Shard,
    start_time: SystemTime,
}

/// Load from children of this process, which must be `splitkey-load`.
pub struct LoadProcesses {
    pub start_time: SystemTime,
    children: Vec<Child>,
    inputs: std::sync::Arc<[std::process::ChildStdin]>,
}

impl LoadProcesses {
    pub fn start(target: &Target, options: &LoadOptions) -> Result<Self> {
        let connection_count = options.clients + options.rate.min(1) * options.max_in_flight;
        let required_count = connection_count
            .div_ceil(raise_descriptor_limit()? / 10 * 9)
            .max(1);
        let count = options.processes.map_or(required_count, u64::from);
        let start_time = SystemTime::now() + START_DELAY;
        let (mut children, mut inputs) = (Vec::new(), Vec::new());
        for index in 0..count {
            let mut child = Command::new(std::env::current_exe()?)
                .arg("child")
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .process_group(0)
                .spawn()?;
            let job = Job {
                target: target.clone(),
                options: options.clone(),
                shard: Shard { index, count },
                start_time,
            };
            let mut input = child.stdin.take().context("child has no standard input")?;
            writeln!(input, "{}", serde_json::to_string(&job)?)?;
            children.push(child);
            inputs.push(input);
        }
        Ok(Self {
            start_time,
            children,
            inputs: inputs.into(),
        })
    }

    pub fn get_pids(&self) -> impl Iterator<Item = u32> {
        self.children.iter().map(Child::id)
    }

    /// Returns a function that starts the drain early.
    pub fn create_stop_function(&self) -> impl FnOnce() + use<> {
        let inputs = self.inputs.clone();
        // A child that has already finished has closed its input.
        move || inputs.iter().for_each(|mut input| drop(writeln!(input)))
    }

    pub fn wait_for_report(self) -> Result<Report> {
        let read_report = |child: Child| {
            let output = child.wait_with_output()?;
            ensure!(
                output.status.success(),
                "a load process failed with {}",
                output.status
            );
            Ok(serde_json::from_slice::<Report>(&output.stdout)?)
        };
        self.children.into_iter().map(read_report).collect()
    }
}

/// The body of `splitkey-load child`.
pub fn run_child_process() -> Result<()> {
    let job: Job = serde_json::from_str(
        &stdin()
            .lines()
            .next()
            .context("no job on standard input")??,
    )?;
    let load = LoadGenerator::start_shard(&job.target, &job.options, job.shard, job.start_time)?;
    let run = load.run.clone();
    std::thread::spawn(move || {
        stdin()
            .lines()
            .map_while(Result::ok)
            .for_each(|_| run.stop.cancel());
        run.drain_end.cancel();
    });
    Ok(stdout().write_all(&serde_json::to_vec(&load.wait_for_report()?)?)?)
}
