//! Sizes a pipeline's window by its client's speed.
//!
//! A response that starts early hides the round trips for its tags and its fill behind the
//! responses ahead of it. But its version is chosen when it starts, so it must not start long
//! before it is delivered. The window is therefore a duration at the client's recent rate.

use std::time::Duration;

use splitkey_link::frame::PIPELINE_WINDOW;

use super::{Context, Established};

const MAX_WINDOW: u64 = 64 << 20;

/// The bytes per second that a client is assumed to drain until its credits can tell.
const BURST_RATE: f64 = (64 << 20) as f64;
const MAX_BURST_LENGTH: u64 = 8 << 20;

/// Returns the bandwidth-delay product of a fast client that is `round_trip` from this origin.
pub(super) fn compute_burst_length(round_trip: Duration) -> u64 {
    MAX_BURST_LENGTH.min((BURST_RATE * round_trip.as_secs_f64()) as u64)
}

impl Established {
    /// Whether the responses that the client has not drained leave room for another.
    pub(super) fn has_pipeline_room(&self, context: &Context) -> bool {
        let undrained_length = self.transport.get_undrained_length();
        let is_within_window = |stream| {
            let window = (context.environment.handle).predict_drained_length(stream, context.now);
            undrained_length < window.min(MAX_WINDOW)
        };
        // Without a stream the origin sends each body itself, so no fill could overlap another.
        (undrained_length < PIPELINE_WINDOW
            || self.transport.get_stream().is_some_and(is_within_window))
            && !self.unread.is_waiting()
    }
}
