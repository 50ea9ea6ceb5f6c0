//! Sums the changes of references by blob, in bounded memory.

use std::{
    io,
    ops::{Bound, ControlFlow, RangeBounds},
};

use splitkey_store::BlobRef;

use crate::state::ReferenceChanges;

pub(super) struct DeltaRange {
    /// In ascending order. None is zero.
    pub deltas: Vec<(BlobRef, i64)>,
    /// The first blob that was left out to bound the memory.
    pub end: Option<BlobRef>,
    /// Of the references, including those outside the range.
    pub change_count: usize,
}

impl DeltaRange {
    /// Reads all of `changes`, and returns the sums of the blobs from `start` on that fit in `capacity` entries.
    /// Ends with the first error of `check_cancellation`.
    pub fn sum_changes(
        changes: &ReferenceChanges,
        start: Option<BlobRef>,
        capacity: usize,
        check_cancellation: impl Fn() -> io::Result<()>,
    ) -> io::Result<Self> {
        let mut range = Self {
            deltas: Vec::new(),
            end: None,
            change_count: 0,
        };
        let start = start.map_or(Bound::Unbounded, Bound::Included);
        let result = changes.visit_changes(|blob, amount| {
            range.change_count += 1;
            if (start, range.end.map_or(Bound::Unbounded, Bound::Excluded)).contains(&blob) {
                range.deltas.push((blob, amount));
            }
            if range.deltas.len() >= capacity {
                range.combine_entries();
                // The free quarter keeps the cost of sorting proportional to the changes.
                let kept_count = capacity * 3 / 4;
                range.end = (range.deltas.get(kept_count).map(|entry| entry.0)).or(range.end);
                range.deltas.truncate(kept_count);
            }
            match range.change_count > capacity {
                true => check_cancellation().map_or_else(ControlFlow::Break, ControlFlow::Continue),
                false => ControlFlow::Continue(()),
            }
        });
        range.combine_entries();
        result.break_value().map_or(Ok(range), Err)
    }

    fn combine_entries(&mut self) {
        self.deltas.sort_unstable_by_key(|entry| entry.0);
        self.deltas.dedup_by(|later, earlier| {
            let is_same_blob = later.0 == earlier.0;
            earlier.1 += if is_same_blob { later.1 } else { 0 };
            is_same_blob
        });
        self.deltas.retain(|entry| entry.1 != 0);
    }
}
