//! Keeps this edge's copy of the site's plain servers up to date.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use splitkey_link::{
    Endpoint,
    plain_http::{FetchPlainHttpServers, PlainHttpServers},
    rpc,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Applies until the first table has arrived.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// Between the starts of the requests to two origins.
const HEDGE_DELAY: Duration = Duration::from_millis(500);

/// Polls on the current tokio runtime. The copy is `None` until an origin has answered, and stays as it is
/// while none does.
pub(crate) fn follow_servers(
    client: rpc::Client,
    mut origins: watch::Receiver<Vec<Endpoint>>,
) -> watch::Receiver<Option<PlainHttpServers>> {
    let (sender, receiver) = watch::channel(None);
    splitkey_link::spawn_supervised(async move {
        loop {
            let mut candidates = origins.borrow_and_update().clone();
            candidates.shuffle(&mut rand::rng());
            let hedge_delay = (sender.borrow().as_ref()).map_or(Duration::ZERO, |_| HEDGE_DELAY);
            if let Some(servers) = fetch_servers(&client, &candidates, hedge_delay).await {
                sender.send_replace(Some(servers));
            }
            let interval = (sender.borrow().as_ref()).map_or(RETRY_INTERVAL, |_| POLL_INTERVAL);
            if let Ok(Err(_)) = timeout(interval, origins.changed()).await {
                return;
            }
        }
    });
    receiver
}

/// Returns the first table from any of `origins`. It is empty if all that answer lack the route, as
/// release 0.4.0 does.
async fn fetch_servers(
    client: &rpc::Client,
    origins: &[Endpoint],
    hedge_delay: Duration,
) -> Option<PlainHttpServers> {
    let mut fetches =
        FuturesUnordered::from_iter((0..).zip(origins).map(|(index, origin)| async move {
            sleep(hedge_delay * index).await;
            let fetch = client.invoke(FetchPlainHttpServers, origin, &());
            timeout(FETCH_TIMEOUT, fetch).await
        }));
    let mut is_route_unknown = false;
    while let Some(result) = fetches.next().await {
        match result {
            Ok(Ok(servers)) => return Some(servers),
            Ok(Err(error)) => is_route_unknown |= error.is_unknown_route(),
            Err(_) => {}
        }
    }
    is_route_unknown.then(PlainHttpServers::new)
}
