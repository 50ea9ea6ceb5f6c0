//! Sans-I/O allocation of the proxy's `max_connections` among its clients' addresses.

use std::{
    cmp::Reverse,
    collections::{HashMap, VecDeque},
    net::IpAddr,
    sync::Arc,
};

use super::{
    ProxyOptions,
    activity::{Activity, ActivityMonitor},
};

/// A paused reader keeps its connection without a timeout. So in a shared proxy, one address must leave
/// `max_connections` divided by this to the others.
const RESERVE_DIVISOR: usize = 4;

pub(super) struct ConnectionLimits<Socket> {
    addresses: HashMap<IpAddr, AddressConnections<Socket>>,
    accepted_count: u64,
    open_count: usize,
    waiting_count: usize,
    max_open_count: usize,
    max_waiting_count: usize,
    max_open_per_address: usize,
    /// Keeps one address from using all of `max_waiting_count`.
    max_accepted_per_address: usize,
}

struct AddressConnections<Socket> {
    /// By sequence number.
    open: HashMap<u64, Arc<ActivityMonitor>>,
    waiting: VecDeque<(u64, Socket)>,
}

#[derive(Clone, Copy)]
pub(super) struct ConnectionId {
    pub address: IpAddr,
    sequence_number: u64,
}

impl<Socket> ConnectionLimits<Socket> {
    pub fn new(options: &ProxyOptions) -> Self {
        let max_count = usize::from(options.max_connections);
        let (reserved_count, max_accepted_per_address, max_waiting_count) =
            match options.allowed_networks {
                Some(_) => (max_count / RESERVE_DIVISOR, 2 * max_count, 4 * max_count),
                None => (0, usize::MAX, max_count),
            };
        Self {
            addresses: HashMap::new(),
            accepted_count: 0,
            open_count: 0,
            waiting_count: 0,
            max_open_count: max_count,
            max_waiting_count,
            max_open_per_address: max_count - reserved_count,
            max_accepted_per_address,
        }
    }

    /// Otherwise further connections stay in the listener's backlog.
    pub fn can_accept(&self) -> bool {
        self.waiting_count < self.max_waiting_count
    }

    pub fn has_waiting_connections(&self) -> bool {
        self.waiting_count > 0
    }

    /// Returns `false` if `address` has too many connections.
    pub fn add_connection(&mut self, address: IpAddr, socket: Socket) -> bool {
        let connections = (self.addresses.entry(address)).or_insert_with(|| AddressConnections {
            open: HashMap::new(),
            waiting: VecDeque::new(),
        });
        if connections.open.len() + connections.waiting.len() >= self.max_accepted_per_address {
            return false;
        }
        connections.waiting.push_back((self.accepted_count, socket));
        self.accepted_count += 1;
        self.waiting_count += 1;
        true
    }

    /// Returns the address that is served next: that with the fewest open connections, and then the
    /// longest wait.
    fn find_next_address(&self) -> Option<IpAddr> {
        let ranks = self.addresses.iter().filter_map(|(address, connections)| {
            Some((
                connections.open.len(),
                connections.waiting.front()?.0,
                *address,
            ))
        });
        let (open_count, _, address) = ranks.min()?;
        (open_count < self.max_open_per_address).then_some(address)
    }

    /// Returns a waiting connection that may now be served, until [`Self::remove_connection`].
    pub fn admit_connection(&mut self) -> Option<(ConnectionId, Socket, Arc<ActivityMonitor>)> {
        if self.waiting_count == 0 || self.open_count == self.max_open_count {
            return None;
        }
        let address = self.find_next_address()?;
        let connections = self.addresses.get_mut(&address)?;
        let (sequence_number, socket) = connections.waiting.pop_front()?;
        let monitor = connections.open.entry(sequence_number).or_default();
        self.waiting_count -= 1;
        self.open_count += 1;
        let id = ConnectionId {
            address,
            sequence_number,
        };
        Some((id, socket, monitor.clone()))
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        let connections = (self.addresses.get_mut(&id.address)).expect("the connection is open");
        connections.open.remove(&id.sequence_number);
        self.open_count -= 1;
        if connections.open.is_empty() && connections.waiting.is_empty() {
            self.addresses.remove(&id.address);
        }
    }

    /// Returns the open connections that are to make room for the waiting ones.
    pub fn select_evictions(&self) -> Vec<&ActivityMonitor> {
        let evictions = self.select_idle_connections();
        match evictions.is_empty() {
            true => Vec::from_iter(self.select_paused_connection()),
            false => evictions,
        }
    }

