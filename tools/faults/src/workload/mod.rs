//! Clients and a publisher that use a running site, and the checks that follow the last fault.

mod administrator;
mod client;
mod committer;
mod connection;
mod multipart;
mod publisher;
mod tree;

use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use administrator::Administrator;
use anyhow::{Context, Result};
use client::{Client, Continuation};
use parking_lot::{Mutex, MutexGuard};
pub use publisher::Publisher;
use rayon::prelude::*;
use splitkey_checker::history::{ClientKind, Event, OriginSample};
use splitkey_harness::Target;
use splitkey_harness::{Metrics, ProcessGroup, wait_until};

use crate::recorder::Recorder;

const HTTP_CLIENT_KINDS: [ClientKind; 4] = [
    ClientKind::SplitSha1,
    ClientKind::SplitSha256,
    ClientKind::DigestProxy,
    ClientKind::Passthrough,
];
/// Clients with a long delay hold idle connections when a fault begins, and use them during it.
const MAX_REQUEST_DELAYS: [Duration; 3] = [
    Duration::from_millis(20),
    Duration::from_millis(200),
    Duration::from_millis(1500),
];
/// Under a second, so that two consecutive samples test the cap on one second.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(900);
/// One copy of the image is then 1% of the bytes delivered.
const OFFLOAD_DOWNLOAD_COUNT: usize = 100;
/// The checks after the last fault use one thread for each group of edges. Every mode is tried on
/// the first group, and `split` mode on the others.
const EDGE_GROUP_SIZE: usize = 4;
const SETTINGS_INTERVAL: Duration = Duration::from_millis(500);
/// A long download of this age must outlive its origin.
const TAKEOVER_AGE: Duration = Duration::from_secs(10);
const SPLIT_CLIENT_KINDS: [ClientKind; 2] = [ClientKind::SplitSha1, ClientKind::SplitSha256];
/// Enough passthrough downloads that every origin probably has one.
const SLOW_DOWNLOADS_PER_ORIGIN: usize = 4;
const SENT_BYTES_METRIC: &str = "splitkey_origin_sent_bytes_total";

#[derive(clap::Args)]
pub struct Site {
    #[command(flatten)]
    pub target: Target,
    /// The publisher's configuration
    #[arg(long)]
    pub admin_config: PathBuf,
    /// The metrics address of every origin, as IP:PORT
    #[arg(long, required = true, value_delimiter = ',')]
    pub origin_metrics: Vec<SocketAddr>,
    /// The origins' admission.uplink_megabits_per_second
    #[arg(long, default_value_t = 2500)]
    pub uplink_megabits_per_second: u64,
    /// Share the site with other publishers and clients: use only this directory, which must never
    /// have existed. Their downloads must end first, because the origin share is measured last
    #[arg(long)]
    pub prefix: Option<String>,
    /// One more edge, which need not serve after the faults.
    #[arg(skip)]
    pub revocable_edge: Option<SocketAddr>,
}

impl Site {
    /// A takedown applies to the whole site.
    fn allows_takedowns(&self) -> bool {
        self.prefix.is_none()
    }

    /// The absolute path on the site of `path`, which is relative to the prefix.
    fn resolve_path(&self, path: &str) -> String {
        match &self.prefix {
            Some(prefix) => format!("/{}/{path}", prefix.trim_matches('/')),
            None => format!("/{path}"),
        }
    }
}

#[derive(clap::Args)]
pub struct WorkloadOptions {
    /// Directory for history.jsonl and logs
    #[arg(long)]
    pub output_directory: PathBuf,
    /// Seed of all random choices
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Concurrent clients
    #[arg(long, default_value_t = 96)]
    pub clients: usize,
    /// Longest delay before each write. Another publisher commits only between two of them
    #[arg(long, default_value = "200ms", value_parser = humantime::parse_duration)]
    pub max_write_delay: Duration,
}

pub struct Workload<'a> {
    site: &'a Site,
    recorder: &'a Recorder,
    binary: PathBuf,
    pub administrator: Mutex<Administrator>,
    group: ProcessGroup,
    proxy_address: SocketAddr,
    /// A write that is still repeated after this time is an outage.
    commit_timeout: Duration,
    /// Slow downloads finish at full speed, and no new one starts.
    is_unthrottled: AtomicBool,
}

