//! Scenarios in which demand exceeds capacity. Each starts with warm caches and has three phases:
//! normal load, the fault, and recovery.

use std::{
    fs,
    net::SocketAddr,
    path::Path,
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
use splitkey_load::{
    history::{get_unix_microseconds, read_history},
    report::{Histogram, Merge},
};
use splitkey_tests::{Cluster, Load, LoadOptions, Node, Outcome};

use crate::{Arguments, Scenario, origin_share::print_traffic};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// An origin's byte counter at some time between `requested_at` and `received_at`.
struct EgressSample {
    requested_at: Instant,
    sent_bytes: f64,
    received_at: Instant,
}

#[derive(Default)]
struct Samples {
    egress_by_origin: Vec<Vec<EgressSample>>,
    /// Largest anonymous memory of an origin and of an edge.
    peak_memory: [u64; 2],
}

pub fn run_scenario(cluster: &Cluster, arguments: &Arguments) -> Result<()> {
    let (scenario, options) = (arguments.scenario, &arguments.load);
    warm_caches_and_cap_uplink(cluster, arguments)?;
    let phase_duration = options.duration;
    let history_path = cluster.create_directory()?.join("history");
    let options = LoadOptions {
        history: Some(history_path.clone()),
        ..options.clone()
    };
    let is_victim = |index: usize| {
        scenario == Scenario::RestartEmpty || scenario == Scenario::KillHalf && index % 2 == 1
    };
    let victims = || {
        cluster
            .edges
            .iter()
            .enumerate()
            .filter(|(index, _)| is_victim(*index))
            .map(|(_, edge)| edge)
    };
    let before = cluster.read_metrics()?;
    let start_second = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    let load = Load::start(
        &cluster.get_target(),
        &LoadOptions {
            duration: 3 * phase_duration,
            ..options.clone()
        },
    )?;
    let mut kill_time = 0;
    let (samples, mut report) = thread::scope(|scope| {
        let sampler = scope.spawn(|| collect_samples(cluster, 3 * phase_duration));
        thread::sleep(phase_duration);
        victims().try_for_each(Node::kill)?;
        kill_time = get_unix_microseconds();
        let mut report = Default::default();
        match scenario {
            Scenario::RestartEmpty => victims().try_for_each(|edge| {
                fs::rename(
                    &edge.data_directory,
                    edge.data_directory.with_extension("lost"),
                )
            })?,
            Scenario::Overload => {
                let excess = LoadOptions {
                    rate: 4 * options.rate,
                    seed: !options.seed,
                    ..options.clone()
                };
                report = Load::start(&cluster.get_target(), &excess)?.wait_for_report()?;
            }
            _ => thread::sleep(phase_duration),
        }
        victims().try_for_each(Node::start)?;
        anyhow::Ok((sampler.join().expect("the sampler does not panic")?, report))
    })?;
    report.merge(load.wait_for_report()?);
    print_traffic(cluster, &before, &report)?;
    let phase_seconds = phase_duration.as_secs();
    for (phase, index) in ["normal", "fault", "recovery"].into_iter().zip(0..) {
        let seconds = (start_second + 1 + index * phase_seconds..).take(phase_seconds as usize - 1);
        let totals: Vec<_> = seconds
            .map(|second| report.timeline.get(&second).cloned().unwrap_or_default())
            .collect();
        let megabytes: Vec<_> = totals
            .iter()
            .map(|totals| totals.verified_bytes / 1_000_000)
            .collect();
        println!(
            "{phase}: {} complete, {} refused or failed, goodput {} MB/s, by second {megabytes:?}",
            totals
                .iter()
                .map(|totals| totals.complete_responses)
                .sum::<u64>(),
            totals
                .iter()
                .map(|totals| totals.failed_requests)
                .sum::<u64>(),
            megabytes.iter().sum::<u64>() / megabytes.len() as u64,
        );
    }
    print_samples(&samples, f64::from(arguments.uplink_cap) * 1e6 / 8.0);
    let killed_addresses: Vec<_> = (0..cluster.edges.len())
        .filter(|index| is_victim(*index))
        .map(|index| cluster.addresses[index])
        .collect();
    print_history(&history_path, &killed_addresses, kill_time)?;
    Ok(())
}

fn warm_caches_and_cap_uplink(cluster: &Cluster, arguments: &Arguments) -> Result<()> {
    let corpus = arguments.load.corpus.clone();
    let options = format!(
        "--clients 8 --sequential --downloads {} --duration 10m",
        corpus.count_all_files()
    );
    Load::start(
        &cluster.get_target(),
        &LoadOptions {
            corpus,
            ..options.parse()?
        },
    )?
    .wait_for_report()?;
    for origin in &cluster.origins {
        origin.set_config("admission.uplink_megabits_per_second", arguments.uplink_cap)?;
        origin.kill()?;
        origin.start()?;
    }
    cluster
        .origins
        .iter()
        .try_for_each(Node::wait_until_ready)?;
    // Edges reconnect with a backoff.
    thread::sleep(Duration::from_secs(2));
    Ok(())
}

fn collect_samples(cluster: &Cluster, duration: Duration) -> Result<Samples> {
    let mut samples = Samples::default();
    samples
        .egress_by_origin
        .resize_with(cluster.origins.len(), Vec::new);
    let started_at = Instant::now();
    while started_at.elapsed() < duration {
        for (origin, egress) in cluster.origins.iter().zip(&mut samples.egress_by_origin) {
            egress.push(EgressSample {
                requested_at: Instant::now(),
                sent_bytes: origin
                    .read_metrics()?
                    .sum("splitkey_origin_sent_bytes_total"),
                received_at: Instant::now(),
            });
        }
        for (nodes, peak) in [&cluster.origins, &cluster.edges]
            .into_iter()
            .zip(&mut samples.peak_memory)
        {
            let sizes = nodes
                .iter()
                .filter_map(|node| node.get_process().read_anonymous_memory().ok());
            *peak = sizes.fold(*peak, u64::max);
        }
        thread::sleep(SAMPLE_INTERVAL);
    }
    Ok(samples)
}

fn print_samples(samples: &Samples, cap: f64) {
    let mut peak_rate = 0.0_f64;
    for egress in &samples.egress_by_origin {
        for first in egress {
            let get_seconds = |last: &EgressSample| {
                last.received_at
                    .duration_since(first.requested_at)
                    .as_secs_f64()
            };
            if let Some(last) = egress.iter().find(|last| get_seconds(last) >= 1.0) {
                peak_rate = peak_rate.max((last.sent_bytes - first.sent_bytes) / get_seconds(last));
            }
        }
    }
    let [origin_memory, edge_memory] = samples.peak_memory.map(|size| size / 1_000_000);
    println!(
        "peak egress of an origin in one second: {:.1}% of its cap",
        100.0 * peak_rate / cap
    );
    println!("peak memory: origin {origin_memory} MB, edge {edge_memory} MB");
}

fn print_history(path: &Path, killed_addresses: &[SocketAddr], kill_time: u64) -> Result<()> {
    let (mut refusal_time, mut admitted_count, mut interrupted_count) =
        (Histogram::default(), 0, 0);
    for entry in read_history(path)? {
        if entry.status.is_none_or(|status| status == 503) {
            refusal_time.record(Duration::from_micros(entry.end_time - entry.start_time));
        } else if !killed_addresses.contains(&entry.address) || entry.start_time > kill_time {
            admitted_count += 1;
            interrupted_count += u64::from(entry.outcome != Outcome::Complete);
        }
    }
    println!("refusal time: {refusal_time}");
    println!(
        "admitted on surviving or restarted edges: {admitted_count}, of which {interrupted_count} did not finish"
    );
    Ok(())
}
