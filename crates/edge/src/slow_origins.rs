//! Tells the origins which of them this edge avoids. Only the status depends on it.

use futures::future::join_all;
use splitkey_link::{
    Endpoint, rpc,
    slow_origins::{REPORT_INTERVAL, ReportSlowOrigins, SlowOrigins},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::contacts::{FORWARDER_COUNT, sort_by_affinity};

/// Returns when the sender of `slow_origins` is dropped.
pub(crate) async fn report_slow_origins(
    client: rpc::Client,
    origins: watch::Receiver<Vec<Endpoint>>,
    mut slow_origins: watch::Receiver<SlowOrigins>,
) {
    let edge_name = client.credentials().identity().name;
    while (slow_origins.wait_for(|report| !report.is_empty()).await).is_ok() {
        let (report, mut origins) = (slow_origins.borrow().clone(), origins.borrow().clone());
        origins.retain(|origin| !report.contains_key(&origin.name));
        sort_by_affinity(&mut origins, &edge_name);
        let calls = (origins.iter().take(FORWARDER_COUNT)).map(|origin| {
            timeout(
                REPORT_INTERVAL,
                client.invoke_batched(ReportSlowOrigins, origin, &report),
            )
        });
        tokio::join!(join_all(calls), sleep(REPORT_INTERVAL));
    }
}
