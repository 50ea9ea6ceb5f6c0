//! Draws faults within the fault model of docs/replication.md, and applies them.
//!
//! A round starts up to three overlapping faults, and then ends them. The next round does
//! not wait for recovery, except that an origin loses data only when all origins were ready before
//! the round, and never together with a majority.

mod full_restart;
mod kind;
mod procedures;
mod restart_in_place;
mod starvation;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use kind::FaultKind::{self, *};
use parking_lot::Mutex;
use rand::prelude::*;
use splitkey_checker::history::Event;
use splitkey_harness::{Metrics, wait_until};
use starvation::Starvation;

use crate::machines::{
    DiskFault, MAX_VOTER_COUNT, Machines, REGION_SIZE, clear_directory, corrupt_files,
    corrupt_pages, fill_disk, free_disk,
};
use crate::recorder::Recorder;
use crate::workload::{Publisher, Workload};

/// Exceeds `relay.link_timeout` and the silence after which an edge leaves the fleet.
const LONG_FAULT_DURATION: Duration = Duration::from_secs(12);
const EIO: i32 = 5;

#[derive(clap::Args)]
pub struct InjectorOptions {
    /// Number of origin processes, at least 3
    #[arg(long, default_value_t = 3, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(3..))]
    pub origins: usize,
    /// Number of edge processes, apart from one that is revoked
    #[arg(long, default_value_t = 4)]
    pub edges: usize,
    /// Give each pair of origins a region, and so regional barriers
    #[arg(long)]
    pub regions: bool,
    /// Keep the content in a SeaweedFS bucket, and add that bucket's faults
    #[arg(long, conflicts_with = "previous_binary")]
    pub bucket: bool,
    /// Makes the origins write and read the catalog's pages all the time, and adds the faults of those
    #[arg(long, conflicts_with = "previous_binary")]
    pub small_catalog_cache: bool,
    /// Leave `concentrate_load` on, and add the faults of a slow origin. Without it, edges rotate, so that every origin has clients
    #[arg(long)]
    pub concentrate_load: bool,
    /// Add the faults of a slow edge
    #[arg(long)]
    pub slow_edges: bool,
    /// Sets a configuration key on every origin, as KEY=VALUE; repeatable
    #[arg(long)]
    pub origin_set: Vec<String>,
    /// Like --origin-set, for every edge
    #[arg(long)]
    pub edge_set: Vec<String>,
    /// Start the nodes with this build of release 0.5.0. A restart upgrades a node other than origin-0
    /// and edge-0. After half of the faults, all nodes are upgraded in place
    #[arg(long)]
    pub previous_binary: Option<PathBuf>,
    /// Run only --previous-binary, and check it against the guarantees of this release
    #[arg(long, requires = "previous_binary")]
    pub no_upgrade: bool,
    /// Number of faults. Every kind occurs once before any repeats
    #[arg(long, default_value_t = 200)]
    faults: usize,
    /// Kinds of fault [default: all]
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<FaultKind>,
}

pub struct Injector<'a, 'w> {
    machines: &'a Machines,
    recorder: &'a Recorder,
    workload: &'a Workload<'a>,
    publisher: &'a Mutex<Publisher<'w>>,
    /// Draws the schedule. Choices that depend on the cluster's state use forks of it.
    random: StdRng,
    /// Indexes of the nodes that this injector has stopped and not started again.
    stopped_indexes: Vec<usize>,
    has_corrupted_blobs: bool,
    /// The running procedure has a fault in each step.
    has_step_faults: bool,
    revoked_index: Option<usize>,
    /// Indexes of the origins that this round has removed from the cluster.
    removed_indexes: Vec<usize>,
    /// Since when each suspended origin has been stopped.
    suspension_times: HashMap<usize, Instant>,
    starvations: HashMap<usize, Starvation>,
}

