//! The `[cache]` table of an edge's configuration.

use std::{collections::HashSet, io, path::PathBuf};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

const MIN_MEMORY_SIZE: ByteSize = ByteSize::mib(4);
const MAX_EXTRA_DISK_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct CacheConfig {
    /// Disk space for cached content in the data directory.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub disk_size: ByteSize,
    /// Memory for verified content, allocated as it is used. Defaults to a quarter of the machine's memory.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub memory_size: ByteSize,
    /// Touches `memory_size` at the start, in the background, so that fills of large files have no page
    /// faults. Those are 3% of a cold edge's CPU time, and up to 40% in a guest whose host backs its memory
    /// lazily. It is off by default because the edge then takes that memory whether it needs it or not.
    /// Use it on machines that run only the edge. See journal/fill-threads.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub preallocate_memory: bool,
    /// Largest share of each disk for rarely requested segments that this edge keeps for its region.
    pub pooled_percent: u8,
    /// With any of these, the edge carries on without a disk that fails.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub extra_disks: Vec<DiskConfig>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskConfig {
    /// The edge never creates it, because its absence means that the disk is not mounted.
    pub directory: PathBuf,
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub size: ByteSize,
}

impl CacheConfig {
    pub fn validate(&self) -> io::Result<()> {
        let CacheConfig {
            memory_size,
            pooled_percent,
            ..
        } = *self;
        let reject = |message| Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        if memory_size < MIN_MEMORY_SIZE {
            return reject(format!(
                "cache.memory_size is {memory_size}; expected at least {MIN_MEMORY_SIZE}"
            ));
        }
        if pooled_percent > 95 {
            return reject(format!(
                "cache.pooled_percent is {pooled_percent}; expected at most 95"
            ));
        }
        if self.extra_disks.len() > MAX_EXTRA_DISK_COUNT {
            return reject(format!(
                "cache.extra_disks has {} entries; expected at most {MAX_EXTRA_DISK_COUNT}",
                self.extra_disks.len()
            ));
        }
        let mut directories = HashSet::new();
        match (self.extra_disks.iter()).find(|disk| !directories.insert(&disk.directory)) {
            Some(disk) => reject(format!(
                "cache.extra_disks lists {:?} twice",
                disk.directory
            )),
            None => Ok(()),
        }
    }

    pub fn count_disks(&self) -> usize {
        1 + self.extra_disks.len()
    }
}

impl Default for CacheConfig {
    fn default() -> Self {
        let system = rustix::system::sysinfo();
        Self {
            disk_size: ByteSize::gib(100),
            memory_size: ByteSize::mib(
                (system.totalram as u64 * u64::from(system.mem_unit) / 4) >> 20,
            ),
            preallocate_memory: false,
            pooled_percent: 80,
            extra_disks: Vec::new(),
        }
    }
}
