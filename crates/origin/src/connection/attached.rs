//! A connection that an edge opened with `Attach`. It carries a descriptor's records, and has no
//! input and no way to write any other record.

use std::{net::IpAddr, time::Instant};

use splitkey_admin_api::{
    evidence::{ByteKind, Outcome},
    heavy_hitters::Usage,
};
use splitkey_catalog::FreshState;
use splitkey_link::frame::{Attach, CloseReason, ConnectionId, OriginFrame};
use splitkey_store::BlobPin;
use splitkey_tagging::{DescriptorUse, StreamId, TagHandle};

use super::{
    Context, Ending, InputOffset, LookupRequest, RecordOutput, Transition, WorkerAction, abort,
    outcomes::{count_outcome, release_descriptor},
    output::OutputLengths,
    transport::ALERT_LENGTH,
    unread::estimate_part_cost,
};
use crate::{
    access_log::End,
    admission::{ClientShare, OutageReservePermit, Refusal, Reservation, Resource},
    metrics::{METRICS, SentKind},
    traffic::ResponseRecord,
};

/// Keeps sums with the edge's `queued_length` from overflowing.
const MAX_QUEUED_LENGTH: u64 = 1 << 48;

#[derive(Clone, Copy)]
enum Phase {
    Opened,
    /// The barrier shows whether the edge is revoked or the blob taken down.
    AwaitingBarrier,
    AwaitingLookup,
    Tagging(StreamId),
}

pub(super) struct Attached {
    /// Its lengths start at the `queued_length` of `request`, as credits do.
    pub output: RecordOutput,
    descriptor: DescriptorUse,
    request: Attach,
    /// Held from the acceptance, because the edge may still have to fill the content of records that it
    /// already has. The stream pins only that of later records.
    pin: Option<BlobPin>,
    client: ClientShare,
    /// For `record`, and the stream's copy of the descriptor's parts.
    memory: Reservation,
    /// Names this connection to the tag handle.
    token: u64,
    phase: Phase,
    /// The part of the output that the edge's evidence includes.
    counted_lengths: OutputLengths,
    /// The content that the edge claims to have sent since it attached, including what it held then.
    sent_bytes: u64,
    record: Option<ResponseRecord>,
    /// What chunked framing adds to the whole body.
    framing_length: u64,
    started_at: Instant,
    progressed_at: Instant,
}

impl Attached {
    pub fn new(
        id: ConnectionId,
        mut request: Attach,
        descriptor: DescriptorUse,
        client: ClientShare,
        token: u64,
        now: Instant,
    ) -> Self {
        request.queued_length = request.queued_length.min(MAX_QUEUED_LENGTH);
        let lengths = OutputLengths {
            queued: request.queued_length,
            emitted: request.queued_length,
            drained: 0,
        };
        let log_prefix = &descriptor.get_descriptor().get_summary().log_prefix;
        let (record, framing_length) = ResponseRecord::from_descriptor_prefix(log_prefix).unzip();
        Self {
            output: RecordOutput {
                id,
                lengths,
                range_ends: Default::default(),
            },
            record,
            framing_length: framing_length.unwrap_or_default(),
            sent_bytes: 0,
            descriptor,
            request,
            pin: None,
            memory: client.create_reservation(Resource::Memory),
            client,
            token,
            phase: Phase::Opened,
            counted_lengths: lengths,
            started_at: now,
            progressed_at: now,
        }
    }

    pub fn get_client_address(&self) -> IpAddr {
        self.descriptor
            .get_descriptor()
            .get_summary()
            .client_address
    }

    /// A `state` of `None` is a failed barrier.
    pub fn complete_barrier(
        &mut self,
        state: Option<&FreshState>,
        context: &mut Context,
    ) -> Transition {
        let state = state.ok_or(CloseReason::Refused)?;
        let blob = self.descriptor.get_descriptor().get_blob();
        let is_taken_down = state.get_takedowns().contains(&blob);
        if state.is_revoked(&context.peer.identity.name) {
            abort("edge_revoked")
        } else if (context.environment.client_controls.block_list.load())
            .contains(self.get_client_address())
        {
            abort("blocked")
        } else if is_taken_down && !self.request.is_optional {
            abort("taken_down")
        } else if is_taken_down || context.environment.is_draining {
            Err(CloseReason::Refused)
        } else if context.environment.served_blobs.contains(blob) {
            self.start_tagging(context)
        } else {
            self.phase = Phase::AwaitingLookup;
            Ok(())
        }
    }

    pub fn complete_lookup(&mut self, is_present: bool, context: &mut Context) -> Transition {
        if !is_present {
            return Err(CloseReason::Refused);
        }
        let blob = self.descriptor.get_descriptor().get_blob();
        context.environment.served_blobs.insert(blob, 0);
        self.start_tagging(context)
    }

    fn start_tagging(&mut self, context: &mut Context) -> Transition {
        self.check_expiry(context.now)?;
        let literal_lengths = self.descriptor.get_descriptor().iter_literal_lengths();
        let record_cost = (self.record.as_ref()).map_or(0, ResponseRecord::get_text_length);
        if !(self.memory)
            .try_resize(record_cost + literal_lengths.map(estimate_part_cost).sum::<u64>())
        {
            context.peer.count_refusal(Refusal::Memory);
            return Err(CloseReason::Refused);
        }
        let (handle, peer) = (&mut context.environment.handle, &mut *context.peer);
        let Some(stream) = handle.attach_stream(
            &self.descriptor,
            &self.request,
            peer.tag_link,
            self.token,
            self.started_at,
        ) else {
            return abort("invalid_record_index");
        };
        let permit = OutageReservePermit::new(self.client.clone());
        handle.limit_outage_reserve(stream.id, Box::new(permit));
        handle.report_drained(stream.id, self.output.lengths.drained, context.now);
        self.phase = Phase::Tagging(stream.id);
        let blob = self.descriptor.get_descriptor().get_blob();
        self.pin = Some(context.environment.store.pin(blob));
        self.output.lengths.queued += stream.length;
        self.output.range_ends = stream.range_ends;
        peer.output
            .push(SentKind::Control, self.output.id, OriginFrame::Attached);
        METRICS.takeovers.inc();
        Ok(())
    }

