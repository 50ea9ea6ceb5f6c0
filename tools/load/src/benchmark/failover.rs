//! Kills or pauses the leader, or blocks or discards all bytes between origins for a second, under load.
//! Measures how long the origins that keep running make clients and publishers wait.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    thread::{scope, sleep},
    time::{Duration, Instant},
};

use crate::generator::{LoadGenerator, LoadOptions};
use anyhow::{Context, Result, ensure};
use splitkey_harness::{Cluster, ClusterOptions, Direction, Mode, Proxy, wait_until, write_file};

const CONNECTION_COUNT: usize = 24;
const PUBLISHER_DELAY: Duration = Duration::from_millis(25);
const BLACKOUT_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct FailoverOptions {
    /// Faults, which the trials take in turn
    #[arg(value_delimiter = ',', default_value = "kill,pause,blackout,discard")]
    faults: Vec<Fault>,
    /// Round-trip time between origins
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    round_trip: Duration,
    /// Number of origin processes
    #[arg(long, default_value_t = 3)]
    origins: usize,
    /// Number of regions of the origins. The round-trip time applies within a region too
    #[arg(long)]
    origin_regions: Option<usize>,
    /// Publish through the leader instead of a follower
    #[arg(long)]
    publish_at_leader: bool,
    /// Number of trials
    #[arg(long, default_value_t = 6)]
    trials: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Fault {
    Kill,
    Pause,
    Blackout,
    Discard,
}

/// Returns the times between two successes of `attempt`, shortest first, or `None` if it ends in
/// failure.
fn measure_gaps(
    is_finished: &AtomicBool,
    mut attempt: impl FnMut() -> bool,
) -> Option<Vec<Duration>> {
    let (mut gaps, mut success_time) = (Vec::new(), Instant::now());
    loop {
        let has_succeeded = attempt();
        if has_succeeded {
            gaps.push(std::mem::replace(&mut success_time, Instant::now()).elapsed());
        }
        if is_finished.load(SeqCst) {
            gaps.sort();
            return has_succeeded.then_some(gaps);
        }
        sleep(Duration::from_millis(2));
    }
}

/// Publishes new small files, which origins copy in packs, and one that they copy in segments.
fn publish_new_content(cluster: &Cluster) -> Result<()> {
    let (tree, version) = (cluster.create_directory()?, rand::random());
    for index in 0..50 {
        write_file(&tree, &format!("new/{index}"), version, 50_000)?;
    }
    write_file(&tree, "new/large", version, 5 << 20)?;
    let result = cluster.publish_directory(&tree);
    std::fs::remove_dir_all(tree)?;
    result
}

fn set_blocked(proxies: &[Proxy], is_blocked: bool) {
    for proxy in proxies {
        proxy.set_blocked(Direction::ToServer, is_blocked);
        proxy.set_blocked(Direction::ToClient, is_blocked);
    }
}

fn run_trial(
    cluster: &Cluster,
    proxies: &[Proxy],
    publisher_proxies: &[Proxy],
    fault: Fault,
    options: &FailoverOptions,
) -> Result<()> {
    let read_gauge = |index: usize, name: &str| {
        let metrics = cluster.origins[index].read_metrics();
        metrics.map_or(0.0, |metrics| {
            metrics.sum(&format!("splitkey_consensus_{name}"))
        })
    };
    sleep(Duration::from_secs(2));
    let index = (0..cluster.origins.len())
        .find(|index| read_gauge(*index, "is_leader") == 1.0)
        .context("no leader")?;
    let (leader, term) = (&cluster.origins[index], read_gauge(index, "term"));
    // A publisher uses the origin that answers first.
    let nearest_index = (index + usize::from(!options.publish_at_leader)) % options.origins;
    for (other, proxy) in publisher_proxies.iter().enumerate() {
        proxy.set_delay(PUBLISHER_DELAY * u32::from(other != nearest_index));
    }
    let clients = (0..CONNECTION_COUNT).map(|_| cluster.connect(0, Mode::Sha256));
    let clients = clients.collect::<Result<Vec<_>>>()?;
    let (is_finished, publish_count) = (&AtomicBool::new(false), &AtomicUsize::new(0));
    scope(|scope| {
        let readers = Vec::from_iter(clients.into_iter().map(|mut client| {
            let attempt = move || match client.head("/", &[]) {
                Ok(head) if head.status == 200 => true,
                // An origin without a quorum closes the connection after its 503.
                Ok(_) => (cluster.connect(0, Mode::Sha256)).is_ok_and(|new_client| {
                    client = new_client;
                    false
                }),
                Err(_) => false,
            };
            scope.spawn(move || measure_gaps(is_finished, attempt))
        }));
        let attempt = || {
            let result = publish_new_content(cluster);
            publish_count.fetch_add(1, SeqCst);
            result.inspect_err(|error| println!("{error:#}")).is_ok()
        };
        let publisher = scope.spawn(move || measure_gaps(is_finished, attempt));
        // The fault hits a random phase of the third publish.
        wait_until("a publish ends", || publish_count.load(SeqCst) >= 1)?;
        let start_time = Instant::now();
        wait_until("a publish ends", || publish_count.load(SeqCst) >= 2)?;
        sleep(start_time.elapsed().mul_f64(rand::random()));
        let fault_time = Instant::now();
        publisher_proxies[(index + 1) % options.origins].set_delay(Duration::ZERO);
        match fault {
            Fault::Kill => leader.kill()?,
            Fault::Pause => leader.pause(),
            Fault::Blackout => {
                set_blocked(proxies, true);
                sleep(BLACKOUT_TIME);
                set_blocked(proxies, false);
            }
            Fault::Discard => {
                proxies.iter().for_each(|proxy| proxy.set_discarding(true));
                sleep(BLACKOUT_TIME);
                proxies.iter().for_each(|proxy| proxy.set_discarding(false));
            }
        }
        let has_new_term = || {
            (0..cluster.origins.len())
                .any(|other| other != index && read_gauge(other, "term") > term)
        };
        if matches!(fault, Fault::Kill | Fault::Pause) {
            wait_until("a new leader commits", has_new_term)?;
            print!(
                "A new leader committed after {:.2?}. ",
                fault_time.elapsed()
            );
        }
        let final_count = publish_count.load(SeqCst) + 3;
        wait_until("publishing resumes", || {
            publish_count.load(SeqCst) >= final_count
        })?;
        is_finished.store(true, SeqCst);
        let publishes = publisher
            .join()
            .ok()
            .flatten()
            .context("a publish failed")?;
        if fault == Fault::Pause {
            leader.kill()?;
        }
        let gaps = Vec::from_iter(
            readers
                .into_iter()
                .filter_map(|reader| reader.join().ok()??.pop()),
        );
        ensure!(!gaps.is_empty(), "no connection survived");
        println!(
            "{fault:?} in term {term}: longest read gap {:.2?} on {} connections; publishes: \
             median {:.2?}, longest {:.2?}; {} barrier timeouts",
            gaps.iter().max().unwrap_or(&Duration::ZERO),
            gaps.len(),
            publishes[(publishes.len() - 1) / 2],
            publishes[publishes.len() - 1],
            cluster
                .read_metrics()?
                .sum("splitkey_consensus_barrier_timeouts_total"),
        );
        match fault {
            Fault::Blackout | Fault::Discard => Ok(()),
            Fault::Kill | Fault::Pause => leader.restart(),
        }
    })
}

/// Returns one proxy for each origin.
fn insert_publisher_proxies(cluster: &Cluster) -> Result<Vec<Proxy>> {
    let (mut config, mut proxies) = (std::fs::read_to_string(&cluster.admin_config)?, Vec::new());
    for origin in &cluster.origins {
        let address: String = origin.read_config()?["link_address"].clone().try_into()?;
        let proxy = Proxy::start(address.parse()?)?;
        ensure!(
            config.contains(&address),
            "the publisher does not use {address}"
        );
        config = config.replace(&address, &proxy.address.to_string());
        proxies.push(proxy);
    }
    std::fs::write(&cluster.admin_config, config)?;
    Ok(proxies)
}

pub fn run_trials(options: &FailoverOptions) -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions {
        origin_regions: options.origin_regions,
        ..ClusterOptions::new(options.origins, 1)
    })?;
    let load: LoadOptions = "--packages 100 --images 0 --rate 300 --duration 1h".parse()?;
    cluster.publish_corpus(&load.corpus, 1)?;
    let proxies = cluster.delay_paths_to_origins(&cluster.origins, options.round_trip)?;
    let publisher_proxies = insert_publisher_proxies(&cluster)?;
    let load = LoadGenerator::start(&cluster.get_target(), &load)?;
    for fault in options.faults.iter().cycle().take(options.trials) {
        run_trial(&cluster, &proxies, &publisher_proxies, *fault, options)?;
    }
    load.stop_and_report()?.ensure_correct()
}