impl<'a, 'w> Injector<'a, 'w> {
    pub fn new(
        machines: &'a Machines,
        recorder: &'a Recorder,
        workload: &'a Workload,
        publisher: &'a Mutex<Publisher<'w>>,
        seed: u64,
    ) -> Self {
        Self {
            machines,
            recorder,
            workload,
            publisher,
            random: StdRng::seed_from_u64(seed),
            stopped_indexes: (machines.origin_count..machines.cluster.origins.len()).collect(),
            suspension_times: HashMap::new(),
            starvations: HashMap::new(),
            has_corrupted_blobs: false,
            has_step_faults: false,
            revoked_index: None,
            removed_indexes: Vec::new(),
        }
    }

    pub fn inject_faults(
        &mut self,
        options: &InjectorOptions,
        is_stopped: &AtomicBool,
    ) -> Result<()> {
        let mut kinds = if options.kinds.is_empty() {
            FaultKind::value_variants()
        } else {
            &options.kinds
        }
        .to_vec();
        kinds.retain(|kind| options.bucket || !kind.needs_bucket());
        kinds.retain(|kind| options.small_catalog_cache || !kind.needs_small_catalog_cache());
        kinds.retain(|kind| options.concentrate_load || !kind.needs_concentration());
        kinds.retain(|kind| options.slow_edges || !kind.slows_edge());
        anyhow::ensure!(
            !kinds.is_empty(),
            "these --kinds need --bucket, --concentrate-load, --slow-edges or --small-catalog-cache"
        );
        let shuffles = std::iter::repeat_with(|| {
            kinds.shuffle(&mut self.random);
            kinds.clone()
        });
        let mut schedule: Vec<_> = shuffles.flatten().take(options.faults).collect();
        if self.machines.is_mixed() {
            // Without origin-0, a recovery would raise the catalog's format, and it could not return.
            schedule.sort_by_key(|kind| *kind == RecoverWithoutOrigin);
        }
        let mut schedule = schedule.into_iter().peekable();
        while schedule.peek().is_some() && !is_stopped.load(SeqCst) {
            let mut round: Vec<FaultKind> = Vec::new();
            for _ in 0..self.random.random_range(1..=3) {
                round.extend(
                    schedule.next_if(|kind| round.iter().all(|other| kind.can_overlap(*other))),
                );
            }
            self.run_round(&round)?;
            if 2 * schedule.len() <= options.faults && self.machines.is_mixed() {
                self.finish_upgrade()?;
            }
        }
        self.wait_until_all_ready()?;
        self.machines.check_logs_for_panics()
    }

    fn run_round(&mut self, kinds: &[FaultKind]) -> Result<()> {
        if kinds
            .iter()
            .any(|kind| kind.loses_origin_data() || kind.is_procedure())
        {
            self.wait_until_all_ready()?;
        }
        self.sleep_randomly(Duration::from_secs(2));
        let mut faults = Vec::new();
        for &kind in kinds {
            let mut random = StdRng::from_rng(&mut self.random);
            let indexes = self.choose_nodes(kind, &mut random);
            let start_time = self.recorder.get_time();
            let nodes = self.announce_fault(kind, &indexes);
            self.ensure_nodes_running()?;
            self.start_fault(kind, &indexes, &mut random)?;
            faults.push((kind, indexes, nodes, start_time));
            self.sleep_randomly(Duration::from_millis(800));
        }
        if self.random.random_bool(0.04) {
            std::thread::sleep(LONG_FAULT_DURATION);
        }
        self.sleep_randomly(Duration::from_secs(3));
        faults.shuffle(&mut self.random);
        for (kind, indexes, nodes, start_time) in faults {
            indexes
                .into_iter()
                .try_for_each(|index| self.end_fault(kind, index))?;
            if kind.get_bucket_fault().is_some() {
                self.set_bucket_faults("")?;
            }
            let time = start_time..self.recorder.get_time();
            self.recorder.record_event(Event::Fault {
                time,
                kind: format!("{kind:?}"),
                nodes,
            });
            self.sleep_randomly(Duration::from_millis(400));
        }
        let removed_indexes = std::mem::take(&mut self.removed_indexes);
        removed_indexes
            .into_iter()
            .try_for_each(|index| self.machines.add_origin(self.machines.get_node(index)))
    }

    fn set_bucket_faults(&self, faults: &str) -> Result<()> {
        (self.machines.bucket.iter()).try_for_each(|bucket| bucket.set_faults(faults))
    }

