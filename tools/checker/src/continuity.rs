//! Checks that no download fails under the faults and procedures that must not affect clients.

use crate::history::{ConnectionState, Event, Exchange};
use crate::model::Model;
use crate::{Guarantee, Report};

/// The reasons for a 503 that load alone can cause.
const OVERLOAD_REASONS: [&str; 4] = ["(uplink)", "(memory)", "(tag_work)", "(passthrough)"];

/// Publishes, garbage collection, eviction and these faults abort no response. A history without
/// `Fault` events is exempt, because something else injected its faults.
pub fn check_tolerated_faults(history: &[Event], report: &mut Report) {
    const TOLERATED_FAULTS: [&str; 3] =
        ["FullOriginDisk", "FullEdgeDisk", "CorruptRunningEdgeDisk"];
    let kinds = Vec::from_iter(history.iter().filter_map(|event| match event {
        Event::Fault { kind, .. } => Some(kind.as_str()),
        _ => None,
    }));
    if kinds.is_empty() || !kinds.iter().all(|kind| TOLERATED_FAULTS.contains(kind)) {
        return;
    }
    for event in history {
        if let Event::Exchange(exchange) = event
            && exchange.response.is_some()
            && exchange.failure.is_some()
        {
            report.add_violation(
                Guarantee::Continuity,
                format!("a response was cut: {exchange:?}"),
            );
        }
    }
}

/// Restarts in place of healthy nodes lose no download.
pub fn check_healthy_restarts(history: &[Event], model: &Model, report: &mut Report) {
    for (index, event) in history.iter().enumerate() {
        let Event::HealthyRestarts { start_time } = event else {
            continue;
        };
        // An exchange is recorded when it ends.
        let exchanges = history[..index].iter().flat_map(|event| match event {
            Event::Exchange(exchange) => [Some(&**exchange), None],
            Event::RedirectedRequest(request) => [Some(&request.redirect), request.target.as_ref()],
            _ => [None, None],
        });
        for exchange in exchanges.flatten() {
            let revocation_time =
                (exchange.edge).and_then(|edge| model.revocation_times.get(&edge));
            if exchange.request_time < *start_time
                || revocation_time.is_some_and(|time| time < start_time)
            {
                continue;
            }
            report.add_count("requests during restarts of healthy nodes", 1);
            if let Some(failure) = describe_failure(exchange) {
                let description = format!("{failure} during restarts in place: {exchange:?}");
                report.add_violation(Guarantee::Continuity, description);
            }
        }
    }
}

fn describe_failure(exchange: &Exchange) -> Option<&'static str> {
    let Some(response) = &exchange.response else {
        // A later request can cross the server's close, and clients repeat it.
        return (exchange.connection == ConnectionState::New)
            .then_some("a first request got no response");
    };
    if exchange.failure.is_some() {
        return Some("a response was cut");
    }
    let is_overload = match &response.refusal_message {
        Some(message) => OVERLOAD_REASONS.iter().any(|name| message.contains(name)),
        // The response to HEAD has no body that could name the reason.
        None => response.status == 503,
    };
    (exchange.is_refused() && !is_overload).then_some("a request was refused")
}
