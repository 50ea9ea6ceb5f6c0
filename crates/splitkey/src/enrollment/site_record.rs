//! Tells a new edge or DNS server which cluster is the site, so that it does not follow another that
//! answers first. `bootstrap` records the cluster beside the administrator's certificate, and `enroll`,
//! which needs no network, copies that record.

use std::path::Path;

use anyhow::Context;
use futures::future::select_ok;
use splitkey_link::{
    Checkpoint, CredentialFiles, Role,
    cluster_follower::{
        RecordPaths,
        messages::{ClusterQuery, PollCluster},
    },
};

use crate::{admin::Admin, issuance::get_credential_files};

pub fn record_site(credentials: &CredentialFiles, checkpoint: Checkpoint) -> anyhow::Result<()> {
    let paths = RecordPaths::beside_certificate(credentials);
    (paths.write_initial_record(checkpoint)).with_context(|| format!("cannot write {paths}"))
}

/// Records the cluster that `admin` reaches, unless the nodes that follow the recorded one refuse it.
pub async fn record_bootstrapped_site(
    admin: &Admin,
    credentials: &CredentialFiles,
) -> anyhow::Result<()> {
    let paths = RecordPaths::beside_certificate(credentials);
    let query = ClusterQuery {
        expected: paths.read_record().get_expected_cluster(),
        known_version: None,
    };
    let polls = (admin.origins.iter())
        .map(|origin| Box::pin(admin.rpc.invoke(PollCluster, origin, &query)));
    let (report, _) = select_ok(polls).await?;
    if let Some(mismatch) = report.mismatch {
        anyhow::bail!(
            "{mismatch}. If this cluster is the site, run `splitkey recover --accept-data-loss \
             --replace-site`, or delete {paths} and repeat this command"
        );
    }
    (report.checkpoint).map_or(Ok(()), |checkpoint| record_site(credentials, checkpoint))
}

/// Does nothing before the site has been bootstrapped with `admin_credentials`.
pub fn copy_site_record(
    admin_credentials: &CredentialFiles,
    node_directory: &Path,
    role: Role,
) -> anyhow::Result<()> {
    let record = RecordPaths::beside_certificate(admin_credentials).read_record();
    let mut credentials = get_credential_files(role);
    credentials.certificate = node_directory.join(credentials.certificate);
    (record.checkpoint).map_or(Ok(()), |checkpoint| record_site(&credentials, checkpoint))
}
