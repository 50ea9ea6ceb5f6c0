//! Measures the origin where a closed-loop throughput benchmark cannot.

use std::{
    fs,
    num::NonZeroU64,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread::{scope, sleep},
    time::{Duration, Instant},
};

use crate::{
    generator::{LoadGenerator, LoadOptions},
    history::read_history,
    refusals::{RefusalTimes, classify_refusal},
    report::{Histogram, Report},
};
use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use splitkey_harness::corpus::FileKind;
use splitkey_harness::{Cluster, ClusterOptions, Mode, Node};

use super::{isolation::pin_process, measurement::SENT_BYTES};

const PACKAGES: &str = "--packages 200 --indexes 0 --images 0 --package-size 59kB";
/// The part of an overload that has a thread of its own. The other threads' refusal times include
/// their wait behind thousands of downloads.
const PROBE_RATE: u64 = 50;
/// The duration averages over the 20% by which a shared CPU's speed varies between seconds. More
/// downloads are in flight than a worker queues in a burst, so that it has to refuse the rest.
const HANDSHAKE_OVERLOAD: &str =
    "--package-size 1kB --new-connections 1 --duration 12s --max-in-flight 18000";

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Scenario {
    /// Time to the first byte at a 100 ms round trip, beside cold images
    WideArea,
    /// 10,000 clients connect at once
    HandshakeBurst,
    /// Listings of up to a million entries, beside packages
    Listing,
    UplinkOverload,
    HandshakeOverload,
    PackageTagOverload,
    ImageTagOverload,
    PassthroughOverload,
    EdgeOverload,
}

pub fn run_scenario(scenario: Scenario) -> Result<()> {
    let overload_origin = |arguments| measure_origin_overload(&format!("{scenario:?}"), arguments);
    match scenario {
        Scenario::WideArea => measure_wide_area_latency(),
        Scenario::HandshakeBurst => measure_handshake_burst(),
        Scenario::Listing => measure_listings(),
        Scenario::UplinkOverload => measure_uplink_overload(),
        Scenario::HandshakeOverload => overload_origin(HANDSHAKE_OVERLOAD),
        Scenario::PackageTagOverload => overload_origin("--package-size 1MB --zipf 0"),
        Scenario::ImageTagOverload => overload_origin("--packages 40 --package-size 8MB --zipf 0"),
        Scenario::PassthroughOverload => measure_passthrough_overload(),
        Scenario::EdgeOverload => measure_edge_overload(),
    }
}

fn start_load(cluster: &Cluster, arguments: &str) -> Result<LoadGenerator> {
    LoadGenerator::start(
        &cluster.get_target(),
        &format!("{PACKAGES} {arguments}").parse()?,
    )
}

fn run_load(cluster: &Cluster, arguments: &str) -> Result<Report> {
    let report = start_load(cluster, arguments)?.wait_for_report()?;
    report.ensure_correct()?;
    Ok(report)
}

/// Starts a cluster with the corpus of `arguments`, whose packages are cached.
fn start_warm_cluster(options: ClusterOptions, arguments: &str) -> Result<Cluster> {
    let cluster = Cluster::start_with(options)?;
    let corpus = format!("{PACKAGES} {arguments}")
        .parse::<LoadOptions>()?
        .corpus;
    cluster.publish_corpus(&corpus, 1)?;
    for edge_index in 0..cluster.edges.len() {
        let mut client = cluster.connect(edge_index, Mode::Sha1)?;
        for index in 0..corpus.packages {
            client.get(&corpus.get_file(FileKind::Package, index).path, &[])?;
        }
    }
    Ok(cluster)
}

fn format_quantiles(histogram: &Histogram) -> String {
    let [median, tail] =
        [0.5, 0.99].map(|quantile| histogram.get_quantile(quantile).unwrap_or_default());
    format!(
        "p50 {median:.1?}, p99 {tail:.1?} of {}",
        histogram.count_samples()
    )
}

