//! Draws the sessions of a run. Every server under comparison gets the same plan.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::{Exp1, Zipf};
use splitkey_harness::corpus::CorpusFile;

use super::site::{Site, Traffic};
use crate::generator::traffic::create_rng;

/// In the first `BURST_LENGTH` of each `BURST_PERIOD`, sessions arrive `BURST_FACTOR` times as fast as
/// in the rest.
const BURST_PERIOD: f64 = 2.0;
const BURST_LENGTH: f64 = 0.25;
const BURST_FACTOR: f64 = 3.0;
/// The machines of a CI fleet, which install the same packages at the same time.
const FLEET_SIZE: usize = 20;
/// apt's default.
const APT_PIPELINE_DEPTH: usize = 10;
/// Bytes per second of an image download.
const IMAGE_READ_RATES: std::ops::Range<f64> = 25e6..125e6;

#[derive(Clone)]
pub(super) struct Request {
    pub file: Arc<CorpusFile>,
    pub is_head: bool,
}

/// What one client does on one connection.
#[derive(Clone)]
pub(super) struct Session {
    pub start_offset: Duration,
    /// Selects the server, and seeds the retries.
    pub id: u64,
    pub requests: Vec<Request>,
    pub pipeline_depth: usize,
    /// Bytes per second, if the client is paced.
    pub read_rate: Option<f64>,
}

impl Session {
    pub fn list_downloads(&self) -> impl Iterator<Item = &CorpusFile> {
        let downloads = self.requests.iter().filter(|request| !request.is_head);
        downloads.map(|request| &*request.file)
    }
}

pub struct Plan {
    pub(super) sessions: Vec<Session>,
}

impl Plan {
    /// Draws `rate` sessions per second, on average, for `duration`.
    pub fn draw_for_duration(site: &Site, seed: u64, rate: f64, duration: Duration) -> Self {
        let sessions = draw_sessions(site, seed, rate);
        let sessions = sessions.take_while(|session| session.start_offset < duration);
        Self {
            sessions: sessions.collect(),
        }
    }

    /// Draws `rate` sessions per second, on average, until they request `byte_count` bytes.
    pub fn draw_for_bytes(site: &Site, seed: u64, rate: f64, byte_count: u64) -> Self {
        let mut requested_bytes = 0;
        let sessions = draw_sessions(site, seed, rate).take_while(|session| {
            let is_needed = requested_bytes < byte_count;
            requested_bytes += session.list_downloads().map(|file| file.size).sum::<u64>();
            is_needed
        });
        Self {
            sessions: sessions.collect(),
        }
    }

    /// Requests every file once, all at the start.
    pub fn cover_site(site: &Site) -> Self {
        const SESSION_COUNT: usize = 16;
        let files = site.packages.iter().chain(&site.images);
        let sessions = (0..SESSION_COUNT).map(|index| Session {
            start_offset: Duration::ZERO,
            id: index as u64,
            requests: (files.clone().skip(index).step_by(SESSION_COUNT))
                .map(|file| Request {
                    file: file.clone(),
                    is_head: false,
                })
                .collect(),
            pipeline_depth: APT_PIPELINE_DEPTH,
            read_rate: None,
        });
        Self {
            sessions: sessions.collect(),
        }
    }

    pub fn get_duration(&self) -> Duration {
        (self.sessions.last()).map_or(Duration::ZERO, |session| session.start_offset)
    }

    /// The total size of the files that are downloaded at least once.
    pub fn sum_distinct_bytes(&self) -> u64 {
        let files = self.sessions.iter().flat_map(Session::list_downloads);
        let sizes: HashMap<_, _> = files.map(|file| (&file.path, file.size)).collect();
        sizes.values().sum()
    }
}

fn draw_sessions(site: &Site, seed: u64, rate: f64) -> impl Iterator<Item = Session> {
    let mut rng = create_rng(seed, "sessions", 0);
    let mut uniform_seconds = 0.0;
    let draw_group = move || {
        let (session, count) = draw_session(site, &mut rng);
        let start_offset = Duration::from_secs_f64(apply_bursts(uniform_seconds));
        Vec::from_iter((0..count).map(|_| {
            uniform_seconds += rng.sample::<f64, _>(Exp1) / rate;
            Session {
                start_offset,
                id: rng.random(),
                ..session.clone()
            }
        }))
    };
    std::iter::repeat_with(draw_group).flatten()
}

