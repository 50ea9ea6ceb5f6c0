//! Publishes at a fixed rate into eight origins in four regions, while clients in each region read both
//! unchanged paths and those that have just changed. All files are written under `TMPDIR`.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    process::Command,
    sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::SeqCst},
    thread::{scope, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use splitkey_harness::{
    Client, Cluster, ClusterOptions, Mode, Node, Proxy, RunCommand, identify_version, wait_until,
    write_file,
};

const REGION_COUNT: usize = 4;
const ORIGINS_PER_REGION: usize = 2;
/// Between Europe, the east and the west of North America, and Asia.
const ROUND_TRIP_MILLISECONDS: [[u64; REGION_COUNT]; REGION_COUNT] = [
    [0, 90, 140, 180],
    [90, 0, 60, 180],
    [140, 60, 0, 140],
    [180, 180, 140, 0],
];
/// Between the origins of one region.
const REGIONAL_ROUND_TRIP: Duration = Duration::from_millis(2);
/// Each publish changes the next project, so concurrent ones have disjoint paths.
const PROJECT_COUNT: usize = 1000;
const STATIC_FILE_COUNT: usize = 200;
const FILE_SIZE: u64 = 2000;
const CONNECTIONS_PER_EDGE: usize = 8;
/// A run prints this many lines about the origins' resources.
const SAMPLE_COUNT: u32 = 10;
/// Of each kind of failure.
const MAX_PRINTED_FAILURE_COUNT: usize = 5;

#[derive(clap::Args)]
pub struct PublishRateOptions {
    /// Numbers of archives. Each gets a new cluster
    #[arg(value_delimiter = ',', default_value = "1,20")]
    archive_counts: Vec<usize>,
    /// Publishes per second
    #[arg(long, default_value_t = 20.0)]
    rate: f64,
    /// Time for which publishes run
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Time without publishes, both before and after
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    baseline: Duration,
    /// Requests per second for unchanged paths, in all
    #[arg(long, default_value_t = 1000.0)]
    request_rate: f64,
    /// A publish that is due while this many are running fails. Each is a process on this machine
    #[arg(long, default_value_t = 400)]
    max_running: usize,
    /// Regions that the publishers take in turn
    #[arg(long, value_delimiter = ',', default_value = "0,1,2,3", value_parser = clap::value_parser!(u8).range(..4))]
    publisher_regions: Vec<u8>,
    /// Sets a dotted configuration key on every origin
    #[arg(long, value_name = "KEY=VALUE")]
    origin_set: Vec<String>,
}

#[derive(Clone, Copy)]
struct Publish {
    generation: u64,
    /// Counts the publishes from 1. It is the version of the project's index.
    version: u32,
    region: usize,
    start_time: Instant,
    duration: Duration,
}

/// The context of an error. The most serious kind is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum FailureKind {
    StaleResponse,
    /// Other content, or a status other than 200 and 503.
    WrongResponse,
    Rollback,
    RefusedRequest,
    /// No complete response.
    FailedRequest,
    FailedPublish,
    /// `--max-running` was reached.
    SkippedPublish,
    Sampling,
    AbortedRun,
}

impl std::fmt::Display for FailureKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{self:?}")
    }
}

/// Error messages by kind.
#[derive(Default)]
struct Failures(BTreeMap<FailureKind, Vec<String>>);

impl Failures {
    /// `default_kind` is for an `error` without a [`FailureKind`] as its context.
    fn add_error(&mut self, default_kind: FailureKind, error: anyhow::Error) {
        let kind = error.downcast_ref().copied().unwrap_or(default_kind);
        self.0.entry(kind).or_default().push(format!("{error:#}"));
    }

    fn format_counts(&self) -> String {
        let counts = self.0.iter().map(|(kind, messages)| (kind, messages.len()));
        let counts = BTreeMap::from_iter(counts);
        format!("{} failures {counts:?}", counts.values().sum::<usize>())
    }

    fn check_empty(&self) -> Result<()> {
        let messages = (self.0.values())
            .flat_map(|messages| messages.iter().take(MAX_PRINTED_FAILURE_COUNT))
            .map(String::as_str);
        ensure!(
            self.0.is_empty(),
            "{}\n{}",
            self.format_counts(),
            Vec::from_iter(messages).join("\n")
        );
        Ok(())
    }
}

