//! The results of a run. Reports of threads, processes and machines merge without loss.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use splitkey_harness::corpus::FileKind;

use crate::history::Outcome;

pub trait Merge {
    fn merge(&mut self, other: Self);
}

impl Merge for u64 {
    fn merge(&mut self, other: Self) {
        *self += other;
    }
}

impl<Key: Ord, Value: Merge + Default> Merge for BTreeMap<Key, Value> {
    fn merge(&mut self, other: Self) {
        for (key, value) in other {
            self.entry(key).or_default().merge(value);
        }
    }
}

/// Declares a struct that merges field by field.
macro_rules! mergeable {
    ($(#[$meta:meta])* pub struct $name:ident {
        $($(#[$field_meta:meta])* pub $field:ident: $type:ty,)*
    }) => {
        $(#[$meta])*
        #[derive(Clone, Debug, Default, Serialize, Deserialize)]
        pub struct $name { $($(#[$field_meta])* pub $field: $type,)* }

        impl Merge for $name {
            fn merge(&mut self, other: Self) { $(Merge::merge(&mut self.$field, other.$field);)* }
        }
    };
}
pub(crate) use mergeable;

mergeable! {
    pub struct Histogram {
        /// Keyed by microseconds, rounded up by less than 2%.
        pub counts: BTreeMap<u64, u64>,
    }
}

impl Histogram {
    pub fn record(&mut self, duration: Duration) {
        let microseconds = (duration.as_micros() as u64).max(1);
        let bucket_width = 1 << microseconds.ilog2().saturating_sub(6);
        *self
            .counts
            .entry(microseconds.next_multiple_of(bucket_width))
            .or_default() += 1;
    }

    pub fn count_samples(&self) -> u64 {
        self.counts.values().sum()
    }

    /// `quantile` is from 0 to 1. Returns `None` if there is no sample.
    pub fn get_quantile(&self, quantile: f64) -> Option<Duration> {
        let rank = (quantile * self.count_samples() as f64).ceil() as u64;
        let mut cumulative_count = 0;
        self.counts.iter().find_map(|(microseconds, count)| {
            cumulative_count += count;
            (cumulative_count >= rank).then_some(Duration::from_micros(*microseconds))
        })
    }
}

impl fmt::Display for Histogram {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (name, quantile) in [("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1.0)] {
            if let Some(duration) = self.get_quantile(quantile) {
                write!(formatter, "{name} {duration:.2?}, ")?;
            }
        }
        write!(formatter, "{} samples", self.count_samples())
    }
}

mergeable! {
    /// What clients received in an interval.
    pub struct Totals {
        pub verified_bytes: u64,
        pub complete_responses: u64,
        /// Requests that were refused or failed, retried or not.
        pub failed_requests: u64,
        pub handshakes: u64,
    }
}

mergeable! {
    pub struct Report {
        /// The interval from the end of the warm-up to the end of the duration.
        pub measured: Totals,
        /// The whole run, by Unix second.
        pub timeline: BTreeMap<u64, Totals>,
        /// `download_time` of packages, by the Unix second of their scheduled start.
        pub package_time_timeline: BTreeMap<u64, Histogram>,
        /// From the scheduled start, if that is in the measured interval. Paced downloads are left out.
        pub download_time: BTreeMap<FileKind, Histogram>,
        /// From the scheduled start, if that is in the measured interval.
        pub first_byte_time: BTreeMap<FileKind, Histogram>,
        /// Each download's longest wait for content, reconnections included.
        pub longest_stall: Histogram,
        /// From a failed or refused request to the head of the retry that succeeded.
        pub resume_time: Histogram,
        pub downloads: BTreeMap<Outcome, u64>,
        pub statuses: BTreeMap<u16, u64>,
        /// Handshakes by negotiated cipher suite.
        pub ciphers: BTreeMap<String, u64>,
        /// Requests by error message, retried or not.
        pub errors: BTreeMap<String, u64>,
        /// Responses whose body was arriving when the run ended.
        pub unfinished_responses: u64,
        /// Responses that failed after their head.
        pub interrupted_responses: u64,
        /// Responses with a lower version than their thread had seen before it sent the request.
        /// Each is stale, unless that version was published again.
        pub stale_responses: u64,
    }
}

impl FromIterator<Report> for Report {
    fn from_iter<Reports: IntoIterator<Item = Report>>(reports: Reports) -> Self {
        let mut merged = Self::default();
        reports.into_iter().for_each(|report| merged.merge(report));
        merged
    }
}

impl Report {
    pub fn count_downloads(&self, outcome: Outcome) -> u64 {
        self.downloads.get(&outcome).copied().unwrap_or(0)
    }

    /// Totals of the whole run, with the warm-up and the drain.
    pub fn sum_timeline(&self) -> Totals {
        let mut sum = Totals::default();
        self.timeline
            .values()
            .for_each(|totals| sum.merge(totals.clone()));
        sum
    }

    /// The complete fraction of the downloads that the client did not end itself.
    pub fn compute_completion(&self) -> f64 {
        let [complete, refused, failed, wrong] = [
            Outcome::Complete,
            Outcome::Refused,
            Outcome::Failed,
            Outcome::Wrong,
        ]
        .map(|outcome| self.count_downloads(outcome));
        let lost = refused + failed + wrong;
        1.0 - lost as f64 / (complete + lost).max(1) as f64
    }

    pub fn ensure_correct(&self) -> anyhow::Result<()> {
        let (wrong, stale) = (self.count_downloads(Outcome::Wrong), self.stale_responses);
        anyhow::ensure!(
            wrong + stale == 0,
            "{wrong} wrong and {stale} stale responses: {:?}",
            self.errors
        );
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (name, totals) in [
            ("whole run", &self.sum_timeline()),
            ("measured interval", &self.measured),
        ] {
            let Totals {
                verified_bytes,
                complete_responses,
                failed_requests,
                handshakes,
            } = totals;
            let gigabytes = *verified_bytes as f64 / 1e9;
            writeln!(
                formatter,
                "{name}: {gigabytes:.3} GB verified, {complete_responses} complete responses, \
                 {failed_requests} failed requests, {handshakes} handshakes"
            )?;
        }
        let completion = 100.0 * self.compute_completion();
        writeln!(
            formatter,
            "downloads: {:?}, completion {completion:.3}%",
            self.downloads
        )?;
        writeln!(
            formatter,
            "responses: {:?}, {} interrupted, {} stale",
            self.statuses, self.interrupted_responses, self.stale_responses
        )?;
        writeln!(formatter, "ciphers: {:?}", self.ciphers)?;
        for (name, histograms) in [
            ("first byte", &self.first_byte_time),
            ("download time", &self.download_time),
        ] {
            for (kind, histogram) in histograms {
                writeln!(formatter, "{name}, {kind:?}: {histogram}")?;
            }
        }
        writeln!(formatter, "longest stall: {}", self.longest_stall)?;
        writeln!(formatter, "resume time: {}", self.resume_time)?;
        self.errors
            .iter()
            .try_for_each(|(error, count)| writeln!(formatter, "error, {count} times: {error}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_survive_serialization_and_merging() {
        let reports = [1..=500, 501..=1000].map(|range| {
            let mut report = Report::default();
            range.for_each(|milliseconds| {
                report
                    .resume_time
                    .record(Duration::from_millis(milliseconds))
            });
            serde_json::from_str::<Report>(&serde_json::to_string(&report).unwrap()).unwrap()
        });
        let merged = Report::from_iter(reports).resume_time;
        for quantile in [0.001, 0.5, 0.99, 1.0] {
            let seconds = merged.get_quantile(quantile).unwrap().as_secs_f64();
            assert!(
                (quantile..quantile * 1.02).contains(&seconds),
                "{quantile}: {seconds}"
            );
        }
    }
}
