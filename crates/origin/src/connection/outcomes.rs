//! Follows each response from its start to its outcome, for the logs, the statistics and the edge's evidence.

use std::{
    collections::VecDeque,
    net::IpAddr,
    time::{Duration, Instant},
};

use http::StatusCode;
use splitkey_admin_api::{
    cuts::{MIN_THRESHOLD, NetworkHash, SampleFile},
    evidence::{ByteKind, Outcome},
    heavy_hitters::Usage,
};
use splitkey_http::{Body, Request, Response};
use splitkey_link::frame::CloseReason;
use splitkey_tagging::{DescriptorUse, ResponseSummary};
use splitkey_tls::Mode;

use super::{Context, Established, established::Phase};
use crate::{
    access_log::End,
    metrics::METRICS,
    traffic::{Allowance, RecordText, RequestedContent, ResponseRecord},
};

const MAX_SAMPLE_PATH_LENGTH: usize = 1024;

/// Socket buffers can hold megabytes that the edge claims as sent. So a long response that is the
/// connection's last stays open for this long after the claim, and a reset still counts against it.
const RESET_PERIOD: Duration = Duration::from_secs(1);

/// The statistics include a response's progress once it has run for this long.
const PROGRESS_DELAY: Duration = Duration::from_secs(1);

/// Why a connection ends.
#[derive(Clone, Copy)]
pub(crate) enum Ending {
    ClosedByEdge,
    /// The edge says that another origin has taken over.
    Detached,
    ClosedByOrigin(CloseReason),
    LinkLost,
}

impl Ending {
    /// Returns `None` if the response continues at another origin, which records its outcome.
    pub(super) fn to_outcome(self, is_stalled: bool) -> Option<Outcome> {
        Some(match self {
            Self::ClosedByEdge | Self::ClosedByOrigin(CloseReason::BadRecordMac) => Outcome::Cut,
            Self::ClosedByOrigin(CloseReason::Finished) => Outcome::Released,
            Self::Detached | Self::ClosedByOrigin(CloseReason::Refused) => return None,
            Self::ClosedByOrigin(_) if is_stalled => Outcome::Stalled,
            Self::ClosedByOrigin(_) => Outcome::Aborted,
            Self::LinkLost => Outcome::LinkLost,
        })
    }
}

/// Drops `descriptor` on all origins only if the edge has said that the download is over. After a
/// timeout or an error here, the download may be continuing at another origin.
pub(super) fn release_descriptor(descriptor: DescriptorUse, ending: Ending) {
    match ending {
        Ending::ClosedByEdge
        | Ending::ClosedByOrigin(CloseReason::Finished | CloseReason::BadRecordMac) => {
            descriptor.end_download()
        }
        Ending::Detached | Ending::ClosedByOrigin(_) | Ending::LinkLost => {}
    }
}

/// A response that has started. Offsets count the connection's output, as credits do.
pub(super) struct OpenResponse {
    body_start: u64,
    /// `u64::MAX` until the whole body is queued.
    pub end: u64,
    body_length: u64,
    /// What the parts of a multipart body add to its descriptor.
    pub multipart_length: u64,
    pub started_at: Instant,
    /// Its open descriptor, until that expires.
    pub descriptor: Option<Box<DescriptorUse>>,
    /// It has had an open descriptor, and gets no second one.
    pub is_shared: bool,
    /// When the edge claimed to have sent all of it.
    claimed_at: Option<Instant>,
    /// The length of the content, if the body is its manifest.
    granted_length: Option<u64>,
    /// The sent bytes that the statistics include.
    counted_length: u64,
    pub allowances: Box<[Allowance]>,
    /// `None` without logs and statistics.
    record: Option<ResponseRecord>,
}

impl OpenResponse {
    pub fn to_summary(&self, client_address: IpAddr, context: &Context) -> ResponseSummary {
        let (edge_name, mut log_prefix) = (context.peer.identity.name.clone(), Vec::new());
        if let Some(record) = &self.record {
            let framing_length = (self.end - self.body_start).saturating_sub(self.body_length);
            record.write_descriptor_prefix(&edge_name, framing_length, &mut log_prefix);
        }
        ResponseSummary {
            edge_name,
            client_address,
            body_length: self.body_length,
            log_prefix: log_prefix.into(),
        }
    }

