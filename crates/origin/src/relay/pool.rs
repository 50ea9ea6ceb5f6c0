//! Runs the shards on as few workers as their load needs, because each active worker has wake-ups and
//! barriers of its own (journal/fixed-costs.md). Shard `i` belongs to worker `i % active_worker_count`.

use std::sync::{
    Arc, LazyLock,
    atomic::{AtomicUsize, Ordering::SeqCst},
    mpsc,
};

use parking_lot::Mutex;
use prometheus::{IntGauge, register_int_gauge};

use super::{poller::WorkerWaker, shard::Shard, utilization::Utilization};

/// Above this utilization of any worker, twice as many become active. It is high because much of a
/// lightly loaded worker's time is the cost of waking up, which shrinks as its turns grow.
const MAX_UTILIZATION: f64 = 0.85;
/// A saturated worker cannot measure the demand, and requests queue during each further step.
const SATURATION_FACTOR: usize = 4;
/// Workers are merged while the sum of two stays below this.
const MAX_MERGED_UTILIZATION: f64 = 0.75;

static ACTIVE_WORKERS: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "splitkey_origin_active_workers",
        "Workers that the current load needs; the others sleep"
    )
    .expect("the metric is registered once")
});

/// Chooses the number of active workers. No I/O and no clock.
struct Scaling {
    active_count: usize,
    /// By worker. `None` until it has reported since the last change of `active_count`.
    utilizations: Vec<Option<f64>>,
}

impl Scaling {
    fn new(worker_count: usize) -> Self {
        Self {
            active_count: 1,
            utilizations: vec![None; worker_count],
        }
    }

    /// Returns the number of active workers.
    fn record_utilization(&mut self, worker_index: usize, sample: Utilization) -> usize {
        let (worker_count, mut count) = (self.utilizations.len(), self.active_count);
        match sample {
            _ if worker_index >= count => {}
            Utilization::Saturated => {
                self.utilizations[worker_index] = None;
                count = worker_count.min(SATURATION_FACTOR * count);
            }
            Utilization::Mean(utilization) => {
                self.utilizations[worker_index] = Some(utilization);
                let mut utilizations = self.utilizations[..count].iter();
                let maximum =
                    utilizations.try_fold(0.0, |maximum, value| Some(value.as_ref()?.max(maximum)));
                if utilization > MAX_UTILIZATION {
                    count = worker_count.min(2 * count);
                } else if let Some(mut maximum) = maximum {
                    while count > 1 && 2.0 * maximum < MAX_MERGED_UTILIZATION {
                        (count, maximum) = (count.div_ceil(2), 2.0 * maximum);
                    }
                }
            }
        }
        if std::mem::replace(&mut self.active_count, count) != count {
            self.utilizations.fill(None);
        }
        count
    }
}

pub(super) struct Pool {
    wakers: Arc<[Arc<WorkerWaker>]>,
    senders: Vec<mpsc::Sender<Box<Shard>>>,
    scaling: Mutex<Scaling>,
    /// A copy from `scaling`.
    active_worker_count: AtomicUsize,
    shard_count: AtomicUsize,
}

impl Pool {
    /// There are as many shards as workers. Both arguments are by worker.
    pub fn new(wakers: Arc<[Arc<WorkerWaker>]>, senders: Vec<mpsc::Sender<Box<Shard>>>) -> Self {
        ACTIVE_WORKERS.set(1);
        Self {
            scaling: Mutex::new(Scaling::new(wakers.len())),
            active_worker_count: AtomicUsize::new(1),
            shard_count: AtomicUsize::new(wakers.len()),
            wakers,
            senders,
        }
    }

    pub fn get_worker_count(&self) -> usize {
        self.wakers.len()
    }

    pub fn get_active_worker_count(&self) -> usize {
        self.active_worker_count.load(SeqCst)
    }

    pub fn record_utilization(&self, worker_index: usize, sample: Utilization) {
        let mut scaling = self.scaling.lock();
        let count = scaling.record_utilization(worker_index, sample);
        let previous_count = self.active_worker_count.swap(count, SeqCst);
        if previous_count != count {
            ACTIVE_WORKERS.set(count as i64);
            (self.wakers[..previous_count].iter()).for_each(|waker| waker.notify());
        }
    }

    /// `shard` must be registered with no poller.
    pub fn send_shard(&self, worker_index: usize, shard: Box<Shard>) {
        (self.senders[worker_index].send(shard)).expect("the workers outlive the shards");
        self.wakers[worker_index].notify();
    }

    pub fn has_shards(&self) -> bool {
        self.shard_count.load(SeqCst) > 0
    }

    /// Counts a shard that has ended.
    pub fn remove_shard(&self) {
        if self.shard_count.fetch_sub(1, SeqCst) == 1 {
            self.wakers.iter().for_each(|waker| waker.notify());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of active workers after each has reported its part of `core_count` often.
    fn settle_scaling(scaling: &mut Scaling, core_count: f64) -> usize {
        for index in 0..1000 {
            let count = scaling.active_count;
            let utilization = (core_count / count as f64).min(1.0);
            let next_count =
                scaling.record_utilization(index % count, Utilization::Mean(utilization));
            assert!(
                index < 500 || next_count == count,
                "{count} workers are not stable"
            );
        }
        scaling.active_count
    }

    #[test]
    fn active_workers_follow_the_load() {
        let mut scaling = Scaling::new(12);
        for (core_count, expected_count) in [
            (0.8, 1),
            (0.9, 2),
            (0.8, 2),
            (5.0, 8),
            (11.0, 12),
            (2.0, 3),
            (0.5, 1),
        ] {
            assert_eq!(
                settle_scaling(&mut scaling, core_count),
                expected_count,
                "{core_count} cores"
            );
        }
    }

    #[test]
    fn saturation_quadruples_the_workers_until_each_has_reported() {
        let mut scaling = Scaling::new(32);
        let counts = [0; 3].map(|index| scaling.record_utilization(index, Utilization::Saturated));
        assert_eq!(counts, [4, 16, 32]);
        let mut scaling = Scaling::new(4);
        let counts = [0; 3].map(|index| scaling.record_utilization(index, Utilization::Saturated));
        assert_eq!(counts, [4, 4, 4]);
        let counts =
            [1, 2, 3, 0].map(|index| scaling.record_utilization(index, Utilization::Mean(0.01)));
        assert_eq!(counts, [4, 4, 4, 1]);
    }
}
