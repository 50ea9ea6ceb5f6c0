//! Sans-I/O scheduler of long blob ranges: shared scans, deadlines and fairness between edges.
//!
//! A *download* whose tags run low starts a *sweep*: a run of tasks from its cursor to a goal. Each
//! task also serves the other downloads whose cursor it reaches, as far as their lookahead allows.
//! These end at a common cursor, so that their later sweeps are shared from the start.
//!
//! Sweeps run in the order of their *virtual finish time*, which favours early deadlines and short
//! refills, so a package does not queue behind fast image downloads. Once a deadline is missed, the
//! edge that has received the least work goes first, so false credits cannot starve other edges. A
//! quarter of the work still goes to the most overdue sweep.
//!
//! The later a sweep is, the shorter it is. On a saturated origin, every download therefore receives
//! a short refill every few seconds, instead of a long one after a long stall. Followers keep their
//! whole lookahead, because a saturated origin needs sharing most.
//!
//! Sweeps for the outage reserve are *optional*: they run only while no other sweep waits and the uplink has room,
//! are never late, and give way to a required sweep when their download runs low. A saturated origin therefore
//! behaves as if it kept no reserve. Each at most doubles its download's tags, so all downloads get the
//! few seconds that a takeover needs before any gets minutes. The followers of one that refills a short
//! reserve stop at their own reserve.
//!
//! A sweep that reaches uncached content moves to a second queue, which has its own threads, so
//! that a slow disk does not delay cached content.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;
use slab::Slab;
use splitkey_record::{Reservation, count_records};
use splitkey_store::BlobRef;

use super::{
    CHUNK_SIZE, GUARANTEED_RATE, Source,
    demand::Demand,
    mailbox::Recipient,
    pacer::TagPacer,
    task::{BulkTask, TaskMember},
};

/// Tasks end at the multiples of this blob offset.
const TASK_SIZE: u64 = 4 * CHUNK_SIZE;
/// Bounds a task's duration to about 10 ms.
const MAX_MEMBER_COUNT: usize = 64;
/// With this many members, the shared part of a task is too small to justify more lookahead. Only
/// members with the same MAC share a message schedule.
const TARGET_MEMBER_COUNT: usize = 24;
/// How far a download follows other sweeps beyond its refill, in mean distances between downloads.
/// It must exceed [`TARGET_MEMBER_COUNT`], or a leader would finish its sweep alone.
const FOLLOWER_REACH: u64 = 64;
/// The greatest distance over which downloads catch up with one that builds its outage reserve.
const MAX_CATCH_UP_LENGTH: u64 = 64 << 20;
/// An edge that has received this many more bytes of work cannot join another edge's late sweep.
const FAIRNESS_TOLERANCE: u64 = 4 << 30;
/// When sweeps are late, this many bytes are tagged in the order of edges for each in the order of
/// sweeps. Without the latter, an edge whose downloads get its whole share by following others
/// would never run a sweep, and those that no sweep passes would starve.
const FAIR_TURN_FACTOR: u64 = 3;
/// A sweep's virtual finish time is its deadline plus the duration of its refill at
/// [`GUARANTEED_RATE`], up to this. It is how long slower downloads can delay a fast one.
const MAX_REFILL_DURATION: Duration = Duration::from_secs(5);
/// A sweep that is this far past its virtual finish time tags only what is due. It must exceed
/// admission's limit for `Queue::BulkTags`, or a saturated origin would keep admitting downloads.
const MAX_LOOKAHEAD_LATENESS: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Queue {
    Memory,
    Disk,
}

impl Queue {
    pub const ALL: PerQueue<Self> = [Self::Memory, Self::Disk];
}

/// Indexed by `queue as usize`.
pub(super) type PerQueue<T> = [T; 2];

/// The whole chunks of one response's blob range.
pub(super) struct Download {
    pub blob: BlobRef,
    /// The offsets that no task has taken yet. Its start is the download's cursor.
    pub remaining: Range<u64>,
    pub reservation: Reservation,
    pub recipient: Arc<Recipient>,
    pub link_index: usize,
    pub demand: Demand,
}

struct Entry {
    download: Download,
    sweep: Option<Sweep>,
}

