//! Drivers for real client programs, with default settings apart from the CA.

mod apt;
mod chromium;
mod conda;
mod dnf;
mod nginx;
mod python;
mod status_page;

use std::fs;
use std::io::{BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use crate::http::format_request;
use anyhow::{Context, Result, ensure};
pub use apt::{Apt, write_apt_repository};
pub use chromium::{Browser, render_page};
pub use conda::{create_micromamba_command, write_conda_channel};
pub use dnf::{Dnf, write_dnf_repository};
pub use nginx::start_nginx;
pub use python::{PythonInstaller, write_python_index};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
pub use status_page::check_status_page;

use crate::client::read_head;
use crate::{RunCommand, TIMEOUT};

/// Returns a command that runs in `directory`, which is also its home, with a clean environment
/// and a timeout.
/// `timeout` makes a process group of its own, so a `ProcessGroup` could not end this command.
pub fn create_isolated_command(program: &str, directory: &Path) -> Command {
    let mut command = Command::new("timeout");
    command
        .args(["--signal=KILL", &TIMEOUT.as_secs().to_string(), program])
        .current_dir(directory)
        .env_clear()
        .envs(std::env::var_os("PATH").map(|path| ("PATH", path)))
        .env("HOME", directory);
    command
}

/// Like [`create_isolated_command`], with the variables through which programs find their CA.
pub fn create_client_command(program: &str, ca_certificate: &Path, directory: &Path) -> Command {
    let mut command = create_isolated_command(program, directory);
    for name in [
        "SSL_CERT_FILE",
        "CURL_CA_BUNDLE",
        "REQUESTS_CA_BUNDLE",
        "NODE_EXTRA_CA_CERTS",
        "PERL_LWP_SSL_CA_FILE",
    ] {
        command.env(name, ca_certificate);
    }
    command
}

/// Returns a command that runs the lftp `script`, and reconnects without lftp's delay of 30 s.
pub fn create_lftp_command(script: &str, ca_certificate: &Path, directory: &Path) -> Command {
    let mut command = create_isolated_command("lftp", directory);
    command.arg("-c").arg(format!(
        "set ssl:ca-file {ca_certificate:?}; set net:reconnect-interval-base 1; \
         set net:max-retries 3; {script}"
    ));
    command
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Downloader {
    Curl,
    Wget,
    Aria2,
    /// Its arguments are the lftp command, such as `pget -n 4`.
    Lftp,
    Python,
    /// The URL must have a content type that a browser saves, such as that of `.iso`.
    Chromium,
    /// Offers no CBC suite, so it gets passthrough mode.
    Rustls,
}

pub struct Download {
    pub is_success: bool,
    /// What the program left in its output file, after a failure too.
    pub content: Vec<u8>,
    pub log: String,
}

impl Downloader {
    /// Saves `url` in `directory`, under the last segment of its path.
    pub fn download(self, url: &str, ca_certificate: &Path, directory: &Path) -> Result<Download> {
        self.download_with_arguments(url, ca_certificate, directory, &[])
    }

    /// `arguments` are further options for curl, wget or aria2.
    pub fn download_with_arguments(
        self,
        url: &str,
        ca_certificate: &Path,
        directory: &Path,
        arguments: &[&str],
    ) -> Result<Download> {
        const PYTHON_SCRIPT: &str = "import os, sys, urllib.request\n\
            os.environ['SSL_CERT_FILE'], url = sys.argv[1:]\n\
            urllib.request.urlretrieve(url, os.path.basename(url))";
        let output_path = directory.join(url.rsplit_once('/').context("URL has no path")?.1);
        let run_command = |command: &mut Command| -> Result<_> {
            let output = command.run_unchecked()?;
            // A missing program or a timeout must not pass as a rejected download.
            ensure!(
                matches!(output.status.code(), Some(0..124)),
                "{self:?} did not run to its end: {output:?}"
            );
            Ok((
                output.status.success(),
                format!("{}\n{}{}", output.status, output.stdout, output.stderr),
            ))
        };
        let run_program = |program, options: &[&str]| {
            let mut command = create_isolated_command(program, directory);
            command.args(options).arg(ca_certificate);
            run_command(command.args(arguments).arg(url))
        };
        let (is_success, log) = match self {
            Self::Curl => run_program(
                "curl",
                &["--no-progress-meter", "--remote-name", "--cacert"],
            )?,
            Self::Wget => run_program("wget", &["--progress=dot:giga", "--ca-certificate"])?,
            Self::Aria2 => run_program("aria2c", &["--ca-certificate"])?,
            Self::Lftp => {
                let script = format!("{} {url}", arguments.join(" "));
                run_command(&mut create_lftp_command(&script, ca_certificate, directory))?
            }
            Self::Python => run_program("python3", &["-c", PYTHON_SCRIPT])?,
            Self::Chromium => chromium::download_file(url, ca_certificate, directory)?,
            Self::Rustls => {
                let result = download_with_rustls(url, ca_certificate, &output_path);
                (result.is_ok(), format!("{result:?}"))
            }
        };
        Ok(Download {
            is_success,
            content: fs::read(output_path).unwrap_or_default(),
            log,
        })
    }
}

fn download_with_rustls(url: &str, ca_certificate: &Path, output_path: &Path) -> Result<()> {
    let url: http::Uri = url.parse()?;
    let authority = url.authority().context("URL has no host")?;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(ca_certificate)?)?;
    let config = rustls::ClientConfig::builder_with_provider(
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_safe_default_protocol_versions()?
    .with_root_certificates(roots)
    .with_no_client_auth();
    let connection =
        rustls::ClientConnection::new(config.into(), authority.host().to_owned().try_into()?)?;
    let socket = TcpStream::connect(authority.as_str())?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    let mut stream = BufReader::new(rustls::StreamOwned::new(connection, socket));
    stream
        .get_mut()
        .write_all(format_request("GET", url.path(), authority.as_str(), &[]).as_bytes())?;
    let head = read_head(&mut stream)?;
    ensure!(head.status == 200, "unexpected response {head:?}");
    let expected_length = head.get_body_length()?;
    let length = std::io::copy(
        &mut stream.take(expected_length),
        &mut fs::File::create(output_path)?,
    )?;
    ensure!(
        length == expected_length,
        "received {length} of {expected_length} bytes"
    );
    Ok(())
}
