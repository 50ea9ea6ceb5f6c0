//! Procedures in which all origins crash, and some of their disks do not return.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use splitkey_harness::{Direction, Node, wait_until};

use super::Injector;
use super::procedures::REQUEST_DURATION;
use crate::machines::{DiskFault, clear_directory};

/// The leader repeats an unanswered append after 1, 3 and 7 s. One must be waiting during the election.
const ELECTION_DELAY: Duration = Duration::from_millis(3750);
/// Three election timeouts.
const LEADER_SILENCE_DURATION: Duration = Duration::from_millis(1500);

impl Injector<'_, '_> {
    /// Only the leader can sync, so no write may be confirmed, even during an election. Its disk is
    /// then lost, and a power loss takes what the others have written since their last sync.
    pub(super) fn elect_during_stalled_syncs(&self) -> Result<()> {
        let (machines, workload) = (self.machines, self.workload);
        let origins = &machines.cluster.origins[..machines.origin_count];
        let _publisher = self.publisher.lock();
        let administrator = workload.administrator.lock();
        let leader = machines.find_leader()?;
        let leader_config = machines.write_admin_config(leader)?;
        let followers = || (0..origins.len()).filter(|index| *index != leader);
        for index in followers() {
            machines.set_disk_fault(&origins[index], DiskFault::SyncDelayMs, i32::MAX)?;
            machines.save_catalog(&origins[index])?;
        }
        // Responses still pass, so the leader gets acknowledgements before it learns of the new term.
        let block_requests = |is_blocked| {
            for index in followers() {
                for (client, server) in [(leader, index), (index, leader)] {
                    (machines.get_proxy(client, server))
                        .set_blocked(Direction::ToServer, is_blocked);
                }
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(ELECTION_DELAY);
                block_requests(true);
                std::thread::sleep(LEADER_SILENCE_DURATION);
                block_requests(false);
            });
            let timeout = ELECTION_DELAY + LEADER_SILENCE_DURATION + REQUEST_DURATION;
            administrator.attempt_next_version(workload, &leader_config, timeout)
        })?;
        origins.iter().try_for_each(Node::kill)?;
        clear_directory(&origins[leader].data_directory)?;
        followers().try_for_each(|index| machines.restore_catalog(&origins[index]))?;
        for node in origins {
            machines.set_disk_fault(node, DiskFault::SyncDelayMs, 0)?;
            machines.start_node(node)?;
        }
        self.wait_for_origins()?;
        // Clients see the recovered settings before the administrator repeats its command.
        std::thread::sleep(REQUEST_DURATION);
        Ok(())
    }

    /// Follows "An origin is lost during a full restart" in docs/replication.md. Three origins first
    /// get a fourth voter. `recover` must refuse while at most half of the voters run.
    pub(super) fn recover_without_origin(&self, random: &mut StdRng) -> Result<()> {
        let machines = self.machines;
        let origins = &machines.cluster.origins[..machines.origin_count.max(4)];
        machines.add_spare_origins(origins.len())?;
        let mut voters = Vec::new();
        wait_until("at least four origins are voters", || {
            voters = Vec::from_iter(machines.read_voters().unwrap_or_default());
            voters.len() >= 4
        })?;
        origins.iter().try_for_each(Node::wait_until_ready)?;
        origins.iter().try_for_each(Node::kill)?;

        voters.shuffle(random);
        let absent = &voters[voters.len() / 2..];
        for index in (0..origins.len()).filter(|index| !absent.contains(index)) {
            let node = &origins[index];
            machines.start_node(node)?;
            wait_until("the origin listens", || node.read_metrics().is_ok())?;
        }
        std::thread::sleep(REQUEST_DURATION);
        let names = Vec::from_iter(absent.iter().map(|index| origins[*index].name.as_str()));
        let arguments = ["recover", "--without", &names.join(",")];
        let mut has_recovered = false;
        wait_until("`recover` succeeds or names the loss of data", || {
            let result = machines.read_admin_output(&arguments);
            has_recovered = result.is_ok();
            (result.err()).is_none_or(|error| error.to_string().contains("--accept-data-loss"))
        })?;
        ensure!(
            !has_recovered,
            "{arguments:?} succeeded with {} of {} voters",
            voters.len() - absent.len(),
            voters.len()
        );

        for index in &absent[1..] {
            machines.start_node(&origins[*index])?;
        }
        let lost_origin = &origins[absent[0]];
        machines.run_admin_command(&["recover", "--without", &lost_origin.name], None)?;
        machines.wait_for_publishes()?;
        clear_directory(&lost_origin.data_directory)?;
        machines.start_node(lost_origin)?;
        origins.iter().try_for_each(Node::wait_until_ready)?;
        machines.remove_spare_origins()
    }
}