struct Run<'a> {
    cluster: &'a Cluster,
    options: &'a PublishRateOptions,
    archive_count: usize,
    /// By region.
    publisher_configs: Vec<PathBuf>,
    /// By project.
    confirmed_versions: Vec<AtomicU32>,
    last_confirmed_project: AtomicUsize,
    publishes: Mutex<Vec<Publish>>,
    failures: Mutex<Failures>,
    reconnection_count: AtomicUsize,
    running_count: AtomicUsize,
    /// Of the requests for unchanged paths since the last sample.
    recent_request_times: Mutex<Vec<Duration>>,
}

fn get_round_trip_time(source_region: usize, target_region: usize) -> Duration {
    Duration::from_millis(ROUND_TRIP_MILLISECONDS[source_region][target_region])
}

fn get_percentile(sorted: &[Duration], percent: f64) -> Duration {
    let index = (sorted.len().saturating_sub(1) as f64 * percent / 100.0) as usize;
    sorted.get(index).copied().unwrap_or_default()
}

/// Prints the distribution of `times`, and returns its 99th percentile.
fn print_times(title: &str, mut times: Vec<Duration>) -> Duration {
    times.sort();
    let [p50, p99, p999, maximum] =
        [50.0, 99.0, 99.9, 100.0].map(|own| get_percentile(&times, own));
    let count = times.len();
    println!("{title}: {count}, p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, max {maximum:.2?}");
    p99
}

/// Returns a proxy to `origin` with `round_trip_time`.
fn start_delay(origin: &Node, round_trip_time: Duration) -> Result<Proxy> {
    let address: String = origin.read_config()?["link_address"].clone().try_into()?;
    let proxy = Proxy::start(address.parse()?)?;
    proxy.set_delay(round_trip_time / 2);
    Ok(proxy)
}

/// Returns the `origins` of a configuration in `region`, with a delay to each that is not local.
fn delay_origins(
    cluster: &Cluster,
    region: usize,
    own_origin: Option<usize>,
    proxies: &mut Vec<Proxy>,
) -> Result<toml::Value> {
    let mut endpoints = cluster.edges[0].read_config()?["origins"].clone();
    for (index, origin) in cluster.origins.iter().enumerate() {
        let mut round_trip_time = get_round_trip_time(region, index / ORIGINS_PER_REGION);
        if own_origin.is_some_and(|own| own != index) {
            round_trip_time = round_trip_time.max(REGIONAL_ROUND_TRIP);
        }
        endpoints[index]["address"] = match round_trip_time.is_zero() {
            true => origin.read_config()?["link_address"].clone(),
            false => {
                let proxy = start_delay(origin, round_trip_time)?;
                let address = proxy.address.to_string();
                proxies.push(proxy);
                address.into()
            }
        };
    }
    Ok(endpoints)
}

/// Restarts every node with the delays of its region. Returns a publisher's configuration for each region.
fn add_delays(cluster: &Cluster, proxies: &mut Vec<Proxy>) -> Result<Vec<PathBuf>> {
    let origins = (cluster.origins.iter().enumerate())
        .map(|(index, node)| (node, index / ORIGINS_PER_REGION, Some(index)));
    let edges = (cluster.edges.iter().enumerate()).map(|(index, node)| (node, index, None));
    for (node, region, own_origin) in origins.chain(edges) {
        node.set_config(
            "origins",
            delay_origins(cluster, region, own_origin, proxies)?,
        )?;
        node.restart()?;
    }
    let mut config: toml::Table = fs::read_to_string(&cluster.admin_config)?.parse()?;
    let paths = (0..REGION_COUNT).map(|region| {
        config["origins"] = delay_origins(cluster, region, None, proxies)?;
        let path = (cluster.admin_config).with_file_name(format!("admin-{region}.toml"));
        fs::write(&path, config.to_string())?;
        Ok(path)
    });
    paths.collect()
}

