//! Shortens the idle timeout as connections or their memory run out, so that the longest-idle
//! connections make room for new ones (journal/admission.md).

use std::time::Duration;

use super::{Admission, ClientShare, Resource};

/// The used fractions of a budget between which the idle timeout falls to its minimum. Below the first,
/// edges still spread connections over the origins. The second is below one prefix's limit of 8/9.
const START_FRACTION: f64 = 0.8;
const END_FRACTION: f64 = 0.875;

/// A client that sends requests in turn keeps its connection.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// The most used of the budgets that a connection holds, while that is above [`START_FRACTION`].
#[derive(Clone, Copy)]
pub(crate) struct Scarcity {
    resource: Resource,
    used_fraction: f64,
}

impl Admission {
    pub(crate) fn get_scarcity(&self) -> Option<Scarcity> {
        (self.find_most_used_budget()).filter(|scarcity| scarcity.used_fraction > START_FRACTION)
    }

    /// Of the budgets that a connection holds, the greatest.
    pub(crate) fn get_used_fraction(&self) -> f64 {
        (self.find_most_used_budget()).map_or(0.0, |budget| budget.used_fraction)
    }

    fn find_most_used_budget(&self) -> Option<Scarcity> {
        let budgets = self.origin.budgets.lock();
        [Resource::Connections, Resource::Memory]
            .map(|resource| Scarcity {
                resource,
                used_fraction: budgets[resource].get_used_fraction(),
            })
            .into_iter()
            .max_by(|left, right| left.used_fraction.total_cmp(&right.used_fraction))
    }
}

impl Scarcity {
    /// Whether the budget stays nearly used up, although the idle timeout has fallen to its minimum.
    pub fn is_critical(&self) -> bool {
        self.used_fraction >= END_FRACTION
    }

    /// Whether a connection of `client` must close after `idle_duration`, before `idle_timeout`.
    /// A prefix or an edge that holds clearly less than the mean keeps the whole timeout.
    pub fn has_timed_out(
        &self,
        client: &ClientShare,
        idle_duration: Duration,
        idle_timeout: Duration,
    ) -> bool {
        let timeout_fraction =
            (END_FRACTION - self.used_fraction) / (END_FRACTION - START_FRACTION);
        idle_duration >= MIN_IDLE_TIMEOUT
            && idle_duration.div_duration_f64(idle_timeout) >= timeout_fraction
            && client.update_ledger(|ledger| ledger.is_over_share(self.resource, START_FRACTION))
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, time::Instant};

    use super::*;
    use crate::admission::{AdmissionConfig, ConnectionPermit};

    fn create_admission(max_connections: u32, connection_memory: &str) -> Admission {
        Admission::new(&AdmissionConfig {
            max_connections,
            connection_memory: connection_memory.parse().unwrap(),
            uplink_megabits_per_second: 0,
            ..AdmissionConfig::default()
        })
    }

    fn open_connections(
        admission: &Admission,
        edge_name: &str,
        prefix_indexes: impl IntoIterator<Item = u32>,
    ) -> Vec<ConnectionPermit> {
        let edge = admission.get_edge_share(edge_name);
        Vec::from_iter(prefix_indexes.into_iter().map(|index| {
            let client = edge.get_client_share(Ipv4Addr::from_bits(index << 8).into());
            client.admit_connection(Instant::now()).unwrap()
        }))
    }

    /// In seconds, with an `idle_timeout` of 75.
    fn get_timeout(admission: &Admission, permit: &ConnectionPermit) -> u64 {
        let has_timed_out = |seconds: &u64| {
            let [duration, timeout] = [*seconds, 75].map(Duration::from_secs);
            (admission.get_scarcity()).is_some_and(|scarcity| {
                scarcity.has_timed_out(permit.get_client(), duration, timeout)
            })
        };
        (0..75).find(has_timed_out).unwrap_or(75)
    }

    #[test]
    fn timeout_falls_as_connections_or_memory_run_out() {
        for admission in [
            create_admission(2000, "1 GiB"),
            create_admission(100_000, "64000 KiB"),
        ] {
            let mut permits = Vec::new();
            let timeouts = [1600, 75, 80].map(|count| {
                permits.extend(open_connections(&admission, "a", vec![1; count]));
                get_timeout(&admission, &permits[0])
            });
            assert_eq!(timeouts, [75, 38, 1]);
        }
    }

    #[test]
    fn flooding_prefix_or_edge_shortens_only_its_own_timeout() {
        for flood_prefix_indexes in [vec![1; 800], Vec::from_iter(1000..1800)] {
            let admission = create_admission(1000, "1 GiB");
            // Prefixes that have left do not lower the mean.
            drop(open_connections(&admission, "a", 2000..2500));
            let same_edge = open_connections(&admission, "a", vec![2; 10]);
            let other_edge = open_connections(&admission, "b", vec![3; 65]);
            let has_one_prefix = flood_prefix_indexes[0] == flood_prefix_indexes[1];
            let flood = open_connections(&admission, "a", flood_prefix_indexes);
            let timeouts = [&flood, &same_edge, &other_edge]
                .map(|permits| get_timeout(&admission, &permits[0]));
            assert_eq!(timeouts, [1, if has_one_prefix { 75 } else { 1 }, 75]);
        }
    }
}
