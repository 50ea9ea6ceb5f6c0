//! Hashes a source's files, reading only those that changed since the previous publish.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Read, Write},
    ops::Range,
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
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
    bucket_source::run_on_read_threads,
    cache_file::{find_cache_path, write_cache_file},
    change_times::FileSystems,
    create_progress_bar,
    source::{SourceDirectory, SourceEntry, SourceFile, copy_files},
};

/// A write within one timestamp tick of the previous one leaves a file's version unchanged, so a
/// hash is cached only if the file was older than the coarsest tick when it was read.
const TIMESTAMP_TICK_SECONDS: i64 = 2;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
const FILES_PER_ROUND: usize = 16_384;
const READ_SIZE: u64 = 256 << 10;
/// One thread reads at least this much in sequence, which keeps rotating disks efficient.
const SEQUENTIAL_SIZE: u64 = 64 << 20;

/// The cache file is the BLAKE3 hash of its records, then the records. A record is a
/// [`CacheKey`] and a content hash.
type CacheRecord = [u8; 48];
type CacheKey = [u8; 16];

pub struct Hasher {
    /// `None` for a hasher that sees only part of a directory, whose cache it must not replace.
    cache: Option<CacheLocation>,
    /// Sorted.
    records: Vec<CacheRecord>,
    /// For each of `records`, whether the current scan has found its file.
    is_found: Vec<AtomicBool>,
    new_records: Vec<CacheRecord>,
    last_checkpoint: Instant,
    /// A file that the cache lacks has probably changed, so its SHA-256 is computed in the same
    /// read. With `--checksum`, most have not.
    computes_sha256: bool,
    keys: CacheKeys,
}

/// The result of [`find_cache_path`].
struct CacheLocation(Option<PathBuf>);

struct CacheKeys {
    file_systems: FileSystems,
    /// Part of the key of a file whose version proves nothing, so that only this command's later
    /// attempts reuse its hash.
    nonce: [u8; 16],
}

impl CacheKeys {
    fn add_file_systems(&mut self, directories: &[SourceDirectory]) {
        for directory in directories.iter().filter(|own| own.bucket.is_none()) {
            for files in (directory.children)
                .chunk_by(|left, right| left.version.device == right.version.device)
            {
                if let Some(file) = files.iter().find(|file| file.content.as_blob().is_some()) {
                    (self.file_systems)
                        .add_device(file.version.device, || directory.get_file(file).path);
                }
            }
        }
    }

    /// Device numbers can change at boot, so the key has the file's path instead.
    fn compute_key(&self, directory: &Path, is_object: bool, file: &SourceEntry) -> CacheKey {
        let version = file.version;
        let numbers = [
            [version.inode as i64, version.size as i64],
            version.modified,
            version.status_changed,
        ];
        let mut hasher = blake3::Hasher::new();
        if !is_object && !self.file_systems.has_change_time(&version) {
            hasher.update(&self.nonce);
        }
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
}

fn read_cache(path: &Path) -> Option<Vec<CacheRecord>> {
    let (mut file, mut checksum) = (File::open(path).ok()?, [0; 32]);
    let count = file.metadata().ok()?.len() as usize / size_of::<CacheRecord>();
    // The spare capacity saves a copy of all records when a scan adds some.
    let mut records = Vec::with_capacity(count + count / 8);
    records.resize(count, [0; size_of::<CacheRecord>()]);
    file.read_exact(&mut checksum).ok()?;
    file.read_exact(records.as_flattened_mut()).ok()?;
    (blake3::hash(records.as_flattened()) == checksum).then_some(records)
}

fn create_flags(count: usize) -> Vec<AtomicBool> {
    Vec::from_iter((0..count).map(|_| AtomicBool::new(false)))
}

impl Hasher {
    /// Loads the cache of the canonical path `root`, unless it is damaged or `ignores_cache` is set.
    pub fn open(root: &Path, ignores_cache: bool) -> Self {
        // Version 1 can have one file's hash under the key of another with the same inode number.
        let cache_path = find_cache_path("hashes-v2", root.as_os_str().as_bytes());
        let records = (cache_path.as_deref().filter(|_| !ignores_cache)).and_then(read_cache);
        let mut records = records.unwrap_or_default();
        records.par_sort_unstable();
        Self {
            cache: Some(CacheLocation(cache_path)),
            is_found: create_flags(records.len()),
            records,
            computes_sha256: !ignores_cache,
            ..Self::without_cache_file()
        }
    }

