//! `splitkey edge join`.
//!
//! The key is on disk before the token is used, and the configuration is written last. So the command
//! can be repeated after any failure.

use std::{
    fs::DirBuilder,
    os::unix::fs::{DirBuilderExt, MetadataExt, lchown},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use rustix::process::geteuid;
use splitkey_edge::config::EdgeConfig;
use splitkey_link::{
    Authority, CredentialFiles, Credentials, Grant, PeerIdentity, Role,
    cluster_follower::RecordPaths,
    join::{JoinError, JoinGrant, Token},
    read_pem,
};
use tokio::time::{Instant, sleep};

use crate::{
    config::{get_credential_paths_mut, load_config, parse_duration},
    enrollment::{EDGE_CONFIG_FILE, record_site, write_edge_config},
    files::{PUBLIC_MODE, SECRET_MODE, write_file_durably},
    issuance::get_credential_files,
    renewal::replace_certificate,
};

/// An origin that has a leader learns of a new token within this time.
const UNKNOWN_TOKEN_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// From the site's `splitkey edges invite`. Other users of this machine cannot see the variable
    #[arg(long, env = "SPLITKEY_JOIN_TOKEN", hide_env_values = true)]
    token: String,
    /// Directory for the credential and edge.toml. An existing key and edge.toml are kept [default: the edge's name]
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
    /// Give up after requests to the origins have failed for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    timeout: Duration,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    // clap would repeat the token in its error.
    let token: Token = arguments.token.parse()?;
    let directory = &arguments.output.unwrap_or_else(|| (&token.edge).into());
    let _lock = lock_directory(directory)
        .with_context(|| format!("cannot use the directory {}", directory.display()))?;
    let config_file = directory.join(EDGE_CONFIG_FILE);
    let has_config = config_file.exists();
    let files = match has_config {
        true => load_config::<EdgeConfig>(&config_file)?.credentials,
        false => {
            let mut files = get_credential_files(Role::Edge);
            for path in get_credential_paths_mut(&mut files) {
                *path = directory.join(&*path);
            }
            files
        }
    };
    check_existing_credential(&token, &files)?;
    if !files.private_key.exists() {
        let (private_key, _) = Authority::generate_node_key()?;
        write_file_durably(&files.private_key, private_key, SECRET_MODE)?;
    }
    let private_key = read_pem(&files.private_key)?;
    let public_key = Authority::derive_public_key(&private_key)
        .with_context(|| format!("invalid key {}", files.private_key.display()))?;

    let grant = request_certificate(&token, &public_key, arguments.timeout).await?;
    let credentials = Credentials::from_pem(
        &grant.ca_certificate_pem,
        &grant.certificate_pem,
        &private_key,
    )?;
    (credentials.verify_own_certificate()).context("check this machine's clock")?;
    let Grant::Placement(placement) = &*credentials.identity().grant else {
        bail!("the certificate has no placement");
    };
    write_file_durably(&files.ca_certificate, grant.ca_certificate_pem, PUBLIC_MODE)?;
    replace_certificate(&files, &grant.certificate_pem)?;
    if let Some(checkpoint) = grant.checkpoint {
        record_site(&files, checkpoint)?;
    }
    if !has_config {
        write_edge_config(directory, &token.edge, &token.origins, placement)?;
    }
    pass_to_directory_owner(directory).context("cannot change the owner of the files")?;
    let next_step = match has_config {
        true => "If the edge is running, run `splitkey reload",
        false => "Start it with `splitkey edge",
    };
    print_outcome!(
        "Joined as {} in region {} at {:?}. {next_step} --config {}`.",
        token.edge,
        placement.region,
        placement.public_addresses,
        config_file.display()
    );
    Ok(())
}

/// Creates `directory` if necessary. Without the lock, a concurrent command could replace the key that
/// has spent the token.
fn lock_directory(directory: &Path) -> std::io::Result<std::fs::File> {
    (DirBuilder::new().recursive(true).mode(0o700)).create(directory)?;
    let file = std::fs::File::open(directory)?;
    file.lock()?;
    Ok(file)
}

/// Refuses to overwrite the credential of another node or site.
fn check_existing_credential(token: &Token, files: &CredentialFiles) -> anyhow::Result<()> {
    if let Ok(identity) = read_pem(&files.certificate).and_then(|pem| PeerIdentity::from_pem(&pem))
    {
        ensure!(
            (identity.role, &*identity.name) == (Role::Edge, &*token.edge),
            "{} belongs to {} {}, but the token is for edge {}; choose another --output",
            files.certificate.display(),
            identity.role,
            identity.name,
            token.edge
        );
    }
    let is_pinned = read_pem(&files.ca_certificate).and_then(|pem| token.pins_any_authority(&pem));
    ensure!(
        is_pinned.unwrap_or(true),
        "{} has another CA than the token; choose another --output or, if the site has replaced its CA, delete that file",
        files.ca_certificate.display()
    );
    Ok(())
}

/// Asks all origins at once, and again until one grants or refuses the request.
async fn request_certificate(
    token: &Token,
    public_key: &[u8],
    max_timeout: Duration,
) -> anyhow::Result<JoinGrant> {
    let (start_time, mut first_refusal_time) = (Instant::now(), None);
    loop {
        let mut replies = FuturesUnordered::from_iter(
            token
                .origins
                .iter()
                .map(async |origin| (origin, token.request_certificate(origin, public_key).await)),
        );
        let (mut failures, mut is_refused) = (String::new(), false);
        while let Some((origin, reply)) = replies.next().await {
            let error = match reply {
                Ok(grant) => return Ok(grant),
                Err(error) => error,
            };
            match error {
                JoinError::Refused(_) => bail!("{origin} refuses the token: {error}"),
                JoinError::UnknownToken | JoinError::Expired => is_refused = true,
                JoinError::Unavailable(_) => {}
            }
            failures += &format!("\n  {origin}: {error}");
        }
        first_refusal_time = is_refused.then(|| first_refusal_time.unwrap_or_else(Instant::now));
        ensure!(
            start_time.elapsed() < max_timeout
                && first_refusal_time.is_none_or(|time| time.elapsed() < UNKNOWN_TOKEN_TIMEOUT),
            "no origin issued a certificate:{failures}"
        );
        sleep(RETRY_DELAY).await;
    }
}

/// Lets a service read and renew what root has written into its directory. That service may have
/// written the configuration, so only the standard names count.
fn pass_to_directory_owner(directory: &Path) -> std::io::Result<()> {
    let (owner, mut files) = (directory.metadata()?, get_credential_files(Role::Edge));
    let record_name = RecordPaths::beside_certificate(&files).initial;
    let names = get_credential_paths_mut(&mut files).into_iter();
    let paths = names.map(|name| directory.join(name));
    (paths.chain([
        directory.join(EDGE_CONFIG_FILE),
        directory.join(record_name),
    ]))
    .filter(|path| geteuid().is_root() && owner.uid() != 0 && path.exists())
    .try_for_each(|path| lchown(path, Some(owner.uid()), Some(owner.gid())))
}
