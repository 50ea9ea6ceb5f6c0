//! `splitkey doctor`: checks a configuration, its machine and the cluster that it names.

mod caa;
mod cluster;
mod findings;
mod regions;

use std::{
    collections::BTreeSet,
    ffi::CString,
    io,
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::Context;
use futures::{StreamExt, future::join_all, stream};
use nix::unistd::{User, geteuid, initgroups, setgid, setuid};
use rustix::process::{Resource, getrlimit};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities, set_keep_capabilities};
use splitkey_admin_api::{
    credentials::ProbeQuorum,
    evidence::DnsState,
    problems::{CERTIFICATE_WARNING_TIME, ProblemKind, find_edge_problem},
    status::{CertificateStatus, EdgeStatus, collect_status},
};
use splitkey_bucket::MetadataKey;
use splitkey_edge::{config::EdgeConfig, node::EdgeNode};
use splitkey_link::{CredentialFiles, Credentials, Endpoint, Protocol, Role, rpc};
use splitkey_origin::{config::OriginConfig, node::OriginNode};
use splitkey_tls::{KeyType, SiteCertificates};
use tokio::{net::TcpStream, time::timeout};

use self::findings::{Findings, Severity};
use crate::{
    admin::AdminConfig,
    config::{ConfigFile, get_credential_paths_mut, load_config},
    daemon::{Daemon, preflight},
    renewal::load_credentials,
};

const NETWORK_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_EDGE_CHECKS: usize = 256;
/// Links from 1,000 edges with 32 workers each, plus open blobs.
const ORIGIN_DESCRIPTORS: u64 = 65_536;
/// No node should run with fewer.
const MIN_DESCRIPTORS: u64 = 4096;

#[derive(clap::Args)]
pub struct Arguments {
    /// Configuration of an origin, an edge, a DNS server, an administrator or a publisher
    #[arg(long, value_name = "FILE", env = "SPLITKEY_CONFIG")]
    config: PathBuf,
    /// Recursive resolver for the CAA check [default: those in /etc/resolv.conf]
    #[arg(long, value_name = "IP[:PORT]", value_parser = |text: &str| crate::config::parse_socket_address(text, 53))]
    resolver: Option<SocketAddr>,
    /// Name whose CAA to check; repeatable [default: the names in the site's certificates]
    #[arg(long, value_name = "NAME")]
    hostname: Vec<String>,
    /// A zone that only the site controls, into which a CNAME may point; repeatable
    #[arg(long, value_name = "ZONE")]
    own_zone: Vec<hickory_resolver::proto::rr::Name>,
}

/// The keys that every kind of configuration has. The credential's role tells the kind.
#[derive(serde::Deserialize)]
struct AnyConfig {
    origins: Vec<Endpoint>,
    credentials: CredentialFiles,
}

impl ConfigFile for AnyConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        get_credential_paths_mut(&mut self.credentials)
    }
}

