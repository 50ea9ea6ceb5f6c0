//! Replaces the site's settings with numbered versions, and records every outcome.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use splitkey_checker::history::{Event, SettingsWrite};

use super::Workload;
use super::tree::{REDIRECTED_PATH, RELEASE_PATHS};

pub const VERSION_HEADER: &str = "x-settings-version";
/// Shorter than many faults, so that a killed command's request may still be on its way.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Administrator {
    confirmed_version: u64,
}

impl Administrator {
    /// Runs `splitkey settings` for the next version, and kills it after `timeout`. Returns whether
    /// it confirmed the version.
    pub fn attempt_next_version(
        &self,
        workload: &Workload,
        admin_config: &Path,
        timeout: Duration,
    ) -> Result<bool> {
        let version = self.confirmed_version + 1;
        // The first 7 versions, and then every other one, leave the redirect as it is.
        let move_count = version.saturating_sub(6) as usize / 2;
        let redirect_target = RELEASE_PATHS[move_count % RELEASE_PATHS.len()];
        let path = workload.group.directory.join("settings.toml");
        std::fs::write(
            &path,
            format!(
                "[[location]]\nprefix = '/'\nheaders.{VERSION_HEADER} = '{version}'\n\
             [[location]]\npath = '/{REDIRECTED_PATH}'\nredirect = '/{redirect_target}'\nredirect_status = 302\n"
            ),
        )?;
        let (start_time, deadline) = (workload.recorder.get_time(), Instant::now() + timeout);
        let mut child = Command::new(&workload.binary)
            .arg("settings")
            .arg(path)
            .arg("--config")
            .arg(admin_config)
            .stdout(Stdio::null())
            .spawn()?;
        while child.try_wait()?.is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(2));
        }
        child.kill()?;
        let is_confirmed = child.wait()?.success();
        workload
            .recorder
            .record_event(Event::SettingsWrite(SettingsWrite {
                time: start_time..workload.recorder.get_time(),
                version,
                redirect_target: redirect_target.into(),
                is_confirmed,
            }));
        Ok(is_confirmed)
    }

    pub fn confirm_next_version(&mut self, workload: &Workload, admin_config: &Path) -> Result<()> {
        let (start, timeout) = (Instant::now(), workload.commit_timeout);
        while !self.attempt_next_version(
            workload,
            admin_config,
            COMMAND_TIMEOUT + start.elapsed() / 4,
        )? {
            ensure!(
                start.elapsed() < timeout,
                "no settings were confirmed within {timeout:?}"
            );
        }
        self.confirmed_version += 1;
        Ok(())
    }
}
