//! Draws the changes that the publisher makes.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::prelude::*;
use splitkey_checker::history::{Event, FileVersion};
use splitkey_harness::Content;
use tempfile::TempDir;

use super::Workload;
use super::committer::{Committer, Tree};
use super::tree::*;

/// With paths of 1 kB, these fill more than the 1 MiB of log after which origins write a snapshot.
const PADDING_FILE_COUNT: usize = 1500;
/// Origins store a publish with this many more small files in a pack.
const BATCH_FILE_COUNT: usize = 40;

pub struct Publisher<'a> {
    pub committer: Committer<'a>,
    workload: &'a Workload<'a>,
    random: StdRng,
    immutable_file: FileVersion,
}

impl<'a> Publisher<'a> {
    /// Replaces everything below the prefix with the first tree.
    pub fn start(workload: &'a Workload, seed: u64) -> Result<Self> {
        let mut random = StdRng::seed_from_u64(seed);
        let mut publisher = Self {
            committer: Committer::new(workload, StdRng::from_rng(&mut random))?,
            workload,
            immutable_file: create_version(&mut random, IMMUTABLE_PATH),
            random,
        };
        workload
            .recorder
            .record_event(Event::ImmutablePrefix(IMMUTABLE_PREFIX.into()));
        publisher.publish_tree(true)?;
        publisher.publish_file(LONG_FILE_PATH)?;
        Ok(publisher)
    }

    /// Expiry, snapshots and takedowns are drawn rarely, and even a short run must have them.
    pub fn commit_rare_changes(&mut self) -> Result<()> {
        // This period is long enough to show an early expiry on a slow machine.
        self.expire_path(IMMUTABLE_PATH, 6)?;
        self.attempt_forbidden_write(true)?;
        if self.workload.site.allows_takedowns() {
            self.take_down_and_restore(CONSTANT_PATH)?;
        }
        Ok(())
    }

    pub fn commit_random_change(&mut self, max_delay: Duration) -> Result<()> {
        std::thread::sleep(max_delay.mul_f64(self.random.random()));
        let mut tree = self.committer.copy_current_tree();
        let package_path = PACKAGE_PATHS[self.random.random_range(..PACKAGE_PATHS.len())];
        match self.random.random_range(0..100) {
            0..17 if tree.remove(package_path).is_some() => {
                let path = self.workload.site.resolve_path(package_path);
                self.committer.commit_tree(&tree, &["remove", &path])
            }
            17..20 if tree.contains_key(package_path) => self.expire_path(package_path, 1),
            20..35 => self.committer.commit_random_rollback(),
            35..55 => self.publish_archive_file(),
            55..60 => {
                let has_padding = self.random.random_ratio(1, 20);
                self.attempt_forbidden_write(has_padding)
            }
            60..64 if tree.contains_key(package_path) && self.workload.site.allows_takedowns() => {
                self.take_down_and_restore(package_path)
            }
            choice => self.publish_tree(choice >= 96),
        }
    }

    pub fn publish_archive_file(&mut self) -> Result<()> {
        let path = format!("{ARCHIVE_DIRECTORY}/{}", self.random.next_u64());
        self.publish_file(&path)
    }

    fn publish_file(&mut self, path: &str) -> Result<()> {
        let (file, directory) = self.write_new_version(path)?;
        let mut tree = self.committer.copy_current_tree();
        tree.insert(path.into(), file);
        (self.committer).commit_tree(&tree, &["publish", &directory.path().to_string_lossy()])
    }

    /// Takes the content of `path` down, lifts that, and uploads the content again.
    fn take_down_and_restore(&mut self, path: &str) -> Result<()> {
        let mut tree = self.committer.copy_current_tree();
        let file = tree
            .remove(path)
            .with_context(|| format!("{path} is not published"))?;
        (self.committer)
            .commit_tree(&tree, &["takedown", &self.workload.site.resolve_path(path)])?;
        std::thread::sleep(Duration::from_secs(1).mul_f64(self.random.random()));
        tree.insert(path.into(), file.clone());
        (self.committer).commit_tree(&tree, &["takedown", "--lift", &file.hash])?;
        tree.insert(
            INDEX_PATHS[0].into(),
            create_version(&mut self.random, INDEX_PATHS[0]),
        );
        self.publish_directory(tree, None, &[])?;
        self.committer.discard_earlier_trees();
        Ok(())
    }

    /// Tries to replace the immutable file. Padding makes the origins write snapshots.
    fn attempt_forbidden_write(&mut self, has_padding: bool) -> Result<()> {
        let (_, directory) = self.write_new_version(IMMUTABLE_PATH)?;
        if has_padding {
            // It sorts before the immutable file, so it is staged before the rejection.
            let padding_directory = directory.path().join(vec!["a".repeat(250); 4].join("/"));
            fs::create_dir_all(&padding_directory)?;
            for index in 0..PADDING_FILE_COUNT {
                fs::write(padding_directory.join(index.to_string()), "")?;
            }
        }
        self.committer
            .attempt_forbidden_write(&["publish", &directory.path().to_string_lossy()])
    }

