//! Keeps this edge's copy of the site's plain servers up to date.

use std::time::Duration;

use rand::seq::SliceRandom;
use splitkey_link::{
    Endpoint,
    plain_http::{FetchPlainHttpServers, PlainHttpServers},
    rpc,
};
use tokio::{sync::watch, time::timeout};

const POLL_INTERVAL: Duration = Duration::from_secs(5);
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Polls on the current tokio runtime. The copy stays as it is while no origin answers; those of release
/// 0.4.0 lack the route. The receiver is notified after each poll, even a failed one.
pub(crate) fn follow_servers(
    client: rpc::Client,
    mut origins: watch::Receiver<Vec<Endpoint>>,
) -> watch::Receiver<PlainHttpServers> {
    let (sender, receiver) = watch::channel(PlainHttpServers::new());
    splitkey_link::spawn_supervised(async move {
        loop {
            let mut candidates = origins.borrow_and_update().clone();
            candidates.shuffle(&mut rand::rng());
            match fetch_servers(&client, &candidates).await {
                Some(servers) => drop(sender.send_replace(servers)),
                None if candidates.is_empty() => {}
                None => sender.send_modify(|_| ()),
            }
            if let Ok(Err(_)) = timeout(POLL_INTERVAL, origins.changed()).await {
                return;
            }
        }
    });
    receiver
}

async fn fetch_servers(client: &rpc::Client, origins: &[Endpoint]) -> Option<PlainHttpServers> {
    for origin in origins {
        let fetch = client.invoke(FetchPlainHttpServers, origin, &());
        if let Ok(Ok(servers)) = timeout(FETCH_TIMEOUT, fetch).await {
            return Some(servers);
        }
    }
    None
}