    fn rehearse_on_bucket(&self) -> Result<()> {
        let origins = &self.machines.cluster.origins;
        let spare = (self
            .stopped_indexes
            .iter()
            .find_map(|index| origins.get(*index)))
        .context("rehearse-on-bucket needs at most 7 origins")?;
        // Several rounds of collection would run in this time.
        (self.machines).rehearse_restore(spare, || std::thread::sleep(LONG_FAULT_DURATION))
    }

    /// Prints the start of a fault, and returns the names of its nodes.
    fn announce_fault(&self, kind: FaultKind, indexes: &[usize]) -> Vec<String> {
        let get_name = |index: &usize| self.machines.get_node(*index).name.clone();
        let names = Vec::from_iter(indexes.iter().map(get_name));
        let seconds = self.recorder.get_time() as f64 / 1e6;
        eprintln!("{seconds:9.3} s  {kind:?} {}", names.join(" "));
        names
    }

    fn sleep_randomly(&mut self, max_duration: Duration) {
        std::thread::sleep(max_duration.mul_f64(self.random.random()));
    }

    fn ensure_nodes_running(&self) -> Result<()> {
        for (index, node) in self.machines.list_nodes().enumerate() {
            if !self.stopped_indexes.contains(&index) {
                self.machines.ensure_running(node)?;
            }
        }
        Ok(())
    }

    fn wait_until_all_ready(&self) -> Result<()> {
        let nodes = self.machines.list_nodes().enumerate().filter(|(index, _)| {
            Some(*index) != self.revoked_index && !self.stopped_indexes.contains(index)
        });
        for (_, node) in nodes {
            let mut result = Ok(());
            wait_until(&format!("{} is ready", node.name), || {
                result = self.ensure_nodes_running();
                result.is_err() || node.is_ready()
            })?;
            result?;
        }
        // A corrupt copy counts toward a blob's majority until it is read.
        wait_until("every origin has every blob", || {
            !self.has_corrupted_blobs
                || Metrics::fetch(self.machines.describe_site().origin_metrics)
                    .is_ok_and(|metrics| metrics.sum("splitkey_origin_missing_blobs") == 0.0)
        })
    }

    fn choose_nodes(&self, kind: FaultKind, random: &mut StdRng) -> Vec<usize> {
        let (origin_count, node_count) = (
            self.machines.origin_count,
            self.machines.list_nodes().count(),
        );
        let first_edge_index = self.machines.cluster.origins.len();
        let revocable_index = node_count - 1;
        let minority = (origin_count.min(MAX_VOTER_COUNT) - 1) / 2;
        let (candidates, count) = match kind {
            KillAllNodes | PartitionRandomly => {
                return (0..origin_count)
                    .chain(first_edge_index..node_count)
                    .collect();
            }
            _ if kind.is_procedure() || kind.needs_bucket() => return Vec::new(),
            PartitionRegion | SuspendRegion | KillRegion => {
                let start = random.random_range(..origin_count / REGION_SIZE) * REGION_SIZE;
                (start..start + REGION_SIZE, REGION_SIZE)
            }
            KillOriginMajority => (
                0..origin_count,
                random.random_range(origin_count / 2 + 1..=origin_count),
            ),
            // Without origin-0, the others would raise the catalog's format, and it could not return.
            RemoveOrigin if self.machines.is_mixed() => (1..origin_count, 1),
            _ if kind.needs_concentration() => (0..1, 1),
            _ if kind.slows_edge() => (first_edge_index..revocable_index, 1),
            RevokeEdge => (revocable_index..node_count, 1),
            EmptyEdgeDisks => (
                first_edge_index..revocable_index,
                (revocable_index - first_edge_index - 1).max(1),
            ),
            KillEdge
            | TerminateEdge
            | PauseEdge
            | PartitionEdge
            | PartitionEdgeOneWay
            | SkewEdgeClock
            | FullEdgeDisk
            | OldEdgeDisk
            | CorruptEdgeDisk
            | CorruptRunningEdgeDisk => (first_edge_index..revocable_index, 1),
            _ => (0..origin_count, random.random_range(1..=minority)),
        };
        candidates.sample(random, count)
    }

