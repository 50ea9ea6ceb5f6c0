//! The `[relay]` table of an edge's configuration.

use std::{num::NonZeroUsize, thread, time::Duration};

use serde::{Deserialize, Serialize};
use splitkey_link::frame::LINK_OUTAGE_TIMEOUT;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayConfig {
    /// Number of data-path threads, of which at most 64 start. The default is the number of cores.
    pub workers: NonZeroUsize,
    /// Client connections above this count are reset. The limit on open files may lower it.
    pub max_connections: usize,
    /// Connections allowed from one IPv4 address or IPv6 /64 prefix, once half of `max_connections`
    /// are in use. 0 disables the limit.
    pub max_connections_per_client: usize,
    /// Time allowed from accepting a connection to the origin's first handshake byte.
    #[serde(with = "humantime_serde")]
    pub handshake_timeout: Duration,
    /// A connection with pending output is reset after this long without progress.
    #[serde(with = "humantime_serde")]
    pub send_timeout: Duration,
    /// An origin that leaves a ping unanswered for this long, plus two round trips, gets no new
    /// connections until it answers.
    #[serde(with = "humantime_serde")]
    pub failover_timeout: Duration,
    /// After this long, plus two round trips, the link is replaced. If another origin is healthy, its
    /// connections are closed, except for established downloads.
    #[serde(with = "humantime_serde")]
    pub silence_timeout: Duration,
    /// How long established downloads wait for a silent origin, or for content.
    #[serde(with = "humantime_serde")]
    pub link_timeout: Duration,
    /// A busy worker handles its events at this interval, instead of waking for each. 1 ms saves
    /// 13 to 27% of the CPU time on small files and nothing on others. It is off by default because it adds
    /// up to twice its length to each round trip. Use it on an edge that is short of CPU and serves
    /// short connections. See journal/edge-efficiency.md.
    #[serde(with = "humantime_serde")]
    pub batch_delay: Duration,
}

impl Default for RelayConfig {
    fn default() -> Self {
        Self {
            workers: thread::available_parallelism().unwrap_or(NonZeroUsize::MIN),
            batch_delay: Duration::ZERO,
            max_connections: 100_000,
            max_connections_per_client: 1024,
            handshake_timeout: Duration::from_secs(10),
            send_timeout: Duration::from_secs(60),
            failover_timeout: Duration::from_millis(250),
            silence_timeout: Duration::from_millis(1200),
            link_timeout: LINK_OUTAGE_TIMEOUT,
        }
    }
}
