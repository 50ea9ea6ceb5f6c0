//! Draws faults within the fault model of docs/replication.md, and applies them.
//!
//! A round starts up to three overlapping faults, and then ends them. The next round does
//! not wait for recovery, except that an origin loses data only when all origins were ready before
//! the round, and never together with a majority.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::prelude::*;
use splitkey_checker::history::Event;
use splitkey_harness::wait_until;

use crate::machines::{Machines, clear_directory, corrupt_files, fill_disk, free_disk};
use crate::recorder::Recorder;

const MAX_VOTER_COUNT: usize = 5;
/// Exceeds `relay.link_timeout` and the silence after which an edge leaves the fleet.
const LONG_FAULT_DURATION: Duration = Duration::from_secs(12);

#[derive(clap::Args)]
pub struct InjectorOptions {
    /// Number of origin processes, at least 3
    #[arg(long, default_value_t = 3, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(3..))]
    pub origins: usize,
    /// Number of edge processes, apart from one that is revoked
    #[arg(long, default_value_t = 4)]
    pub edges: usize,
    /// Start the nodes with this earlier build. A restart upgrades a node, but not origin-0 or edge-0
    #[arg(long)]
    pub previous_binary: Option<PathBuf>,
    /// Number of faults. Every kind occurs once before any repeats
    #[arg(long, default_value_t = 200)]
    faults: usize,
    /// Kinds of fault [default: all]
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<FaultKind>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum FaultKind {
    KillOrigin,
    TerminateOrigin,
    PauseOrigin,
    /// From the other origins. Edges and the publisher still reach it
    PartitionOrigin,
    PartitionOriginOneWay,
    /// Each direction between two nodes is blocked with probability 1/3
    PartitionRandomly,
    DelayOrigin,
    ResetOriginConnections,
    SkewOriginClock,
    FullOriginDisk,
    OldOriginDisk,
    EmptyOriginDisk,
    CorruptOriginDisk,
    /// With `origins remove`. It runs until the round ends, and is then added with an empty disk
    RemoveOrigin,
    KillOriginMajority,
    KillAllNodes,
    KillEdge,
    TerminateEdge,
    PauseEdge,
    PartitionEdge,
    PartitionEdgeOneWay,
    SkewEdgeClock,
    FullEdgeDisk,
    OldEdgeDisk,
    /// Of all edges but one at once
    EmptyEdgeDisks,
    CorruptEdgeDisk,
    CorruptRunningEdgeDisk,
    /// With `revoke`, always of the same edge. Clients keep trying it
    RevokeEdge,
}

use FaultKind::*;

impl FaultKind {
    fn loses_origin_data(self) -> bool {
        matches!(
            self,
            OldOriginDisk | EmptyOriginDisk | CorruptOriginDisk | RemoveOrigin
        )
    }

    /// Such a fault starts a round, so that its command can succeed.
    fn needs_quorum(self) -> bool {
        matches!(self, RemoveOrigin | RevokeEdge)
    }

    fn is_partition(self) -> bool {
        matches!(
            self,
            PartitionOrigin
                | PartitionOriginOneWay
                | PartitionRandomly
                | PartitionEdge
                | PartitionEdgeOneWay
        )
    }

    fn stops_nodes(self) -> bool {
        self.loses_origin_data()
            || matches!(
                self,
                KillOrigin
                    | TerminateOrigin
                    | KillOriginMajority
                    | KillAllNodes
                    | KillEdge
                    | TerminateEdge
                    | OldEdgeDisk
                    | EmptyEdgeDisks
                    | CorruptEdgeDisk
            )
    }

    fn can_overlap(self, other: Self) -> bool {
        !(self.needs_quorum()
            || self.loses_origin_data() && other.loses_origin_data()
            || self.is_partition() && other.is_partition())
    }
}

pub struct Injector<'a> {
    machines: &'a Machines,
    recorder: &'a Recorder,
    /// Draws the schedule. Choices that depend on the cluster's state use forks of it.
    random: StdRng,
    /// Indexes of the nodes that this injector has stopped and not started again.
    stopped_indexes: Vec<usize>,
    has_corrupted_blobs: bool,
    revoked_index: Option<usize>,
    /// Indexes of the origins that this round has removed from the cluster.
    removed_indexes: Vec<usize>,
}

