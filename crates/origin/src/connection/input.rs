//! The client direction of a connection: its flow control and its unanswered requests.

use splitkey_http::GuardExemption;
use splitkey_link::frame::INPUT_WINDOW;

use super::{Transition, abort};

/// Counts the ciphertext that the edge has relayed.
#[derive(Clone, Copy, Default)]
pub(super) struct InputWindow {
    received_length: u64,
    acknowledged_length: u64,
    /// The client sends nothing more. Its complete requests are still answered.
    pub has_ended: bool,
}

impl InputWindow {
    /// Returns whether `ciphertext` is to be read: nothing may follow the end of the input.
    pub fn accept_data(&mut self, ciphertext: &[u8]) -> Transition<bool> {
        self.received_length += ciphertext.len() as u64;
        if self.get_unacknowledged_length() > INPUT_WINDOW {
            return abort("input_window_exceeded");
        }
        Ok(!self.has_ended)
    }

    pub fn get_received_length(&self) -> u64 {
        self.received_length
    }

    pub fn is_full(&self) -> bool {
        self.get_unacknowledged_length() == INPUT_WINDOW
    }

    /// Returns the value for an `InputCredit` frame, once half of the window is used.
    pub fn take_credit(&mut self) -> Option<u64> {
        (self.get_unacknowledged_length() >= INPUT_WINDOW / 2).then(|| {
            self.acknowledged_length = self.received_length;
            self.received_length
        })
    }

    fn get_unacknowledged_length(&self) -> u64 {
        self.received_length - self.acknowledged_length
    }
}

/// A position in all the plaintext that a client has sent. Each barrier carries the end of the
/// input at the time when it was asked for, so it can never answer a request that arrived later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct InputOffset(u64);

/// The plaintext of the requests whose responses have not started.
#[derive(Default)]
pub(super) struct RequestBuffer {
    pub bytes: Vec<u8>,
    start: InputOffset,
    pub exemption: GuardExemption,
}

impl RequestBuffer {
    pub fn get_end(&self) -> InputOffset {
        InputOffset(self.start.0 + self.bytes.len() as u64)
    }

    /// Returns the number of buffered bytes that precede `end`.
    pub fn get_length_before(&self, end: InputOffset) -> usize {
        end.0.saturating_sub(self.start.0) as usize
    }

    pub fn consume(&mut self, length: usize) {
        self.bytes.drain(..length);
        self.start.0 += length as u64;
    }
}
