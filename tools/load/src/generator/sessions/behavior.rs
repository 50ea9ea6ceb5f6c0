//! The model of a mirror's clients: what one session requests, offers and reads.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::{Exp1, Zipf};
use splitkey_harness::corpus::{CorpusFile, FileKind};

use super::site::{Site, Traffic};

/// The machines of a CI fleet, which install the same packages at the same time.
const FLEET_SIZE: usize = 20;
/// apt's default.
pub(super) const APT_PIPELINE_DEPTH: usize = 10;
/// The other requests for an index come from clients that have no copy of it.
const REVALIDATION_PROBABILITY: f64 = 0.85;
const POPULAR_ZIPF_EXPONENT: f64 = 0.9;
const LONG_TAIL_ZIPF_EXPONENT: f64 = 0.3;
/// Bytes per second.
const FAST_READ_RATES: Range<f64> = 25e6..125e6;
const SLOW_READ_RATES: Range<f64> = 0.5e6..10e6;
/// The time for which a slow client reads before it aborts.
const SLOW_ABORT_SECONDS: Range<f64> = 0.5..5.0;

/// The MACs of the CBC suites that a client offers beside TLS 1.3.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum MacOffer {
    /// As apt 2, dnf, wget, aria2 and Go
    Sha1,
    /// As Python and pip
    Sha256,
    /// As curl, apt 3, pacman, zypper, Java and Node
    Both,
}

#[derive(Clone)]
pub(super) struct Request {
    pub file: Arc<CorpusFile>,
    pub is_head: bool,
    /// Sends `If-None-Match` with the last `ETag` that the client's thread received.
    pub is_conditional: bool,
}

impl Request {
    pub fn new(file: &Arc<CorpusFile>) -> Self {
        Self {
            file: file.clone(),
            is_head: false,
            is_conditional: false,
        }
    }
}

/// What one client does on one connection.
#[derive(Clone)]
pub(super) struct Session {
    pub start_offset: Duration,
    /// Selects the server, and seeds the retries.
    pub id: u64,
    pub mac_offer: MacOffer,
    pub requests: Vec<Request>,
    pub pipeline_depth: usize,
    /// Bytes per second, if the client is paced.
    pub read_rate: Option<f64>,
    /// The client closes its socket once it has read this many bytes.
    pub abort_length: Option<u64>,
}

impl Session {
    pub fn new(requests: Vec<Request>, pipeline_depth: usize, mac_offer: MacOffer) -> Self {
        Self {
            start_offset: Duration::ZERO,
            id: 0,
            mac_offer,
            requests,
            pipeline_depth,
            read_rate: None,
            abort_length: None,
        }
    }

    pub fn list_downloads(&self) -> impl Iterator<Item = &CorpusFile> {
        let downloads = self.requests.iter().filter(|request| !request.is_head);
        downloads.map(|request| &*request.file)
    }

    /// Counts a conditional request as a 304.
    pub fn estimate_delivered_bytes(&self) -> u64 {
        let requests = self.requests.iter();
        let downloads = requests.filter(|request| !request.is_head && !request.is_conditional);
        let byte_count: u64 = downloads.map(|request| request.file.size).sum();
        byte_count.min(self.abort_length.unwrap_or(u64::MAX))
    }
}

fn draw_log_uniform(rng: &mut SmallRng, range: Range<f64>) -> f64 {
    rng.random_range(range.start.ln()..range.end.ln()).exp()
}

fn draw_requests(
    rng: &mut SmallRng,
    files: &[Arc<CorpusFile>],
    request_count: usize,
    zipf_exponent: f64,
) -> Vec<Request> {
    let ranks = Zipf::new(files.len() as f64, zipf_exponent).expect("the site has such files");
    let has_copies = rng.random_bool(REVALIDATION_PROBABILITY);
    Vec::from_iter((0..request_count).map(|_| {
        let file = &files[rng.sample(ranks) as usize - 1];
        Request {
            is_conditional: has_copies && file.kind == FileKind::Index,
            ..Request::new(file)
        }
    }))
}