/// Calls a sampler every 20 ms on each thread during `run`, and collects the durations that they return.
fn sample_during<T, S: FnMut() -> Result<Option<Duration>>>(
    thread_count: usize,
    create_sampler: impl Fn() -> Result<S> + Sync,
    run: impl FnOnce() -> Result<T>,
) -> Result<(T, Histogram)> {
    let is_finished = AtomicBool::new(false);
    let histogram = parking_lot::Mutex::new(Histogram::default());
    let sample_repeatedly = || -> Result<()> {
        let mut sample = create_sampler()?;
        while !is_finished.load(SeqCst) {
            if let Some(duration) = sample()? {
                histogram.lock().record(duration);
            }
            sleep(Duration::from_millis(20));
        }
        Ok(())
    };
    let result = scope(|scope| {
        let samplers: Vec<_> = (0..thread_count)
            .map(|_| scope.spawn(sample_repeatedly))
            .collect();
        let result = run();
        is_finished.store(true, SeqCst);
        samplers
            .into_iter()
            .try_for_each(|sampler| sampler.join().unwrap())?;
        result
    })?;
    Ok((result, histogram.into_inner()))
}

/// Measures the time to the first body byte of a cached package, on open connections, during `run`.
fn measure_first_byte_during<T>(
    cluster: &Cluster,
    run: impl FnOnce() -> Result<T>,
) -> Result<(T, Histogram)> {
    let path = &PACKAGES
        .parse::<LoadOptions>()?
        .corpus
        .get_file(FileKind::Package, 0)
        .path;
    let create_sampler = || {
        let mut client = cluster.connect(0, Mode::Sha256)?;
        Ok(move || {
            let start = Instant::now();
            client.send_request("GET", path, &[])?;
            let head = client.read_head()?;
            ensure!(
                head.status == 200,
                "a cached package got status {}",
                head.status
            );
            client.read_bytes(1)?;
            let duration = start.elapsed();
            client.read_bytes(head.get_body_length()? - 1)?;
            Ok(Some(duration))
        })
    };
    sample_during(16, create_sampler, run)
}

fn measure_wide_area_latency() -> Result<()> {
    const IMAGES: &str = "--images 8 --image-size 128MiB --mix image --zipf 0";
    let options =
        ClusterOptions::new(3, 1).with_origin_setting("admission.uplink_megabits_per_second=200");
    let cluster = start_warm_cluster(options, IMAGES)?;
    let _proxies = [
        cluster.delay_paths_to_origins(&cluster.origins, Duration::from_millis(1))?,
        cluster.delay_paths_to_origins(&cluster.edges, Duration::from_millis(100))?,
    ];
    for (name, arguments) in [
        ("packages only", "--rate 50".into()),
        (
            "cold images",
            format!("{IMAGES} --clients 32 --modes sha1,sha256,tls13"),
        ),
    ] {
        let sent_length = cluster.read_metrics()?.sum(SENT_BYTES);
        let run = || run_load(&cluster, &format!("{arguments} --duration 8s --drain 0s"));
        let (report, times) = measure_first_byte_during(&cluster, run)?;
        println!(
            "wide-area, {name}: first byte {}; origins sent {:.0} MB, clients verified {} MB",
            format_quantiles(&times),
            (cluster.read_metrics()?.sum(SENT_BYTES) - sent_length) / 1e6,
            report.measured.verified_bytes / 1_000_000
        );
    }
    Ok(())
}

