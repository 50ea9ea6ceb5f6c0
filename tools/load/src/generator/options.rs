//! What to send, and where.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use humantime::parse_duration;
use serde::{Deserialize, Serialize};
use splitkey_harness::{
    corpus::{Corpus, FileKind, parse_size},
    tls::Mode,
};

#[derive(Clone, Debug, Serialize, Deserialize, Parser)]
#[command(args_override_self = true, next_help_heading = "Traffic")]
pub struct LoadOptions {
    /// Closed loop: clients that each start a download when their last one ends
    #[arg(long, default_value_t = 0)]
    pub clients: u64,
    /// End the closed loop after this many downloads in all
    #[arg(long)]
    pub downloads: Option<u64>,
    /// Start the closed-loop clients evenly over this time
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub ramp: Duration,
    /// Open loop: Poisson arrivals per second, timed from their scheduled start
    #[arg(long, default_value_t = 0)]
    pub rate: u64,
    /// Open-loop downloads in progress; further arrivals wait, and their wait is measured
    #[arg(long, default_value_t = 8000)]
    pub max_in_flight: u64,
    /// Time before the measured interval
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub warmup: Duration,
    /// Length of the measured interval. No download starts after it
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Time that downloads then get to finish, without pacing
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub drain: Duration,

    /// Weights of the kinds of file
    #[arg(long, default_value = "package=70,index=30,image=0.05")]
    pub mix: Weights<FileKind>,
    /// Weights for the open loop, if they differ from --mix
    #[arg(long)]
    pub rate_mix: Option<Weights<FileKind>>,
    /// Weights of sha1, sha256 and tls13 among new connections
    #[arg(long, default_value = "sha1=1,sha256=1")]
    pub modes: Weights<Mode>,
    /// Zipf exponent of popularity within a kind; 0 is uniform
    #[arg(long, default_value_t = 0.9)]
    pub zipf: f64,
    /// Closed-loop client I of N takes files I, I+N, I+2N... instead of drawing from --mix
    #[arg(long)]
    pub sequential: bool,
    /// Start each client's first image at a random offset, as if it had begun earlier
    #[arg(long)]
    pub random_offsets: bool,
    /// Fraction of downloads that open a new connection
    #[arg(long, default_value = "0.1", value_parser = parse_fraction)]
    pub new_connections: f64,
    /// Fraction of index requests that send If-None-Match
    #[arg(long, default_value = "0.9", value_parser = parse_fraction)]
    pub conditional: f64,
    /// Fraction of downloads that the client aborts at a random offset
    #[arg(long, default_value = "0", value_parser = parse_fraction)]
    pub aborts: f64,
    /// Fraction of clients that are paced
    #[arg(long, default_value = "0", value_parser = parse_fraction)]
    pub slow: f64,
    /// Mean bytes per second of a paced client
    #[arg(long, default_value = "1.25MB", value_parser = parse_size)]
    pub slow_rate: u64,
    /// Largest difference between a paced client's rate and --slow-rate, as a fraction of it
    #[arg(long, default_value = "0.5", value_parser = parse_fraction)]
    pub slow_spread: f64,
    /// Paced clients stop reading after their first body bytes, until this time after the start
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub hold: Duration,
    /// Retries of a download without progress. Each resumes at another address
    #[arg(long, default_value_t = 8)]
    pub retries: u32,
    /// Make every first attempt at this server; only retries use the others
    #[arg(long, value_parser = splitkey_harness::resolve_address)]
    pub first_address: Option<SocketAddr>,
    /// A connection attempt or read fails after this time
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Seed of all random choices. Give each machine its own
    #[arg(long, default_value_t = 1)]
    pub seed: u64,

    /// Threads in all processes, for each of the two loops
    #[arg(long, default_value = "4")]
    pub threads: NonZeroU64,
    /// Check split-mode records with splitkey's multi-buffer HMAC instead of OpenSSL. It saves 40% of the
    /// client's CPU time, but is no independent check and takes 257 KiB per connection. Use it when
    /// clients cannot saturate the server (journal/benchmark-method.md)
    #[arg(long)]
    pub batch_records: bool,
    /// Number of processes [default: as the descriptor limit requires]
    #[arg(long)]
    pub processes: Option<NonZeroU64>,
    /// Local addresses to connect from; each adds about 28,000 ports
    #[arg(long, value_delimiter = ',')]
    pub source_addresses: Vec<IpAddr>,
    /// Append one JSON line per request to this file
    #[arg(long)]
    pub history: Option<PathBuf>,

    #[command(flatten)]
    pub corpus: Corpus,
}

/// Parses the options of `splitkey-load run`, separated by whitespace.
impl FromStr for LoadOptions {
    type Err = clap::Error;

    fn from_str(arguments: &str) -> Result<Self, clap::Error> {
        Self::try_parse_from(["load"].into_iter().chain(arguments.split_whitespace()))
    }
}

/// Written as `name=weight,name=weight`. A name alone has weight 1.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Weights<T>(pub Vec<(T, f64)>);

impl<T: ValueEnum> FromStr for Weights<T> {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_entry = |entry: &str| {
            let (name, weight) = entry.split_once('=').unwrap_or((entry, "1"));
            let weight = weight
                .parse()
                .map_err(|_| format!("weight {weight:?} is not a number"))?;
            Ok((T::from_str(name, true)?, weight))
        };
        text.split(',')
            .map(parse_entry)
            .collect::<Result<_, _>>()
            .map(Self)
    }
}

fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|value| (0.0..=1.0).contains(value))
        .ok_or("expected a number from 0 to 1")
}
