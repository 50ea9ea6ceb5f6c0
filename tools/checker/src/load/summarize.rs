//! The rules for one load generator's history.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;

use super::{HistoryEntry, Mode, Outcome, ServedInterval, Summary, Victim};
use crate::Guarantee::{self, *};
use crate::history::ClientKind;

/// What the responses with one path and entity tag had.
struct Representation {
    version: Option<u32>,
    size: Option<u64>,
    interval: ServedInterval,
}

/// A download whose last request failed or was refused.
#[derive(Default)]
struct Download {
    attempt_count: u32,
    /// The entity tag and the end offset of the bytes received so far.
    position: Option<(String, u64)>,
    /// Indexes in `Summary::victims` of its responses after which no byte has arrived.
    victim_indexes: Vec<usize>,
}

#[derive(Default)]
pub struct Summarizer {
    summary: Summary,
    victim_edges: Vec<SocketAddr>,
    representations: HashMap<(String, String), Representation>,
    downloads: HashMap<u64, Download>,
}

impl Summarizer {
    pub fn new(victim_edges: Vec<SocketAddr>) -> Self {
        Self {
            victim_edges,
            ..Self::default()
        }
    }

    /// The entries of one download must be added in order.
    pub fn add_entry(&mut self, entry: &HistoryEntry) {
        let report = &mut self.summary.report;
        report.add_count(format!("requests: {:?}", entry.outcome), 1);
        report.add_count("body bytes", entry.verified_bytes);
        if let Some(status @ (200 | 206 | 304)) = entry.status {
            report.add_count("responses", 1);
            report.add_count(format!("responses: {status}"), 1);
            report.add_count("responses cut", (entry.outcome == Outcome::Failed).into());
            self.check_response(entry);
        } else if !matches!(entry.status, None | Some(503)) {
            self.add_violation(Integrity, "unexpected status", entry);
        } else if entry.outcome == Outcome::Complete {
            self.add_violation(Completion, "complete without a response", entry);
        }
        if entry.outcome == Outcome::Wrong {
            self.add_violation(Integrity, "the client accepted a wrong response", entry);
        }
        if matches!(&entry.error, Some(error) if error.contains("bad record mac")) {
            self.add_violation(SequenceNumbers, "a record failed verification", entry);
        }
        self.check_session(entry);
        self.check_download(entry);
    }

    fn add_violation(&mut self, guarantee: Guarantee, rule: &str, entry: &HistoryEntry) {
        let description = format!("{rule}: {entry:?}");
        self.summary.report.add_violation(guarantee, description);
    }

    fn check_response(&mut self, entry: &HistoryEntry) {
        let (Some(etag), Some(last_request_time), Some(first_head_time)) =
            (&entry.etag, entry.request_time, entry.head_time)
        else {
            return self.add_violation(Validators, "no etag, request_time or head_time", entry);
        };
        let expected_status = match &entry.if_range {
            _ if entry.if_none_match == entry.etag => 304,
            Some(tag) if tag != etag => 200,
            _ if entry.offset > 0 => 206,
            _ => 200,
        };
        let size = entry.content_length.filter(|_| entry.status != Some(304));
        let size = size.map(|length| get_body_offset(entry) + length);
        let expected_range = size
            .filter(|_| expected_status == 206)
            .map(|size| format!("bytes {}-{}/{size}", entry.offset, size.wrapping_sub(1)));
        if entry.status != Some(expected_status) || entry.content_range != expected_range {
            let rule = format!("expected status {expected_status} and range {expected_range:?}");
            self.add_violation(Integrity, &rule, entry);
        }
        let has_consistent_length = entry.content_length.is_some_and(|length| {
            (entry.outcome == Outcome::Complete) == (entry.verified_bytes == length)
        });
        if entry.status != Some(304) && !has_consistent_length {
            let rule = "expected completion at exactly Content-Length bytes";
            self.add_violation(Completion, rule, entry);
        }

        let interval = ServedInterval {
            first_head_time,
            last_request_time,
        };
        let key = (entry.path.clone(), etag.clone());
        let known = self.representations.entry(key).or_insert(Representation {
            version: None,
            size: None,
            interval,
        });
        known.interval.include_interval(interval);
        if !(unify_value(&mut known.version, entry.version) & unify_value(&mut known.size, size)) {
            self.add_violation(Integrity, "this ETag had another version or size", entry);
        }
    }