/// Offers 5 times `capacity` downloads per second and prints the goodput after a warmup of 5 s.
fn offer_load(cluster: &Cluster, name: &str, capacity: f64, arguments: &str) -> Result<()> {
    let origin = &cluster.origins[0];
    let directory = cluster.create_directory()?;
    let options = LoadOptions {
        rate: (capacity * 5.0) as u64 - PROBE_RATE,
        history: Some(directory.join("load")),
        ..format!("{PACKAGES} --warmup 5s --duration 4s --retries 0 --threads 12 {arguments}")
            .parse()?
    };
    let probe_options = LoadOptions {
        rate: PROBE_RATE,
        history: Some(directory.join("probe")),
        threads: NonZeroU64::MIN,
        seed: !options.seed,
        ..options.clone()
    };
    let loads = [&options, &probe_options]
        .map(|options| LoadGenerator::start(&cluster.get_target(), options));
    let mut samples = Vec::new();
    for _ in 0..10 * (options.warmup + options.duration).as_secs() {
        samples.push((
            Instant::now(),
            origin.read_metrics()?.sum(SENT_BYTES),
            Instant::now(),
        ));
        sleep(Duration::from_millis(100));
    }
    let peak_rate = (samples.iter().zip(&samples[10..]))
        .map(|(first, last)| (last.1 - first.1) / (last.2 - first.0).as_secs_f64())
        .fold(0.0, f64::max);
    let origin_memory = origin.get_process().read_anonymous_memory()?;
    let edge_memory = cluster.edges[0].get_process().read_anonymous_memory()?;
    let reports = loads.into_iter().map(|load| load?.wait_for_report());
    let report = reports.collect::<Result<Report>>()?;
    report.ensure_correct()?;
    let histories = [
        ("load", read_history(&directory.join("load"))?),
        ("probe", read_history(&directory.join("probe"))?),
    ];
    // A download's time counts from its scheduled arrival.
    let [load_end, probe_end] = (histories.each_ref()).map(|(_, entries)| {
        entries
            .iter()
            .map(|entry| entry.start_time)
            .max()
            .unwrap_or(0)
    });
    let lag = Duration::from_micros(load_end.saturating_sub(probe_end));
    if lag > Duration::from_secs(1) {
        println!(
            "WARNING: the generator fell {lag:.1?} behind its schedule of {} downloads/s, so it offered \
             less, and the download times below are its own queue. Give it more CPUs.",
            options.rate
        );
    }
    let byte_capacity = capacity * options.corpus.get_file(FileKind::Package, 0).size as f64;
    let percent_by_second: Vec<_> = (report.timeline.values())
        .map(|totals| (totals.verified_bytes as f64 / byte_capacity * 100.0) as u64)
        .collect();
    println!(
        "{name} at 5x of {capacity:.0}/s: goodput {:.1}%, by second {percent_by_second:?}\n  \
         {} did not finish; peak {:.2} Mbit/s; origin {} MB, edge {} MB; served {}",
        report.measured.verified_bytes as f64 / options.duration.as_secs_f64() / byte_capacity
            * 100.0,
        report.interrupted_responses + report.unfinished_responses,
        peak_rate * 8e-6,
        origin_memory / 1_000_000,
        edge_memory / 1_000_000,
        format_quantiles(
            &report
                .download_time
                .into_values()
                .next()
                .unwrap_or_default()
        ),
    );
    for (generator, entries) in histories {
        let mut refusal_times = RefusalTimes::default();
        for entry in entries {
            if let Some(kind) = classify_refusal(&entry) {
                refusal_times.record_entry(kind, &entry);
            }
        }
        print!(" refusals of the {generator}:\n{refusal_times}");
    }
    Ok(())
}

fn measure_uplink_overload() -> Result<()> {
    let options =
        ClusterOptions::new(1, 4).with_origin_setting("admission.uplink_megabits_per_second=10");
    let cluster = start_warm_cluster(options, "")?;
    let sent_length = cluster.read_metrics()?.sum(SENT_BYTES);
    let download_count = run_load(&cluster, "--rate 1000 --duration 3s")?
        .sum_timeline()
        .complete_responses;
    let cost = (cluster.read_metrics()?.sum(SENT_BYTES) - sent_length) / download_count as f64;
    offer_load(&cluster, "10 Mbit/s uplink", 10e6 / 8.0 / cost, "")
}

fn measure_passthrough_overload() -> Result<()> {
    const ARGUMENTS: &str = "--package-size 200kB --modes tls13";
    let options = ClusterOptions::new(1, 4)
        .with_origin_setting("admission.passthrough_base_rate=100MB")
        .with_origin_setting("admission.passthrough_burst=100MB");
    let cluster = start_warm_cluster(options, ARGUMENTS)?;
    offer_load(&cluster, "100 MB/s of passthrough", 500.0, ARGUMENTS)
}

