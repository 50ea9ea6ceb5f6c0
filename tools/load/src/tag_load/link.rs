//! One relay link and the clients on it.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use splitkey_link::{
    ClientStream,
    frame::{EdgeFrame, LINK_ID, OriginFrame, RELEASE_PING_FLAGS},
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Run, client::Client};

const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// As on a real edge, all connections report their credits together at this interval.
const CREDIT_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns only with an error, such as a wrong tag.
pub async fn run_link(run: Arc<Run>, link_index: u64, mut stream: ClientStream) -> Result<()> {
    let arguments = &run.arguments;
    let start = Instant::now();
    // Connection time, client index, and whether to begin at a random offset.
    let mut waiting: BTreeSet<_> = (link_index..arguments.clients)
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
                let length = length?;
                ensure!(length > 0, "the origin closed link {link_index}");
                run.counters.link_bytes.fetch_add(length as u64, Relaxed);
            }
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
        stream.write_all(&output).await?;
        stream.flush().await?;
        output.clear();
    }
}
