//! A Python package index, and the installers that read it.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;

use super::create_client_command;
use crate::RunCommand;

const WHEEL_SCRIPT: &str = r#"
import sys, zipfile
path, version = sys.argv[1:]
with zipfile.ZipFile(path, "w") as wheel:
    wheel.writestr("demo.py", f"VERSION = '{version}'\n")
    directory = f"demo-{version}.dist-info"
    wheel.writestr(f"{directory}/METADATA", f"Metadata-Version: 2.1\nName: demo\nVersion: {version}\n")
    wheel.writestr(f"{directory}/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
    wheel.writestr(f"{directory}/RECORD", "")
"#;

/// Writes `simple/demo/index.html` and a wheel of `demo` for each of `versions` under `root`. The
/// links are 100 kB apart, so a truncated page lists only the first versions.
pub fn write_python_index(root: &Path, versions: &[&str]) -> Result<()> {
    fs::create_dir_all(root.join("simple/demo"))?;
    fs::create_dir_all(root.join("packages"))?;
    let mut links = Vec::new();
    for version in versions {
        let name = format!("demo-{version}-py3-none-any.whl");
        Command::new("python3")
            .args(["-c", WHEEL_SCRIPT])
            .arg(root.join("packages").join(&name))
            .arg(version)
            .run_checked()?;
        links.push(format!("<a href=\"../../packages/{name}\">{name}</a>"));
    }
    let links = links.join(&"<br>\n".repeat(20_000));
    let page = format!("<!DOCTYPE html>\n<html><body>\n{links}\n</body></html>\n");
    Ok(fs::write(root.join("simple/demo/index.html"), page)?)
}

#[derive(Clone, Copy, Debug)]
pub enum PythonInstaller {
    /// The distribution's pip.
    Pip,
    Uv,
}

impl PythonInstaller {
    /// Returns a command that writes `directory/demo.py`. `arguments` name the index.
    pub fn create_install_command(
        self,
        arguments: &[&str],
        ca_certificate: &Path,
        directory: &Path,
    ) -> Command {
        let (program, options) = match self {
            Self::Pip => (
                "/usr/bin/python3",
                ["-mpip", "install", "--disable-pip-version-check"],
            ),
            Self::Uv => ("uv", ["pip", "install", "--python=/usr/bin/python3"]),
        };
        let mut command = create_client_command(program, ca_certificate, directory);
        command.args(options).args(arguments);
        command.args(["--target=.", "demo"]);
        command
    }
}
