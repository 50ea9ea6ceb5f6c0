//! Records the paths of confirmed lists in the cache directory. After a restore, nothing else knows them, and the
//! site never knows which job a path belongs to.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitkey_catalog::state::CatalogPath;
use splitkey_link::ClusterIdentity;

use super::cache_file::find_cache_path;

/// A larger file replaces its predecessor, and a new one begins.
const MAX_FILE_SIZE: u64 = 32 << 20;

/// Stored in JSON after a newline, so that an interrupted write damages no other record. Paths are in Latin-1,
/// because they need not be UTF-8.
#[derive(Serialize, Deserialize)]
struct Record {
    root: String,
    commit_number: u64,
    written: Vec<String>,
    removed: Vec<String>,
}

fn decode_latin1(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}

fn parse_path(text: String) -> Option<CatalogPath> {
    CatalogPath::parse(Vec::from_iter(text.chars().flat_map(u8::try_from))).ok()
}

#[derive(Default)]
pub(super) struct ListedPaths {
    pub written: Vec<CatalogPath>,
    pub removed: Vec<CatalogPath>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct LastListing {
    pub commit_number: u64,
    pub is_removal: bool,
}

/// The sources of one prefix share a file, because a job can have a new one at each run.
#[derive(Clone)]
pub(super) struct ListLog {
    path: Option<PathBuf>,
    root: String,
}

impl ListLog {
    pub fn new(cluster: ClusterIdentity, prefix: &CatalogPath, root: &Path) -> Self {
        let key = format!("{} {} {prefix}", cluster.id, cluster.is_rehearsal);
        Self {
            path: find_cache_path("lists-v1", key.as_bytes()),
            root: decode_latin1(root.as_os_str().as_bytes()),
        }
    }

    pub fn append_record(&self, commit_number: u64, paths: ListedPaths) -> Result<()> {
        let path = (self.path.as_deref()).context("neither XDG_CACHE_HOME nor HOME is set")?;
        let [written, removed] = [paths.written, paths.removed]
            .map(|paths| Vec::from_iter(paths.iter().map(|path| decode_latin1(path.as_bytes()))));
        let record = Record {
            root: self.root.clone(),
            commit_number,
            written,
            removed,
        };
        let content = [vec![b'\n'], serde_json::to_vec(&record)?].concat();
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        if (path.metadata()).is_ok_and(|metadata| metadata.len() > MAX_FILE_SIZE) {
            fs::rename(path, path.with_extension("old"))?;
        }
        Ok((File::options().append(true).create(true).open(path)?).write_all(&content)?)
    }

    /// Skips what is absent or damaged.
    pub fn read_last_listings(&self) -> BTreeMap<CatalogPath, LastListing> {
        let paths = (self.path.iter()).flat_map(|path| [path.with_extension("old"), path.clone()]);
        let mut listings = BTreeMap::<_, LastListing>::new();
        for content in paths.flat_map(fs::read) {
            let records = (content.split(|byte| *byte == b'\n'))
                .flat_map(serde_json::from_slice::<Record>)
                .filter(|record| record.root == self.root);
            for record in records {
                let commit_number = record.commit_number;
                for (paths, is_removal) in [(record.removed, true), (record.written, false)] {
                    let listing = LastListing {
                        commit_number,
                        is_removal,
                    };
                    for path in paths.into_iter().filter_map(parse_path) {
                        // Concurrent commands append in any order.
                        let last = listings.entry(path).or_insert(listing);
                        if last.commit_number <= commit_number {
                            *last = listing;
                        }
                    }
                }
            }
        }
        listings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_record_damages_no_other() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let file_path = directory.path().join("log");
        let log = ListLog {
            path: Some(file_path.clone()),
            root: "/srv".into(),
        };
        let path = CatalogPath::parse(b"pool/\xff\n.deb")?;
        let create_paths = || ListedPaths {
            written: Vec::new(),
            removed: vec![path.clone()],
        };
        log.append_record(9, create_paths())?;
        let content = fs::read(&file_path)?;
        for length in 0..content.len() {
            fs::write(&file_path, &content[..length])?;
            log.append_record(5, create_paths())?;
            let expected = LastListing {
                commit_number: 5,
                is_removal: true,
            };
            assert_eq!(log.read_last_listings(), [(path.clone(), expected)].into());
        }
        Ok(())
    }
}
