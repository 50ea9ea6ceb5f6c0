//! Publishes, removes and rolls back through the command line, and records every outcome.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::prelude::*;
use splitkey_checker::history::{Event, FileVersion, Write, WriteOutcome};
use splitkey_tests::{Content, RunCommand, wait_until};

use super::Workload;
use super::tree::*;

/// Rollbacks and exports use this many generations, fewer than origins retain.
const RECENT_TREE_COUNT: usize = 8;

/// A write is killed within the time that the last confirmed one took, clamped to this range.
const MAX_KILL_DELAYS: [Duration; 2] = [Duration::from_millis(60), Duration::from_secs(2)];

type Tree = BTreeMap<String, FileVersion>;

pub struct Publisher<'a> {
    workload: &'a Workload<'a>,
    random: StdRng,
    generation: u64,
    /// Index N is the tree of `generation` - N.
    recent_trees: VecDeque<Tree>,
    /// A rollback to an earlier generation would undo another publisher's.
    last_foreign_generation: u64,
    max_kill_delay: Duration,
}

impl<'a> Publisher<'a> {
    /// Replaces everything below the prefix with the first tree.
    pub fn start(workload: &'a Workload, seed: u64) -> Result<Self> {
        let mut generation = None;
        wait_until("the status has a generation", || {
            generation = read_generation(workload);
            generation.is_some()
        })?;
        let mut publisher = Self {
            workload,
            random: StdRng::seed_from_u64(seed),
            generation: generation.unwrap_or_default(),
            recent_trees: VecDeque::new(),
            last_foreign_generation: 0,
            max_kill_delay: MAX_KILL_DELAYS[0],
        };
        publisher.publish_tree(true)?;
        Ok(publisher)
    }

    pub fn commit_random_change(&mut self, max_delay: Duration) -> Result<()> {
        std::thread::sleep(max_delay.mul_f64(self.random.random()));
        let mut tree = self.recent_trees[0].clone();
        let package_path = PACKAGE_PATHS[self.random.random_range(..PACKAGE_PATHS.len())];
        match self.random.random_range(0..100) {
            0..20 if tree.remove(package_path).is_some() => self.commit_tree(
                tree,
                &["remove", &self.workload.site.resolve_path(package_path)],
            ),
            20..35 => {
                let max_age = (self.generation - self.last_foreign_generation) as usize;
                let age = max_age.min(self.random.random_range(..self.recent_trees.len()));
                let generation = (self.generation - age as u64).to_string();
                self.commit_tree(self.recent_trees[age].clone(), &["rollback", &generation])
            }
            35..55 => {
                let path = format!("{ARCHIVE_DIRECTORY}/{}", self.generation + 1);
                let added_files = Tree::from([(path.clone(), self.create_version(&path))]);
                let directory = self.workload.create_directory()?;
                write_tree(directory.path(), &added_files)?;
                tree.extend(added_files);
                self.commit_tree(tree, &["publish", &directory.path().to_string_lossy()])
            }
            choice => self.publish_tree(choice >= 96),
        }
    }

    pub fn publish_tree(&mut self, replaces_image: bool) -> Result<()> {
        let mut tree = self.recent_trees.front().cloned().unwrap_or_default();
        let mut changed_paths = INDEX_PATHS.to_vec();
        changed_paths.extend(replaces_image.then_some(IMAGE_PATH));
        if tree.is_empty() {
            changed_paths.extend(RELEASE_PATHS.into_iter().chain([CONSTANT_PATH]));
        }
        for path in PACKAGE_PATHS {
            match self.random.random_range(0..10) {
                0 => drop(tree.remove(path)),
                1..5 => changed_paths.push(path),
                _ => {}
            }
        }
        for path in changed_paths {
            tree.insert(path.into(), self.create_version(path));
        }

        let directory = self.workload.create_directory()?;
        let mut files = tree.clone();
        files.retain(|path, _| path != SYMLINK_PATH && !path.starts_with(ARCHIVE_DIRECTORY));
        write_tree(directory.path(), &files)?;
        let target = RELEASE_PATHS[self.random.random_range(..RELEASE_PATHS.len())];
        std::os::unix::fs::symlink(target, directory.path().join(SYMLINK_PATH))?;
        tree.insert(SYMLINK_PATH.into(), tree[target].clone());
        let exclusion = format!("--exclude=/{ARCHIVE_DIRECTORY}");
        self.commit_tree(
            tree,
            &[
                "publish",
                &directory.path().to_string_lossy(),
                "--delete",
                &exclusion,
            ],
        )
    }

    fn create_version(&mut self, path: &str) -> FileVersion {
        let version = self.random.random();
        let size = self
            .random
            .random_range(get_minimum_size(path)..get_minimum_size(path) * 3 / 2);
        let hash = blake3::hash(&generate_content(path, version, size)).to_string();
        FileVersion {
            version,
            size,
            hash,
        }
    }

