//! The sans-I/O protocol that copies descriptors from one origin to another.
//!
//! A sender sends the descriptors that its origin has created. It offers the IDs of those that it has
//! renewed, and sends those that the receiver reports as missing. After a failure, or to a new process,
//! it offers all that it holds and repeats the recent ends. Times travel as remaining durations, so no
//! clocks are compared.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use splitkey_link::frame::DescriptorId;

use super::{
    DescriptorTable, EncodedDescriptor,
    table::{IDLE_TIMEOUT, PredecessorCopy},
};

/// Bounds the time for which one update locks a table to about 1 ms.
const MAX_BATCH_SIZE: usize = 4096;
/// An update takes no more descriptors once it has this many bytes. A multipart response's descriptor
/// can have 100 kB, and a batch that always timed out would keep every later one from the receiver.
const MAX_UPDATE_SIZE: u64 = 4 << 20;
/// The ends that wait for an unreachable receiver. The idle timeout drops the descriptors of others.
const MAX_UNSENT_END_COUNT: usize = 1 << 16;

#[derive(Clone, Copy)]
pub(super) enum Change {
    /// No receiver can have it yet, so it needs no offer.
    Created(DescriptorId),
    Live(DescriptorId),
    Ended(DescriptorId),
}

#[derive(Serialize, Deserialize)]
struct Offer {
    id: DescriptorId,
    idle_seconds: u32,
    /// With the seconds until it expires.
    descriptor: Option<(EncodedDescriptor, u32)>,
}

/// Holds MAC keys: send it only to an origin of the cluster, over mutual TLS.
#[derive(Default, Serialize, Deserialize)]
pub struct Update {
    offers: Vec<Offer>,
    ended_ids: Vec<DescriptorId>,
}

#[derive(Serialize, Deserialize)]
pub struct UpdateReply {
    process_id: u64,
    missing_ids: Vec<DescriptorId>,
}

/// Keeps one other origin up to date.
pub struct DescriptorSender {
    table: DescriptorTable,
    outbox_index: usize,
    /// The process that has been offered all but the changes in the outbox.
    receiver_id: Option<u64>,
    missing_ids: Vec<DescriptorId>,
    /// Those of the update in flight.
    sent_ended_ids: Vec<DescriptorId>,
    /// Those that `receiver_id` is known to have had, so it lacks one only after its end.
    delivered_ids: HashSet<DescriptorId>,
    sent_length: usize,
}

impl DescriptorTable {
    pub fn create_sender(&self) -> DescriptorSender {
        DescriptorSender {
            table: self.clone(),
            outbox_index: self.0.state.lock().outboxes.insert(Vec::new()),
            receiver_id: None,
            missing_ids: Vec::new(),
            sent_ended_ids: Vec::new(),
            delivered_ids: HashSet::new(),
            sent_length: 0,
        }
    }

    /// Returns the number of processes that get a copy of each new descriptor.
    pub fn count_senders(&self) -> usize {
        self.0.state.lock().outboxes.len()
    }

    /// Records which descriptors the sender of `update`, a replaced process of this origin, holds.
    pub fn record_predecessor_copies(&self, update: &Update, now: Instant) {
        let mut state = self.0.state.lock();
        for offer in &update.offers {
            let idle_deadline =
                now + IDLE_TIMEOUT.min(Duration::from_secs(offer.idle_seconds.into()));
            let has_ended = state.has_ended(offer.id);
            let new_copy = PredecessorCopy {
                idle_deadline,
                has_ended,
            };
            let copy = state.predecessor_copies.entry(offer.id).or_insert(new_copy);
            copy.idle_deadline = copy.idle_deadline.max(idle_deadline);
        }
    }

    pub fn apply_update(&self, update: Update, now: Instant) -> UpdateReply {
        let to_time = |seconds: u32| now + Duration::from_secs(seconds.into());
        let descriptors = Vec::from_iter(update.offers.iter().map(|offer| {
            let (encoded, seconds) = offer.descriptor.as_ref()?;
            Some((encoded.decode()?, to_time(*seconds)))
        }));
        let mut missing_ids = Vec::new();
        let mut state = self.0.state.lock();
        for (offer, descriptor) in update.offers.iter().zip(descriptors) {
            let idle_deadline = to_time(offer.idle_seconds).min(now + IDLE_TIMEOUT);
            if let Some(entry) = state.entries.get_mut(&offer.id) {
                entry.idle_deadline = entry.idle_deadline.max(idle_deadline);
            } else if state.has_ended(offer.id) {
                continue;
            } else if let Some((descriptor, expires_at)) = descriptor {
                // The offer was still reported as missing, which makes a replaced process drop its copy.
                if (state.predecessor_copies.get(&offer.id)).is_some_and(|copy| copy.has_ended) {
                    continue;
                }
                let store = &self.0.store;
                state.insert_descriptor(offer.id, descriptor, expires_at, idle_deadline, store);
            } else if offer.descriptor.is_none() {
                missing_ids.push(offer.id);
            }
        }
        for id in update.ended_ids {
            // An origin that had forgotten the end may have taken this one's offer. Repeating every
            // end would take a message between each pair of origins.
            let is_offered = state.entries.get(&id).is_some_and(|entry| entry.is_offered);
            if state.record_end(id) && is_offered {
                state.announce_change(Change::Ended(id));
            }
        }
        UpdateReply {
            process_id: self.0.process_id,
            missing_ids,
        }
    }
}

