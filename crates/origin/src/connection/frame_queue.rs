//! A link's unsent frames, and the accounting of their bytes.

use splitkey_link::frame::{ConnectionId, OriginFrame};

use crate::metrics::{METRICS, SentKind, add_link_overhead};

/// An empty queue keeps at most this much capacity across a timer tick.
const IDLE_CAPACITY: usize = 4096;

#[derive(Default)]
pub(crate) struct FrameQueue {
    buffer: Vec<u8>,
    sent_length: usize,
    /// Indexed by `SentKind`.
    unsent_lengths: [usize; SentKind::COUNT],
}

impl FrameQueue {
    #[inline]
    pub fn push(&mut self, kind: SentKind, id: ConnectionId, frame: OriginFrame) {
        let start = self.buffer.len();
        frame.encode(id, &mut self.buffer);
        self.unsent_lengths[kind as usize] += self.buffer.len() - start;
    }

    pub fn get_unsent(&self) -> &[u8] {
        &self.buffer[self.sent_length..]
    }

    /// Removes the first `length` bytes and counts them, so that the metric follows the uplink cap.
    pub fn consume(&mut self, mut length: usize) {
        self.sent_length += length;
        if self.sent_length >= self.buffer.len() / 2 {
            self.buffer.drain(..std::mem::take(&mut self.sent_length));
        }
        let mut overhead = add_link_overhead(length) - length;
        for (unsent_length, counter) in self.unsent_lengths.iter_mut().zip(&METRICS.sent_bytes) {
            let counted_length = length.min(*unsent_length);
            if counted_length > 0 {
                counter.inc_by((counted_length + std::mem::take(&mut overhead)) as u64);
                *unsent_length -= counted_length;
                length -= counted_length;
            }
        }
    }

    pub fn release_idle_capacity(&mut self) {
        if self.buffer.is_empty() {
            self.buffer.shrink_to(IDLE_CAPACITY);
        }
    }
}
