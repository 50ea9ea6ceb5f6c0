//! Faults of several steps, in which an operator restarts origins or changes the membership.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use splitkey_harness::{Direction, Node, wait_until};

use super::Injector;
use super::kind::FaultKind::*;
use crate::machines::{MAX_VOTER_COUNT, PreviousReleaseScope, REGION_SIZE, clear_directory};

/// Lets a restarted origin load its snapshot well before it learns what the log has dropped since.
const LINK_STALL_DURATION: Duration = Duration::from_secs(1);
/// Lets the origins that start first recover and serve, if they wrongly can.
const STAGGER_DURATION: Duration = Duration::from_secs(5);
/// Lets a command send its request, or clients see the effect of one.
pub(super) const REQUEST_DURATION: Duration = Duration::from_secs(1);
/// Lets a restarted origin get the descriptors of running downloads, and edges connect to it.
pub(super) const REJOIN_DURATION: Duration = Duration::from_secs(2);
/// Also the longest delay before such a fault. It exceeds the notice of a restart in place.
const MAX_STEP_FAULT_DURATION: Duration = Duration::from_millis(2500);

impl Injector<'_, '_> {
    pub(super) fn finish_upgrade(&mut self) -> Result<()> {
        eprintln!("upgrading all nodes");
        self.wait_until_all_ready()?;
        self.machines
            .set_previous_release_scope(PreviousReleaseScope::NoNode);
        let mut random = StdRng::from_rng(&mut self.random);
        self.restart_nodes_in_place(&mut random)?;
        // This raises the catalog's format, unless the leader has.
        let admin_config = &self.machines.cluster.admin_config;
        (self.workload.administrator.lock()).confirm_next_version(self.workload, admin_config)?;
        Ok(())
    }

    pub(super) fn run_procedure_with_faults(&mut self, random: &mut StdRng) -> Result<()> {
        let kinds = [
            RestartOriginsInTurn,
            RestartNodesInPlace,
            RestartAfterVoterChange,
        ];
        let kind = kinds[random.random_range(..kinds.len())];
        eprintln!("{kind:?} with faults");
        self.has_step_faults = true;
        let result = self.start_fault(kind, &[], random);
        self.has_step_faults = false;
        result
    }

    /// In a procedure with faults, applies one to an origin that is not in `busy_indexes`, while the
    /// step that has just begun takes effect. Returns whether it did.
    pub(super) fn inject_step_fault(
        &mut self,
        busy_indexes: &[usize],
        may_stop: bool,
        random: &mut StdRng,
    ) -> Result<bool> {
        let candidates =
            (0..self.machines.origin_count).filter(|index| !busy_indexes.contains(index));
        let Some(index) = self
            .has_step_faults
            .then(|| candidates.choose(random))
            .flatten()
        else {
            return Ok(false);
        };
        let mut kinds = vec![
            PauseOrigin,
            PartitionOrigin,
            ResetOriginConnections,
            SlowOriginSync,
        ];
        if may_stop {
            // An origin that is starting exits if `fsync` fails.
            kinds.extend([KillOrigin, FailOriginSync]);
        }
        let kind = kinds[random.random_range(..kinds.len())];
        std::thread::sleep(MAX_STEP_FAULT_DURATION.mul_f64(random.random::<f64>().powi(2)));
        self.announce_fault(kind, &[index]);
        self.start_fault(kind, &[index], random)?;
        std::thread::sleep(MAX_STEP_FAULT_DURATION.mul_f64(random.random()));
        self.end_fault(kind, index).map(|()| true)
    }

    pub(super) fn wait_for_origins(&self) -> Result<()> {
        let origins = &self.machines.cluster.origins[..self.machines.origin_count];
        origins.iter().try_for_each(Node::wait_until_ready)
    }

    pub(super) fn delay_admin_request(&self, random: &mut StdRng) -> Result<()> {
        let (machines, workload) = (self.machines, self.workload);
        let leader = machines.find_leader()?;
        let follower =
            (leader + random.random_range(1..machines.origin_count)) % machines.origin_count;
        let follower_config = machines.write_admin_config(follower)?;
        let leader_config = machines.write_admin_config(leader)?;
        let mut administrator = workload.administrator.lock();
        // This leaves the follower with an idle connection to the leader.
        administrator.confirm_next_version(workload, &follower_config)?;
        let proxy = machines.get_proxy(follower, leader);
        proxy.set_blocked(Direction::ToServer, true);
        administrator.attempt_next_version(workload, &follower_config, REQUEST_DURATION)?;
        administrator.confirm_next_version(workload, &leader_config)?;
        administrator.confirm_next_version(workload, &leader_config)?;
        proxy.set_blocked(Direction::ToServer, false);
        std::thread::sleep(REQUEST_DURATION);
        Ok(())
    }

