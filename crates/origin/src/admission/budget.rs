//! A capacity, and each party's usage of it.

use std::time::{Duration, Instant};

/// A party may use at most this multiple of the unused capacity (a dynamic threshold), so one alone
/// gets 8/9 of a budget. Any number of flooding parties converge on equal shares, and always leave
/// capacity for one that uses less.
pub(super) const SHARE_FACTOR: f64 = 8.0;

/// A party below this fraction of the mean usage is not among the causes of a shortage.
pub(super) const LIGHT_USAGE_FRACTION: f64 = 0.75;

/// Refills are applied at most this often.
const REFILL_INTERVAL: Duration = Duration::from_millis(5);

/// Part of a budget is *held* until it is released, like memory. The rest is *spent*, like bytes
/// sent, and returns through refills.
pub(super) struct Budget {
    pub capacity: f64,
    pub refill_rate: f64,
    refilled_at: Option<Instant>,
    held: f64,
    spent: f64,
    /// Spent beyond the budget. Only refills that exceed `spent` reduce it, so it displaces nothing.
    pub deficit: f64,
    /// Spent in place of the next refills, which repay it before they reduce `spent`.
    pub borrowed: f64,
    decay: Decay,
    /// The edges that have spent something in this epoch, and those that hold something.
    spender_count: usize,
    holder_count: usize,
}

/// A refill reduces every party's spending by the same factor. This accumulates those factors, so
/// that a refill visits no party.
#[derive(Clone, Copy, Default)]
struct Decay {
    /// Counts the refills that returned everything.
    epoch: u64,
    logarithm: f64,
}

/// One edge's or one client's part of a [`Budget`].
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    held: f64,
    /// As of `decay`.
    spent: f64,
    decay: Decay,
}

/// A change of a [`Usage`].
#[derive(Clone, Copy)]
pub(super) enum Charge {
    /// A negative amount releases.
    Hold(f64),
    Spend(f64),
}

impl Budget {
    pub fn new(capacity: f64, refill_rate: f64) -> Self {
        Self {
            capacity,
            refill_rate,
            refilled_at: None,
            held: 0.0,
            spent: 0.0,
            deficit: 0.0,
            borrowed: 0.0,
            decay: Decay::default(),
            spender_count: 0,
            holder_count: 0,
        }
    }

    /// Applies the refill that has accrued until `now`.
    pub fn advance_to(&mut self, now: Instant) -> &mut Self {
        let elapsed = now.saturating_duration_since(*self.refilled_at.get_or_insert(now));
        if elapsed >= REFILL_INTERVAL {
            self.refilled_at = Some(now);
            // Spending above the capacity is dropped, so that recovery starts when an overload ends.
            let overflow = self.spent - self.capacity;
            let amount = self.repay_borrowed(self.refill_rate * elapsed.as_secs_f64());
            self.reduce_spending(overflow.max(amount));
        }
        self
    }

    pub fn refill(&mut self, amount: f64) {
        let amount = self.repay_borrowed(amount);
        self.reduce_spending(amount);
    }

    /// Returns what remains of `amount`.
    fn repay_borrowed(&mut self, amount: f64) -> f64 {
        let repaid = amount.min(self.borrowed);
        self.borrowed -= repaid;
        amount - repaid
    }

    /// Reduces the spending by `amount`, and each party's in proportion.
    fn reduce_spending(&mut self, amount: f64) {
        if amount >= self.spent {
            self.deficit = (self.deficit - (amount - self.spent)).max(0.0);
            (self.spent, self.spender_count) = (0.0, 0);
            self.decay = Decay {
                epoch: self.decay.epoch + 1,
                logarithm: 0.0,
            };
        } else {
            self.decay.logarithm += (-amount / self.spent).ln_1p();
            self.spent -= amount;
        }
    }

    pub fn get_usage(&self, usage: &Usage) -> f64 {
        usage.held + self.get_spending(usage)
    }

    fn get_spending(&self, usage: &Usage) -> f64 {
        if usage.decay.epoch != self.decay.epoch || usage.spent == 0.0 {
            return 0.0;
        }
        usage.spent * (self.decay.logarithm - usage.decay.logarithm).exp()
    }

    /// Returns the largest amount that keeps `usage` within `share_factor` times the unused capacity.
    pub fn get_available(&self, usage: f64, share_factor: f64) -> f64 {
        let unused = self.capacity - self.held - self.spent;
        (share_factor * unused - usage) / (share_factor + 1.0)
    }

