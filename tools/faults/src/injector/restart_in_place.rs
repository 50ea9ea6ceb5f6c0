//! Procedures that replace running processes with `--take-over`.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use splitkey_checker::history::Event;
use splitkey_harness::{Node, TIMEOUT, remove_faketime_files, wait_until};

use super::Injector;
use super::procedures::REJOIN_DURATION;
use crate::machines::{DiskFault, create_unreferenced_blobs, disable_audits};

/// The partition also lasts until the successor has started. The predecessor exits only once that is ready.
const HANDOVER_PARTITION_DURATION: Duration = Duration::from_secs(4);
/// Together, these make an audit last for 60 s, unless the delay ends.
const UNREFERENCED_BLOB_COUNT: usize = 6000;
const UNLINK_DELAY_MS: i32 = 10;

impl Injector<'_, '_> {
    /// Returns the indexes of all origins, and of all edges but the revocable one, in random order.
    fn shuffle_nodes(&self, random: &mut StdRng) -> Vec<usize> {
        let machines = self.machines;
        let edge_indexes = machines.cluster.origins.len()..machines.list_nodes().count() - 1;
        let mut indexes = Vec::from_iter((0..machines.origin_count).chain(edge_indexes));
        indexes.shuffle(random);
        indexes
    }

    /// An origin that is cut off cannot transfer its leadership, and the others do not learn that
    /// its incarnation has ended.
    pub(super) fn restart_nodes_in_place(&mut self, random: &mut StdRng) -> Result<()> {
        let machines = self.machines;
        let first_edge_index = machines.cluster.origins.len();
        for index in self.shuffle_nodes(random) {
            let node = machines.get_node(index);
            let is_cut_off = index < first_edge_index && random.random();
            let count_starts = || machines.count_log_matches(node, "origin started");
            let count_refusals = || machines.count_log_matches(node, "restart refused: ");
            let (start_count, refusal_count) = (count_starts(), count_refusals());
            let predecessor = match is_cut_off {
                true => machines.start_handover(node)?,
                false => machines.start_successor(node)?,
            };
            if is_cut_off {
                machines.set_partition(|sender, receiver| {
                    let ends = [sender, receiver];
                    ends.contains(&Some(index))
                        && (ends.iter()).all(|end| end.is_some_and(|end| end < first_edge_index))
                });
                std::thread::sleep(HANDOVER_PARTITION_DURATION);
                wait_until("the successor has started", || count_starts() > start_count)?;
                ensure!(
                    !node.is_ready(),
                    "{} became ready although it is cut off",
                    node.name
                );
                machines.set_partition(|_, _| false);
            }
            if self.inject_step_fault(&[index], true, random)? {
                // The predecessor refuses the handover if it cannot confirm the others' quorum.
                wait_until("the predecessor or its successor has exited", || {
                    !predecessor.is_running() || !node.get_process().is_running()
                })?;
                if predecessor.is_running() {
                    ensure!(
                        count_refusals() > refusal_count,
                        "the successor of {} exited without a refusal",
                        node.name
                    );
                    eprintln!("{} refused the handover", node.name);
                    wait_until("all origins are ready", || {
                        machines.cluster.origins[..machines.origin_count]
                            .iter()
                            .all(Node::is_ready)
                    })?;
                    remove_faketime_files(machines.start_successor(node)?.pid);
                }
            }
            predecessor.wait_for_exit(TIMEOUT)?;
            remove_faketime_files(predecessor.pid);
            node.wait_until_ready()?;
            self.wait_for_origins()?;
        }
        Ok(())
    }

    /// Follows docs/operations.md, so no download may fail. Each replaced origin is in the middle of
    /// an audit, and slow downloads keep it running until after a publish.
    pub(super) fn restart_healthy_nodes(&mut self, random: &mut StdRng) -> Result<()> {
        let machines = self.machines;
        let origins = &machines.cluster.origins[..machines.origin_count];
        let mut indexes = self.shuffle_nodes(random);
        // Edges that start last connect to every origin without a backoff.
        indexes.sort_by_key(|index| *index >= origins.len());
        for &index in &indexes {
            let node = machines.get_node(index);
            node.kill()?;
            if index < origins.len() {
                create_unreferenced_blobs(node, UNREFERENCED_BLOB_COUNT, random)?;
                machines.set_disk_fault(node, DiskFault::UnlinkDelayMs, UNLINK_DELAY_MS)?;
            }
            machines.start_node_with_long_drain(node)?;
        }
        std::thread::sleep(REJOIN_DURATION);

        indexes.shuffle(random);
        origins.iter().try_for_each(disable_audits)?;
        let start_time = self.recorder.get_time();
        let (mut predecessors, mut locked_publisher) = (Vec::new(), None);
        let restart_nodes = || {
            for node in indexes.iter().map(|index| machines.get_node(*index)) {
                predecessors.push(machines.start_successor(node)?);
                machines.wait_for_takeover(node)?;
            }
            let publisher = locked_publisher.insert(self.publisher.lock());
            publisher.publish_tree(false)?;
            publisher.publish_archive_file()?;
            for node in origins {
                machines.set_disk_fault(node, DiskFault::UnlinkDelayMs, 0)?;
            }
            // An audit that has outlived the handover now lists the new blobs.
            std::thread::sleep(REJOIN_DURATION);
            Ok(())
        };
        (self.workload).run_during_slow_downloads(random.random(), restart_nodes)?;
        self.workload.run_unthrottled(|| {
            predecessors.iter().try_for_each(|predecessor| {
                predecessor.wait_for_exit(TIMEOUT)?;
                remove_faketime_files(predecessor.pid);
                Ok(())
            })
        })?;
        (self.recorder).record_event(Event::HealthyRestarts { start_time });

        // An open descriptor would hide the deletion of its blob.
        origins.iter().try_for_each(Node::kill)?;
        origins
            .iter()
            .try_for_each(|node| machines.start_node(node))?;
        self.wait_for_origins()?;
        locked_publisher.map_or(Ok(()), |publisher| publisher.committer.record_export(0))
    }
}
