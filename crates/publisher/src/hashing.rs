//! Hashes a source's files, reading only those that changed since the previous publish.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    ops::Range,
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::Result;
use aws_lc_rs::digest;
use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use indicatif::ProgressBar;
use rayon::prelude::*;
use splitkey_admin_api::publishing::get_unix_time;
use splitkey_catalog::state::{Content, FileAttributes};
use splitkey_store::{BlobHash, BlobRef};

use super::{
    cache_file::{find_cache_path, write_cache_file},
    create_progress_bar,
    source::{SourceDirectory, SourceEntry},
};

/// A write within one timestamp tick of the previous one leaves a file's version unchanged, so a
/// hash is cached only if the file was older than the coarsest tick when it was read.
const TIMESTAMP_TICK_SECONDS: i64 = 2;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
const FILES_PER_ROUND: usize = 16_384;
const READ_SIZE: u64 = 256 << 10;
/// One thread reads at least this much in sequence, which keeps rotating disks efficient.
const SEQUENTIAL_SIZE: u64 = 64 << 20;

/// The cache file is the BLAKE3 hash of its records, then the records in order. A record is a
/// [`CacheKey`] and a content hash.
type CacheRecord = [u8; 48];
type CacheKey = [u8; 16];

pub struct Hasher {
    cache_path: Option<PathBuf>,
    records: Vec<CacheRecord>,
    /// A file that the cache lacks has probably changed, so its SHA-256 is computed in the same
    /// read. With `--checksum`, most have not.
    computes_sha256: bool,
}

/// Device numbers can change at boot, so the key has the file's path instead.
fn compute_cache_key(directory: &Path, file: &SourceEntry) -> CacheKey {
    let version = file.version;
    let numbers = [
        [version.inode as i64, version.size as i64],
        version.modified,
        version.status_changed,
    ];
    let mut hasher = blake3::Hasher::new();
    hasher.update(
        numbers
            .map(|pair| pair.map(i64::to_le_bytes))
            .as_flattened()
            .as_flattened(),
    );
    let hash = hasher
        .update(directory.as_os_str().as_bytes())
        .update(b"/")
        .update(&file.name)
        .finalize();
    std::array::from_fn(|index| hash.as_bytes()[index])
}

fn read_cache(path: &Path) -> Option<Vec<CacheRecord>> {
    let bytes = fs::read(path).ok()?;
    let (checksum, records) = bytes.split_first_chunk::<32>()?;
    (blake3::hash(records) == *checksum).then(|| records.as_chunks().0.to_vec())
}

impl Hasher {
    /// Loads the cache of the canonical path `root`, unless it is damaged or `ignores_cache` is set.
    pub fn open(root: &Path, ignores_cache: bool) -> Self {
        // Version 1 can have one file's hash under the key of another with the same inode number.
        let cache_path = find_cache_path("hashes-v2", root.as_os_str().as_bytes());
        let records = cache_path
            .as_deref()
            .filter(|_| !ignores_cache)
            .and_then(read_cache);
        Self {
            cache_path,
            records: records.unwrap_or_default(),
            computes_sha256: !ignores_cache,
        }
    }

    /// Sets the hash of every file in `directories`. It reads each path: on some file systems,
    /// different files have the same device, inode number and times.
    pub fn hash_files(&mut self, directories: &mut [SourceDirectory]) -> Result<()> {
        let (mut records, mut uncached): (Vec<CacheRecord>, Vec<_>) = directories
            .par_iter_mut()
            .enumerate()
            .flat_map(
                |(
                    directory_index,
                    SourceDirectory {
                        disk_path,
                        children,
                        ..
                    },
                )| {
                    let (cached, disk_path) = (&self.records, &*disk_path);
                    children
                        .par_iter_mut()
                        .enumerate()
                        .with_min_len(1024)
                        .filter_map(move |(child_index, child)| {
                            let key = compute_cache_key(disk_path, child);
                            let Content::File(blob) = &mut child.content else {
                                return None;
                            };
                            let Ok(index) =
                                cached.binary_search_by(|record| record[..key.len()].cmp(&key))
                            else {
                                return Some(rayon::iter::Either::Right((
                                    child.version,
                                    directory_index,
                                    child_index,
                                )));
                            };
                            blob.hash.0.copy_from_slice(&cached[index][key.len()..]);
                            Some(rayon::iter::Either::Left(cached[index]))
                        })
                },
            )
            .collect();
        let hit_count = records.len();
        // Inode order keeps hard links in the page cache, and approximates the order on disk.
        uncached.par_sort_unstable();
        let progress =
            create_progress_bar("hashing", uncached.iter().map(|file| file.0.size).sum());
        let (mut last_checkpoint, mut outcome) = (Instant::now(), Ok(()));
        for round in uncached.chunks(FILES_PER_ROUND) {
            let newest_stable_time = get_unix_time() as i64 - TIMESTAMP_TICK_SECONDS - 1;
            let hashes = Vec::from_par_iter(round.par_iter().with_max_len(16).map(|file| {
                let (version, directory_index, child_index) = *file;
                let directory = &directories[directory_index];
                let file = directory.get_file(&directory.children[child_index]);
                file.read_unchanged(|file| {
                    let (hash, sha256) = rayon::join(
                        || hash_file(file, version.size, &progress),
                        || {
                            self.computes_sha256
                                .then(|| compute_sha256(file, version.size))
                        },
                    );
                    Ok((hash?, sha256.transpose()?))
                })
            }));
            for (&(version, directory_index, child_index), hash) in round.iter().zip(hashes) {
                let Ok((hash, sha256)) = hash.map_err(|error| outcome = Err(error)) else {
                    continue;
                };
                let directory = &mut directories[directory_index];
                let child = &mut directory.children[child_index];
                child.sha256 = sha256.map(Box::new);
                child.content = Content::File(BlobRef {
                    hash,
                    size: version.size,
                });
                if version.status_changed[0] <= newest_stable_time {
                    let record =
                        [&compute_cache_key(&directory.disk_path, child)[..], &hash.0].concat();
                    records.extend(CacheRecord::try_from(record));
                }
            }
            if outcome.is_err() {
                break;
            }
            if last_checkpoint.elapsed() > CHECKPOINT_INTERVAL {
                self.save_cache(records.clone());
                last_checkpoint = Instant::now();
            }
        }
        if hit_count < records.len().max(self.records.len()) {
            self.save_cache(records);
        }
        outcome
    }