    pub fn handle_credit(&mut self, drained_length: u64, context: &mut Context) -> Transition {
        if self.output.lengths.apply_credit(drained_length)? > 0 {
            self.progressed_at = context.now;
        }
        if let Phase::Tagging(stream) = self.phase {
            (context.environment.handle).report_drained(stream, drained_length, context.now);
        }
        Ok(())
    }

    pub fn handle_tick(&mut self, context: &mut Context) -> Transition {
        self.count_bytes(context);
        if context.has_send_timed_out(self.progressed_at) {
            return abort("send_timeout");
        }
        self.check_expiry(context.now)
    }

    fn check_expiry(&self, now: Instant) -> Transition {
        if self.descriptor.has_expired(now) {
            return abort("descriptor_expired");
        }
        Ok(())
    }

    pub fn poll_action(&mut self, context: &mut Context) -> Transition<WorkerAction> {
        let OutputLengths {
            queued, emitted, ..
        } = self.output.lengths;
        match self.phase {
            Phase::Opened => {
                self.phase = Phase::AwaitingBarrier;
                Ok(WorkerAction::StartBarrier(InputOffset::default()))
            }
            Phase::AwaitingLookup => Ok(WorkerAction::LookUpBlobs(vec![LookupRequest {
                blob: self.descriptor.get_descriptor().get_blob(),
                // The download has started, so it may wait for a bucket.
                range: 0..0,
                needs_content: false,
                allows_remote_content: false,
            }])),
            Phase::Tagging(stream)
                if emitted == queued
                    && self.is_content_drained(stream, &mut context.environment.handle) =>
            {
                Err(CloseReason::Finished)
            }
            Phase::AwaitingBarrier | Phase::Tagging(_) => Ok(WorkerAction::Wait),
        }
    }

    fn is_content_drained(&self, stream: StreamId, handle: &mut TagHandle) -> bool {
        self.output.lengths.drained >= self.request.queued_length
            && self.output.range_ends.is_empty()
            && !handle.has_undrained_content(stream)
    }

    /// Returns the length of the output without close_notify and the framing. The home counts the first
    /// `body_length` bytes of a chunked body, so all of the framing counts as its end.
    fn get_body_end(&self) -> u64 {
        let is_final = self.descriptor.get_descriptor().is_final();
        (self.output.lengths.queued - ALERT_LENGTH * u64::from(is_final))
            .saturating_sub(self.framing_length)
    }

    fn count_bytes(&mut self, context: &mut Context) {
        let lengths = self.output.lengths;
        let counted_lengths = std::mem::replace(&mut self.counted_lengths, lengths);
        let bytes = &mut context.peer.recorder.get_observations().counts.bytes;
        bytes[ByteKind::Released as usize] += lengths.emitted - counted_lengths.emitted;
        let claimed_bytes = &mut bytes[ByteKind::Claimed as usize];
        let body_length = self.descriptor.get_descriptor().get_summary().body_length;
        *claimed_bytes +=
            lengths.drained.min(body_length) - counted_lengths.drained.min(body_length);
        if let (Some(record), Phase::Tagging(_)) = (&self.record, self.phase) {
            let sent_bytes = (lengths.drained.min(self.get_body_end())).min(body_length);
            let usage = Usage {
                bytes: sent_bytes - std::mem::replace(&mut self.sent_bytes, sent_bytes),
                // The descriptor's home counts the response.
                responses: 0,
            };
            (context.environment.log).count_usage(record, usage, context.now);
        }
    }

    /// Logs and counts the part of the response that this connection has tagged.
    pub fn close(mut self, ending: Ending, context: &mut Context) {
        let Phase::Tagging(stream) = self.phase else {
            return release_descriptor(self.descriptor, ending);
        };
        self.count_bytes(context);
        let handle = &mut context.environment.handle;
        let is_drained = self.is_content_drained(stream, handle);
        if matches!(ending, Ending::ClosedByEdge) {
            handle.report_client_close(stream, context.now);
        }
        handle.close_stream(stream);
        let OutputLengths {
            queued,
            emitted,
            drained,
        } = self.output.lengths;
        let to_body_length = |length: u64| {
            (length.min(self.get_body_end())).saturating_sub(self.request.queued_length)
        };
        let end = End {
            duration: context.now - self.started_at,
            released_bytes: to_body_length(emitted),
            claimed_sent_bytes: to_body_length(drained),
            sent_bytes: self.sent_bytes,
            outcome: if is_drained {
                Some(Outcome::ClaimedSent)
            } else {
                ending
                    .to_outcome(context.has_send_timed_out(self.progressed_at) && emitted > drained)
            },
        };
        let summary = self.descriptor.get_descriptor().get_summary();
        let body_offset = summary.body_length.saturating_sub(queued - drained);
        count_outcome(
            &end,
            summary.client_address,
            summary.body_length,
            body_offset,
            context,
        );
        if let Some(record) = &self.record {
            (context.environment.log).append_end(record, &summary.edge_name, &end);
        }
        release_descriptor(self.descriptor, ending);
    }
}
