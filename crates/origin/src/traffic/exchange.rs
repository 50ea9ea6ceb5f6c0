//! Shares the usage of limited clients between origins, so that a client has one allowance whichever
//! origins its edge uses. Nothing is sent while no client is charged and no origin has missed a report.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::join_all;
use parking_lot::Mutex;
use splitkey_catalog::Catalog;
use splitkey_link::{
    Endpoint, Role,
    rpc::{self, Limits, Route, Routes, Rpc},
};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};
use tokio_util::task::TaskTracker;

use super::{
    ClientControls, ClientUsage,
    usage::{Charges, UsageReport},
};
use crate::operations::reject_as_unavailable;

const MIN_EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The longest that an unreachable origin delays the exit of this one.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// Entries applied while the workers' table is locked.
const MAX_BATCH_LENGTH: usize = 1024;
/// Entries in one request of a whole table, about 1 MB.
const MAX_REPORT_LENGTH: usize = 16 * MAX_BATCH_LENGTH;

struct ShareReport;

impl Rpc for ShareReport {
    const ROUTE: Route = Route {
        path: "/origin/usage/report",
        roles: &[Role::Origin],
        limits: Limits::TRUSTED,
    };
    type Request = UsageReport;
    type Reply = ();
}

struct GetReport;

impl Rpc for GetReport {
    const ROUTE: Route = Route {
        path: "/origin/usage/totals",
        ..ShareReport::ROUTE
    };
    type Request = ();
    type Reply = UsageReport;
}

/// Release 0.5.0 has this in place of [`ShareReport`].
struct ShareCharges;

impl Rpc for ShareCharges {
    const ROUTE: Route = Route {
        path: "/origin/usage/charges",
        ..ShareReport::ROUTE
    };
    type Request = Charges;
    type Reply = ();
}

/// Release 0.5.0 has this in place of [`GetReport`].
struct GetBalances;

impl Rpc for GetBalances {
    const ROUTE: Route = Route {
        path: "/origin/usage/balances",
        ..ShareReport::ROUTE
    };
    type Request = ();
    type Reply = Charges;
}

pub(crate) struct UsageExchange {
    usage: Arc<ClientUsage>,
    client: rpc::Client,
    catalog: Catalog,
    /// Another process has taken over this origin's port, and is a peer.
    has_successor: AtomicBool,
    /// The names of the peers that need the whole table, because they may have missed a report.
    outdated_peers: Mutex<HashSet<String>>,
    outdated_signal: Notify,
    requests: TaskTracker,
}

impl UsageExchange {
    /// Must be called on a tokio runtime.
    pub fn start(controls: &ClientControls, client: rpc::Client, catalog: Catalog) -> Arc<Self> {
        let exchange = Arc::new(Self {
            usage: controls.usage.clone(),
            client,
            catalog,
            has_successor: AtomicBool::new(false),
            outdated_peers: Mutex::default(),
            outdated_signal: Notify::new(),
            requests: TaskTracker::new(),
        });
        let runner = exchange.clone();
        splitkey_link::spawn_supervised(async move {
            tokio::join!(
                runner.restore_table(),
                runner.run_report_loop(),
                runner.run_retry_loop()
            );
        });
        exchange
    }

    pub fn create_routes(&self) -> Routes {
        let [report_writer, report_reader, charge_writer, balance_reader] =
            [(); 4].map(|()| self.usage.clone());
        Routes::default()
            .add_rpc(ShareReport, async move |_, report: UsageReport| {
                if report.process_id == report_writer.lock_table().get_process_id() {
                    return Err(reject_as_unavailable("the successor has not started yet"));
                }
                merge_report(&report_writer, &report, false);
                Ok(())
            })
            .add_rpc(GetReport, async move |_, ()| {
                Ok(report_reader.lock_table().report_all_accounts())
            })
            .add_rpc(ShareCharges, async move |_, charges: Charges| {
                for entries in charges.entries.chunks(MAX_BATCH_LENGTH) {
                    let mut table = charge_writer.lock_table();
                    table.add_legacy_charges(charges.day, entries, Instant::now());
                }
                Ok(())
            })
            .add_rpc(GetBalances, async move |_, ()| {
                Ok(balance_reader.lock_table().list_balances(Instant::now()))
            })
    }

    /// Starts reporting to the process that has taken over this origin's port.
    pub fn add_successor(&self) {
        self.has_successor.store(true, Relaxed);
        self.mark_outdated(self.get_own_name());
    }

    /// Sends what the other origins lack before this process exits, such as the refunds of its last downloads.
    pub async fn flush_reports(self: &Arc<Self>) {
        self.send_unshared_charges();
        self.requests.close();
        let flush = async { tokio::join!(self.requests.wait(), self.update_outdated_peers()) };
        let _ = timeout(FLUSH_TIMEOUT, flush).await;
    }

    fn get_own_name(&self) -> String {
        self.client.credentials().identity().name.to_string()
    }

