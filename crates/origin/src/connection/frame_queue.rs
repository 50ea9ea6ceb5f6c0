//! A link's unsent frames, and the accounting of their bytes.

use splitkey_link::frame::{CloseReason, ConnectionId, LINK_ID, OriginFrame};

use crate::metrics::{METRICS, SentKind, add_link_overhead};

/// An empty queue keeps at most this much capacity across a timer tick.
const IDLE_CAPACITY: usize = 4096;

/// Refusals pass at most this many bytes, which must be moved. Only an edge that does not read its
/// link has a longer backlog, and it must not cause a large copy with each `Open` frame.
const MAX_PASSED_LENGTH: usize = 256 << 10;
/// Until the queue is next empty, this many other frames may pass a longer backlog: one pipeline's.
const MAX_LONG_PASS_COUNT: u8 = 10;

#[derive(Default)]
pub(crate) struct FrameQueue {
    buffer: Vec<u8>,
    sent_length: usize,
    /// Encoded refusals that are not in `buffer` yet.
    refusals: Vec<u8>,
    /// The unsent bytes that a refusal cannot pass: the rest of a frame, and earlier refusals.
    committed_length: usize,
    /// The unsent bytes up to the end of the last refusal.
    urgent_length: usize,
    /// The frames that have passed more than `MAX_PASSED_LENGTH` since the queue was last empty.
    long_pass_count: u8,
    /// Indexed by `SentKind`.
    unsent_lengths: [usize; SentKind::COUNT],
    /// The socket or the uplink cap has held frames back since the queue was last empty.
    pub is_congested: bool,
    /// The bytes of queued bulk tags that have not been reported to admission.
    pub new_bulk_length: usize,
}

impl FrameQueue {
    #[inline]
    pub fn push(&mut self, kind: SentKind, id: ConnectionId, frame: OriginFrame) {
        let start = self.buffer.len();
        frame.encode(id, &mut self.buffer);
        self.unsent_lengths[kind as usize] += self.buffer.len() - start;
    }

    /// Queues a link frame before all frames that have not begun, and after earlier such frames.
    /// Beyond `MAX_LONG_PASS_COUNT`, queues it last.
    pub fn push_ahead(&mut self, frame: OriginFrame) {
        let end = self.buffer.len();
        self.push(SentKind::Control, LINK_ID, frame);
        let (offset, length) = (
            self.sent_length + self.committed_length,
            self.buffer.len() - end,
        );
        if end - offset > MAX_PASSED_LENGTH {
            if self.long_pass_count == MAX_LONG_PASS_COUNT {
                return;
            }
            self.long_pass_count += 1;
        }
        self.buffer[offset..].rotate_right(length);
        self.committed_length += length;
    }

    /// Refuses a connection that has no other frame. [`Self::insert_refusals`] must follow.
    pub fn push_refusal(&mut self, id: ConnectionId) {
        OriginFrame::Close(CloseReason::Refused).encode(id, &mut self.refusals);
    }

    /// Queues the pushed refusals ahead of the frames that wait for the uplink.
    pub fn insert_refusals(&mut self) {
        if self.refusals.is_empty() {
            return;
        }
        let refusals = std::mem::take(&mut self.refusals);
        self.unsent_lengths[SentKind::Control as usize] += refusals.len();
        let offset = self.sent_length + self.committed_length;
        if self.buffer.len() - offset > MAX_PASSED_LENGTH {
            return self.buffer.extend(refusals);
        }
        self.committed_length += refusals.len();
        self.urgent_length = self.committed_length;
        self.buffer.splice(offset..offset, refusals);
    }

    pub fn get_urgent_length(&self) -> usize {
        self.urgent_length
    }

    pub fn get_unsent(&self) -> &[u8] {
        &self.buffer[self.sent_length..]
    }

