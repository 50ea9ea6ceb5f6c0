//! This edge's copy of the site's plain servers.

use anyhow::ensure;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use splitkey_link::{
    Endpoint,
    plain_http::{FetchPlainHttpServers, PlainHttpServers, compute_version},
    rpc,
    tables::{Table, messages::TableVersions},
};
use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct PlainHttpTable {
    /// `None` until an origin has answered. It stays as it is while none does.
    pub servers: watch::Sender<Option<PlainHttpServers>>,
    /// As for [`BlockTable`](crate::blocks::BlockTable).
    reply_count: Mutex<u64>,
}

impl Table for PlainHttpTable {
    fn select_version(&self, versions: &TableVersions) -> u64 {
        versions.plain_http
    }

    fn has_version(&self, version: u64) -> bool {
        self.servers.borrow().as_ref().map(compute_version) == Some(version)
    }

    fn fetch_update<'a>(
        &'a self,
        client: &'a rpc::Client,
        origin: &'a Endpoint,
    ) -> BoxFuture<'a, anyhow::Result<()>> {
        async move {
            let initial_count = *self.reply_count.lock();
            let servers = client.invoke(FetchPlainHttpServers, origin, &()).await?;
            let mut reply_count = self.reply_count.lock();
            ensure!(
                *reply_count == initial_count,
                "another origin has answered first"
            );
            *reply_count += 1;
            self.servers.send_replace(Some(servers));
            Ok(())
        }
        .boxed()
    }
}