    fn list_peers(&self) -> Vec<Endpoint> {
        let (own_name, has_successor) = (self.get_own_name(), self.has_successor.load(Relaxed));
        let cluster = self.catalog.subscribe_cluster().borrow().clone();
        let endpoints = cluster.members.into_iter().map(|member| member.endpoint);
        Vec::from_iter(endpoints.filter(|endpoint| has_successor || endpoint.name != own_name))
    }

    async fn invoke<R: Rpc>(
        &self,
        rpc: R,
        peer: &Endpoint,
        request: &R::Request,
    ) -> Result<R::Reply, rpc::Error> {
        (timeout(EXCHANGE_TIMEOUT, self.client.invoke(rpc, peer, request)).await)
            .unwrap_or_else(|error| Err(rpc::Error::Transport(error.to_string())))
    }

    /// Restores what a restart has lost, once the site has rules.
    async fn restore_table(&self) {
        let (mut states, mut views) = (
            self.catalog.subscribe_settings(),
            self.catalog.subscribe_cluster(),
        );
        drop(
            states
                .wait_for(|state| !state.get_client_rules().is_empty())
                .await,
        );
        drop(views.wait_for(|view| view.leader.is_some()).await);
        while !self.copy_peer_tables().await {
            sleep(RETRY_INTERVAL).await;
        }
        // The previous process may have reported its last charges to only some of them.
        for peer in self.list_peers() {
            self.mark_outdated(peer.name);
        }
    }

    /// Returns `false` if there are peers and none has answered.
    async fn copy_peer_tables(&self) -> bool {
        let peers = self.list_peers();
        let results = join_all(peers.iter().map(async |peer| {
            let report = self.invoke(GetReport, peer, &()).await?;
            merge_report(&self.usage, &report, true);
            Ok::<_, rpc::Error>(())
        }))
        .await;
        let mut has_copy = peers.is_empty() || results.iter().any(Result::is_ok);
        // A balance includes the totals, so those come first.
        for (peer, result) in peers.iter().zip(results) {
            if result.is_err_and(|error| error.is_unknown_route())
                && let Ok(balances) = self.invoke(GetBalances, peer, &()).await
            {
                has_copy = true;
                for entries in balances.entries.chunks(MAX_BATCH_LENGTH) {
                    let mut table = self.usage.lock_table();
                    table.merge_legacy_balances(balances.day, entries, Instant::now());
                }
            }
        }
        has_copy
    }

    async fn run_report_loop(self: &Arc<Self>) {
        loop {
            self.usage.charge_signal.notified().await;
            self.send_unshared_charges();
            sleep(MIN_EXCHANGE_INTERVAL).await;
        }
    }

    fn send_unshared_charges(self: &Arc<Self>) {
        let messages = Arc::new(self.usage.lock_table().take_unshared_charges());
        if messages.0.entries.is_empty() {
            return;
        }
        for peer in self.list_peers() {
            let (exchange, messages) = (self.clone(), messages.clone());
            self.requests.spawn(async move {
                let (report, charges) = &*messages;
                let result = match exchange.invoke(ShareReport, &peer, report).await {
                    Err(error) if error.is_unknown_route() => {
                        exchange.invoke(ShareCharges, &peer, charges).await
                    }
                    result => result,
                };
                if result.is_err() {
                    exchange.mark_outdated(peer.name);
                }
            });
        }
    }

    fn mark_outdated(&self, peer_name: String) {
        if !self.usage.lock_table().is_empty() {
            self.outdated_peers.lock().insert(peer_name);
            self.outdated_signal.notify_one();
        }
    }

    async fn run_retry_loop(&self) {
        loop {
            self.outdated_signal.notified().await;
            sleep(RETRY_INTERVAL).await;
            self.update_outdated_peers().await;
        }
    }

    async fn update_outdated_peers(&self) {
        let names = std::mem::take(&mut *self.outdated_peers.lock());
        let peers = (self.list_peers().into_iter()).filter(|peer| names.contains(&peer.name));
        join_all(peers.map(async |peer| {
            if (self.send_table(&peer).await).is_err_and(|error| !error.is_unknown_route()) {
                self.mark_outdated(peer.name);
            }
        }))
        .await;
    }

    async fn send_table(&self, peer: &Endpoint) -> Result<(), rpc::Error> {
        // The table is not copied for a peer that is still unreachable.
        let probe = self.usage.lock_table().create_report(Vec::new());
        self.invoke(ShareReport, peer, &probe).await?;
        let table = self.usage.lock_table().report_all_accounts();
        for entries in table.entries.chunks(MAX_REPORT_LENGTH) {
            let entries = entries.to_vec();
            (self.invoke(ShareReport, peer, &UsageReport { entries, ..table })).await?;
        }
        Ok(())
    }
}

fn merge_report(usage: &ClientUsage, report: &UsageReport, is_initial_copy: bool) {
    for entries in report.entries.chunks(MAX_BATCH_LENGTH) {
        (usage.lock_table()).merge_reports(report.day, entries, is_initial_copy, Instant::now());
    }
}