    /// Selects one for each waiting connection, longest idle first. An address that is at its limit gains
    /// only from its own.
    fn select_idle_connections(&self) -> Vec<&ActivityMonitor> {
        let (mut evictions, mut candidates, mut missing_count) = (Vec::new(), Vec::new(), 0);
        for connections in self.addresses.values() {
            let mut idle = Vec::from_iter(connections.open.values().filter_map(|monitor| {
                let Activity::Idle(duration) = *monitor.activity.lock() else {
                    return None;
                };
                Some((Reverse(duration), &**monitor))
            }));
            let room = self.max_open_per_address - connections.open.len();
            missing_count += connections.waiting.len().min(room);
            let own_count = connections.waiting.len().saturating_sub(room);
            idle.sort_unstable_by_key(|(duration, _)| *duration);
            evictions.extend(idle.drain(..own_count.min(idle.len())));
            candidates.extend(idle);
        }
        candidates.sort_unstable_by_key(|(duration, _)| *duration);
        evictions.extend(candidates.into_iter().take(missing_count));
        evictions.into_iter().map(|(_, monitor)| monitor).collect()
    }

    /// Selects the longest paused download of an address above an equal share, if one below it waits.
    fn select_paused_connection(&self) -> Option<&ActivityMonitor> {
        let open_count = self.addresses[&self.find_next_address()?].open.len();
        let share = (self.max_open_count / self.addresses.len()).max(1);
        (self.addresses.values())
            .filter(|connections| open_count < share && connections.open.len() > share)
            .flat_map(|connections| connections.open.values())
            .filter_map(|monitor| match *monitor.activity.lock() {
                Activity::Paused(duration) => Some((duration, &**monitor)),
                _ => None,
            })
            .max_by_key(|(duration, _)| *duration)
            .map(|(_, monitor)| monitor)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    type Admitted = (ConnectionId, usize, Arc<ActivityMonitor>);

    /// `hosts` has the last byte of each connection's address. A socket is its index in `hosts`.
    fn create_limits(
        max_connections: u16,
        hosts: &[u8],
    ) -> (ConnectionLimits<usize>, Vec<Admitted>) {
        let mut limits = ConnectionLimits::new(&ProxyOptions {
            max_connections,
            ..ProxyOptions::new(Vec::new())
        });
        let mut admitted = Vec::new();
        for (index, host) in hosts.iter().enumerate() {
            assert!(limits.add_connection([127, 0, 0, *host].into(), index));
            admitted.extend(limits.admit_connection());
        }
        (limits, admitted)
    }

    fn select_activities(hosts: &[u8], activities: [Activity; 4]) -> Vec<Activity> {
        let (limits, admitted) = create_limits(4, hosts);
        for ((_, _, monitor), activity) in admitted.iter().zip(activities) {
            *monitor.activity.lock() = activity;
        }
        let evictions = limits.select_evictions();
        Vec::from_iter(evictions.iter().map(|monitor| *monitor.activity.lock()))
    }

    #[test]
    fn address_with_the_fewest_connections_is_served_first_and_in_order() {
        let (mut limits, admitted) = create_limits(3, &[1, 1, 1, 1, 1, 2]);
        assert_eq!(admitted.len(), 3);
        for ((id, ..), expected_index) in admitted.into_iter().zip([5, 3, 4]) {
            limits.remove_connection(id);
            assert_eq!(limits.admit_connection().unwrap().1, expected_index);
        }
    }

    #[test]
    fn each_waiting_connection_evicts_the_longest_idle_one() {
        let [short, medium, long] =
            [1, 2, 3].map(|count| Activity::Idle(Duration::from_secs(count)));
        let activities = [medium, Activity::Busy, long, short];
        assert_eq!(select_activities(&[1; 4], activities), []);
        assert_eq!(select_activities(&[1; 6], activities), [long, medium]);
        assert_eq!(select_activities(&[1, 1, 2, 2, 3], activities), [long]);
    }

    #[test]
    fn paused_download_is_evicted_only_for_an_address_below_its_share() {
        let paused = [10, 11, 12, 13].map(|count| Activity::Paused(Duration::from_secs(count)));
        assert_eq!(select_activities(&[1, 1, 1, 2, 3], paused), [paused[2]]);
        for hosts in [[1; 5], [1, 1, 1, 2, 1], [1, 1, 2, 2, 1], [1, 2, 3, 4, 5]] {
            assert_eq!(select_activities(&hosts, paused), []);
        }
    }
}