/// Maps the arrival times of a constant rate to those of the bursty rate with the same mean.
fn apply_bursts(uniform_seconds: f64) -> f64 {
    let burst_weight = BURST_LENGTH * BURST_FACTOR;
    let period_weight = burst_weight + BURST_PERIOD - BURST_LENGTH;
    let periods = uniform_seconds / BURST_PERIOD;
    let weight = periods.fract() * period_weight;
    periods.floor() * BURST_PERIOD
        + weight.min(burst_weight) / BURST_FACTOR
        + (weight - burst_weight).max(0.0)
}

/// Returns a session, and the number of clients that run it at once.
fn draw_session(site: &Site, rng: &mut SmallRng) -> (Session, usize) {
    let draw_requests = |rng: &mut SmallRng, files: &[Arc<CorpusFile>], count, exponent| {
        let ranks = Zipf::new(files.len() as f64, exponent).expect("the site has such files");
        Vec::from_iter((0..count).map(|_| Request {
            file: files[rng.sample(ranks) as usize - 1].clone(),
            is_head: false,
        }))
    };
    let (mut pipeline_depth, mut read_rate, mut client_count) = (APT_PIPELINE_DEPTH, None, 1);
    let requests = match (site.traffic, rng.random_range(0..100)) {
        // apt update
        (Traffic::Packages, 0..40) => draw_requests(rng, &site.indexes, 4, 0.9),
        // apt install
        (Traffic::Packages, 40..97) => {
            let count = 1 + (7.0 * rng.sample::<f64, _>(Exp1)) as usize;
            draw_requests(rng, &site.packages, count, 0.9)
        }
        // A CI fleet
        (Traffic::Packages, 97) => {
            client_count = FLEET_SIZE;
            let mut requests = draw_requests(rng, &site.indexes, 2, 0.9);
            requests.extend(draw_requests(rng, &site.packages, 12, 0.9));
            requests
        }
        // An image download
        (Traffic::Packages, 98) => {
            read_rate = Some(rng.random_range(IMAGE_READ_RATES));
            draw_requests(rng, &site.images, 1, 0.9)
        }
        // A downstream mirror, which checks consecutive packages and downloads a tenth of them
        (Traffic::Packages, _) => {
            pipeline_depth = 1;
            let start_index = rng.random_range(0..site.packages.len());
            let files = site.packages.iter().cycle().skip(start_index).take(100);
            Vec::from_iter(files.map(|file| Request {
                file: file.clone(),
                is_head: rng.random_bool(0.9),
            }))
        }
        (Traffic::SmallFiles, percentile) => {
            pipeline_depth = 1;
            let count = rng.random_range(1..=3);
            let files = match percentile {
                0..20 => &site.indexes,
                _ => &site.packages,
            };
            draw_requests(rng, files, count, 0.9)
        }
        (Traffic::LongTail | Traffic::LargeCorpus, 0..10) => {
            draw_requests(rng, &site.indexes, 2, 0.9)
        }
        (Traffic::LongTail | Traffic::LargeCorpus, _) => {
            let count = rng.random_range(1..=20);
            draw_requests(rng, &site.packages, count, 0.3)
        }
    };
    let session = Session {
        start_offset: Duration::ZERO,
        id: 0,
        requests,
        pipeline_depth,
        read_rate,
    };
    (session, client_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrivals_are_ordered_and_have_the_mean_rate_and_the_bursts() {
        let site = Site::new(Traffic::Packages, 0.1);
        let plan = Plan::draw_for_duration(&site, 1, 1000.0, Duration::from_secs(40));
        assert!(
            plan.sessions
                .is_sorted_by_key(|session| session.start_offset)
        );
        assert!((39_000..41_000).contains(&plan.sessions.len()));
        let burst_sessions = (plan.sessions.iter())
            .filter(|session| session.start_offset.as_secs_f64() % BURST_PERIOD < BURST_LENGTH);
        assert!((11_500..12_500).contains(&burst_sessions.count()));
    }
}
