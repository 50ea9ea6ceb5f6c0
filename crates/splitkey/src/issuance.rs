//! The cluster CA's files, and the credential files that it issues.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use splitkey_link::{Authority, CredentialFiles, Grant, PeerIdentity, Role, read_pem};

use crate::{
    enrollment::ADMIN_CONFIG_FILE,
    files::{PUBLIC_MODE, SECRET_MODE, write_file_durably},
};

pub const CA_CERTIFICATE_FILE: &str = "cluster-ca.pem";
pub const CA_PRIVATE_KEY_FILE: &str = "cluster-ca.key";
pub const DEFAULT_LIFETIME: Duration = Duration::from_hours(365 * 24);
/// Bounds the search for credentials, which could otherwise walk a whole mirror.
const MAX_SEARCH_DEPTH: usize = 5;

/// Returns the directory of an admin configuration, which `init` fills.
pub fn get_site_directory(config_file: &Path) -> &Path {
    (config_file
        .parent()
        .filter(|parent| *parent != Path::new("")))
    .unwrap_or(Path::new("."))
}

/// Returns the site's own node certificates beside an admin configuration and in its subdirectories.
pub fn list_credentials(config_file: &Path) -> Vec<(PathBuf, PeerIdentity)> {
    let directory = get_site_directory(config_file);
    let Ok(ca_certificates) = read_pem(&directory.join(CA_CERTIFICATE_FILE)) else {
        return Vec::new();
    };
    let entries = (walkdir::WalkDir::new(directory).follow_links(true)).max_depth(MAX_SEARCH_DEPTH);
    let paths = entries
        .sort_by_file_name()
        .into_iter()
        .filter_entry(|entry| entry.depth() == 0 || !is_site_directory(entry.path()))
        .flatten()
        .map(walkdir::DirEntry::into_path);
    paths
        .filter(|path| path.extension().is_some_and(|extension| extension == "pem"))
        .filter_map(|path| {
            let identity =
                PeerIdentity::from_signed_pem(&read_pem(&path).ok()?, &ca_certificates).ok()?;
            Some((path, identity))
        })
        .collect()
}

/// Whether `path` is another site's directory, or a saved copy of this one's. An origin's
/// directory has the CA's key too.
fn is_site_directory(path: &Path) -> bool {
    let has_file = |name| path.join(name).exists();
    has_file(CA_PRIVATE_KEY_FILE) && has_file(ADMIN_CONFIG_FILE) && !has_file("origin.toml")
}

pub fn load_authority(directory: &Path) -> anyhow::Result<Authority> {
    let certificate = read_pem(&directory.join(CA_CERTIFICATE_FILE))?;
    let private_key = read_pem(&directory.join(CA_PRIVATE_KEY_FILE))?;
    Authority::from_pem(&certificate, &private_key).with_context(|| {
        format!(
            "invalid {CA_CERTIFICATE_FILE} or {CA_PRIVATE_KEY_FILE} in {}",
            directory.display()
        )
    })
}

pub fn write_authority(directory: &Path, authority: &Authority) -> anyhow::Result<()> {
    write_file_durably(
        &directory.join(CA_CERTIFICATE_FILE),
        authority.certificate_pem(),
        PUBLIC_MODE,
    )?;
    write_file_durably(
        &directory.join(CA_PRIVATE_KEY_FILE),
        authority.private_key_pem(),
        SECRET_MODE,
    )
}

/// Returns the names of a credential's files.
pub fn get_credential_files(role: Role) -> CredentialFiles {
    let stem = match role {
        Role::Admin | Role::Publisher => "publisher",
        _ => role.as_str(),
    };
    CredentialFiles {
        ca_certificate: CA_CERTIFICATE_FILE.into(),
        certificate: format!("{stem}.pem").into(),
        private_key: format!("{stem}.key").into(),
    }
}

/// Writes a new credential into `directory`, and returns its paths relative to `directory`.
pub fn write_credential(
    directory: &Path,
    authority: &Authority,
    role: Role,
    name: &str,
    lifetime: Duration,
    grant: &Grant,
) -> anyhow::Result<CredentialFiles> {
    let credential = authority.issue_credential(role, name, lifetime, grant)?;
    let files = get_credential_files(role);
    write_file_durably(
        &directory.join(&files.ca_certificate),
        authority.certificate_pem(),
        PUBLIC_MODE,
    )?;
    write_file_durably(
        &directory.join(&files.certificate),
        credential.certificate_pem,
        PUBLIC_MODE,
    )?;
    write_file_durably(
        &directory.join(&files.private_key),
        credential.private_key_pem,
        SECRET_MODE,
    )?;
    Ok(files)
}
