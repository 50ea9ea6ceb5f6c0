//! The leader's decision on which origins are slow. No I/O and no clock.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use crate::consensus::messages::PeerDelays;

/// An observer repeats its report this often, for as long as it has a slow peer.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// How long the observers must agree.
const MIN_AGREEMENT_DURATION: Duration = Duration::from_secs(1);
/// A slow origin stays out of its read group for this long after the last agreement. Nobody may observe
/// it there, so each relapse doubles the time, up to the maximum.
const MIN_EXCLUSION_DURATION: Duration = Duration::from_secs(30);
const MAX_EXCLUSION_DURATION: Duration = Duration::from_mins(16);

struct Verdict {
    delay: Duration,
    end_time: Instant,
    exclusion_duration: Duration,
}

#[derive(Default)]
pub struct Verdicts {
    /// By observer.
    reports: BTreeMap<String, (Instant, PeerDelays)>,
    /// By origin, since when most of its observers have reported it.
    agreement_times: BTreeMap<String, Instant>,
    verdicts: BTreeMap<String, Verdict>,
}

impl Verdicts {
    pub fn record_report(&mut self, observer: &str, delays: PeerDelays, now: Instant) {
        self.reports.insert(observer.to_owned(), (now, delays));
    }

    /// `list_observers` returns the other origins whose reports count for an origin. More than half
    /// must agree, so a bad link between two origins makes neither slow.
    pub fn update_verdicts<'a>(
        &mut self,
        list_observers: impl Fn(&str) -> Vec<&'a str>,
        now: Instant,
    ) {
        (self.reports).retain(|_, (time, _)| now < *time + REPORT_LIFETIME);
        (self.verdicts).retain(|_, verdict| now < verdict.end_time + MAX_EXCLUSION_DURATION);
        let previous_times = std::mem::take(&mut self.agreement_times);
        for name in self.reports.values().flat_map(|(_, delays)| delays.keys()) {
            let observers = list_observers(name);
            let delays =
                (observers.iter()).filter_map(|observer| self.reports.get(*observer)?.1.get(name));
            let delays = Vec::from_iter(delays.copied());
            let Some(&delay) = delays
                .iter()
                .min()
                .filter(|_| 2 * delays.len() > observers.len())
            else {
                continue;
            };
            let start_time = previous_times.get(name).copied().unwrap_or(now);
            self.agreement_times.insert(name.clone(), start_time);
            if now >= start_time + MIN_AGREEMENT_DURATION {
                let exclusion_duration = match self.verdicts.get(name) {
                    None => MIN_EXCLUSION_DURATION,
                    Some(verdict) if now < verdict.end_time => verdict.exclusion_duration,
                    Some(verdict) => MAX_EXCLUSION_DURATION.min(2 * verdict.exclusion_duration),
                };
                let verdict = Verdict {
                    delay,
                    end_time: now + exclusion_duration,
                    exclusion_duration,
                };
                self.verdicts.insert(name.clone(), verdict);
            }
        }
    }

    /// Returns the origins that are slow, or were within their time of exclusion.
    pub fn list_slow_origins(&self, now: Instant) -> PeerDelays {
        let verdicts = self
            .verdicts
            .iter()
            .filter(|(_, verdict)| now < verdict.end_time);
        PeerDelays::from_iter(verdicts.map(|(name, verdict)| (name.clone(), verdict.delay)))
    }

    /// Returns whether the observers agree on `name` now, and have for long enough.
    pub fn is_slow_now(&self, name: &str, now: Instant) -> bool {
        (self.agreement_times.get(name)).is_some_and(|time| now >= *time + MIN_AGREEMENT_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each report is an observer and its slow peer. Returns the slow origins after `seconds`.
    fn run_reports(
        verdicts: &mut Verdicts,
        now: &mut Instant,
        reports: &[[&str; 2]],
        seconds: u32,
    ) -> Vec<String> {
        for _ in 0..2 * seconds {
            *now += REPORT_INTERVAL;
            for [observer, peer] in reports {
                verdicts.record_report(
                    observer,
                    [(peer.to_string(), REPORT_INTERVAL)].into(),
                    *now,
                );
            }
            let list_observers = |name: &str| {
                Vec::from_iter(["a", "b", "c"].into_iter().filter(|other| *other != name))
            };
            verdicts.update_verdicts(list_observers, *now);
        }
        verdicts.list_slow_origins(*now).into_keys().collect()
    }

    #[test]
    fn bad_link_between_two_origins_makes_neither_slow() {
        let reports = [["a", "b"], ["b", "a"]];
        assert!(
            run_reports(&mut Verdicts::default(), &mut Instant::now(), &reports, 60).is_empty()
        );
    }

    #[test]
    fn verdict_needs_a_lasting_agreement_and_lasts_longer_after_a_relapse() {
        let (mut verdicts, mut now) = (Verdicts::default(), Instant::now());
        let reports = [["a", "c"], ["b", "c"]];
        let steps: [(&[_], _, _); 7] = [
            (&reports, 1, false),
            (&reports, 1, true),
            (&[], 25, true),
            (&[], 10, false),
            (&reports, 2, true),
            (&[], 55, true),
            (&[], 10, false),
        ];
        for (index, (reports, seconds, is_slow)) in steps.into_iter().enumerate() {
            let names = run_reports(&mut verdicts, &mut now, reports, seconds);
            assert_eq!(
                names,
                Vec::from_iter(is_slow.then_some("c")),
                "step {index}"
            );
        }
    }
}
