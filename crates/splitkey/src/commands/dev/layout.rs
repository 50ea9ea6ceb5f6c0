//! The ports, credentials and configuration files of a `splitkey dev` cluster.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    num::NonZeroU16,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use serde_json::json;
use splitkey_edge::{cache::CacheConfig, config::EdgeConfig};
use splitkey_link::{Authority, Endpoint, Grant, Role};
use splitkey_origin::config::{OriginConfig, TaggingConfig};

use super::{Arguments, setting::Setting, site};
use crate::{
    admin::AdminConfig,
    config::{ConfigFile, load_config, parse_config},
    files::{PUBLIC_MODE, write_file},
    first_bootstrap::FirstBootstrapMarker,
    issuance::{self, CA_CERTIFICATE_FILE, CA_PRIVATE_KEY_FILE, DEFAULT_LIFETIME},
};

const MAX_WORKERS_PER_NODE: usize = 4;
const MIN_CACHE_MEMORY: ByteSize = ByteSize::mib(16);
/// How the names of the entries that `dev` replaces begin.
const STATE_FILE_PREFIXES: [&str; 6] = [
    "admin.toml",
    "cluster.json",
    "publisher.",
    "sample",
    "site",
    "steering.",
];

/// The content of cluster.json.
#[derive(Serialize)]
pub struct Cluster {
    pub hostname: &'static str,
    pub ca_certificate: PathBuf,
    pub admin_config: PathBuf,
    pub origins: Vec<Node>,
    pub edges: Vec<Node>,
}

#[derive(Serialize)]
pub struct Node {
    pub name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    region: Option<String>,
    pub pid: Option<u32>,
    pub config: PathBuf,
    data_directory: PathBuf,
    pub log: PathBuf,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub https_address: Option<SocketAddr>,
    link_address: SocketAddr,
    pub metrics_address: SocketAddr,
}

impl Node {
    fn new(state_directory: &Path, role: Role, index: usize, addresses: &[SocketAddr]) -> Self {
        let name = format!("{role}-{index}");
        let directory = state_directory.join(&name);
        Self {
            name,
            region: None,
            pid: None,
            config: directory.join(format!("{role}.toml")),
            data_directory: directory.join("data"),
            log: directory.join(format!("{role}.log")),
            https_address: None,
            link_address: addresses[2 * index],
            metrics_address: addresses[2 * index + 1],
        }
    }
}

/// Returns the region of the node at `index`, when `node_count` nodes fill consecutive blocks.
fn format_region(index: usize, node_count: usize, region_count: NonZeroU16) -> String {
    let region_count = usize::from(region_count.get()).min(node_count);
    format!("region-{}", index * region_count / node_count)
}

/// Fails if `dev` did not create `directory`'s state, and could replace one of its files.
pub fn check_state_directory(directory: &Path) -> anyhow::Result<()> {
    if directory.join("site/ca.key").exists() {
        return Ok(());
    }
    for entry in directory.read_dir()? {
        let name = entry?.file_name();
        let has_prefix = |prefix| name.to_string_lossy().starts_with(prefix);
        let has_node_files = |role| {
            let stem = directory.join(&name).join(role);
            name.to_string_lossy().starts_with(role)
                && (["toml", "pem", "key"].iter())
                    .any(|suffix| stem.with_extension(suffix).exists())
        };
        let is_replaced = STATE_FILE_PREFIXES.into_iter().any(has_prefix)
            || ["origin", "edge"].into_iter().any(has_node_files)
            || (name == CA_CERTIFICATE_FILE && !directory.join(CA_PRIVATE_KEY_FILE).exists());
        ensure!(
            !is_replaced,
            "it contains {}, which `splitkey dev` did not create and might replace; pass another --state-dir",
            name.display()
        );
    }
    Ok(())
}