impl Run<'_> {
    fn get_archive(&self, index: usize) -> String {
        format!("/archive-{}", index % self.archive_count)
    }

    /// Returns the path below its archive.
    fn get_index_path(project: usize) -> String {
        format!("/simple/project-{project}/index.json")
    }

    fn get_static_path(index: usize) -> String {
        format!("/packages/static/{index}.whl")
    }

    fn create_command(&self, subcommand: &str, region: usize) -> Command {
        // A publisher has a machine of its own, so it must not take a core from a node or a client.
        let mut command = Command::new("nice");
        command
            .args(["-n", "19"])
            .arg(&self.cluster.binary)
            .args([subcommand, "--config"])
            .arg(&self.publisher_configs[region]);
        command
    }

    /// Publishes `paths` of `archive` with `version`, and returns the generation.
    fn publish_paths(
        &self,
        archive: &str,
        paths: &[String],
        version: u32,
        region: usize,
    ) -> Result<u64> {
        let source = tempfile::tempdir_in(&self.cluster.group.directory)?;
        for path in paths {
            write_file(
                source.path(),
                &format!("{archive}{path}"),
                version,
                FILE_SIZE,
            )?;
        }
        let output = (self.create_command("publish", region))
            .arg(source.path().join(&archive[1..]))
            .args(["--prefix", archive])
            .env("XDG_CACHE_HOME", source.path())
            // Dozens run at once, and each stands for a machine of its own.
            .envs([("RAYON_NUM_THREADS", "2"), ("TOKIO_WORKER_THREADS", "2")])
            .run_checked()?;
        let generation = output.split(' ').nth(1).and_then(|text| text.parse().ok());
        generation.with_context(|| format!("no generation in {output:?}"))
    }

    fn publish_initial_files(&self) -> Result<()> {
        scope(|scope| {
            let threads = Vec::from_iter((0..self.archive_count).map(|archive| {
                let indexes = |count| (archive..count).step_by(self.archive_count);
                let paths = (indexes(PROJECT_COUNT).map(Self::get_index_path))
                    .chain(indexes(STATIC_FILE_COUNT).map(Self::get_static_path));
                let paths = Vec::from_iter(paths);
                scope.spawn(move || self.publish_paths(&self.get_archive(archive), &paths, 0, 0))
            }));
            (threads.into_iter())
                .try_for_each(|thread| thread.join().ok().context("panic")?.map(drop))
        })
    }

    /// Adds a package, and replaces its project's index.
    fn publish_release(&self, version: u32, start_time: Instant) -> Result<()> {
        let (project, regions) = (
            version as usize % PROJECT_COUNT,
            &self.options.publisher_regions,
        );
        let region = regions[rand::random_range(0..regions.len())].into();
        let paths = [
            Self::get_index_path(project),
            format!("/packages/project-{project}/{version}.whl"),
        ];
        let generation = self.publish_paths(&self.get_archive(project), &paths, version, region)?;
        self.confirmed_versions[project].fetch_max(version, SeqCst);
        self.last_confirmed_project.store(project, SeqCst);
        self.publishes.lock().push(Publish {
            generation,
            version,
            region,
            start_time,
            duration: start_time.elapsed(),
        });
        Ok(())
    }

    /// Each publish starts on time, however many are running.
    fn run_publishers(&self) {
        let (start_time, rate) = (Instant::now(), self.options.rate);
        scope(|scope| {
            scope.spawn(|| self.record_failure(FailureKind::Sampling, self.print_samples()));
            for version in 1..=(self.options.duration.as_secs_f64() * rate) as u32 {
                let time = start_time + Duration::from_secs_f64(f64::from(version) / rate);
                sleep(time - Instant::now());
                scope.spawn(move || {
                    let running_count = self.running_count.fetch_add(1, SeqCst);
                    let result = match running_count < self.options.max_running {
                        true => self.publish_release(version, time),
                        false => Err(anyhow!("{running_count} publishes are still running")
                            .context(FailureKind::SkippedPublish)),
                    };
                    self.record_failure(FailureKind::FailedPublish, result);
                    self.running_count.fetch_sub(1, SeqCst);
                });
            }
        });
    }

    /// Prints what may grow with time, for each part of the publishers' duration.
    fn print_samples(&self) -> Result<()> {
        let (interval, start_time) = (self.options.duration / SAMPLE_COUNT, Instant::now());
        let (mut cpu_time, mut publish_count) = (self.read_origin_cpu_time()?, 0);
        self.recent_request_times.lock().clear();
        for index in 1..=SAMPLE_COUNT {
            sleep(start_time + index * interval - Instant::now());
            let mut request_times = std::mem::take(&mut *self.recent_request_times.lock());
            let mut publish_times = Vec::from_iter(
                (self.publishes.lock()[publish_count..].iter()).map(|own| own.duration),
            );
            publish_count += publish_times.len();
            request_times.sort();
            publish_times.sort();
            let previous_cpu_time = std::mem::replace(&mut cpu_time, self.read_origin_cpu_time()?);
            let mut max_memory = 0;
            for origin in &self.cluster.origins {
                max_memory = max_memory.max(origin.get_process().read_anonymous_memory()?);
            }
            let load_average = fs::read_to_string("/proc/loadavg")?;
            println!(
                "  until {:.0?}: p99 of publishes {:.2?}, of other paths {:.2?}; origins {:.2} cores, at most {} MiB; \
                 {} so far; load average {}",
                index * interval,
                get_percentile(&publish_times, 99.0),
                get_percentile(&request_times, 99.0),
                (cpu_time - previous_cpu_time).div_duration_f64(interval),
                max_memory >> 20,
                self.failures.lock().format_counts(),
                load_average.split(' ').next().unwrap_or_default(),
            );
        }
        Ok(())
    }

    fn record_failure(&self, default_kind: FailureKind, result: Result<()>) {
        if let Err(error) = result {
            self.failures.lock().add_error(default_kind, error);
        }
    }

    fn read_version(client: &mut Client, path: &str) -> Result<u32> {
        let response = client.get(path, &[])?;
        let kind = match response.status {
            503 => FailureKind::RefusedRequest,
            _ => FailureKind::WrongResponse,
        };
        ensure!(
            response.status == 200,
            anyhow!("{path} has status {}", response.status).context(kind)
        );
        identify_version(path, 0, &response.body).context(kind)
    }

    /// Calls `send_request` at random times, `rate` times a second. A request that an earlier one
    /// has delayed counts from its own time.
    fn run_client(
        &self,
        edge_index: usize,
        rate: f64,
        is_finished: &AtomicBool,
        send_request: impl Fn(&mut Client) -> Result<()>,
        record_time: impl Fn(Duration),
    ) -> Result<Vec<Duration>> {
        let mut client = self.cluster.connect(edge_index, Mode::Sha256)?;
        let (mut times, mut next_time) = (Vec::new(), Instant::now());
        while !is_finished.load(SeqCst) {
            next_time += Duration::from_secs_f64(rand::random_range(0.5..1.5) / rate);
            let is_late = next_time < Instant::now();
            sleep(next_time - Instant::now());
            let start_time = if is_late { next_time } else { Instant::now() };
            let mut result = send_request(&mut client);
            // An edge moves a client to another origin by closing its idle connection.
            if result
                .as_ref()
                .is_err_and(|error| error.to_string().contains("closed after 0 bytes"))
            {
                self.reconnection_count.fetch_add(1, SeqCst);
                client = self.cluster.connect(edge_index, Mode::Sha256)?;
                result = send_request(&mut client);
            }
            let has_failed = result.is_err();
            self.record_failure(FailureKind::FailedRequest, result);
            if has_failed {
                client = self.cluster.connect(edge_index, Mode::Sha256)?;
            }
            let time = start_time.elapsed();
            times.push(time);
            record_time(time);
        }
        Ok(times)
    }

    fn read_unchanged_path(&self, client: &mut Client) -> Result<()> {
        // The square makes a few paths far busier than the rest.
        let index = (rand::random::<f64>().powi(2) * STATIC_FILE_COUNT as f64) as usize;
        let path = self.get_archive(index) + &Self::get_static_path(index);
        ensure!(
            Self::read_version(client, &path)? == 0,
            anyhow!("{path} has changed").context(FailureKind::WrongResponse)
        );
        Ok(())
    }

    /// Reads the project that was confirmed last, or one whose publish may be running.
    fn read_changed_path(&self, client: &mut Client) -> Result<()> {
        let offset = rand::random_range(0..20) * usize::from(rand::random_bool(0.25));
        let project = (self.last_confirmed_project.load(SeqCst) + offset) % PROJECT_COUNT;
        let path = self.get_archive(project) + &Self::get_index_path(project);
        let expected = self.confirmed_versions[project].load(SeqCst);
        let version = Self::read_version(client, &path)?;
        ensure!(
            version >= expected,
            anyhow!("{path} has version {version}, after {expected} was confirmed")
                .context(FailureKind::StaleResponse)
        );
        Ok(())
    }

    /// Returns the times of the requests for unchanged and for changed paths while `action` runs.
    fn measure_requests(&self, action: impl FnOnce()) -> Result<[Vec<Duration>; 2]> {
        let is_finished = &AtomicBool::new(false);
        let connection_count = REGION_COUNT * CONNECTIONS_PER_EDGE;
        let rate = self.options.request_rate / connection_count as f64;
        scope(|scope| {
            let clients = [false, true].map(|is_changed| {
                Vec::from_iter((0..connection_count).map(|index| {
                    let send_request = move |client: &mut Client| match is_changed {
                        true => self.read_changed_path(client),
                        false => self.read_unchanged_path(client),
                    };
                    let rate = if is_changed { 4.0 } else { rate };
                    let record_time = move |time| {
                        (self.recent_request_times.lock()).extend((!is_changed).then_some(time))
                    };
                    scope.spawn(move || {
                        self.run_client(
                            index % REGION_COUNT,
                            rate,
                            is_finished,
                            send_request,
                            record_time,
                        )
                    })
                }))
            });
            action();
            is_finished.store(true, SeqCst);
            let [unchanged, changed] = clients.map(|threads| {
                let times =
                    (threads.into_iter()).map(|thread| thread.join().ok().context("panic")?);
                anyhow::Ok(times.collect::<Result<Vec<_>>>()?.concat())
            });
            Ok([unchanged?, changed?])
        })
    }

    /// Restores the whole site to the last retained generation of the first minute, and checks every project.
    fn check_rollback(&self) -> Result<()> {
        let publishes = self.publishes.lock().clone();
        let first = publishes
            .iter()
            .map(|own| own.start_time)
            .min()
            .context("no publish")?;
        let period = Duration::from_mins(1).min(self.options.duration / 2);
        let history = self
            .create_command("history", 0)
            .arg("--json")
            .run_checked()?;
        let history: serde_json::Value = serde_json::from_str(&history)?;
        let generations = history["generations"]
            .as_array()
            .context("no generations")?;
        let whole = generations
            .iter()
            .filter(|own| own["retained_prefix"] == "/");
        let early = Vec::from_iter(whole.filter_map(|own| own["generation"].as_u64()).filter(
            |number| {
                (publishes.iter())
                    .any(|own| own.generation == *number && own.start_time < first + period)
            },
        ));
        let target = *early
            .last()
            .context("no generation of the first minute is retained")?;
        let start_time = Instant::now();
        (self.create_command("rollback", 0))
            .args([&target.to_string(), "--prefix", "/"])
            .run_checked()?;
        println!(
            "history: {} generations, {} whole ones from the first {period:?}; rollback to {target}: {:.2?}",
            generations.len(),
            early.len(),
            start_time.elapsed()
        );
        let mut expected = vec![0; PROJECT_COUNT];
        for publish in publishes.iter().filter(|own| own.generation <= target) {
            let version = &mut expected[publish.version as usize % PROJECT_COUNT];
            *version = publish.version.max(*version);
        }
        let mut client = self.cluster.connect(REGION_COUNT - 1, Mode::Sha256)?;
        for (project, expected) in expected.into_iter().enumerate() {
            let path = self.get_archive(project) + &Self::get_index_path(project);
            let version = Self::read_version(&mut client, &path)?;
            ensure!(
                version == expected,
                "after the rollback, {path} has version {version}, not {expected}"
            );
        }
        Ok(())
    }

    fn print_publishes(&self) -> Duration {
        let mut publishes = self.publishes.lock().clone();
        publishes.sort_by_key(|own| own.version);
        let list_times = |publishes: &mut dyn Iterator<Item = &Publish>| {
            Vec::from_iter(publishes.map(|own| own.duration))
        };
        for region in &self.options.publisher_regions {
            let mut own = publishes
                .iter()
                .filter(|own| own.region == usize::from(*region));
            print_times(&format!("  from region {region}"), list_times(&mut own));
        }
        print_times(
            "  last tenth",
            list_times(&mut publishes[publishes.len() * 9 / 10..].iter()),
        );
        print_times("publishes", list_times(&mut publishes.iter()))
    }

    fn read_origin_cpu_time(&self) -> Result<Duration> {
        (self
            .cluster
            .origins
            .iter()
            .map(|origin| origin.get_process().read_cpu_time()))
        .sum()
    }

    fn print_origins(&self) -> Result<()> {
        for origin in &self.cluster.origins {
            let metrics = origin.read_metrics()?;
            let [is_leader, round_count, regional_count] = [
                "is_leader",
                "barrier_rounds_total",
                "regional_barriers_total",
            ]
            .map(|name| metrics.sum(&format!("splitkey_consensus_{name}")));
            println!(
                "  {}{}: {} responses, {regional_count} of {round_count} barriers regional, {} MiB",
                origin.name,
                if is_leader > 0.0 { " (leader)" } else { "" },
                metrics.sum("splitkey_origin_responses_total"),
                origin.get_process().read_anonymous_memory()? >> 20,
            );
        }
        Ok(())
    }

    fn measure_all(&self) -> Result<()> {
        self.publish_initial_files()?;
        let run_baseline = || self.measure_requests(|| sleep(self.options.baseline));
        self.measure_requests(|| sleep(Duration::from_secs(3)))?;
        let [before, _] = run_baseline()?;
        let cpu_time = self.read_origin_cpu_time()?;
        let [unchanged, changed] = self.measure_requests(|| self.run_publishers())?;
        let core_count =
            (self.read_origin_cpu_time()? - cpu_time).div_duration_f64(self.options.duration);
        let [after, _] = run_baseline()?;
        let publish_time = self.print_publishes();
        let baseline_time = print_times("requests without publishes", [before, after].concat());
        let request_time = print_times("requests for other paths", unchanged);
        print_times("requests for changed paths", changed);
        let reconnection_count = self.reconnection_count.load(SeqCst);
        let verdict_count =
            (self.cluster.read_metrics()?).sum("splitkey_edge_slow_origin_verdicts_total");
        println!(
            "origins: {core_count:.2} cores in all; {reconnection_count} idle connections closed, \
             {verdict_count} verdicts of a slow origin"
        );
        self.print_origins()?;
        self.record_failure(FailureKind::Rollback, self.check_rollback());
        println!(
            "{} archives: publish p99 {publish_time:.2?}; request p99 {:.2} times that without publishes; {}",
            self.archive_count,
            request_time.div_duration_f64(baseline_time),
            self.failures.lock().format_counts()
        );
        Ok(())
    }
}

