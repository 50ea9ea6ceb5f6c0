//! Measures peer fill and admission control on a fleet of local processes.
//! Files go to `TMPDIR`.

mod origin_share;
mod overload;

use std::time::Duration;

use crate::generator::LoadOptions;
use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use splitkey_harness::{Cluster, ClusterOptions, Proxy};

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Scenario {
    /// Every edge serves one new image at once
    ColdImage,
    /// Mixed Zipf traffic with publishes, from cold caches and then from warm ones
    Zipf,
    /// Half of the edges are killed at peak load, and later restarted
    KillHalf,
    /// Every edge is killed and restarted with an empty disk
    RestartEmpty,
    /// Requests arrive at five times the rate that the origins' uplink supports
    Overload,
}

impl Scenario {
    fn get_default_arguments(self) -> &'static str {
        match self {
            Self::ColdImage => {
                "--origins 3 --edges 40 --regions 4 --packages 0 --indexes 0 --image-size 128MiB --edge-set cache.memory_size=128MiB"
            }
            Self::Zipf => {
                "--origins 3 --edges 12 --regions 2 --packages 1000 --image-size 128MiB --rate 2000 --threads 8 \
                 --duration 70s --slow-rate 20MB --aborts 0.01 --slow 0.01 --modes sha1=20,sha256=20,tls13=0.1 \
                 --edge-set cache.disk_size=512MB --edge-set cache.memory_size=128MB"
            }
            Self::KillHalf => {
                "--origins 3 --edges 12 --regions 2 --packages 300 --package-size 2MB --mix package --images 0 \
                 --rate 100 --slow 1 --slow-rate 1MB --new-connections 1 --retries 0 --duration 15s \
                 --edge-set relay.max_connections=24"
            }
            Self::RestartEmpty => {
                "--origins 3 --edges 12 --regions 2 --packages 700 --images 0 --rate 300 --retries 0 --duration 20s \
                 --edge-set cache.disk_size=512MB --edge-set cache.memory_size=128MB"
            }
            Self::Overload => {
                "--origins 3 --edges 4 --packages 50 --package-size 200kB --mix package --images 0 --rate 1750 --threads 8 --retries 0 \
                 --duration 8s --uplink-cap 6 --source-addresses 127.0.0.2,127.0.0.3,127.0.0.4"
            }
        }
    }
}

/// Runs a scenario. Options override its defaults, and --duration is that of each phase.
#[derive(Parser)]
#[command(args_override_self = true)]
pub struct Arguments {
    scenario: Scenario,
    /// Round-trip time in milliseconds that proxies add between an edge and any other node
    #[arg(long)]
    round_trip: Option<u64>,
    /// Edges that are paused just before the cold image is requested
    #[arg(long, default_value_t = 0)]
    paused_edges: usize,
    /// Megabits per second of each origin in kill-half, restart-empty and overload
    #[arg(long, default_value_t = 100)]
    uplink_cap: u32,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    load: LoadOptions,
}

/// Parses the command line again, after the defaults of its scenario.
pub fn run_scenario(arguments: &Arguments) -> Result<()> {
    let defaults = arguments.scenario.get_default_arguments();
    let mut words: Vec<_> = std::env::args().collect();
    words.splice(1..2, defaults.split_whitespace().map(String::from));
    let arguments = Arguments::parse_from(words);
    let cluster = Cluster::start_with(arguments.cluster.clone())?;
    cluster.publish_corpus(&arguments.load.corpus, 1)?;
    let _proxies = arguments
        .round_trip
        .map(|milliseconds| add_delay(&cluster, Duration::from_millis(milliseconds)))
        .transpose()?;
    match arguments.scenario {
        Scenario::ColdImage => origin_share::run_cold_image(&cluster, &arguments),
        Scenario::Zipf => origin_share::run_zipf(&cluster, &arguments.load),
        _ => overload::run_scenario(&cluster, &arguments),
    }
}

/// Restarts the edges so that they reach every other node through a delaying proxy.
fn add_delay(cluster: &Cluster, round_trip: Duration) -> Result<Vec<Proxy>> {
    let mut proxies = Vec::new();
    let mut start_proxy = |address: Option<&str>| {
        let proxy = Proxy::start(address.context("an address is not a string")?.parse()?)?;
        proxy.set_delay(round_trip / 2);
        let proxy_address = proxy.address.to_string();
        proxies.push(proxy);
        anyhow::Ok(proxy_address)
    };
    let mut origins = cluster.edges[0].read_config()?["origins"].clone();
    for origin in origins.as_array_mut().context("origins is not an array")? {
        origin["address"] = start_proxy(origin["address"].as_str())?.into();
    }
    for edge in &cluster.edges {
        edge.set_config(
            "advertised_link_address",
            start_proxy(edge.read_config()?["link_address"].as_str())?,
        )?;
        edge.set_config("origins", origins.clone())?;
        edge.kill()?;
        edge.start()?;
    }
    cluster
        .edges
        .iter()
        .try_for_each(|edge| edge.wait_until_ready())?;
    // Heartbeats spread the new addresses.
    std::thread::sleep(Duration::from_secs(3));
    Ok(proxies)
}
