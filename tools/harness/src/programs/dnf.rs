//! An RPM repository, and a dnf with its own state directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::create_isolated_command;
use crate::{RunCommand, write_file};

/// Writes a repository under `root`, with one package for each (name, payload size). File names do
/// not depend on `content_version`. Returns the package files.
pub fn write_dnf_repository(
    root: &Path,
    packages: &[(&str, u64)],
    content_version: u32,
) -> Result<Vec<PathBuf>> {
    fs::create_dir_all(root)?;
    let mut package_files = Vec::new();
    for (name, size) in packages {
        let build = tempfile::tempdir()?;
        write_file(build.path(), name, content_version, *size)?;
        let specification = format!(
            "Name: {name}\nVersion: 1+b~rc1\nRelease: 1\nSummary: test package\nLicense: MIT\n\
             BuildArch: noarch\n%description\ntest package\n\
             %install\ninstall -D -m 644 ~/{name} %{{buildroot}}/opt/{name}\n%files\n/opt/{name}\n"
        );
        fs::write(build.path().join("package.spec"), specification)?;
        create_isolated_command("rpmbuild", build.path())
            .args(["-bb", "package.spec", "--define=_binary_payload w0.gzdio"])
            .arg(format!("--define=_rpmdir {}", root.display()))
            .run_checked()?;
        package_files.push(root.join(format!("noarch/{name}-1+b~rc1-1.noarch.rpm")));
    }
    create_isolated_command("createrepo_c", root)
        .arg(".")
        .run_checked()?;
    Ok(package_files)
}

pub struct Dnf {
    /// Holds dnf's state and the downloaded packages.
    pub directory: PathBuf,
}

impl Dnf {
    pub fn configure(
        repository_url: &str,
        ca_certificate: &Path,
        directory: PathBuf,
    ) -> Result<Self> {
        let config = format!(
            "[main]\nreposdir=\n[test]\nname=test\nbaseurl={repository_url}\nsslcacert={}\n",
            ca_certificate.display()
        );
        fs::write(directory.join("dnf.conf"), config)?;
        Ok(Self { directory })
    }

    /// Returns a command that fetches the metadata and saves `packages` in the directory.
    pub fn create_download_command(&self, packages: &[&str]) -> Command {
        // `install` requires user ID 0 even with --downloadonly.
        let mut command = create_isolated_command("unshare", &self.directory);
        command
            .args([
                "--map-root-user",
                "dnf",
                "--config=dnf.conf",
                "--releasever=1",
                "--assumeyes",
            ])
            .arg("--installroot")
            .arg(self.directory.join("root"))
            .args(["install", "--downloadonly", "--downloaddir"])
            .arg(&self.directory)
            .args(packages);
        command
    }
}
