//! Renews a credential at the origins once a third of its lifetime has passed.

use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use futures::future::select_ok;
use splitkey_link::{CredentialFiles, Credentials, Endpoint, Role, read_pem, rpc};
use splitkey_origin::operations::get_renewal_path;

use crate::files::{PUBLIC_MODE, write_file_durably};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CHECK_INTERVAL: Duration = Duration::from_mins(10);

/// Loads the `[credentials]` table of a configuration, and refuses an expired certificate.
pub fn load_credentials(files: &CredentialFiles) -> anyhow::Result<Credentials> {
    let credentials = Credentials::load(files).context("key `credentials`")?;
    let not_after = credentials.identity().not_after;
    ensure!(
        not_after > SystemTime::now(),
        "key `credentials.certificate`: {} expired at {}; replace it with `splitkey enroll`",
        files.certificate.display(),
        humantime::format_rfc3339_seconds(not_after)
    );
    Ok(credentials)
}

/// Keeps `credentials` and their certificate file renewed until the future is dropped.
pub async fn renew_periodically(
    files: &CredentialFiles,
    origins: &[Endpoint],
    credentials: &Credentials,
) -> ! {
    loop {
        renew_if_due(files, origins, credentials).await;
        let interval = credentials.identity().get_lifetime() / 20;
        tokio::time::sleep(interval.clamp(Duration::from_millis(100), MAX_CHECK_INTERVAL)).await;
    }
}

/// A failure is only logged, because the current certificate is still valid.
pub async fn renew_if_due(
    files: &CredentialFiles,
    origins: &[Endpoint],
    credentials: &Credentials,
) {
    let identity = credentials.identity();
    if SystemTime::now() < identity.not_after - identity.get_lifetime() * 2 / 3 {
        return;
    }
    let result = renew_certificate(files, origins, credentials).await;
    let expiry = humantime::format_rfc3339_seconds(credentials.identity().not_after);
    match result {
        Ok(()) => tracing::info!(%expiry, "renewed the credential"),
        Err(error) => tracing::warn!(%expiry, "cannot renew the credential: {error:#}"),
    }
}

async fn renew_certificate(
    files: &CredentialFiles,
    origins: &[Endpoint],
    credentials: &Credentials,
) -> anyhow::Result<()> {
    // A pooled connection could still be authenticated by an earlier, expired certificate.
    let client = rpc::Client::new(credentials.clone());
    let path = get_renewal_path(credentials.identity().role);
    let calls = origins
        .iter()
        .map(|origin| Box::pin(client.call::<String>(origin, Role::Origin, &path, &())));
    let first_success = select_ok(calls);
    let (certificate, _) = tokio::time::timeout(REQUEST_TIMEOUT, first_success).await??;
    Credentials::from_pem(
        &read_pem(&files.ca_certificate)?,
        &certificate,
        &read_pem(&files.private_key)?,
    )?;
    write_file_durably(&files.certificate, certificate, PUBLIC_MODE)?;
    credentials.reload(files)
}
