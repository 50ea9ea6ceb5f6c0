//! Decides which responses get a descriptor, and so can continue from any origin.
//!
//! A connection's last response gets a final descriptor. Any other gets an open one if it is slow to be
//! tagged, and only while it is the one being emitted: the client repeats the requests behind it.

use std::time::Duration;

use splitkey_http::{Body, Capabilities, Request};
use splitkey_link::{digest::Part, frame::OriginFrame};
use splitkey_tagging::{DescriptorUse, INLINE_LIMIT};

use super::{
    Context, Established, Transition, abort, established::Phase, outcomes::OpenResponse,
    transport::Alert,
};
use crate::metrics::SentKind;

/// A response that is tagged within this time costs the other origins nothing.
const MIN_SHARED_AGE: Duration = Duration::from_millis(100);

impl Established {
    /// Announces the end of the connection if `body` is part of a large file and cannot be tagged at
    /// once. Call it only if no other request has arrived after `request`.
    pub(super) fn prepare_sealing(&self, request: &mut Request, body: &Body, context: &Context) {
        let min_size = context.environment.handle.get_min_takeover_size();
        if matches!(body, Body::Blob(blob, _) if blob.size >= min_size)
            && body.get_length() > INLINE_LIMIT
            && request.method != "HEAD"
            && !(request.capabilities).contains(Capabilities::NEEDS_PERSISTENT_CONNECTION)
            // A traced client asks for the times of this body in its next request.
            && !request.is_traced
            && self.supports_descriptors()
        {
            // undici 7.28.0 fails an assertion if it reads even an announced end while its reader has paused it.
            request.awaits_client_close = context.peer.accepts_open_descriptors
                && (request.capabilities).contains(Capabilities::NEEDS_ANNOUNCED_CLOSE);
            request.keep_alive &= request.awaits_client_close;
        }
    }

    /// Tells the edge once if the client must not read an EOF along with the end of a response.
    pub(super) fn announce_delayed_shutdown(&mut self, request: &Request, context: &mut Context) {
        if ((request.capabilities).contains(Capabilities::FAILS_AT_EARLY_EOF)
            || request.awaits_client_close)
            && context.peer.accepts_open_descriptors
            && self.supports_descriptors()
            && !std::mem::replace(&mut self.has_delayed_shutdown, true)
        {
            let id = self.transport.output.id;
            (context.peer.output).push(SentKind::Control, id, OriginFrame::DelayShutdown);
        }
    }

    pub(super) fn has_descriptor(&self) -> bool {
        self.descriptor.is_some()
            || (self.outcomes).has_descriptor_at(self.transport.get_emitted_length())
    }

    fn supports_descriptors(&self) -> bool {
        self.transport.get_stream().is_some()
    }

    /// Creates a descriptor when that is due, and applies the expiries.
    pub(super) fn update_descriptor(&mut self, context: &mut Context) -> Transition {
        self.outcomes.drop_expired_descriptors(context.now);
        match &self.descriptor {
            Some(descriptor) if descriptor.has_expired(context.now) => {
                return abort("descriptor_expired");
            }
            _ => self.create_descriptor(MIN_SHARED_AGE, context),
        }
        Ok(())
    }

    /// Shares a response that has just started, if it cannot be tagged at once and a cut would fail its client.
    pub(super) fn share_early(&mut self, request: &Request, context: &mut Context) {
        if (request.capabilities).contains(Capabilities::FAILS_AFTER_CUT)
            && self.transport.get_queued_length() - self.transport.get_emitted_length()
                > INLINE_LIMIT
        {
            self.create_descriptor(Duration::ZERO, context);
        }
    }

    fn create_descriptor(&mut self, min_age: Duration, context: &mut Context) {
        if self.descriptor.is_none()
            && self.transport.has_unemitted_content()
            && self.supports_descriptors()
        {
            self.try_seal(context)
                .or_else(|| self.try_share(min_age, context));
        }
    }

    fn try_seal(&mut self, context: &mut Context) -> Option<()> {
        let response = self.outcomes.get_only_response()?;
        let is_idle = self.is_idle();
        let is_draining = context.environment.is_draining && !self.needs_announced_close;
        if !(is_draining && is_idle || matches!(self.phase, Phase::Closing)) {
            return None;
        }
        let summary = response.to_summary(self.client_address, context);
        let copied_length = count_copied_bytes(response, context);
        if is_idle {
            self.start_closing(Alert::CloseNotify, context);
        }
        let (handle, stream) = (
            &mut context.environment.handle,
            self.transport.get_stream()?,
        );
        let seal_stream = || handle.seal_stream(stream, summary, context.now);
        let descriptor = (self.client).admit_descriptor(copied_length, context.now, seal_stream)?;
        let descriptor = self.descriptor.insert(descriptor);
        let frame = create_frame(descriptor);
        (context.peer.output).push(SentKind::Control, self.transport.output.id, frame);
        Some(())
    }

    fn try_share(&mut self, min_age: Duration, context: &mut Context) -> Option<()> {
        let emitted_length = self.transport.get_emitted_length();
        let response = self
            .outcomes
            .find_response(emitted_length)
            .filter(|response| {
                !response.is_shared
                    && response.end <= self.transport.get_queued_length()
                    && context.has_elapsed(response.started_at, min_age)
                    && context.peer.accepts_open_descriptors
            })?;
        let summary = response.to_summary(self.client_address, context);
        let copied_length = count_copied_bytes(response, context);
        let (stream, length) = (self.transport.get_stream()?, response.end - emitted_length);
        let descriptor = (self.client).admit_descriptor(copied_length, context.now, || {
            (context.environment.handle).share_output(stream, summary, length, context.now)
        })?;
        let frame = create_frame(&descriptor);
        (context.peer.output).push(SentKind::Control, self.transport.output.id, frame);
        (response.descriptor, response.is_shared) = (Some(Box::new(descriptor)), true);
        Some(())
    }
}

/// Returns about the bytes by which the descriptor of `body` exceeds that of a single range.
pub(super) fn estimate_multipart_length(body: &Body) -> u64 {
    const RANGE_LENGTH: u64 = 16;
    let Body::Blob(_, parts) = body else {
        return 0;
    };
    let lengths = parts.iter().map(|part| match part {
        Part::Text { text } => text.len() as u64 + RANGE_LENGTH,
        Part::Range { .. } => 0,
    });
    lengths.sum()
}

/// Returns what the parts of `response` would make this origin send to all others.
fn count_copied_bytes(response: &OpenResponse, context: &Context) -> u64 {
    match response.multipart_length {
        0 => 0,
        length => length * context.environment.handle.get_descriptors().count_senders() as u64,
    }
}

fn create_frame(descriptor: &DescriptorUse) -> OriginFrame<'static> {
    OriginFrame::Descriptor {
        id: descriptor.get_id(),
        record_count: descriptor.get_descriptor().get_record_count(),
        is_final: descriptor.get_descriptor().is_final(),
    }
}
