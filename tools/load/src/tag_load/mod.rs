//! A load-generating edge. Its simulated clients make real handshakes and requests and drain their
//! responses at a set rate. It verifies a sample of the tags and moves no content, so it measures
//! tag capacity, not delivered bytes. When an origin closes a link, its downloads move to the others.

mod client;
mod link;

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use openssl::ssl::SslContext;
use splitkey_harness::{
    corpus::Corpus,
    dev_cluster::{Metrics, Process},
    tls::Mode,
};
use splitkey_link::{CredentialFiles, Credentials, Endpoint, Protocol, Role};
use tokio::{sync::mpsc, task::JoinSet};

/// Measures how fast origins tag the images of a corpus that `splitkey-load` generated.
#[derive(clap::Args)]
pub struct Arguments {
    /// An edge's configuration, of which only `credentials` and `origins` are read; repeat for more edges
    #[arg(long, required = true)]
    edge_config: Vec<PathBuf>,
    /// An origin to load; repeatable [default: the configuration's origins]
    #[arg(long, value_name = "NAME=HOST:PORT", value_parser = parse_endpoint)]
    origin: Vec<Endpoint>,
    /// Certificate of the CA that signed the site's certificate
    #[arg(long)]
    cacert: PathBuf,
    /// The site's host name
    #[arg(long, default_value = "localhost")]
    hostname: String,
    /// The published version of the corpus
    #[arg(long, default_value_t = 1)]
    content_version: u32,
    /// Number of concurrent downloads
    #[arg(long, default_value_t = 1000)]
    clients: u64,
    /// Number of links, spread over the edges and origins
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u64).range(1..))]
    links: u64,
    /// Mean bytes per second of a client; each has 0.25 to 1.75 times this [default: unlimited]
    #[arg(long)]
    client_rate: Option<ByteSize>,
    /// MAC algorithms, which are equally frequent
    #[arg(long, value_delimiter = ',', default_value = "sha1,sha256")]
    modes: Vec<Mode>,
    /// One in this many content tags is verified; the tags of all response headers are
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    sample_interval: u32,
    /// Clients connect evenly over this time, each at a random offset of its image
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    ramp: Duration,
    /// Time before the measurement, the ramp included
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    warmup: Duration,
    /// Length of the measurement
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Number of consecutive measurements
    #[arg(long, default_value_t = 1)]
    intervals: u32,
    /// At this time every download discards all but a second of its tags and attaches again, as if its origin had died
    #[arg(long, value_parser = humantime::parse_duration)]
    attach_after: Option<Duration>,
    /// A local origin process whose CPU time and memory to report; repeatable
    #[arg(long)]
    origin_pid: Vec<u32>,
    /// An origin's metrics address, for its disk reads; repeatable
    #[arg(long)]
    origin_metrics: Vec<SocketAddr>,
    #[command(flatten)]
    corpus: Corpus,
}

#[derive(serde::Deserialize)]
struct EdgeConfig {
    credentials: CredentialFiles,
    origins: Vec<Endpoint>,
}

const RESERVE_SECONDS: [f64; 3] = [0.0, 8.0, 60.0];

#[derive(Default)]
struct Counters {
    tagged_bytes: AtomicU64,
    drained_bytes: AtomicU64,
    link_bytes: AtomicU64,
    verified_tags: AtomicU64,
    /// Connections that the origin refused, closed or answered with 503.
    failures: AtomicU64,
    /// Downloads whose link was closed.
    moved_downloads: AtomicU64,
    longest_stall_milliseconds: AtomicU64,
    /// Samples of downloads whose tags last for each of [`RESERVE_SECONDS`].
    reserve_samples: [AtomicU64; RESERVE_SECONDS.len()],
}

/// What all links share.
struct Run {
    arguments: Arguments,
    tls_contexts: Vec<SslContext>,
    counters: Counters,
}

/// The origins' cumulative use of resources.
struct Usage {
    time: Instant,
    cpu_seconds: f64,
    memory_bytes: u64,
    disk_bytes: f64,
}

fn parse_endpoint(text: &str) -> Result<Endpoint> {
    let (name, address) = text.split_once('=').context("expected NAME=HOST:PORT")?;
    Ok(Endpoint {
        name: name.into(),
        address: address.into(),
    })
}

fn load_edge(path: &Path) -> Result<(Credentials, Vec<Endpoint>)> {
    let EdgeConfig {
        credentials: mut files,
        origins,
    } = toml::from_str(&std::fs::read_to_string(path)?)?;
    for file in [
        &mut files.ca_certificate,
        &mut files.certificate,
        &mut files.private_key,
    ] {
        *file = path.with_file_name(&file);
    }
    Ok((Credentials::load(&files)?, origins))
}

fn read_usage(arguments: &Arguments) -> Result<Usage> {
    let metrics = Metrics::fetch(arguments.origin_metrics.iter().copied())?;
    let disk_bytes = metrics.sum("splitkey_origin_disk_read_bytes_total");
    let mut usage = Usage {
        time: Instant::now(),
        cpu_seconds: 0.0,
        memory_bytes: 0,
        disk_bytes,
    };
    for &pid in &arguments.origin_pid {
        let process = Process::open(pid)?;
        usage.cpu_seconds += process.read_cpu_time()?.as_secs_f64();
        usage.memory_bytes += process.read_anonymous_memory()?;
    }
    Ok(usage)
}