    pub fn publish_tree(&mut self, replaces_image: bool) -> Result<()> {
        let mut tree = self.committer.copy_current_tree();
        let mut changed_paths = INDEX_PATHS.to_vec();
        changed_paths.extend(replaces_image.then_some(IMAGE_PATH));
        let mut options = vec!["--delete".into()];
        if self.random.random_bool(0.1) {
            options.extend(["--prefetch", "--prefetch-timeout=500ms"].map(String::from));
        }
        if tree.is_empty() {
            let prefix = self.workload.site.resolve_path(IMMUTABLE_PREFIX);
            options.push(format!("--immutable={prefix}"));
            changed_paths.extend(RELEASE_PATHS.into_iter().chain([CONSTANT_PATH]));
        }
        let has_batch = tree.is_empty() || self.random.random_bool(0.3);
        if tree.is_empty() || self.random.random_bool(0.7) {
            tree.insert(IMMUTABLE_PATH.into(), self.immutable_file.clone());
        } else {
            tree.remove(IMMUTABLE_PATH);
        }
        for path in PACKAGE_PATHS {
            match self.random.random_range(0..10) {
                0 => drop(tree.remove(path)),
                1..5 => changed_paths.push(path),
                _ => {}
            }
        }
        let batch_paths =
            Vec::from_iter((0..BATCH_FILE_COUNT).map(|index| format!("batch/{index}")));
        changed_paths.extend(batch_paths.iter().map(String::as_str).filter(|_| has_batch));
        for path in changed_paths {
            tree.insert(path.into(), create_version(&mut self.random, path));
        }
        self.publish_directory(tree, None, &options)
    }

    /// Omits `path` from a publish with `--delete-after`, and waits for its removal.
    fn expire_path(&mut self, path: &str, period_seconds: u64) -> Result<()> {
        let mut tree = self.committer.copy_current_tree();
        let index = create_version(&mut self.random, INDEX_PATHS[0]);
        tree.insert(INDEX_PATHS[0].into(), index);
        let start_time = self.workload.recorder.get_time();
        let option = format!("--delete-after={period_seconds}s");
        self.publish_directory(tree, Some(path), &[option])?;
        let mut tree = self.committer.copy_current_tree();
        tree.remove(path);
        let period = start_time..start_time + period_seconds * 1_000_000;
        self.committer.wait_for_expiry(&tree, period)
    }

    /// Publishes `tree` without `omitted_path` and the archive, and with a random symlink target.
    fn publish_directory(
        &mut self,
        mut tree: Tree,
        omitted_path: Option<&str>,
        options: &[String],
    ) -> Result<()> {
        let mut files = tree.clone();
        files.retain(|path, _| {
            path != SYMLINK_PATH
                && Some(path.as_str()) != omitted_path
                && !path.starts_with(ARCHIVE_DIRECTORY)
        });
        let directory = self.write_files(&files)?;
        let target = RELEASE_PATHS[self.random.random_range(..RELEASE_PATHS.len())];
        std::os::unix::fs::symlink(target, directory.path().join(SYMLINK_PATH))?;
        tree.insert(SYMLINK_PATH.into(), tree[target].clone());
        let source = directory.path().to_string_lossy();
        let exclusion = format!("--exclude=/{ARCHIVE_DIRECTORY}");
        let mut arguments = vec!["publish", &source, &exclusion];
        arguments.extend(options.iter().map(String::as_str));
        self.committer.commit_tree(&tree, &arguments)
    }

    fn write_new_version(&mut self, path: &str) -> Result<(FileVersion, TempDir)> {
        let file = create_version(&mut self.random, path);
        let directory = self.write_files(&Tree::from([(path.into(), file.clone())]))?;
        Ok((file, directory))
    }

    fn write_files(&self, files: &Tree) -> Result<TempDir> {
        let directory = self.workload.create_directory()?;
        for (path, file) in files {
            let file_path = directory.path().join(path);
            fs::create_dir_all(file_path.parent().unwrap_or(directory.path()))?;
            fs::write(file_path, generate_content(path, file.version, file.size))?;
        }
        Ok(directory)
    }
}

fn create_version(random: &mut StdRng, path: &str) -> FileVersion {
    let version = random.random();
    let size = random.random_range(get_minimum_size(path)..get_minimum_size(path) * 3 / 2);
    let hash = blake3::hash(&generate_content(path, version, size)).to_string();
    FileVersion {
        version,
        size,
        hash,
    }
}

fn generate_content(path: &str, version: u32, size: u64) -> Vec<u8> {
    Content::new(get_content_name(path), version).generate_bytes(0, size as usize)
}
