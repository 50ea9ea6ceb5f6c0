//! What an operator does to read and change the set of origins.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use splitkey_harness::{Node, RunCommand, wait_until};

use super::{Machines, clear_directory};

impl Machines {
    /// Repeats `splitkey ARGUMENTS` until it succeeds, or fails with `accepted_error`.
    pub fn run_admin_command(
        &self,
        arguments: &[&str],
        accepted_error: Option<&str>,
    ) -> Result<()> {
        wait_until(&format!("{arguments:?} succeeds"), || {
            let Err(error) = self.read_admin_output(arguments) else {
                return true;
            };
            eprintln!("{error}");
            accepted_error.is_some_and(|text| error.to_string().contains(text))
        })
    }

    pub fn read_admin_output(&self, arguments: &[&str]) -> Result<String> {
        Command::new(&self.cluster.binary)
            .args(arguments)
            .arg("--config")
            .arg(&self.cluster.admin_config)
            .run_checked()
    }

    fn read_json(&self, arguments: &[&str]) -> Result<serde_json::Value> {
        Ok(serde_json::from_str(&self.read_admin_output(arguments)?)?)
    }

    /// Returns the indexes of the voters. During a change, they are those of both sets.
    pub fn read_voters(&self) -> Result<BTreeSet<usize>> {
        let status = self.read_json(&["origins", "list", "--json"])?;
        let origins = status["origins"].as_array().context("no `origins`")?;
        let is_voter = |index: &usize| {
            origins.iter().any(|origin| {
                origin["name"] == self.get_node(*index).name
                    && matches!(origin["role"].as_str(), Some("leader" | "voter"))
            })
        };
        let voters = BTreeSet::from_iter((0..self.cluster.origins.len()).filter(is_voter));
        ensure!(!voters.is_empty(), "no voter in {status}");
        Ok(voters)
    }

    pub fn find_leader(&self) -> Result<usize> {
        let mut leader_index = None;
        wait_until("an origin leads", || {
            leader_index = self.cluster.origins[..self.origin_count]
                .iter()
                .position(|node| {
                    (node.read_metrics())
                        .is_ok_and(|metrics| metrics.sum("splitkey_consensus_is_leader") > 0.0)
                });
            leader_index.is_some()
        })?;
        leader_index.context("no leader")
    }

    /// Returns an administrator's configuration file that lists only one origin.
    pub fn write_admin_config(&self, origin_index: usize) -> Result<PathBuf> {
        let mut config: toml::Table = fs::read_to_string(&self.cluster.admin_config)?.parse()?;
        config["origins"] = vec![config["origins"][origin_index].clone()].into();
        let path = (self.cluster.admin_config).with_extension(format!("{origin_index}.toml"));
        fs::write(&path, config.to_string())?;
        Ok(path)
    }

    /// Waits until a publish that began after this call is confirmed.
    pub fn wait_for_publishes(&self) -> Result<()> {
        let mut first_generation = None;
        wait_until("two more generations are confirmed", || {
            let status = self.read_json(&["status", "--json"]).unwrap_or_default();
            (status["generation"].as_u64()).is_some_and(|generation| {
                generation >= *first_generation.get_or_insert(generation) + 2
            })
        })
    }

    pub fn remove_origin(&self, node: &Node) -> Result<()> {
        self.run_admin_command(&["origins", "remove", &node.name], Some("is not a member"))
    }

    /// Restarts `node` with an empty disk, and makes it a member.
    pub fn add_origin(&self, node: &Node) -> Result<()> {
        node.kill()?;
        clear_directory(&node.data_directory)?;
        self.start_node(node)?;
        let config = node.read_config()?;
        let address = (config["link_address"].as_str()).context("link_address is not a string")?;
        self.run_admin_command(&["origins", "add", &node.name, address], None)
    }

    pub fn add_spare_origins(&self, member_count: usize) -> Result<()> {
        self.configure_origins(member_count)?;
        (self.cluster.origins[self.origin_count..member_count].iter())
            .try_for_each(|node| self.add_origin(node))
    }

    pub fn remove_spare_origins(&self) -> Result<()> {
        for node in &self.cluster.origins[self.origin_count..] {
            self.remove_origin(node)?;
            node.kill()?;
        }
        self.configure_origins(self.origin_count)
    }

    /// Lists the first `member_count` origins in each origin's file, for its next start.
    fn configure_origins(&self, member_count: usize) -> Result<()> {
        (self.cluster.origins.iter().zip(&self.origin_lists)).try_for_each(|(node, origins)| {
            node.set_config("origins", origins[..member_count].to_vec())
        })
    }
}
