//! One relay link and the clients on it.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use rustc_hash::FxHashMap;
use splitkey_link::{
    ClientStream,
    frame::{EdgeFrame, LINK_ID, OriginFrame, RELEASE_PING_FLAGS},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
};

use super::{Run, client::Client};

const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// As on a real edge, all connections report their credits together at this interval.
const CREDIT_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A client's connection time, its index, and whether it begins at a random offset.
type Arrival = (Instant, u64, bool);

/// What a closed link passes to another link of its edge.
pub enum Download {
    Running(Box<Client>),
    Waiting(Arrival),
}

/// Fails if all of `senders` are closed.
fn distribute_downloads(
    downloads: impl Iterator<Item = Download>,
    senders: &[mpsc::UnboundedSender<Download>],
) -> Result<()> {
    let mut rotation = senders.iter().cycle();
    'downloads: for mut download in downloads {
        for sender in rotation.by_ref().take(senders.len()) {
            match sender.send(download) {
                Ok(()) => continue 'downloads,
                Err(error) => download = error.0,
            }
        }
        bail!("all links of an edge are closed");
    }
    Ok(())
}

/// Returns when the origin closes `stream`, after passing its downloads to `edge_senders`, which
/// reach the `receiver` of each link of the same edge. Fails on a wrong tag.
pub async fn run_link(
    run: Arc<Run>,
    link_index: u64,
    mut stream: ClientStream,
    mut receiver: mpsc::UnboundedReceiver<Download>,
    edge_senders: Vec<mpsc::UnboundedSender<Download>>,
) -> Result<()> {
    let arguments = &run.arguments;
    let start = Instant::now();
    let mut waiting: BTreeSet<Arrival> = (link_index..arguments.clients)
        .step_by(arguments.links as usize)
        .map(|index| {
            (
                start
                    + arguments
                        .ramp
                        .mul_f64(index as f64 / arguments.clients as f64),
                index,
                true,
            )
        })
        .collect();
    let mut clients = FxHashMap::<u64, Client>::default();
    let mut last_id = LINK_ID;
    let (mut input, mut output) = (Vec::with_capacity(256 << 10), Vec::new());
    let mut credit_time = start + CREDIT_INTERVAL.mul_f64(rand::random());
    let first_tick = start + TICK_INTERVAL.mul_f64(rand::random());
    let mut ticks = tokio::time::interval_at(first_tick.into(), TICK_INTERVAL);
    let mut attach_time = arguments.attach_after.map(|delay| start + delay);
    EdgeFrame::Ping(RELEASE_PING_FLAGS).encode(LINK_ID, &mut output);
    loop {
        let mut changed_ids = Vec::new();
        tokio::select! {
            length = stream.read_buf(&mut input) => {
                let Ok(length @ 1..) = length else { break };
                run.counters.link_bytes.fetch_add(length as u64, Relaxed);
            }
            Some(download) = receiver.recv() => match download {
                Download::Running(mut client) => {
                    last_id += 1;
                    client.attach_download(last_id, &mut output);
                    clients.insert(last_id, *client);
                }
                Download::Waiting(arrival) => _ = waiting.insert(arrival),
            },
            _ = ticks.tick() => changed_ids.extend(clients.keys()),
        }
        let mut unparsed = &input[..];
        while let Some((id, frame)) = OriginFrame::decode(&mut unparsed)? {
            if let Some(client) = clients.get_mut(&id) {
                client.handle_frame(frame, &run, &mut output)?;
                changed_ids.push(id);
            }
        }
        input.drain(..input.len() - unparsed.len());

        let now = Instant::now();
        for id in changed_ids {
            let Some(client) = clients.get_mut(&id) else {
                continue;
            };
            client.drain_response(&run, now, credit_time, &mut output);
            if client.has_failed || client.is_complete() {
                run.counters
                    .failures
                    .fetch_add(client.has_failed.into(), Relaxed);
                let delay = RETRY_DELAY * client.has_failed.into();
                waiting.insert((now + delay, client.index, client.has_failed));
                EdgeFrame::Close.encode(id, &mut output);
                clients.remove(&id);
            }
        }
        if attach_time.take_if(|time| now >= *time).is_some() {
            for (_, mut client) in std::mem::take(&mut clients) {
                last_id += 1;
                clients.insert(client.attach_again(last_id, &mut output), client);
            }
        }
        if now >= credit_time {
            credit_time = now + CREDIT_INTERVAL;
            EdgeFrame::Ping(0).encode(LINK_ID, &mut output);
            let refused = Vec::from_iter(clients.extract_if(|_, client| client.is_attach_refused));
            for (_, mut client) in refused {
                last_id += 1;
                client.attach_download(last_id, &mut output);
                clients.insert(last_id, client);
            }
            for client in clients.values_mut() {
                client.send_credit(&mut output);
                client.sample_reserve(&run);
            }
        }
        for (_, index, has_random_offset) in waiting.extract_if(..=(now, u64::MAX, true), |_| true)
        {
            last_id += 1;
            clients.insert(
                last_id,
                Client::connect(&run, last_id, index, has_random_offset, &mut output)?,
            );
        }
        if stream.write_all(&output).await.is_err() || stream.flush().await.is_err() {
            break;
        }
        output.clear();
    }
    receiver.close();
    let moved_count = clients.len() as u64;
    run.counters.moved_downloads.fetch_add(moved_count, Relaxed);
    let mut downloads = Vec::from_iter(waiting.into_iter().map(Download::Waiting));
    downloads.extend((clients.into_values()).map(|client| Download::Running(client.into())));
    while let Some(download) = receiver.recv().await {
        downloads.push(download);
    }
    distribute_downloads(downloads.into_iter(), &edge_senders)
}
