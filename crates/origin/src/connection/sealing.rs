//! Decides which responses get a descriptor, and so can continue from any origin.
//!
//! A descriptor ends with close_notify, so its response is the connection's last.

use std::time::Duration;

use splitkey_http::{Body, Request};
use splitkey_link::frame::OriginFrame;

use super::{Context, Established, Transition, abort, established::Phase, transport::Alert};
use crate::metrics::SentKind;

/// A shorter range of a long file keeps its connection open, unless it still needs tags at this age.
const RANGE_SEALING_AGE: Duration = Duration::from_secs(5);

/// Whether the response is worth its connection's keep-alive.
pub(super) fn is_long_download(request: &Request, body: &Body, context: &Context) -> bool {
    let min_size = context.environment.handle.get_min_takeover_size();
    // apt stops pipelining for its whole run if a server closes the connection early.
    matches!(body, Body::Blob(blob, _) if blob.size >= min_size)
        && request.method != "HEAD"
        && !(request.user_agent).is_some_and(|agent| agent.starts_with(b"Debian APT"))
}

impl Established {
    /// Announces the end of the connection if all of `body` has the length of a long file. Call it
    /// only if no other request has arrived after `request`.
    pub(super) fn prepare_sealing(&self, request: &mut Request, body: &Body, context: &Context) {
        if is_long_download(request, body, context)
            && body.get_length() >= context.environment.handle.get_min_takeover_size()
            && self.supports_descriptors(context)
        {
            request.keep_alive = false;
        }
    }

    fn supports_descriptors(&self, context: &Context) -> bool {
        context.peer.link_version >= 2 && self.transport.get_stream().is_some()
    }

    /// Creates the connection's descriptor when that is due, and applies its expiry.
    pub(super) fn update_descriptor(&mut self, context: &mut Context) -> Transition {
        match &self.descriptor {
            Some(descriptor) if descriptor.has_expired(context.now) => {
                return abort("descriptor_expired");
            }
            None if self.transport.has_unemitted_content()
                && self.supports_descriptors(context) =>
            {
                self.try_seal(context);
            }
            _ => {}
        }
        Ok(())
    }

    fn try_seal(&mut self, context: &mut Context) -> Option<()> {
        let response = self.outcomes.get_only_response()?;
        let is_due = context.environment.is_draining
            || response.is_long_download
                && context.has_elapsed(response.started_at, RANGE_SEALING_AGE);
        let is_idle = matches!(self.phase, Phase::Reading { .. }) && self.requests.bytes.is_empty();
        if !(is_due && is_idle || matches!(self.phase, Phase::Closing)) {
            return None;
        }
        let summary = response.to_summary(self.client_address, context);
        if is_idle {
            self.start_closing(Alert::CloseNotify, context);
        }
        let (handle, stream) = (
            &mut context.environment.handle,
            self.transport.get_stream()?,
        );
        let descriptor =
            self.descriptor
                .insert(handle.seal_stream(stream, summary, context.now)?);
        let frame = OriginFrame::Descriptor {
            id: descriptor.get_id(),
            record_count: descriptor.get_descriptor().get_record_count(),
        };
        (context.peer.output).push(SentKind::Control, self.transport.output.id, frame);
        Some(())
    }
}
