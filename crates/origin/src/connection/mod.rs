//! The sans-I/O state machine of one client connection. [`crate::relay::Engine`] drives it.

mod body;
mod context;
mod frame_queue;
mod requests;
mod sha256_cache;
mod transport;

use std::{
    net::IpAddr,
    time::{Duration, Instant},
};

use splitkey_http::{MAX_HEAD_LENGTH, Request, RequestError, Response};
use splitkey_link::frame::{CloseReason, ConnectionId, INPUT_WINDOW, OriginFrame, PIPELINE_WINDOW};
use splitkey_tls::ReadError;

pub use self::sha256_cache::Sha256Cache;
use self::{body::OriginBody, transport::Alert};
pub(crate) use self::{
    context::{Context, Environment, Peer},
    frame_queue::FrameQueue,
    transport::Transport,
};
use crate::{
    admission::ConnectionPermit,
    metrics::{METRICS, SentKind},
};

/// The idle timeout during a drain. It lets a request that is already in flight arrive.
const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// What a connection needs from its worker after a transition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// A frame, a tag, a timer tick, or something that it has already asked for.
    Event,
    /// A read barrier that begins from now on, for `complete_barrier`.
    Barrier,
    /// A call of `run_handshake`.
    HandshakeTurn { is_first: bool },
    /// A call of `run_body`.
    BodyTurn,
    /// A call of `resume` after a short delay.
    Delay,
    /// A call of `close`.
    Close(CloseReason),
}

enum Phase {
    /// Waits for a complete request and for the earlier responses to drain.
    Reading,
    /// Buffered requests wait for a turn, so that an edge cannot release thousands of them at once.
    Backlogged,
    /// The requests within `covered_length` bytes of input arrived before the barrier began.
    AwaitingBarrier {
        covered_length: usize,
    },
    /// The first request names a blob that this origin is fetching or hashing.
    Deferred,
    /// The first request's response is a listing whose length is not known yet.
    Measuring(Box<Response>),
    /// The origin is sending a body itself.
    Sending(Box<OriginBody>),
    Aborted(CloseReason),
}

/// Whether more requests can be answered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Shutdown {
    None,
    /// The client sends nothing more, and its complete requests are still answered.
    InputEnded,
    /// The last response has started.
    LastResponse,
    /// The final alert is queued.
    AlertQueued,
}

pub(crate) struct Connection {
    client_address: IpAddr,
    pub transport: Transport,
    phase: Phase,
    shutdown: Shutdown,
    /// Ciphertext until the handshake is complete, and then the unanswered requests.
    input: Vec<u8>,
    received_length: u64,
    acknowledged_length: u64,
    /// The worker holds this connection in a queue for a turn or a delay.
    is_scheduled: bool,
    /// When the handshake began or ended, a response started or the client last made progress.
    progressed_at: Instant,
    /// Since when the first request has been incomplete.
    head_started_at: Option<Instant>,
    deferred_since: Option<Instant>,
    _permit: ConnectionPermit,
}

impl Connection {
    pub fn new(
        id: ConnectionId,
        client_address: IpAddr,
        permit: ConnectionPermit,
        now: Instant,
    ) -> Self {
        Self {
            client_address,
            transport: Transport::new(id),
            phase: Phase::Reading,
            shutdown: Shutdown::None,
            input: Vec::new(),
            received_length: 0,
            acknowledged_length: 0,
            is_scheduled: false,
            progressed_at: now,
            head_started_at: None,
            deferred_since: None,
            _permit: permit,
        }
    }

    pub fn get_buffered_length(&self) -> usize {
        self.input.capacity()
    }

    pub fn handle_client_data(&mut self, ciphertext: &[u8], context: &mut Context) {
        self.received_length += ciphertext.len() as u64;
        if self.received_length - self.acknowledged_length > INPUT_WINDOW {
            self.abort("input_window_exceeded");
        } else if self.shutdown == Shutdown::InputEnded {
            // Nothing may follow the end of the input.
        } else if self.transport.is_established() {
            self.read_records(ciphertext, context);
        } else {
            self.input.extend_from_slice(ciphertext);
        }
    }