    fn start_fault(
        &mut self,
        kind: FaultKind,
        indexes: &[usize],
        random: &mut StdRng,
    ) -> Result<()> {
        let machines = self.machines;
        match kind {
            RestartOriginsInTurn => return self.restart_origins_in_turn(random),
            RestartNodesInPlace => return self.restart_nodes_in_place(random),
            RestartAfterVoterChange => return self.restart_after_voter_change(random),
            DelayAdminRequest => return self.delay_admin_request(random),
            KillOriginsInTurn => return self.kill_origins_in_turn(random),
            RestartHealthyNodes => return self.restart_healthy_nodes(random),
            ElectDuringStalledSyncs => return self.elect_during_stalled_syncs(),
            RecoverWithoutOrigin => return self.recover_without_origin(random),
            FaultsDuringProcedure => return self.run_procedure_with_faults(random),
            RehearseOnBucket => return self.rehearse_on_bucket(),
            _ if let Some(fault) = kind.get_bucket_fault() => self.set_bucket_faults(fault)?,
            _ if kind.is_partition() => self.start_partition(kind, indexes, random),
            _ => {}
        }
        if kind.stops_nodes() {
            self.suspension_times
                .retain(|index, _| !indexes.contains(index));
            for node in indexes.iter().map(|index| machines.get_node(*index)) {
                if matches!(kind, TerminateOrigin | TerminateEdge) {
                    node.resume();
                    node.terminate()?;
                }
                node.kill()?;
            }
            self.stopped_indexes.extend(indexes);
        }
        for &index in indexes {
            let node = machines.get_node(index);
            match kind {
                KillOrigin | KillEdge | KillAllNodes => machines.save_disk(node)?,
                PauseOrigin | PauseEdge => node.pause(),
                SuspendOrigin | SuspendRegion if !self.stopped_indexes.contains(&index) => {
                    node.pause_and_wait()?;
                    self.suspension_times
                        .entry(index)
                        .or_insert_with(Instant::now);
                }
                DelayOrigin => machines.list_proxies(index).for_each(|proxy| {
                    proxy.set_delay(Duration::from_millis(random.random_range(20..400)))
                }),
                ResetOriginConnections => machines
                    .list_proxies(index)
                    .for_each(|proxy| proxy.cut_connections()),
                SkewOriginClock | SkewEdgeClock => {
                    // From 10 seconds to 3 years, which is outside the validity of all credentials.
                    let seconds = 10_i64.pow(random.random_range(1..=8));
                    machines
                        .set_clock_offset(node, if random.random() { seconds } else { -seconds })?;
                }
                FullOriginDisk | FullEdgeDisk => fill_disk(node)?,
                SlowOriginSync => {
                    let delay_ms = random.random_range(20..3000);
                    machines.set_disk_fault(node, DiskFault::SyncDelayMs, delay_ms)?
                }
                FailOriginSync => machines.set_disk_fault(node, DiskFault::SyncErrno, EIO)?,
                SlowPageReads => {
                    let delay_ms = random.random_range(5..1000);
                    machines.set_disk_fault(node, DiskFault::PageReadDelayMs, delay_ms)?
                }
                FailPageReads => machines.set_disk_fault(node, DiskFault::PageReadErrno, EIO)?,
                CorruptPages => corrupt_pages(node, random),
                StarveOrigin | StarveEdge => {
                    let period = Duration::from_millis(random.random_range(100..300));
                    (self.starvations).insert(index, Starvation::start(node, period));
                }
                LoseOriginPackets | LoseEdgePackets => {
                    (machines.list_proxies(index)).for_each(|proxy| proxy.set_loss_ratio(0.15))
                }
                SlowOriginReads | SlowEdgeReads => {
                    let delay_ms = random.random_range(100..400);
                    machines.set_disk_fault(node, DiskFault::BlobReadDelayMs, delay_ms)?
                }
                HangOriginReads | HangEdgeReads => {
                    machines.set_disk_fault(node, DiskFault::BlobReadDelayMs, i32::MAX)?
                }
                OldOriginDisk | OldEdgeDisk => {
                    free_disk(node).and_then(|()| machines.restore_disk(node))?
                }
                EmptyOriginDisk | EmptyEdgeDisks => clear_directory(&node.data_directory)?,
                CorruptEdgeDisk | CorruptRunningEdgeDisk => corrupt_files(node, random, |_| true)?,
                RemoveOrigin => {
                    machines.remove_origin(node)?;
                    self.removed_indexes.push(index);
                }
                RevokeEdge => {
                    machines.run_admin_command(&["revoke", "--force", &node.name], None)?;
                    self.revoked_index = Some(index);
                    self.recorder.record_event(Event::Revocation {
                        time: self.recorder.get_time(),
                        edge: machines.cluster.addresses[index - machines.cluster.origins.len()],
                    });
                }
                CorruptOriginDisk => {
                    self.has_corrupted_blobs = true;
                    corrupt_files(node, random, |path| self.may_corrupt_file(index, path))?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Corruption can stay undetected, so each blob is only ever corrupted on one origin.
    fn may_corrupt_file(&self, origin_index: usize, path: &Path) -> bool {
        let name_hash = blake3::hash(path.file_name().unwrap_or_default().as_encoded_bytes());
        path.ancestors()
            .any(|directory| directory.ends_with("catalog"))
            || usize::from(name_hash.as_bytes()[0]) % self.machines.origin_count == origin_index
    }

    fn start_partition(&self, kind: FaultKind, indexes: &[usize], random: &mut StdRng) {
        let is_chosen = |index: Option<usize>| index.is_some_and(|index| indexes.contains(&index));
        let is_origin = |index: Option<usize>| {
            index.is_some_and(|index| index < self.machines.cluster.origins.len())
        };
        let blocks_outgoing: bool = random.random();
        self.machines.set_partition(|sender, receiver| match kind {
            PartitionRandomly => random.random_ratio(1, 3),
            PartitionOrigin | PartitionOriginOneWay | PartitionRegion
                if !is_origin(sender) || !is_origin(receiver) =>
            {
                false
            }
            PartitionOriginOneWay | PartitionEdgeOneWay if is_chosen(sender) != blocks_outgoing => {
                false
            }
            _ => is_chosen(sender) != is_chosen(receiver),
        });
    }

    fn end_fault(&mut self, kind: FaultKind, index: usize) -> Result<()> {
        let (machines, node) = (self.machines, self.machines.get_node(index));
        match kind {
            PauseOrigin | PauseEdge | SuspendOrigin | SuspendRegion => {
                if let Some(start) = self.suspension_times.remove(&index) {
                    machines.hide_pause(node, start.elapsed())?;
                }
                node.resume();
            }
            DelayOrigin => machines
                .list_proxies(index)
                .for_each(|proxy| proxy.set_delay(Duration::ZERO)),
            SkewOriginClock | SkewEdgeClock => machines.set_clock_offset(node, 0)?,
            FullOriginDisk | FullEdgeDisk => free_disk(node)?,
            SlowOriginSync => machines.set_disk_fault(node, DiskFault::SyncDelayMs, 0)?,
            FailOriginSync => machines.set_disk_fault(node, DiskFault::SyncErrno, 0)?,
            SlowPageReads => machines.set_disk_fault(node, DiskFault::PageReadDelayMs, 0)?,
            FailPageReads => machines.set_disk_fault(node, DiskFault::PageReadErrno, 0)?,
            StarveOrigin | StarveEdge => {
                (self.starvations.remove(&index).into_iter()).for_each(Starvation::end_starvation)
            }
            LoseOriginPackets | LoseEdgePackets => {
                (machines.list_proxies(index)).for_each(|proxy| proxy.set_loss_ratio(0.0))
            }
            SlowOriginReads | HangOriginReads | SlowEdgeReads | HangEdgeReads => {
                machines.set_disk_fault(node, DiskFault::BlobReadDelayMs, 0)?
            }
            _ if kind.is_partition() => machines.set_partition(|_, _| false),
            _ if kind.stops_nodes() && self.stopped_indexes.contains(&index) => {
                self.stopped_indexes
                    .retain(|other_index| *other_index != index);
                machines.start_node(node)?;
            }
            _ => {}
        }
        Ok(())
    }
}
