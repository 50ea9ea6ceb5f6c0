//! A capacity that edges share fairly.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

/// An edge may hold at most this multiple of the unused capacity (a dynamic threshold). One edge
/// alone can use 8/9 of a budget. Any number of flooding edges converge on equal shares and always
/// leave capacity for an edge that holds less.
const SHARE_FACTOR: f64 = 8.0;

/// Refills visit every edge, so they are applied at most this often.
const REFILL_INTERVAL: Duration = Duration::from_millis(5);

/// The part of one amount above this fraction of the capacity may be taken as debt.
const DEBT_THRESHOLD: f64 = 0.75;

/// Index of an edge name.
pub(crate) type EdgeIndex = usize;

/// A gauge (`refill_rate` of 0) or a leaky bucket, with the usage of each edge.
pub(super) struct Budget {
    capacity: f64,
    refill_rate: f64,
    refilled_at: Option<Instant>,
    total_usage: f64,
    /// Repaid only by refills that exceed `total_usage`, so it never displaces smaller amounts.
    debt: f64,
    usage_by_edge: FxHashMap<EdgeIndex, f64>,
}

impl Budget {
    pub fn new(capacity: f64, refill_rate: f64) -> Self {
        Self {
            capacity,
            refill_rate,
            refilled_at: None,
            total_usage: 0.0,
            debt: 0.0,
            usage_by_edge: FxHashMap::default(),
        }
    }

    /// Applies the refill that has accrued until `now`.
    pub fn advance_to(&mut self, now: Instant) -> &mut Self {
        let elapsed = now.saturating_duration_since(*self.refilled_at.get_or_insert(now));
        if elapsed >= REFILL_INTERVAL {
            self.refilled_at = Some(now);
            // Usage above the capacity is forgiven, so that recovery starts when an overload ends.
            let overflow = (self.total_usage - self.capacity).max(0.0);
            self.refill(overflow.max(self.refill_rate * elapsed.as_secs_f64()));
        }
        self
    }

    /// Reduces the total usage by `amount`, and each edge's usage in proportion.
    pub fn refill(&mut self, amount: f64) {
        if amount >= self.total_usage {
            self.repay_debt(amount - self.total_usage);
            self.total_usage = 0.0;
            self.usage_by_edge.clear();
            return;
        }
        let factor = 1.0 - amount / self.total_usage;
        self.total_usage -= amount;
        for usage in self.usage_by_edge.values_mut() {
            *usage *= factor;
        }
    }

    /// Takes `amount` if the edge stays within its share.
    pub fn try_take(&mut self, edge: EdgeIndex, amount: f64) -> bool {
        let fits = self.fits(edge, amount);
        if fits {
            self.add_usage(edge, amount);
        }
        fits
    }

    /// Like `try_take`, for an `amount` that may exceed the capacity. Returns the part that became
    /// debt. New debt is refused while earlier debt is outstanding.
    pub fn try_take_with_debt(&mut self, edge: EdgeIndex, amount: f64) -> Option<f64> {
        let debt = (amount - self.capacity * DEBT_THRESHOLD).max(0.0);
        let may_borrow = self.debt == 0.0 && self.capacity > 0.0;
        if (debt > 0.0 && !may_borrow) || !self.try_take(edge, amount - debt) {
            return None;
        }
        self.debt += debt;
        Some(debt)
    }

    pub fn repay_debt(&mut self, amount: f64) {
        self.debt = (self.debt - amount).max(0.0);
    }

    pub fn fits(&self, edge: EdgeIndex, amount: f64) -> bool {
        self.get_usage(edge) + amount <= SHARE_FACTOR * (self.capacity - self.total_usage - amount)
    }

    /// Records usage that cannot be refused. A negative `amount` releases usage.
    pub fn add_usage(&mut self, edge: EdgeIndex, amount: f64) {
        let usage = self.usage_by_edge.entry(edge).or_default();
        let amount = amount.max(-*usage);
        *usage += amount;
        self.total_usage += amount;
        if *usage <= 0.0 {
            self.usage_by_edge.remove(&edge);
        }
    }

    /// Whether the budget is nearly exhausted and this edge is among the causes. An edge that uses
    /// clearly less than the mean never is, even when other edges have overdrawn the budget.
    pub fn is_overdrawn_by(&self, edge: EdgeIndex) -> bool {
        self.is_fraction_overdrawn_by(edge, 1.0)
    }

    /// Like `is_overdrawn_by`, as if the budget had only `fraction` of its capacity.
    pub fn is_fraction_overdrawn_by(&self, edge: EdgeIndex, fraction: f64) -> bool {
        let usage = self.get_usage(edge);
        let mean_usage = self.total_usage / self.usage_by_edge.len() as f64;
        usage > SHARE_FACTOR * (self.capacity * fraction - self.total_usage)
            && usage >= 0.75 * mean_usage
    }

    pub fn is_fraction_exhausted(&self, fraction: f64) -> bool {
        self.total_usage > self.capacity * fraction
    }

    pub fn get_usage(&self, edge: EdgeIndex) -> f64 {
        self.usage_by_edge.get(&edge).copied().unwrap_or(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(budget: &mut Budget, edge: EdgeIndex) -> usize {
        std::iter::from_fn(|| budget.try_take(edge, 1.0).then_some(())).count()
    }

    #[test]
    fn flooding_edge_leaves_capacity_for_another() {
        let mut budget = Budget::new(900.0, 0.0);
        assert_eq!(take_all(&mut budget, 0), 800);
        assert_eq!(take_all(&mut budget, 1), 88);
        budget.add_usage(0, -50.0);
        assert_eq!(take_all(&mut budget, 0), 0);
        assert!(take_all(&mut budget, 1) > 40);
    }

    #[test]
    fn rate_budget_serves_a_light_edge_in_full_during_a_flood() {
        let start = Instant::now();
        let mut budget = Budget::new(1000.0, 1000.0);
        let mut flood_count = 0;
        for millisecond in 0..10_000 {
            budget.advance_to(start + Duration::from_millis(millisecond));
            flood_count += take_all(&mut budget, 0);
            if millisecond % 4 == 0 {
                assert!(budget.try_take(1, 1.0), "refused at {millisecond} ms");
            }
        }
        assert!((8000..8500).contains(&flood_count), "{flood_count}");
    }

    #[test]
    fn only_the_heavy_edge_overdraws() {
        let mut budget = Budget::new(100.0, 0.0);
        budget.add_usage(0, 500.0);
        budget.add_usage(1, 10.0);
        assert!(budget.is_overdrawn_by(0));
        assert!(!budget.is_overdrawn_by(1));
        assert!(!budget.is_overdrawn_by(2));
    }
}