    /// Returns how much of the body is before `offset` of the connection's output.
    fn to_body_length(&self, offset: u64) -> u64 {
        offset.saturating_sub(self.body_start).min(self.body_length)
    }

    /// Adds `responses`, and the part of `sent_bytes` that they lack, to the statistics.
    #[inline]
    fn count_usage(&mut self, sent_bytes: u64, responses: u64, context: &Context) {
        let bytes = sent_bytes.saturating_sub(self.counted_length);
        self.counted_length += bytes;
        if let Some(record) = &self.record {
            (context.environment.log).count_usage(record, Usage { bytes, responses }, context.now);
        }
    }
}

pub(super) struct OutcomeTracker {
    responses: VecDeque<OpenResponse>,
    /// Of the response that starts next.
    pub next_content: RequestedContent,
    /// Until the first request shows whether the client is a DNS server.
    handshake_duration: Option<Duration>,
    is_probe: bool,
    counted_released_length: u64,
    counted_drained_length: u64,
}

impl OutcomeTracker {
    pub fn new(handshake_duration: Duration) -> Self {
        Self {
            responses: VecDeque::new(),
            next_content: RequestedContent::default(),
            handshake_duration: Some(handshake_duration),
            is_probe: false,
            counted_released_length: 0,
            counted_drained_length: 0,
        }
    }

    /// Returns the memory that `response` occupies until it ends.
    pub fn add_response(&mut self, response: Option<OpenResponse>, body_start: u64) -> u64 {
        response.map_or(0, |response| {
            let cost = (response.record.as_ref()).map_or(0, ResponseRecord::get_text_length);
            self.responses.push_back(OpenResponse {
                body_start,
                ..response
            });
            cost
        })
    }

    pub fn is_empty(&self) -> bool {
        self.responses.is_empty()
    }

    /// Returns the last response if the edge has drained all earlier ones.
    pub fn get_only_response(&self) -> Option<&OpenResponse> {
        self.responses.front().filter(|_| self.responses.len() == 1)
    }

    /// Returns the first response that ends after `offset` of the connection's output.
    pub fn find_response(&mut self, offset: u64) -> Option<&mut OpenResponse> {
        (self.responses.iter_mut()).find(|response| response.end > offset)
    }

    /// Whether that response has an open descriptor.
    pub fn has_descriptor_at(&self, offset: u64) -> bool {
        let response = (self.responses.iter()).find(|response| response.end > offset);
        response.is_some_and(|response| response.descriptor.is_some())
    }

    pub fn take_descriptors(&mut self) -> impl Iterator<Item = DescriptorUse> {
        (self.responses.iter_mut()).filter_map(|response| Some(*response.descriptor.take()?))
    }

    /// An expired open descriptor ends only the ability to move.
    pub fn drop_expired_descriptors(&mut self, now: Instant) {
        for response in &mut self.responses {
            (response.descriptor).take_if(|descriptor| descriptor.has_expired(now));
        }
    }

    /// Records that the last response is queued up to its `end`.
    pub fn set_end(&mut self, end: u64) {
        if let Some(response) = self.responses.back_mut() {
            response.end = response.end.min(end);
        }
    }
}

