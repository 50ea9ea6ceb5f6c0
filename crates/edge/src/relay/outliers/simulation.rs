//! One worker's links to origins with random delays, on a virtual clock.

use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use splitkey_link::slow_origins::SlowCause;

use super::{LinkEvidence, OutlierDetector};

const LINK_COUNT: usize = 4;
/// Only the first link has clients, which cause a ping at this interval.
const BUSY_PING_MILLISECONDS: u64 = 100;

/// Takes a link's index and the time of a ping, and returns the pong's delay, both in milliseconds.
trait Delays: FnMut(usize, u64, &mut SmallRng) -> u64 {}
impl<Function: FnMut(usize, u64, &mut SmallRng) -> u64> Delays for Function {}

struct Worker {
    random: SmallRng,
    start_time: Instant,
    millisecond: u64,
    detector: OutlierDetector,
    links: [LinkEvidence; LINK_COUNT],
    /// When each link's unanswered ping was sent, and when its pong arrives.
    pings: [Option<(u64, u64)>; LINK_COUNT],
    ping_count: u64,
    /// Of those, on the links without clients.
    spare_ping_count: u64,
}

impl Worker {
    fn new(seed: u64) -> Self {
        let start_time = Instant::now();
        Self {
            random: SmallRng::seed_from_u64(seed),
            start_time,
            millisecond: seed,
            detector: OutlierDetector::new(start_time),
            links: Default::default(),
            pings: Default::default(),
            ping_count: 0,
            spare_ping_count: 0,
        }
    }

    /// Returns whether `condition` held within `seconds`.
    fn run_until(
        &mut self,
        seconds: f64,
        mut get_delay: impl Delays,
        condition: impl Fn(&Self) -> bool,
    ) -> bool {
        for _ in 0..(seconds * 1000.0) as u64 {
            self.millisecond += 1;
            let now = self.start_time + Duration::from_millis(self.millisecond);
            for (link, ping) in self.links.iter_mut().zip(&mut self.pings) {
                if let Some((start, end)) = ping.take_if(|(_, end)| *end <= self.millisecond) {
                    link.record_silence(Duration::from_millis(end - start), Duration::ZERO);
                    self.detector.examine_link(link, now);
                }
            }
            let is_probing = self.detector.get_deadline().is_some_and(|time| time <= now)
                && (self.detector).advance_trial(&mut self.links.each_mut(), now);
            let has_request = self.random.random_ratio(1, BUSY_PING_MILLISECONDS as u32);
            for (index, ping) in self.pings.iter_mut().enumerate() {
                if ping.is_none()
                    && (is_probing && self.links[index].is_probed || index == 0 && has_request)
                {
                    let delay = get_delay(index, self.millisecond, &mut self.random);
                    *ping = Some((self.millisecond, self.millisecond + delay));
                    self.ping_count += 1;
                    self.spare_ping_count += u64::from(index > 0);
                }
            }
            if condition(self) {
                return true;
            }
        }
        false
    }

    fn has_outlier(&self) -> bool {
        self.links.iter().any(LinkEvidence::is_confirmed_outlier)
    }
}

/// The delay of a process that is stopped for `stopped` milliseconds of each `period`.
fn compute_stop_delay(millisecond: u64, stopped: u64, period: u64) -> u64 {
    stopped.saturating_sub(millisecond % period)
}

fn draw_loss_delay(loss_ratio: f64, random: &mut SmallRng) -> u64 {
    200 * u64::from(random.random_bool(1.0 - (1.0 - loss_ratio).powi(2)))
}