impl<'a> Injector<'a> {
    pub fn new(machines: &'a Machines, recorder: &'a Recorder, seed: u64) -> Self {
        Self {
            machines,
            recorder,
            random: StdRng::seed_from_u64(seed),
            stopped_indexes: Vec::new(),
            has_corrupted_blobs: false,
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
        let shuffles = std::iter::repeat_with(|| {
            kinds.shuffle(&mut self.random);
            kinds.clone()
        });
        let schedule: Vec<_> = shuffles.flatten().take(options.faults).collect();
        let mut schedule = schedule.into_iter().peekable();
        while schedule.peek().is_some() && !is_stopped.load(SeqCst) {
            let mut round: Vec<FaultKind> = Vec::new();
            for _ in 0..self.random.random_range(1..=3) {
                round.extend(
                    schedule.next_if(|kind| round.iter().all(|other| kind.can_overlap(*other))),
                );
            }
            self.run_round(&round)?;
        }
        self.wait_until_all_ready()
    }

    fn run_round(&mut self, kinds: &[FaultKind]) -> Result<()> {
        if kinds.iter().any(|kind| kind.loses_origin_data()) {
            self.wait_until_all_ready()?;
        }
        self.sleep_randomly(Duration::from_secs(2));
        let mut faults = Vec::new();
        for &kind in kinds {
            let mut random = StdRng::from_rng(&mut self.random);
            let indexes = self.choose_nodes(kind, &mut random);
            let nodes: Vec<_> = indexes
                .iter()
                .map(|index| self.machines.get_node(*index).name.clone())
                .collect();
            let start_time = self.recorder.get_time();
            eprintln!(
                "{:9.3} s  {kind:?} {}",
                start_time as f64 / 1e6,
                nodes.join(" ")
            );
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
            .try_for_each(|index| self.add_origin(index))
    }

    fn add_origin(&self, index: usize) -> Result<()> {
        let node = self.machines.get_node(index);
        node.kill()?;
        clear_directory(&node.data_directory)?;
        self.machines.start_node(node)?;
        let config = node.read_config()?;
        let address = config["link_address"]
            .as_str()
            .context("link_address is not a string")?;
        self.machines
            .run_admin_command(&["origins", "add", &node.name, address], None)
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
        for node in self
            .machines
            .list_nodes()
            .take(self.revoked_index.unwrap_or(usize::MAX))
        {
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
                || self
                    .machines
                    .cluster
                    .read_metrics()
                    .is_ok_and(|metrics| metrics.sum("splitkey_origin_missing_blobs") == 0.0)
        })
    }

    fn choose_nodes(&self, kind: FaultKind, random: &mut StdRng) -> Vec<usize> {
        let (origin_count, node_count) = (
            self.machines.cluster.origins.len(),
            self.machines.list_nodes().count(),
        );
        let revocable_index = node_count - 1;
        let minority = (origin_count.min(MAX_VOTER_COUNT) - 1) / 2;
        let (candidates, count) = match kind {
            KillAllNodes | PartitionRandomly => (0..node_count, node_count),
            KillOriginMajority => (
                0..origin_count,
                random.random_range(origin_count / 2 + 1..=origin_count),
            ),
            RevokeEdge => (revocable_index..node_count, 1),
            EmptyEdgeDisks => (
                origin_count..revocable_index,
                (revocable_index - origin_count - 1).max(1),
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
            | CorruptRunningEdgeDisk => (origin_count..revocable_index, 1),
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
        if kind.is_partition() {
            self.start_partition(kind, indexes, random);
        }
        if kind.stops_nodes() {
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
                OldOriginDisk | OldEdgeDisk => {
                    free_disk(node).and_then(|()| machines.restore_disk(node))?
                }
                EmptyOriginDisk | EmptyEdgeDisks => clear_directory(&node.data_directory)?,
                CorruptEdgeDisk | CorruptRunningEdgeDisk => corrupt_files(node, random, |_| true)?,
                RemoveOrigin => {
                    let arguments = ["origins", "remove", &node.name];
                    machines.run_admin_command(&arguments, Some("is not a member"))?;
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
        path.parent()
            .is_some_and(|directory| directory.ends_with("catalog"))
            || usize::from(name_hash.as_bytes()[0]) % self.machines.cluster.origins.len()
                == origin_index
    }

    fn start_partition(&self, kind: FaultKind, indexes: &[usize], random: &mut StdRng) {
        let is_chosen = |index: Option<usize>| index.is_some_and(|index| indexes.contains(&index));
        let is_origin = |index: Option<usize>| {
            index.is_some_and(|index| index < self.machines.cluster.origins.len())
        };
        let blocks_outgoing: bool = random.random();
        self.machines.set_partition(|sender, receiver| match kind {
            PartitionRandomly => random.random_ratio(1, 3),
            PartitionOrigin | PartitionOriginOneWay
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
            PauseOrigin | PauseEdge => node.resume(),
            DelayOrigin => machines
                .list_proxies(index)
                .for_each(|proxy| proxy.set_delay(Duration::ZERO)),
            SkewOriginClock | SkewEdgeClock => machines.set_clock_offset(node, 0)?,
            FullOriginDisk | FullEdgeDisk => free_disk(node)?,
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
