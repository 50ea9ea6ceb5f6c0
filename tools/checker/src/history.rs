//! What publishers, clients and the fault injector observed, as JSON lines.
//!
//! One process records a whole history. Times are microseconds of its monotonic clock, so the
//! clocks of origins and edges do not matter.

use std::collections::BTreeMap;
use std::io::BufReader;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// What the publisher intends a generation to change, by request path. `None` removes a path.
    Plan {
        generation: u64,
        changes: BTreeMap<String, Option<FileVersion>>,
    },
    Write(Write),
    /// Another publisher, which changes none of the planned paths, committed this generation.
    /// A plan with this number is void.
    ForeignGeneration(u64),
    /// The leader is to commit this planned generation once the `period` of `--delete-after` is over.
    Expiry {
        generation: u64,
        period: Range<u64>,
    },
    SettingsWrite(SettingsWrite),
    RedirectedRequest(Box<RedirectedRequest>),
    /// A long download that had run for 10 s when one origin after another was killed.
    TakeoverDownload {
        size: u64,
        exchange: Box<Exchange>,
    },
    /// The first publish made this directory immutable. It ends with a slash.
    ImmutablePrefix(String),
    /// Some origins run release 0.5.0 during this history.
    PreviousRelease,
    /// A publish that would give an immutable path other content.
    ForbiddenWrite(Write),
    /// `splitkey revoke` has confirmed the revocation of the edge with this address.
    Revocation {
        time: u64,
        edge: SocketAddr,
    },
    /// A result of `splitkey status`.
    Status {
        time: Range<u64>,
        generation: u64,
    },
    Exchange(Box<Exchange>),
    Session(Session),
    /// The BLAKE3 hash of each file that `splitkey export` wrote.
    Export {
        generation: u64,
        hashes: BTreeMap<String, String>,
    },
    OriginSample(OriginSample),
    /// Bytes that origins sent and that clients verified, while every edge was healthy.
    Offload {
        origin_bytes: u64,
        delivered_bytes: u64,
    },
    Fault {
        time: Range<u64>,
        kind: String,
        nodes: Vec<String>,
    },
    /// From `start_time` until this event, nodes restarted in place within `drain_timeout`, and none failed.
    HealthyRestarts {
        start_time: u64,
    },
    /// From the end of all faults until a publish was confirmed and every edge served every path.
    Recovery {
        time: Range<u64>,
    },
    /// A node exited by itself, or the cluster did not return to service.
    Outage {
        time: u64,
        error: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileVersion {
    /// The version that the seeded content encodes.
    pub version: u32,
    pub size: u64,
    /// BLAKE3, in hexadecimal.
    pub hash: String,
}

/// One run of `splitkey publish`, `remove`, `rollback` or `takedown`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub time: Range<u64>,
    pub subcommand: String,
    /// The planned generation. Retries and concurrent copies have the same one.
    pub generation: u64,
    pub outcome: WriteOutcome,
    pub stderr: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteOutcome {
    /// Exit code 0, with the generation that the command printed.
    Confirmed(u64),
    /// Exit code 1, 2 or 3, which promise that nothing changed.
    Rejected,
    /// Exit code 4, or the command was killed.
    Unknown,
}

/// One run of `splitkey settings`. Versions increase, and each is repeated until it is confirmed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettingsWrite {
    pub time: Range<u64>,
    /// The value of a header field that these settings add to every response.
    pub version: u64,
    /// The request path to which these settings redirect.
    pub redirect_target: String,
    pub is_confirmed: bool,
}

/// A request that a client repeated at the `Location` of its response, as `curl -L` does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RedirectedRequest {
    /// The `ETag` of the client's copy of this URL, and the time at which it requested that copy.
    pub copy: Option<(String, u64)>,
    pub redirect: Exchange,
    pub target: Option<Exchange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientKind {
    SplitSha1,
    SplitSha256,
    Passthrough,
    DigestProxy,
    /// `splitkey get`, which shows the content but no header fields.
    DigestGet,
}

