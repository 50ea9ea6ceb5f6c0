use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use openraft::SnapshotPolicy;
use serde::{Deserialize, Serialize};

pub(super) const HEARTBEATS_PER_TIMEOUT: u32 = 5;
/// The most that a leader of any configuration adds to the time between a learner's heartbeats.
pub(super) const MAX_LEARNER_PAUSE: Duration = Duration::from_millis(450);
/// The pages of one lookup must fit together.
const MIN_CATALOG_CACHE_SIZE: ByteSize = ByteSize::kib(64);
/// How long a request waits for a leader that has accepted it.
pub const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// The replication of the catalog between origins. Only `read_group_lease` affects correctness.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ConsensusConfig {
    /// Longest silence of the leader before a voter starts an election. It grows to six round trips
    /// to the farthest voter, and up to fourfold while a majority often answers late. Heartbeats are sent
    /// five times as often as it is set to.
    #[serde(with = "humantime_serde")]
    pub election_timeout: Duration,
    /// How long a request waits for a majority of the voters before it is refused. It grows in
    /// proportion to the election timeout.
    #[serde(with = "humantime_serde")]
    pub barrier_timeout: Duration,
    /// Shortest time between two read barriers while requests overlap. A longer interval saves
    /// CPU and adds latency.
    #[serde(with = "humantime_serde")]
    pub barrier_interval: Duration,
    /// How long a voter may be unreachable before a learner takes over its vote.
    #[serde(with = "humantime_serde")]
    pub voter_replacement_timeout: Duration,
    /// Lets the leader dissolve a read group that has been silent for this long, so that publishing
    /// continues without an operator. Off by default, because freshness then depends on clocks: a
    /// virtual machine whose clocks all stand still during a pause can serve a replaced file after it
    /// resumes. Set it where an unattended publish matters more (journal/regional-barriers.md).
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub read_group_lease: Option<Duration>,
    /// Memory for the catalog's pages. A request whose path is not among them waits for the disk.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub catalog_cache_size: ByteSize,
    /// The top-level key `region` of the origin's configuration.
    #[serde(skip)]
    pub region: Option<String>,
    /// Set in a restart in place, whose disk cannot be an old copy.
    #[serde(skip)]
    pub has_predecessor: bool,
}

impl Default for ConsensusConfig {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(500),
            barrier_timeout: Duration::from_millis(1500),
            barrier_interval: Duration::from_millis(2),
            voter_replacement_timeout: Duration::from_secs(30),
            read_group_lease: None,
            catalog_cache_size: ByteSize::gib(2),
            region: None,
            has_predecessor: false,
        }
    }
}

impl ConsensusConfig {
    pub(super) fn get_heartbeat_interval(&self) -> Duration {
        self.election_timeout / HEARTBEATS_PER_TIMEOUT
    }

    /// Leaves an idle learner one heartbeat in each election timeout.
    pub(super) fn get_learner_pause(&self) -> Duration {
        MAX_LEARNER_PAUSE.min(self.election_timeout - self.get_heartbeat_interval() / 2)
    }

    /// Limits a connection attempt or a request that needs no disk write.
    pub(super) fn get_request_timeout(&self) -> Duration {
        2 * self.election_timeout
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        if let Some(region) = &self.region {
            splitkey_link::validate_name(region).context("key `region`")?;
        }
        ensure!(
            self.catalog_cache_size >= MIN_CATALOG_CACHE_SIZE,
            "consensus.catalog_cache_size is {}; it must be at least {MIN_CATALOG_CACHE_SIZE}",
            self.catalog_cache_size
        );
        let lease = self.read_group_lease.unwrap_or(Duration::from_secs(1));
        for (key, value, minimum, maximum) in [
            ("election_timeout", self.election_timeout, 60, 60_000),
            ("barrier_timeout", self.barrier_timeout, 10, 60_000),
            ("barrier_interval", self.barrier_interval, 0, 100),
            ("read_group_lease", lease, 1000, 600_000),
        ] {
            ensure!(
                (minimum..=maximum).contains(&value.as_millis()),
                "consensus.{key} is {value:?}; it must be between {minimum}ms and {maximum}ms"
            );
        }
        Ok(())
    }
}

/// `heartbeat_interval` does not grow with `election_timeout`, which may still be shorter on a follower.
pub(super) fn build_raft_config(
    election_timeout: Duration,
    heartbeat_interval: Duration,
) -> openraft::Config {
    // A follower of openraft waits for `election_timeout_max` (the leader's lease) and then
    // for a random time between the minimum and the maximum.
    let timeout = election_timeout.as_millis() as u64;
    let config = openraft::Config {
        heartbeat_interval: heartbeat_interval.as_millis() as u64,
        election_timeout_min: timeout / 4,
        election_timeout_max: timeout / 2,
        enable_pre_vote: Some(true),
        backoff: Some("20ms ...200ms".into()),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 32,
        // Behind an entry that cannot be applied, a full queue would stop votes and appends.
        state_machine_channel_size: Some(u32::MAX.into()),
        ..Default::default()
    };
    config.validate().expect("the timeout is at least 60 ms")
}
