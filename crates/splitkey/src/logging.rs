//! Structured log on standard error.

use std::{collections::HashMap, io::IsTerminal, time::Instant};

use anyhow::Context;
use parking_lot::Mutex;
use prometheus::{IntCounter, register_int_counter};
use splitkey_link::{Rate, RateLimiter};
use tracing::{Event, Level, Subscriber, callsite};
use tracing_subscriber::{EnvFilter, Layer, layer, prelude::*};

const FILTER_VARIABLE: &str = "SPLITKEY_LOG";
/// rustls logs what a client sent, in full. Its callers log its errors.
const DEFAULT_FILTER: &str = "info,openraft=off,rustls=off,hickory_server=warn";

/// Peers can cause most events, so each statement at level `info` or above has this limit.
const EVENT_RATE: Rate = Rate::new(10, 200);

struct EventLimiter {
    limiters: Mutex<HashMap<callsite::Identifier, RateLimiter>>,
    dropped_events: IntCounter,
}

impl<S: Subscriber> Layer<S> for EventLimiter {
    fn event_enabled(&self, event: &Event, _: layer::Context<S>) -> bool {
        let (metadata, now) = (event.metadata(), Instant::now());
        let is_enabled = *metadata.level() > Level::INFO
            || (self.limiters.lock().entry(metadata.callsite()))
                .or_insert_with(|| RateLimiter::new(EVENT_RATE, now))
                .try_record_event(now);
        self.dropped_events.inc_by((!is_enabled).into());
        is_enabled
    }
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum LogFormat {
    /// One line of `key=value` fields per event
    #[default]
    Text,
    /// One JSON object per event
    Json,
}

pub fn initialize_logging(format: LogFormat) -> anyhow::Result<()> {
    let directives = std::env::var(FILTER_VARIABLE).unwrap_or_default();
    let filter = EnvFilter::try_new(format!("{DEFAULT_FILTER},{directives}"))
        .with_context(|| format!("invalid {FILTER_VARIABLE}={directives:?}"))?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        // Reporting a failed write would panic when the log's disk is full.
        .log_internal_errors(false);
    let limiter = EventLimiter {
        limiters: Mutex::default(),
        dropped_events: register_int_counter!(
            "splitkey_log_dropped_events_total",
            "Log events dropped because their statement exceeded its rate limit."
        )?,
    };
    match format {
        LogFormat::Text => builder
            .with_ansi(std::io::stderr().is_terminal())
            .finish()
            .with(limiter)
            .init(),
        LogFormat::Json => builder
            .json()
            .flatten_event(true)
            .finish()
            .with(limiter)
            .init(),
    }
    Ok(())
}
