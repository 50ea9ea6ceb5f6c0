//! Commits planned trees through the command line, and records every outcome.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::ops::Range;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::prelude::*;
use splitkey_checker::history::{Event, FileVersion, Write, WriteOutcome};
use splitkey_harness::{RunCommand, wait_until};

use super::Workload;

/// Rollbacks and exports use this many generations, fewer than origins retain.
const RECENT_TREE_COUNT: usize = 8;

/// A write is killed within the time that the last confirmed one took, clamped to this range.
const MAX_KILL_DELAYS: [Duration; 2] = [Duration::from_millis(60), Duration::from_secs(2)];
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub type Tree = BTreeMap<String, FileVersion>;

pub struct Committer<'a> {
    workload: &'a Workload<'a>,
    random: StdRng,
    generation: u64,
    /// Index N is the tree of `generation` - N.
    recent_trees: VecDeque<Tree>,
    /// A rollback to an earlier generation would undo another publisher's, or restore an expired path.
    oldest_rollback_generation: u64,
    max_kill_delay: Duration,
}

impl<'a> Committer<'a> {
    pub fn new(workload: &'a Workload, random: StdRng) -> Result<Self> {
        let mut generation = None;
        wait_until("the status has a generation", || {
            generation = read_generation(workload);
            generation.is_some()
        })?;
        Ok(Self {
            workload,
            random,
            generation: generation.unwrap_or_default(),
            recent_trees: VecDeque::new(),
            oldest_rollback_generation: 0,
            max_kill_delay: MAX_KILL_DELAYS[0],
        })
    }

    pub fn copy_current_tree(&self) -> Tree {
        self.recent_trees.front().cloned().unwrap_or_default()
    }

    /// Repeats the command in `arguments`, as docs/publishing.md says, until `tree` is committed.
    pub fn commit_tree(&mut self, tree: &Tree, arguments: &[&str]) -> Result<()> {
        while !self.commit_next_generation(tree, arguments)? {}
        Ok(())
    }

    /// Does nothing if another publisher commits first, or if the tree would not change.
    pub fn commit_random_rollback(&mut self) -> Result<()> {
        let max_age = (self.generation - self.oldest_rollback_generation) as usize;
        let age = max_age.min(self.random.random_range(..self.recent_trees.len()));
        let generation = (self.generation - age as u64).to_string();
        let tree = self.recent_trees[age].clone();
        if self.recent_trees.front() == Some(&tree) {
            return Ok(());
        }
        self.commit_next_generation(&tree, &["rollback", &generation])
            .map(drop)
    }

    /// Keeps rollbacks and exports from the earlier generations, in which a takedown hid a path.
    pub fn discard_earlier_trees(&mut self) {
        self.recent_trees.truncate(1);
    }

    pub fn attempt_forbidden_write(&self, arguments: &[&str]) -> Result<()> {
        let write = run_write(self.workload, arguments, self.generation + 1, false, None)?;
        self.workload
            .recorder
            .record_event(Event::ForbiddenWrite(write));
        Ok(())
    }

    /// Waits until the leader has committed `tree`, which it may do once `period` is over.
    pub fn wait_for_expiry(&mut self, tree: &Tree, period: Range<u64>) -> Result<()> {
        let (start, timeout) = (Instant::now(), self.workload.commit_timeout);
        loop {
            let (generation, period) = (self.generation + 1, period.clone());
            self.record_plan(tree);
            self.workload
                .recorder
                .record_event(Event::Expiry { generation, period });
            while self.record_status() < Some(generation) {
                ensure!(
                    start.elapsed() < timeout,
                    "no path expired within {timeout:?}"
                );
                std::thread::sleep(EXPIRY_POLL_INTERVAL);
            }
            if self.is_next_tree(tree)? {
                self.add_generation(tree.clone());
                self.oldest_rollback_generation = generation;
                return Ok(());
            }
            self.add_foreign_generations(generation);
        }
    }

