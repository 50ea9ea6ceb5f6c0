//! An upper bound on what edges with empty caches can deliver through a capped uplink.

use std::{
    collections::{BinaryHeap, HashMap},
    ops::Range,
};

use splitkey_load::history::HistoryEntry;

/// Returns the bytes that the requests in `interval` (Unix microseconds) would receive within it, if
/// all of `fill_bytes_per_second` always went to the requested file with the most requests, future
/// ones included. Such a scheduler refuses nothing, and stalls unpopular downloads without limit.
pub fn compute_goodput_bound(
    history: &[HistoryEntry],
    sizes: &HashMap<String, u64>,
    interval: Range<u64>,
    fill_bytes_per_second: f64,
) -> u64 {
    let mut files = HashMap::new();
    for entry in history {
        if interval.contains(&entry.start_time) && entry.if_none_match.is_none() {
            let (first_time, request_count, _) =
                (files.entry(&entry.path)).or_insert((entry.start_time, 0, sizes[&entry.path]));
            *first_time = entry.start_time.min(*first_time);
            *request_count += 1;
        }
    }
    let mut files: Vec<_> = files.into_values().chain([(interval.end, 0, 0)]).collect();
    files.sort_unstable();
    let (mut queue, mut delivered_bytes) = (BinaryHeap::new(), 0);
    for (&(time, request_count, size), &(next_time, ..)) in files.iter().zip(&files[1..]) {
        queue.push((request_count, size));
        let mut budget = ((next_time - time) as f64 / 1e6 * fill_bytes_per_second) as u64;
        while let Some((request_count, unfilled_bytes)) = queue.pop() {
            delivered_bytes += request_count * budget.min(unfilled_bytes);
            if unfilled_bytes > budget {
                queue.push((request_count, unfilled_bytes - budget));
                break;
            }
            budget -= unfilled_bytes;
        }
    }
    delivered_bytes
}