async fn measure_run(run: &Run) -> Result<()> {
    let idle = read_usage(&run.arguments)?;
    tokio::time::sleep(run.arguments.warmup).await;
    for _ in 0..run.arguments.intervals {
        measure_interval(run, &idle).await?;
    }
    Ok(())
}

async fn measure_interval(run: &Run, idle: &Usage) -> Result<()> {
    let Run {
        arguments,
        counters,
        ..
    } = run;
    let take_counters = || {
        [
            &counters.tagged_bytes,
            &counters.drained_bytes,
            &counters.link_bytes,
            &counters.verified_tags,
            &counters.failures,
            &counters.moved_downloads,
            &counters.longest_stall_milliseconds,
        ]
        .map(|counter| counter.swap(0, Relaxed) as f64)
    };
    let take_samples =
        || (counters.reserve_samples.each_ref()).map(|count| count.swap(0, Relaxed) as f64);
    let start = read_usage(arguments)?;
    take_counters();
    take_samples();
    tokio::time::sleep(arguments.duration).await;
    let end = read_usage(arguments)?;
    let [
        tagged,
        drained,
        link_bytes,
        verified_tags,
        failures,
        moved_downloads,
        longest_stall,
    ] = take_counters();

    let seconds = (end.time - start.time).as_secs_f64();
    println!("tags verified: {verified_tags}");
    println!("refused or closed connections: {failures}");
    println!("downloads of closed links: {moved_downloads}");
    println!("longest stall ms: {longest_stall}");
    let samples = take_samples();
    println!("mean downloads: {:.0}", samples[0] / seconds);
    for (seconds, count) in RESERVE_SECONDS.iter().zip(samples).skip(1) {
        println!(
            "% with {seconds} s of tags: {:.1}",
            100.0 * count / samples[0]
        );
    }
    println!("tagged GB/s: {:.2}", tagged / seconds / 1e9);
    println!("drained GB/s: {:.2}", drained / seconds / 1e9);
    println!(
        "frame bytes, % of drained: {:.3}",
        100.0 * link_bytes / drained
    );
    if !arguments.origin_metrics.is_empty() {
        println!(
            "disk/tagged bytes: {:.3}",
            (end.disk_bytes - start.disk_bytes) / tagged
        );
    }
    if !arguments.origin_pid.is_empty() {
        let cpu_seconds = end.cpu_seconds - start.cpu_seconds;
        println!(
            "origin memory growth MiB: {}",
            end.memory_bytes.saturating_sub(idle.memory_bytes) >> 20
        );
        println!("origin cores: {:.2}", cpu_seconds / seconds);
        println!("tagged GB/CPU-s: {:.2}", tagged / cpu_seconds / 1e9);
        println!("drained GB/CPU-s: {:.2}", drained / cpu_seconds / 1e9);
    }
    ensure!(
        verified_tags > 0.0,
        "no tag was verified during the measurement"
    );
    Ok(())
}

#[tokio::main]
pub async fn run_tag_load(arguments: Arguments) -> Result<()> {
    ensure!(
        !arguments.modes.contains(&Mode::Tls13),
        "--modes: tls13 has no tags"
    );
    ensure!(
        arguments.corpus.images > 0 && arguments.corpus.image_size > 0,
        "--images and --image-size must be positive"
    );
    let tls_contexts = (arguments.modes.iter())
        .map(|mode| Ok(mode.create_context_builder(&arguments.cacert)?.build()))
        .collect::<Result<_>>()?;
    let mut routes = Vec::new();
    for (edge_index, path) in arguments.edge_config.iter().enumerate() {
        let (credentials, origins) =
            load_edge(path).with_context(|| format!("cannot load {}", path.display()))?;
        let origins = if arguments.origin.is_empty() {
            &origins
        } else {
            &arguments.origin
        };
        routes.extend(
            origins
                .iter()
                .map(|origin| (edge_index, credentials.clone(), origin.clone())),
        );
    }
    let run = Arc::new(Run {
        arguments,
        tls_contexts,
        counters: Counters::default(),
    });
    let mut links = JoinSet::new();
    let mut senders = vec![Vec::new(); run.arguments.edge_config.len()];
    let routes = (0..run.arguments.links).zip(routes.iter().cycle());
    let routes = Vec::from_iter(routes.map(|(link_index, route)| {
        let (sender, receiver) = mpsc::unbounded_channel();
        senders[route.0].push(sender);
        (link_index, route, receiver)
    }));
    let streams = try_join_all(routes.iter().map(async |(_, (_, credentials, origin), _)| {
        let stream = credentials.connect(origin, Role::Origin, Protocol::Relay);
        (stream.await).with_context(|| format!("cannot connect to {origin}"))
    }))
    .await?;
    for ((link_index, (edge_index, ..), receiver), stream) in routes.into_iter().zip(streams) {
        let edge_senders = senders[*edge_index].clone();
        let run = Arc::clone(&run);
        links.spawn(link::run_link(
            run,
            link_index,
            stream,
            receiver,
            edge_senders,
        ));
    }
    let join_links = async {
        while let Some(result) = links.join_next().await {
            result??;
        }
        bail!("the origins closed all links")
    };
    tokio::select! {
        result = measure_run(&run) => result,
        result = join_links => result,
    }
}