    pub fn handle_client_eof(&mut self) {
        self.shutdown = self.shutdown.max(Shutdown::InputEnded);
    }

    pub fn handle_credit(&mut self, drained_length: u64, context: &mut Context) {
        match self.transport.apply_credit(drained_length, context) {
            None => self.abort("false_credit"),
            Some(0) => {}
            Some(_) => self.progressed_at = context.now,
        }
    }

    /// Gives the buffered input to the TLS library. `token` names this connection to the tag port.
    pub fn run_handshake(&mut self, token: u64, context: &mut Context) {
        self.is_scheduled = false;
        if !self.transport.has_started() {
            self.progressed_at = context.now;
        }
        let ciphertext = std::mem::take(&mut self.input);
        if let Err(error) = self
            .transport
            .advance_handshake(&ciphertext, token, context)
        {
            tracing::debug!(client = %self.client_address, error, "handshake failed");
            count_error("handshake_failed");
            self.phase = Phase::Aborted(CloseReason::Finished);
        } else if self.transport.is_established() {
            self.progressed_at = context.now;
            self.read_records(&[], context);
        } else if self.received_length == INPUT_WINDOW {
            self.fail(Alert::HandshakeFailure, "handshake_too_large", context);
        }
    }

    pub fn resume(&mut self) {
        self.is_scheduled = false;
        if matches!(self.phase, Phase::Deferred) {
            self.phase = Phase::Reading;
        }
    }

    fn read_records(&mut self, ciphertext: &[u8], context: &mut Context) {
        match self.transport.read(ciphertext, &mut self.input, context) {
            Ok(()) => {}
            Err(ReadError::CloseNotify) => self.handle_client_eof(),
            Err(ReadError::ReportedMacFailure) => {
                let peer = &context.peer;
                METRICS
                    .mac_failures
                    .with_label_values(&[&*peer.identity.name])
                    .inc();
                peer.share
                    .update_statistics(|statistics| statistics.mac_failures += 1);
                self.phase = Phase::Aborted(CloseReason::BadRecordMac);
            }
            Err(ReadError::BadRecordMac) => {
                self.fail(Alert::BadRecordMac, "invalid_record", context)
            }
            Err(ReadError::UnexpectedMessage) => {
                self.fail(Alert::UnexpectedMessage, "invalid_record", context)
            }
        }
    }

    fn abort(&mut self, cause: &str) {
        count_error(cause);
        self.phase = Phase::Aborted(CloseReason::Aborted);
    }

    /// Ends a response whose content failed verification or could not be read.
    pub fn handle_content_failure(&mut self) {
        self.abort("content_unavailable");
    }

    /// Closes with a fatal alert, or aborts if the alert would have to wait behind a response.
    fn fail(&mut self, alert: Alert, cause: &str, context: &mut Context) {
        if self.shutdown == Shutdown::AlertQueued || !self.transport.is_flushed() {
            return self.abort(cause);
        }
        count_error(cause);
        self.transport.write_alert(alert, context);
        (self.phase, self.shutdown) = (Phase::Reading, Shutdown::AlertQueued);
    }

    /// Applies the timeouts.
    pub fn handle_tick(&mut self, context: &mut Context) {
        if self.input.is_empty() {
            self.input = Vec::new();
        }
        let config = context.environment.site.get_config();
        let has_elapsed = |start, timeout| context.now.saturating_duration_since(start) >= timeout;
        let idle_timeout = if context.peer.is_draining {
            DRAIN_IDLE_TIMEOUT
        } else {
            config.idle_timeout
        };
        let is_between_responses =
            matches!(self.phase, Phase::Reading) && self.transport.is_flushed();
        if !self.transport.is_established() {
            if !self.is_scheduled && has_elapsed(self.progressed_at, config.request_timeout) {
                self.fail(Alert::HandshakeFailure, "handshake_timeout", context);
            }
        } else if let Some(started_at) = self.head_started_at {
            if has_elapsed(started_at, config.request_timeout) {
                self.reject_request(RequestError::TIMEOUT, context);
            }
        } else if is_between_responses && self.input.is_empty() && self.shutdown == Shutdown::None {
            // The edge holds every tag, so it can finish a download without this origin.
            let is_downloading = self.transport.get_undrained_length() >= PIPELINE_WINDOW;
            if has_elapsed(self.progressed_at, idle_timeout)
                || (context.peer.is_draining && is_downloading)
            {
                self.shutdown = Shutdown::LastResponse;
            }
        } else if has_elapsed(self.progressed_at, config.send_timeout) {
            self.abort("send_timeout");
        }
    }

