//! Attributes a shared queue to the parties that fill it, as if it served them in turn.

use super::ClientPrefix;

const COUNTER_COUNT: usize = 8;

/// Returns how many items a round robin over `queue_lengths` serves before it has served
/// `own_length` of one queue.
pub(crate) fn count_items_ahead(queue_lengths: impl Iterator<Item = u64>, own_length: u64) -> u64 {
    queue_lengths.map(|length| length.min(own_length)).sum()
}

/// The clients with the most recent work, in constant memory (a Misra-Gries summary). A counter is
/// too low by at most a ninth of the total, so evenly spread work leaves all of them near zero.
#[derive(Default)]
pub(super) struct HeavyClients {
    counters: [(Option<ClientPrefix>, u64); COUNTER_COUNT],
    total_cost: u64,
}

impl HeavyClients {
    #[inline]
    pub fn add_cost(&mut self, client: ClientPrefix, cost: u64) {
        self.total_cost += cost;
        let counters = &mut self.counters;
        if let Some((_, own_cost)) = counters.iter_mut().find(|(key, _)| *key == Some(client)) {
            return *own_cost += cost;
        }
        let decrease = counters
            .iter()
            .fold(cost, |least, (_, cost)| least.min(*cost));
        counters.iter_mut().for_each(|(_, cost)| *cost -= decrease);
        if let Some(counter) = counters.iter_mut().find(|(_, cost)| *cost == 0) {
            *counter = (Some(client), cost - decrease);
        }
    }

    /// Removes an eighth of every cost.
    pub fn decay_costs(&mut self) {
        let costs = self.counters.iter_mut().map(|(_, cost)| cost);
        for cost in costs.chain([&mut self.total_cost]) {
            *cost = *cost * 7 / 8;
        }
    }

    /// Returns the part of the recent work that would be ahead of `client`'s in a round robin, once
    /// that has grown by `added_cost`.
    pub fn get_delay_fraction(&self, client: ClientPrefix, added_cost: u64) -> f64 {
        let own_counter = self.counters.iter().find(|(key, _)| *key == Some(client));
        let own_cost = own_counter.map_or(0, |(_, cost)| *cost) + added_cost;
        let costs = self.counters.iter().map(|(_, cost)| *cost);
        let passed_cost = costs.clone().sum::<u64>() - count_items_ahead(costs, own_cost);
        1.0 - passed_cost as f64 / self.total_cost.max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evenly_spread_work_exempts_nobody() {
        let create_prefix = |index: u32| ClientPrefix::new((index << 8).to_be_bytes().into());
        let mut clients = HeavyClients::default();
        (0..1000).for_each(|index| clients.add_cost(create_prefix(index % 100), 1));
        assert!((0..200).all(|index| clients.get_delay_fraction(create_prefix(index), 1) > 0.99));
    }
}
