//! Checks a recorded history against the guarantees in docs/. It uses no code of the product.

#![forbid(unsafe_code)]

mod continuity;
pub mod history;
pub mod load;
mod model;
mod ordering;
mod report;
mod settings;
mod withheld_dates;

use std::collections::{HashMap, HashSet};

use history::{
    Body, ClientKind, Event, Exchange, Failure, OriginSample, Session, Write, WriteOutcome,
};
use model::Model;
pub use report::{Guarantee, Report};
use withheld_dates::WithheldDates;

const MAX_ORIGIN_SHARE_PERCENT: u64 = 5;
const IMMUTABLE_CACHE_CONTROL: &str = "public, max-age=31536000, immutable";

pub fn check_history(history: &[Event]) -> Report {
    let mut report = Report::default();
    let model = Model::new(history);
    let write_order = ordering::check_writes(history, &model, &mut report);
    ordering::check_responses(history, &model, &write_order, &mut report);
    continuity::check_tolerated_faults(history, &mut report);
    continuity::check_healthy_restarts(history, &model, &mut report);
    settings::check_settings(history, &model, &mut report);

    let withheld_dates = WithheldDates::new(history);
    let mut session_values = HashSet::new();
    let mut previous_samples = HashMap::new();
    for event in history {
        match event {
            Event::Plan { .. }
            | Event::Write(_)
            | Event::Status { .. }
            | Event::Expiry { .. }
            | Event::ImmutablePrefix(_)
            | Event::PreviousRelease
            | Event::HealthyRestarts { .. }
            | Event::SettingsWrite(_)
            | Event::RedirectedRequest(_)
            | Event::Revocation { .. } => {}
            Event::ForbiddenWrite(write) => check_forbidden_write(write, &mut report),
            Event::ForeignGeneration(_) => report.add_count("generations of other publishers", 1),
            Event::Exchange(exchange) => {
                check_exchange(exchange, &model, &withheld_dates, &mut report);
                check_revocation(exchange, &model, &mut report);
            }
            Event::TakeoverDownload { size, exchange } => {
                report.add_count("downloads that must outlive their origin", 1);
                let received_bytes =
                    (exchange.response.as_ref()).map(|response| response.received_bytes);
                if exchange.failure.is_some() || received_bytes != Some(*size) {
                    report.add_violation(
                        Guarantee::Takeover,
                        format!("expected {size} bytes: {exchange:?}"),
                    );
                }
            }
            Event::Session(session) => check_session(session, &mut session_values, &mut report),
            Event::Export { generation, hashes } => {
                report.add_count("exported files", hashes.len() as u64);
                let expected: HashSet<_> = model
                    .list_files("", *generation)
                    .map(|(path, file)| (path, &file.hash))
                    .collect();
                let actual = hashes
                    .iter()
                    .map(|(path, hash)| (path.as_str(), hash))
                    .collect();
                if let Some((path, _)) = expected.symmetric_difference(&actual).next() {
                    let description =
                        format!("the export of generation {generation} differs at {path}");
                    report.add_violation(Guarantee::Durability, description);
                }
            }
            Event::OriginSample(sample) => {
                if let Some(previous) = previous_samples.insert(sample.origin_index, sample) {
                    check_uplink(previous, sample, &mut report);
                }
            }
            Event::Offload {
                origin_bytes,
                delivered_bytes,
            } => {
                let share = origin_bytes * 1_000_000 / delivered_bytes.max(&1);
                report.record_maximum("origin share with healthy edges, parts per million", share);
                if origin_bytes * 100 >= delivered_bytes * MAX_ORIGIN_SHARE_PERCENT {
                    let description =
                        format!("expected a share under {MAX_ORIGIN_SHARE_PERCENT}%: {event:?}");
                    report.add_violation(Guarantee::Offload, description);
                }
            }
            Event::Fault { kind, .. } => {
                report.add_count("faults", 1);
                report.add_count(format!("faults: {kind}"), 1);
            }
            Event::Recovery { time } => {
                report.record_maximum("recovery time, ms", (time.end - time.start) / 1000)
            }
            Event::Outage { .. } => report.add_violation(Guarantee::Recovery, format!("{event:?}")),
        }
    }
    if !history
        .iter()
        .any(|event| matches!(event, Event::Recovery { .. }))
    {
        report.add_violation(
            Guarantee::Recovery,
            "the history has no Recovery event".into(),
        );
    }
    report
}