fn assert_ejection(seconds: f64, get_delay: impl Fn(u64, &mut SmallRng) -> u64) {
    for seed in 0..20 {
        let mut worker = Worker::new(seed);
        let get_delays =
            |index, time, random: &mut SmallRng| u64::from(index == 0) * get_delay(time, random);
        assert!(
            worker.run_until(seconds, get_delays, Worker::has_outlier),
            "seed {seed}"
        );
        assert!(worker.links[0].get_penalty() >= Duration::from_millis(30));
        worker.ping_count = 0;
        let has_wrong_verdict = |worker: &Worker| {
            worker.links[0].verdict.is_none()
                || worker.links[1..].iter().any(|link| link.verdict.is_some())
        };
        assert!(
            !worker.run_until(120.0, get_delays, has_wrong_verdict),
            "seed {seed}"
        );
        assert!(
            worker.ping_count < 120 * 40,
            "seed {seed}: {} pings",
            worker.ping_count
        );
        assert!(worker.run_until(
            25.0,
            |_, _, _: &mut _| 0,
            |worker| worker.links[0].verdict.is_none()
        ));
    }
}

#[test]
fn starved_origin_is_an_outlier_until_it_recovers() {
    assert_ejection(2.0, |time, _| compute_stop_delay(time, 90, 100));
    assert_ejection(3.0, |time, _| compute_stop_delay(time, 270, 300));
    assert_ejection(5.0, |time, _| compute_stop_delay(time, 900, 1000));
}

#[test]
fn lossy_origin_is_an_outlier_until_it_recovers() {
    assert_ejection(5.0, |_, random| draw_loss_delay(0.15, random));
}

#[test]
fn delays_that_all_links_share_make_no_outlier() {
    for seed in 0..3 {
        let pause_edge = |_, time, _: &mut _| compute_stop_delay(time, 90, 100);
        let mut worker = Worker::new(seed);
        assert!(!worker.run_until(600.0, pause_edge, Worker::has_outlier));
        assert!(worker.ping_count < 600 * 15, "{} pings", worker.ping_count);
        let lose_packets = |_, _, random: &mut _| draw_loss_delay(0.002, random);
        assert!(!Worker::new(seed).run_until(1800.0, lose_packets, Worker::has_outlier));
        let pause_in_turn =
            |index, time, _: &mut _| compute_stop_delay(time + 3000 * index as u64, 1000, 15_000);
        assert!(!Worker::new(seed).run_until(600.0, pause_in_turn, Worker::has_outlier));
    }
}

#[test]
fn independent_stalls_of_all_links_rarely_make_an_outlier() {
    for (stall_ratio, milliseconds) in [(0.02, 60), (0.05, 60), (0.02, 200)] {
        let draw_delay =
            |_, _, random: &mut SmallRng| milliseconds * u64::from(random.random_bool(stall_ratio));
        let outlier_count = (0..40)
            .filter(|seed| Worker::new(*seed).run_until(300.0, draw_delay, Worker::has_outlier))
            .count();
        assert!(
            outlier_count <= 3,
            "{stall_ratio}, {milliseconds}: {outlier_count}"
        );
    }
}

#[test]
fn single_stalls_cause_no_pings_on_the_other_links() {
    let mut worker = Worker::new(0);
    let pause_once =
        |index, time, _: &mut _| u64::from(index == 0) * compute_stop_delay(time, 400, 5000);
    assert!(!worker.run_until(300.0, pause_once, Worker::has_outlier));
    // The clients cause about 3,000.
    assert!(worker.ping_count > 4000, "{} pings", worker.ping_count);
    assert_eq!(worker.spare_ping_count, 0);
}

#[test]
fn disk_is_slow_only_beside_faster_ones() {
    for (milliseconds, is_slow) in [
        ([200, 0, 0, 0], true),
        ([200, 60, 80, 40], false),
        ([40, 0, 0, 0], false),
    ] {
        let mut worker = Worker::new(0);
        for (link, delay) in worker.links.iter_mut().zip(milliseconds) {
            link.disk_delay = Duration::from_millis(delay);
        }
        assert_eq!(
            worker.run_until(2.0, |_, _, _: &mut _| 0, Worker::has_outlier),
            is_slow
        );
        worker.run_until(300.0, |_, _, _: &mut _| 0, |_| false);
        let cause = worker.links[0]
            .verdict
            .map(|verdict| verdict.slowness.cause);
        assert_eq!(cause, is_slow.then_some(SlowCause::Disk));
        assert!(worker.ping_count < 300 * 25, "{} pings", worker.ping_count);
    }
}
