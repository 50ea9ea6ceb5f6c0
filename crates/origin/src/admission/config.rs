//! The `[admission]` table.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// Every limit applies to one origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionConfig {
    /// Hard cap on the TCP payload sent to edges in any second, cache fill included. 0 is no cap.
    pub uplink_megabits_per_second: u32,
    /// Sustained rate of client handshakes, and also their burst size.
    pub handshakes_per_second: u32,
    /// Open client connections.
    pub max_connections: u32,
    /// Memory for connections (32 KiB each), their requests and unread responses, and link buffers.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub connection_memory: ByteSize,
    /// Tags that edges may hold for outage reserves, or that aborted downloads have recently wasted.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub outage_reserve_memory: ByteSize,
    /// Bytes of passthrough bodies and large listings allowed per 100 bytes of content that the origin tags.
    pub passthrough_percent: u8,
    /// Such bytes allowed per second in addition, so that a site without other traffic serves them.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub passthrough_base_rate: ByteSize,
    /// Unused allowance that can accumulate. One client prefix may use 4/9 of it.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub passthrough_burst: ByteSize,
    /// Bytes per second with which responses may start that this origin's cache of the bucket lacks.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub bucket_read_rate: ByteSize,
}

impl Default for AdmissionConfig {
    fn default() -> Self {
        Self {
            uplink_megabits_per_second: 2500,
            handshakes_per_second: 20_000,
            max_connections: 100_000,
            connection_memory: ByteSize::gib(4),
            outage_reserve_memory: ByteSize::gib(32),
            passthrough_percent: 3,
            passthrough_base_rate: ByteSize::mib(1),
            passthrough_burst: ByteSize::gib(6),
            bucket_read_rate: ByteSize::gib(1),
        }
    }
}
