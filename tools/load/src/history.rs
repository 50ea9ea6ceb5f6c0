//! The record of every request and its response, as JSON lines.

use std::fs::File;
use std::io::BufReader;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
pub use splitkey_harness::tls::Mode;

/// How a request ended. A download's outcome is that of its last request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// 200, 206 or 304, verified to the last byte.
    Complete,
    /// The client closed the connection on purpose.
    Aborted,
    /// In progress, or waiting to retry, when the run ended.
    Unfinished,
    /// 503 or 429.
    Refused,
    /// A network error, a TLS error or a timeout.
    Failed,
    /// An authentic response with a wrong status, length, range or byte.
    Wrong,
}

/// Times are microseconds since the Unix epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryEntry {
    /// The same for all requests of one download.
    pub download_id: u64,
    /// 0 for a download's first request.
    pub attempt: u32,
    pub address: SocketAddr,
    pub mode: Mode,
    /// `None` if no handshake completed.
    pub session: Option<Session>,
    /// 0 for a connection's first request.
    pub request_index: u64,
    pub path: String,
    /// The N of `Range: bytes=N-`; 0 means no such header.
    pub offset: u64,
    pub if_range: Option<String>,
    pub if_none_match: Option<String>,
    pub status: Option<u16>,
    pub etag: Option<String>,
    pub content_length: Option<u64>,
    pub content_range: Option<String>,
    /// Decoded from the body; `None` if fewer than eight bytes arrived.
    pub version: Option<u32>,
    pub verified_bytes: u64,
    pub outcome: Outcome,
    pub error: Option<String>,
    /// Before connecting.
    pub start_time: u64,
    /// Before the request's first byte was written.
    pub request_time: Option<u64>,
    /// After the response head arrived.
    pub head_time: Option<u64>,
    /// After the first bytes of content were verified.
    pub body_time: Option<u64>,
    pub end_time: u64,
    /// The start and end of the longest wait for content during this request, if it
    /// exceeded a second. It includes earlier attempts that brought none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stall: Option<(u64, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    pub cipher: String,
    #[serde(with = "hex")]
    pub client_random: [u8; 32],
    #[serde(with = "hex")]
    pub server_random: [u8; 32],
}

/// The clock of histories.
pub fn get_unix_microseconds() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_micros() as u64
}

pub fn read_history(path: &Path) -> Result<Vec<HistoryEntry>> {
    let read_entries = || -> Result<_> {
        let reader = BufReader::new(File::open(path)?);
        Ok(serde_json::Deserializer::from_reader(reader)
            .into_iter()
            .collect::<Result<_, _>>()?)
    };
    read_entries().with_context(|| format!("cannot read history {}", path.display()))
}