impl DescriptorSender {
    /// Returns when there is a change that the receiver has not been sent.
    pub async fn wait_for_change(&self) {
        let signal = self.table.0.state.lock().change_signal.clone();
        let notification = signal.notified();
        if self.table.0.state.lock().outboxes[self.outbox_index].is_empty() {
            notification.await;
        }
    }

    /// Returns `None` if there is nothing that even a restarted receiver could lack.
    /// [`Self::handle_reply`] must follow.
    pub fn create_update(&mut self, now: Instant) -> Option<Update> {
        let count_seconds = |time: Instant| (time - now).as_secs().try_into().unwrap_or(u32::MAX);
        let mut state = self.table.0.state.lock();
        let outbox = &mut state.outboxes[self.outbox_index];
        // The order does not matter, because an offer needs an entry and IDs are never reused.
        let changes = outbox.split_off(outbox.len().saturating_sub(MAX_BATCH_SIZE));
        if changes.is_empty() && state.is_empty() {
            self.missing_ids.clear();
            return None;
        }
        let mut update = Update::default();
        for change in changes {
            match change {
                Change::Created(id) => self.missing_ids.push(id),
                Change::Live(id) => {
                    if let Some(entry) = state.entries.get_mut(&id) {
                        entry.is_offered = true;
                        update.offers.push(Offer {
                            id,
                            idle_seconds: count_seconds(entry.idle_deadline),
                            descriptor: None,
                        });
                    }
                }
                Change::Ended(id) => update.ended_ids.push(id),
            }
        }
        self.sent_ended_ids.clone_from(&update.ended_ids);
        let (mut requested, mut size) = (Vec::new(), 0);
        while size < MAX_UPDATE_SIZE
            && let Some(id) = self.missing_ids.pop()
        {
            if let Some(entry) = state.entries.get_mut(&id) {
                entry.is_offered = true;
                let descriptor = entry.descriptor.clone();
                size += descriptor.estimate_memory();
                requested.push((id, descriptor, entry.idle_deadline, entry.expires_at));
            }
        }
        drop(state);
        for (id, descriptor, idle_deadline, expires_at) in requested {
            let encoded = descriptor.encode();
            self.sent_length += encoded.layout.len() + encoded.secret.len();
            update.offers.push(Offer {
                id,
                idle_seconds: count_seconds(idle_deadline),
                descriptor: Some((encoded, count_seconds(expires_at))),
            });
        }
        Some(update)
    }

    /// Returns the bytes of the descriptors in the updates since the last call.
    pub fn take_sent_length(&mut self) -> usize {
        std::mem::take(&mut self.sent_length)
    }

    /// `reply` is `None` if the update may not have arrived. Returns true if the next update should
    /// follow at once.
    pub fn handle_reply(&mut self, reply: Option<UpdateReply>) -> bool {
        let state = &mut *self.table.0.state.lock();
        let outbox = &mut state.outboxes[self.outbox_index];
        let Some(reply) = reply else {
            outbox.retain(|change| matches!(change, Change::Ended(_)));
            outbox.extend(self.sent_ended_ids.drain(..).map(Change::Ended));
            outbox.truncate(MAX_UNSENT_END_COUNT);
            self.receiver_id = None;
            self.missing_ids.clear();
            return false;
        };
        if self.receiver_id.replace(reply.process_id) != Some(reply.process_id) {
            self.delivered_ids.clear();
            state.queue_all_changes(self.outbox_index);
        }
        for id in reply.missing_ids {
            if self.delivered_ids.contains(&id) {
                state.remove_unused(id);
            } else {
                self.missing_ids.push(id);
            }
        }
        !(state.outboxes[self.outbox_index].is_empty() && self.missing_ids.is_empty())
    }

    /// Offers all descriptors again if the receiver has had them, to drop those that it no longer has. A
    /// replaced process hears of no ends, so it would keep its copies and offer them to every restarted origin.
    pub fn check_delivered_descriptors(&mut self) {
        let mut state = self.table.0.state.lock();
        if self.receiver_id.is_some()
            && self.missing_ids.is_empty()
            && state.outboxes[self.outbox_index].is_empty()
        {
            self.delivered_ids = state.entries.keys().copied().collect();
            let offers = self.delivered_ids.iter().copied().map(Change::Live);
            state.outboxes[self.outbox_index].extend(offers);
        }
    }
}

impl Drop for DescriptorSender {
    fn drop(&mut self) {
        self.table.0.state.lock().outboxes.remove(self.outbox_index);
    }
}
