//! The descriptors that one origin process holds. They are never written to disk.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use slab::Slab;
use splitkey_link::frame::DescriptorId;
use splitkey_store::{BlobPin, BlobRef, BlobStore};
use tokio::sync::Notify;

use super::{
    Descriptor, ResponseSummary,
    memory::{MemoryCharge, TableMemory},
    sharing::Change,
};

/// A descriptor that no origin uses is dropped after at most this time.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_mins(10);
/// An origin that uses a descriptor restarts its [`IDLE_TIMEOUT`] everywhere at this interval.
const RENEWAL_INTERVAL: Duration = Duration::from_mins(2);
/// The interval of the scans for renewals and expired descriptors.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);
/// An edge decides how long a descriptor is in use, so each expires after this time plus a download
/// of its body at [`MIN_BYTES_PER_SECOND`].
const MIN_LIFETIME: Duration = Duration::from_hours(1);
const MIN_BYTES_PER_SECOND: u64 = 4000;

pub(super) struct Entry {
    pub descriptor: Arc<Descriptor>,
    pub expires_at: Instant,
    pub idle_deadline: Instant,
    /// The number of [`DescriptorUse`]s that exist, and that ever existed.
    use_count: u32,
    total_use_count: u32,
    /// The download has ended, so the last use drops the descriptor.
    has_ended: bool,
    /// This origin has offered or sent the descriptor to another.
    pub is_offered: bool,
    charge: MemoryCharge,
}

struct BlobUsage {
    descriptor_count: usize,
    /// `None` once the blob is taken down.
    pin: Option<BlobPin>,
}

#[derive(Default)]
pub(super) struct TableState {
    pub entries: HashMap<DescriptorId, Entry>,
    /// Each sender's unsent changes.
    pub outboxes: Slab<Vec<Change>>,
    /// Wakes the senders whose outbox was empty.
    pub change_signal: Arc<Notify>,
    blobs: FxHashMap<BlobRef, BlobUsage>,
    memory: TableMemory,
    scanned_at: Option<Instant>,
    /// The downloads that ended since the last scan, and in the interval before it. An offer can
    /// cross the announcement of the end.
    ended_ids: [HashSet<DescriptorId>; 2],
    /// The descriptors that replaced processes of this origin hold. Such a process hears of no end and
    /// offers them to every new process, so their ends are remembered until its copies time out.
    pub predecessor_copies: HashMap<DescriptorId, PredecessorCopy>,
}

pub(super) struct PredecessorCopy {
    pub idle_deadline: Instant,
    pub has_ended: bool,
}

impl TableState {
    /// Never replaces a descriptor, so that an ID keeps its meaning and its expiry.
    pub fn insert_descriptor(
        &mut self,
        id: DescriptorId,
        descriptor: Descriptor,
        expires_at: Instant,
        idle_deadline: Instant,
        store: &BlobStore,
    ) -> &mut Entry {
        self.entries.entry(id).or_insert_with(|| {
            let charge =
                (self.memory).add_charge(&descriptor.summary, descriptor.estimate_memory());
            let create_usage = || BlobUsage {
                descriptor_count: 0,
                pin: Some(store.pin(descriptor.blob)),
            };
            let usage = self
                .blobs
                .entry(descriptor.blob)
                .or_insert_with(create_usage);
            usage.descriptor_count += 1;
            Entry {
                descriptor: Arc::new(descriptor),
                expires_at,
                idle_deadline,
                use_count: 0,
                total_use_count: 0,
                has_ended: false,
                is_offered: false,
                charge,
            }
        })
    }

    /// Whether there is neither a descriptor nor a recent end.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
            && self.ended_ids.iter().all(HashSet::is_empty)
            && self.predecessor_copies.is_empty()
    }

    pub fn has_ended(&self, id: DescriptorId) -> bool {
        self.ended_ids.iter().any(|ids| ids.contains(&id))
    }

    /// Queues all that a receiver may have missed: the descriptors and the recent ends.
    pub fn queue_all_changes(&mut self, outbox_index: usize) {
        let outbox = &mut self.outboxes[outbox_index];
        outbox.extend(self.ended_ids.iter().flatten().copied().map(Change::Ended));
        let ended_copies = (self.predecessor_copies.iter()).filter(|(_, copy)| copy.has_ended);
        outbox.extend(ended_copies.map(|(&id, _)| Change::Ended(id)));
        outbox.extend(self.entries.keys().copied().map(Change::Live));
    }

    /// Returns the same as [`Self::remove_unused`].
    pub fn record_end(&mut self, id: DescriptorId) -> bool {
        self.ended_ids[0].insert(id);
        if let Some(copy) = self.predecessor_copies.get_mut(&id) {
            copy.has_ended = true;
        }
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.has_ended = true;
        }
        self.remove_unused(id)
    }

    /// Returns false if the descriptor is unknown or in use here.
    pub fn remove_unused(&mut self, id: DescriptorId) -> bool {
        let is_unused = self
            .entries
            .get(&id)
            .is_some_and(|entry| entry.use_count == 0);
        if is_unused
            && let Some(Entry {
                descriptor, charge, ..
            }) = self.entries.remove(&id)
        {
            self.memory.release_charge(&descriptor.summary, charge);
            match self.blobs.get_mut(&descriptor.blob) {
                Some(usage) if usage.descriptor_count > 1 => usage.descriptor_count -= 1,
                _ => drop(self.blobs.remove(&descriptor.blob)),
            }
        }
        is_unused
    }

    pub fn announce_change(&mut self, change: Change) {
        (self.outboxes.iter_mut()).for_each(|(_, outbox)| outbox.push(change));
        self.change_signal.notify_waiters();
    }
}

#[derive(Clone)]
pub struct DescriptorTable(pub(super) Arc<SharedTable>);

