//! Draws the sessions of a run. Every server under comparison gets the same plan.

use std::collections::HashMap;
use std::time::Duration;

use rand::RngExt;
use rand_distr::Exp1;

use super::behavior::{APT_PIPELINE_DEPTH, MacOffer, Request, Session, draw_session};
use super::site::Site;
use crate::generator::traffic::create_rng;

/// In the first `BURST_LENGTH` of each `BURST_PERIOD`, sessions arrive `BURST_FACTOR` times as fast as
/// in the rest.
const BURST_PERIOD: f64 = 2.0;
const BURST_LENGTH: f64 = 0.25;
const BURST_FACTOR: f64 = 3.0;

#[derive(Default)]
pub struct Plan {
    pub(super) sessions: Vec<Session>,
}

impl Plan {
    /// Draws sessions with `rate` requests per second, on average, for `duration`.
    pub fn draw_for_duration(site: &Site, seed: u64, rate: f64, duration: Duration) -> Self {
        let sessions = draw_sessions(site, seed, rate);
        let sessions = sessions.take_while(|session| session.start_offset < duration);
        Self {
            sessions: sessions.collect(),
        }
    }

    /// Draws sessions with `rate` requests per second, on average, until they receive `byte_count` bytes.
    pub fn draw_for_bytes(site: &Site, seed: u64, rate: f64, byte_count: u64) -> Self {
        let mut requested_bytes = 0;
        let sessions = draw_sessions(site, seed, rate).take_while(|session| {
            let is_needed = requested_bytes < byte_count;
            requested_bytes += session.estimate_delivered_bytes();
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
        let sessions = (0..SESSION_COUNT).map(|index| {
            let files = files.clone().skip(index).step_by(SESSION_COUNT);
            let requests = files.map(Request::new).collect();
            Session {
                id: index as u64,
                ..Session::new(requests, APT_PIPELINE_DEPTH, MacOffer::Both)
            }
        });
        Self {
            sessions: sessions.collect(),
        }
    }

    /// Makes every client offer `mac_offer`.
    pub fn set_mac_offer(&mut self, mac_offer: MacOffer) {
        (self.sessions.iter_mut()).for_each(|session| session.mac_offer = mac_offer);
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

fn estimate_requests_per_session(site: &Site) -> f64 {
    const SAMPLE_COUNT: usize = 50_000;
    let mut rng = create_rng(0, "requests per session", 0);
    let (mut request_count, mut session_count) = (0, 0);
    for _ in 0..SAMPLE_COUNT {
        let (session, client_count) = draw_session(site, &mut rng);
        request_count += client_count * session.requests.len();
        session_count += client_count;
    }
    request_count as f64 / session_count as f64
}

fn draw_sessions(site: &Site, seed: u64, request_rate: f64) -> impl Iterator<Item = Session> {
    let rate = request_rate / estimate_requests_per_session(site);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generator::sessions::Traffic;

    #[test]
    fn arrivals_are_ordered_and_have_the_mean_rate_and_the_bursts() {
        let site = Site::new(Traffic::SmallFiles, 0.1, 1);
        let plan = Plan::draw_for_duration(&site, 1, 2000.0, Duration::from_secs(40));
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