/// Ordered by priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Sweep {
    is_optional: bool,
    /// Fixed for the whole sweep. Interleaved sweeps would never reach each other's cursors, so
    /// sharing would collapse under overload.
    virtual_finish_time: Instant,
    /// When the leader's client will have used half of the tags that it had.
    deadline: Instant,
    leader_index: usize,
    /// The sweep ends between these two offsets, depending on its lateness.
    min_goal: u64,
    max_goal: u64,
    /// True if the leader cannot wait for its next credit to collect the results.
    is_urgent: bool,
    queue: Queue,
}

impl Sweep {
    /// Returns the time past the virtual finish time.
    fn get_lateness_milliseconds(&self, now: Instant) -> u32 {
        u32::from(self.is_late(now)) * (now - self.virtual_finish_time).as_millis() as u32
    }

    fn is_late(&self, now: Instant) -> bool {
        !self.is_optional && self.deadline < now
    }

    /// Returns `max_offset` if the sweep is on time, falling linearly to `min_offset` as it gets late.
    fn limit_lookahead(&self, min_offset: u64, max_offset: u64, now: Instant) -> u64 {
        if self.is_optional {
            return max_offset;
        }
        let lateness = (now - self.virtual_finish_time).div_duration_f64(MAX_LOOKAHEAD_LATENESS);
        max_offset - ((max_offset - min_offset) as f64 * lateness.min(1.0)) as u64
    }
}

/// The downloads of one blob.
#[derive(Default)]
struct Scan {
    /// Cursor and index of each unfinished download.
    cursors: BTreeSet<(u64, usize)>,
}

/// For each queue, the milliseconds by which a link's next sweep is past its virtual finish time.
#[derive(Default)]
pub(super) struct Lateness(PerQueue<AtomicU32>);

impl Lateness {
    pub fn get_milliseconds(&self, source: Source) -> u32 {
        let get_value = |queue| self.0[queue as usize].load(Ordering::Relaxed);
        match source {
            Source::Memory => get_value(Queue::Memory),
            Source::Disk => get_value(Queue::Memory).max(get_value(Queue::Disk)),
        }
    }
}

struct Link {
    edge_index: usize,
    sweeps: PerQueue<BTreeSet<Sweep>>,
    is_paused: bool,
    lateness: Arc<Lateness>,
}

impl Link {
    fn update_lateness(&self, now: Instant) {
        for (sweeps, lateness) in self.sweeps.iter().zip(&self.lateness.0) {
            let milliseconds = (sweeps.first()).map(|sweep| sweep.get_lateness_milliseconds(now));
            lateness.store(milliseconds.unwrap_or(0), Ordering::Relaxed);
        }
    }
}

struct Edge {
    name: String,
    link_count: usize,
    /// Bytes tagged for this edge, raised to [`Scheduler::virtual_times`] so that idling earns nothing.
    virtual_times: PerQueue<u64>,
}

#[derive(Default)]
pub(super) struct Scheduler {
    entries: Slab<Entry>,
    scans: FxHashMap<BlobRef, Scan>,
    links: Slab<Link>,
    /// The first sweep of each link that is not paused, by link index.
    next_sweeps: PerQueue<FxHashMap<usize, Sweep>>,
    edges: Slab<Edge>,
    edge_indexes: FxHashMap<String, usize>,
    /// The work that goes by edge before the most overdue sweep has its next turn.
    fair_turn_lengths: PerQueue<u64>,
    /// The highest virtual time at which an edge was chosen.
    virtual_times: PerQueue<u64>,
    pub pacer: TagPacer,
}

impl Scheduler {
    /// Returns the link's index. The scheduler keeps `lateness` up to date.
    pub fn add_link(&mut self, edge_name: &str, lateness: Arc<Lateness>) -> usize {
        let edge_index = *self
            .edge_indexes
            .entry(edge_name.into())
            .or_insert_with(|| {
                self.edges.insert(Edge {
                    name: edge_name.into(),
                    link_count: 0,
                    virtual_times: PerQueue::default(),
                })
            });
        self.edges[edge_index].link_count += 1;
        self.links.insert(Link {
            edge_index,
            sweeps: PerQueue::default(),
            is_paused: false,
            lateness,
        })
    }

    /// Removes a link that has no downloads.
    pub fn remove_link(&mut self, link_index: usize) {
        let edge_index = self.links.remove(link_index).edge_index;
        self.edges[edge_index].link_count -= 1;
        if self.edges[edge_index].link_count == 0 {
            self.edge_indexes
                .remove(&self.edges.remove(edge_index).name);
        }
    }

