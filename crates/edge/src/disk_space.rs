//! Tells the origins how much space the cache's disks have left, and which of them are slow or lost.

use std::{io, time::Duration};

use futures::future::join_all;
use splitkey_link::{
    Endpoint,
    disk_space::{AnnounceDiskFaults, AnnounceDiskSpace, DiskFaults, DiskSpaceSampler},
    rpc,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{cache::Cache, config::EdgeConfig};

/// The interval doubles within this range, so that a new edge shows its disks soon.
const MIN_INTERVAL: Duration = Duration::from_millis(500);
const MAX_INTERVAL: Duration = Duration::from_secs(15);
const FAULT_INTERVAL: Duration = Duration::from_secs(1);
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(3);

/// Starts the samplers, and returns the task that announces their results.
pub fn announce_space(
    config: &EdgeConfig,
    client: rpc::Client,
    origins: watch::Receiver<Vec<Endpoint>>,
) -> io::Result<impl Future<Output = ()> + use<>> {
    let extra_directories = (config.cache.extra_disks.iter()).map(|disk| disk.directory.clone());
    let samplers = std::iter::once(config.data_directory.join("cache"))
        .chain(extra_directories)
        .map(|directory| DiskSpaceSampler::start("cache", directory))
        .collect::<io::Result<Vec<_>>>()?;
    Ok(async move {
        let mut interval = MIN_INTERVAL;
        loop {
            sleep(interval).await;
            interval = MAX_INTERVAL.min(2 * interval);
            let disks = Vec::from_iter(samplers.iter().map(DiskSpaceSampler::get_space));
            let origins = origins.borrow().clone();
            let calls = origins.iter().map(|origin| {
                let call = client.invoke_batched(AnnounceDiskSpace, origin, &disks);
                timeout(ANNOUNCEMENT_TIMEOUT, call)
            });
            join_all(calls).await;
        }
    })
}

/// Announces the faults that two checks in a row have found. One may be due to a pause of this process.
pub async fn announce_faults(
    cache: Cache,
    client: rpc::Client,
    origins: watch::Receiver<Vec<Endpoint>>,
) {
    let mut previous_faults = DiskFaults::default();
    loop {
        sleep(FAULT_INTERVAL).await;
        let mut faults = cache.list_disk_faults();
        let earlier = std::mem::replace(&mut previous_faults, faults.clone());
        faults.slow_index.take_if(|_| earlier.slow_index.is_none());
        (faults.lost_indexes).retain(|index| earlier.lost_indexes.contains(index));
        if faults == DiskFaults::default() {
            continue;
        }
        for origin in origins.borrow().iter() {
            let (client, origin, faults) = (client.clone(), origin.clone(), faults.clone());
            tokio::spawn(timeout(ANNOUNCEMENT_TIMEOUT, async move {
                client.invoke(AnnounceDiskFaults, &origin, &faults).await
            }));
        }
    }
}
