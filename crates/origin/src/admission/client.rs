//! The clients of one network behind one edge, and what they hold of the budgets.

use std::{collections::HashMap, time::Instant};

use super::{
    Budgets, ClientPrefix, EdgeAccount, EdgeIndex, EdgeShare, RESOURCE_COUNT, Refusal, Resource,
    Usages,
    budget::{Charge, LIGHT_USAGE_FRACTION, SHARE_FACTOR, Usage},
};

/// Memory charged for a connection apart from its buffered input and unread responses.
const CONNECTION_MEMORY: f64 = 32.0 * 1024.0;

/// Reserved in addition until the handshake has ended. It covers an ordinary one on either TLS library,
/// so that a full origin refuses a connection while its edge can still try another.
const HANDSHAKE_MEMORY: u64 = 32 << 10;
const HANDSHAKE_MEMORY_COST: (Resource, Charge, Refusal) = (
    Resource::Memory,
    Charge::Hold(CONNECTION_MEMORY + HANDSHAKE_MEMORY as f64),
    Refusal::Memory,
);

/// What a connection holds, and then what its handshake spends.
const CONNECTION_COSTS: [(Resource, Charge, Refusal); 3] = [
    (
        Resource::Connections,
        Charge::Hold(1.0),
        Refusal::Connections,
    ),
    (
        Resource::Memory,
        Charge::Hold(CONNECTION_MEMORY),
        Refusal::Memory,
    ),
    (
        Resource::Handshakes,
        Charge::Spend(1.0),
        Refusal::Handshakes,
    ),
];

type Costs = &'static [(Resource, Charge, Refusal)];
const HELD_COSTS: Costs = &[CONNECTION_COSTS[0], CONNECTION_COSTS[1]];
const MOVED_CONNECTION_COSTS: Costs = &[(
    Resource::MovedConnections,
    Charge::Hold(1.0),
    Refusal::Connections,
)];

/// An edge may use more than one of its clients may, so that a flooding client leaves some of the
/// edge's share to the others.
pub(super) const EDGE_SHARE_FACTOR: f64 = 2.0 * SHARE_FACTOR;

/// A prefix must leave some of its edge's share to lighter ones: the edge's usage counts again, up to this
/// multiple of the prefix's part of it. Flooding prefixes then leave 1/11 of what each uses.
const PREFIX_HEADROOM_FACTOR: f64 = 1.5;

/// An edge can state any address. So a prefix's largest usage through one edge counts at each other edge
/// only up to this multiple of its usage there, and no edge can exclude a prefix at the others.
const MAX_CLAIM_FACTOR: f64 = 64.0;

const TAG_REFUSAL_COST: (Resource, Charge, Refusal) =
    (Resource::TagRefusals, Charge::Spend(1.0), Refusal::TagWork);
/// A prefix with fewer recent refusals keeps its handshakes, whatever remains of the budget.
const FREE_TAG_REFUSAL_COUNT: f64 = 2.0;
const MAX_ADDED_RETRY_SECONDS: f64 = 175.0;

/// A table of clients is pruned when it has doubled, and has at least this many entries.
const MIN_PRUNED_CLIENT_COUNT: usize = 64;

/// The edge chooses the keys, so the hash function must be keyed.
#[derive(Default)]
pub(super) struct ClientTable<Detail = ()> {
    usages: HashMap<ClientPrefix, (Usages, Detail)>,
    pruned_count: usize,
}

/// For each resource, the edge through which a prefix used the most as of their last charges, and that usage.
type LargestUsages = [(EdgeIndex, Usage); RESOURCE_COUNT];
/// Each prefix's usage through all edges.
pub(super) type PrefixTable = ClientTable<LargestUsages>;

impl<Detail: Default> ClientTable<Detail> {
    fn get_usages(&mut self, prefix: ClientPrefix, budgets: &Budgets) -> &mut (Usages, Detail) {
        if self.usages.len() >= MIN_PRUNED_CLIENT_COUNT.max(2 * self.pruned_count) {
            self.usages.retain(|_, (usages, _)| {
                let mut pairs = budgets.resources.iter().zip(usages);
                !pairs.all(|(budget, usage)| budget.is_negligible(usage))
            });
            self.pruned_count = self.usages.len();
        }
        self.usages.entry(prefix).or_default()
    }
}

