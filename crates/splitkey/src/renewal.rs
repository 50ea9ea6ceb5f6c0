//! Renews a credential at the origins once a third of its lifetime has passed.

use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use splitkey_admin_api::credentials::RenewCertificate;
use splitkey_link::{CredentialFiles, Credentials, Endpoint, Role, read_pem, rpc};

use crate::files::{PUBLIC_MODE, SECRET_MODE, write_file_durably};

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
    list_origins: impl Fn() -> Vec<Endpoint>,
    credentials: &Credentials,
) -> ! {
    loop {
        renew_if_due(files, &list_origins(), credentials).await;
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
    let mut requests = FuturesUnordered::from_iter(
        (origins.iter())
            .map(|issuer| request_usable_certificate(files, origins, issuer, credentials)),
    );
    let first_success = async {
        let mut errors = Vec::new();
        while let Some(result) = requests.next().await {
            match result {
                Ok(certificate) => return Ok(certificate),
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        bail!(errors.join("; "))
    };
    let certificate = tokio::time::timeout(REQUEST_TIMEOUT, first_success).await??;
    if !has_replacement(files, credentials) {
        replace_certificate(files, &certificate)?;
    }
    credentials.reload(files)
}

/// Replaces the first certificate of `files.certificate`, which may be a symlink and may also hold the key.
pub fn replace_certificate(files: &CredentialFiles, certificate: &str) -> anyhow::Result<()> {
    let [path, key_path] = [&files.certificate, &files.private_key]
        .map(|path| path.canonicalize().unwrap_or_else(|_| path.clone()));
    let text = read_pem(&path).unwrap_or_default();
    let text = replace_first_certificate(&text, certificate)
        // A damaged file is overwritten, unless it may hold the key.
        .or_else(|| (path != key_path).then(|| certificate.into()))
        .with_context(|| format!("{} holds no PEM certificate", path.display()))?;
    let mode = match has_private_key(&text) {
        true => SECRET_MODE,
        false => PUBLIC_MODE,
    };
    // A symlink's target may be read-only, as in a store of secrets.
    write_file_durably(&path, &text, mode)
        .or_else(|_| write_file_durably(&files.certificate, &text, mode))
}

/// Returns `None` if `pem`, which must come from [`read_pem`], has no certificate.
pub fn replace_first_certificate(pem: &str, certificate: &str) -> Option<String> {
    let (before, rest) = pem.split_once("-----BEGIN CERTIFICATE-----\n")?;
    let (_, after) = rest.split_once("-----END CERTIFICATE-----\n")?;
    Some([before, certificate, after].concat())
}

pub fn has_private_key(pem: &str) -> bool {
    pem.contains("PRIVATE KEY-----")
}

/// Whether `files` hold another valid certificate of this node, such as one from `rotate-ca reissue`.
fn has_replacement(files: &CredentialFiles, credentials: &Credentials) -> bool {
    Credentials::load(files).is_ok_and(|stored| {
        let (identity, current) = (stored.identity(), credentials.identity());
        identity != current
            && (identity.role, &identity.name) == (current.role, &current.name)
            && stored.verify_own_certificate().is_ok()
    })
}

/// A certificate from an issuer whose clock is ahead would lock this node out until it becomes
/// valid, so a second clock must accept it: this node's, or another origin's if this is the issuer.
async fn request_usable_certificate(
    files: &CredentialFiles,
    origins: &[Endpoint],
    issuer: &Endpoint,
    credentials: &Credentials,
) -> anyhow::Result<String> {
    let certificate = request_certificate(issuer, credentials).await?;
    let renewed = Credentials::from_pem(
        &read_pem(&files.ca_certificate)?,
        &certificate,
        &read_pem(&files.private_key)?,
    )?;
    let identity = renewed.identity();
    let not_before = humantime::format_rfc3339_seconds(identity.not_before);
    ensure!(
        identity.not_before <= SystemTime::now(),
        "the certificate from {issuer} is not valid until {not_before}; check both clocks"
    );
    if identity.role == Role::Origin && *identity.name == *issuer.name {
        let other_origins = origins.iter().filter(|origin| origin.name != issuer.name);
        let replies = FuturesUnordered::from_iter(
            other_origins.map(|origin| request_certificate(origin, &renewed)),
        );
        // Any status shows that the origin accepted the certificate.
        let has_status = |reply| ready(matches!(reply, Ok(_) | Err(rpc::Error::Status { .. })));
        ensure!(
            replies.is_empty() || replies.any(has_status).await,
            "no other origin accepts a certificate that is valid from {not_before}; check this origin's clock"
        );
    }
    Ok(certificate)
}

async fn request_certificate(
    origin: &Endpoint,
    credentials: &Credentials,
) -> Result<String, rpc::Error> {
    // A pooled connection could still be authenticated by an earlier, expired certificate.
    let client = rpc::Client::new(credentials.clone());
    client.invoke(RenewCertificate, origin, &()).await
}
