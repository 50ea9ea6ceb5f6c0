//! `splitkey get`: a verified download.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use percent_encoding::percent_decode_str;
use splitkey_client::{Client, ClientOptions, Error, Output, Url, escape_backslashes};
use tokio::signal::unix::{SignalKind, signal};

use crate::exit_code::attach_exit_code;

const EXIT_CODES: &str = "\
Exit codes:
  0  complete and verified
  1  local error, such as an output that cannot be written
  2  invalid arguments
  3  tampering: content, a TLS record or a certificate failed verification
  4  refusal: the site answered 503 or 429 to every attempt
  5  network failure
  6  the file changed, and the bytes already written cannot be replaced
  7  another HTTP status, such as 404, or a redirect that cannot be followed";

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub struct Arguments {
    /// The https:// URL to download
    #[arg(value_parser = |text: &str| escape_backslashes(text).parse::<Url>())]
    url: Url,
    /// File to write, or - for standard output [default: the URL's file name]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Show no progress bar
    #[arg(short, long)]
    quiet: bool,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
pub(super) struct ClientArguments {
    /// Trust the certificates in this PEM file instead of the system's trust store
    #[arg(long, value_name = "FILE")]
    cacert: Option<PathBuf>,
    /// Connect to this edge instead of the addresses in DNS; repeatable
    #[arg(long = "edge", value_name = "IP:PORT")]
    edges: Vec<SocketAddr>,
    /// Further rounds of attempts, with backoff, after every address has failed
    #[arg(long, value_name = "COUNT", default_value_t = ClientOptions::default().max_retries)]
    retries: u32,
    /// Fail an attempt when no data arrives for this long
    #[arg(long, value_name = "DURATION", default_value_t = ClientOptions::default().stall_timeout.into())]
    stall_timeout: humantime::Duration,
}

impl ClientArguments {
    pub(super) fn create_client(self) -> anyhow::Result<Client> {
        Client::new(ClientOptions {
            ca_certificates: self.cacert,
            edges: self.edges,
            max_retries: self.retries,
            stall_timeout: Duration::from(self.stall_timeout),
        })
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        url,
        output,
        quiet,
        client,
    } = arguments;
    let path = output
        .or_else(|| get_file_name(&url))
        .with_context(|| format!("{url} does not end in a file name: pass --output"))
        .map_err(|error| attach_exit_code(2, error))?;
    let output = if path.as_os_str() == "-" {
        Output::Stdout
    } else {
        Output::File(&path)
    };
    let client = client.create_client()?;
    let progress = if quiet {
        ProgressBar::hidden()
    } else {
        ProgressBar::no_length()
    };
    progress.set_style(ProgressStyle::with_template(
        "{wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}",
    )?);
    let download = client.download(&url, output, |received, total| {
        if let (0, Some(total)) = (received, total) {
            progress.set_length(total);
        }
        progress.set_position(received);
    });
    // On a signal the download is dropped, which removes its temporary file.
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let result = tokio::select! {
        result = download => result.map_err(|error| attach_exit_code(get_exit_code(&error), anyhow::anyhow!("{url}: {error}"))),
        _ = interrupt.recv() => Err(attach_exit_code(130, anyhow::anyhow!("interrupted"))),
        _ = terminate.recv() => Err(attach_exit_code(143, anyhow::anyhow!("terminated"))),
    };
    progress.finish_and_clear();
    result.map(drop)
}

fn get_file_name(url: &Url) -> Option<PathBuf> {
    let name = percent_decode_str(url.path_segments()?.next_back()?)
        .decode_utf8()
        .ok()?;
    (!["", ".", ".."].contains(&&*name) && !name.contains('/'))
        .then(|| PathBuf::from(".").join(&*name))
}

fn get_exit_code(error: &Error) -> u8 {
    match error {
        Error::InvalidUrl(_) => 2,
        Error::Tampering(_) => 3,
        Error::Refused { .. } => 4,
        Error::Network(_) => 5,
        Error::VersionChanged => 6,
        Error::Status(_) | Error::Redirect(_) => 7,
        _ => 1,
    }
}
