use std::collections::VecDeque;

/// Call it after removing from a queue of a connection. A response of many ranges, or a long pipeline,
/// is charged to its client only until it has drained, so the capacity must not outlast it.
#[inline]
pub fn release_spare_capacity<T>(queue: &mut VecDeque<T>) {
    let capacity = 2 * queue.len().max(8);
    if queue.capacity() > 2 * capacity {
        queue.shrink_to(capacity);
    }
}
