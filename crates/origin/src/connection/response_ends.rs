//! Tells the edge where responses end, which decides what it does with a connection whose origin is lost.

use splitkey_link::frame::OriginFrame;

use super::{Context, Established, established::Phase};
use crate::metrics::SentKind;

/// What the edge has been told. The lengths count the connection's output.
#[derive(Default)]
pub(super) struct AnnouncedEnds {
    /// Of the last `ResponseEnd`.
    response_end: u64,
    /// Of the last `RequestsAnswered`.
    answered_length: u64,
}

impl Established {
    /// Call it at each tick, so that a response that is emitted sooner costs no frame.
    pub(super) fn announce_response_end(&mut self, context: &mut Context) {
        let emitted_length = self.transport.get_emitted_length();
        let end = match self.outcomes.find_response(emitted_length) {
            Some(response) => response.end,
            // The tracker omits probes.
            None if matches!(self.phase, Phase::Sending(_)) => u64::MAX,
            None => self.transport.get_queued_length(),
        };
        if end > emitted_length && end != self.announced_ends.response_end {
            self.send_response_end(end, context);
        }
    }

    /// Call it when the body of [`Phase::Sending`] is queued, before any later output.
    pub(super) fn announce_body_end(&mut self, context: &mut Context) {
        if self.announced_ends.response_end == u64::MAX {
            self.send_response_end(self.transport.get_queued_length(), context);
        }
    }

    fn send_response_end(&mut self, end: u64, context: &mut Context) {
        self.announced_ends.response_end = end;
        self.send_announcement(OriginFrame::ResponseEnd(end), context);
    }

    /// Call it only while no request is unanswered.
    pub(super) fn announce_answered_requests(&mut self, context: &mut Context) {
        let output_length = self.transport.get_queued_length();
        if self.has_delayed_shutdown && self.announced_ends.answered_length != output_length {
            self.announced_ends.answered_length = output_length;
            let frame = OriginFrame::RequestsAnswered {
                input_length: self.input_window.get_received_length(),
                output_length,
            };
            self.send_announcement(frame, context);
        }
    }

    fn send_announcement(&self, frame: OriginFrame, context: &mut Context) {
        if context.peer.accepts_response_ends {
            (context.peer.output).push(SentKind::Control, self.transport.output.id, frame);
        }
    }
}