    /// Makes the transitions that need no outside event. The worker calls it after every other method.
    pub fn poll_need(&mut self, context: &mut Context) -> Need {
        if let Phase::Aborted(reason) = self.phase {
            return Need::Close(reason);
        }
        if self.is_scheduled {
            return Need::Event;
        }
        let need = match &self.phase {
            Phase::Reading if self.shutdown >= Shutdown::LastResponse => self.finish(context),
            Phase::Reading if self.transport.is_established() => self.poll_request(context),
            Phase::Reading if !self.input.is_empty() => Need::HandshakeTurn {
                is_first: !self.transport.has_started(),
            },
            Phase::Reading if self.shutdown == Shutdown::InputEnded => {
                Need::Close(CloseReason::Finished)
            }
            Phase::Deferred => Need::Delay,
            Phase::Measuring(_) => Need::BodyTurn,
            Phase::Backlogged if self.transport.get_undrained_length() < PIPELINE_WINDOW => {
                Need::BodyTurn
            }
            Phase::Sending(body) if body.is_ready(&self.transport) => Need::BodyTurn,
            _ => Need::Event,
        };
        self.is_scheduled = matches!(
            need,
            Need::HandshakeTurn { .. } | Need::BodyTurn | Need::Delay
        );
        need
    }

    fn poll_request(&mut self, context: &mut Context) -> Need {
        let unacknowledged_length = self.received_length - self.acknowledged_length;
        if unacknowledged_length >= INPUT_WINDOW / 2 && self.input.len() < MAX_HEAD_LENGTH {
            self.acknowledged_length = self.received_length;
            let frame = OriginFrame::InputCredit {
                consumed: self.received_length,
            };
            context
                .peer
                .output
                .push(SentKind::Control, self.transport.id, frame);
        }
        if !self.input.is_empty() {
            if self.transport.get_undrained_length() >= PIPELINE_WINDOW {
                self.phase = Phase::Backlogged;
                return Need::Event;
            }
            // A head that ends the input is the common case, and is parsed only after the barrier.
            let ends_with_head =
                self.input.ends_with(b"\r\n\r\n") && self.input[0].is_ascii_alphabetic();
            if ends_with_head || Request::parse(&self.input).is_some() {
                self.head_started_at = None;
                self.phase = Phase::AwaitingBarrier {
                    covered_length: self.input.len(),
                };
                return Need::Barrier;
            }
            self.head_started_at.get_or_insert(context.now);
        }
        if self.shutdown == Shutdown::InputEnded {
            self.finish(context)
        } else {
            Need::Event
        }
    }

    fn finish(&mut self, context: &mut Context) -> Need {
        self.head_started_at = None;
        if std::mem::replace(&mut self.shutdown, Shutdown::AlertQueued) != Shutdown::AlertQueued {
            self.transport.write_alert(Alert::CloseNotify, context);
        }
        let environment = &mut *context.environment;
        let keeps_pin = !environment.is_draining && self.transport.pins_blob(&mut environment.port);
        if self.transport.is_flushed() && !keeps_pin {
            Need::Close(CloseReason::Finished)
        } else {
            Need::Event
        }
    }
}

fn count_error(cause: &str) {
    METRICS.connection_errors.with_label_values(&[cause]).inc();
}