    pub fn set_link_paused(&mut self, link_index: usize, is_paused: bool) {
        self.update_link(link_index, |link| link.is_paused = is_paused);
    }

    /// Returns the download's index, which is valid until [`Self::remove_download`].
    pub fn add_download(&mut self, download: Download, now: Instant) -> usize {
        let scan = self.scans.entry(download.blob).or_default();
        let cursor = download.remaining.start;
        let index = self.entries.insert(Entry {
            download,
            sweep: None,
        });
        scan.cursors.insert((cursor, index));
        self.start_sweep_if_due(index, now);
        index
    }

    pub fn remove_download(&mut self, index: usize) {
        self.end_sweep(index);
        self.move_cursor(index, self.entries[index].download.remaining.end);
        self.entries.remove(index);
    }

    pub fn set_demand(&mut self, index: usize, demand: Demand, now: Instant) {
        self.entries[index].download.demand = demand;
        self.pacer.advance_to(now);
        self.start_sweep_if_due(index, now);
    }

    pub fn has_work(&self, queue: Queue) -> bool {
        let mut sweeps = self.next_sweeps[queue as usize].values();
        sweeps.any(|sweep| !(sweep.is_optional && self.pacer.is_exhausted()))
    }

    /// Returns the next task of `queue`. Consecutive tasks of one sweep may run concurrently.
    /// `is_cached` tells whether the chunk at a blob offset is in memory.
    pub fn take_task(
        &mut self,
        queue: Queue,
        now: Instant,
        is_cached: impl Fn(BlobRef, u64) -> bool,
    ) -> Option<BulkTask> {
        self.pacer.advance_to(now);
        loop {
            let sweep = self.choose_sweep(queue, now)?;
            let Download {
                blob,
                ref remaining,
                ..
            } = self.entries[sweep.leader_index].download;
            let range = remaining.start
                ..(remaining.start + 1)
                    .next_multiple_of(TASK_SIZE)
                    .min(remaining.end);
            let mut offsets = range.clone().step_by(CHUNK_SIZE as usize);
            if queue == Queue::Disk || offsets.all(|offset| is_cached(blob, offset)) {
                return Some(self.create_task(sweep, range, now));
            }
            self.end_sweep(sweep.leader_index);
            self.insert_sweep(Sweep {
                queue: Queue::Disk,
                ..sweep
            });
        }
    }

    fn create_task(
        &mut self,
        sweep: Sweep,
        Range { start, end }: Range<u64>,
        now: Instant,
    ) -> BulkTask {
        let Sweep {
            leader_index,
            queue,
            ..
        } = sweep;
        let Download {
            blob, link_index, ..
        } = self.entries[leader_index].download;
        self.virtual_times[queue as usize] = self.get_virtual_time(link_index, queue);

        let cursors = &self.scans[&blob].cursors;
        let useful_lookahead = (blob.size / cursors.len() as u64).saturating_mul(FOLLOWER_REACH);
        let followers = cursors
            .range((start, leader_index + 1)..(start + 1, 0))
            .chain(cursors.range((start, 0)..(start, leader_index)))
            .take(8 * MAX_MEMBER_COUNT)
            .map(|&(_, index)| index)
            .filter(|&index| self.can_follow(index, useful_lookahead, &sweep, now));
        let indexes: Vec<_> = [leader_index]
            .into_iter()
            .chain(followers)
            .take(MAX_MEMBER_COUNT)
            .collect();
        let length = (end - start) * indexes.len() as u64;
        let turn_length = &mut self.fair_turn_lengths[queue as usize];
        *turn_length = match *turn_length {
            0 => FAIR_TURN_FACTOR * length,
            remaining_length => remaining_length.saturating_sub(length),
        };
        let members = indexes
            .into_iter()
            .map(|index| self.advance_download(index, end, &sweep, now))
            .collect();
        BulkTask {
            blob,
            range: start..end,
            members,
        }
    }

