//! Tells the first bootstrap under a cluster CA from one that follows the loss of every catalog.
//!
//! Empty disks cannot tell, and clients may hold validators and partial files from the lost
//! cluster. So an operator must say so. `splitkey dev`, the only administrator of its site, writes
//! a marker together with the CA instead, and its first bootstrap removes it.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use splitkey_catalog::admin::{self, SiteHistory};

use crate::{
    admin::Admin,
    files::{PUBLIC_MODE, write_file},
    issuance::CA_PRIVATE_KEY_FILE,
};

const MARKER_FILE: &str = "never-bootstrapped";

/// Lies beside the CA's key and the admin configuration.
pub struct FirstBootstrapMarker {
    directory: PathBuf,
}

impl FirstBootstrapMarker {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.into(),
        }
    }

    /// The marker's content. A copy of the key has another status change time, so a backup that
    /// was made before the bootstrap does not restore a valid marker.
    fn identify_key_file(&self) -> io::Result<String> {
        let key = fs::metadata(self.directory.join(CA_PRIVATE_KEY_FILE))?;
        Ok(format!(
            "{} {}.{}\n",
            key.ino(),
            key.ctime(),
            key.ctime_nsec()
        ))
    }

    pub fn create(&self) -> anyhow::Result<()> {
        let path = self.directory.join(MARKER_FILE);
        write_file(&path, self.identify_key_file()?, PUBLIC_MODE)
    }

    pub fn get_site_history(&self) -> SiteHistory {
        let content = fs::read_to_string(self.directory.join(MARKER_FILE));
        match (content, self.identify_key_file()) {
            (Ok(content), Ok(expected)) if content == expected => SiteHistory::None,
            _ => SiteHistory::Lost,
        }
    }

    /// Calls [`bootstrap_cluster`] and removes the marker.
    pub async fn bootstrap_cluster(
        &self,
        admin: &Admin,
        history: SiteHistory,
        timeout: Duration,
    ) -> anyhow::Result<bool> {
        let is_new = bootstrap_cluster(admin, history, timeout).await?;
        let path = self.directory.join(MARKER_FILE);
        if path.exists() {
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(is_new)
    }
}

/// Creates the cluster unless it exists, and waits until every origin is ready. Returns whether it
/// created the cluster.
pub async fn bootstrap_cluster(
    Admin { rpc, origins, .. }: &Admin,
    history: SiteHistory,
    timeout: Duration,
) -> anyhow::Result<bool> {
    let is_new = admin::create_cluster(rpc, origins, history, timeout).await?;
    let waits = (origins.iter()).map(|origin| admin::wait_until_ready(rpc, origin, timeout));
    futures::future::try_join_all(waits).await?;
    Ok(is_new)
}