impl Established {
    /// Logs and counts the start of `response`. Returns `None` for a probe.
    pub(super) fn record_start(
        &mut self,
        request: &Request,
        response: &Response,
        context: &mut Context,
    ) -> Option<OpenResponse> {
        self.repeats_requests = request.repeats_after_close();
        self.needs_announced_close =
            (request.capabilities).contains(splitkey_http::Capabilities::NEEDS_ANNOUNCED_CLOSE);
        self.announce_delayed_shutdown(request, context);
        let (environment, peer) = (&mut *context.environment, &mut *context.peer);
        let (tracker, mode) = (&mut self.outcomes, self.transport.get_mode());
        let mut content = std::mem::take(&mut tracker.next_content);
        let handshake_duration = tracker.handshake_duration.take();
        tracker.is_probe =
            (request.probe_token).is_some_and(|token| environment.evidence.is_probe_token(token));
        if tracker.is_probe {
            (METRICS
                .probes
                .with_label_values(&[response.status.as_str()]))
            .inc();
            if handshake_duration.is_some() && mode == Mode::Split {
                (peer.share).update_statistics(|statistics| statistics.split_connections -= 1);
            }
            return None;
        }
        let body_length = match request.method {
            "HEAD" => 0,
            _ => response.body.get_length(),
        };
        peer.response_count += 1;
        environment.response_counts.increment(response.status);
        let observations = peer.recorder.get_observations();
        handshake_duration.inspect(|duration| observations.counts.add_handshake(*duration));
        if body_length >= MIN_THRESHOLD {
            let cuts = &mut observations.cuts;
            cuts.add_start(NetworkHash::new(self.client_address), body_length);
            if (cuts.sample_file.as_ref()).is_none_or(|file| file.length < body_length)
                && let Some(file) = create_sample_file(request, response)
            {
                cuts.sample_file = Some(file);
            }
        }
        let record = environment.log.allocate_id().map(|id| ResponseRecord {
            id,
            client_address: self.client_address,
            mode,
            status: response.status.as_u16(),
            body_length,
            text: RecordText::new(request, &content),
        });
        if let Some(record) = &record {
            environment.log.append_start(record, &peer.identity.name);
        }
        for allowance in &mut content.allowances {
            allowance.reserve_body(content.granted_length.unwrap_or(body_length), context.now);
        }
        Some(OpenResponse {
            allowances: content.allowances,
            body_start: 0,
            end: u64::MAX,
            body_length,
            multipart_length: super::sealing::estimate_multipart_length(&response.body),
            started_at: context.now,
            descriptor: None,
            is_shared: false,
            claimed_at: None,
            granted_length: content.granted_length,
            counted_length: 0,
            record,
        })
    }

    /// Counts the bytes since the last call, and ends the responses that the edge has drained.
    pub(super) fn record_progress(&mut self, context: &mut Context) {
        self.count_bytes(context);
        let drained_length = self.transport.get_drained_length();
        loop {
            let is_last = self.outcomes.responses.len() == 1;
            let has_ended = |response: &mut OpenResponse| {
                response.end <= drained_length && {
                    let claimed_at = *response.claimed_at.get_or_insert(context.now);
                    !is_last
                        || response.body_length < MIN_THRESHOLD
                        || context.has_elapsed(claimed_at, RESET_PERIOD)
                }
            };
            let Some(mut response) = self.outcomes.responses.pop_front_if(has_ended) else {
                break;
            };
            // Only a credit shows that the edge has the tags. Emitted ones are lost with this process.
            if let Some(descriptor) = response.descriptor.take() {
                descriptor.end_download();
            }
            self.record_outcome(response, Some(Outcome::ClaimedSent), context);
        }
        splitkey_link::release_spare_capacity(&mut self.outcomes.responses);
    }

    /// Lets the statistics show a long download while it runs.
    pub(super) fn count_progress(&mut self, context: &Context) {
        if let Some(response) = self.outcomes.responses.front_mut()
            && context.has_elapsed(response.started_at, PROGRESS_DELAY)
        {
            let sent_bytes = response.to_body_length(self.transport.get_drained_length());
            response.count_usage(sent_bytes, 0, context);
        }
    }

    fn count_bytes(&mut self, context: &mut Context) {
        let tracker = &mut self.outcomes;
        let (released_length, drained_length) = (
            self.transport.get_emitted_length(),
            self.transport.get_drained_length(),
        );
        let released = released_length - tracker.counted_released_length;
        let drained = drained_length - tracker.counted_drained_length;
        if (released, drained) == (0, 0) || tracker.handshake_duration.is_some() {
            return;
        }
        tracker.counted_released_length = released_length;
        tracker.counted_drained_length = drained_length;
        let bytes = &mut context.peer.recorder.get_observations().counts.bytes;
        if tracker.is_probe {
            bytes[ByteKind::Probe as usize] += released;
        } else {
            bytes[ByteKind::Released as usize] += released;
            bytes[ByteKind::Claimed as usize] += drained;
        }
    }