    fn choose_sweep(&self, queue: Queue, now: Instant) -> Option<Sweep> {
        let next_sweeps = &self.next_sweeps[queue as usize];
        let mut is_any_late = false;
        for (&link_index, sweep) in next_sweeps {
            is_any_late |= sweep.is_late(now);
            if let lateness @ 1.. = sweep.get_lateness_milliseconds(now) {
                self.links[link_index].lateness.0[queue as usize]
                    .fetch_max(lateness, Ordering::Relaxed);
            }
        }
        let is_fair_turn = is_any_late && self.fair_turn_lengths[queue as usize] > 0;
        let (&link_index, &sweep) = next_sweeps.iter().min_by_key(|&(&link_index, sweep)| {
            (
                sweep.is_optional,
                is_fair_turn.then(|| self.get_virtual_time(link_index, queue)),
                sweep,
            )
        })?;
        if sweep.is_optional && self.pacer.is_exhausted() {
            (next_sweeps.keys()).for_each(|&index| self.links[index].update_lateness(now));
            return None;
        }
        self.links[link_index].update_lateness(now);
        Some(sweep)
    }

    fn get_virtual_time(&self, link_index: usize, queue: Queue) -> u64 {
        let edge = &self.edges[self.links[link_index].edge_index];
        edge.virtual_times[queue as usize].max(self.virtual_times[queue as usize])
    }

    fn can_follow(
        &self,
        index: usize,
        useful_lookahead: u64,
        leader: &Sweep,
        now: Instant,
    ) -> bool {
        let Entry { download, sweep } = &self.entries[index];
        let link = &self.links[download.link_index];
        let demand = if leader.is_optional {
            download.demand.add_outage_reserve()
        } else {
            download.demand
        };
        // While a reserve is short, lookahead beyond full ones would take the capacity that refills it.
        let lookahead = useful_lookahead * u64::from(!(leader.is_optional && leader.is_urgent));
        let limit = (demand.shared_limit).min(demand.refill.saturating_add(lookahead));
        let has_excess_share = self.get_virtual_time(download.link_index, leader.queue)
            > self.virtual_times[leader.queue as usize] + FAIRNESS_TOLERANCE;
        let has_sweep = sweep.is_some_and(|sweep| sweep.is_optional <= leader.is_optional);
        (has_sweep || download.remaining.start < limit)
            && !(link.is_paused || leader.is_late(now) && has_excess_share)
    }

    /// Moves a download's offsets below `end`, and their sequence numbers, into a task.
    fn advance_download(
        &mut self,
        index: usize,
        end: u64,
        leader: &Sweep,
        now: Instant,
    ) -> TaskMember {
        let Entry { download, sweep } = &mut self.entries[index];
        let range = download.remaining.start..end.min(download.remaining.end);
        let finished_sweep = sweep.filter(|sweep| {
            leader.limit_lookahead(sweep.min_goal, sweep.max_goal, now) <= range.end
        });
        let tag_length = download.reservation.algorithm().tag_length() as u64;
        self.pacer.charge_tags(
            count_records(range.clone()) * tag_length,
            leader.is_optional,
        );
        let member = TaskMember {
            recipient: Arc::clone(&download.recipient),
            reservation: download.reservation.split_to(count_records(range.clone())),
            end: range.end,
            is_urgent: finished_sweep.is_some_and(|sweep| sweep.is_urgent),
        };
        let edge = &mut self.edges[self.links[download.link_index].edge_index];
        let edge_time = &mut edge.virtual_times[leader.queue as usize];
        let queue_time = self.virtual_times[leader.queue as usize];
        // The upper bound keeps work that was received without contention from counting for long.
        *edge_time = (*edge_time).clamp(queue_time, queue_time + FAIRNESS_TOLERANCE)
            + (range.end - range.start);
        self.move_cursor(index, range.end);
        if finished_sweep.is_some() {
            self.end_sweep(index);
            self.start_sweep_if_due(index, now);
        }
        member
    }

    fn move_cursor(&mut self, index: usize, cursor: u64) {
        let download = &mut self.entries[index].download;
        let Some(scan) = self.scans.get_mut(&download.blob) else {
            return;
        };
        scan.cursors.remove(&(download.remaining.start, index));
        download.remaining.start = cursor;
        if !download.remaining.is_empty() {
            scan.cursors.insert((cursor, index));
        } else if scan.cursors.is_empty() {
            self.scans.remove(&download.blob);
        }
    }

