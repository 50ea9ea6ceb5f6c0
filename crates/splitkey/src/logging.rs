//! Structured log on standard error.

use std::{
    collections::HashMap,
    io::{self, IsTerminal, Write},
    os::fd::AsFd,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::Context;
use parking_lot::Mutex;
use prometheus::{IntCounter, register_int_counter};
use splitkey_link::{Rate, RateLimiter};
use splitkey_logging::LogWriter;
use tracing::{Event, Level, Subscriber, callsite};
use tracing_subscriber::{EnvFilter, Layer, layer, prelude::*};

const FILTER_VARIABLE: &str = "SPLITKEY_LOG";
/// rustls logs what a client sent, in full. Its callers log its errors.
const DEFAULT_FILTER: &str = "info,openraft=off,rustls=off,hickory_server=warn";

/// Peers can cause most events, so each statement at level `info` or above has this limit.
const EVENT_RATE: Rate = Rate::new(10, 200);

/// How long an exit or an abort waits for a stalled standard error.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// Set in a process that serves clients.
static BACKGROUND_WRITER: OnceLock<LogWriter> = OnceLock::new();

/// Standard error. Each write must consist of whole lines.
pub struct LogOutput;

impl Write for LogOutput {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        match BACKGROUND_WRITER.get() {
            Some(writer) => writer.queue_lines(lines.into()),
            None => io::stderr().write_all(lines)?,
        }
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if let Some(writer) = BACKGROUND_WRITER.get() {
            writer.wait_until_written(FLUSH_TIMEOUT);
        }
        Ok(())
    }
}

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

/// With `is_server`, a thread that logs never waits for standard error.
pub fn initialize_logging(format: LogFormat, is_server: bool) -> anyhow::Result<()> {
    let directives = std::env::var(FILTER_VARIABLE).unwrap_or_default();
    let filter = EnvFilter::try_new(format!("{DEFAULT_FILTER},{directives}"))
        .with_context(|| format!("invalid {FILTER_VARIABLE}={directives:?}"))?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| LogOutput)
        // Reporting a failed write would panic when the log's disk is full.
        .log_internal_errors(false);
    let limiter = EventLimiter {
        limiters: Mutex::default(),
        dropped_events: register_int_counter!(
            "splitkey_log_dropped_events_total",
            "Log events dropped because their statement exceeded its rate limit, or standard error stalled or failed."
        )?,
    };
    if is_server {
        let dropped_events = limiter.dropped_events.clone();
        let file = io::stderr().as_fd().try_clone_to_owned()?.into();
        let writer = LogWriter::start("log", file, Arc::new(move |_, _| dropped_events.inc()))?;
        BACKGROUND_WRITER.get_or_init(|| writer);
    }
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
