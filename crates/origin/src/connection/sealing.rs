//! Decides which responses get a descriptor, and so can continue from any origin.
//!
//! A descriptor ends with close_notify, so its response is the connection's last.

use splitkey_http::{Body, Capabilities, Request};
use splitkey_link::frame::OriginFrame;
use splitkey_tagging::INLINE_LIMIT;

use super::{Context, Established, Transition, abort, established::Phase, transport::Alert};
use crate::metrics::SentKind;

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
            request.keep_alive = false;
        }
    }

    fn supports_descriptors(&self) -> bool {
        self.transport.get_stream().is_some()
    }

    /// Creates the connection's descriptor when that is due, and applies its expiry.
    pub(super) fn update_descriptor(&mut self, context: &mut Context) -> Transition {
        match &self.descriptor {
            Some(descriptor) if descriptor.has_expired(context.now) => {
                return abort("descriptor_expired");
            }
            None if self.transport.has_unemitted_content() && self.supports_descriptors() => {
                self.try_seal(context);
            }
            _ => {}
        }
        Ok(())
    }

    fn try_seal(&mut self, context: &mut Context) -> Option<()> {
        let response = self.outcomes.get_only_response()?;
        let is_idle = self.is_idle();
        if !(context.environment.is_draining && is_idle || matches!(self.phase, Phase::Closing)) {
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