/// The budgets, and the usage of one client and of its edge, while they are locked.
pub(super) struct Ledger<'a> {
    pub budgets: &'a mut Budgets,
    edge: &'a mut Usages,
    client: &'a mut Usages,
    /// The usage of the client's prefix through all edges.
    prefix: &'a mut Usages,
    largest: &'a mut LargestUsages,
    edge_index: EdgeIndex,
    connected_prefix_count: &'a mut usize,
}

impl Ledger<'_> {
    /// Returns the most that the client can take within its own share and its edge's.
    pub fn get_available(&self, resource: Resource) -> f64 {
        let budget = &self.budgets[resource];
        let edge_usage = budget.get_usage(&self.edge[resource as usize]);
        let client_usage = budget.get_usage(&self.client[resource as usize]);
        let headroom = edge_usage.min(PREFIX_HEADROOM_FACTOR * client_usage);
        let for_client = budget.get_available(self.get_prefix_usage(resource), SHARE_FACTOR);
        for_client.min(budget.get_available(edge_usage + headroom, EDGE_SHARE_FACTOR))
    }

    /// Returns the usage through all edges that counts against the client's prefix at this edge.
    pub fn get_prefix_usage(&self, resource: Resource) -> f64 {
        let (budget, index) = (&self.budgets[resource], resource as usize);
        let [client_usage, prefix_usage] =
            [&self.client, &self.prefix].map(|usages| budget.get_usage(&usages[index]));
        let largest_usage = budget.get_usage(&self.largest[index].1);
        let ignored_usage = (largest_usage - client_usage * MAX_CLAIM_FACTOR).max(0.0);
        (prefix_usage - ignored_usage).max(client_usage)
    }

    /// Whether `fraction` of the budget is used up, and both the edge and this client of it are among the causes.
    pub fn is_over_share(&self, resource: Resource, fraction: f64) -> bool {
        let (budget, index) = (&self.budgets[resource], resource as usize);
        let mean_usage = budget.get_usage(&self.edge[index]) / *self.connected_prefix_count as f64;
        // In whole connections, so that a few prefixes with two do not exempt all those with one.
        let unit = match resource {
            Resource::Memory => CONNECTION_MEMORY,
            _ => 1.0,
        };
        budget.is_over_share(&self.edge[index], fraction)
            && budget.get_usage(&self.client[index]) + unit > LIGHT_USAGE_FRACTION * mean_usage
    }

    fn has_connection(&self) -> bool {
        let usage = &self.client[Resource::Connections as usize];
        self.budgets[Resource::Connections].get_usage(usage) > 0.0
    }

    fn check_costs(&self, costs: &[(Resource, Charge, Refusal)]) -> Result<(), Refusal> {
        for &(resource, Charge::Hold(amount) | Charge::Spend(amount), refusal) in costs {
            if self.get_available(resource) < amount {
                return Err(refusal);
            }
        }
        Ok(())
    }

    /// A crowd's refusals use up the budget, but exclude only the prefixes that keep returning.
    fn check_tag_refusals(&self) -> Result<(), Refusal> {
        if self.get_prefix_usage(Resource::TagRefusals) < FREE_TAG_REFUSAL_COUNT {
            return Ok(());
        }
        self.check_costs(&[TAG_REFUSAL_COST])
    }

    pub fn charge(&mut self, resource: Resource, charge: Charge) {
        let had_connection = self.has_connection();
        let budget = &mut self.budgets[resource];
        budget.charge_edge(&mut self.edge[resource as usize], charge);
        budget.charge_client(&mut self.client[resource as usize], charge);
        budget.charge_client(&mut self.prefix[resource as usize], charge);
        let (usage, largest) = (
            self.client[resource as usize],
            &mut self.largest[resource as usize],
        );
        if largest.0 == self.edge_index || budget.get_usage(&usage) > budget.get_usage(&largest.1) {
            *largest = (self.edge_index, usage);
        }
        *self.connected_prefix_count += usize::from(self.has_connection());
        *self.connected_prefix_count -= usize::from(had_connection);
    }
}