    fn start_sweep_if_due(&mut self, index: usize, now: Instant) {
        let Entry { download, sweep } = &self.entries[index];
        let Range { start: cursor, end } = download.remaining;
        let is_optional = cursor >= download.demand.due.min(end);
        let demand = if is_optional && download.demand.is_outage_reserve_due {
            download.demand.add_outage_reserve()
        } else {
            download.demand
        };
        if cursor >= demand.due.min(end)
            || sweep.is_some_and(|sweep| sweep.is_optional <= is_optional)
        {
            return;
        }
        // Go beyond the refill only to reach other downloads, and only until there are enough.
        let last_cursor = self.scans[&download.blob]
            .cursors
            .range((cursor, 0)..(demand.shared_limit.min(end), 0))
            .take(TARGET_MEMBER_COUNT)
            .fold(cursor, |_, &(other_cursor, _)| other_cursor);
        let buffered_seconds =
            cursor.saturating_sub(demand.drained) as f64 / demand.bytes_per_second;
        let deadline = now + Duration::from_secs_f64(buffered_seconds / 2.0);
        let refill_seconds = (demand.refill.min(end) - cursor) as f64 / GUARANTEED_RATE;
        // A reserve that is only being topped up lacks a credit interval of its length.
        let urgent_eighths = if is_optional { 7 } else { 4 };
        let max_offset = if is_optional {
            end.min(cursor + cursor.saturating_sub(demand.drained).max(TASK_SIZE))
        } else {
            end
        };
        let sweep = Sweep {
            is_optional,
            virtual_finish_time: deadline
                + Duration::from_secs_f64(refill_seconds).min(MAX_REFILL_DURATION),
            deadline,
            leader_index: index,
            is_urgent: cursor
                <= demand.drained + (demand.due - demand.drained) / 8 * urgent_eighths,
            min_goal: demand.due.min(max_offset),
            max_goal: demand.refill.max(last_cursor).min(max_offset),
            queue: Queue::Memory,
        };
        self.end_sweep(index);
        self.insert_sweep(sweep);
        if is_optional && cursor <= demand.drained.midpoint(demand.due) {
            self.start_catch_up(sweep, cursor);
        }
    }

    /// Before `sweep` builds an outage reserve from `cursor`, brings the downloads just behind it to
    /// that offset, so that they can follow.
    fn start_catch_up(&mut self, sweep: Sweep, cursor: u64) {
        let blob = self.entries[sweep.leader_index].download.blob;
        let can_catch_up = |&index: &usize| {
            let Entry { download, sweep } = &self.entries[index];
            sweep.is_none()
                && cursor < (download.demand.add_outage_reserve().due).min(download.remaining.end)
        };
        let behind = (self.scans[&blob].cursors)
            .range((cursor.saturating_sub(MAX_CATCH_UP_LENGTH), 0)..(cursor, 0));
        let indexes = behind
            .rev()
            .take(8 * MAX_MEMBER_COUNT)
            .map(|&(_, index)| index);
        if let Some(leader_index) = indexes.filter(can_catch_up).take(MAX_MEMBER_COUNT).last() {
            self.insert_sweep(Sweep {
                virtual_finish_time: sweep.deadline,
                leader_index,
                min_goal: cursor,
                max_goal: cursor,
                ..sweep
            });
        }
    }

    fn insert_sweep(&mut self, sweep: Sweep) {
        let entry = &mut self.entries[sweep.leader_index];
        entry.sweep = Some(sweep);
        let link_index = entry.download.link_index;
        self.update_link(link_index, |link| {
            link.sweeps[sweep.queue as usize].insert(sweep)
        });
    }

    fn end_sweep(&mut self, index: usize) {
        if let Some(sweep) = self.entries[index].sweep.take() {
            let link_index = self.entries[index].download.link_index;
            self.update_link(link_index, |link| {
                link.sweeps[sweep.queue as usize].remove(&sweep)
            });
        }
    }

    fn update_link<T>(&mut self, link_index: usize, update: impl FnOnce(&mut Link) -> T) {
        let link = &mut self.links[link_index];
        update(link);
        let mut has_work = false;
        for (sweeps, next_sweeps) in link.sweeps.iter().zip(&mut self.next_sweeps) {
            if let Some(&sweep) = sweeps.first().filter(|_| !link.is_paused) {
                has_work = true;
                next_sweeps.insert(link_index, sweep);
            } else {
                next_sweeps.remove(&link_index);
            }
        }
        if !has_work {
            (link.lateness.0.iter()).for_each(|lateness| lateness.store(0, Ordering::Relaxed));
        }
    }
}