/// Writes every file that the nodes need. Existing CAs and data are kept.
pub fn write_configurations(
    arguments: &Arguments,
    state_directory: &Path,
) -> anyhow::Result<Cluster> {
    let origin_count = usize::from(arguments.origins.get());
    let edge_count = usize::from(arguments.edges.get());
    let admin_config = state_directory.join("admin.toml");
    if admin_config.exists() {
        let existing_count = load_config::<AdminConfig>(&admin_config)?.origins.len();
        ensure!(
            existing_count == origin_count,
            "{} holds a cluster of {existing_count} origins: pass --origins {existing_count} or another --state-dir",
            state_directory.display()
        );
    }

    let addresses =
        find_free_addresses(arguments.base_port.get(), 3 * edge_count + 2 * origin_count)?;
    let (https_addresses, addresses) = addresses.split_at(edge_count);
    let (origin_addresses, edge_addresses) = addresses.split_at(2 * origin_count);
    let origins: Vec<_> = (0..origin_count)
        .map(|index| Node {
            region: (arguments.origin_regions)
                .map(|count| format_region(index, origin_count, count)),
            ..Node::new(state_directory, Role::Origin, index, origin_addresses)
        })
        .collect();
    let edges: Vec<_> = (0..edge_count)
        .map(|index| Node {
            region: Some(format_region(index, edge_count, arguments.regions)),
            https_address: Some(https_addresses[index]),
            ..Node::new(state_directory, Role::Edge, index, edge_addresses)
        })
        .collect();
    let endpoints: Vec<_> = origins
        .iter()
        .map(|origin| Endpoint {
            name: origin.name.clone(),
            address: origin.link_address.to_string(),
        })
        .collect();

    // These files come first, because `check_state_directory` recognizes the directory by them.
    let (ca_certificate, certificates) = site::write_certificates(&state_directory.join("site"))?;
    let ca_private_key = state_directory.join(CA_PRIVATE_KEY_FILE);
    if !ca_private_key.exists() {
        issuance::write_authority(state_directory, &Authority::generate()?)?;
        FirstBootstrapMarker::new(state_directory).create()?;
    }
    let authority = issuance::load_authority(state_directory)?;
    let issue_credential = |directory: &Path, role, name: &str| {
        // Experiments may move these edges by editing their files.
        let grant = if role == Role::Edge {
            Grant::AnyPlacement
        } else {
            Grant::None
        };
        issuance::write_credential(directory, &authority, role, name, DEFAULT_LIFETIME, &grant)
    };

    let (workers, cache_memory) = divide_machine(origin_count)?;
    for origin in &origins {
        let mut config = json!({
            "link_address": origin.link_address,
            "metrics_address": origin.metrics_address,
            "data_directory": origin.data_directory,
            "workers": workers,
            "ca_private_key": ca_private_key,
            "origins": endpoints,
            "credentials": issue_credential(&state_directory.join(&origin.name), Role::Origin, &origin.name)?,
            "tls": { "certificates": certificates },
            "admission": { "uplink_megabits_per_second": 0 },
            "tagging": { "memory_cache_size": cache_memory.min(TaggingConfig::default().memory_cache_size) },
        });
        // TOML has no null.
        if let Some(region) = &origin.region {
            config["region"] = json!(region);
        }
        if let Some(url) = &arguments.store {
            config["store"] = json!({ "url": url, "cache_size": "1GiB" });
        }
        write_config::<OriginConfig>(&origin.config, config, &arguments.origin_set)
            .context("cannot configure the origins")?;
    }
    let (workers, cache_memory) = divide_machine(edge_count)?;
    for edge in &edges {
        let config = json!({
            "region": edge.region,
            "https_address": edge.https_address,
            "public_addresses": [edge.https_address],
            "link_address": edge.link_address,
            "advertised_link_address": edge.link_address,
            "metrics_address": edge.metrics_address,
            "data_directory": edge.data_directory,
            "origins": endpoints,
            "credentials": issue_credential(&state_directory.join(&edge.name), Role::Edge, &edge.name)?,
            "relay": { "workers": workers, "max_connections_per_client": 0 },
            "cache": { "memory_size": cache_memory },
        });
        write_config::<EdgeConfig>(&edge.config, config, &arguments.edge_set)
            .context("cannot configure the edges")?;
    }
    issue_credential(state_directory, Role::Steering, "dns-0")?;
    let credentials = issue_credential(state_directory, Role::Admin, "admin")?;
    write_config::<AdminConfig>(
        &admin_config,
        json!({ "origins": endpoints, "credentials": credentials }),
        &[],
    )?;
    Ok(Cluster {
        hostname: site::HOSTNAME,
        ca_certificate,
        admin_config,
        origins,
        edges,
    })
}

/// Returns the workers and cache memory of each of `node_count` nodes, which share half of the
/// cores and as much memory as one edge takes by default.
fn divide_machine(node_count: usize) -> anyhow::Result<(usize, ByteSize)> {
    let workers = std::thread::available_parallelism()?.get() / 2 / node_count;
    let cache_memory = ByteSize(CacheConfig::default().memory_size.as_u64() / node_count as u64);
    Ok((
        workers.clamp(1, MAX_WORKERS_PER_NODE),
        cache_memory.max(MIN_CACHE_MEMORY),
    ))
}

fn find_free_addresses(base_port: u16, count: usize) -> anyhow::Result<Vec<SocketAddr>> {
    let addresses: Vec<_> = (base_port..=u16::MAX)
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|address| TcpListener::bind(address).is_ok())
        .take(count)
        .collect();
    ensure!(
        addresses.len() == count,
        "the cluster needs {count} ports, but only {} are free from --base-port {base_port} up",
        addresses.len()
    );
    Ok(addresses)
}

fn write_config<T: ConfigFile>(
    path: &Path,
    config: serde_json::Value,
    settings: &[Setting],
) -> anyhow::Result<()> {
    let mut config = toml::Value::try_from(config)?;
    for setting in settings {
        setting.apply_to(&mut config)?;
    }
    let text = toml::to_string(&config)?;
    parse_config::<T>(&text)?;
    write_file(path, text, PUBLIC_MODE)
}