    /// Repeats the command in `arguments`, as docs/publishing.md says, until `tree` is committed.
    fn commit_tree(&mut self, tree: Tree, arguments: &[&str]) -> Result<()> {
        loop {
            let generation = self.generation + 1;
            let (is_confirmed, current_generation) =
                self.write_next_generation(&tree, arguments)?;
            let is_shared = self.workload.site.prefix.is_some() && !is_confirmed;
            ensure!(
                current_generation == generation || (is_shared && current_generation > generation),
                "the catalog is at generation {current_generation} after a write of generation {generation}"
            );
            // A generation that changed none of these paths may be another publisher's.
            let is_own = !is_shared
                || self.recent_trees.front() != Some(&tree) && {
                    let hashes =
                        self.export_generation(generation, self.workload.commit_timeout)?;
                    hashes
                        .iter()
                        .eq(tree.iter().map(|(path, file)| (path, &file.hash)))
                };
            if is_own {
                self.add_generation(tree.clone());
            }
            self.add_foreign_generations(current_generation);
            if is_own || arguments[0] == "rollback" {
                return Ok(());
            }
        }
    }

    fn add_generation(&mut self, tree: Tree) {
        self.generation += 1;
        self.recent_trees.push_front(tree);
        self.recent_trees.truncate(RECENT_TREE_COUNT);
    }

    fn add_foreign_generations(&mut self, last_generation: u64) {
        while self.workload.site.prefix.is_some() && self.generation < last_generation {
            self.add_generation(self.recent_trees.front().cloned().unwrap_or_default());
            self.last_foreign_generation = self.generation;
            let event = Event::ForeignGeneration(self.generation);
            self.workload.recorder.record_event(event);
        }
    }

    /// Repeats the command until the generation changes. Returns whether the command confirmed the
    /// new generation, and its number.
    fn write_next_generation(&mut self, tree: &Tree, arguments: &[&str]) -> Result<(bool, u64)> {
        let (workload, generation) = (self.workload, self.generation + 1);
        let previous_tree = self.recent_trees.front().cloned().unwrap_or_default();
        let changes = tree
            .keys()
            .chain(previous_tree.keys())
            .filter(|path| tree.get(*path) != previous_tree.get(*path))
            .map(|path| (path.clone(), tree.get(path).cloned()))
            .collect();
        workload.recorder.record_event(Event::Plan {
            generation,
            changes,
        });

        let (start, timeout) = (Instant::now(), workload.commit_timeout);
        // On a shared site, an unconditional write could commit as a later generation.
        let mut is_conditional = workload.site.prefix.is_some();
        while start.elapsed() < timeout {
            let has_competitor = self.random.random_bool(0.2);
            is_conditional |= has_competitor;
            let kill_delay = self.max_kill_delay.mul_f64(self.random.random());
            let kill_delay = self.random.random_bool(0.15).then_some(kill_delay);
            let run =
                |kill_delay| run_write(workload, arguments, generation, is_conditional, kill_delay);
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

    pub fn export_recent_generations(&mut self) -> Result<()> {
        for generation in (0..=self.generation).rev().take(self.recent_trees.len()) {
            let hashes = self.export_generation(generation, Duration::ZERO)?;
            self.workload
                .recorder
                .record_event(Event::Export { generation, hashes });
        }
        let generation = self.record_status();
        self.add_foreign_generations(generation.context("the final status has no generation")?);
        Ok(())
    }
}

fn generate_content(path: &str, version: u32, size: u64) -> Vec<u8> {
    Content::new(get_content_name(path), version).generate_bytes(0, size as usize)
}

fn write_tree(root: &Path, tree: &Tree) -> Result<()> {
    for (path, file) in tree {
        let file_path = root.join(path);
        fs::create_dir_all(file_path.parent().unwrap_or(root))?;
        fs::write(file_path, generate_content(path, file.version, file.size))?;
    }
    Ok(())
}

fn create_admin_command(workload: &Workload, arguments: &[&str]) -> Command {
    let mut command = Command::new(&workload.binary);
    command
        .args(arguments)
        .arg("--config")
        .arg(&workload.site.admin_config);
    // Shorter than many faults, so that commands also end with a failure or an unknown outcome.
    if matches!(arguments[0], "publish" | "remove" | "rollback") {
        command.arg("--timeout=2s");
    }
    if matches!(arguments[0], "publish" | "export") {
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

/// Returns the generation that the command confirmed, if it did.
fn run_write(
    workload: &Workload,
    arguments: &[&str],
    generation: u64,
    is_conditional: bool,
    kill_delay: Option<Duration>,
) -> Result<Option<u64>> {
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
    let mut confirmed_generation = None;
    let outcome = match output.status.code() {
        Some(0) => {
            let stdout = String::from_utf8_lossy(&output.stdout);
            confirmed_generation = stdout.split(' ').nth(1).and_then(|word| word.parse().ok());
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
    workload.recorder.record_event(Event::Write(Write {
        time,
        subcommand: arguments[0].into(),
        generation,
        outcome,
        stderr: String::from_utf8_lossy(&output.stderr).into(),
    }));
    Ok(confirmed_generation)
}