/// Root can use files that the node cannot, so for `etc/splitkey/ROLE/FILE` it becomes the user `splitkey-ROLE`.
/// Like the package's unit, this thread keeps the right to bind ports below 1024.
fn switch_to_node_user(file: &Path) -> anyhow::Result<()> {
    if geteuid().is_root()
        && let Some(directory) = std::path::absolute(file)?.parent()
        && let Some(role) = directory.file_name()
        && directory.ends_with(Path::new("etc/splitkey").join(role))
        && let Ok(Some(user)) = User::from_name(&format!("splitkey-{}", role.display()))
    {
        let mut sets = capabilities(None)?;
        sets.permitted &= CapabilitySet::NET_BIND_SERVICE;
        sets.effective = sets.permitted;
        set_keep_capabilities(true)?;
        initgroups(&CString::new(user.name.as_str())?, user.gid)?;
        setgid(user.gid)?;
        setuid(user.uid)?;
        set_capabilities(None, sets)?;
    }
    Ok(())
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let file = &arguments.config;
    switch_to_node_user(file)
        .with_context(|| format!("cannot become the user of the node of {file:?}"))?;
    let config: AnyConfig = load_config(file)?;
    let credentials =
        load_credentials(&config.credentials).with_context(|| file.display().to_string())?;
    splitkey_link::resolve_all_endpoints(&config.origins).await;
    let identity = credentials.identity();
    let mut findings = Findings::default();
    let mut certificates = Vec::new();
    let client = rpc::Client::new(credentials.clone());
    let start_result = match identity.role {
        Role::Origin => {
            let origin_config = load_config(file)?;
            certificates = check_origin(&mut findings, &origin_config);
            check_bucket_access(&mut findings, &origin_config).await;
            check_start::<OriginNode>(file, &credentials).await
        }
        Role::Edge => {
            let edge_config: EdgeConfig = load_config(file)?;
            let record_paths = edge_config.get_cluster_record_paths();
            cluster::check_record(&mut findings, &client, &config.origins, &record_paths).await;
            let max_connections = edge_config.relay.max_connections as u64;
            check_descriptor_limit(
                &mut findings,
                max_connections
                    .saturating_add(splitkey_edge::relay::RESERVED_DESCRIPTOR_COUNT as u64),
            );
            check_start::<EdgeNode>(file, &credentials).await
        }
        Role::Admin | Role::Publisher => {
            let admin_config = load_config::<AdminConfig>(file);
            if admin_config.as_ref().is_ok_and(|config| !config.rehearsal) {
                let record_paths = splitkey_link::cluster_follower::RecordPaths::beside_certificate(
                    &config.credentials,
                );
                cluster::check_record(&mut findings, &client, &config.origins, &record_paths).await;
            }
            admin_config.map(|config| config.require_cluster(&credentials))
        }
        Role::Steering => {
            let dns_config: splitkey_dns::DnsConfig = load_config(file)?;
            let record_paths = dns_config.get_cluster_record_paths();
            cluster::check_record(&mut findings, &client, &config.origins, &record_paths).await;
            regions::check_regions(&mut findings, &client, &dns_config).await;
            check_start::<splitkey_dns::DnsServer>(file, &credentials).await
        }
    };
    match start_result.and(
        credentials
            .verify_own_certificate()
            .context("key `credentials`"),
    ) {
        Ok(()) => findings.report(
            Severity::Ok,
            "configuration",
            format!("valid for {} {}", identity.role, identity.name),
        ),
        Err(error) => findings.report(Severity::Failure, "configuration", error),
    }
    check_expiry(
        &mut findings,
        "credential",
        identity.not_after,
        identity.get_lifetime() / 2,
    );
    check_key_permissions(&mut findings, &config.credentials.private_key);

    check_quorum(&mut findings, &client, &config.origins).await;
    if matches!(identity.role, Role::Origin | Role::Admin | Role::Publisher) {
        let status = collect_status(&client, &config.origins).await;
        cluster::check_status(&mut findings, &status);
        check_edges(&mut findings, &credentials, &status.edges).await;
        for origin in status.origins {
            check_certificates(
                &mut findings,
                &format!("in use on {}", origin.endpoint.name),
                &origin.certificates,
            );
            certificates.extend(origin.certificates);
        }
        if (certificates.iter()).all(|certificate| certificate.host_names.is_empty())
            && arguments.hostname.is_empty()
        {
            findings.report(
                Severity::Failure,
                "CAA",
                "the site's names are unknown; pass --hostname",
            );
        }
    }
    let hostnames: BTreeSet<_> = match arguments.hostname.is_empty() {
        true => certificates
            .iter()
            .flat_map(|certificate| &certificate.host_names)
            .collect(),
        false => arguments.hostname.iter().collect(),
    };
    for hostname in hostnames {
        let subject = format!("CAA of {hostname}");
        match caa::check_hostname(hostname, arguments.resolver, &arguments.own_zone).await {
            Ok(message) if hostname.starts_with("*.") => findings.report(
                Severity::Warning,
                &subject,
                format!("{message}, but a name under it may have its own CAA or CNAME; pass each with --hostname"),
            ),
            Ok(message) => findings.report(Severity::Ok, &subject, message),
            Err(error) => findings.report(Severity::Failure, &subject, error),
        }
    }
    findings.conclude()
}

