//! Finds what would fail a node's start, without disturbing a process that is running.

use std::{
    io,
    net::{SocketAddr, TcpListener, UdpSocket},
    path::Path,
    time::Duration,
};

use anyhow::{Context, anyhow, ensure};
use rustix::fs::{Access, access};
use splitkey_link::UPGRADE_INSTRUCTION;
use tokio::time::timeout;

use super::control::{ControlStream, Reply, Request};

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// Fails unless a node runs with `config_file`, and hands its sockets over as this release does.
pub async fn check_running_release(config_file: &Path) -> anyhow::Result<()> {
    let stream = ControlStream::connect(config_file).with_context(|| {
        format!("cannot reach the running node, which may be too old ({UPGRADE_INSTRUCTION})")
    })?;
    request_addresses(&stream, Request::ListDnsAddresses).await?;
    Ok(())
}

/// Checks that each address is free, or belongs to the node that runs with `config_file`. Each comes
/// with its key.
pub async fn check_listen_addresses(
    config_file: &Path,
    addresses: &[(&str, SocketAddr)],
) -> anyhow::Result<()> {
    let own_addresses = list_own_addresses(config_file, Request::ListAddresses).await?;
    // Kept open, so that two keys with overlapping addresses conflict.
    let mut listeners = Vec::new();
    for (index, (key, address)) in addresses.iter().enumerate() {
        ensure!(
            address.port() == 0 || addresses[..index].iter().all(|(_, other)| other != address),
            "key `{key}`: another key also has the address {address}"
        );
        let is_own = own_addresses
            .as_ref()
            .is_none_or(|own| own.contains(address));
        match TcpListener::bind(address) {
            Ok(listener) => listeners.push(listener),
            Err(error) if is_own && error.kind() != io::ErrorKind::AddrNotAvailable => {}
            Err(error) => {
                return Err(error).context(format!("key `{key}`: cannot listen on {address}"));
            }
        }
    }
    Ok(())
}

/// Checks that each address is free for TCP and UDP, or that the DNS server which runs with
/// `config_file` has its port.
pub async fn check_dns_addresses(
    config_file: &Path,
    addresses: &[SocketAddr],
) -> anyhow::Result<()> {
    for address in addresses {
        let Err(error) = TcpListener::bind(address).and_then(|_| UdpSocket::bind(address)) else {
            continue;
        };
        let is_own = error.kind() == io::ErrorKind::AddrInUse
            && (list_own_addresses(config_file, Request::ListDnsAddresses).await?)
                .is_none_or(|own| own.iter().any(|own| own.port() == address.port()));
        if !is_own {
            return Err(error).context(format!(
                "key `listen_addresses`: cannot listen on {address}"
            ));
        }
    }
    Ok(())
}

/// Returns no addresses if no node runs with `config_file`.
async fn list_own_addresses(
    config_file: &Path,
    request: Request,
) -> anyhow::Result<Option<Vec<SocketAddr>>> {
    let Ok(stream) = ControlStream::connect(config_file) else {
        return Ok(Some(Vec::new()));
    };
    request_addresses(&stream, request).await
}

/// Returns `None` if the node refuses `request`, as it does during a restart.
async fn request_addresses(
    stream: &ControlStream,
    request: Request,
) -> anyhow::Result<Option<Vec<SocketAddr>>> {
    stream.send(&request, &[]).await?;
    let (reply, _) = (timeout(REPLY_TIMEOUT, stream.receive::<Reply>()).await)
        .with_context(|| format!("the running node did not answer within {REPLY_TIMEOUT:?}"))?
        .map_err(|_| {
            anyhow!("the running node has exited, or its release is too old; {UPGRADE_INSTRUCTION}")
        })?;
    Ok((reply.ok()).map(|text| text.split(' ').flat_map(str::parse).collect()))
}

/// Checks that this user can write into `directory` and its `subdirectories`, or create them.
pub fn check_data_directory(directory: &Path, subdirectories: &[&str]) -> anyhow::Result<()> {
    for name in [""].iter().chain(subdirectories) {
        let path = directory.join(name);
        let existing = path.ancestors().find(|path| path.exists());
        check_writable_directory(existing.unwrap_or(&path)).context("key `data_directory`")?;
    }
    Ok(())
}

/// Checks that this user can append to `file`, or create it. A file that `doctor` created as root would
/// lock the node out.
pub fn check_log_file(file: &Path) -> anyhow::Result<()> {
    if !file.exists() {
        return check_writable_directory(file.parent().unwrap_or(file));
    }
    ensure!(!file.is_dir(), "{} is a directory", file.display());
    access(file, Access::WRITE_OK).with_context(|| format!("cannot write {}", file.display()))
}

fn check_writable_directory(directory: &Path) -> anyhow::Result<()> {
    access(directory.join("."), Access::WRITE_OK | Access::EXEC_OK)
        .with_context(|| format!("cannot write into {}", directory.display()))
}