    /// Changes the total and an edge's part of it, whether or not the charge fits.
    pub fn charge_edge(&mut self, edge: &mut Usage, charge: Charge) {
        let (was_holder, was_spender) = (edge.held > 0.0, self.get_spending(edge) > 0.0);
        self.charge_client(edge, charge);
        match charge {
            Charge::Hold(amount) => {
                self.held += amount;
                self.holder_count += usize::from(edge.held > 0.0);
                self.holder_count -= usize::from(was_holder);
            }
            Charge::Spend(amount) => {
                self.spent += amount;
                self.spender_count += usize::from(!was_spender && amount > 0.0);
            }
        }
    }

    /// Changes a client's part of its edge's usage.
    pub fn charge_client(&self, client: &mut Usage, charge: Charge) {
        match charge {
            Charge::Hold(amount) => client.held += amount,
            Charge::Spend(amount) => {
                (client.spent, client.decay) = (self.get_spending(client) + amount, self.decay)
            }
        }
    }

    /// Whether `fraction` of the capacity is nearly used up and this edge is among the causes. An
    /// edge that uses clearly less than the mean never is.
    pub fn is_over_share(&self, edge: &Usage, fraction: f64) -> bool {
        let (usage, total) = (self.get_usage(edge), self.held + self.spent);
        let mean_usage = total / self.holder_count.max(self.spender_count) as f64;
        usage > SHARE_FACTOR * (self.capacity * fraction - total)
            && usage >= LIGHT_USAGE_FRACTION * mean_usage
    }

    pub fn get_held(&self) -> f64 {
        self.held
    }

    pub fn get_spent(&self) -> f64 {
        self.spent
    }

    pub fn get_used_fraction(&self) -> f64 {
        (self.held + self.spent) / self.capacity
    }

    pub fn is_exhausted(&self, fraction: f64) -> bool {
        self.held + self.spent > self.capacity * fraction
    }

    /// Whether forgetting `usage` would change no decision noticeably.
    pub fn is_negligible(&self, usage: &Usage) -> bool {
        usage.held == 0.0 && self.get_spending(usage) <= self.capacity * 1e-4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(budget: &mut Budget, edge: &mut Usage, unit: Charge) -> usize {
        let try_take = || {
            let fits = budget.get_available(budget.get_usage(edge), SHARE_FACTOR) >= 1.0;
            fits.then(|| budget.charge_edge(edge, unit))
        };
        std::iter::from_fn(try_take).count()
    }

    #[test]
    fn flooding_edge_leaves_capacity_for_another() {
        let (mut budget, mut edges) = (Budget::new(900.0, 0.0), [Usage::default(); 2]);
        assert_eq!(take_all(&mut budget, &mut edges[0], Charge::Hold(1.0)), 800);
        assert_eq!(take_all(&mut budget, &mut edges[1], Charge::Hold(1.0)), 88);
        budget.charge_edge(&mut edges[0], Charge::Hold(-50.0));
        assert_eq!(take_all(&mut budget, &mut edges[0], Charge::Hold(1.0)), 0);
        assert!(take_all(&mut budget, &mut edges[1], Charge::Hold(1.0)) > 40);
    }

    #[test]
    fn rate_budget_serves_a_light_edge_in_full_during_a_flood() {
        let start = Instant::now();
        let (mut budget, [mut heavy, mut light]) =
            (Budget::new(1000.0, 1000.0), [Usage::default(); 2]);
        let mut flood_count = 0;
        for millisecond in 0..10_000 {
            budget.advance_to(start + Duration::from_millis(millisecond));
            flood_count += take_all(&mut budget, &mut heavy, Charge::Spend(1.0));
            if millisecond % 4 == 0 {
                let available = budget.get_available(budget.get_usage(&light), SHARE_FACTOR);
                assert!(available >= 1.0, "refused at {millisecond} ms");
                budget.charge_edge(&mut light, Charge::Spend(1.0));
            }
        }
        assert!((8000..8500).contains(&flood_count), "{flood_count}");
        let usage_sum = budget.get_usage(&heavy) + budget.get_usage(&light);
        assert!((usage_sum - budget.spent).abs() < 1e-6, "{usage_sum}");
    }

    #[test]
    fn only_the_heavy_edge_is_over_its_share() {
        let (mut budget, mut edges) = (Budget::new(100.0, 0.0), [Usage::default(); 3]);
        budget.charge_edge(&mut edges[0], Charge::Spend(500.0));
        budget.charge_edge(&mut edges[1], Charge::Spend(10.0));
        assert_eq!(
            edges.map(|edge| budget.is_over_share(&edge, 1.0)),
            [true, false, false]
        );
    }
}
