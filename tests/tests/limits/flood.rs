//! Runs a flood under a memory cap, beside honest clients.

use std::{
    net::Ipv4Addr,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    thread::{scope, sleep},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use splitkey_harness::{Client, Cluster, Content, Mode, Node, identify_version, wait_until};

pub const MIB: u64 = 1 << 20;

/// A loopback address in another /24 than the honest clients' 127.0.0.1.
pub const FLOOD_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

/// Longer than the nodes' periodic work, so that a flood has had its full effect.
const SETTLING_TIME: Duration = Duration::from_millis(1500);

/// Connects to edge 0 from [`FLOOD_ADDRESS`].
pub fn connect_flood_clients(cluster: &Cluster, mode: Mode, count: usize) -> Result<Vec<Client>> {
    let context = mode
        .create_context_builder(&cluster.ca_certificate)?
        .build();
    let (address, hostname) = (cluster.addresses[0], &cluster.hostname);
    (0..count)
        .map(|_| Client::connect_from(FLOOD_ADDRESS.into(), address, hostname, &context))
        .collect()
}

/// Runs `flood`, and keeps its result (such as open connections) alive for a while longer.
///
/// Meanwhile a node whose anonymous memory grows by more than `max_growth` bytes is killed, and
/// every request of the honest clients, which use the last edge, must succeed. The files of those
/// clients are published first, under `/honest/`.
pub fn run_flood<T>(
    cluster: &Cluster,
    max_growth: u64,
    flood: impl FnOnce() -> Result<T>,
) -> Result<T> {
    // The honest clients must ask for less than half of the passthrough budget's base rate.
    let package = Content::new("/honest/package", 1).generate_bytes(0, 20_000);
    cluster.publish_files(&[
        ("/honest/package", &package[..]),
        ("/honest/small", b"honest"),
    ])?;
    run_honest_clients(cluster).context("before the flood")?;
    let (is_finished, round_count) = (&AtomicBool::new(false), &AtomicUsize::new(0));
    scope(|scope| {
        let mut monitors = Vec::new();
        let nodes = cluster.origins.iter().chain(&cluster.edges);
        for node in nodes.filter(|node| node.get_process().is_running()) {
            let initial_size = node.get_process().read_anonymous_memory()?;
            monitors
                .push(scope.spawn(move || cap_memory(node, initial_size, max_growth, is_finished)));
        }
        let honest_clients = scope.spawn(|| {
            while !is_finished.load(SeqCst) {
                run_honest_clients(cluster).context("an honest client lost its service")?;
                round_count.fetch_add(1, SeqCst);
                sleep(Duration::from_millis(50));
            }
            Ok(())
        });
        let result = {
            // A panic of `flood` must end the other threads too.
            scopeguard::defer! { is_finished.store(true, SeqCst); }
            flood().and_then(|value| {
                sleep(SETTLING_TIME);
                let last_round = round_count.load(SeqCst) + 3;
                wait_until("the honest clients have run again", || {
                    honest_clients.is_finished() || round_count.load(SeqCst) >= last_round
                })?;
                Ok(value)
            })
        };
        for thread in monitors.into_iter().chain([honest_clients]) {
            thread.join().expect("the thread does not panic")?;
        }
        result
    })
}

fn cap_memory(
    node: &Node,
    initial_size: u64,
    max_growth: u64,
    is_finished: &AtomicBool,
) -> Result<()> {
    let mut peak_growth = 0;
    while !is_finished.load(SeqCst) {
        let size = node.get_process().read_anonymous_memory()?;
        peak_growth = size.saturating_sub(initial_size).max(peak_growth);
        if peak_growth > max_growth {
            node.kill()?;
            bail!(
                "{} grew by {peak_growth} bytes, over the cap of {max_growth}",
                node.name
            );
        }
        sleep(Duration::from_millis(10));
    }
    println!("{} grew by at most {} MiB", node.name, peak_growth / MIB);
    Ok(())
}

fn run_honest_clients(cluster: &Cluster) -> Result<()> {
    for mode in [Mode::Sha256, Mode::Tls13] {
        let mut client = cluster.connect(cluster.edges.len() - 1, mode)?;
        let mut get_body = |path| {
            let response = client.get(path, &[])?;
            ensure!(response.status == 200, "{mode:?} {path}: {response:?}");
            Ok(response.body)
        };
        ensure!(get_body("/honest/small")? == b"honest");
        ensure!(identify_version("/honest/package", 0, &get_body("/honest/package")?)? == 1);
        ensure!(String::from_utf8(get_body("/honest/")?)?.contains("package"));
    }
    Ok(())
}
