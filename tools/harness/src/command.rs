//! Runs a program to its end, or with another clock.

use std::path::Path;
use std::process::{Command, ExitStatus};

use anyhow::{Context, Result, ensure};

#[derive(Debug)]
pub struct CommandOutput {
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

pub trait RunCommand {
    /// Fails only if the program cannot be started.
    fn run_unchecked(&mut self) -> Result<CommandOutput>;

    /// Returns standard output. Fails, with all output, unless the exit status is 0.
    fn run_checked(&mut self) -> Result<String>;
}

impl RunCommand for Command {
    fn run_unchecked(&mut self) -> Result<CommandOutput> {
        let output = self
            .output()
            .with_context(|| format!("cannot start {self:?}"))?;
        Ok(CommandOutput {
            status: output.status,
            stdout: String::from_utf8_lossy(&output.stdout).into(),
            stderr: String::from_utf8_lossy(&output.stderr).into(),
        })
    }

    fn run_checked(&mut self) -> Result<String> {
        let CommandOutput {
            status,
            stdout,
            stderr,
        } = self.run_unchecked()?;
        ensure!(
            status.success(),
            "{self:?} failed with {status}\n{stdout}{stderr}"
        );
        Ok(stdout)
    }
}

pub const FAKETIME_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";

/// Runs `program` with libfaketime, which shifts its wall clock as the `FAKETIME*` variables say.
pub fn create_faketime_command(program: &Path) -> Command {
    let mut command = Command::new(program);
    command
        .env("LD_PRELOAD", FAKETIME_LIBRARY)
        .env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    command
}

/// Deletes the shared memory that libfaketime leaves behind when process `pid` is killed.
pub fn remove_faketime_files(pid: u32) {
    for prefix in ["faketime_shm", "sem.faketime_sem"] {
        let _ = std::fs::remove_file(format!("/dev/shm/{prefix}_{pid}"));
    }
}