/// Of ten image downloads, four are fast, one is slow, two are fast and abort, and three are slow and abort.
fn draw_image_download(site: &Site, rng: &mut SmallRng, session: &mut Session) {
    session.requests = draw_requests(rng, &site.images, 1, POPULAR_ZIPF_EXPONENT);
    let size = session.requests[0].file.size as f64;
    let fast_rate = draw_log_uniform(rng, FAST_READ_RATES);
    let slow_rate = draw_log_uniform(rng, SLOW_READ_RATES);
    let (read_rate, abort_length) = match rng.random_range(0..10) {
        0..4 => (fast_rate, None),
        4 => (slow_rate, None),
        5..7 => (fast_rate, Some(size * draw_log_uniform(rng, 0.005..0.8))),
        _ => (
            slow_rate,
            Some(slow_rate * rng.random_range(SLOW_ABORT_SECONDS)),
        ),
    };
    session.read_rate = Some(read_rate);
    session.abort_length = abort_length.map(|length| length as u64);
}

/// Returns a session, and the number of clients that run it at once.
pub(super) fn draw_session(site: &Site, rng: &mut SmallRng) -> (Session, usize) {
    let mac_offer = match rng.random_range(0..10) {
        0..4 => MacOffer::Sha1,
        4 => MacOffer::Sha256,
        _ => MacOffer::Both,
    };
    let mut session = Session::new(Vec::new(), APT_PIPELINE_DEPTH, mac_offer);
    let mut client_count = 1;
    let draw_popular = |rng: &mut SmallRng, files, request_count| {
        draw_requests(rng, files, request_count, POPULAR_ZIPF_EXPONENT)
    };
    match (site.traffic, rng.random_range(0..1000)) {
        // apt update
        (Traffic::Packages, 0..750) | (Traffic::Images, 0..970) => {
            session.requests = draw_popular(rng, &site.indexes, 4);
        }
        // apt install, sometimes on a slow line
        (Traffic::Packages, permille @ 750..990) => {
            let request_count = 1 + (7.0 * rng.sample::<f64, _>(Exp1)) as usize;
            session.requests = draw_popular(rng, &site.packages, request_count);
            session.read_rate = (permille < 775).then(|| draw_log_uniform(rng, SLOW_READ_RATES));
        }
        // A CI fleet
        (Traffic::Packages, 990..995) => {
            client_count = FLEET_SIZE;
            session.requests = draw_popular(rng, &site.indexes, 2);
            (session.requests).extend(draw_popular(rng, &site.packages, 12));
        }
        // A downstream mirror, which checks consecutive packages and downloads a tenth of them
        (Traffic::Packages, _) => {
            session.pipeline_depth = 1;
            let start_index = rng.random_range(0..site.packages.len());
            let files = site.packages.iter().cycle().skip(start_index).take(100);
            session.requests = Vec::from_iter(files.map(|file| Request {
                is_head: rng.random_bool(0.9),
                ..Request::new(file)
            }));
        }
        (Traffic::Images, _) => draw_image_download(site, rng, &mut session),
        (Traffic::SmallFiles, permille) => {
            session.pipeline_depth = 1;
            let request_count = rng.random_range(1..=3);
            let files = match permille {
                0..200 => &site.indexes,
                _ => &site.packages,
            };
            session.requests = draw_popular(rng, files, request_count);
        }
        (Traffic::LongTail | Traffic::LargeCorpus, 0..100) => {
            session.requests = draw_popular(rng, &site.indexes, 2);
        }
        (Traffic::LongTail | Traffic::LargeCorpus, _) => {
            let request_count = rng.random_range(1..=20);
            session.requests =
                draw_requests(rng, &site.packages, request_count, LONG_TAIL_ZIPF_EXPONENT);
        }
    }
    (session, client_count)
}
