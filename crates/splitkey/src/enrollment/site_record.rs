//! Tells a new edge, DNS server or command which cluster is the site, so that it does not follow another that
//! answers first. `bootstrap` records the cluster beside the administrator's certificate, and `enroll`
//! copies that record.

use std::path::Path;

use anyhow::Context;
use futures::future::select_ok;
use splitkey_link::{
    Checkpoint, CredentialFiles, Role,
    cluster_follower::{
        RecordPaths,
        messages::{ClusterQuery, PollCluster},
    },
    rpc,
};

use crate::{
    admin::{Admin, AdminConfig},
    issuance::get_credential_files,
    renewal::load_credentials,
    site_check::Survey,
};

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

/// Asks the origins if the administrator has no record. Does nothing if they do not name the site either,
/// as before its bootstrap.
pub async fn copy_site_record(
    config: &AdminConfig,
    node_directory: &Path,
    role: Role,
) -> anyhow::Result<()> {
    let mut record = RecordPaths::beside_certificate(&config.credentials).read_record();
    // The administrator's credential may have expired, and `enroll` replaces it.
    if record.checkpoint.is_none()
        && let Ok(credentials) = load_credentials(&config.credentials)
    {
        let survey = Survey::start(
            &config.credentials,
            &config.origins,
            &rpc::Client::new(credentials),
        );
        record = survey.wait_for_record().await?.unwrap_or_default();
    }
    let mut credentials = get_credential_files(role);
    credentials.certificate = node_directory.join(credentials.certificate);
    (record.checkpoint).map_or(Ok(()), |checkpoint| record_site(&credentials, checkpoint))
}
