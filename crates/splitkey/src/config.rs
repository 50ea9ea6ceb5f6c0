//! TOML loader shared by all subcommands.

use std::{
    fmt::Display,
    net::SocketAddr,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow, ensure};
use bytesize::ByteSize;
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

/// 1,000 years. Longer durations would overflow the times that they are added to.
pub(crate) const MAX_DURATION: Duration = Duration::from_hours(1000 * 8766);
/// For timeouts that would otherwise end every connection.
pub(crate) const TIMEOUT_RANGE: RangeInclusive<Duration> = Duration::from_millis(10)..=MAX_DURATION;
pub(crate) const DURATION_RANGE: RangeInclusive<Duration> = Duration::ZERO..=MAX_DURATION;
/// For delays that are added to each round trip.
pub(crate) const DELAY_RANGE: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_secs(1);

/// Checks that the limit `key` allows any work. For some other keys, 0 means "no limit".
pub(crate) fn validate_limit<T: PartialOrd + Display>(
    key: &str,
    value: T,
    minimum: T,
) -> anyhow::Result<()> {
    ensure!(value >= minimum, "key `{key}`: expected at least {minimum}");
    Ok(())
}

/// Checks the size of a cache whose index is allocated at the start.
pub(crate) fn validate_memory_size(key: &str, size: ByteSize) -> anyhow::Result<()> {
    const MAX_SIZE: ByteSize = ByteSize::tib(16);
    ensure!(size <= MAX_SIZE, "key `{key}`: expected at most {MAX_SIZE}");
    Ok(())
}

/// Checks that each key's duration is in its range.
pub(crate) fn validate_durations(
    durations: &[(&str, Duration, RangeInclusive<Duration>)],
) -> anyhow::Result<()> {
    for (key, duration, range) in durations {
        let [minimum, maximum] = [*range.start(), *range.end()].map(humantime::format_duration);
        ensure!(
            range.contains(duration),
            "key `{key}`: expected from {minimum} to {maximum}"
        );
    }
    Ok(())
}

/// Parses an option's duration that is added to a time.
pub(crate) fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    ensure!(
        duration <= MAX_DURATION,
        "expected at most {}",
        humantime::format_duration(MAX_DURATION)
    );
    Ok(duration)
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
