//! What a name was last enrolled with, so that enrolling it again changes only what options state.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use splitkey_edge::config::EdgeConfig;
use splitkey_link::{Grant, PeerIdentity, Placement, Role, read_pem};

use crate::{
    config::load_config,
    files::{PUBLIC_MODE, write_file_durably},
    issuance::{get_site_directory, list_credentials},
};

/// Has each name's latest certificate, because its directory may be elsewhere or deleted. No node can
/// have this name.
const RECORD_DIRECTORY: &str = "issued_certificates";

/// Returns the name and placement of each edge that has a readable record beside `config_file`.
pub fn list_enrolled_edges(config_file: &Path) -> BTreeMap<String, Option<Placement>> {
    let entries = get_site_directory(config_file)
        .join(RECORD_DIRECTORY)
        .read_dir();
    let records = entries.into_iter().flatten().flatten().filter_map(|entry| {
        let identity = PeerIdentity::from_pem(&read_pem(&entry.path()).ok()?).ok()?;
        let placement = match &*identity.grant {
            Grant::Placement(placement) => Some(placement.clone()),
            _ => None,
        };
        (identity.role == Role::Edge).then(|| (identity.name.to_string(), placement))
    });
    records.collect()
}

pub struct PreviousEnrollment {
    record_path: PathBuf,
    /// The record, or else the name's certificates in the site's directory.
    certificates: Vec<(PathBuf, PeerIdentity)>,
}

impl PreviousEnrollment {
    pub fn load(config_file: &Path, role: Role, name: &str) -> anyhow::Result<Self> {
        let record_path = get_site_directory(config_file)
            .join(RECORD_DIRECTORY)
            .join(format!("{name}.{}.crt", role.as_str()));
        let mut certificates = if record_path.exists() {
            let identity = (read_pem(&record_path).and_then(|text| PeerIdentity::from_pem(&text)))
                .with_context(|| {
                    format!(
                        "invalid certificate {}; delete it, and enroll {name} again with all of its options",
                        record_path.display()
                    )
                })?;
            vec![(record_path.clone(), identity)]
        } else {
            list_credentials(config_file)
        };
        certificates.retain(|(_, identity)| identity.role == role && *identity.name == *name);
        Ok(Self {
            record_path,
            certificates,
        })
    }

    /// Makes `certificate_pem` the previous enrollment of the next one.
    pub fn replace_record(self, certificate_pem: &str) -> anyhow::Result<()> {
        write_file_durably(&self.record_path, certificate_pem, PUBLIC_MODE)
    }

    /// Returns the recorded certificate, which supersedes any in the site's directory.
    pub fn find_record(&self) -> Option<&PeerIdentity> {
        let (path, identity) = self.certificates.first()?;
        (*path == self.record_path).then_some(identity)
    }

    pub fn find_lifetime(&self) -> Option<Duration> {
        let identities = self.certificates.iter().map(|(_, identity)| identity);
        (identities.max_by_key(|identity| identity.not_before)).map(PeerIdentity::get_lifetime)
    }

    pub fn find_prefixes(&self) -> anyhow::Result<Option<Vec<String>>> {
        self.find_value("--prefix", |_, identity| {
            Ok(identity.get_prefixes().map(Vec::from))
        })
    }

    pub fn find_placement(&self) -> anyhow::Result<Option<Placement>> {
        self.find_value("--region and --address", |path, identity| {
            if let Grant::Placement(placement) = &*identity.grant {
                return Ok(Some(placement.clone()));
            }
            let config_file = path.with_extension("toml");
            if !config_file.exists() {
                return Ok(None);
            }
            let config: EdgeConfig = load_config(&config_file)?;
            Ok(Some(Placement {
                region: config.region,
                link_address: config.advertised_link_address,
                public_addresses: config.public_addresses,
            }))
        })
    }

    fn find_value<T: PartialEq>(
        &self,
        options: &str,
        read_value: impl Fn(&Path, &PeerIdentity) -> anyhow::Result<Option<T>>,
    ) -> anyhow::Result<Option<T>> {
        let mut values = Vec::new();
        for (path, identity) in &self.certificates {
            values.extend(read_value(path, identity)?);
        }
        values.dedup();
        let paths = Vec::from_iter(self.certificates.iter().map(|(path, _)| path));
        ensure!(
            values.len() <= 1,
            "the earlier certificates {paths:?} differ; pass {options}"
        );
        Ok(values.pop())
    }
}