    pub fn without_cache_file() -> Self {
        Self {
            cache: None,
            records: Vec::new(),
            is_found: Vec::new(),
            new_records: Vec::new(),
            last_checkpoint: Instant::now(),
            computes_sha256: true,
            keys: CacheKeys {
                file_systems: FileSystems::default(),
                nonce: rand::random(),
            },
        }
    }

    /// Sets the hash of every file in `directories`. It reads each path: on some file systems,
    /// different files have the same device, inode number and times.
    pub(super) fn hash_files(&mut self, directories: &mut [SourceDirectory]) -> Result<()> {
        self.keys.add_file_systems(directories);
        let (records, is_found, keys) = (&self.records, &self.is_found, &self.keys);
        let is_object = directories.iter().any(|own| own.bucket.is_some());
        let list_uncached = |(directory_index, directory): (usize, &mut SourceDirectory)| {
            let children = directory
                .children
                .par_iter_mut()
                .enumerate()
                .with_min_len(1024);
            Vec::from_par_iter(children.filter_map(|(child_index, child)| {
                let key = keys.compute_key(&directory.disk_path, is_object, child);
                let Content::File(blob) = &mut child.content else {
                    return None;
                };
                let Ok(index) = records.binary_search_by(|record| record[..key.len()].cmp(&key))
                else {
                    return Some((child.version, directory_index, child_index));
                };
                blob.hash.0.copy_from_slice(&records[index][key.len()..]);
                is_found[index].store(true, Ordering::Relaxed);
                None
            }))
        };
        let mut uncached = Vec::from_par_iter(
            directories
                .par_iter_mut()
                .enumerate()
                .flat_map_iter(list_uncached),
        );
        // Inode order keeps hard links in the page cache, and approximates the order on disk.
        uncached.par_sort_unstable();
        let progress =
            create_progress_bar("hashing", uncached.iter().map(|file| file.0.size).sum());
        let mut outcome = Ok(());
        for round in uncached.chunks(FILES_PER_ROUND) {
            let newest_stable_time = get_unix_time() as i64 - TIMESTAMP_TICK_SECONDS - 1;
            let hash_round = || {
                Vec::from_par_iter(round.par_iter().with_max_len(16).map(|file| {
                    let (_, directory_index, child_index) = *file;
                    let directory = &directories[directory_index];
                    let file = directory.get_file(&directory.children[child_index]);
                    let version = &file.version;
                    let needs_clean_pages =
                        self.cache.is_some() && keys.file_systems.has_change_time(version);
                    let is_stable = version.status_changed[0] <= newest_stable_time
                        && (!needs_clean_pages || keys.file_systems.clean_pages(&file));
                    let hashes = compute_hashes(&file, self.computes_sha256, &progress)?;
                    Ok((hashes, is_stable))
                }))
            };
            let hashes = run_on_read_threads(directories[0].bucket.as_deref(), hash_round);
            for (&(version, directory_index, child_index), hash) in round.iter().zip(hashes) {
                let Ok(((hash, sha256), is_stable)) = hash.map_err(|error| outcome = Err(error))
                else {
                    continue;
                };
                let directory = &mut directories[directory_index];
                let child = &mut directory.children[child_index];
                child.sha256 = sha256.map(Box::new);
                child.content = Content::File(BlobRef {
                    hash,
                    size: version.size,
                });
                if is_stable {
                    let key = keys.compute_key(&directory.disk_path, is_object, child);
                    let record = [&key[..], &hash.0].concat();
                    self.new_records.extend(CacheRecord::try_from(record));
                }
            }
            if outcome.is_err() {
                break;
            }
            if self.last_checkpoint.elapsed() > CHECKPOINT_INTERVAL {
                self.save_cache();
                self.last_checkpoint = Instant::now();
            }
        }
        outcome
    }

