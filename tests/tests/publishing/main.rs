//! Publishing, repair and garbage collection on clusters of real processes.

mod archives;
mod backup;
mod clocks;
mod collection;
mod commands;
mod durability;
mod packs;
mod plans;
mod quotas;
mod requests;
mod segments;
mod sources;
mod withdrawals;

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use splitkey_harness::{Cluster, Node, RunCommand};

/// A directory that is published repeatedly.
struct Source<'a> {
    cluster: &'a Cluster,
    root: PathBuf,
}

impl<'a> Source<'a> {
    fn create(cluster: &'a Cluster, files: &[(&str, &str)]) -> Result<Self> {
        let source = Self {
            cluster,
            root: cluster.create_directory()?,
        };
        files
            .iter()
            .try_for_each(|(path, content)| source.write_file(path, content))?;
        Ok(source)
    }

    fn write_file(&self, path: impl AsRef<Path>, content: impl AsRef<[u8]>) -> Result<()> {
        let path = self.root.join(path);
        fs::create_dir_all(path.parent().context("path has no parent")?)?;
        Ok(fs::write(path, content)?)
    }

    fn create_command(&self, options: &str) -> Command {
        let mut command = self.cluster.create_admin_command("publish");
        command.arg(&self.root).args(options.split_whitespace());
        command.env(
            "XDG_CACHE_HOME",
            self.cluster.group.directory.join("hash-cache"),
        );
        command
    }

    /// Runs a subcommand in this directory, with the credential that was enrolled as `publisher`.
    fn create_publisher_command(&self, publisher: &str, command_line: &str) -> Command {
        let mut command = Command::new(&self.cluster.binary);
        let config = (self.cluster.state_directory.join(publisher)).join("admin.toml");
        command.args(command_line.split(' ')).arg("--config");
        command.arg(config).current_dir(&self.root);
        command.env("XDG_CACHE_HOME", &self.cluster.group.directory);
        command
    }

    fn publish(&self, options: &str) -> Result<String> {
        self.create_command(options).run_checked()
    }
}

/// `command_line` is a subcommand and its arguments, separated by single spaces.
fn run_admin(cluster: &Cluster, command_line: &str) -> Result<String> {
    cluster.create_admin_command(command_line).run_checked()
}

fn list_paths(cluster: &Cluster) -> Result<Vec<String>> {
    let parse_path = |line| {
        Ok(serde_json::from_value(
            serde_json::from_str::<serde_json::Value>(line)?["path"].take(),
        )?)
    };
    let listing = run_admin(cluster, "ls --recursive --json")?;
    listing.lines().map(parse_path).collect()
}

/// Returns the body of a 200 response, or else the status.
fn fetch_text(cluster: &Cluster, target: &str) -> Result<String> {
    let response = cluster.get(0, target)?;
    Ok(if response.status == 200 {
        response.get_text()
    } else {
        response.status.to_string()
    })
}

/// Checks that `command` fails with `message`, and that it changes nothing.
fn expect_failure(
    cluster: &Cluster,
    mut command: Command,
    exit_code: i32,
    message: &str,
) -> Result<()> {
    let history = run_admin(cluster, "history")?;
    let output = command.run_unchecked()?;
    ensure!(
        output.status.code() == Some(exit_code) && output.stderr.contains(message),
        "{command:?}: {output:?}"
    );
    assert_eq!(run_admin(cluster, "history")?, history);
    Ok(())
}

fn list_blob_files(origin: &Node) -> BTreeSet<PathBuf> {
    let shards =
        (0..=u8::MAX).map(|prefix| origin.data_directory.join(format!("blobs/{prefix:02x}")));
    shards
        .flat_map(fs::read_dir)
        .flatten()
        .flatten()
        .map(|entry| entry.path())
        .collect()
}

fn find_blob_file(origin: &Node, content: &str) -> Option<PathBuf> {
    list_blob_files(origin)
        .into_iter()
        .find(|path| fs::read(path).is_ok_and(|stored| stored == content.as_bytes()))
}
