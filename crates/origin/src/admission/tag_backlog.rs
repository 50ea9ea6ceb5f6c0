//! Bounds the responses that wait for one worker's tagging, and with them its delay.

use super::{
    Shedding,
    budget::{Budget, EdgeIndex},
};

/// Each response needs at most about 1 ms. One edge alone reaches
/// the three levels of [`Shedding`] at 1,024, 1,536 and 3,072 responses.
const MAX_RESPONSE_COUNT: f64 = 3456.0;

/// A sample of the waiting responses of each edge.
pub(crate) struct TagBacklog(Budget);

impl TagBacklog {
    /// An edge may occur several times in `response_counts`.
    pub fn new(response_counts: impl IntoIterator<Item = (EdgeIndex, usize)>) -> Self {
        let mut budget = Budget::new(MAX_RESPONSE_COUNT, 0.0);
        for (edge, count) in response_counts.into_iter().filter(|(_, count)| *count > 0) {
            budget.add_usage(edge, count as f64);
        }
        Self(budget)
    }

    pub fn get_shedding(&self, edge: EdgeIndex) -> Shedding {
        [
            (1.0, Shedding::AllRequests),
            (1.0 / 2.0, Shedding::LaterRequests),
            (1.0 / 3.0, Shedding::Connections),
        ]
        .into_iter()
        .find(|(fraction, _)| self.0.is_fraction_overdrawn_by(edge, *fraction))
        .map_or(Shedding::None, |(_, shedding)| shedding)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_edge_loses_connections_and_then_requests_while_a_light_edge_loses_nothing() {
        for (count_per_link, expected) in [
            (450, Shedding::None),
            (550, Shedding::Connections),
            (800, Shedding::LaterRequests),
            (1550, Shedding::AllRequests),
        ] {
            let backlog = TagBacklog::new([(0, count_per_link), (0, count_per_link), (1, 50)]);
            let sheddings = [0, 1, 2].map(|edge| backlog.get_shedding(edge));
            assert_eq!(sheddings, [expected, Shedding::None, Shedding::None]);
        }
    }
}