    /// Saves the new hashes. After a scan that `is_complete`, it drops those of the files not found.
    pub(super) fn finish_scan(&mut self, is_complete: bool) {
        let previous_count = self.records.len();
        let mut flags = std::mem::take(&mut self.is_found).into_iter();
        (self.records).retain(|_| !is_complete || flags.next().is_some_and(AtomicBool::into_inner));
        if self.records.len() < previous_count || !self.new_records.is_empty() {
            self.records.extend(std::mem::take(&mut self.new_records));
            self.records.par_sort_unstable();
            self.save_cache();
        }
        self.is_found = create_flags(self.records.len());
    }

    fn save_cache(&self) {
        let Some(CacheLocation(path)) = &self.cache else {
            return;
        };
        let [old, new] = [&self.records, &self.new_records].map(|records| records.as_flattened());
        let checksum = blake3::Hasher::new().update(old).update(new).finalize();
        if let Err(error) = write_cache_file(path.as_deref(), &[checksum.as_bytes(), old, new]) {
            print_diagnostic!(
                "warning: the next publish will read every file again: cannot save the hash cache: {error:#}"
            );
        }
    }
}

/// Passes all that is written to a function.
struct ChunkWriter<F>(F);

impl<F: FnMut(&[u8])> Write for ChunkWriter<F> {
    fn write(&mut self, chunk: &[u8]) -> io::Result<usize> {
        self.0(chunk);
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Also passes the content to `visit_chunk`.
fn compute_sha256(file: &SourceFile, mut visit_chunk: impl FnMut(&[u8])) -> Result<[u8; 32]> {
    let mut context = digest::Context::new(&digest::SHA256);
    let mut output = ChunkWriter(|chunk: &[u8]| {
        context.update(chunk);
        visit_chunk(chunk);
    });
    copy_files(std::slice::from_ref(file), &mut output, drop)?;
    let hash = context.finish();
    Ok(std::array::from_fn(|index| hash.as_ref()[index]))
}

/// Reads a large local file on several threads, and anything else once.
fn compute_hashes(
    file: &SourceFile,
    needs_sha256: bool,
    progress: &ProgressBar,
) -> Result<(BlobHash, Option<[u8; 32]>)> {
    let size = file.version.size;
    if file.bucket.is_some() || (needs_sha256 && size <= READ_SIZE) {
        let mut hasher = blake3::Hasher::new();
        let sha256 = compute_sha256(file, |chunk| {
            hasher.update(chunk);
            progress.inc(chunk.len() as u64);
        })?;
        return Ok((BlobHash(hasher.finalize().into()), Some(sha256)));
    }
    let (hash, sha256) = rayon::join(
        || file.read_unchanged(|file| hash_file(file, size, progress)),
        || needs_sha256.then(|| compute_sha256(file, |_| ())),
    );
    Ok((hash?, sha256.transpose()?))
}

/// Returns the attributes of each of `files`. It reads those whose hash came from the cache, once
/// for each content.
pub(super) fn collect_attributes(
    files: &[(&SourceDirectory, &SourceEntry)],
) -> Result<Vec<FileAttributes>> {
    let unread: HashMap<_, _> = (files.iter().filter(|(_, child)| child.sha256.is_none()))
        .map(|file| (file.1.content.as_blob(), file))
        .collect();
    let hash_unread = || {
        (unread.into_par_iter())
            .map(|(blob, (directory, child))| {
                Ok((blob, compute_sha256(&directory.get_file(child), |_| ())?))
            })
            .collect::<Result<HashMap<_, _>>>()
    };
    let hashes = match files.first() {
        Some((directory, _)) => run_on_read_threads(directory.bucket.as_deref(), hash_unread)?,
        None => HashMap::new(),
    };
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
