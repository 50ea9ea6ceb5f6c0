//! What each limited client has used of its quota and its rate. Sans-I/O.
//!
//! An edge can state any address, so usage is kept for each edge separately: what one edge claims
//! never counts against a client at another.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

/// About 30 MB.
const MAX_CLIENT_COUNT: usize = 250_000;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Account {
    pub edge: Arc<str>,
    pub client: ClientKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct ClientKey {
    pub rule: Arc<str>,
    pub address: IpAddr,
}

/// A change of an account, or its whole balance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Charge {
    /// Negative for a refund.
    pub bytes: i64,
    /// The time that the rule's rate takes for the bytes that were sent.
    pub rate_time: Duration,
}

/// The charges of one UTC day.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Charges {
    pub day: u64,
    pub entries: Vec<(Account, Charge)>,
}

#[derive(Clone, Copy)]
struct Usage {
    bytes: i64,
    /// When the rate will have paid for the bytes that were sent.
    paid_at: Instant,
}

impl Usage {
    fn to_balance(self, now: Instant) -> Charge {
        Charge {
            bytes: self.bytes,
            rate_time: self.paid_at.saturating_duration_since(now),
        }
    }
}

/// Edges choose the keys, so the hash function must be keyed.
#[derive(Default)]
pub(super) struct UsageTable {
    day: u64,
    edges: HashMap<Arc<str>, HashMap<ClientKey, Usage>>,
    client_count: usize,
    /// This origin's charges that the others have not been sent.
    unshared_charges: HashMap<Account, Charge>,
}

impl UsageTable {
    /// Another day resets every account.
    pub fn set_day(&mut self, day: u64) {
        if day != self.day {
            *self = Self {
                day,
                ..Self::default()
            };
        }
    }

    pub fn get_balance(&self, account: &Account, now: Instant) -> Charge {
        let usage =
            (self.edges.get(&account.edge)).and_then(|clients| clients.get(&account.client));
        usage.map_or_else(Charge::default, |usage| usage.to_balance(now))
    }

    /// Applies a charge of this origin, and returns the new balance.
    pub fn add_own_charge(&mut self, account: &Account, charge: Charge, now: Instant) -> Charge {
        let unshared = self.unshared_charges.entry(account.clone()).or_default();
        unshared.bytes = unshared.bytes.saturating_add(charge.bytes);
        unshared.rate_time += charge.rate_time;
        self.add_charge(account, charge, now)
    }

    pub fn take_unshared_charges(&mut self) -> Charges {
        Charges {
            day: self.day,
            entries: std::mem::take(&mut self.unshared_charges)
                .into_iter()
                .collect(),
        }
    }

    pub fn add_peer_charges(&mut self, day: u64, entries: &[(Account, Charge)], now: Instant) {
        if day == self.day {
            for (account, charge) in entries {
                self.add_charge(account, *charge, now);
            }
        }
    }

    pub fn list_balances(&self, now: Instant) -> Charges {
        let entries = self.edges.iter().flat_map(|(edge, clients)| {
            clients.iter().map(move |(client, usage)| {
                let (edge, client) = (edge.clone(), client.clone());
                (Account { edge, client }, usage.to_balance(now))
            })
        });
        Charges {
            day: self.day,
            entries: entries.collect(),
        }
    }

    /// Raises each account to another origin's balance, which includes the charges that both know.
    pub fn merge_balances(&mut self, day: u64, entries: &[(Account, Charge)], now: Instant) {
        if day == self.day {
            for (account, balance) in entries {
                let usage = self.get_usage_mut(account, now);
                usage.bytes = usage.bytes.max(balance.bytes);
            }
        }
    }

    fn add_charge(&mut self, account: &Account, charge: Charge, now: Instant) -> Charge {
        let usage = self.get_usage_mut(account, now);
        usage.bytes = usage.bytes.saturating_add(charge.bytes).max(0);
        usage.paid_at = usage.paid_at.max(now) + charge.rate_time;
        usage.to_balance(now)
    }

    fn get_usage_mut(&mut self, account: &Account, now: Instant) -> &mut Usage {
        if self.client_count >= MAX_CLIENT_COUNT {
            self.evict_clients();
        }
        let clients = self.edges.entry(account.edge.clone()).or_default();
        clients.entry(account.client.clone()).or_insert_with(|| {
            self.client_count += 1;
            Usage {
                bytes: 0,
                paid_at: now,
            }
        })
    }

    /// Removes the half with the fewest bytes of the edge with the most clients, so an edge that invents
    /// addresses displaces only its own.
    fn evict_clients(&mut self) {
        let Some(clients) = self.edges.values_mut().max_by_key(|clients| clients.len()) else {
            return;
        };
        let mut bytes = Vec::from_iter(clients.values().map(|usage| usage.bytes));
        let (_, &mut median, _) = bytes.select_nth_unstable(clients.len() / 2);
        clients.retain(|_, usage| usage.bytes > median);
        clients.shrink_to_fit();
        self.client_count -= bytes.len() - clients.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_account(edge: &str, address: u32) -> Account {
        Account {
            edge: edge.into(),
            client: ClientKey {
                rule: "rule".into(),
                address: address.to_be_bytes().into(),
            },
        }
    }

    fn create_charge(bytes: i64, seconds: u64) -> Charge {
        let rate_time = Duration::from_secs(seconds);
        Charge { bytes, rate_time }
    }

    #[test]
    fn lying_edge_neither_spends_nor_displaces_the_usage_at_another_edge() {
        let (mut table, now) = (UsageTable::default(), Instant::now());
        let honest_account = create_account("honest", 7);
        table.add_charge(&honest_account, create_charge(1, 1), now);
        for address in 0..2 * MAX_CLIENT_COUNT as u32 {
            let charge = create_charge(i64::MAX - i64::from(address), 1000);
            table.add_charge(&create_account("lying", address), charge, now);
        }
        assert_eq!(table.get_balance(&honest_account, now), create_charge(1, 1));
        assert_eq!(table.list_balances(now).entries.len(), table.client_count);
        assert!(table.client_count <= MAX_CLIENT_COUNT);
    }

    #[test]
    fn origins_converge_on_charges_and_refunds_until_the_day_ends() {
        let (account, now) = (create_account("edge", 7), Instant::now());
        let [mut first, mut second, mut restarted] = [(); 3].map(|()| UsageTable::default());
        first.add_own_charge(&account, create_charge(100, 2), now);
        first.add_own_charge(&account, create_charge(-30, 0), now);
        second.add_own_charge(&account, create_charge(5, 1), now);
        let charges = first.take_unshared_charges();
        second.add_peer_charges(charges.day, &charges.entries, now);
        assert!(first.take_unshared_charges().entries.is_empty());
        let later = now + Duration::from_secs(1);
        assert_eq!(second.get_balance(&account, later), create_charge(75, 2));

        restarted.add_peer_charges(charges.day, &charges.entries, now);
        let balances = second.list_balances(now);
        restarted.merge_balances(balances.day, &balances.entries, now);
        assert_eq!(restarted.get_balance(&account, now).bytes, 75);

        second.set_day(1);
        second.add_peer_charges(charges.day, &charges.entries, now);
        assert_eq!(second.get_balance(&account, now), Charge::default());
    }
}
