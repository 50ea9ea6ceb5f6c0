//! Decides which workers link to which origins. Does no I/O.
//!
//! A full mesh would cost an origin one descriptor per worker of every edge. Instead each worker has
//! a fixed share of all origins, which measures them and takes spill-over, and links to the nearest.

use std::time::Duration;

use super::selection::is_equally_near;

/// Each worker links to this many of the nearest origins, if there are as many.
const NEAR_LINK_COUNT: usize = 2;

/// Returns each worker's origin indexes. `origins` has each origin's latency and rank, or `None`
/// while it accepts no connections.
pub(super) fn assign_origins(
    worker_count: usize,
    origins: &[Option<(Duration, u8)>],
    rotation: usize,
) -> Vec<Vec<usize>> {
    let origin_count = origins.len();
    let least_latency = origins.iter().flatten().map(|(latency, _)| *latency).min();
    let mut nearest: Vec<_> = (0..origin_count)
        .filter(|&index| {
            (origins[index].zip(least_latency))
                .is_some_and(|((latency, _), least)| is_equally_near(latency, least))
        })
        .collect();
    nearest.sort_by_key(|&index| origins[index].map(|(_, rank)| rank));
    let fixed_count = count_fixed_links(worker_count, origin_count);
    let assign_worker = |worker_index: usize| {
        let mut indexes: Vec<_> = (worker_index * fixed_count..(worker_index + 1) * fixed_count)
            .map(|index| (index + rotation) % origin_count)
            .collect();
        for (position, &index) in nearest.iter().enumerate() {
            let near_count = indexes
                .iter()
                .filter(|index| nearest.contains(index))
                .count();
            // Light load goes to the first in rank, so every worker needs that one.
            if (position == 0 || near_count < NEAR_LINK_COUNT) && !indexes.contains(&index) {
                indexes.push(index);
            }
        }
        indexes
    };
    (0..worker_count).map(assign_worker).collect()
}

/// Returns the fewest links per worker that leave it an alternative and give all origins the same
/// number of links, or at least four each.
fn count_fixed_links(worker_count: usize, origin_count: usize) -> usize {
    (2..origin_count)
        .find(|count| {
            let link_count = count * worker_count;
            link_count.is_multiple_of(origin_count) || link_count >= 4 * origin_count
        })
        .unwrap_or(origin_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_links(assignment: &[Vec<usize>], origin_count: usize) -> Vec<usize> {
        let count_workers = |origin| assignment.iter().filter(|a| a.contains(&origin)).count();
        (0..origin_count).map(count_workers).collect()
    }

    #[test]
    fn fixed_links_are_even_and_give_each_worker_distinct_origins() {
        for (worker_count, origin_count) in
            (1..=64).flat_map(|count| [count; 16].into_iter().zip(1..))
        {
            let assignment = assign_origins(worker_count, &vec![None; origin_count], 5);
            let mut link_counts = count_links(&assignment, origin_count);
            assert_eq!(assignment.concat().len(), link_counts.iter().sum::<usize>());
            assert!((assignment.iter()).all(|origins| origins.len() >= origin_count.min(2)));
            link_counts.sort();
            assert!(4 * link_counts[origin_count - 1] <= 5 * link_counts[0]);
        }
        assert_eq!(assign_origins(16, &[None; 8], 0).concat().len(), 32);
        assert_eq!(assign_origins(16, &[], 0).concat().len(), 0);
    }

    #[test]
    fn every_worker_links_to_the_nearest_origins_that_accept_connections() {
        let mut origins: Vec<_> = ([100, 101, 20, 21, 150, 151, 200, 201].into_iter().zip(0..))
            .map(|(milliseconds, rank)| Some((Duration::from_millis(milliseconds), rank)))
            .collect();
        let count = |origins: &[_]| count_links(&assign_origins(16, origins, 3), 8);
        assert_eq!(count(&origins), [4, 4, 16, 16, 4, 4, 4, 4]);
        origins[2..4].fill(None);
        assert_eq!(count(&origins), [16, 16, 4, 4, 4, 4, 4, 4]);
    }

    #[test]
    fn equally_near_origins_add_links_only_to_the_first_in_rank() {
        let origins = [5, 4, 0, 1, 2, 3, 6, 7].map(|rank| Some((Duration::from_millis(1), rank)));
        let link_counts = count_links(&assign_origins(16, &origins, 0), 8);
        assert_eq!(link_counts, [4, 4, 16, 4, 4, 4, 4, 4]);
    }
}
