//! Scenarios in which demand exceeds capacity. Each starts with warm caches and has three phases:
//! normal load, the fault, and recovery.

use std::{
    collections::HashMap,
    fs,
    net::SocketAddr,
    thread,
    time::{Duration, Instant, SystemTime},
};

use crate::{
    generator::{LoadGenerator, LoadOptions},
    history::Outcome,
    refusals::{RefusalTimes, classify_refusal},
};
use crate::{
    history::{HistoryEntry, get_unix_microseconds, read_history},
    report::Merge,
};
use anyhow::Result;
use splitkey_harness::{Cluster, Node, Signal};

use super::{Arguments, Scenario, origin_share::print_traffic};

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
    // The report counts by Unix second, so the phases begin at whole seconds.
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let start_second = now.as_secs() + 1;
    thread::sleep(Duration::from_secs(start_second) - now);
    let load = LoadGenerator::start(
        &cluster.get_target(),
        &LoadOptions {
            duration: 3 * phase_duration,
            ..options.clone()
        },
    )?;
    let mut exit_times = HashMap::new();
    let (samples, mut report) = thread::scope(|scope| {
        let sampler = scope.spawn(|| collect_samples(cluster, 3 * phase_duration));
        thread::sleep(phase_duration);
        victims().for_each(|edge| edge.get_process().send_signal(Signal::KILL));
        for index in (0..cluster.edges.len()).filter(|index| is_victim(*index)) {
            cluster.edges[index].kill()?;
            exit_times.insert(cluster.addresses[index], get_unix_microseconds());
        }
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
                report = LoadGenerator::start(&cluster.get_target(), &excess)?.wait_for_report()?;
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
        let seconds = (start_second + index * phase_seconds..).take(phase_seconds as usize);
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
    let cap = f64::from(arguments.uplink_cap) * 1e6 / 8.0;
    print_samples(&samples, cap);
    print_fault_egress(&samples, cap, phase_duration);
    let history = read_history(&history_path)?;
    print_history(&history, &exit_times);
    Ok(())
}

fn warm_caches_and_cap_uplink(cluster: &Cluster, arguments: &Arguments) -> Result<()> {
    let corpus = arguments.load.corpus.clone();
    let options = format!(
        "--clients 8 --sequential --downloads {} --duration 10m",
        corpus.count_all_files()
    );
    let options = LoadOptions {
        corpus,
        ..options.parse()?
    };
    LoadGenerator::start(&cluster.get_target(), &options)?.wait_for_report()?;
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

/// Prints each origin's mean egress in the fault phase, as a percentage of `cap`.
fn print_fault_egress(samples: &Samples, cap: f64, phase_duration: Duration) {
    let percentages = samples.egress_by_origin.iter().filter_map(|egress| {
        let [first, last] = [1, 2].map(|phase_count| {
            let time = egress[0].requested_at + phase_count * phase_duration;
            egress.iter().find(|sample| sample.requested_at >= time)
        });
        let seconds = (last?.requested_at - first?.requested_at).as_secs_f64();
        Some(100.0 * (last?.sent_bytes - first?.sent_bytes) / seconds / cap)
    });
    let percentages: Vec<_> = percentages.collect();
    println!("egress of each origin in the fault phase: {percentages:.1?}% of its cap");
}

/// `exit_times` holds when each killed edge was seen to have exited.
fn print_history(history: &[HistoryEntry], exit_times: &HashMap<SocketAddr, u64>) {
    let (mut refusal_times, mut admitted_count, mut interrupted_count) =
        (RefusalTimes::default(), 0, 0);
    for entry in history {
        let exit_time = exit_times.get(&entry.address);
        let is_survivor = exit_time.is_none_or(|time| entry.start_time > *time);
        match classify_refusal(entry) {
            Some(kind) if is_survivor => refusal_times.record_entry(kind, entry),
            // The kernel frees a killed process's memory before it closes the sockets.
            Some(_) => refusal_times.record_entry("edge that was then killed", entry),
            None if is_survivor => {
                admitted_count += 1;
                interrupted_count += u64::from(entry.outcome != Outcome::Complete);
            }
            None => {}
        }
    }
    print!("time to refusal or failure:\n{refusal_times}");
    println!(
        "admitted on surviving or restarted edges: {admitted_count}, of which {interrupted_count} did not finish"
    );
}
