//! Finds the origins that answer, but much later than the others. Does no I/O.
//!
//! Requests are no evidence, because a client can delay its own. A link's delay shows as *stalls*:
//! silences while a ping is unanswered. An origin announces the delay of its disk.
//!
//! A sign of either starts a *trial*, in which the worker pings all of its links alike, so that its own
//! pauses and its own packet loss cancel out. Most stalls are single, so the trial of a stall pings only
//! that link until another follows (journal/idle-links.md). The verdict is a penalty on the origin's latency, and so
//! a slow origin is still preferred to a much further one (journal/origin-outliers.md).

#[cfg(test)]
mod simulation;

use std::time::{Duration, Instant};

use splitkey_link::slow_origins::{DISK_DELAY_MARGIN, SlowCause, Slowness, is_slow_disk};

/// A silence that exceeds 1.25 round trips by this much is a stall. Slow start and BBR's probes cause
/// silences of up to one round trip.
const MIN_STALL_DURATION: Duration = Duration::from_millis(30);
/// A stall of this length counts twice. None counts more, since one pause says nothing about the next.
const LONG_STALL_DURATION: Duration = Duration::from_millis(500);
/// With this many stalls in a trial, or one more if they are sparse, an origin gets no new connections.
const SUSPECT_STALL_COUNT: u32 = 3;
/// With this many, plus [`BACKGROUND_STALL_FACTOR`] times the others' mean, it loses its open ones too.
const CONFIRMED_STALL_COUNT: u32 = 6;
/// Where all links stall now and then, one of them soon has a multiple of the median by chance.
const BACKGROUND_STALL_FACTOR: u32 = 3;
/// In that mean, a link counts with at most this many stalls above the median, so that one outlier does
/// not hide another.
const MAX_BACKGROUND_EXCESS: u32 = 2;
/// The stalls of a confirmed outlier take at least this part of the trial. Others are sparse.
const MIN_STALL_TIME_FRACTION: f64 = 0.2;
/// An outlier is cleared only after this many samples, plus [`STALL_SAMPLE_WEIGHT`] for each stall.
const MIN_SAMPLE_COUNT: u32 = 5;
const STALL_SAMPLE_WEIGHT: u32 = 20;
/// An outlier has at least this multiple of the median of the other links' stalls.
const OUTLIER_FACTOR: u32 = 4;
/// After this time, a trial has fresh reports of all disks.
const DISK_SUSPECT_AGE: Duration = Duration::from_millis(300);
/// After this time, load has spread from a disk that was only busy.
const DISK_CONFIRMED_AGE: Duration = Duration::from_millis(1500);

/// Divides no usual period of a CPU quota.
const PROBE_INTERVAL: Duration = Duration::from_millis(47);
/// A trial ends this long after the last stall of a link that is not a confirmed outlier.
const TRIAL_DURATION: Duration = Duration::from_secs(2);
const MAX_TRIAL_DURATION: Duration = Duration::from_secs(8);
/// The time until the next trial doubles within this range while there are outliers.
const MIN_RETRIAL_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRIAL_DELAY: Duration = Duration::from_secs(16);

/// The evidence against one link, and the verdict on it.
#[derive(Clone, Default)]
pub(super) struct LinkEvidence {
    /// Since the start of the last trial.
    sample_count: u32,
    stall_count: u32,
    stall_time: Duration,
    has_new_stall: bool,
    /// The current trial pings this link.
    pub is_probed: bool,
    pub disk_delay: Duration,
    pub verdict: Option<Verdict>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Verdict {
    pub slowness: Slowness,
    pub is_confirmed: bool,
}

impl LinkEvidence {
    /// Records that no byte arrived for `silence` while a ping was unanswered.
    pub fn record_silence(&mut self, silence: Duration, round_trip: Duration) {
        self.sample_count += 1;
        if silence >= round_trip + round_trip / 4 + MIN_STALL_DURATION {
            self.stall_count += 1 + u32::from(silence - round_trip >= LONG_STALL_DURATION);
            self.stall_time += silence - round_trip;
            self.has_new_stall = true;
        }
    }

    pub fn get_penalty(&self) -> Duration {
        (self.verdict).map_or(Duration::ZERO, |verdict| verdict.slowness.delay)
    }

    pub fn is_confirmed_outlier(&self) -> bool {
        self.verdict.is_some_and(|verdict| verdict.is_confirmed)
    }

    /// Whether there is evidence that a trial has yet to examine.
    fn needs_trial(&self) -> bool {
        !self.is_confirmed_outlier() && (self.has_new_stall || self.disk_delay > DISK_DELAY_MARGIN)
    }