    fn save_cache(&mut self, records: Vec<CacheRecord>) {
        self.records = records;
        self.records.par_sort_unstable();
        let records = self.records.as_flattened();
        let checksum = blake3::hash(records);
        if let Err(error) =
            write_cache_file(self.cache_path.as_deref(), &[checksum.as_bytes(), records])
        {
            print_diagnostic!(
                "warning: the next publish will read every file again: cannot save the hash cache: {error:#}"
            );
        }
    }
}

fn compute_sha256(file: &File, size: u64) -> io::Result<[u8; 32]> {
    let mut context = digest::Context::new(&digest::SHA256);
    let mut buffer = vec![0; size.min(READ_SIZE) as usize];
    for offset in (0..size).step_by(READ_SIZE as usize) {
        buffer.truncate((size - offset) as usize);
        file.read_exact_at(&mut buffer, offset)?;
        context.update(&buffer);
    }
    let hash = context.finish();
    Ok(std::array::from_fn(|index| hash.as_ref()[index]))
}

/// Returns the attributes of each of `files`. It reads those whose hash came from the cache, once
/// for each content.
pub(super) fn collect_attributes(
    files: &[(&SourceDirectory, &SourceEntry)],
) -> Result<Vec<FileAttributes>> {
    let unread: HashMap<_, _> = (files.iter().filter(|(_, child)| child.sha256.is_none()))
        .map(|file| (file.1.content.as_blob(), file))
        .collect();
    let hashes: HashMap<_, _> = (unread.into_par_iter())
        .map(|(blob, (directory, child))| {
            let read = |file: &File| compute_sha256(file, child.version.size);
            Ok((blob, directory.get_file(child).read_unchanged(read)?))
        })
        .collect::<Result<_>>()?;
    let get_attributes = |child: &SourceEntry| FileAttributes {
        modified: child.version.modified[0].try_into().ok(),
        sha256: (child
            .sha256
            .as_deref()
            .or_else(|| hashes.get(&child.content.as_blob())))
        .copied(),
    };
    Ok(files
        .iter()
        .map(|(_, child)| get_attributes(child))
        .collect())
}

/// Hashes large files on several threads. `blake3`'s own parallel hashing needs a memory map, which
/// raises SIGBUS if the file is truncated meanwhile.
fn hash_file(file: &File, size: u64, progress: &ProgressBar) -> io::Result<BlobHash> {
    let hash = if size <= READ_SIZE {
        hash_range(file, 0..size, progress)?.finalize()
    } else {
        let (left, right) = hash_halves(file, 0..size, progress)?;
        hazmat::merge_subtrees_root(&left, &right, Mode::Hash)
    };
    Ok(BlobHash(hash.into()))
}

fn hash_halves(
    file: &File,
    range: Range<u64>,
    progress: &ProgressBar,
) -> io::Result<(ChainingValue, ChainingValue)> {
    let hash_subtree = |range: Range<u64>| {
        if range.end - range.start <= READ_SIZE {
            return Ok(hash_range(file, range, progress)?.finalize_non_root());
        }
        let (left, right) = hash_halves(file, range, progress)?;
        io::Result::Ok(hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash))
    };
    let size = range.end - range.start;
    let middle = range.start + hazmat::left_subtree_len(size);
    let (hash_left, hash_right) = (
        || hash_subtree(range.start..middle),
        || hash_subtree(middle..range.end),
    );
    let (left, right) = if size > SEQUENTIAL_SIZE {
        rayon::join(hash_left, hash_right)
    } else {
        (hash_left(), hash_right())
    };
    Ok((left?, right?))
}

fn hash_range(
    file: &File,
    range: Range<u64>,
    progress: &ProgressBar,
) -> io::Result<blake3::Hasher> {
    let mut content = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut content, range.start)?;
    progress.inc(content.len() as u64);
    let mut hasher = blake3::Hasher::new();
    hasher.set_input_offset(range.start).update(&content);
    Ok(hasher)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn subtree_hashing_matches_the_library() {
        let mut content = vec![0; SEQUENTIAL_SIZE as usize + 70_001];
        blake3::Hasher::new().finalize_xof().fill(&mut content);
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&content).unwrap();
        for size in [
            0,
            1,
            READ_SIZE,
            READ_SIZE + 1,
            3 * READ_SIZE,
            content.len() as u64,
        ] {
            let expected = BlobRef::from_content(&content[..size as usize]).hash;
            assert_eq!(
                hash_file(&file, size, &ProgressBar::hidden()).unwrap(),
                expected,
                "size {size}"
            );
        }
    }
}