    /// Removes the first `length` bytes and counts them, so that the metric follows the uplink cap.
    pub fn consume(&mut self, mut length: usize) {
        self.committed_length = self.find_frame_boundary(length) - length;
        self.urgent_length = self.urgent_length.saturating_sub(length);
        self.sent_length += length;
        if self.sent_length >= self.buffer.len() / 2 {
            self.buffer.drain(..std::mem::take(&mut self.sent_length));
        }
        if self.buffer.is_empty() {
            self.long_pass_count = 0;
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

    /// Returns the first unsent offset from `min_offset` on at which a refusal can be inserted.
    fn find_frame_boundary(&self, min_offset: usize) -> usize {
        let unsent = self.get_unsent();
        if min_offset == unsent.len() {
            return min_offset;
        }
        let mut rest = &unsent[self.committed_length..];
        while unsent.len() - rest.len() < min_offset {
            let frame = OriginFrame::decode(&mut rest);
            assert!(matches!(frame, Ok(Some(_))), "the queue holds whole frames");
        }
        unsent.len() - rest.len()
    }

    pub fn release_idle_capacity(&mut self) {
        if self.buffer.is_empty() {
            self.buffer.shrink_to(IDLE_CAPACITY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_pushed_ahead_keep_their_order_and_split_no_frame() {
        let frames = [
            OriginFrame::Blob(&[1; 100]),
            OriginFrame::Pong(1),
            OriginFrame::Pong(2),
            OriginFrame::Blob(&[2; 100]),
        ];
        let mut expected_bytes = Vec::new();
        for frame in &frames {
            frame.encode(LINK_ID, &mut expected_bytes);
        }
        let ([begun, first, second, passed], mut queue) = (frames, FrameQueue::default());
        queue.push(SentKind::Fill, LINK_ID, begun);
        queue.push(SentKind::Fill, LINK_ID, passed);
        queue.consume(10);
        queue.push_ahead(first);
        queue.push_ahead(second);
        assert_eq!(queue.get_unsent(), &expected_bytes[10..]);
    }

    #[test]
    fn few_frames_move_a_long_backlog_until_it_has_been_sent() {
        let (mut queue, mut pong) = (FrameQueue::default(), Vec::new());
        OriginFrame::Pong(1).encode(LINK_ID, &mut pong);
        for _ in 0..2 {
            queue.push(
                SentKind::Fill,
                LINK_ID,
                OriginFrame::Blob(&vec![0; MAX_PASSED_LENGTH]),
            );
            (0..100).for_each(|_| queue.push_ahead(OriginFrame::Pong(1)));
            let leading_frames =
                (queue.get_unsent().chunks(pong.len())).take_while(|frame| *frame == pong);
            assert_eq!(leading_frames.count(), usize::from(MAX_LONG_PASS_COUNT));
            queue.consume(queue.get_unsent().len());
        }
    }

    #[test]
    fn refusal_does_not_move_a_long_backlog() {
        let mut queue = FrameQueue::default();
        queue.push(
            SentKind::Passthrough,
            1,
            OriginFrame::Raw(&vec![0; MAX_PASSED_LENGTH]),
        );
        let backlog = queue.get_unsent().to_vec();
        queue.push_refusal(2);
        queue.insert_refusals();
        let mut rest = queue.get_unsent().strip_prefix(&backlog[..]).unwrap();
        assert!(
            OriginFrame::decode(&mut rest)
                == Ok(Some((2, OriginFrame::Close(CloseReason::Refused))))
        );
    }

    #[test]
    fn refusals_pass_the_backlog_in_order_and_split_no_frame() {
        const FRAME_LENGTH: usize = splitkey_link::frame::HEADER_LENGTH + 20;
        for sent_length in 0..=3 * FRAME_LENGTH {
            let (mut queue, mut wire) = (FrameQueue::default(), Vec::new());
            (1..=3).for_each(|id| queue.push(SentKind::Handshake, id, OriginFrame::Raw(&[0; 20])));
            for (length, refused_id) in [(sent_length, 4), (5, 5)] {
                wire.extend_from_slice(&queue.get_unsent()[..length]);
                queue.consume(length);
                queue.push_refusal(refused_id);
                queue.insert_refusals();
            }
            wire.extend_from_slice(queue.get_unsent());
            let mut input = &wire[..];
            let frames = std::iter::from_fn(|| OriginFrame::decode(&mut input).unwrap());
            let mut expected_ids = vec![1, 2, 3];
            let started_count = sent_length.div_ceil(FRAME_LENGTH);
            expected_ids.splice(started_count..started_count, [4, 5]);
            assert_eq!(frames.map(|(id, _)| id).collect::<Vec<_>>(), expected_ids);
        }
    }
}
