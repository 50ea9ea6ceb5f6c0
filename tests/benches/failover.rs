//! Kills or pauses the leader under load, and measures how long the other origins make clients and
//! publishers wait.
//!
//! `cargo build --release && cargo bench --workspace --bench failover -- RTT_MS TRIAL_COUNT`

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread::{scope, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use splitkey_harness::{Cluster, Mode};
use splitkey_load::generator::{Load, LoadOptions};

const CONNECTION_COUNT: usize = 24;

/// Returns the longest time between two successes of `attempt`, or `None` if it ends in failure.
fn measure_longest_gap(
    is_finished: &AtomicBool,
    mut attempt: impl FnMut() -> bool,
) -> Option<Duration> {
    let (mut longest_gap, mut success_time) = (Duration::ZERO, Instant::now());
    loop {
        let has_succeeded = attempt();
        if has_succeeded {
            longest_gap =
                longest_gap.max(std::mem::replace(&mut success_time, Instant::now()).elapsed());
        }
        if is_finished.load(SeqCst) {
            return has_succeeded.then_some(longest_gap);
        }
        sleep(Duration::from_millis(2));
    }
}

fn run_trial(cluster: &Cluster, is_pause: bool, is_publishing: bool) -> Result<()> {
    let read_gauge = |index: usize, name: &str| {
        let metrics = cluster.origins[index].read_metrics();
        metrics.map_or(0.0, |metrics| {
            metrics.sum(&format!("splitkey_consensus_{name}"))
        })
    };
    sleep(Duration::from_secs(2));
    let index = (0..3)
        .find(|index| read_gauge(*index, "is_leader") == 1.0)
        .context("no leader")?;
    let (leader, term) = (&cluster.origins[index], read_gauge(index, "term"));
    let clients = (0..CONNECTION_COUNT).map(|_| cluster.connect(0, Mode::Sha256));
    let clients = clients.collect::<Result<Vec<_>>>()?;
    let is_finished = &AtomicBool::new(false);
    scope(|scope| {
        let readers = Vec::from_iter(clients.into_iter().map(|mut client| {
            let attempt = move || client.head("/", &[]).is_ok_and(|head| head.status == 200);
            scope.spawn(move || measure_longest_gap(is_finished, attempt))
        }));
        let attempt = || {
            cluster
                .publish_files(&[("time", format!("{:?}", Instant::now()))])
                .is_ok()
        };
        let publisher =
            is_publishing.then(|| scope.spawn(move || measure_longest_gap(is_finished, attempt)));
        sleep(Duration::from_millis(rand::random_range(500..1000)));
        match is_pause {
            true => leader.pause(),
            false => leader.kill()?,
        }
        sleep(Duration::from_secs(3));
        leader.kill()?;
        sleep(Duration::from_millis(500));
        is_finished.store(true, SeqCst);
        let gaps = Vec::from_iter(readers.into_iter().filter_map(|reader| reader.join().ok()?));
        ensure!(!gaps.is_empty(), "no connection survived");
        println!(
            "{} in term {term}: longest gap {:.0?} on {} connections, between publishes {:.0?}, \
             {} barrier timeouts",
            if is_pause { "pause" } else { "kill" },
            gaps.iter().max().unwrap_or(&Duration::ZERO),
            gaps.len(),
            publisher.and_then(|publisher| publisher.join().ok()?),
            cluster
                .read_metrics()?
                .sum("splitkey_consensus_barrier_timeouts_total"),
        );
        leader.restart()
    })
}

fn main() -> Result<()> {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<u64>().ok());
    let (milliseconds, trial_count) = (numbers.next().unwrap_or(0), numbers.next().unwrap_or(6));
    let cluster = Cluster::start(3, 1)?;
    let options: LoadOptions = "--packages 100 --images 0 --rate 300 --duration 1h".parse()?;
    cluster.publish_corpus(&options.corpus, 1)?;
    let _proxies = (milliseconds > 0)
        .then(|| {
            cluster.delay_paths_to_origins(&cluster.origins, Duration::from_millis(milliseconds))
        })
        .transpose()?;
    let load = Load::start(&cluster.get_target(), &options)?;
    for trial in 0..trial_count {
        run_trial(&cluster, trial % 2 == 1, trial >= 2)?;
    }
    load.stop_and_report()?.ensure_correct()
}
