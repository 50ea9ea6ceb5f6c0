//! Shares the usage of limited clients between origins, so that a client has one allowance whichever
//! origins its edge uses. Nothing is sent while no client is charged.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use splitkey_catalog::Catalog;
use splitkey_link::{
    Endpoint, Role,
    rpc::{self, Limits, Route, Routes, Rpc},
};
use tokio::time::{sleep, timeout};

use super::{ClientUsage, usage::Charges};

const MIN_EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);
/// An origin that misses charges allows the client that much more.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// Entries applied while the workers' table is locked.
const MAX_BATCH_LENGTH: usize = 1024;

struct ShareCharges;

impl Rpc for ShareCharges {
    const ROUTE: Route = Route {
        path: "/origin/usage/charges",
        roles: &[Role::Origin],
        limits: Limits::TRUSTED,
    };
    type Request = Arc<Charges>;
    type Reply = ();
}

struct GetBalances;

impl Rpc for GetBalances {
    const ROUTE: Route = Route {
        path: "/origin/usage/balances",
        ..ShareCharges::ROUTE
    };
    type Request = ();
    type Reply = Charges;
}

struct UsageExchange {
    usage: Arc<ClientUsage>,
    client: rpc::Client,
    catalog: Catalog,
}

/// Must be called on a tokio runtime.
pub(super) fn start_exchange(
    usage: Arc<ClientUsage>,
    client: rpc::Client,
    catalog: Catalog,
) -> Routes {
    let charged_usage = usage.clone();
    let exchange = UsageExchange {
        usage: usage.clone(),
        client,
        catalog,
    };
    splitkey_link::spawn_supervised(async move {
        tokio::join!(exchange.copy_balances(), exchange.send_charges());
    });
    Routes::default()
        .add_rpc(ShareCharges, async move |_, charges: Arc<Charges>| {
            for entries in charges.entries.chunks(MAX_BATCH_LENGTH) {
                (charged_usage.lock_table()).add_peer_charges(charges.day, entries, Instant::now());
            }
            Ok(())
        })
        .add_rpc(GetBalances, async move |_, ()| {
            Ok(usage.lock_table().list_balances(Instant::now()))
        })
}

impl UsageExchange {
    fn list_peers(&self) -> Vec<Endpoint> {
        let own_name = self.client.credentials().identity().name.clone();
        let cluster = self.catalog.subscribe_cluster().borrow().clone();
        let endpoints = cluster.members.into_iter().map(|member| member.endpoint);
        Vec::from_iter(endpoints.filter(|endpoint| endpoint.name != *own_name))
    }

    /// Restores what a restart has lost, once the site has rules.
    async fn copy_balances(&self) {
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
        let copies = self.list_peers().into_iter().map(async |peer| {
            let request = self.client.invoke(GetBalances, &peer, &());
            if let Ok(Ok(balances)) = timeout(EXCHANGE_TIMEOUT, request).await {
                for entries in balances.entries.chunks(MAX_BATCH_LENGTH) {
                    (self.usage.lock_table()).merge_balances(balances.day, entries, Instant::now());
                }
            }
        });
        futures::future::join_all(copies).await;
    }

    async fn send_charges(&self) {
        loop {
            self.usage.charge_signal.notified().await;
            let charges = Arc::new(self.usage.lock_table().take_unshared_charges());
            for peer in self.list_peers() {
                let (client, charges) = (self.client.clone(), charges.clone());
                tokio::spawn(async move {
                    let _ = timeout(
                        EXCHANGE_TIMEOUT,
                        client.invoke(ShareCharges, &peer, &charges),
                    )
                    .await;
                });
            }
            sleep(MIN_EXCHANGE_INTERVAL).await;
        }
    }
}