/// The small cache makes the origin read and verify what it tags, so that it saturates before the
/// edges and clients on the same machine do.
fn measure_origin_overload(name: &str, arguments: &str) -> Result<()> {
    let options = ClusterOptions::new(1, 4)
        .with_origin_setting("workers=1")
        .with_origin_setting("tagging.memory_cache_size=16MB");
    let cluster = start_warm_cluster(options, arguments)?;
    overload_one_cpu(&cluster, &cluster.origins[0], name, arguments)
}

fn measure_edge_overload() -> Result<()> {
    const ARGUMENTS: &str = "--packages 50 --package-size 2MB";
    let options = ClusterOptions::new(1, 1).with_edge_setting("relay.workers=1");
    let cluster = start_warm_cluster(options, ARGUMENTS)?;
    overload_one_cpu(&cluster, &cluster.edges[0], "edge-overload", ARGUMENTS)
}

/// Gives `node` one CPU of its own. Its capacity is the throughput of a closed loop.
fn overload_one_cpu(cluster: &Cluster, node: &Node, name: &str, arguments: &str) -> Result<()> {
    let all_cpus = sched_getaffinity(None)?;
    let (mut node_cpus, mut other_cpus) = (CpuSet::new(), all_cpus);
    let cpu = sched_getcpu();
    node_cpus.set(cpu);
    other_cpus.unset(cpu);
    for other in cluster.origins.iter().chain(&cluster.edges) {
        let cpus = if other.name == node.name {
            &node_cpus
        } else {
            &other_cpus
        };
        pin_process(&other.get_process(), cpus)?;
    }
    sched_setaffinity(None, &other_cpus)?;
    let closed_loop = format!("--clients 64 --warmup 1s --duration 3s --threads 12 {arguments}");
    let seconds = closed_loop.parse::<LoadOptions>()?.duration.as_secs();
    let measure_capacity = || {
        let report = run_load(cluster, &closed_loop)?;
        anyhow::Ok(report.measured.complete_responses as f64 / seconds as f64)
    };
    offer_load(cluster, name, measure_capacity()?, arguments)?;
    println!(" capacity afterwards: {:.0}/s", measure_capacity()?);
    Ok(sched_setaffinity(None, &all_cpus)?)
}

/// Connects 10,000 clients at once, as after the failure of an edge. They do not retry.
fn measure_handshake_burst() -> Result<()> {
    const ARGUMENTS: &str =
        "--package-size 1kB --new-connections 1 --clients 10000 --downloads 10000";
    let options = ClusterOptions::new(1, 4).with_origin_setting("workers=4");
    let cluster = start_warm_cluster(options, ARGUMENTS)?;
    let report = run_load(&cluster, &format!("{ARGUMENTS} --retries 0 --threads 12"))?;
    let complete_count = report.sum_timeline().complete_responses;
    let times = report
        .download_time
        .into_values()
        .next()
        .unwrap_or_default();
    println!(
        "handshake burst: {complete_count} of 10000 served, {}",
        format_quantiles(&times)
    );
    Ok(())
}

fn measure_listings() -> Result<()> {
    let cluster = start_warm_cluster(
        ClusterOptions::new(1, 1).with_origin_setting("workers=1"),
        "",
    )?;
    for entry_count in [100, 10_000, 1_000_000] {
        let tree = tempfile::tempdir_in("/dev/shm")?;
        let directory = tree.path().join(entry_count.to_string());
        fs::create_dir(&directory)?;
        for index in 0..entry_count {
            fs::write(
                directory.join(format!("package-{index}_1.0+b1_amd64.deb")),
                "",
            )?;
        }
        cluster.publish_directory(tree.path())?;
        let mut client = cluster.connect(0, Mode::Sha256)?;
        let download_listing = || {
            sleep(Duration::from_millis(100));
            let start = Instant::now();
            client.send_request("GET", &format!("/{entry_count}/"), &[])?;
            let length = client.read_head()?.get_body_length()?;
            let head_time = start.elapsed();
            client.read_bytes(length)?;
            Ok(format!(
                "{length} bytes, head {head_time:.1?}, end {:.1?}",
                start.elapsed()
            ))
        };
        let (summary, times) = measure_first_byte_during(&cluster, download_listing)?;
        println!(
            "listing of {entry_count}: {summary}; packages beside it {}",
            format_quantiles(&times)
        );
    }
    Ok(())
}
