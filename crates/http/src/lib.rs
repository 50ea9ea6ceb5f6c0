//! Sans-I/O HTTP/1.1: a request and a catalog state give a response.

#![forbid(unsafe_code)]

mod accept;
mod chunks;
mod conditions;
mod file;
mod listing;
mod oci;
mod range;
mod redirect_index;
mod request;
mod response;
mod resume_guard;
mod selection;
mod settings;
mod site;
mod target;
#[cfg(test)]
mod tests;
mod url_history;

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
pub use splitkey_http_clients::Capabilities;
use splitkey_http_clients::RANGE_VERIFYING_AGENTS;

pub use self::{
    conditions::to_http_date,
    listing::ListingBody,
    oci::detect_manifest_type,
    request::{MAX_HEAD_LENGTH, Request, RequestError},
    response::{Body, Response},
    resume_guard::GuardExemption,
    settings::Settings,
    site::Site,
};

/// The `[http]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpConfig {
    /// Whether a directory is listed. Otherwise a request for it gets 403.
    pub listings: bool,
    /// `User-Agent` prefixes, in any case, of clients that verify what they assemble from ranges and
    /// are therefore exempt from the resume guard.
    pub resume_guard_exempt_agents: Vec<String>,
    /// Media types by file extension (without the dot), which override the built-in ones.
    pub content_types: BTreeMap<String, String>,
    /// Time allowed for a TLS handshake, and for a request head from its first byte.
    #[serde(with = "humantime_serde")]
    pub request_timeout: Duration,
    /// Time after which a connection without a request or a response in progress is closed.
    #[serde(with = "humantime_serde")]
    pub idle_timeout: Duration,
    /// Time after which a response is aborted if the edge reports no progress.
    #[serde(with = "humantime_serde")]
    pub send_timeout: Duration,
}

impl Default for HttpConfig {
    fn default() -> Self {
        Self {
            listings: true,
            resume_guard_exempt_agents: RANGE_VERIFYING_AGENTS.map(String::from).into(),
            content_types: BTreeMap::new(),
            request_timeout: Duration::from_secs(10),
            idle_timeout: Duration::from_secs(75),
            send_timeout: Duration::from_secs(300),
        }
    }
}
