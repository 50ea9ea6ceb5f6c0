//! The last minute's samples, which a restarted origin reads back.

use std::{
    collections::VecDeque,
    time::{Duration, Instant, SystemTime},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub const AVERAGING_PERIOD: Duration = Duration::from_secs(60);

/// Oldest first.
#[derive(Default)]
pub struct SampleWindow<T>(VecDeque<(Instant, T)>);

impl<T> SampleWindow<T> {
    pub fn add_sample(&mut self, now: Instant, sample: T) {
        self.0.push_back((now, sample));
        self.0.retain(|(time, _)| now - *time < AVERAGING_PERIOD);
    }

    /// Returns the samples of the `period` that ends with the newest.
    pub fn iterate_samples(&self, period: Duration) -> impl Iterator<Item = &T> + Clone {
        let samples = self.0.iter().rev();
        samples
            .map_while(move |(time, sample)| (self.0.back()?.0 - *time < period).then_some(sample))
    }
}

impl<T: Serialize> Serialize for SampleWindow<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let now = SystemTime::now();
        serializer.collect_seq((self.0.iter()).map(|(time, sample)| (now - time.elapsed(), sample)))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for SampleWindow<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let samples = Vec::<(SystemTime, T)>::deserialize(deserializer)?.into_iter();
        let convert_time = |time: SystemTime| Instant::now().checked_sub(time.elapsed().ok()?);
        Ok(Self(
            samples
                .filter_map(|(time, sample)| Some((convert_time(time)?, sample)))
                .collect(),
        ))
    }
}
