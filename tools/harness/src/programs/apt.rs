//! A Debian repository, and an apt with its own state directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::create_isolated_command;
use crate::{RunCommand, write_file};

/// Has both characters that apt escapes in URLs.
const PACKAGE_VERSION: &str = "1+b~rc1";

/// Writes suite `stable` under `root`, with one package for each (name, payload size). File names
/// do not depend on `content_version`. Returns the package files.
pub fn write_apt_repository(
    root: &Path,
    packages: &[(&str, u64)],
    content_version: u32,
) -> Result<Vec<PathBuf>> {
    let compute_hash = |bytes: &[u8]| hex::encode(openssl::sha::sha256(bytes));
    fs::create_dir_all(root.join("pool"))?;
    let (mut index, mut package_files) = (String::new(), Vec::new());
    for (name, size) in packages {
        let control = format!(
            "Package: {name}\nVersion: {PACKAGE_VERSION}\nArchitecture: all\n\
             Maintainer: Test <test@example.org>\nDescription: test package\n"
        );
        let build = tempfile::tempdir()?;
        write_file(build.path(), &format!("opt/{name}"), content_version, *size)?;
        fs::create_dir(build.path().join("DEBIAN"))?;
        fs::write(build.path().join("DEBIAN/control"), &control)?;
        let path = format!("pool/{name}_{PACKAGE_VERSION}_all.deb");
        create_isolated_command("dpkg-deb", root)
            .args(["-Znone", "--build"])
            .arg(build.path())
            .arg(&path)
            .run_checked()?;
        let package = fs::read(root.join(&path))?;
        index += &format!(
            "{control}Filename: {path}\nSize: {}\nSHA256: {}\n\n",
            package.len(),
            compute_hash(&package)
        );
        package_files.push(root.join(path));
    }

    let (index_hash, index_size) = (compute_hash(index.as_bytes()), index.len());
    let index_directory = root.join("dists/stable/main/binary-all");
    fs::create_dir_all(index_directory.join("by-hash/SHA256"))?;
    fs::write(
        index_directory.join("by-hash/SHA256").join(&index_hash),
        &index,
    )?;
    fs::write(index_directory.join("Packages"), &index)?;
    let release = format!(
        "Suite: stable\nDate: Mon, 01 Jan 2024 00:00:00 UTC\nArchitectures: all\nComponents: main\n\
         Acquire-By-Hash: yes\nSHA256:\n {index_hash} {index_size} main/binary-all/Packages\n"
    );
    fs::write(root.join("dists/stable/Release"), release)?;
    Ok(package_files)
}

pub struct Apt {
    /// Holds apt's state, and the files that `apt-get download` saves.
    pub directory: PathBuf,
}

impl Apt {
    pub fn configure(
        repository_url: &str,
        ca_certificate: &Path,
        directory: PathBuf,
    ) -> Result<Self> {
        for path in [
            "etc/apt/apt.conf.d",
            "etc/apt/preferences.d",
            "var/lib/apt",
            "var/cache/apt",
        ] {
            fs::create_dir_all(directory.join(path))?;
        }
        let source = format!("deb [trusted=yes arch=all] {repository_url} stable main\n");
        fs::write(directory.join("etc/apt/sources.list"), source)?;
        // apt's unprivileged user cannot read a private temporary directory.
        let config = format!(
            "Dir {directory:?};\nAcquire::https::CaInfo {ca_certificate:?};\nAPT::Sandbox::User root;\n"
        );
        fs::write(directory.join("apt.conf"), config)?;
        Ok(Self { directory })
    }

    /// Returns `apt-get ARGUMENTS`. `update` exits with 0 after a network error unless it is given
    /// `--error-on=any`.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_isolated_command("apt-get", &self.directory);
        command
            .env("APT_CONFIG", self.directory.join("apt.conf"))
            .args(arguments);
        command
    }
}