impl EdgeShare {
    /// Whether held connections or memory exclude even a prefix that uses nothing.
    pub(crate) fn is_full(&self) -> bool {
        let (mut budgets, mut account) = self.lock_budgets();
        let ledger = Ledger {
            budgets: &mut budgets,
            edge: &mut account.usages,
            client: &mut Usages::default(),
            prefix: &mut Usages::default(),
            largest: &mut LargestUsages::default(),
            edge_index: self.get_edge_index(),
            connected_prefix_count: &mut 0,
        };
        (ledger.check_costs(&[CONNECTION_COSTS[0], HANDSHAKE_MEMORY_COST])).is_err()
    }
}

/// One client prefix's access to the budgets, through one edge.
#[derive(Clone)]
pub(crate) struct ClientShare {
    pub(super) edge: EdgeShare,
    pub prefix: ClientPrefix,
}

impl ClientShare {
    /// See [`EdgeShare::drain_connections`].
    pub fn get_drain_count(&self) -> u32 {
        self.edge.get_drain_count()
    }

    pub(super) fn update_ledger<T>(&self, update: impl FnOnce(&mut Ledger) -> T) -> T {
        let (mut budgets, mut account) = self.edge.lock_budgets();
        let mut prefixes = self.edge.lock_prefixes();
        update(&mut self.open_ledger(&mut budgets, &mut account, &mut prefixes))
    }

    fn open_ledger<'a>(
        &self,
        budgets: &'a mut Budgets,
        account: &'a mut EdgeAccount,
        prefixes: &'a mut PrefixTable,
    ) -> Ledger<'a> {
        let (prefix, largest) = prefixes.get_usages(self.prefix, budgets);
        Ledger {
            client: &mut account.clients.get_usages(self.prefix, budgets).0,
            prefix,
            largest,
            edge_index: self.edge.get_edge_index(),
            edge: &mut account.usages,
            connected_prefix_count: &mut account.connected_prefix_count,
            budgets,
        }
    }

    /// Takes a handshake, a connection and its memory from the budgets.
    pub fn admit_connection(self, now: Instant) -> Result<ConnectionPermit, Refusal> {
        {
            let (mut budgets, mut account) = self.edge.lock_budgets();
            budgets[Resource::Handshakes].advance_to(now);
            budgets[Resource::TagRefusals].advance_to(now);
            let mut prefixes = self.edge.lock_prefixes();
            let ledger = self.open_ledger(&mut budgets, &mut account, &mut prefixes);
            ledger.check_costs(&CONNECTION_COSTS)?;
            ledger.check_costs(&[HANDSHAKE_MEMORY_COST])?;
            ledger.check_tag_refusals()?;
            if let Some(uplink) = &mut budgets.uplink
                && !uplink.try_admit_connection(&mut account.uplink, now)
            {
                return Err(Refusal::Uplink);
            }
            let mut ledger = self.open_ledger(&mut budgets, &mut account, &mut prefixes);
            for (resource, charge, _) in CONNECTION_COSTS {
                ledger.charge(resource, charge);
            }
        }
        Ok(ConnectionPermit(self, HELD_COSTS))
    }

    /// Like [`Self::admit_connection`], for a connection whose handshake another origin ran. Unless
    /// the move `is_optional`, it may use [`Resource::MovedConnections`].
    pub fn admit_moved_connection(self, is_optional: bool) -> Result<ConnectionPermit, Refusal> {
        let costs = self.update_ledger(|ledger| {
            let costs = match ledger.check_costs(HELD_COSTS) {
                Err(_) if !is_optional => MOVED_CONNECTION_COSTS,
                _ => HELD_COSTS,
            };
            ledger.check_costs(costs)?;
            for &(resource, charge, _) in costs {
                ledger.charge(resource, charge);
            }
            Ok(costs)
        })?;
        Ok(ConnectionPermit(self, costs))
    }

    /// Counts a refused long download, and returns the seconds to add to its `Retry-After`. They grow
    /// until such clients return no faster than the budget refills.
    pub fn charge_refusal(&self, now: Instant) -> u32 {
        self.update_ledger(|ledger| {
            let used_fraction = ledger.budgets[Resource::TagRefusals]
                .advance_to(now)
                .get_used_fraction();
            // Requests on open connections must not use up the other clients' shares.
            if ledger.check_tag_refusals().is_ok() {
                ledger.charge(Resource::TagRefusals, TAG_REFUSAL_COST.1);
            }
            (used_fraction.min(1.0) * MAX_ADDED_RETRY_SECONDS) as u32
        })
    }

    /// Takes the memory for which [`Self::admit_connection`] has found room.
    pub fn reserve_handshake_memory(&self) -> Reservation {
        let charge = Charge::Hold(HANDSHAKE_MEMORY as f64);
        self.update_ledger(|ledger| ledger.charge(Resource::Memory, charge));
        let mut reservation = self.create_reservation(Resource::Memory);
        reservation.size = HANDSHAKE_MEMORY;
        reservation
    }

    /// Returns an empty reservation of `resource`, which must be held in bytes.
    pub fn create_reservation(&self, resource: Resource) -> Reservation {
        Reservation {
            client: self.clone(),
            resource,
            size: 0,
        }
    }
}

