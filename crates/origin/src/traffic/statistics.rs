//! This origin's summaries of its recent responses. Each worker counts into its own, and the control
//! runtime merges them when an interval has ended or a report is requested. Nothing runs while idle.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use splitkey_admin_api::{
    heavy_hitters::Usage,
    traffic::{GetTraffic, MAX_PERIOD, OriginTraffic, TrafficKeys, TrafficSummary},
};
use splitkey_catalog::Catalog;
use splitkey_link::rpc::Routes;
use tokio::{sync::Notify, task::spawn_blocking};

use crate::{cluster_guard::require_expected_cluster, operations::reject_as_unavailable};

/// Periods up to `max_period` are answered from intervals of `interval_seconds`.
struct Resolution {
    interval_seconds: u64,
    max_period: Duration,
}

impl Resolution {
    const fn new(interval_seconds: u64, max_period: Duration) -> Self {
        Self {
            interval_seconds,
            max_period,
        }
    }

    /// Returns the first second of the interval that has `unix_time`.
    fn align_time(&self, unix_time: Duration) -> u64 {
        unix_time.as_secs() - unix_time.as_secs() % self.interval_seconds
    }
}

const RESOLUTION_COUNT: usize = 4;
/// At most 53 intervals.
const RESOLUTIONS: [Resolution; RESOLUTION_COUNT] = [
    Resolution::new(10, Duration::from_mins(1)),
    Resolution::new(300, Duration::from_hours(1)),
    Resolution::new(3600, Duration::from_hours(24)),
    Resolution::new(86400, MAX_PERIOD),
];

/// A worker's summaries that are not merged yet, each with the end of its interval.
type WorkerSummaries = Arc<Mutex<Vec<(Instant, TrafficSummary)>>>;

/// The default value is disabled.
#[derive(Clone, Default)]
pub struct Statistics(Option<Arc<History>>);

struct History {
    started_at: Instant,
    /// The Unix time of `started_at`. It aligns the intervals of all origins, and later steps of the
    /// clock have no effect.
    start_unix_time: Duration,
    workers: Mutex<Vec<WorkerSummaries>>,
    interval_end_signal: Notify,
    /// For each of [`RESOLUTIONS`], by the interval's first second.
    intervals: Mutex<[BTreeMap<u64, TrafficSummary>; RESOLUTION_COUNT]>,
}

impl Statistics {
    pub fn new(now: Instant, time: SystemTime) -> Self {
        Self(Some(Arc::new(History {
            started_at: now,
            start_unix_time: (time.duration_since(SystemTime::UNIX_EPOCH)).unwrap_or_default(),
            workers: Mutex::default(),
            interval_end_signal: Notify::new(),
            intervals: Mutex::default(),
        })))
    }

    /// Returns `None` if the statistics are disabled.
    pub(crate) fn create_recorder(&self) -> Option<StatisticsRecorder> {
        let (history, summaries) = (self.0.clone()?, WorkerSummaries::default());
        history.workers.lock().push(summaries.clone());
        Some(StatisticsRecorder { history, summaries })
    }

    /// Starts merging on the current tokio runtime, and returns the route of the summaries.
    pub(crate) fn start(&self, catalog: &Catalog) -> Routes {
        if let Some(history) = self.0.clone() {
            splitkey_link::spawn_supervised(async move {
                loop {
                    history.interval_end_signal.notified().await;
                    let history = history.clone();
                    let _ = spawn_blocking(move || history.merge_workers(Instant::now())).await;
                }
            });
        }
        let (history, cluster) = (self.0.clone(), catalog.subscribe_cluster());
        let routes = Routes::default().add_rpc(GetTraffic, async move |_, period| {
            let summarize = move || Some(history?.summarize_period(period, Instant::now()));
            let result = spawn_blocking(summarize).await;
            let (covered_period, summary) = result.map_err(reject_as_unavailable)?.unzip();
            let members = &cluster.borrow().members;
            Ok(OriginTraffic {
                members: Vec::from_iter(members.iter().map(|member| member.endpoint.clone())),
                covered_period: covered_period.unwrap_or_default(),
                summary,
            })
        });
        require_expected_cluster(routes, catalog)
    }
}

impl History {
    fn to_unix_time(&self, instant: Instant) -> Duration {
        self.start_unix_time + instant.saturating_duration_since(self.started_at)
    }

