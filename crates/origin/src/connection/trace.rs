//! Times the requests that have a `Splitkey-Trace` field, and reports them in `Server-Timing`
//! (journal/trace.md).
//!
//! Any client may ask. So the report has only the connection's own times, no address and no full host
//! name, and it describes a file's caching only after the response has been admitted and charged.

use std::{
    fmt::Write,
    mem,
    time::{Duration, Instant},
};

use splitkey_http::{Body, Response};
use splitkey_tagging::Source;
use splitkey_tls::Mode;

use super::{Context, Established, established::Phase, requests::get_enclosing_range};

/// What a connection waits for.
#[derive(Clone, Copy)]
enum Wait {
    Barrier,
    Lookup,
    Admission,
    /// The origin has not released the next bytes of the previous response's body.
    Release,
}

impl Wait {
    const METRIC_NAMES: [&str; 4] = ["barrier", "lookup", "admission", "previous-release"];
}

/// Exists from a connection's first traced request on.
pub(super) struct Trace {
    /// Since the last traced response started, by [`Wait`].
    durations: [Duration; 4],
    current_wait: Option<Wait>,
    updated_at: Instant,
    /// The transport's lengths at `updated_at`.
    emitted_length: u64,
    drained_length: u64,
    /// Where the content of the response that starts next is.
    content_metrics: String,
}

impl Established {
    /// Call it when a traced request has passed its barrier.
    pub(super) fn start_trace(&mut self) {
        self.trace.get_or_insert_with(|| {
            Box::new(Trace {
                durations: Default::default(),
                current_wait: Some(Wait::Barrier),
                updated_at: self.barrier_started_at,
                emitted_length: 0,
                drained_length: 0,
                content_metrics: String::new(),
            })
        });
    }

    /// Adds the time since the last call to the wait that was then current.
    #[inline]
    pub fn update_trace(&mut self, now: Instant) {
        let Some(trace) = &mut self.trace else {
            return;
        };
        let transport = &self.transport;
        let (emitted_length, drained_length) = (
            transport.get_emitted_length(),
            transport.get_drained_length(),
        );
        let has_emitted = mem::replace(&mut trace.emitted_length, emitted_length) != emitted_length;
        let has_credit = mem::replace(&mut trace.drained_length, drained_length) != drained_length;
        match trace.current_wait {
            // Only a release that needed no credit shows that the origin itself was the cause.
            Some(Wait::Release) if !has_emitted && !has_credit => {
                if matches!(self.phase, Phase::Reading { .. } | Phase::Sending(_)) {
                    return;
                }
            }
            Some(Wait::Release) if has_credit => {}
            Some(wait) => {
                trace.durations[wait as usize] += now.saturating_duration_since(trace.updated_at);
            }
            None => {}
        }
        trace.updated_at = now;
        trace.current_wait = match self.phase {
            Phase::AwaitingBarrier => Some(Wait::Barrier),
            Phase::AwaitingLookup { .. } | Phase::Measuring(_) => Some(Wait::Lookup),
            Phase::Deferred | Phase::Backlogged => Some(Wait::Admission),
            Phase::Sending(_) => Some(Wait::Release),
            _ if !transport.is_flushed() => Some(Wait::Release),
            _ => None,
        };
    }

    /// Call it before each attempt to admit `body`, because admission records the content as sent.
    pub(super) fn trace_content(&mut self, body: &Body, context: &Context) {
        if let (Some(trace), Body::Blob(blob, _)) = (&mut self.trace, body)
            && trace.content_metrics.is_empty()
        {
            let environment = &context.environment;
            let source = match environment.handle.predict_source(*blob) {
                Source::Memory => "memory",
                Source::Disk => "disk",
            };
            let is_sent = (environment.sent_blobs).has_sent_all(*blob, &get_enclosing_range(body));
            trace.content_metrics = format!(", source;desc={source}");
            if self.transport.get_mode() != Mode::Passthrough {
                let fill = if is_sent { "earlier" } else { "first" };
                trace.content_metrics += &format!(", fill;desc={fill}");
            }
        }
    }

    pub(super) fn add_server_timing(
        &mut self,
        method: &str,
        response: &mut Response,
        context: &Context,
    ) {
        self.update_trace(context.now);
        let Some(trace) = &mut self.trace else {
            return;
        };
        let (environment, edge_name) = (&context.environment, &context.peer.identity.name);
        let mut value = format!(
            "origin;desc={}, edge;desc={}, mode;desc={}",
            get_first_label(&environment.origin_name),
            get_first_label(edge_name),
            self.transport.get_mode().as_str(),
        );
        let link = (environment.edge_distances.get_recent_round_trip(edge_name))
            .map(|round_trip| ("link", round_trip));
        let waits = Wait::METRIC_NAMES
            .into_iter()
            .zip(mem::take(&mut trace.durations));
        for (name, duration) in link.into_iter().chain(waits) {
            write!(value, ", {name};dur={:.1}", duration.as_secs_f64() * 1e3)
                .expect("writing to a String cannot fail");
        }
        let content_metrics = mem::take(&mut trace.content_metrics);
        // A refusal has replaced the body, and a `HEAD` is not charged for it.
        if method == "GET" && matches!(response.body, Body::Blob(..)) {
            value += &content_metrics;
        }
        response.add_field("Server-Timing", &[value.as_bytes()]);
    }
}

/// A valid node name's label is an HTTP token.
fn get_first_label(name: &str) -> &str {
    name.split_once('.').map_or(name, |(label, _)| label)
}
