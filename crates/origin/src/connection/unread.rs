//! Charges the memory that a connection's undrained responses occupy, here and at the edge.

use std::collections::VecDeque;

use splitkey_http::Body;
use splitkey_link::digest::Part;

use crate::admission::{ClientShare, Reservation, Resource};

/// A typical head with its tag and its queue entries.
pub(super) const HEAD_COST: u64 = 512;
/// The queue entries, the pin and the tag of one part of a body, or its entry in a manifest.
const PART_COST: u64 = 192;
/// A longer listing is sent in slices, within a window and the passthrough budget.
pub(super) const SMALL_LISTING_LENGTH: u64 = 16 << 10;

/// A client may leave one byte unread for each this many that it has read, before its responses
/// count as [`Resource::UnreadResponses`] too. Credits lag by up to a second.
const DRAINED_BYTES_PER_UNREAD_BYTE: u64 = 8;

/// Consecutive responses share a queue entry up to this cost.
const MAX_ENTRY_COST: u64 = 8 << 10;

/// The undrained passthrough content that a connection may have without a reservation. An edge sends no
/// credit for less before its next sweep.
pub(super) const FREE_BODY_WINDOW: u64 = 128 << 10;

pub(super) struct UnreadResponses {
    /// The output length at which each group of responses ends, and its cost.
    entries: VecDeque<(u64, u64)>,
    cost: u64,
    memory: Reservation,
    unread_memory: Reservation,
    /// The output length at which the passthrough content ends, and what it holds beyond [`FREE_BODY_WINDOW`].
    body_window: Option<Box<(u64, Reservation)>>,
    /// The client's share is used up, so its next response waits for a credit.
    is_waiting: bool,
}

/// Returns the bytes that a response with `body` occupies until it is drained. Content is not among
/// them: it stays in the caches, or is sent within a window.
pub(super) fn estimate_cost(body: &Body) -> u64 {
    let get_part_cost = |part: &Part| match part {
        Part::Text { text } => estimate_part_cost(text.len()),
        Part::Range { .. } => estimate_part_cost(0),
    };
    HEAD_COST
        + match body {
            Body::Blob(_, parts) => parts.iter().map(get_part_cost).sum(),
            body => body.get_length().min(SMALL_LISTING_LENGTH),
        }
}

pub(super) fn estimate_part_cost(literal_length: usize) -> u64 {
    PART_COST + literal_length as u64
}

impl UnreadResponses {
    pub fn new(client: &ClientShare) -> Self {
        Self {
            entries: VecDeque::new(),
            cost: 0,
            memory: client.create_reservation(Resource::Memory),
            unread_memory: client.create_reservation(Resource::UnreadResponses),
            body_window: None,
            is_waiting: false,
        }
    }

    /// Returns whether `client` has room for its undrained passthrough content, which ends at the output
    /// length `end`.
    pub fn try_reserve_body(
        &mut self,
        client: &ClientShare,
        end: u64,
        drained_length: u64,
    ) -> bool {
        let size = (end - drained_length).saturating_sub(FREE_BODY_WINDOW);
        size == 0 || {
            let create_window = || Box::new((0, client.create_reservation(Resource::BodyWindows)));
            let window = self.body_window.get_or_insert_with(create_window);
            window.0 = end;
            window.1.try_resize(size)
        }
    }

    /// Returns whether the client's shares have room for a response of `cost`.
    #[inline]
    pub fn try_reserve(&mut self, cost: u64, drained_length: u64) -> bool {
        let size = self.cost + cost;
        let exempt_size = drained_length / DRAINED_BYTES_PER_UNREAD_BYTE;
        let fits = self
            .unread_memory
            .try_resize(size.saturating_sub(exempt_size));
        // A pipelined response can wait for a credit, but the only one would be refused.
        (fits || cost == 0 || self.cost == 0 && !self.memory.is_scarce())
            && self.memory.try_resize(size)
    }

    /// Returns false if no credit can follow, because every response has been drained.
    pub fn try_wait_for_credit(&mut self) -> bool {
        self.is_waiting = self.cost > 0;
        self.is_waiting
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// Records a response that has been drained once the output's length reaches `end`.
    #[inline]
    pub fn add_response(&mut self, end: u64, cost: u64) {
        self.cost += cost;
        match self.entries.back_mut() {
            Some(last) if last.1 < MAX_ENTRY_COST => *last = (end, last.1 + cost),
            _ => self.entries.push_back((end, cost)),
        }
    }

    pub fn apply_credit(&mut self, drained_length: u64) {
        while let Some((_, cost)) = self.entries.pop_front_if(|(end, _)| *end <= drained_length) {
            self.cost -= cost;
            self.is_waiting = false;
        }
        self.try_reserve(0, drained_length);
        self.body_window.take_if(|window| {
            let size = window.0.saturating_sub(drained_length + FREE_BODY_WINDOW);
            window.1.try_resize(size) && size == 0
        });
    }
}
