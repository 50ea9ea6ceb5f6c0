//! Measures the fraction of the time in which a worker does not wait for events. No I/O and no clock.

use std::time::{Duration, Instant};

/// The mean over this period decides whether the load fits on fewer workers or needs more.
const SAMPLE_PERIOD: Duration = Duration::from_millis(200);
/// A worker is saturated after two such periods in a row above [`SATURATION`]. One alone may be a
/// preemption.
const BURST_PERIOD: Duration = Duration::from_millis(10);
const SATURATION: f64 = 0.95;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Utilization {
    Mean(f64),
    Saturated,
}

struct Window {
    start_time: Instant,
    idle_time: Duration,
}

impl Window {
    fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            idle_time: Duration::ZERO,
        }
    }

    /// Once `period` has passed, returns the utilization and starts again.
    fn take_utilization(&mut self, period: Duration, now: Instant) -> Option<f64> {
        let elapsed = Some(now - self.start_time).filter(|elapsed| *elapsed >= period)?;
        let ended = std::mem::replace(self, Self::new(now));
        Some(1.0 - ended.idle_time.div_duration_f64(elapsed))
    }
}

pub(super) struct UtilizationSampler {
    sample: Window,
    burst: Window,
    was_saturated: bool,
}

impl UtilizationSampler {
    pub fn new(now: Instant) -> Self {
        Self {
            sample: Window::new(now),
            burst: Window::new(now),
            was_saturated: false,
        }
    }

    pub fn record_idle_time(&mut self, duration: Duration) {
        self.sample.idle_time += duration;
        self.burst.idle_time += duration;
    }

    pub fn take_sample(&mut self, now: Instant) -> Option<Utilization> {
        if let Some(utilization) = self.burst.take_utilization(BURST_PERIOD, now) {
            let is_saturated = utilization > SATURATION;
            if std::mem::replace(&mut self.was_saturated, is_saturated) && is_saturated {
                self.sample = Window::new(now);
                return Some(Utilization::Saturated);
            }
        }
        (self.sample.take_utilization(SAMPLE_PERIOD, now)).map(Utilization::Mean)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each turn is its busy and its idle milliseconds.
    fn collect_samples(turns: &[[u64; 2]]) -> Vec<Utilization> {
        let mut now = Instant::now();
        let mut sampler = UtilizationSampler::new(now);
        Vec::from_iter(turns.iter().filter_map(|turn| {
            let [busy_time, idle_time] = turn.map(Duration::from_millis);
            now += busy_time + idle_time;
            sampler.record_idle_time(idle_time);
            sampler.take_sample(now)
        }))
    }

    #[test]
    fn one_preemption_is_no_saturation_but_twenty_busy_milliseconds_are() {
        assert_eq!(
            collect_samples(&[[50, 0], [0, 150]]),
            [Utilization::Mean(0.25)]
        );
        assert_eq!(collect_samples(&[[1, 0]; 20]), [Utilization::Saturated]);
    }
}
