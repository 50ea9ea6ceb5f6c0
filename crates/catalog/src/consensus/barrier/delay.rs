//! Finds the peers that often answer late. No I/O and no clock.
//!
//! Only periodic probes count, because rounds avoid a slow peer. Distance is no delay, and neither is
//! silence, which other mechanisms handle.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

const WINDOW_LENGTH: usize = 20;
/// The longest samples of a window are ignored, so that single pauses make no peer slow.
const IGNORED_SAMPLE_COUNT: usize = 2;
/// A sample this much above the shortest starts a series of probes, and a mean this much above it is slow.
const MIN_DELAY: Duration = Duration::from_millis(10);
const SERIES_LENGTH: usize = 8;
/// The pauses within a series vary, so that its probes do not keep the phase of periodic stalls.
const PAUSE_MILLISECONDS: [u64; 5] = [17, 59, 31, 73, 43];
/// A slow peer has this many times the median delay of the others. If all are late, the cause is here,
/// or common to all.
const MIN_DELAY_RATIO: u32 = 4;

#[derive(Default)]
pub struct DelaySampler {
    /// The sequence number and time of the unanswered probe.
    probe: Option<(u64, Instant)>,
    round_trips: VecDeque<Duration>,
    delay: Option<Duration>,
    sample_count: usize,
    remaining_series_length: usize,
    next_probe_time: Option<Instant>,
}

impl DelaySampler {
    pub fn get_next_probe_time(&self) -> Option<Instant> {
        self.next_probe_time
    }

    pub fn record_probe(&mut self, sequence: u64, now: Instant) {
        self.probe.get_or_insert((sequence, now));
        self.next_probe_time = None;
    }

    /// The wait for a connection is no sample.
    pub fn record_connection(&mut self) {
        self.probe = None;
    }

    /// Returns whether the reply was a sample.
    pub fn record_reply(&mut self, sequence: u64, now: Instant) -> bool {
        let Some((_, time)) = self.probe.take_if(|(probe, _)| *probe <= sequence) else {
            return false;
        };
        self.round_trips.truncate(WINDOW_LENGTH - 1);
        self.round_trips.push_front(now - time);
        self.sample_count += 1;
        self.delay = self.estimate_delay();
        let shortest = self.round_trips.iter().min().expect("a sample was added");
        if now - time >= *shortest + MIN_DELAY {
            self.remaining_series_length = SERIES_LENGTH;
        }
        if let Some(length) = self.remaining_series_length.checked_sub(1) {
            self.remaining_series_length = length;
            let pause = PAUSE_MILLISECONDS[self.sample_count % PAUSE_MILLISECONDS.len()];
            self.next_probe_time = Some(now + Duration::from_millis(pause));
        }
        true
    }

    /// Returns the mean excess over the shortest round trip, or `None` without a sample.
    pub fn get_delay(&self) -> Option<Duration> {
        self.delay
    }

    /// Returns the longest recent excess over the shortest round trip that was no single pause.
    pub fn get_peak_delay(&self) -> Option<Duration> {
        Some(*self.list_counted_samples().first()? - *self.round_trips.iter().min()?)
    }

    /// Longest first.
    fn list_counted_samples(&self) -> Vec<Duration> {
        let mut samples = Vec::from(self.round_trips.clone());
        samples.sort_unstable();
        Vec::from_iter(samples.into_iter().rev().skip(IGNORED_SAMPLE_COUNT))
    }

    fn estimate_delay(&self) -> Option<Duration> {
        let shortest = *self.round_trips.iter().min()?;
        let counted = self.list_counted_samples().into_iter();
        let sum: Duration = counted.map(|sample| sample - shortest).sum();
        Some(sum / (WINDOW_LENGTH - IGNORED_SAMPLE_COUNT) as u32)
    }
}

/// Takes each peer's name and delay, and returns those of the slow peers.
pub fn select_slow_peers<Name: Copy>(mut delays: Vec<(Name, Duration)>) -> Vec<(Name, Duration)> {
    delays.sort_by_key(|(_, delay)| *delay);
    // The median of all but the slowest.
    let median = delays.len().checked_sub(2).map(|index| delays[index / 2].1);
    delays.retain(|(_, delay)| {
        median.is_some_and(|median| *delay >= MIN_DELAY.max(MIN_DELAY_RATIO * median))
    });
    delays
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay after 5 s of `get_round_trip`, which takes and returns milliseconds, and the
    /// number of probes in that time.
    fn sample_peer(get_round_trip: impl Fn(u64) -> u64) -> (Duration, u64) {
        let (start, mut sampler) = (Instant::now(), DelaySampler::default());
        let base_round_trip = (0..5000).map(&get_round_trip).min().unwrap();
        sampler.round_trips = [Duration::from_millis(base_round_trip); WINDOW_LENGTH].into();
        let (mut time, mut sequence) = (0, 0);
        while time < 5000 {
            sequence += 1;
            sampler.record_probe(sequence, start + Duration::from_millis(time));
            time += get_round_trip(time);
            assert!(sampler.record_reply(sequence, start + Duration::from_millis(time)));
            time = (sampler.get_next_probe_time())
                .map_or(time + 1000, |next| (next - start).as_millis() as u64);
        }
        (sampler.get_delay().unwrap(), sequence)
    }

    #[test]
    fn periodic_stalls_are_a_delay_but_distance_and_one_pause_are_not() {
        for period in [100, 300] {
            let (delay, _) =
                sample_peer(|time| (period * 9 / 10_u64).saturating_sub(time % period));
            assert!(
                delay > 2 * MIN_DELAY,
                "{delay:?} with a period of {period} ms"
            );
        }
        assert_eq!(sample_peer(|_| 180), (Duration::ZERO, 5));
        assert_eq!(
            sample_peer(|time| if time == 0 { 900 } else { 1 }).0,
            Duration::ZERO
        );
    }

    #[test]
    fn only_a_peer_that_is_much_later_than_the_others_is_slow() {
        let cases: [(&[u64], &[usize]); 6] = [
            (&[0, 40], &[1]),
            (&[0, 9], &[]),
            (&[30, 40], &[]),
            (&[40], &[]),
            (&[90, 1, 40, 2], &[2, 0]),
            (&[1, 30, 40, 50], &[]),
        ];
        for (delays, expected) in cases {
            let delays = delays
                .iter()
                .copied()
                .map(Duration::from_millis)
                .enumerate();
            let slow_peers = select_slow_peers(delays.collect()).into_iter();
            assert_eq!(Vec::from_iter(slow_peers.map(|(index, _)| index)), expected);
        }
    }
}