    /// Returns false if another publisher took the generation.
    fn commit_next_generation(&mut self, tree: &Tree, arguments: &[&str]) -> Result<bool> {
        let generation = self.generation + 1;
        self.record_plan(tree);
        let (is_confirmed, current_generation) = self.repeat_write(arguments)?;
        ensure!(
            current_generation == generation || (!is_confirmed && current_generation > generation),
            "the catalog is at generation {current_generation} after a write of generation {generation}"
        );
        let is_committed = is_confirmed || self.is_next_tree(tree)?;
        if is_committed {
            self.add_generation(tree.clone());
        } else {
            self.add_foreign_generations(current_generation);
        }
        Ok(is_committed)
    }

    /// Whether the next generation, which exists, changed the tree to `tree`. On a shared site, one
    /// that changed nothing below the prefix counts as another publisher's.
    fn is_next_tree(&self, tree: &Tree) -> Result<bool> {
        if self.workload.site.prefix.is_none() {
            return Ok(true);
        }
        let hashes = self.export_generation(self.generation + 1, self.workload.commit_timeout)?;
        let expected_hashes = tree.iter().map(|(path, file)| (path, &file.hash));
        Ok(self.recent_trees.front() != Some(tree) && hashes.iter().eq(expected_hashes))
    }

    fn add_generation(&mut self, tree: Tree) {
        self.generation += 1;
        self.recent_trees.push_front(tree);
        self.recent_trees.truncate(RECENT_TREE_COUNT);
    }

    fn add_foreign_generations(&mut self, last_generation: u64) {
        while self.workload.site.prefix.is_some() && self.generation < last_generation {
            self.add_generation(self.copy_current_tree());
            self.oldest_rollback_generation = self.generation;
            let event = Event::ForeignGeneration(self.generation);
            self.workload.recorder.record_event(event);
        }
    }

    fn record_plan(&self, tree: &Tree) {
        let previous_tree = self.copy_current_tree();
        let changes = tree
            .keys()
            .chain(previous_tree.keys())
            .filter(|path| tree.get(*path) != previous_tree.get(*path))
            .map(|path| (path.clone(), tree.get(path).cloned()))
            .collect();
        self.workload.recorder.record_event(Event::Plan {
            generation: self.generation + 1,
            changes,
        });
    }

    /// Repeats the command until the generation changes. Returns whether the command confirmed the
    /// new generation, and its number.
    fn repeat_write(&mut self, arguments: &[&str]) -> Result<(bool, u64)> {
        let (workload, generation) = (self.workload, self.generation + 1);
        let (start, timeout) = (Instant::now(), workload.commit_timeout);
        // On a shared site, an unconditional write could commit as a later generation.
        let mut is_conditional = workload.site.prefix.is_some();
        while start.elapsed() < timeout {
            let has_competitor = self.random.random_bool(0.2);
            is_conditional |= has_competitor;
            let kill_delay = self.max_kill_delay.mul_f64(self.random.random());
            let kill_delay = self.random.random_bool(0.15).then_some(kill_delay);
            let run = |kill_delay| {
                let write = run_write(workload, arguments, generation, is_conditional, kill_delay)?;
                let outcome = write.outcome;
                workload.recorder.record_event(Event::Write(write));
                anyhow::Ok(match outcome {
                    WriteOutcome::Confirmed(generation) => Some(generation),
                    _ => None,
                })
            };
            let attempt_start = Instant::now();
            let confirmed_generation = std::thread::scope(|scope| {
                let competitor = has_competitor.then(|| scope.spawn(|| run(None)));
                let confirmed_generation = run(kill_delay)?;
                let other =
                    competitor.map(|thread| thread.join().expect("the competing write panicked"));
                anyhow::Ok(confirmed_generation.or(other.transpose()?.flatten()))
            })?;
            if let Some(generation) = confirmed_generation {
                self.max_kill_delay = attempt_start
                    .elapsed()
                    .clamp(MAX_KILL_DELAYS[0], MAX_KILL_DELAYS[1]);
                return Ok((true, generation));
            }
            match self.record_status() {
                Some(generation) if generation != self.generation => {
                    return Ok((false, generation));
                }
                _ => is_conditional = true,
            }
        }
        bail!("{arguments:?} did not commit within {timeout:?}")
    }

    fn record_status(&self) -> Option<u64> {
        let recorder = self.workload.recorder;
        let start_time = recorder.get_time();
        let generation = read_generation(self.workload)?;
        recorder.record_event(Event::Status {
            time: start_time..recorder.get_time(),
            generation,
        });
        Some(generation)
    }

