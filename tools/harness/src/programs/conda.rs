//! A conda channel, and a micromamba with its own state directory.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use serde_json::json;

use super::{create_client_command, create_isolated_command};
use crate::RunCommand;

/// Writes a channel under `root` with `versions` of the package `demo`, which installs its version
/// as `demo.txt`. The records are 100 kB apart in `repodata.json`.
pub fn write_conda_channel(root: &Path, versions: &[&str]) -> Result<()> {
    let directory = root.join("noarch");
    fs::create_dir_all(&directory)?;
    let mut records = Vec::new();
    for version in versions {
        let mut record = json!({
            "name": "demo", "version": version, "build": "0", "build_number": 0,
            "depends": [], "subdir": "noarch", "noarch": "generic",
        });
        let build = tempfile::tempdir()?;
        fs::create_dir(build.path().join("info"))?;
        fs::write(build.path().join("info/index.json"), record.to_string())?;
        fs::write(build.path().join("info/files"), "demo.txt\n")?;
        fs::write(build.path().join("demo.txt"), version)?;
        let name = format!("demo-{version}-0.tar.bz2");
        create_isolated_command("tar", build.path())
            .arg("-cjf")
            .arg(directory.join(&name))
            .args(["info", "demo.txt"])
            .run_checked()?;
        let package = fs::read(directory.join(&name))?;
        record["sha256"] = hex::encode(openssl::sha::sha256(&package)).into();
        record["size"] = package.len().into();
        records.push(format!("{name:?}: {record}"));
    }
    let records = records.join(&format!(",{}", " ".repeat(100_000)));
    let index = format!(r#"{{"info": {{"subdir": "noarch"}}, "packages": {{{records}}}}}"#);
    Ok(fs::write(directory.join("repodata.json"), index)?)
}

/// Returns a command that installs `demo` in `directory/environment`. Its cache stays in `directory`.
pub fn create_micromamba_command(
    channel_url: &str,
    ca_certificate: &Path,
    directory: &Path,
) -> Command {
    let mut command = create_client_command("micromamba", ca_certificate, directory);
    command
        .env("MAMBA_ROOT_PREFIX", directory.join("root"))
        .args(["create", "--yes", "--no-rc", "--override-channels"])
        .args(["--channel", channel_url, "demo", "--prefix"])
        .arg(directory.join("environment"))
        .arg("--ssl-verify")
        .arg(ca_certificate);
    command
}
