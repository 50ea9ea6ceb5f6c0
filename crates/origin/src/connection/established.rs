//! A connection after its handshake: reading requests, timeouts and closing.

use std::{
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use splitkey_catalog::FreshState;
use splitkey_http::{MAX_HEAD_LENGTH, Request, RequestError, Response};
use splitkey_link::frame::{CloseReason, OriginFrame, PIPELINE_WINDOW};
use splitkey_tagging::DescriptorUse;
use splitkey_tls::ReadError;

use super::{
    Context, InputOffset, Transition, Transport, WorkerAction, abort,
    body::OriginBody,
    catalog_reads::CatalogReads,
    count_error,
    input::{InputWindow, RequestBuffer},
    outcomes::OutcomeTracker,
    response_ends::AnnouncedEnds,
    trace::Trace,
    transport::Alert,
    unread::UnreadResponses,
};
use crate::{
    admission::{ClientShare, ColdPermit, Refusal, Reservation, Resource},
    metrics::{METRICS, SentKind},
    relay::DRAIN_REQUEST_TIMEOUT,
};

/// The idle timeout during a drain. It lets a request that is already in flight arrive.
const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// A response must last for this long to be sure that close_notify reaches the edge before its end.
const MIN_REMAINING_DURATION: Duration = Duration::from_secs(1);

/// Bounds the barriers that a client causes by sending its input in small pieces.
const MAX_PENDING_BARRIER_COUNT: u8 = 32;

/// What the first unanswered request waits for.
pub(super) enum Phase {
    /// For its last byte. `head_started_at` is when its first byte was seen.
    Reading { head_started_at: Option<Instant> },
    /// For earlier responses to drain and then for a turn, so that an edge cannot release thousands
    /// of requests at once.
    Backlogged,
    /// Input that arrives meanwhile starts a barrier of its own, so that it waits for only one.
    AwaitingBarrier,
    /// For the answer whether the store has some blobs, or for a prefetch. The requests before `end` keep their barrier.
    AwaitingLookup {
        requests: Vec<super::LookupRequest>,
        state: Arc<FreshState>,
        end: InputOffset,
    },
    /// For a barrier of the majority, because a commit in progress affects it. That covers the input before `end`.
    AwaitingMajority { end: InputOffset },
    /// For a blob that this origin is fetching or hashing.
    Deferred,
    /// For the length of the listing that answers it.
    Measuring(Box<Response>),
    /// For the end of a body that the origin sends itself.
    Sending(Box<OriginBody>),
    /// The final alert is queued, so no request is answered any more.
    Closing,
}

impl Phase {
    pub const IDLE: Self = Self::Reading {
        head_started_at: None,
    };
}

pub(crate) struct Established {
    pub transport: Transport,
    pub(super) client_address: IpAddr,
    pub(super) client: ClientShare,
    pub(super) unread: UnreadResponses,
    /// Of the latest cold response. The pipeline window bounds those before it.
    pub(super) cold_permit: Option<ColdPermit>,
    pub(super) catalog_reads: CatalogReads,
    pub(super) outcomes: OutcomeTracker,
    pub(super) phase: Phase,
    /// The final descriptor, only in [`Phase::Closing`]. Open ones belong to their responses.
    pub(super) descriptor: Option<DescriptorUse>,
    pub(super) requests: RequestBuffer,
    /// The barriers that were asked for and have not completed. They complete in order.
    pub(super) pending_barrier_count: u8,
    /// When the phase last became [`Phase::AwaitingBarrier`].
    pub(super) barrier_started_at: Instant,
    pub(super) trace: Option<Box<Trace>>,
    /// The end of the input that the last of them covers.
    barrier_end: InputOffset,
    pub(super) input_window: InputWindow,
    input_memory: Reservation,
    /// When the handshake ended, a response started or the client last made progress.
    pub(super) progressed_at: Instant,
    /// Of the last response that seemed to need fill, with the output length at which it is delivered.
    pub(super) unsent_range: Option<Box<(splitkey_store::BlobRef, std::ops::Range<u64>, u64)>>,
    /// When the first request was first deferred. It takes a new barrier for each attempt.
    pub(super) deferred_since: Option<Instant>,
    /// The client would repeat a request that crosses a close. None does so with a connection's first.
    pub(super) repeats_requests: bool,
    /// The edge has been sent `DelayShutdown`.
    pub(super) has_delayed_shutdown: bool,
    pub(super) announced_ends: AnnouncedEnds,
    /// A drain leaves the close to the client, or announces it in the next response.
    pub(super) needs_announced_close: bool,
    /// The edge wants the client at another origin.
    has_drain_request: bool,
    /// The edge's value when the connection was established.
    initial_drain_count: u32,
}

impl Established {
    pub(super) fn new(
        transport: Transport,
        client_address: IpAddr,
        client: ClientShare,
        input_window: InputWindow,
        handshake_duration: Duration,
        now: Instant,
    ) -> Self {
        Self {
            transport,
            client_address,
            unread: UnreadResponses::new(&client),
            cold_permit: None,
            catalog_reads: CatalogReads::default(),
            unsent_range: None,
            input_memory: client.create_reservation(Resource::Memory),
            initial_drain_count: client.get_drain_count(),
            client,
            outcomes: OutcomeTracker::new(handshake_duration),
            phase: Phase::IDLE,
            descriptor: None,
            requests: RequestBuffer::default(),
            pending_barrier_count: 0,
            barrier_started_at: now,
            trace: None,
            barrier_end: InputOffset::default(),
            input_window,
            progressed_at: now,
            deferred_since: None,
            repeats_requests: false,
            has_delayed_shutdown: false,
            announced_ends: AnnouncedEnds::default(),
            needs_announced_close: false,
            has_drain_request: false,
        }
    }

    pub(super) fn get_buffered_length(&self) -> usize {
        self.requests.bytes.capacity()
    }

    pub(super) fn handle_client_data(
        &mut self,
        ciphertext: &[u8],
        context: &mut Context,
    ) -> Transition {
        if self.input_window.accept_data(ciphertext)? {
            self.read_records(ciphertext, context)?;
        }
        Ok(())
    }

    pub(super) fn handle_client_eof(&mut self) {
        self.input_window.has_ended = true;
    }

    pub(super) fn handle_credit(
        &mut self,
        drained_length: u64,
        context: &mut Context,
    ) -> Transition {
        let progress = self.transport.apply_credit(drained_length, context)?;
        if progress > 0 {
            self.unread.apply_credit(drained_length);
            if let Some(unsent) = self
                .unsent_range
                .take_if(|unsent| drained_length >= unsent.2)
            {
                let (blob, range, _) = *unsent;
                context.environment.sent_blobs.record_delivery(blob, range);
            }
            self.release_cold_permit(context.now);
            self.record_progress(context);
            let interval = context.now - std::mem::replace(&mut self.progressed_at, context.now);
            let remaining_seconds = interval.as_secs_f64()
                * (self.transport.get_undrained_length() as f64 / progress as f64);
            // The client then sees the close with the end of its response.
            if self.is_draining(context)
                && !self.repeats_requests
                && !self.needs_announced_close
                && self.is_idle()
                && remaining_seconds >= MIN_REMAINING_DURATION.as_secs_f64()
            {
                self.start_closing(Alert::CloseNotify, context);
            }
        }
        Ok(())
    }

    /// Makes the connection end as in a shutdown.
    pub fn start_drain(&mut self) -> Transition {
        self.has_drain_request = true;
        Ok(())
    }

    pub(super) fn is_draining(&self, context: &Context) -> bool {
        self.has_drain_request
            || context.peer.is_draining
            || self.initial_drain_count != self.client.get_drain_count()
    }

    /// Whether no request has begun to arrive since the last response started.
    pub(super) fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Reading { .. }) && self.requests.bytes.is_empty()
    }

    /// Whether a close could cross a request that the client would not repeat.
    pub fn expects_request(&self) -> bool {
        !self.repeats_requests
            && match &self.phase {
                Phase::Closing => false,
                Phase::Sending(body) => !body.is_last,
                _ => true,
            }
    }

    /// Returns the time from which a replaced process, or one that drains without a quorum, starts no
    /// response on this connection.
    pub(super) fn get_closing_time(&self, context: &Context) -> Option<Instant> {
        let environment = &context.environment;
        // A client that finds its idle connection closed opens another, which is better than a certain 503.
        let expects_refusal = environment.has_last_barrier_failed && self.transport.has_responded();
        let prefers_close = self.repeats_requests || expects_refusal;
        (environment.replacement_time)
            .filter(|_| prefers_close || !environment.has_successor_barriers)
            .or((environment.is_draining && expects_refusal).then_some(context.now))
    }

    fn release_cold_permit(&mut self, now: Instant) {
        let drained_length = self.transport.get_drained_length();
        (self.cold_permit).take_if(|permit| permit.has_ended(drained_length, now));
    }

    /// Ends the delay of a deferred request.
    pub fn resume(&mut self) -> Transition {
        if matches!(self.phase, Phase::Deferred) {
            self.phase = Phase::IDLE;
        }
        Ok(())
    }

    pub(super) fn read_records(&mut self, ciphertext: &[u8], context: &mut Context) -> Transition {
        let plaintext = &mut self.requests.bytes;
        let result = self.transport.read(ciphertext, plaintext, context);
        if !(self.input_memory).try_resize(self.transport.estimate_input_memory() as u64) {
            context.peer.count_refusal(Refusal::Memory);
            self.end_descriptors();
            return Err(CloseReason::Aborted);
        }
        let alert = match result {
            Ok(()) => return Ok(()),
            Err(ReadError::CloseNotify) => {
                self.handle_client_eof();
                return Ok(());
            }
            Err(ReadError::ReportedMacFailure) => {
                let peer = &context.peer;
                METRICS
                    .mac_failures
                    .with_label_values(&[&*peer.identity.name])
                    .inc();
                peer.share
                    .update_statistics(|statistics| statistics.mac_failures += 1);
                return Err(CloseReason::BadRecordMac);
            }
            Err(ReadError::BadRecordMac) => Alert::BadRecordMac,
            Err(ReadError::UnexpectedMessage) => Alert::UnexpectedMessage,
        };
        // An alert does not wait behind a response.
        if matches!(self.phase, Phase::Closing) || !self.transport.is_flushed() {
            self.end_descriptors();
            return abort("invalid_record");
        }
        count_error("invalid_record");
        self.start_closing(alert, context);
        Ok(())
    }

    /// The descriptors would outlive the connection, which charges them to the client's prefix.
    fn end_descriptors(&mut self) {
        (self.descriptor.take().into_iter())
            .chain(self.outcomes.take_descriptors())
            .for_each(DescriptorUse::end_download);
    }

    /// Queues the final alert behind the responses that have started.
    pub(super) fn start_closing(&mut self, alert: Alert, context: &mut Context) {
        self.transport.write_alert(alert, context);
        self.phase = Phase::Closing;
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context) -> Transition {
        self.record_progress(context);
        self.count_progress(context);
        self.update_descriptor(context)?;
        self.announce_response_end(context);
        self.release_cold_permit(context.now);
        if self.requests.bytes.is_empty() {
            self.requests.bytes = Vec::new();
        }
        let is_draining = self.is_draining(context) && !self.needs_announced_close;
        if let Phase::Sending(body) = &mut self.phase {
            body.is_waiting_for_budget = false;
            body.is_last |= is_draining && !self.repeats_requests;
        }
        let config = context.environment.site.get_config();
        match self.phase {
            Phase::Reading {
                head_started_at: Some(started_at),
            } if context.has_elapsed(started_at, config.request_timeout) => {
                self.reject_request(RequestError::TIMEOUT, context);
            }
            Phase::Reading {
                head_started_at: None,
            } if self.transport.is_flushed() => {
                let is_downloading = self.transport.get_undrained_length() >= PIPELINE_WINDOW;
                let idle_timeout = match (is_draining, self.repeats_requests) {
                    (false, _) => config.idle_timeout,
                    (true, false) => config.idle_timeout.min(DRAIN_REQUEST_TIMEOUT),
                    (true, true) if is_downloading => Duration::ZERO,
                    (true, true) => DRAIN_IDLE_TIMEOUT,
                };
                if context.has_elapsed(self.progressed_at, idle_timeout) {
                    self.start_closing(Alert::CloseNotify, context);
                } else if self.should_reclaim(idle_timeout, context) {
                    METRICS.reclaimed_connections.inc();
                    self.start_closing(Alert::CloseNotify, context);
                }
            }
            _ if context.has_send_timed_out(self.progressed_at) => {
                return abort("send_timeout");
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether this idle connection must make room for new ones. Its responses have all ended, and
    /// with them their descriptors. One whose client may fail at a close is the last resort, as in a drain.
    fn should_reclaim(&self, idle_timeout: Duration, context: &Context) -> bool {
        context.environment.scarcity.is_some_and(|scarcity| {
            let idle_duration = context.now.saturating_duration_since(self.progressed_at);
            (self.repeats_requests && !self.has_delayed_shutdown
                || scarcity.is_critical() && idle_duration >= DRAIN_REQUEST_TIMEOUT)
                && self.is_idle()
                && self.outcomes.is_empty()
                && self.transport.get_undrained_length() == 0
                && scarcity.has_timed_out(&self.client, idle_duration, idle_timeout)
        })
    }

    pub(super) fn poll_action(&mut self, context: &mut Context) -> Transition<WorkerAction> {
        // The close follows the last response directly, so a client sees it before it sends more.
        if (self.get_closing_time(context)).is_some_and(|time| context.now >= time)
            && matches!(self.phase, Phase::Reading { .. } | Phase::Backlogged)
        {
            self.start_closing(Alert::CloseNotify, context);
        }
        if self.transport.has_failed() {
            return abort("invalid_record");
        }
        let action = match &self.phase {
            _ if let Some(prefetch) = self.catalog_reads.pending.take() => {
                WorkerAction::Prefetch(prefetch)
            }
            Phase::Reading { head_started_at } => self.poll_request(*head_started_at, context)?,
            Phase::Backlogged if self.has_pipeline_room(context) => WorkerAction::RunBody,
            Phase::AwaitingLookup { requests, .. } => WorkerAction::LookUpBlobs(requests.clone()),
            Phase::AwaitingMajority { end } => WorkerAction::StartMajorityBarrier(*end),
            Phase::Deferred => WorkerAction::Retry,
            Phase::Measuring(_) => WorkerAction::RunBody,
            Phase::Sending(body) if body.is_ready(&self.transport) => WorkerAction::RunBody,
            Phase::Closing => self.poll_close(context)?,
            Phase::AwaitingBarrier => self.request_barrier(),
            Phase::Backlogged | Phase::Sending(_) => WorkerAction::Wait,
        };
        self.update_trace(context.now);
        Ok(action)
    }

    /// Asks for a barrier, unless a pending one covers all input.
    fn request_barrier(&mut self) -> WorkerAction {
        let (end, count) = (self.requests.get_end(), self.pending_barrier_count);
        if count > 0 && (end == self.barrier_end || count == MAX_PENDING_BARRIER_COUNT) {
            return WorkerAction::Wait;
        }
        (self.barrier_end, self.pending_barrier_count) = (end, count + 1);
        WorkerAction::StartBarrier(end)
    }

    fn poll_request(
        &mut self,
        head_started_at: Option<Instant>,
        context: &mut Context,
    ) -> Transition<WorkerAction> {
        // RFC 9112, section 2.2: empty lines before a request are ignored.
        let empty_lines = (self.requests.bytes.iter()).take_while(|byte| b"\r\n".contains(byte));
        self.requests.consume(empty_lines.count());
        let input = &self.requests.bytes;
        if input.len() < MAX_HEAD_LENGTH
            && let Some(consumed) = self.input_window.take_credit()
        {
            let frame = OriginFrame::InputCredit { consumed };
            let output = &mut context.peer.output;
            output.push(SentKind::Control, self.transport.output.id, frame);
        }
        if !input.is_empty() {
            if !self.has_pipeline_room(context) {
                self.phase = Phase::Backlogged;
                return Ok(WorkerAction::Wait);
            }
            // A head that ends the input is the common case, and is parsed only after the barrier.
            let ends_with_head = input.ends_with(b"\r\n\r\n") && input[0].is_ascii_alphabetic();
            if ends_with_head || Request::parse(input).is_some() {
                (self.phase, self.barrier_started_at) = (Phase::AwaitingBarrier, context.now);
                return Ok(self.request_barrier());
            }
            self.phase = Phase::Reading {
                head_started_at: head_started_at.or(Some(context.now)),
            };
        } else {
            self.announce_answered_requests(context);
        }
        if self.input_window.has_ended {
            self.start_closing(Alert::CloseNotify, context);
            return self.poll_close(context);
        }
        Ok(WorkerAction::Wait)
    }

    fn poll_close(&mut self, context: &mut Context) -> Transition<WorkerAction> {
        let keeps_pin = self.transport.pins_blob(&mut context.environment.handle);
        if self.transport.is_flushed() && !keeps_pin {
            Err(CloseReason::Finished)
        } else {
            Ok(WorkerAction::Wait)
        }
    }
}