    fn find_verdict(&self, others: &[&Self], trial_age: Duration) -> Option<Verdict> {
        let stall_count = compute_median(others.iter().map(|other| other.stall_count))?;
        let disk_delay = compute_median(others.iter().map(|other| other.disk_delay))?;
        let create_verdict = |cause, delay, is_confirmed| Verdict {
            slowness: Slowness { cause, delay },
            is_confirmed,
        };
        let are_stalls_dense = self.stall_time >= trial_age.mul_f64(MIN_STALL_TIME_FRACTION);
        // The other links may have had no pings before the first stall.
        let min_stall_count = SUSPECT_STALL_COUNT + u32::from(!are_stalls_dense);
        if self.stall_count >= min_stall_count.max(OUTLIER_FACTOR * stall_count) {
            let background_counts = (others.iter())
                .map(|other| other.stall_count.min(stall_count + MAX_BACKGROUND_EXCESS));
            let margin =
                BACKGROUND_STALL_FACTOR * background_counts.sum::<u32>() / others.len() as u32;
            let is_confirmed =
                self.stall_count >= CONFIRMED_STALL_COUNT + margin && are_stalls_dense;
            let delay = self.stall_time / self.stall_count;
            return Some(create_verdict(SlowCause::Stalls, delay, is_confirmed));
        }
        (trial_age >= DISK_SUSPECT_AGE && is_slow_disk(self.disk_delay, disk_delay)).then(|| {
            let is_confirmed = trial_age >= DISK_CONFIRMED_AGE;
            create_verdict(SlowCause::Disk, self.disk_delay, is_confirmed)
        })
    }
}

/// Returns the lower of two middle values, so that the best link is never an outlier.
pub(super) fn compute_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort();
    Some(values[values.len().checked_sub(1)? / 2])
}

struct Trial {
    start_time: Instant,
    end_time: Instant,
}

/// Schedules the trials of one worker.
pub(super) struct OutlierDetector {
    trial: Option<Trial>,
    /// Of the next probe, or between trials of the next trial.
    deadline: Option<Instant>,
    /// No evidence starts a trial before this time.
    resume_time: Instant,
    retrial_delay: Duration,
}

impl OutlierDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            trial: None,
            deadline: None,
            resume_time: now,
            retrial_delay: MIN_RETRIAL_DELAY,
        }
    }

    /// Returns the time of the next call of [`Self::advance_trial`].
    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Schedules a trial if `link` needs one. Call it after each input of a link that trials include.
    pub fn examine_link(&mut self, link: &LinkEvidence, now: Instant) {
        // A link that the last trial did not include may have kept its verdict.
        let lacks_retrial = link.verdict.is_some() && self.deadline.is_none();
        if self.trial.is_none() && (link.needs_trial() || lacks_retrial) {
            let time = self.resume_time.max(now);
            self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
        }
    }

    /// Updates the verdicts on `links`. Returns whether the caller must now ping those with `is_probed`.
    pub fn advance_trial(&mut self, links: &mut [&mut LinkEvidence], now: Instant) -> bool {
        let trial = self.trial.get_or_insert_with(|| {
            // Only what all links were tested for alike may count.
            for link in &mut *links {
                (link.sample_count, link.stall_count, link.stall_time) = (0, 0, Duration::ZERO);
                link.is_probed = link.has_new_stall;
            }
            Trial {
                start_time: now,
                end_time: now + TRIAL_DURATION,
            }
        });
        let needs_comparison = links.iter().any(|link| {
            link.stall_count > 0 || link.verdict.is_some() || link.disk_delay > DISK_DELAY_MARGIN
        });
        for link in &mut *links {
            link.is_probed |= needs_comparison;
            if std::mem::take(&mut link.has_new_stall) && link.stall_count < CONFIRMED_STALL_COUNT {
                trial.end_time = (now + TRIAL_DURATION).min(trial.start_time + MAX_TRIAL_DURATION);
            }
        }
        let has_ended = now >= trial.end_time || links.len() < 2;
        for index in 0..links.len() {
            let others = (links.iter().enumerate()).filter(|(other, _)| *other != index);
            let others = Vec::from_iter(others.map(|(_, other)| &**other));
            let verdict = links[index].find_verdict(&others, now - trial.start_time);
            // An outlier is cleared only by a whole trial. Its link may have been silent for part of this one.
            let is_tested = links.len() < 2
                || links[index].sample_count
                    >= MIN_SAMPLE_COUNT + STALL_SAMPLE_WEIGHT * links[index].stall_count;
            let get_rank = |verdict: Option<Verdict>| verdict.map(|verdict| verdict.is_confirmed);
            if has_ended && (is_tested || verdict.is_some())
                || get_rank(verdict) > get_rank(links[index].verdict)
            {
                links[index].verdict = verdict.map(|verdict| Verdict {
                    is_confirmed: verdict.is_confirmed || links[index].is_confirmed_outlier(),
                    ..verdict
                });
            }
        }
        if has_ended {
            self.end_trial(links, now);
        } else {
            self.deadline = Some(now + PROBE_INTERVAL);
        }
        !has_ended
    }

    fn end_trial(&mut self, links: &[&mut LinkEvidence], now: Instant) {
        let has_outlier = links.iter().any(|link| link.verdict.is_some());
        // Stalls on most links, or disks that are all slow, would otherwise keep the worker in trials.
        let is_unresolved = links.iter().any(|link| link.needs_trial())
            || compute_median(links.iter().map(|link| link.stall_count)) > Some(0);
        self.trial = None;
        self.deadline = has_outlier.then(|| now + self.retrial_delay);
        self.resume_time = now + self.retrial_delay * u32::from(is_unresolved);
        self.retrial_delay = match has_outlier || is_unresolved {
            true => MAX_RETRIAL_DELAY.min(2 * self.retrial_delay),
            false => MIN_RETRIAL_DELAY,
        };
    }
}