    fn merge_workers(&self, now: Instant) {
        let mut intervals = self.intervals.lock();
        let workers = self.workers.lock().clone();
        let summaries = (workers.iter()).flat_map(|worker| std::mem::take(&mut *worker.lock()));
        for (end, summary) in summaries {
            let time = self.to_unix_time(end) - Duration::from_secs(1);
            for (resolution, intervals) in RESOLUTIONS.iter().zip(&mut *intervals) {
                let interval = intervals.entry(resolution.align_time(time));
                interval.or_default().merge(&summary);
            }
        }
        for (resolution, intervals) in RESOLUTIONS.iter().zip(&mut *intervals) {
            let oldest_time = self.to_unix_time(now).saturating_sub(resolution.max_period);
            *intervals = intervals.split_off(&resolution.align_time(oldest_time));
        }
    }

    /// Returns the period that the summary covers: `period`, extended to the start of an interval.
    fn summarize_period(&self, period: Duration, now: Instant) -> (Duration, TrafficSummary) {
        self.merge_workers(now);
        let (period, unix_time) = (period.min(MAX_PERIOD), self.to_unix_time(now));
        let index = RESOLUTIONS.partition_point(|resolution| resolution.max_period < period);
        let start_second = RESOLUTIONS[index].align_time(unix_time.saturating_sub(period));
        let mut summary = TrafficSummary::default();
        for (_, interval) in self.intervals.lock()[index].range(start_second..) {
            summary.merge(interval);
        }
        let start_time = Duration::from_secs(start_second).max(self.start_unix_time);
        (unix_time - start_time, summary)
    }
}

/// One worker's access to the statistics.
pub(crate) struct StatisticsRecorder {
    history: Arc<History>,
    summaries: WorkerSummaries,
}

impl StatisticsRecorder {
    #[inline]
    pub fn add_usage(&self, keys: &TrafficKeys, usage: Usage, now: Instant) {
        let mut summaries = self.summaries.lock();
        if summaries.last().is_none_or(|(end, _)| now >= *end) {
            let (time, resolution) = (self.history.to_unix_time(now), &RESOLUTIONS[0]);
            let end_second = resolution.align_time(time) + resolution.interval_seconds;
            if !summaries.is_empty() {
                self.history.interval_end_signal.notify_one();
            }
            let end = now + (Duration::from_secs(end_second) - time);
            summaries.push((end, TrafficSummary::default()));
        }
        if let Some((_, summary)) = summaries.last_mut() {
            summary.add_usage(keys, usage);
        }
    }
}

#[cfg(test)]
mod tests {
    use splitkey_admin_api::traffic::SiteTraffic;

    use super::{super::ResponseRecord, *};

    #[test]
    fn periods_extend_to_whole_intervals_and_old_intervals_are_dropped() {
        let (start, record) = (Instant::now(), ResponseRecord::create_example());
        let statistics = Statistics::new(start, SystemTime::UNIX_EPOCH + Duration::from_hours(240));
        let recorders = [(); 2].map(|()| statistics.create_recorder().unwrap());
        let history = statistics.0.unwrap();
        // Each of two workers sends 1 byte a second, in one response every 5 s, for 10 days.
        let end_second = 10 * 86400 + 3600 + 300 + 15;
        for second in (0..end_second).step_by(5) {
            let (bytes, responses) = (5, 1);
            let now = start + Duration::from_secs(second);
            for recorder in &recorders {
                recorder.add_usage(&record.get_keys(), Usage { bytes, responses }, now);
            }
            if second % 3600 == 0 {
                history.merge_workers(now);
            }
        }
        let now = start + Duration::from_secs(end_second);
        for (seconds, expected_seconds) in [
            (10, 15),
            (61, 315),
            (3600, 3615),
            (86400, 86400 + 315),
            (u64::MAX, 7 * 86400 + 3915),
        ] {
            let (covered_period, summary) =
                history.summarize_period(Duration::from_secs(seconds), now);
            assert_eq!(covered_period.as_secs(), expected_seconds);
            let reply = OriginTraffic {
                members: Vec::new(),
                covered_period,
                summary: Some(summary),
            };
            let site = SiteTraffic::from_replies([("a".into(), Ok(reply))].into(), Duration::ZERO);
            assert_eq!(site.create_report(&[], 0).total.bytes, 2 * expected_seconds);
        }
        let interval_count: usize = history.intervals.lock().iter().map(BTreeMap::len).sum();
        assert_eq!(interval_count, 53);
    }
}
