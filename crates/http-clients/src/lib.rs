//! Recognizes an HTTP client from a request's fields, and gives its [`Capabilities`].
//!
//! No other crate may test `User-Agent` or the order of fields: code that selects a response tests only
//! capabilities, so that site settings can override them. See journal/client-capabilities.md.

#![forbid(unsafe_code)]

mod capabilities;
mod fields;
mod framing;
mod programs;
mod recognition;
#[cfg(test)]
mod tests;

pub use self::{
    capabilities::Capabilities,
    fields::is_intermediary_field,
    programs::{RANGE_VERIFYING_AGENTS, has_agent_prefix},
    recognition::{format_wget_report, recognize_client},
};

/// Name of the request field with which `splitkey proxy` sends [`format_wget_report`] for its client.
pub const WGET_FIELD: &str = "splitkey-wget";
/// The `If-None-Match` of `curl --etag-compare` without a saved tag.
pub const EMPTY_ETAG: &[u8] = b"\"\"";
/// Ends a quoted tag that alone matches no version. It names the version of the client's copy, which may be cut.
pub const PROVISIONAL_ETAG_SUFFIX: &[u8] = b"-provisional\"";

/// Whether `curl --etag-compare` sends `value` because it has no tag of a complete download.
pub fn is_placeholder_etag(value: &[u8]) -> bool {
    value == EMPTY_ETAG || value.ends_with(PROVISIONAL_ETAG_SUFFIX)
}