/// Applies the rules that hold in every generation.
fn check_exchange(
    exchange: &Exchange,
    model: &Model,
    withheld_dates: &WithheldDates,
    report: &mut Report,
) {
    let mut add_violation =
        |guarantee, rule| report.add_violation(guarantee, format!("{rule}: {exchange:?}"));
    match exchange.failure {
        // These edges are honest and forward every tag in order. The client verifies its Nth record
        // with sequence number N, so a repeated or skipped number fails verification.
        Some(Failure::Verification(_)) => {
            add_violation(Guarantee::SequenceNumbers, "a record failed verification")
        }
        Some(Failure::CloseNotify | Failure::TrailingBytes | Failure::PartialOutput) => {
            add_violation(
                Guarantee::Completion,
                "the end of the response was misreported",
            );
        }
        Some(Failure::Network(_)) | None => {}
    }
    let Some(response) = &exchange.response else {
        return report.add_count("requests without a response", 1);
    };
    if matches!(response.body, Body::Mismatch(_)) {
        add_violation(Guarantee::Integrity, "the client accepted a wrong byte");
    }
    if !exchange.request.is_head && response.status != 304 {
        match response.content_length {
            None => add_violation(Guarantee::Completion, "no Content-Length"),
            Some(length) if exchange.failure.is_none() && length != response.received_bytes => {
                add_violation(
                    Guarantee::Completion,
                    "a complete body differs from its Content-Length",
                );
            }
            Some(_) => {}
        }
    }
    if response.is_session_resumable {
        add_violation(
            Guarantee::FreshSessions,
            "the server issued a session ID or a ticket",
        );
    }
    let max_retry_seconds = match &response.refusal_message {
        Some(message) if !message.contains("(tag_work)") => 5,
        _ => 180,
    };
    let has_valid_delay = (1..=max_retry_seconds).contains(&response.retry_after.unwrap_or(0));
    if response.status == 503
        && exchange.edge.is_some()
        && !(has_valid_delay && response.content_length > Some(0))
    {
        add_violation(
            Guarantee::Refusals,
            "expected a body and a Retry-After of 1 to 5, or up to 180 for a lack of tag capacity",
        );
    }
    let is_immutable = model.is_immutable(&exchange.request.path);
    let cache_control = if is_immutable {
        IMMUTABLE_CACHE_CONTROL
    } else {
        "no-cache, max-age=0, must-revalidate"
    };
    if matches!(response.status, 200 | 206)
        && exchange.client != ClientKind::DigestGet
        && (response.last_modified.is_none()
            && !withheld_dates.allows_missing_date(exchange, response.head_time)
            || response.cache_control.as_deref() != Some(cache_control))
    {
        add_violation(
            Guarantee::Validators,
            "expected Last-Modified and the path's Cache-Control",
        );
    }

    if exchange.is_refused() {
        return report.add_count("requests refused", 1);
    }
    let kind = match response.status {
        200 if exchange.request.is_head => "HEAD".into(),
        200 if exchange.request.path.ends_with('/') => "listing".into(),
        200 if is_immutable => "immutable".into(),
        206 if exchange.request.ranges.len() > 1 => "multipart".into(),
        status => status.to_string(),
    };
    report.add_count("responses", 1);
    report.add_count("responses cut", exchange.failure.is_some().into());
    report.add_count(format!("responses to {:?}: {kind}", exchange.client), 1);
    report.add_count(
        format!("responses on {:?} connections: {kind}", exchange.connection),
        1,
    );
    report.add_count("body bytes", response.received_bytes);
}

fn check_forbidden_write(write: &Write, report: &mut Report) {
    // If one with another outcome commits, the plans no longer explain the responses.
    if matches!(write.outcome, WriteOutcome::Confirmed(_)) {
        let description = format!("a publish replaced an immutable file: {write:?}");
        report.add_violation(Guarantee::Immutability, description);
    } else if write.stderr.contains("immutable prefix") {
        report.add_count("writes rejected for an immutable prefix", 1);
    }
}

fn check_revocation(exchange: &Exchange, model: &Model, report: &mut Report) {
    let revocation_time = exchange
        .edge
        .and_then(|edge| model.revocation_times.get(&edge));
    if revocation_time.is_some_and(|time| *time < exchange.request_time) {
        report.add_count("requests to a revoked edge", 1);
        if exchange.response.is_some() && !exchange.is_refused() {
            let description = format!("an edge revoked at {revocation_time:?} served {exchange:?}");
            report.add_violation(Guarantee::Revocation, description);
        }
    }
}

fn check_session<'a>(
    session: &'a Session,
    earlier_values: &mut HashSet<&'a str>,
    report: &mut Report,
) {
    report.add_count("sessions", 1);
    let is_unique = earlier_values.insert(&session.server_random)
        & earlier_values.insert(&session.server_key_share);
    if !is_unique || !session.client.expects_cipher(&session.cipher) {
        let description = format!(
            "expected a full handshake of the client's mode, with a new random and key share: {session:?}"
        );
        report.add_violation(Guarantee::FreshSessions, description);
    }
}

fn check_uplink(previous: &OriginSample, sample: &OriginSample, report: &mut Report) {
    // A restart resets the counters, which can only lower these differences.
    let sent_bytes = sample.sent_bytes.saturating_sub(previous.sent_bytes);
    let response_count = sample
        .response_count
        .saturating_sub(previous.response_count);
    report.add_count(
        format!("responses started by origin {}", sample.origin_index),
        response_count,
    );
    let second_count = (sample.time.end - previous.time.start).div_ceil(1_000_000);
    let allowed_bytes = second_count * sample.uplink_bytes_per_second;
    report.record_maximum(
        "peak uplink, percent of the cap",
        sent_bytes * 100 / allowed_bytes.max(1),
    );
    if sent_bytes > allowed_bytes {
        let description =
            format!("the origin exceeded its uplink cap between {previous:?} and {sample:?}");
        report.add_violation(Guarantee::Offload, description);
    }
}
