//! Measures how long the blob store's disk takes for a read, so that edges can avoid a slow one.
//!
//! Every origin times the same small read, whether or not it has clients, so edges can compare them.

use std::{
    io,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_store::BlobStore;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A read that takes this long is repeated after as long.
const SLOW_READ_DURATION: Duration = Duration::from_millis(20);
/// One read counts by itself once it has lasted this long.
const HANG_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Samples {
    /// Of the latest reads, oldest first.
    durations: [Duration; 3],
    /// Of the read in progress.
    start_time: Option<Instant>,
}

impl Samples {
    fn record_duration(&mut self, duration: Duration) {
        self.durations.rotate_left(1);
        self.durations[self.durations.len() - 1] = duration;
        self.start_time = None;
    }

    fn get_delay(&self, now: Instant) -> Duration {
        let age = self.start_time.map(|time| now - time);
        (age.filter(|age| *age >= HANG_DURATION))
            .unwrap_or_else(|| self.durations.into_iter().fold(Duration::MAX, Ord::min))
    }
}

/// Probes on a thread of its own, which a hanging disk can block. The thread ends with the last clone.
#[derive(Clone, Default)]
pub struct DiskDelaySampler(Arc<Mutex<Samples>>);

impl DiskDelaySampler {
    pub fn start_probes(&self, store: BlobStore) -> io::Result<()> {
        let samples = Arc::downgrade(&self.0);
        let thread = std::thread::Builder::new().name("disk-delay".into());
        (thread.spawn(move || probe_periodically(&store, &samples))).map(drop)
    }

    /// Returns the delay that all recent reads have had, or the age of one that hangs.
    pub fn get_delay(&self, now: Instant) -> Duration {
        self.0.lock().get_delay(now)
    }
}

fn probe_periodically(store: &BlobStore, samples: &Weak<Mutex<Samples>>) {
    while let Some(samples) = samples.upgrade() {
        let start_time = *samples.lock().start_time.insert(Instant::now());
        // The replicator's own probe reports errors.
        let _ = store.read_uncached_block();
        let duration = start_time.elapsed();
        samples.lock().record_duration(duration);
        std::thread::sleep(match duration >= SLOW_READ_DURATION {
            true => SLOW_READ_DURATION.max(duration),
            false => PROBE_INTERVAL,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_ignores_single_slow_reads_but_not_a_hanging_one() {
        let (mut samples, now) = (Samples::default(), Instant::now());
        for (duration, expected_delay) in [(300, 0), (100, 0), (200, 100), (1, 1)] {
            samples.record_duration(Duration::from_millis(duration));
            assert_eq!(samples.get_delay(now).as_millis(), expected_delay);
        }
        samples.start_time = Some(now);
        assert_eq!(samples.get_delay(now + HANG_DURATION / 2).as_millis(), 1);
        assert_eq!(samples.get_delay(now + HANG_DURATION), HANG_DURATION);
    }
}
