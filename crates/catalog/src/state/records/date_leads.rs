//! How far the catalog's dates were ahead of the clock when they were committed.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use crate::state::{CatalogState, MAX_DATE_LEAD};

/// In seconds.
pub const MAX_SMALL_LEAD: u64 = 10;
pub const MAX_RANGE_COUNT: usize = 4096;

/// The dates that were at most `MAX_SMALL_LEAD` ahead, oldest first. The last range ends at `u64::MAX`
/// until a commit is further ahead.
pub type AccurateDates = Arc<VecDeque<Range<u64>>>;

impl CatalogState {
    /// Returns a Unix time that the commit with `date` did not precede.
    pub fn get_earliest_commit_time(&self, date: u64) -> u64 {
        let ranges = &self.records.accurate_dates;
        let range = ranges.get(ranges.partition_point(|range| range.end <= date));
        date.saturating_sub(match range.is_some_and(|range| range.contains(&date)) {
            true => MAX_SMALL_LEAD,
            false => MAX_DATE_LEAD,
        })
    }

    /// Records a commit at Unix time `time`, which has advanced the latest date from `previous_date`.
    pub(in crate::state) fn record_date_lead(&mut self, previous_date: u64, time: u64) {
        let is_accurate = self.get_latest_date().saturating_sub(time) <= MAX_SMALL_LEAD;
        let ranges = &mut self.records.accurate_dates;
        if is_accurate == ranges.back().is_some_and(|last| last.end == u64::MAX) {
            return;
        }
        let ranges = Arc::make_mut(ranges);
        match ranges.back_mut() {
            Some(last) if !is_accurate => last.end = previous_date + 1,
            _ => ranges.push_back(previous_date + 1..u64::MAX),
        }
        if ranges.len() > MAX_RANGE_COUNT {
            ranges.pop_front();
        }
    }
}
