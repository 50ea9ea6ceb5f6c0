//! Keeps the byte counts an upper bound after a crash, which loses those of its last 2 s.
//!
//! Each process keeps a locked file with an allowance for every edge that it has a link to. No response
//! waits for that file. A clean stop deletes it, so one that nobody locks is that of a crashed process,
//! and its allowances count from then on.

use std::{
    collections::{BTreeMap, HashSet},
    fs::{self, File, TryLockError},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

/// 2 s at 1 Gbit/s, for an edge that was idle.
const MIN_ALLOWANCE: u64 = 256 << 20;
/// Covers the two save intervals that a crash can lose, at twice the peak rate.
const PEAK_FACTOR: u64 = 4;
/// The peak falls by itself divided by this at each save.
const PEAK_DECAY_DIVISOR: u64 = 16;
const TEMPORARY_NAME: &str = "new";

/// Bytes by edge name.
pub(super) type Allowances = BTreeMap<String, u64>;

/// The greatest recent increase of one edge's bytes between two saves.
#[derive(Default)]
pub(super) struct PeakIncrease(u64);

impl PeakIncrease {
    /// Records `increase`, and returns the allowance. It is a power of two, so that it rarely changes.
    pub fn update_allowance(&mut self, increase: u64) -> u64 {
        self.0 = increase.max(self.0 - self.0 / PEAK_DECAY_DIVISOR);
        let allowance = self.0.saturating_mul(PEAK_FACTOR).max(MIN_ALLOWANCE);
        allowance.checked_next_power_of_two().unwrap_or(allowance)
    }
}

/// All processes call its methods only while they hold the ledger's lock.
pub(super) struct AllowanceFiles {
    directory: PathBuf,
    own_path: PathBuf,
    /// Holds the lock on `own_path`.
    own_file: Option<File>,
    saved_allowances: Allowances,
    counted_paths: HashSet<PathBuf>,
}

impl AllowanceFiles {
    pub fn new(data_directory: &Path) -> Self {
        let directory = data_directory.join("edge-allowances-1");
        Self {
            own_path: directory.join(format!("{:016x}", rand::random::<u64>())),
            directory,
            own_file: None,
            saved_allowances: Allowances::new(),
            counted_paths: HashSet::new(),
        }
    }

    /// Passes `add_allowance` the entries of the crashed processes that no earlier call has found.
    pub fn collect_crashes(
        &mut self,
        mut add_allowance: impl FnMut((String, u64)),
    ) -> io::Result<()> {
        if !self.directory.try_exists()? {
            fs::create_dir(&self.directory)?;
        }
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if path == self.own_path
                || path.ends_with(TEMPORARY_NAME)
                || self.counted_paths.contains(&path)
            {
                continue;
            }
            match read_unlocked_file(&path) {
                Ok(None) => continue,
                Ok(Some(allowances)) => allowances.into_iter().for_each(&mut add_allowance),
                Err(error) => tracing::warn!("cannot read {}: {error}", path.display()),
            }
            self.counted_paths.insert(path);
        }
        Ok(())
    }

    pub fn save_allowances(&mut self, allowances: Allowances) -> io::Result<()> {
        if allowances == self.saved_allowances {
            return Ok(());
        }
        if allowances.is_empty() {
            self.saved_allowances.clear();
            return fs::remove_file(&self.own_path);
        }
        let temporary_path = self.directory.join(TEMPORARY_NAME);
        // Any user who can read it could lock it.
        let mut file = (File::options().write(true).create(true).truncate(true))
            .mode(0o600)
            .open(&temporary_path)?;
        file.try_lock()?;
        file.write_all(&postcard::to_vec(&allowances).expect("a map has a postcard encoding"))?;
        file.sync_data()?;
        fs::rename(temporary_path, &self.own_path)?;
        (self.own_file, self.saved_allowances) = (Some(file), allowances);
        File::open(&self.directory)?.sync_all()
    }
}

/// Returns `None` if a process locks the file.
fn read_unlocked_file(path: &Path) -> io::Result<Option<Allowances>> {
    match File::open(path)?.try_lock_shared() {
        Err(TryLockError::WouldBlock) => return Ok(None),
        result => result?,
    }
    let allowances = postcard::from_bytes_exact(&fs::read(path)?);
    (allowances.map(Some))
        .map_err(|error| io::Error::other(format!("malformed content: {error:?}")))
}
