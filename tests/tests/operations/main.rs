//! What an operator does: configuring, enrolling, checking, monitoring and restarting.

mod configuration;
mod credentials;
mod dev;
mod doctor;
mod handover;
mod monitoring;
mod restarts;
mod status;
mod storage;
mod trace;
mod upgrade;

use std::{path::Path, process::Command};

use anyhow::Result;
use splitkey_harness::{RunCommand, find_binary, programs::create_isolated_command, wait_until};
use splitkey_load::generator::LoadGenerator;
use tempfile::TempDir;

/// Returns `splitkey ARGUMENTS`, to run in `directory`.
fn create_command(directory: &Path, arguments: &str) -> Result<Command> {
    let mut command =
        create_isolated_command(&find_binary("splitkey")?.to_string_lossy(), directory);
    command.args(arguments.split_whitespace());
    Ok(command)
}

/// Returns a directory with the subdirectories `origin` and `edge`, as `init` and `enroll` write them.
fn create_site() -> Result<TempDir> {
    let site = tempfile::tempdir()?;
    create_command(site.path(), "init . --origin origin=127.0.0.1")?.run_checked()?;
    create_command(
        site.path(),
        "enroll --config admin.toml edge --address 127.0.0.1",
    )?
    .run_checked()?;
    Ok(site)
}

/// Asserts that `command` fails cleanly and prints each of `expected_texts`.
#[track_caller]
fn assert_failure(command: &mut Command, expected_texts: &[&str]) -> Result<()> {
    let output = command.run_unchecked()?;
    assert!(
        matches!(output.status.code(), Some(1 | 2)),
        "{command:?}: {output:?}"
    );
    assert_contains(&(output.stdout + &output.stderr), expected_texts);
    Ok(())
}

#[track_caller]
fn assert_contains(text: &str, expected_texts: &[&str]) {
    for expected_text in expected_texts {
        assert!(
            text.contains(expected_text),
            "{expected_text:?} is not in:\n{text}"
        );
    }
}

/// Waits until `download_count` more downloads are complete and `min_active_count` responses are in progress.
fn wait_for_load(load: &LoadGenerator, download_count: u64, min_active_count: u64) -> Result<()> {
    let expected_count = load.count_complete_downloads() + download_count;
    wait_until("downloads complete", || {
        load.count_complete_downloads() >= expected_count
            && load.count_active_responses() >= min_active_count
    })
}
