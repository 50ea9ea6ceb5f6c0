//! An origin's side of publishing: uploads, commits, and the exchange, repair and collection of blobs.

#![forbid(unsafe_code)]

mod admin;
mod audit;
mod audit_cursor;
mod bucket;
mod catch_up;
mod clock;
mod copies;
mod disk_probe;
mod distribution;
mod durability;
mod exchange;
mod expiry;
mod free_space;
mod inventory;
mod metrics;
mod packs;
mod page_scrub;
mod path_expiry;
mod peer_api;
mod peer_holds;
mod peer_ranges;
mod peer_routes;
mod peer_source;
mod progress;
mod pull;
mod repair;
mod replicator;
mod retention;
mod scrub;
mod takedown_deletion;
mod unconfirmed_blobs;
mod unreadable_packs;
mod voter_check;

use std::time::Duration;

pub use admin::create_routes;
pub use bucket::{BucketStore, StoreConfig};
use bytesize::ByteSize;
pub use free_space::compute_reserve;
pub use peer_ranges::Uplink;
pub use replicator::Replicator;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PublishingConfig {
    /// Newest generations of each archive that are kept for `rollback`, whatever their age.
    pub retained_generations: usize,
    /// Time for which every generation is kept after it was superseded.
    #[serde(with = "humantime_serde")]
    pub minimum_retention: Duration,
    /// An archive with more generations is thinned by age, which bounds memory.
    pub max_generations: u64,
    /// Paths that the open publishes of one `publisher` credential may change together.
    pub max_staged_paths: u64,
    /// Distinct paths that one `publisher` credential may replace or remove. Each keeps 24 bytes.
    pub max_former_paths: u64,
    /// Size of the symlinks that one `publisher` credential may replace or remove. They are kept.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub max_former_symlink_size: ByteSize,
    /// Time for which the uploads of an interrupted publish are kept for its retry.
    #[serde(with = "humantime_serde")]
    pub publication_timeout: Duration,
    /// Pause between audits, which delete unreferenced blobs and find missing ones, and between
    /// scrub passes.
    #[serde(with = "humantime_serde")]
    pub audit_interval: Duration,
    /// Bytes per second that scrubbing reads to find corrupt blobs, and again for the catalog's pages. Zero disables scrubbing.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub scrub_rate: ByteSize,
    /// Disk space that blobs leave free for the catalog, up to a tenth of the file system.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub min_free_space: ByteSize,
}

impl Default for PublishingConfig {
    fn default() -> Self {
        Self {
            retained_generations: 16,
            minimum_retention: Duration::from_hours(48),
            max_generations: 1000,
            max_staged_paths: 25_000_000,
            max_former_paths: 100_000_000,
            max_former_symlink_size: ByteSize::mib(256),
            publication_timeout: Duration::from_hours(24),
            audit_interval: Duration::from_mins(10),
            scrub_rate: ByteSize::mib(16),
            min_free_space: ByteSize::gib(2),
        }
    }
}