fn run_archives(options: &PublishRateOptions, archive_count: usize) -> Result<()> {
    let cluster = &Cluster::start_with(ClusterOptions {
        origin_regions: Some(REGION_COUNT),
        origin_set: options.origin_set.clone(),
        ..ClusterOptions::new(ORIGINS_PER_REGION * REGION_COUNT, REGION_COUNT)
            .with_regions(REGION_COUNT)
    })?;
    let mut proxies = Vec::new();
    let publisher_configs = add_delays(cluster, &mut proxies)?;
    wait_until("every origin is in a read group", || {
        let count = cluster
            .read_metrics()
            .map(|own| own.sum("splitkey_consensus_in_read_group"));
        count.is_ok_and(|count| count as usize == cluster.origins.len())
    })?;
    let run = Run {
        cluster,
        options,
        archive_count,
        publisher_configs,
        confirmed_versions: Vec::from_iter((0..PROJECT_COUNT).map(|_| AtomicU32::new(0))),
        last_confirmed_project: AtomicUsize::new(0),
        publishes: Mutex::default(),
        failures: Mutex::default(),
        reconnection_count: AtomicUsize::new(0),
        running_count: AtomicUsize::new(0),
        recent_request_times: Mutex::default(),
    };
    // An error that ends the run early must not hide the failures before it.
    let result = run.measure_all();
    run.record_failure(FailureKind::AbortedRun, result);
    run.failures.into_inner().check_empty()
}

pub fn run_publish_rate(options: &PublishRateOptions) -> Result<()> {
    ensure!(
        options
            .archive_counts
            .iter()
            .all(|count| (1..=STATIC_FILE_COUNT).contains(count)),
        "each number of archives must be from 1 to {STATIC_FILE_COUNT}"
    );
    (options.archive_counts.iter()).try_for_each(|count| run_archives(options, *count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_response_is_reported_among_many_other_failures() {
        let mut failures = Failures::default();
        assert!(failures.check_empty().is_ok());
        for _ in 0..100 {
            failures.add_error(FailureKind::FailedRequest, anyhow!("timeout"));
        }
        let error = anyhow!("/a has version 1").context(FailureKind::StaleResponse);
        failures.add_error(FailureKind::FailedRequest, error);
        let report = failures.check_empty().unwrap_err().to_string();
        let expected = "101 failures {StaleResponse: 1, FailedRequest: 100}\nStaleResponse: /a has version 1\n";
        assert!(report.starts_with(expected), "{report}");
    }
}