impl<'a> Workload<'a> {
    pub fn new(
        site: &'a Site,
        recorder: &'a Recorder,
        binary: PathBuf,
        commit_timeout: Duration,
    ) -> Result<Self> {
        let group = ProcessGroup::create(&std::env::temp_dir())?;
        let proxy_address = (Ipv4Addr::LOCALHOST, group.reserve_ports(1)?).into();
        let workload = Self {
            site,
            recorder,
            binary,
            administrator: Mutex::default(),
            group,
            proxy_address,
            commit_timeout,
            is_unthrottled: AtomicBool::new(false),
        };
        let mut command = workload.create_digest_command("proxy", "/");
        workload
            .group
            .spawn(command.arg(format!("--listen={proxy_address}")), "proxy")?;
        wait_until("the proxy listens", || {
            TcpStream::connect(proxy_address).is_ok()
        })?;
        Ok(workload)
    }

    /// Applies load while `inject_faults` runs. Its flag is set if the load ends with an error.
    /// Locking the publisher suspends the random changes.
    pub fn record_history(
        &'a self,
        options: &WorkloadOptions,
        inject_faults: impl FnOnce(&AtomicBool, &Mutex<Publisher<'a>>) -> Result<()>,
    ) -> Result<()> {
        let publisher = Mutex::new(Publisher::start(self, options.seed)?);
        // Settings apply to the whole site.
        let owns_site = self.site.prefix.is_none();
        let change_settings =
            || (self.administrator.lock()).confirm_next_version(self, &self.site.admin_config);
        if owns_site {
            change_settings()?;
        }
        let is_stopped = &AtomicBool::new(false);
        let repeat_step = |step: &mut dyn FnMut() -> Result<()>| {
            while !is_stopped.load(SeqCst) {
                step().inspect_err(|_| is_stopped.store(true, SeqCst))?;
            }
            anyhow::Ok(())
        };
        std::thread::scope(|scope| {
            let mut threads = vec![scope.spawn(|| {
                (publisher.lock().commit_rare_changes())
                    .inspect_err(|_| is_stopped.store(true, SeqCst))?;
                repeat_step(&mut || {
                    let mut publisher = publisher.lock();
                    publisher.commit_random_change(options.max_write_delay)?;
                    MutexGuard::unlock_fair(publisher);
                    Ok(())
                })
            })];
            let kinds = HTTP_CLIENT_KINDS.into_iter().cycle().take(options.clients);
            let clients = kinds.zip(MAX_REQUEST_DELAYS.into_iter().cycle());
            let clients = clients.chain([(ClientKind::DigestGet, MAX_REQUEST_DELAYS[1]); 2]);
            for ((kind, max_delay), seed) in clients.zip(options.seed << 32..) {
                threads.push(scope.spawn(move || {
                    let mut client = Client::new(self, kind, seed)?;
                    repeat_step(&mut || client.send_random_requests(max_delay))
                }));
            }
            for (kind, seed) in SPLIT_CLIENT_KINDS.into_iter().zip(options.seed << 16..) {
                threads.push(scope.spawn(move || {
                    let mut client = Client::new(self, kind, seed)?;
                    repeat_step(&mut || {
                        if !self.is_unthrottled.load(SeqCst) {
                            client.download_long_file(
                                Continuation::Close,
                                &AtomicBool::default(),
                                &self.is_unthrottled,
                            );
                        }
                        std::thread::sleep(MAX_REQUEST_DELAYS[1]);
                        Ok(())
                    })
                }));
                threads.extend(owns_site.then(|| {
                    scope.spawn(move || {
                        let mut client = Client::new(self, kind, seed)?;
                        repeat_step(&mut || {
                            client.reuse_redirected_copy(SETTINGS_INTERVAL);
                            Ok(())
                        })
                    })
                }));
            }
            threads.extend(owns_site.then(|| {
                scope.spawn(|| {
                    repeat_step(&mut || {
                        std::thread::sleep(SETTINGS_INTERVAL);
                        change_settings()
                    })
                })
            }));
            for origin_index in 0..self.site.origin_metrics.len() {
                threads.push(scope.spawn(move || {
                    repeat_step(&mut || {
                        self.sample_origin(origin_index);
                        Ok(())
                    })
                }));
            }
            let result = inject_faults(is_stopped, &publisher);
            is_stopped.store(true, SeqCst);
            self.is_unthrottled.store(true, SeqCst);
            result?;
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a workload thread panicked"))
        })?;
        let mut publisher = publisher.into_inner();
        self.wait_for_recovery(&mut publisher)?;
        self.measure_offload(&mut publisher)?;
        publisher.committer.export_recent_generations()
    }

    /// Runs `inject_faults` during long downloads, all of which must then complete. If `has_pipelines`,
    /// as many more have another request behind them.
    pub fn run_during_long_downloads(
        &self,
        seed: u64,
        has_pipelines: bool,
        inject_faults: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let kinds = SPLIT_CLIENT_KINDS.repeat(if has_pipelines { 4 } else { 2 });
        let download =
            |index: usize, client: &mut Client, has_started: &AtomicBool, is_unthrottled: &_| {
                let continuation = [Continuation::Close, Continuation::PipelinedRequest][index / 4];
                let exchange = client.download_long_file(continuation, has_started, is_unthrottled);
                if let Some(response) = &exchange.response
                    && has_started.load(SeqCst)
                {
                    let size = response.content_length.unwrap_or(u64::MAX);
                    self.recorder
                        .record_event(Event::TakeoverDownload { size, exchange });
                }
            };
        self.run_during_downloads(&kinds, seed, download, || {
            std::thread::sleep(TAKEOVER_AGE);
            inject_faults()
        })
    }

    /// Runs `inject_faults` during downloads that stay with a live origin. Each is followed by
    /// another request on its connection.
    pub fn run_during_slow_downloads(
        &self,
        seed: u64,
        inject_faults: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let count = SLOW_DOWNLOADS_PER_ORIGIN * self.site.origin_metrics.len();
        let kinds = [
            &vec![ClientKind::Passthrough; count][..],
            &SPLIT_CLIENT_KINDS,
        ]
        .concat();
        let download = |_, client: &mut Client, has_started: &_, is_unthrottled: &_| {
            client.download_image_and_file(has_started, is_unthrottled)
        };
        self.run_during_downloads(&kinds, seed, download, inject_faults)
    }

    /// Each client repeats `download`, which gets its index, until that sets its first flag. The second flag is set when
    /// `inject_faults` has returned.
    fn run_during_downloads(
        &self,
        kinds: &[ClientKind],
        seed: u64,
        download: impl Fn(usize, &mut Client, &AtomicBool, &AtomicBool) + Sync,
        inject_faults: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let start_flags = Vec::from_iter(kinds.iter().map(|_| AtomicBool::new(false)));
        let (download, is_unthrottled) = (&download, &AtomicBool::new(false));
        std::thread::scope(|scope| {
            for (index, has_started) in start_flags.iter().enumerate() {
                let mut client = Client::new(self, kinds[index], seed ^ index as u64)?;
                scope.spawn(move || {
                    while !has_started.load(SeqCst) && !is_unthrottled.load(SeqCst) {
                        std::thread::sleep(MAX_REQUEST_DELAYS[1]);
                        download(index, &mut client, has_started, is_unthrottled);
                    }
                });
            }
            let have_started = || start_flags.iter().all(|flag| flag.load(SeqCst));
            let result = wait_until("the downloads have started", have_started)
                .and_then(|()| inject_faults());
            is_unthrottled.store(true, SeqCst);
            result
        })
    }

    /// Lets the continuous downloads of the long file end while `wait` runs.
    pub fn run_unthrottled(&self, wait: impl FnOnce() -> Result<()>) -> Result<()> {
        self.is_unthrottled.store(true, SeqCst);
        let result = wait();
        self.is_unthrottled.store(false, SeqCst);
        result
    }

    fn sample_origin(&self, origin_index: usize) {
        let start_time = self.recorder.get_time();
        if let Ok(metrics) = Metrics::fetch([self.site.origin_metrics[origin_index]]) {
            self.recorder
                .record_event(Event::OriginSample(OriginSample {
                    time: start_time..self.recorder.get_time(),
                    origin_index,
                    sent_bytes: metrics.sum(SENT_BYTES_METRIC) as u64,
                    response_count: metrics.sum("splitkey_origin_responses_total") as u64,
                    uplink_bytes_per_second: self.site.uplink_megabits_per_second * 1_000_000 / 8,
                }));
        }
        std::thread::sleep(SAMPLE_INTERVAL);
    }

    fn wait_for_recovery(&self, publisher: &mut Publisher) -> Result<()> {
        let start_time = self.recorder.get_time();
        for &address in &self.site.origin_metrics {
            wait_until(&format!("the origin at {address} is ready"), || {
                matches!(
                    splitkey_harness::fetch_plain_http(address, "/ready"),
                    Ok((200, _))
                )
            })?;
        }
        let mut clients = Vec::new();
        for kind in HTTP_CLIENT_KINDS {
            let edge_count = match kind {
                ClientKind::SplitSha256 => usize::MAX,
                _ => EDGE_GROUP_SIZE,
            };
            let addresses = self.site.target.addresses.iter().take(edge_count);
            clients.extend(addresses.map(|address| (kind, *address)));
        }
        self.run_clients(&clients, |client, address| {
            for path in tree::list_small_paths()
                .into_iter()
                .chain([tree::IMAGE_PATH])
            {
                wait_until(&format!("the edge serves {path}"), || {
                    client.download_path(address, path).is_some()
                })?;
            }
            Ok(())
        })?;
        publisher.publish_tree(false)?;
        self.recorder.record_event(Event::Recovery {
            time: start_time..self.recorder.get_time(),
        });
        Ok(())
    }

    /// Downloads a new image, so that cache fill is counted. No download may be refused or cut.
    fn measure_offload(&self, publisher: &mut Publisher) -> Result<()> {
        let read_sent_bytes = || {
            anyhow::Ok(
                Metrics::fetch(self.site.origin_metrics.clone())?.sum(SENT_BYTES_METRIC) as u64,
            )
        };
        let initial_bytes = read_sent_bytes()?;
        publisher.publish_tree(true)?;
        let kinds = HTTP_CLIENT_KINDS
            .into_iter()
            .filter(|kind| *kind != ClientKind::Passthrough);
        let addresses = self.site.target.addresses.iter().copied().cycle();
        let clients = Vec::from_iter(kinds.cycle().zip(addresses).take(OFFLOAD_DOWNLOAD_COUNT));
        let sizes = self.run_clients(&clients, |client, address| {
            let size = client.download_path(address, tree::IMAGE_PATH);
            size.context("a download failed after recovery")
        })?;
        let delivered_bytes = sizes.iter().sum();
        let origin_bytes = read_sent_bytes()? - initial_bytes;
        self.recorder.record_event(Event::Offload {
            origin_bytes,
            delivered_bytes,
        });
        Ok(())
    }

    fn run_clients<T: Send>(
        &self,
        clients: &[(ClientKind, SocketAddr)],
        run_client: impl Fn(&mut Client, SocketAddr) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let thread_count = self.site.target.addresses.len().div_ceil(EDGE_GROUP_SIZE);
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .build()?;
        let results = clients.par_iter().with_max_len(1).map(|&(kind, address)| {
            run_client(&mut Client::new(self, kind, 0)?, address)
                .with_context(|| format!("{kind:?} client of {address}"))
        });
        pool.install(|| results.collect())
    }

    fn create_directory(&self) -> Result<tempfile::TempDir> {
        Ok(tempfile::tempdir_in(&self.group.directory)?)
    }

    /// Returns `splitkey get` or `splitkey proxy` for the URL of the absolute `path`, with every edge.
    fn create_digest_command(&self, subcommand: &str, path: &str) -> Command {
        let target = &self.site.target;
        let mut command = Command::new(&self.binary);
        command
            .args([
                subcommand,
                &format!("https://{}{path}", target.hostname),
                "--cacert",
            ])
            .arg(&target.ca_certificate)
            .args(
                target
                    .addresses
                    .iter()
                    .map(|address| format!("--edge={address}")),
            );
        command
    }
}