/// Makes the checks that precede a restart in place.
async fn check_start<D: Daemon>(file: &Path, credentials: &Credentials) -> anyhow::Result<()> {
    let config: D::Config = load_config(file)?;
    D::check_files(&config, credentials)?;
    let check_addresses = async {
        preflight::check_listen_addresses(file, &D::list_listen_addresses(&config)).await?;
        preflight::check_dns_addresses(file, D::list_dns_addresses(&config)).await
    };
    match check_addresses.await {
        // The service has a capability for low ports that this shell may lack.
        Err(error)
            if error.downcast_ref().map(io::Error::kind)
                == Some(io::ErrorKind::PermissionDenied) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Returns the certificates that the origin would load now.
fn check_origin(findings: &mut Findings, config: &OriginConfig) -> Vec<CertificateStatus> {
    check_descriptor_limit(findings, ORIGIN_DESCRIPTORS);
    let site_keys = config
        .tls
        .certificates
        .iter()
        .map(|files| &files.private_key);
    for path in site_keys.chain(&config.ca_private_key) {
        check_key_permissions(findings, path);
    }
    if config.ca_private_key.is_none() {
        findings.report(
            Severity::Warning,
            "ca_private_key",
            "not set, so this origin renews no credentials",
        );
    }
    let loaded = SiteCertificates::load(&config.tls);
    match &loaded {
        Err(error) => findings.report(Severity::Failure, "certificates on disk", error),
        Ok(certificates) => {
            for warning in certificates.list_warnings() {
                findings.report(Severity::Warning, "certificates on disk", warning);
            }
        }
    }
    let summaries = loaded.map(|certificates| certificates.describe());
    let certificates: Vec<_> = summaries
        .iter()
        .flatten()
        .map(CertificateStatus::from)
        .collect();
    check_certificates(findings, "on disk", &certificates);
    certificates
}

/// Tries the file's `store` table, which the running process may not have yet.
async fn check_bucket_access(findings: &mut Findings, config: &OriginConfig) {
    // The check of the configuration reports a table that does not open.
    let Ok(Some(bucket)) = config.store.open_bucket() else {
        return;
    };
    // An absent object proves the access too. The first read also has to connect.
    let read_object = || bucket.read_metadata::<1>(MetadataKey::Marker(0));
    if read_object().await.is_err()
        && let Err(error) = read_object().await
    {
        let message = format!("cannot read {}: {error}", bucket.get_url());
        findings.report(Severity::Failure, "key `store`", message);
    }
}

fn check_certificates(findings: &mut Findings, location: &str, certificates: &[CertificateStatus]) {
    let mut names_without_rsa: BTreeSet<_> = certificates
        .iter()
        .flat_map(|certificate| &certificate.host_names)
        .collect();
    for CertificateStatus {
        host_names,
        key_type,
        expires_at,
    } in certificates
    {
        let key_name = format!("{key_type:?}").to_uppercase();
        let subject = format!(
            "{key_name} certificate for {} {location}",
            host_names.join(", ")
        );
        check_expiry(findings, &subject, *expires_at, CERTIFICATE_WARNING_TIME);
        names_without_rsa.retain(|name| *key_type != KeyType::Rsa || !host_names.contains(name));
    }
    for name in names_without_rsa {
        let message =
            "missing, so browsers get passthrough mode, in which the origin sends every byte";
        findings.report(
            Severity::Warning,
            &format!("RSA certificate for {name} {location}"),
            message,
        );
    }
}

fn check_expiry(
    findings: &mut Findings,
    subject: &str,
    expiry: SystemTime,
    warning_time: Duration,
) {
    let (severity, verb) = match expiry.duration_since(SystemTime::now()) {
        Err(_) => (Severity::Failure, "expired at"),
        Ok(remaining) if remaining < warning_time => {
            (Severity::Warning, "has not been renewed and expires at")
        }
        Ok(_) => (Severity::Ok, "valid until"),
    };
    findings.report(
        severity,
        subject,
        format!("{verb} {}", humantime::format_rfc3339_seconds(expiry)),
    );
}

fn check_key_permissions(findings: &mut Findings, path: &Path) {
    let subject = path.display().to_string();
    match path.metadata() {
        Ok(metadata) if metadata.permissions().mode() & 0o007 == 0 => {}
        Ok(_) => findings.report(
            Severity::Warning,
            &subject,
            "other users have access to this key; run chmod o= on it",
        ),
        Err(error) => findings.report(Severity::Failure, &subject, error),
    }
}

/// A node raises its soft limit to the hard limit, which it would inherit from this shell.
fn check_descriptor_limit(findings: &mut Findings, recommended_limit: u64) {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    let message = format!("the hard limit is {limit}");
    if limit >= recommended_limit {
        return findings.report(Severity::Ok, "open files", message);
    }
    let severity = if limit < MIN_DESCRIPTORS {
        Severity::Failure
    } else {
        Severity::Warning
    };
    let advice = "raise `ulimit -Hn`, or LimitNOFILE= in the service's unit";
    findings.report(
        severity,
        "open files",
        format!("{message} and full load needs {recommended_limit}; {advice}"),
    );
}

async fn check_quorum(findings: &mut Findings, client: &rpc::Client, origins: &[Endpoint]) {
    let probe_origin =
        async |origin| match timeout(NETWORK_TIMEOUT, client.invoke(ProbeQuorum, origin, &()))
            .await?
        {
            // In TLS 1.3 a client learns that its certificate was refused only from the closed connection.
            Err(error @ rpc::Error::Transport(_)) => {
                Err(error).context("closed the connection, as it does for a revoked credential")
            }
            result => Ok(result?),
        };
    let results = join_all(origins.iter().map(probe_origin)).await;
    for (origin, result) in origins.iter().zip(&results) {
        match result {
            Ok(()) => findings.report(Severity::Ok, &origin.name, "reachable, with a quorum"),
            Err(error) => findings.report(Severity::Failure, &origin.name, error),
        }
    }
}

async fn check_edges(findings: &mut Findings, credentials: &Credentials, edges: &[EdgeStatus]) {
    let probe_edge = async |edge: &EdgeStatus| {
        anyhow::ensure!(edge.accepts_clients(), "{}", edge.state);
        let endpoint = Endpoint {
            name: edge.name.clone(),
            address: edge.link_address.clone(),
        };
        credentials
            .connect(&endpoint, Role::Edge, Protocol::Http)
            .await?;
        for address in &edge.public_addresses {
            let connection = timeout(NETWORK_TIMEOUT, TcpStream::connect(address)).await;
            (connection.unwrap_or_else(|elapsed| Err(elapsed.into())))
                .with_context(|| format!("cannot connect to {address}"))?;
        }
        Ok(())
    };
    let results: Vec<_> = stream::iter(edges)
        .map(probe_edge)
        .buffered(CONCURRENT_EDGE_CHECKS)
        .collect()
        .await;
    for (edge, result) in edges.iter().zip(&results) {
        match (result, find_edge_problem(edge, SystemTime::now())) {
            (_, Some((ProblemKind::CutsDownloads, message))) => {
                // Without a failed test download, one aborting client can be the cause.
                let is_certain = edge.dns_state == Some(DnsState::CutsDownloads)
                    || edge
                        .cut_finding
                        .is_some_and(|finding| finding.is_widespread());
                let severity = if is_certain {
                    Severity::Failure
                } else {
                    Severity::Warning
                };
                findings.report(severity, &edge.name, message);
            }
            (Err(error), _) => findings.report(Severity::Warning, &edge.name, error),
            (Ok(()), Some((_, message))) => findings.report(Severity::Warning, &edge.name, message),
            (Ok(()), None) => {}
        }
    }
    let reachable_count = results.iter().flatten().count();
    let severity = if reachable_count == 0 {
        Severity::Failure
    } else {
        Severity::Ok
    };
    findings.report(
        severity,
        "edges",
        format!("{reachable_count} of {} reachable", edges.len()),
    );
}