/// Returns a connection and its memory to the budgets when dropped.
pub(crate) struct ConnectionPermit(ClientShare, Costs);

impl ConnectionPermit {
    pub fn get_client(&self) -> &ClientShare {
        &self.0
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.0.update_ledger(|ledger| {
            for &(resource, Charge::Hold(amount) | Charge::Spend(amount), _) in self.1 {
                ledger.charge(resource, Charge::Hold(-amount));
            }
        });
    }
}

/// Bytes that a client holds until this is resized or dropped.
pub(crate) struct Reservation {
    client: ClientShare,
    resource: Resource,
    size: u64,
}

impl Reservation {
    /// Sizes are rounded down to this, so that most calls take no lock. `CONNECTION_MEMORY` covers
    /// the remainder.
    const STEP: u64 = 16 << 10;

    /// Whether all clients together use more than a quarter of the budget.
    pub fn is_scarce(&self) -> bool {
        (self.client).update_ledger(|ledger| ledger.budgets[self.resource].is_exhausted(0.25))
    }

    /// Fails, and changes nothing, if growing to `size` would exceed the client's share.
    #[inline]
    pub fn try_resize(&mut self, size: u64) -> bool {
        let size = size - size % Self::STEP;
        let change = size as f64 - self.size as f64;
        size == self.size
            || self.client.update_ledger(|ledger| {
                let fits = change < 0.0 || change <= ledger.get_available(self.resource);
                if fits {
                    ledger.charge(self.resource, Charge::Hold(change));
                    self.size = size;
                }
                fits
            })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.try_resize(0);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::admission::{Admission, AdmissionConfig};

    #[test]
    fn prefix_leaves_capacity_for_its_edge_and_an_edge_for_other_edges() {
        let admission = Admission::new(&AdmissionConfig {
            max_connections: 1530,
            uplink_megabits_per_second: 0,
            ..AdmissionConfig::default()
        });
        let connect_until_refused = |edge_name, get_address: fn(u16) -> String| {
            let edge = admission.get_edge_share(edge_name);
            Vec::from_iter((0..).map_while(|index| {
                let client = edge.get_client_share(get_address(index).parse().unwrap());
                client.admit_connection(Instant::now()).ok()
            }))
        };
        let permits = [
            connect_until_refused("a", |index| format!("192.0.2.{}", index % 256)),
            connect_until_refused("a", |_| "::ffff:192.0.2.1".into()),
            connect_until_refused("a", |index| format!("2001:db8:{index:x}::1")),
            connect_until_refused("b", |_| "192.0.2.1".into()),
        ];
        // 8/9 of the budget, then the rest of the edge's 16/17, then a ninth of what remains: the
        // prefix gets no second share, but edge "a" cannot exclude it either.
        assert_eq!(permits.each_ref().map(Vec::len), [1360, 0, 80, 10]);
    }

    #[test]
    fn flooding_prefixes_leave_room_for_a_new_prefix_at_their_edge() {
        for flooding_count in [1, 2, 3, 4, 10, 50] {
            let admission = Admission::new(&AdmissionConfig {
                max_connections: 1000,
                uplink_megabits_per_second: 0,
                ..AdmissionConfig::default()
            });
            let edge = admission.get_edge_share("edge");
            let open_connection = |index: u32| {
                let client = edge.get_client_share(Ipv4Addr::from_bits(index << 8).into());
                client.admit_connection(Instant::now()).ok()
            };
            let flood = (0..2000).filter_map(|index| open_connection(index % flooding_count));
            let permits = Vec::from_iter(flood);
            assert!(permits.len() >= 888, "{flooding_count}: {}", permits.len());
            assert!(open_connection(1000).is_some(), "{flooding_count}");
        }
    }

    #[test]
    fn refused_downloads_wait_longer_and_then_lose_their_handshakes() {
        let edge = Admission::new(&AdmissionConfig::default()).get_edge_share("edge");
        let get_client = |address: &str| edge.get_client_share(address.parse().unwrap());
        let (client, now) = (get_client("192.0.2.1"), Instant::now());
        let delays = Vec::from_iter((0..20_000).map(|_| client.charge_refusal(now)));
        assert_eq!([delays[0], delays[19_999]], [0, 155]);
        assert_eq!(
            client.clone().admit_connection(now).err(),
            Some(Refusal::TagWork)
        );
        assert!(get_client("198.51.100.1").admit_connection(now).is_ok());
        assert!(
            client
                .admit_connection(now + std::time::Duration::from_secs(1))
                .is_ok()
        );
    }

    #[test]
    fn refusals_of_a_crowd_exclude_only_prefixes_that_return() {
        let edge = Admission::new(&AdmissionConfig::default()).get_edge_share("edge");
        let get_client = |index: u32| edge.get_client_share(Ipv4Addr::from_bits(index << 8).into());
        let now = Instant::now();
        let delays = (2..20_000)
            .chain([1; 3])
            .map(|index| get_client(index).charge_refusal(now));
        assert_eq!(delays.max(), Some(175));
        let refusals = [0, 1, 19_999].map(|index| get_client(index).admit_connection(now).err());
        assert_eq!(refusals, [None, Some(Refusal::TagWork), None]);
    }

    #[test]
    fn full_origin_takes_as_many_required_moves_again() {
        let admission = Admission::new(&AdmissionConfig {
            max_connections: 90,
            ..AdmissionConfig::default()
        });
        let edge = admission.get_edge_share("edge");
        let client = edge.get_client_share("192.0.2.1".parse().unwrap());
        let move_until_refused = |is_optional| {
            let admit_move = || client.clone().admit_moved_connection(is_optional).ok();
            Vec::from_iter(std::iter::from_fn(admit_move))
        };
        for _ in 0..2 {
            let permits = [true, false].map(move_until_refused);
            assert_eq!(permits.each_ref().map(Vec::len), [80, 80]);
        }
    }

    #[test]
    fn departed_clients_are_forgotten() {
        let edge = Admission::new(&AdmissionConfig::default()).get_edge_share("edge");
        let start = Instant::now();
        for index in 0..10_000 {
            let client = edge.get_client_share(Ipv4Addr::from_bits(index << 8).into());
            let now = start + std::time::Duration::from_millis(index.into());
            client.admit_connection(now).unwrap();
        }
        assert!(edge.lock_budgets().1.clients.usages.len() <= MIN_PRUNED_CLIENT_COUNT);
    }
}
