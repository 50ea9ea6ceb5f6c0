//! TOML loader shared by all subcommands.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use serde::de::DeserializeOwned;
use splitkey_link::{CredentialFiles, Endpoint, validate_name};

/// The top-level table of a configuration file.
pub trait ConfigFile: DeserializeOwned {
    /// Returns every file system path in the configuration.
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf>;

    /// Checks constraints that types cannot express. An error starts with ``key `NAME`:``.
    fn validate(&self) -> anyhow::Result<()> {
        Ok(())
    }
}

/// Reads and validates `file`, and resolves relative paths in it against the file's directory.
/// An error names the file, the key and the cause.
pub fn load_config<T: ConfigFile>(file: &Path) -> anyhow::Result<T> {
    let text = std::fs::read_to_string(file)
        .with_context(|| format!("cannot read configuration file {}", file.display()))?;
    let mut config: T = parse_config(&text).with_context(|| file.display().to_string())?;
    let absolute_file = std::path::absolute(file)?;
    let directory = absolute_file.parent().unwrap_or(Path::new("/"));
    for path in config.get_paths_mut() {
        *path = directory.join(&*path);
    }
    Ok(config)
}

/// Parses and validates the text of a configuration file.
pub(crate) fn parse_config<T: ConfigFile>(text: &str) -> anyhow::Result<T> {
    let deserializer = toml::Deserializer::parse(text)?;
    let config: T = serde_path_to_error::deserialize(deserializer).map_err(|error| {
        let cause = error.inner().message();
        if error.path().iter().next().is_none() {
            return anyhow!("{cause}");
        }
        let offset = error.inner().span().map_or(0, |span| span.start);
        let line_number = text[..offset].matches('\n').count() + 1;
        anyhow!("line {line_number}: key `{}`: {cause}", error.path())
    })?;
    config.validate()?;
    Ok(config)
}

pub(crate) fn get_credential_paths_mut(files: &mut CredentialFiles) -> Vec<&mut PathBuf> {
    vec![
        &mut files.ca_certificate,
        &mut files.certificate,
        &mut files.private_key,
    ]
}

/// Checks that `address` has the form `host:port`.
pub(crate) fn validate_address(address: &str) -> anyhow::Result<()> {
    let authority = address.parse::<http::uri::Authority>();
    ensure!(
        authority.is_ok_and(|authority| !authority.host().is_empty()
            && !address.contains('@')
            && authority.port_u16().is_some()),
        "invalid address {address:?}: expected HOST:PORT or [IPV6]:PORT"
    );
    Ok(())
}

/// Checks limits that would allow nothing at 0, which means "no limit" for some other keys.
pub(crate) fn validate_limits(limits: &[(&str, u64)]) -> anyhow::Result<()> {
    for (key, value) in limits {
        ensure!(*value > 0, "key `{key}`: expected more than 0");
    }
    Ok(())
}

/// Checks the `origins` key.
pub(crate) fn validate_origins(origins: &[Endpoint]) -> anyhow::Result<()> {
    ensure!(
        !origins.is_empty(),
        "key `origins`: expected at least one origin"
    );
    for (index, Endpoint { name, address }) in origins.iter().enumerate() {
        validate_name(name).with_context(|| format!("key `origins[{index}].name`"))?;
        validate_address(address).with_context(|| format!("key `origins[{index}].address`"))?;
        ensure!(
            origins[..index].iter().all(|earlier| earlier.name != *name),
            "key `origins[{index}].name`: {name:?} is listed twice"
        );
    }
    Ok(())
}

/// Parses `IP[:PORT]`.
pub(crate) fn parse_socket_address(text: &str, default_port: u16) -> anyhow::Result<SocketAddr> {
    (text.parse().or_else(|_| {
        text.parse()
            .map(|ip_address| SocketAddr::new(ip_address, default_port))
    }))
    .map_err(|_| anyhow!("invalid address {text:?}: expected IP, IP:PORT or [IPV6]:PORT"))
}
