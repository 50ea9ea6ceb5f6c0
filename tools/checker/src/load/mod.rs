//! Checks the histories of `splitkey-load run --history`, which are too large to collect.
//!
//! Each machine reduces its history to a [`Summary`], and applies the rules that need no other
//! machine. [`merge_summaries`] applies the rest. Times are microseconds since the Unix epoch.

mod merge;
mod summarize;

use std::collections::BTreeMap;

pub use merge::merge_summaries;
use serde::{Deserialize, Serialize};
pub use splitkey_load::history::{HistoryEntry, Mode, Outcome, Session};
pub use summarize::Summarizer;

use crate::Report;

/// A confirmed publish of one version of the whole corpus. Publishes do not overlap.
#[derive(Clone, Debug, Deserialize)]
pub struct Publish {
    pub version: u32,
    pub start_time: u64,
    pub confirmation_time: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    report: Report,
    /// A hash of each connection's server random.
    session_hashes: Vec<u64>,
    versions: BTreeMap<u32, ServedInterval>,
    /// The incomplete responses of the edges that are to be killed.
    victims: Vec<Victim>,
}

/// Bounds the times of the responses with one version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ServedInterval {
    first_head_time: u64,
    last_request_time: u64,
}

impl ServedInterval {
    fn include_interval(&mut self, other: Self) {
        self.first_head_time = self.first_head_time.min(other.first_head_time);
        self.last_request_time = self.last_request_time.max(other.last_request_time);
    }
}

#[derive(Serialize, Deserialize)]
struct Victim {
    head_time: u64,
    end_time: u64,
    /// When a later response of the same download delivered its first body bytes.
    resume_time: Option<u64>,
}