    pub(super) fn kill_origins_in_turn(&self, random: &mut StdRng) -> Result<()> {
        let machines = self.machines;
        let mut nodes = Vec::from_iter(&machines.cluster.origins[..machines.origin_count]);
        nodes.shuffle(random);
        let kill_origins = || {
            nodes.into_iter().try_for_each(|node| {
                node.kill()?;
                machines.start_node(node)?;
                node.wait_until_ready()?;
                std::thread::sleep(REJOIN_DURATION);
                Ok(())
            })
        };
        (self.workload).run_during_long_downloads(
            random.random(),
            !machines.is_mixed(),
            kill_origins,
        )
    }

    /// Follows docs/replication.md, twice. After the first restart an origin runs no audit.
    pub(super) fn restart_origins_in_turn(&mut self, random: &mut StdRng) -> Result<()> {
        let machines = self.machines;
        let mut indexes = Vec::from_iter(0..machines.origin_count);
        for has_audits in [false, true] {
            indexes.shuffle(random);
            for &index in &indexes {
                let node = machines.get_node(index);
                node.terminate()?;
                if has_audits {
                    machines.start_node(node)?;
                } else {
                    machines.set_partition(|sender, receiver| {
                        [sender, receiver].contains(&Some(index))
                    });
                    machines.start_origin_without_audits(node)?;
                    std::thread::sleep(LINK_STALL_DURATION);
                    machines.set_partition(|_, _| false);
                }
                self.inject_step_fault(&[index], true, random)?;
                self.wait_for_origins()?;
            }
        }
        Ok(())
    }

    /// Moves votes to other origins, and then restarts all origins. Those whose disks are from
    /// before the move start first.
    pub(super) fn restart_after_voter_change(&mut self, random: &mut StdRng) -> Result<()> {
        let machines = self.machines;
        for node in &machines.cluster.origins[..machines.origin_count] {
            node.pause_and_wait()?;
            machines.save_disk(node)?;
            node.resume();
        }
        let old_voters = machines.read_voters()?;
        let member_count = machines.cluster.origins.len();
        let absent = self.replace_voters(&old_voters, random)?;
        machines.wait_for_publishes()?;
        let voters = machines.read_voters()?;
        for node in &machines.cluster.origins {
            node.kill()?;
        }

        // At most a minority of the present voters loses data, and any number of learners.
        let remaining_voters = old_voters
            .intersection(&voters)
            .copied()
            .filter(|index| !absent.contains(index));
        let mut outdated = remaining_voters.sample(random, (voters.len() - 1) / 2);
        outdated.extend(
            absent
                .iter()
                .skip(1)
                .filter(|index| !voters.contains(index)),
        );
        for node in outdated.iter().map(|index| machines.get_node(*index)) {
            if random.random_bool(0.6) {
                machines.restore_disk(node)?;
            } else {
                clear_directory(&node.data_directory)?;
            }
        }
        let (first, last): (Vec<_>, Vec<_>) = (0..member_count).partition(|index| {
            outdated.contains(index) || absent.contains(index) || random.random_bool(0.1)
        });
        eprintln!(
            "voters {old_voters:?} became {voters:?}; disks of {outdated:?} are lost; {first:?} start first"
        );
        for (indexes, delay) in [(first, STAGGER_DURATION), (last, Duration::ZERO)] {
            for index in indexes {
                machines.start_node(machines.get_node(index))?;
            }
            std::thread::sleep(delay);
        }
        self.inject_step_fault(&[], false, random)?;
        for node in &machines.cluster.origins {
            node.wait_until_ready()?;
        }
        machines.remove_spare_origins()
    }

    /// Adds the spare origins, and kills one voter after another while learners can take their
    /// votes. Returns the killed origins, in that order.
    fn replace_voters(
        &mut self,
        voters: &BTreeSet<usize>,
        random: &mut StdRng,
    ) -> Result<Vec<usize>> {
        let machines = self.machines;
        let learner_count = machines.cluster.origins.len() - MAX_VOTER_COUNT;
        let mut absent = Vec::from_iter(voters.iter().copied());
        absent.shuffle(random);
        if machines.has_regions {
            // A region that is silent as a whole stops all publishes.
            let mut regions = BTreeSet::new();
            absent.retain(|index| regions.insert(index / REGION_SIZE));
        }
        absent.truncate(learner_count.max(1));
        for (absent_count, &index) in absent.iter().enumerate() {
            machines.get_node(index).kill()?;
            if absent_count == 0 {
                machines.add_spare_origins(machines.cluster.origins.len())?;
            }
            // After a second restart, the cluster could be waiting for the absent origins.
            self.inject_step_fault(&absent[..=absent_count], false, random)?;
            wait_until("other origins have become voters", || {
                (machines.read_voters()).is_ok_and(|voters| {
                    voters.len() == MAX_VOTER_COUNT
                        && (learner_count == 0 || !voters.contains(&index))
                })
            })?;
        }
        Ok(absent)
    }
}
