//! Decides when each fill starts. Does no I/O and reads no clock.
//!
//! Each next hop has a budget of bytes in flight, so that a slow node delays only the fills that go
//! to it. Fills start by priority, and within one priority in the order of their arrival.

use std::{collections::BTreeMap, hash::Hash};

use rustc_hash::FxHashMap;

use super::CHUNK_SIZE;

const MIN_PURGE_LENGTH: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// A client or a peer can make no progress without it.
    Waiter,
    ReadAhead,
    Prefetch,
}

impl Priority {
    /// A fill starts while less than this part of the budget is in use. The rest is kept for higher
    /// priorities, because a running fill is not preempted.
    fn get_limit(self, budget: u64) -> u64 {
        match self {
            Self::Waiter => budget,
            Self::ReadAhead => budget / 4 * 3,
            Self::Prefetch => budget / 4,
        }
    }
}

/// Returns what a transfer of `size` bytes is charged. The minimum bounds the number of requests.
pub(super) fn get_charge(size: u64) -> u64 {
    size.max(CHUNK_SIZE)
}

pub(super) struct Scheduler<Hop, Fill> {
    hop_budget: u64,
    /// Keyed by hop, priority and sequence number. Each fill is stored with its size.
    queue: BTreeMap<(Hop, Priority, u64), (Fill, u64)>,
    /// Has no entry for an idle hop.
    used_budgets: FxHashMap<Hop, u64>,
    next_sequence_number: u64,
    /// The length of the queue at which it is next purged.
    purge_length: usize,
}

impl<Hop: Copy + Ord + Hash, Fill> Scheduler<Hop, Fill> {
    pub fn new(hop_budget: u64) -> Self {
        Self {
            hop_budget,
            queue: BTreeMap::new(),
            used_budgets: FxHashMap::default(),
            next_sequence_number: 0,
            purge_length: MIN_PURGE_LENGTH,
        }
    }

    /// A fill whose priority rises is queued again, and the caller ignores its earlier entry.
    pub fn enqueue_fill(&mut self, hop: Hop, priority: Priority, fill: Fill, size: u64) {
        (self.queue).insert((hop, priority, self.next_sequence_number), (fill, size));
        self.next_sequence_number += 1;
    }

    /// Returns the next fill for which `hop` has room, with its size, and charges it until
    /// [`Self::release_budget`].
    pub fn start_next_fill(&mut self, hop: Hop) -> Option<(Fill, u64)> {
        let (&key, _) = self.queue.range((hop, Priority::Waiter, 0)..).next()?;
        let used_budget = self.used_budgets.get(&hop).copied().unwrap_or(0);
        if key.0 != hop || used_budget >= key.1.get_limit(self.hop_budget) {
            return None;
        }
        let (fill, size) = self.queue.remove(&key)?;
        (self.used_budgets).insert(hop, used_budget + get_charge(size));
        Some((fill, size))
    }

    /// Returns the oldest fill of each hop that is queued as [`Priority::Waiter`].
    pub fn list_first_waiters(&self) -> impl Iterator<Item = (Hop, &Fill)> {
        let first_entries = std::iter::successors(self.queue.first_key_value(), |(key, _)| {
            (self.queue.range((key.0, Priority::Prefetch, u64::MAX)..)).next()
        });
        first_entries
            .filter(|(key, _)| key.1 == Priority::Waiter)
            .map(|(key, (fill, _))| (key.0, fill))
    }

    pub fn release_budget(&mut self, hop: Hop, size: u64) {
        let used_budget = self.used_budgets.remove(&hop).unwrap_or(0) - get_charge(size);
        (self.used_budgets).extend((used_budget > 0).then_some((hop, used_budget)));
    }

    /// Removes the fills that are no longer needed, in amortized constant time per queued fill.
    pub fn purge_queue(&mut self, mut is_needed: impl FnMut(&Fill) -> bool) {
        if self.queue.len() >= self.purge_length {
            self.queue.retain(|_, (fill, _)| is_needed(fill));
            self.purge_length = MIN_PURGE_LENGTH.max(2 * self.queue.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Priority::*, *};

    const SIZE: u64 = 1 << 20;

    fn start_fills(scheduler: &mut Scheduler<char, u32>, hop: char) -> Vec<u32> {
        std::iter::from_fn(|| Some(scheduler.start_next_fill(hop)?.0)).collect()
    }

    #[test]
    fn waiters_find_room_and_start_in_order_before_other_fills() {
        let mut scheduler = Scheduler::new(8 * SIZE);
        for (priority, first_fill, started_count) in
            [(Prefetch, 300, 2), (ReadAhead, 200, 4), (Waiter, 100, 2)]
        {
            for fill in first_fill..first_fill + 6 {
                scheduler.enqueue_fill('a', priority, fill, SIZE);
            }
            let expected = Vec::from_iter(first_fill..first_fill + started_count);
            assert_eq!(start_fills(&mut scheduler, 'a'), expected);
        }
        let mut started = Vec::new();
        for _ in 0..18 {
            scheduler.release_budget('a', SIZE);
            started.extend(start_fills(&mut scheduler, 'a'));
        }
        assert_eq!(started, [102, 103, 104, 105, 204, 205, 302, 303, 304, 305]);
        assert!(scheduler.used_budgets.is_empty());
    }

    #[test]
    fn stalled_hop_delays_no_other_and_keeps_no_abandoned_fills() {
        let mut scheduler = Scheduler::new(SIZE);
        for fill in 0..100_000 {
            scheduler.enqueue_fill('b', Waiter, fill, 1);
            scheduler.purge_queue(|&fill| fill < 10);
        }
        assert!(scheduler.queue.len() <= MIN_PURGE_LENGTH);
        assert_eq!(start_fills(&mut scheduler, 'b'), [0, 1, 2, 3]);
        scheduler.enqueue_fill('d', ReadAhead, 8, 1);
        scheduler.enqueue_fill('e', Waiter, 9, 1);
        let first_waiters = Vec::from_iter(scheduler.list_first_waiters());
        assert_eq!(first_waiters, [('b', &4), ('e', &9)]);
        for hop in ['a', 'c'] {
            scheduler.enqueue_fill(hop, Prefetch, 7, 2 * SIZE);
            assert_eq!(start_fills(&mut scheduler, hop), [7]);
        }
    }
}
