//! Keeps this edge's tables up to date, and delays its first client until it has them.

use std::{path::PathBuf, sync::Arc, time::Duration};

use splitkey_link::{
    Endpoint, rpc,
    tables::{Table, TableFollower},
};
use tokio::{sync::watch, time::timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    blocks::BlockTable, cache::Cache, control::Control, plain_http::PlainHttpTable, relay::Relay,
    shared_revocations::share_revocations, takedown::TakedownTable,
};

/// A long table, or origins without a quorum, delay the start by no more. Origins enforce each table
/// themselves.
const FIRST_LOAD_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a copy of `origins` that is empty until `load_signal`. Must be called on a tokio runtime.
pub(crate) fn delay_origins(
    mut origins: watch::Receiver<Vec<Endpoint>>,
    load_signal: CancellationToken,
) -> watch::Receiver<Vec<Endpoint>> {
    let (sender, receiver) = watch::channel(Vec::new());
    splitkey_link::spawn_supervised(async move {
        let _ = origins.wait_for(|origins| !origins.is_empty()).await;
        let _ = timeout(FIRST_LOAD_TIMEOUT, load_signal.cancelled()).await;
        origins.mark_changed();
        while origins.changed().await.is_ok() {
            sender.send_replace(origins.borrow_and_update().clone());
        }
    });
    receiver
}

pub(crate) struct EdgeTables {
    pub control: Control,
    pub relay: Relay,
    pub cache: Cache,
    pub data_directory: PathBuf,
    pub plain_http: Option<Arc<PlainHttpTable>>,
    pub handover_signal: CancellationToken,
    /// Cancelled once the edge has every table.
    pub load_signal: CancellationToken,
}

impl EdgeTables {
    /// Never returns.
    pub async fn run(self, client: rpc::Client) {
        let sharing = async {
            self.load_signal.cancelled().await;
            let contacts = self.control.subscribe_contacts();
            share_revocations(
                &self.data_directory,
                &client,
                contacts,
                &self.handover_signal,
            )
            .await
        };
        tokio::join!(self.follow_origins(&client), sharing);
    }

    async fn follow_origins(&self, client: &rpc::Client) {
        let blocks = Arc::new(BlockTable::new(self.relay.clone()));
        loop {
            let takedowns = Arc::new(TakedownTable::new(self.handover_signal.clone()));
            let mut tables: Vec<Arc<dyn Table>> = vec![blocks.clone(), takedowns.clone()];
            tables.extend(self.plain_http.clone().map(|table| table as _));
            let (cluster, contacts) = (
                self.control.get_cluster(),
                self.control.subscribe_contacts(),
            );
            let follower = TableFollower::new(client.clone(), cluster, contacts, tables);
            let signal_load = async {
                follower.wait_until_loaded().await;
                self.load_signal.cancel();
            };
            tokio::select! {
                () = follower.run() => {}
                _ = async { tokio::join!(takedowns.remove_blobs(&self.cache), signal_load) } => {}
            }
        }
    }
}