pub(super) struct SharedTable {
    pub state: Mutex<TableState>,
    pub store: BlobStore,
    /// Random, so that a sender notices a restart.
    pub process_id: u64,
}

impl DescriptorTable {
    pub(crate) fn new(store: BlobStore) -> Self {
        Self(Arc::new(SharedTable {
            state: Mutex::default(),
            store,
            process_id: rand::random(),
        }))
    }

    pub fn count_descriptors(&self) -> usize {
        self.0.state.lock().entries.len()
    }

    /// Returns the blobs that the next process must keep until it has the descriptors again.
    pub fn list_pinned_blobs(&self) -> Vec<BlobRef> {
        let state = self.0.state.lock();
        let pins = state.blobs.values().filter_map(|usage| usage.pin.as_ref());
        pins.map(BlobPin::blob).collect()
    }

    pub(crate) fn has_room(&self, summary: &ResponseSummary) -> bool {
        self.0.state.lock().memory.has_room(summary)
    }

    /// Adds a descriptor of which this origin is the home.
    pub(crate) fn add_descriptor(&self, descriptor: Descriptor, now: Instant) -> DescriptorUse {
        let id = DescriptorId(rand::random());
        let download_seconds = descriptor.summary.body_length / MIN_BYTES_PER_SECOND;
        let expires_at = now + MIN_LIFETIME + Duration::from_secs(download_seconds);
        let mut state = self.0.state.lock();
        state.announce_change(Change::Created(id));
        let entry = state.insert_descriptor(
            id,
            descriptor,
            expires_at,
            now + IDLE_TIMEOUT,
            &self.0.store,
        );
        self.start_use(id, entry)
    }

    /// Returns `None` unless this origin holds descriptor `id`, and it belongs to `edge_name`.
    pub fn find_descriptor(&self, id: DescriptorId, edge_name: &str) -> Option<DescriptorUse> {
        let mut state = self.0.state.lock();
        let scanned_at = state.scanned_at;
        // Overlapping attaches would otherwise keep an expired descriptor in use at every scan.
        let entry =
            (state.entries.get_mut(&id)).filter(|entry| scanned_at < Some(entry.expires_at))?;
        (*entry.descriptor.summary.edge_name == *edge_name).then(|| self.start_use(id, entry))
    }

    fn start_use(&self, id: DescriptorId, entry: &mut Entry) -> DescriptorUse {
        let earlier_use_count = entry.total_use_count;
        entry.use_count += 1;
        entry.total_use_count = earlier_use_count.saturating_add(1);
        DescriptorUse {
            table: self.clone(),
            id,
            descriptor: entry.descriptor.clone(),
            expires_at: entry.expires_at,
            earlier_use_count,
            is_last: false,
        }
    }

    /// Renews the descriptors that are in use here, drops the expired ones and unpins the blobs in
    /// `takedowns`. Call it about once a second.
    pub fn advance_time(&self, takedowns: &BTreeSet<BlobRef>, now: Instant) {
        let state = &mut *self.0.state.lock();
        for (blob, usage) in &mut state.blobs {
            if takedowns.contains(blob) {
                usage.pin = None;
            } else {
                usage.pin.get_or_insert_with(|| self.0.store.pin(*blob));
            }
        }
        if state
            .scanned_at
            .is_some_and(|time| now < time + SCAN_INTERVAL)
        {
            return;
        }
        state.scanned_at = Some(now);
        state.ended_ids[1] = std::mem::take(&mut state.ended_ids[0]);
        (state.predecessor_copies).retain(|_, copy| now < copy.idle_deadline + SCAN_INTERVAL);
        let (mut renewed_ids, mut expired_ids) = (Vec::new(), Vec::new());
        for (&id, entry) in &mut state.entries {
            if now >= entry.expires_at || entry.use_count == 0 && now >= entry.idle_deadline {
                expired_ids.push(id);
            } else if entry.use_count > 0
                && now + IDLE_TIMEOUT >= entry.idle_deadline + RENEWAL_INTERVAL
            {
                entry.idle_deadline = now + IDLE_TIMEOUT;
                renewed_ids.push(id);
            }
        }
        for id in renewed_ids {
            state.announce_change(Change::Live(id));
        }
        for id in expired_ids {
            state.remove_unused(id);
        }
    }
}

/// Keeps a descriptor alive on every origin while one of this origin's streams uses it.
pub struct DescriptorUse {
    table: DescriptorTable,
    id: DescriptorId,
    descriptor: Arc<Descriptor>,
    expires_at: Instant,
    earlier_use_count: u32,
    is_last: bool,
}

impl DescriptorUse {
    pub fn get_id(&self) -> DescriptorId {
        self.id
    }

    pub fn get_descriptor(&self) -> &Descriptor {
        &self.descriptor
    }

    /// Returns how often this process had used the descriptor before.
    pub fn get_earlier_use_count(&self) -> u32 {
        self.earlier_use_count
    }

    /// Whether the stream must be closed.
    pub fn has_expired(&self, now: Instant) -> bool {
        now >= self.expires_at
    }

    /// Drops the descriptor on each origin once it has no use there, because its download has ended.
    pub fn end_download(mut self) {
        self.is_last = true;
    }

    pub(crate) fn pin_blob(&self) -> BlobPin {
        self.table.0.store.pin(self.descriptor.blob)
    }
}

impl Drop for DescriptorUse {
    fn drop(&mut self) {
        let mut state = self.table.0.state.lock();
        let entry = state.entries.get_mut(&self.id);
        let entry = entry.expect("a descriptor in use stays in its table");
        entry.use_count -= 1;
        if (self.is_last || entry.has_ended) && state.record_end(self.id) {
            state.announce_change(Change::Ended(self.id));
        }
    }
}