    /// Returns the hash of each exported file. A failed export is repeated for `retry_timeout`.
    fn export_generation(
        &self,
        generation: u64,
        retry_timeout: Duration,
    ) -> Result<BTreeMap<String, String>> {
        let start = Instant::now();
        let directory = loop {
            let directory = self.workload.create_directory()?;
            let arguments = ["export", &format!("--generation={generation}")];
            let mut command = create_admin_command(self.workload, &arguments);
            match command.arg(directory.path()).run_checked() {
                Ok(_) => break directory,
                Err(error) if error.to_string().contains(" is not in generation ") => {
                    break directory;
                }
                Err(error) if start.elapsed() >= retry_timeout => return Err(error),
                Err(_) => {}
            }
        };
        let mut hashes = BTreeMap::new();
        for entry in walkdir::WalkDir::new(&directory) {
            let path = entry?.into_path();
            if path.is_file() {
                let hash = blake3::hash(&fs::read(&path)?).to_string();
                hashes.insert(path.strip_prefix(&directory)?.display().to_string(), hash);
            }
        }
        Ok(hashes)
    }

    /// Exports the generation that is `age` before the current one.
    pub fn record_export(&self, age: u64) -> Result<()> {
        let generation = self.generation - age;
        let hashes = self.export_generation(generation, Duration::ZERO)?;
        (self.workload.recorder).record_event(Event::Export { generation, hashes });
        Ok(())
    }

    pub fn export_recent_generations(&mut self) -> Result<()> {
        (0..self.recent_trees.len() as u64).try_for_each(|age| self.record_export(age))?;
        let generation = self.record_status();
        self.add_foreign_generations(generation.context("the final status has no generation")?);
        Ok(())
    }
}

fn create_admin_command(workload: &Workload, arguments: &[&str]) -> Command {
    let mut command = Command::new(&workload.binary);
    command
        .args(arguments)
        .arg("--config")
        .arg(&workload.site.admin_config);
    // Shorter than many faults, so that commands also end with a failure or an unknown outcome.
    if matches!(arguments[0], "publish" | "remove" | "rollback" | "takedown") {
        command.arg("--timeout=2s");
    }
    if matches!(arguments[0], "publish" | "rollback" | "export") {
        command.arg(format!("--prefix={}", workload.site.resolve_path("")));
    }
    command.env("XDG_CACHE_HOME", &workload.group.directory);
    command
}

fn read_generation(workload: &Workload) -> Option<u64> {
    let output = create_admin_command(workload, &["status", "--json"])
        .run_checked()
        .ok()?;
    serde_json::from_str::<serde_json::Value>(&output).ok()?["generation"].as_u64()
}

fn run_write(
    workload: &Workload,
    arguments: &[&str],
    generation: u64,
    is_conditional: bool,
    kill_delay: Option<Duration>,
) -> Result<Write> {
    let mut command = create_admin_command(workload, arguments);
    command.args(is_conditional.then(|| format!("--if-generation={}", generation - 1)));
    let start_time = workload.recorder.get_time();
    let mut child = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    if let Some(kill_delay) = kill_delay {
        std::thread::sleep(kill_delay);
        child.kill()?;
    }
    let output = child.wait_with_output()?;
    let time = start_time..workload.recorder.get_time();
    let outcome = match output.status.code() {
        Some(0) => {
            let stdout = String::from_utf8_lossy(&output.stdout);
            let confirmed_generation = (stdout.lines()).find_map(|line| {
                line.strip_prefix("generation ")?
                    .split(' ')
                    .next()?
                    .parse()
                    .ok()
            });
            WriteOutcome::Confirmed(
                confirmed_generation.with_context(|| format!("no generation in {stdout:?}"))?,
            )
        }
        Some(1..=3) => WriteOutcome::Rejected,
        Some(4) | None => WriteOutcome::Unknown,
        Some(code) => {
            bail!("{command:?} exited with the undocumented code {code}: {output:?}")
        }
    };
    Ok(Write {
        time,
        subcommand: arguments[0].into(),
        generation,
        outcome,
        stderr: String::from_utf8_lossy(&output.stderr).into(),
    })
}
