//! Carries the results of background threads to a handle.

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
    /// The result of [`super::TagHandle::read_content`].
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

/// Both ask a worker to call [`super::TagHandle::run`].
pub struct Wakers {
    /// For loads and failures.
    pub urgent: Waker,
    /// For the tags of long ranges, which may wait for a fraction of the round trip to their edge.
    pub bulk: Waker,
}

impl From<Waker> for Wakers {
    fn from(waker: Waker) -> Self {
        Self {
            urgent: waker.clone(),
            bulk: waker,
        }
    }
}

pub(super) struct Mailbox {
    messages: Mutex<Vec<Message>>,
    is_notified: AtomicBool,
    wakers: Wakers,
}

impl Mailbox {
    pub fn new(wakers: Wakers) -> Self {
        Self {
            messages: Mutex::default(),
            is_notified: AtomicBool::new(false),
            wakers,
        }
    }

    pub fn send_urgent(&self, message: Message) {
        let mut messages = self.messages.lock();
        messages.push(message);
        self.is_notified.store(true, Ordering::Release);
        drop(messages);
        self.wakers.urgent.wake_by_ref();
    }

    pub fn wake_worker(&self) {
        let messages = self.messages.lock();
        let should_wake = !messages.is_empty() && !self.is_notified.swap(true, Ordering::AcqRel);
        drop(messages);
        if should_wake {
            self.wakers.bulk.wake_by_ref();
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

/// The destination of one scheduled range's tags, shared by its handle and its tasks.
pub(super) struct Recipient {
    pub mailbox: Arc<Mailbox>,
    pub stream_id: StreamId,
    /// Tags for blob offsets below this wake the worker.
    pub urgent_offset: AtomicU64,
}

impl Recipient {
    /// Returns true if the caller must call [`Mailbox::wake_worker`].
    #[must_use]
    pub fn send_tags(&self, tagged: TaggedRange) -> bool {
        let start = tagged.range.start;
        let mut messages = self.mailbox.messages.lock();
        messages.push(Message::Stream(self.stream_id, StreamEvent::Tagged(tagged)));
        // The threshold is read after the push, so a handle that raises it and then takes its
        // messages either receives this one or is woken for it.
        start < self.urgent_offset.load(Ordering::Relaxed) || messages.len() >= WAKE_MESSAGE_COUNT
    }

    pub fn send_failure(&self, error: Arc<ContentError>) {
        self.mailbox
            .send_urgent(Message::Stream(self.stream_id, StreamEvent::Failed(error)));
    }
}