    fn check_session(&mut self, entry: &HistoryEntry) {
        let Some(session) = &entry.session else {
            return;
        };
        let client = match entry.mode {
            Mode::Sha1 => ClientKind::SplitSha1,
            Mode::Sha256 => ClientKind::SplitSha256,
            Mode::Tls13 => ClientKind::Passthrough,
        };
        if !client.expects_cipher(&session.cipher) {
            self.add_violation(FreshSessions, "the cipher is not that of the mode", entry);
        }
        if entry.request_index == 0 {
            // This hasher has fixed keys, so all machines that run one build agree.
            let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(session.server_random);
            self.summary.session_hashes.push(hash);
        } else if entry.attempt > 0 {
            self.add_violation(FreshSessions, "a retry used an earlier session", entry);
        }
    }

    fn check_download(&mut self, entry: &HistoryEntry) {
        let download = self.downloads.remove(&entry.download_id);
        let mut download = download.unwrap_or_default();
        if entry.attempt != download.attempt_count {
            let rule = format!("expected attempt {}", download.attempt_count);
            self.add_violation(Completion, &rule, entry);
        }
        download.attempt_count = entry.attempt + 1;
        if let (Some((etag, offset)), Some(206)) = (&download.position, entry.status) {
            let name = "responses that resume a download";
            self.summary.report.add_count(name, 1);
            if entry.etag.as_ref() != Some(etag) || entry.offset != *offset {
                let rule = format!("expected the download to resume {etag} at offset {offset}");
                self.add_violation(Integrity, &rule, entry);
            }
        }
        if entry.version.is_some() {
            let end_offset = get_body_offset(entry) + entry.verified_bytes;
            download.position = entry.etag.clone().zip(Some(end_offset));
            for index in download.victim_indexes.drain(..) {
                self.summary.victims[index].resume_time = entry.body_time;
            }
        }
        if let (Some(200 | 206), Some(head_time)) = (entry.status, entry.head_time)
            && self.victim_edges.contains(&entry.address)
            && matches!(entry.outcome, Outcome::Failed | Outcome::Unfinished)
        {
            download.victim_indexes.push(self.summary.victims.len());
            self.summary.victims.push(Victim {
                head_time,
                end_time: entry.end_time,
                resume_time: None,
            });
        }
        if matches!(entry.outcome, Outcome::Failed | Outcome::Refused) {
            self.downloads.insert(entry.download_id, download);
        }
    }

    pub fn into_summary(self) -> Summary {
        let mut summary = self.summary;
        let name = "downloads whose last request failed or was refused";
        summary.report.add_count(name, self.downloads.len() as u64);
        let mut etags = HashMap::new();
        for ((path, etag), representation) in &self.representations {
            let Some(version) = representation.version else {
                let name = "entity tags whose version no body revealed";
                summary.report.add_count(name, 1);
                continue;
            };
            if let Some(other_etag) = etags.insert((path, version), etag) {
                let description =
                    format!("version {version} of {path} had {etag} and {other_etag}");
                summary.report.add_violation(Validators, description);
            }
            let interval = representation.interval;
            let known_interval = summary.versions.entry(version).or_insert(interval);
            known_interval.include_interval(interval);
        }
        summary
    }
}

fn get_body_offset(entry: &HistoryEntry) -> u64 {
    match entry.status {
        Some(206) => entry.offset,
        _ => 0,
    }
}

/// Stores `value` if none is `known` yet. Returns false if they differ.
fn unify_value<T: Copy + PartialEq>(known: &mut Option<T>, value: Option<T>) -> bool {
    value.is_none_or(|value| *known.get_or_insert(value) == value)
}
