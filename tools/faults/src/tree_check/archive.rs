//! A small random directory tree, in which few names make most changes collide.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use rand::prelude::*;

pub const ARCHIVE_NAMES: [&str; 2] = ["x", "y"];
const ENTRY_NAMES: [&str; 2] = ["p", "q"];
const CONTENT_COUNT: usize = 5;

#[derive(Clone, Debug)]
enum Entry {
    File {
        content: String,
        modified: SystemTime,
    },
    Symlink(String),
}

/// Keyed by the path within the archive. Directories are implied.
#[derive(Clone, Debug, Default)]
pub struct Archive(BTreeMap<String, Entry>);

fn format_content(index: usize) -> String {
    format!("content {index}")
}

fn draw_path(random: &mut StdRng, max_depth: usize) -> String {
    let names = (0..random.random_range(1..=max_depth))
        .map(|_| ENTRY_NAMES[random.random_range(..ENTRY_NAMES.len())]);
    Vec::from_iter(names).join("/")
}

/// Returns every path of an archive with up to `max_depth` components below it.
pub fn list_request_paths(max_depth: usize) -> Vec<String> {
    let (mut paths, mut level) = (Vec::new(), ARCHIVE_NAMES.map(String::from).to_vec());
    for _ in 0..max_depth {
        let children =
            (level.iter()).flat_map(|path| ENTRY_NAMES.map(|name| format!("{path}/{name}")));
        level = children.collect();
        paths.extend(level.clone());
    }
    paths
}

impl Archive {
    /// Removes a path, or replaces it with a file or a symlink.
    pub fn apply_random_change(&mut self, random: &mut StdRng) {
        let path = draw_path(random, 3);
        (self.0).retain(|other, _| {
            !Path::new(other).starts_with(&path) && !Path::new(&path).starts_with(other)
        });
        let entry = match random.random_range(0..10) {
            0 => return,
            1..6 => {
                let now = SystemTime::now();
                let old_time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000);
                let offset = Duration::from_secs(random.random_range(0..4));
                let times = [old_time + offset, now - offset, now + 100 * offset];
                Entry::File {
                    content: format_content(random.random_range(..CONTENT_COUNT)),
                    modified: times[random.random_range(..times.len())],
                }
            }
            6..8 => Entry::Symlink(draw_path(random, 2)),
            _ => {
                let root = "../".repeat(path.split('/').count());
                let archive = ARCHIVE_NAMES[random.random_range(..ARCHIVE_NAMES.len())];
                Entry::Symlink(format!("{root}{archive}/{}", draw_path(random, 2)))
            }
        };
        self.0.insert(path, entry);
    }

    /// Replaces `directory` with this archive.
    pub fn write_files(&self, directory: &Path) -> Result<()> {
        fs::create_dir_all(directory)?;
        fs::remove_dir_all(directory)?;
        fs::create_dir(directory)?;
        // `publish --delete` refuses a directory without files.
        fs::write(directory.join("constant"), "constant")?;
        for (path, entry) in &self.0 {
            let path = directory.join(path);
            fs::create_dir_all(path.parent().unwrap_or(directory))?;
            match entry {
                Entry::File { content, modified } => {
                    fs::write(&path, content)?;
                    fs::File::open(&path)?.set_modified(*modified)?;
                }
                Entry::Symlink(target) => std::os::unix::fs::symlink(target, path)?,
            }
        }
        Ok(())
    }
}