impl ClientKind {
    /// Whether `cipher`, as OpenSSL names it, is of the mode that this client must get.
    pub(crate) fn expects_cipher(self, cipher: &str) -> bool {
        cipher.ends_with(match self {
            Self::SplitSha1 => "-AES128-SHA",
            Self::SplitSha256 => "-AES128-SHA256",
            _ => "_GCM_SHA256",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConnectionState {
    New,
    Open,
    /// The client had not read the previous response yet.
    Pipelined,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub client: ClientKind,
    /// `None` in digest mode, where the client chooses.
    pub edge: Option<SocketAddr>,
    pub connection: ConnectionState,
    /// Before the request's first byte was written.
    pub request_time: u64,
    pub request: Request,
    pub response: Option<Response>,
    /// `None` if the client took the response as complete.
    pub failure: Option<Failure>,
}

impl Exchange {
    /// 503, or the 502 with which `splitkey proxy` reports a failure before the response.
    pub fn is_refused(&self) -> bool {
        let status = self.response.as_ref().map(|response| response.status);
        status == Some(503) || (status == Some(502) && self.client == ClientKind::DigestProxy)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Request {
    /// Without the leading slash. That of a listing ends with a slash.
    pub path: String,
    pub is_head: bool,
    /// Less than the whole file in sum. Each lies within every version, or is the only one and
    /// starts beyond every version.
    pub ranges: Vec<Range<u64>>,
    pub condition: Option<Condition>,
}

/// Entity tags have no quotes. Dates are seconds since the Unix epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Condition {
    IfNoneMatch(String),
    IfModifiedSince(u64),
    IfMatch(String),
    VersionQuery(String),
    IfRangeTag(String),
    IfRangeDate(u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Response {
    /// After the head arrived.
    pub head_time: u64,
    pub status: u16,
    pub etag: Option<String>,
    pub last_modified: Option<u64>,
    pub cache_control: Option<String>,
    pub content_length: Option<u64>,
    pub content_range: Option<String>,
    /// The `Content-Range` of each part of a multipart body, as far as it arrived.
    pub part_ranges: Vec<String>,
    pub retry_after: Option<u64>,
    /// The body of a 503, if all of it arrived.
    pub refusal_message: Option<String>,
    pub location: Option<String>,
    /// See [`SettingsWrite::version`].
    pub settings_version: Option<u64>,
    /// The server has sent a session ID or a ticket on this connection.
    pub is_session_resumable: bool,
    pub received_bytes: u64,
    pub body: Body,
}

/// File sizes by name.
pub type Listing = BTreeMap<String, u64>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Absent, an error text, or cut before it could be identified.
    #[default]
    Unidentified,
    /// Every received byte is that of this version at its offset.
    Version(u32),
    Listing(Listing),
    /// The bytes up to this offset belong to no single version.
    Mismatch(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// A reset, a timeout, or an end of stream without `close_notify`.
    Network(String),
    /// A TLS record or digest-mode content failed verification.
    Verification(String),
    /// An authentic `close_notify` inside a body.
    CloseNotify,
    /// Bytes followed the response to a request with `Connection: close`.
    TrailingBytes,
    /// `splitkey get` failed, but created its output file.
    PartialOutput,
}

/// A completed TLS handshake. Binary values are hexadecimal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    pub client: ClientKind,
    pub cipher: String,
    pub server_random: String,
    /// A hash of the server's ECDHE public key.
    pub server_key_share: String,
}

/// Counters of one origin process, read at some point in `time`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OriginSample {
    pub time: Range<u64>,
    pub origin_index: usize,
    pub sent_bytes: u64,
    pub response_count: u64,
    /// The configured cap on `sent_bytes` in any second.
    pub uplink_bytes_per_second: u64,
}

pub fn read_history(path: &Path) -> Result<Vec<Event>> {
    read_json_lines(path)?.collect()
}

pub fn read_json_lines<T: DeserializeOwned>(
    path: &Path,
) -> Result<impl Iterator<Item = Result<T>>> {
    let describe_failure = move || format!("cannot read {}", path.display());
    let reader = BufReader::new(std::fs::File::open(path).with_context(describe_failure)?);
    let values = serde_json::Deserializer::from_reader(reader).into_iter();
    Ok(values.map(move |value| value.with_context(describe_failure)))
}
