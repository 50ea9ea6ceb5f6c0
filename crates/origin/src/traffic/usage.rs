//! What each limited client has used of its quota and its rate. Sans-I/O.
//!
//! An edge can state any address, so usage is kept for each edge separately: what one edge claims
//! never counts against a client at another.
//!
//! Bytes are counted in totals for each origin process. These only grow, so a report of them may be
//! repeated, reordered or passed on by another origin.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

/// About 60 MB with three origins.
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

/// The charges of one UTC day, as release 0.5.0 exchanges them.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Charges {
    pub day: u64,
    pub entries: Vec<(Account, Charge)>,
}

/// What one origin process has charged to an account and refunded today.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ProcessTotals {
    process_id: u64,
    charged_bytes: u64,
    refunded_bytes: u64,
}

impl ProcessTotals {
    fn get_net_bytes(&self) -> u64 {
        self.charged_bytes.saturating_sub(self.refunded_bytes)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AccountReport {
    account: Account,
    totals: Vec<ProcessTotals>,
    legacy_bytes: i64,
    /// What the sender has charged to the rate since its previous report. It is not repeated if it is lost.
    rate_time: Duration,
}

/// What an origin knows of some accounts on one UTC day.
#[derive(Serialize, Deserialize)]
pub(super) struct UsageReport {
    pub process_id: u64,
    pub day: u64,
    pub entries: Vec<AccountReport>,
}

struct Usage {
    totals: Vec<ProcessTotals>,
    /// The sum of the charges of origins of release 0.5.0, which keep no totals.
    legacy_bytes: i64,
    /// When the rate will have paid for the bytes that were sent.
    paid_at: Instant,
}

impl Usage {
    fn sum_totals(&self) -> i64 {
        let sum = self.totals.iter().fold(0u64, |sum, totals| {
            sum.saturating_add(totals.get_net_bytes())
        });
        sum.try_into().unwrap_or(i64::MAX)
    }

    fn sum_bytes(&self) -> i64 {
        self.sum_totals().saturating_add(self.legacy_bytes)
    }

    fn get_totals_mut(&mut self, process_id: u64) -> &mut ProcessTotals {
        let index = (self.totals.iter()).position(|totals| totals.process_id == process_id);
        let index = index.unwrap_or_else(|| {
            self.totals.reserve_exact(1);
            self.totals.push(ProcessTotals {
                process_id,
                ..ProcessTotals::default()
            });
            self.totals.len() - 1
        });
        &mut self.totals[index]
    }

    /// A balance of release 0.5.0 also has the charges of processes whose totals were unknown when it was
    /// copied, such as this one's predecessor. Removes them from `legacy_bytes`, down to the sender's value.
    fn deduct_new_totals(&mut self, report: &AccountReport) {
        for reported in &report.totals {
            if (self.totals.iter()).all(|totals| totals.process_id != reported.process_id) {
                let bytes = (self.legacy_bytes).saturating_sub_unsigned(reported.get_net_bytes());
                self.legacy_bytes = self.legacy_bytes.min(bytes.max(report.legacy_bytes));
            }
        }
    }

    fn add_rate_time(&mut self, rate_time: Duration, now: Instant) {
        self.paid_at = self.paid_at.max(now) + rate_time;
    }

    fn to_balance(&self, now: Instant) -> Charge {
        Charge {
            bytes: self.sum_bytes(),
            rate_time: self.paid_at.saturating_duration_since(now),
        }
    }

    fn to_report(&self, account: Account, rate_time: Duration) -> AccountReport {
        AccountReport {
            account,
            totals: self.totals.clone(),
            legacy_bytes: self.legacy_bytes,
            rate_time,
        }
    }
}

/// Edges choose the keys, so the hash function must be keyed.
pub(super) struct UsageTable {
    process_id: u64,
    day: u64,
    edges: HashMap<Arc<str>, HashMap<ClientKey, Usage>>,
    client_count: usize,
    /// This origin's charges that the others have not been sent.
    unshared_charges: HashMap<Account, Charge>,
}

impl Default for UsageTable {
    fn default() -> Self {
        Self {
            process_id: rand::random(),
            day: 0,
            edges: HashMap::new(),
            client_count: 0,
            unshared_charges: HashMap::new(),
        }
    }
}

impl UsageTable {
    /// Another day resets every account.
    pub fn set_day(&mut self, day: u64) {
        if day != self.day {
            *self = Self {
                process_id: self.process_id,
                day,
                ..Self::default()
            };
        }
    }

    pub fn get_process_id(&self) -> u64 {
        self.process_id
    }

    pub fn is_empty(&self) -> bool {
        self.client_count == 0
    }

    pub fn get_balance(&self, account: &Account, now: Instant) -> Charge {
        (self.get_usage(account)).map_or_else(Charge::default, |usage| usage.to_balance(now))
    }

    /// Applies a charge of this origin, and returns the new balance.
    pub fn add_own_charge(&mut self, account: &Account, charge: Charge, now: Instant) -> Charge {
        let unshared = self.unshared_charges.entry(account.clone()).or_default();
        unshared.bytes = unshared.bytes.saturating_add(charge.bytes);
        unshared.rate_time += charge.rate_time;
        let process_id = self.process_id;
        let usage = self.get_usage_mut(account, now);
        let totals = usage.get_totals_mut(process_id);
        let total = match charge.bytes {
            0.. => &mut totals.charged_bytes,
            _ => &mut totals.refunded_bytes,
        };
        *total = total.saturating_add(charge.bytes.unsigned_abs());
        // An eviction may have removed the charge that is refunded.
        totals.charged_bytes = totals.charged_bytes.max(totals.refunded_bytes);
        usage.add_rate_time(charge.rate_time, now);
        usage.to_balance(now)
    }

    /// Returns the accounts that this origin has charged since the last call, in both formats.
    pub fn take_unshared_charges(&mut self) -> (UsageReport, Charges) {
        let entries = Vec::from_iter(std::mem::take(&mut self.unshared_charges));
        let reports = entries.iter().filter_map(|(account, charge)| {
            Some((self.get_usage(account)?).to_report(account.clone(), charge.rate_time))
        });
        let (report, day) = (self.create_report(reports.collect()), self.day);
        (report, Charges { day, entries })
    }

    pub fn create_report(&self, entries: Vec<AccountReport>) -> UsageReport {
        UsageReport {
            process_id: self.process_id,
            day: self.day,
            entries,
        }
    }

    pub fn report_all_accounts(&self) -> UsageReport {
        let entries = self.iterate_accounts();
        self.create_report(Vec::from_iter(
            entries.map(|(account, usage)| usage.to_report(account, Duration::ZERO)),
        ))
    }

    /// `is_initial_copy` also takes over the charges of release 0.5.0. Later ones arrive from their
    /// own origins, and would count twice.
    pub fn merge_reports(
        &mut self,
        day: u64,
        entries: &[AccountReport],
        is_initial_copy: bool,
        now: Instant,
    ) {
        if day != self.day {
            return;
        }
        for entry in entries {
            let usage = self.get_usage_mut(&entry.account, now);
            usage.deduct_new_totals(entry);
            for reported in &entry.totals {
                let totals = usage.get_totals_mut(reported.process_id);
                totals.charged_bytes = totals.charged_bytes.max(reported.charged_bytes);
                totals.refunded_bytes = totals.refunded_bytes.max(reported.refunded_bytes);
            }
            if is_initial_copy {
                usage.legacy_bytes = usage.legacy_bytes.max(entry.legacy_bytes);
            }
            usage.add_rate_time(entry.rate_time, now);
        }
    }

    pub fn add_legacy_charges(&mut self, day: u64, entries: &[(Account, Charge)], now: Instant) {
        if day == self.day {
            for (account, charge) in entries {
                let usage = self.get_usage_mut(account, now);
                usage.legacy_bytes = usage.legacy_bytes.saturating_add(charge.bytes).max(0);
                usage.add_rate_time(charge.rate_time, now);
            }
        }
    }

    pub fn list_balances(&self, now: Instant) -> Charges {
        let entries = self.iterate_accounts();
        Charges {
            day: self.day,
            entries: Vec::from_iter(
                entries.map(|(account, usage)| (account, usage.to_balance(now))),
            ),
        }
    }

    /// Raises each account to its balance at an origin of release 0.5.0, which includes the known totals.
    pub fn merge_legacy_balances(&mut self, day: u64, entries: &[(Account, Charge)], now: Instant) {
        if day == self.day {
            for (account, balance) in entries {
                let usage = self.get_usage_mut(account, now);
                let missing_bytes = balance.bytes.saturating_sub(usage.sum_totals());
                usage.legacy_bytes = usage.legacy_bytes.max(missing_bytes);
            }
        }
    }

    fn iterate_accounts(&self) -> impl Iterator<Item = (Account, &Usage)> {
        self.edges.iter().flat_map(|(edge, clients)| {
            clients.iter().map(move |(client, usage)| {
                let (edge, client) = (edge.clone(), client.clone());
                (Account { edge, client }, usage)
            })
        })
    }

    fn get_usage(&self, account: &Account) -> Option<&Usage> {
        self.edges.get(&account.edge)?.get(&account.client)
    }

    fn get_usage_mut(&mut self, account: &Account, now: Instant) -> &mut Usage {
        if self.client_count >= MAX_CLIENT_COUNT {
            self.evict_clients();
        }
        let clients = self.edges.entry(account.edge.clone()).or_default();
        clients.entry(account.client.clone()).or_insert_with(|| {
            self.client_count += 1;
            Usage {
                totals: Vec::new(),
                legacy_bytes: 0,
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
        let mut bytes = Vec::from_iter(clients.values().map(Usage::sum_bytes));
        let (_, &mut median, _) = bytes.select_nth_unstable(clients.len() / 2);
        clients.retain(|_, usage| usage.sum_bytes() > median);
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
        table.add_own_charge(&honest_account, create_charge(1, 1), now);
        for address in 0..2 * MAX_CLIENT_COUNT as u32 {
            let charge = create_charge(i64::MAX - i64::from(address), 1000);
            table.add_own_charge(&create_account("lying", address), charge, now);
        }
        assert_eq!(table.get_balance(&honest_account, now), create_charge(1, 1));
        assert_eq!(table.list_balances(now).entries.len(), table.client_count);
        assert!(table.client_count <= MAX_CLIENT_COUNT);
    }

    fn merge_report(table: &mut UsageTable, report: &UsageReport, now: Instant) {
        table.merge_reports(report.day, &report.entries, false, now);
    }

    #[test]
    fn origins_converge_on_charges_and_refunds_until_the_day_ends() {
        let (account, now) = (create_account("edge", 7), Instant::now());
        let [mut first, mut second, mut restarted] = [(); 3].map(|()| UsageTable::default());
        first.add_own_charge(&account, create_charge(100, 2), now);
        first.add_own_charge(&account, create_charge(-30, 0), now);
        second.add_own_charge(&account, create_charge(5, 1), now);
        let (report, _) = first.take_unshared_charges();
        merge_report(&mut second, &report, now);
        assert!(first.take_unshared_charges().0.entries.is_empty());
        let later = now + Duration::from_secs(1);
        assert_eq!(second.get_balance(&account, later), create_charge(75, 2));

        merge_report(&mut restarted, &second.report_all_accounts(), now);
        merge_report(&mut restarted, &report, now);
        assert_eq!(restarted.get_balance(&account, now).bytes, 75);

        second.set_day(1);
        merge_report(&mut second, &report, now);
        assert_eq!(second.get_balance(&account, now), Charge::default());
    }

    #[test]
    fn late_or_repeated_report_does_not_undo_a_refund() {
        let (account, now) = (create_account("edge", 7), Instant::now());
        let [mut sender, mut receiver] = [(); 2].map(|()| UsageTable::default());
        let [charge, refund] = [100, -90].map(|bytes| {
            sender.add_own_charge(&account, create_charge(bytes, 0), now);
            sender.take_unshared_charges().0
        });
        for report in [&refund, &charge, &refund] {
            merge_report(&mut receiver, report, now);
            assert_eq!(receiver.get_balance(&account, now).bytes, 10);
        }
    }

    #[test]
    fn predecessor_counts_once_after_a_balance_of_release_0_5_0() {
        let (account, now) = (create_account("edge", 7), Instant::now());
        let [mut predecessor, mut successor, mut peer] = [(); 3].map(|()| UsageTable::default());
        let legacy_entries = |bytes| [(account.clone(), create_charge(bytes, 0))];
        for (table, bytes) in [(&mut predecessor, 5), (&mut peer, 20)] {
            table.add_legacy_charges(0, &legacy_entries(100), now);
            table.add_own_charge(&account, create_charge(bytes, 0), now);
        }
        successor.merge_legacy_balances(0, &legacy_entries(105), now);
        for (table, expected) in [(&predecessor, 105), (&peer, 125), (&predecessor, 125)] {
            merge_report(&mut successor, &table.report_all_accounts(), now);
            assert_eq!(successor.get_balance(&account, now).bytes, expected);
        }
    }

    #[test]
    fn charges_of_release_0_5_0_count_once() {
        let (account, now) = (create_account("edge", 7), Instant::now());
        let [mut first, mut second, mut restarted] = [(); 3].map(|()| UsageTable::default());
        let legacy_entries = |bytes| [(account.clone(), create_charge(bytes, 0))];
        first.add_legacy_charges(0, &legacy_entries(100), now);
        first.add_own_charge(&account, create_charge(5, 0), now);
        merge_report(&mut second, &first.take_unshared_charges().0, now);
        second.add_legacy_charges(0, &legacy_entries(100), now);
        assert_eq!(second.get_balance(&account, now).bytes, 105);

        restarted.merge_reports(0, &second.report_all_accounts().entries, true, now);
        assert_eq!(restarted.get_balance(&account, now).bytes, 105);
        restarted.merge_legacy_balances(0, &legacy_entries(105), now);
        assert_eq!(restarted.get_balance(&account, now).bytes, 105);
    }
}