    /// Ends every response of a connection that is about to be dropped.
    pub(super) fn record_ending(&mut self, ending: Ending, context: &mut Context) {
        self.record_progress(context);
        let is_stalled = context.has_send_timed_out(self.progressed_at)
            && self.transport.get_emitted_length() > self.transport.get_drained_length();
        let (is_sealed, mut has_descriptor) = (self.descriptor.is_some(), false);
        for descriptor in
            (self.descriptor.take().into_iter()).chain(self.outcomes.take_descriptors())
        {
            release_descriptor(descriptor, ending);
            has_descriptor = true;
        }
        let ending = match ending {
            Ending::Detached if !has_descriptor => Ending::ClosedByEdge,
            _ => ending,
        };
        if let (Ending::ClosedByEdge, Some(stream)) = (ending, self.transport.get_stream()) {
            (context.environment.handle).report_client_close(stream, context.now);
        }
        let outcome = ending.to_outcome(is_stalled);
        let is_reset = matches!(ending, Ending::ClosedByEdge)
            && !self.input_window.has_ended
            && !matches!(self.phase, Phase::Closing);
        for response in std::mem::take(&mut self.outcomes.responses) {
            let outcome = match response.claimed_at {
                Some(_) if is_reset => Some(Outcome::Reset),
                Some(_) => Some(Outcome::ClaimedSent),
                // No other origin continues the responses around one that has moved.
                None if outcome.is_none() && !is_sealed && !response.is_shared => {
                    Some(Outcome::LinkLost)
                }
                None => outcome,
            };
            self.record_outcome(response, outcome, context);
        }
    }

    fn record_outcome(
        &self,
        mut response: OpenResponse,
        outcome: Option<Outcome>,
        context: &mut Context,
    ) {
        let released_bytes = response.to_body_length(self.transport.get_emitted_length());
        let claimed_sent_bytes = response.to_body_length(self.transport.get_drained_length());
        let end = End {
            duration: response.claimed_at.unwrap_or(context.now) - response.started_at,
            released_bytes,
            claimed_sent_bytes,
            // An edge reports no reads of digest mode, and no credit after an orderly close.
            sent_bytes: response.granted_length.unwrap_or(match outcome {
                Some(Outcome::Released) => released_bytes,
                _ => claimed_sent_bytes,
            }),
            outcome,
        };
        count_outcome(
            &end,
            self.client_address,
            response.body_length,
            end.claimed_sent_bytes,
            context,
        );
        response.count_usage(end.sent_bytes, 1, context);
        // Another origin may send the rest of the body, and charges nothing for it.
        if !matches!(outcome, None | Some(Outcome::LinkLost)) {
            for allowance in &response.allowances {
                allowance.refund_unsent(end.sent_bytes, context.now);
            }
        }
        if let Some(record) = &response.record {
            (context.environment.log).append_end(record, &context.peer.identity.name, &end);
        }
    }
}

/// Adds `end` to the edge's evidence. The edge claims to have sent the body up to `body_offset`.
pub(super) fn count_outcome(
    end: &End,
    client_address: IpAddr,
    body_length: u64,
    body_offset: u64,
    context: &mut Context,
) {
    let observations = context.peer.recorder.get_observations();
    observations.counts.response_seconds += end.duration.as_secs_f64();
    let Some(outcome) = end.outcome else {
        return;
    };
    observations.counts.responses[outcome as usize] += 1;
    let cut_offset = match outcome {
        Outcome::Cut | Outcome::Stalled => body_offset,
        // The offset is unknown, so the response fails only its greatest threshold.
        Outcome::Reset => body_length / 2,
        _ => return,
    };
    (observations.cuts).add_cut(NetworkHash::new(client_address), body_length, cut_offset);
}

fn create_sample_file(request: &Request, response: &Response) -> Option<SampleFile> {
    let Body::Blob(blob, _) = &response.body else {
        return None;
    };
    let path = request.target.split('?').next()?;
    let is_usable = matches!(
        response.status,
        StatusCode::OK | StatusCode::PARTIAL_CONTENT
    ) && path.starts_with('/')
        && path.len() + request.get_host().len() <= MAX_SAMPLE_PATH_LENGTH;
    is_usable.then(|| SampleFile {
        length: blob.size,
        host: request.get_host().to_owned(),
        path: path.to_owned(),
    })
}
