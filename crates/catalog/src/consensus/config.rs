use std::time::Duration;

use anyhow::ensure;
use openraft::SnapshotPolicy;
use serde::{Deserialize, Serialize};

/// Timing of replication between origins. No value affects correctness.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ConsensusConfig {
    /// Longest silence of the leader before a voter starts an election. Keep it above four round
    /// trips between origins. Heartbeats are sent five times as often.
    #[serde(with = "humantime_serde")]
    pub election_timeout: Duration,
    /// How long a request waits for a majority of the voters before it is refused.
    #[serde(with = "humantime_serde")]
    pub barrier_timeout: Duration,
    /// Shortest time between two read barriers while requests overlap. A longer interval saves
    /// CPU and adds latency.
    #[serde(with = "humantime_serde")]
    pub barrier_interval: Duration,
    /// How long a voter may be unreachable before a learner takes over its vote.
    #[serde(with = "humantime_serde")]
    pub voter_replacement_timeout: Duration,
}

impl Default for ConsensusConfig {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(500),
            barrier_timeout: Duration::from_millis(1500),
            barrier_interval: Duration::from_millis(2),
            voter_replacement_timeout: Duration::from_secs(30),
        }
    }
}

impl ConsensusConfig {
    pub(super) fn get_heartbeat_interval(&self) -> Duration {
        self.election_timeout / 5
    }

    pub(super) fn build_raft_config(&self) -> anyhow::Result<openraft::Config> {
        for (key, value, minimum, maximum) in [
            ("election_timeout", self.election_timeout, 60, 60_000),
            ("barrier_timeout", self.barrier_timeout, 10, 60_000),
            ("barrier_interval", self.barrier_interval, 0, 100),
        ] {
            ensure!(
                (minimum..=maximum).contains(&value.as_millis()),
                "consensus.{key} is {value:?}; it must be between {minimum}ms and {maximum}ms"
            );
        }
        // A follower of openraft waits for `election_timeout_max` (the leader's lease) and then
        // for a random time between the minimum and the maximum.
        let timeout = self.election_timeout.as_millis() as u64;
        let config = openraft::Config {
            heartbeat_interval: self.get_heartbeat_interval().as_millis() as u64,
            election_timeout_min: timeout / 4,
            election_timeout_max: timeout / 2,
            enable_pre_vote: Some(true),
            // A leader that reaches only a minority falls silent, so that this minority may vote.
            quorum_loss_probe_interval: Some(timeout * 2),
            backoff: Some("20ms ...200ms".into()),
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: 32,
            ..Default::default()
        };
        Ok(config.validate()?)
    }
}
