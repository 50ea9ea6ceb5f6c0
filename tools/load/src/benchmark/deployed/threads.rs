//! Reads the CPU time and the context switches of each thread, and sums them by thread name.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::Path;
use std::sync::Arc;

use splitkey_harness::dev_cluster::Process;

#[derive(Clone, Copy, Default)]
pub struct ThreadUsage {
    pub cpu_seconds: f64,
    pub switch_count: f64,
}

struct Thread {
    /// Without a trailing index, so that the threads of one pool have one name.
    name: String,
    usage: ThreadUsage,
}

/// Threads by their ID.
pub struct ThreadSample(HashMap<String, Thread>);

/// Returns `None` if the thread has exited.
fn read_thread(directory: &Path) -> Option<Thread> {
    let name = fs::read_to_string(directory.join("comm")).ok()?;
    let statistics = fs::read_to_string(directory.join("schedstat")).ok()?;
    let mut fields = statistics.split_whitespace().flat_map(str::parse::<f64>);
    Some(Thread {
        name: (name.trim_end_matches(|character: char| !character.is_alphabetic())).into(),
        usage: ThreadUsage {
            cpu_seconds: fields.next()? / 1e9,
            switch_count: fields.nth(1)?,
        },
    })
}

impl ThreadSample {
    pub fn read_processes(processes: &[Arc<Process>]) -> Self {
        let entries = (processes.iter())
            .flat_map(|process| fs::read_dir(format!("/proc/{}/task", process.pid)))
            .flatten()
            .flatten();
        Self(HashMap::from_iter(entries.filter_map(|entry| {
            let id = entry.file_name().into_string().ok()?;
            Some((id, read_thread(&entry.path())?))
        })))
    }

    /// Leaves out the threads that exited before `self` was read.
    pub fn sum_usage_since(&self, start: &Self) -> BTreeMap<&str, ThreadUsage> {
        let mut usage_by_name = BTreeMap::<_, ThreadUsage>::new();
        for (id, thread) in &self.0 {
            let start_usage = (start.0.get(id)).map_or_else(Default::default, |start| start.usage);
            let sum = usage_by_name.entry(&*thread.name).or_default();
            sum.cpu_seconds += thread.usage.cpu_seconds - start_usage.cpu_seconds;
            sum.switch_count += thread.usage.switch_count - start_usage.switch_count;
        }
        usage_by_name
    }
}
