//! Carries the results of background threads to a port.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    task::Waker,
};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{ContentError, StreamId};

/// This many messages (at most 2 KiB of tags each) wake the worker even if none is urgent.
const WAKE_MESSAGE_COUNT: usize = 128;

pub(super) enum Message {
    /// The result of [`super::TagPort::read_content`].
    Content {
        token: u64,
        offset: u64,
        result: Result<Bytes, ContentError>,
    },
    Stream(StreamId, StreamEvent),
}

pub(super) enum StreamEvent {
    Loaded(Bytes),
    Tagged(TaggedRange),
    Failed(Arc<ContentError>),
}

pub(super) struct TaggedRange {
    pub range: Range<u64>,
    pub tags: Vec<u8>,
}

pub(super) struct Mailbox {
    messages: Mutex<Vec<Message>>,
    is_notified: AtomicBool,
    waker: Waker,
}

impl Mailbox {
    pub fn new(waker: Waker) -> Self {
        Self {
            messages: Mutex::default(),
            is_notified: AtomicBool::new(false),
            waker,
        }
    }

    pub fn send_urgent(&self, message: Message) {
        self.send_message(message, || true);
    }

    /// `is_urgent` is evaluated after the push, so a port that raises a threshold and then takes
    /// its messages either receives this one or is woken for it.
    fn send_message(&self, message: Message, is_urgent: impl FnOnce() -> bool) {
        let mut messages = self.messages.lock();
        messages.push(message);
        let should_wake = (is_urgent() || messages.len() >= WAKE_MESSAGE_COUNT)
            && !self.is_notified.swap(true, Ordering::AcqRel);
        drop(messages);
        if should_wake {
            self.waker.wake_by_ref();
        }
    }

    pub fn is_notified(&self) -> bool {
        self.is_notified.load(Ordering::Acquire)
    }

    pub fn take_messages(&self) -> Vec<Message> {
        let mut messages = self.messages.lock();
        self.is_notified.store(false, Ordering::Release);
        std::mem::take(&mut messages)
    }
}

/// The destination of one scheduled range's tags, shared by its port and its tasks.
pub(super) struct Recipient {
    pub mailbox: Arc<Mailbox>,
    pub stream_id: StreamId,
    /// Tags for blob offsets below this wake the worker.
    pub urgent_offset: AtomicU64,
}

impl Recipient {
    pub fn send_tags(&self, tagged: TaggedRange, is_urgent: bool) {
        let start = tagged.range.start;
        self.mailbox.send_message(
            Message::Stream(self.stream_id, StreamEvent::Tagged(tagged)),
            || is_urgent || start < self.urgent_offset.load(Ordering::Relaxed),
        );
    }

    pub fn send_failure(&self, error: Arc<ContentError>) {
        self.mailbox
            .send_urgent(Message::Stream(self.stream_id, StreamEvent::Failed(error)));
    }
}
