//! Times the requests that have a `Splitkey-Trace` field, and reports them in `Server-Timing`
//! (journal/trace.md).
//!
//! Any client may ask. So the report has only the connection's own times, no address and no full host
//! name, and it describes a file's caching only after the response has been admitted and charged.

use std::{
    fmt::Write,
    time::{Duration, Instant},
};

use splitkey_http::{Body, Response};
use splitkey_tagging::Source;
use splitkey_tls::Mode;

use super::{Context, Established, established::Phase, requests::get_enclosing_range};

/// With fewer undrained bytes than this, an edge waits for the origin rather than for its client or a
/// fill. It exceeds the handshake and a head, and is less than any window.
const MIN_UNDRAINED_LENGTH: u64 = 16 << 10;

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
        if let Some(wait) = trace.current_wait {
            trace.durations[wait as usize] += now.saturating_duration_since(trace.updated_at);
        }
        let transport = &self.transport;
        let has_unreleased_body =
            !transport.is_flushed() || matches!(self.phase, Phase::Sending(_));
        let undrained_length = transport.get_emitted_length() - transport.get_drained_length();
        trace.updated_at = now;
        trace.current_wait = match self.phase {
            Phase::AwaitingBarrier => Some(Wait::Barrier),
            Phase::AwaitingLookup { .. } | Phase::Measuring(_) => Some(Wait::Lookup),
            Phase::Deferred | Phase::Backlogged => Some(Wait::Admission),
            _ if has_unreleased_body && undrained_length < MIN_UNDRAINED_LENGTH => {
                Some(Wait::Release)
            }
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
            .zip(std::mem::take(&mut trace.durations));
        for (name, duration) in link.into_iter().chain(waits) {
            write!(value, ", {name};dur={:.1}", duration.as_secs_f64() * 1e3)
                .expect("writing to a String cannot fail");
        }
        let content_metrics = std::mem::take(&mut trace.content_metrics);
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
