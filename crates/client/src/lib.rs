//! Digest-mode client and local proxy.
//!
//! [`Client`] asks the site's origin for a response's headers and blob hash over TLS 1.3, reads
//! the content from an untrusted edge, and releases only bytes that match the hash. It retries at
//! other edges and resumes the same version. With other servers it speaks ordinary HTTPS.
//!
//! ```no_run
//! use std::path::Path;
//!
//! use splitkey_client::{Client, ClientOptions, Output};
//!
//! # async fn run() -> anyhow::Result<()> {
//! let client = Client::new(ClientOptions::default())?;
//!
//! // Stream a response.
//! let url = "https://mirror.example/dists/stable/InRelease".parse()?;
//! let mut body = client.get(&url).await?.into_body();
//! while let Some(chunk) = body.read_chunk().await? {
//!     println!("{} verified bytes", chunk.len());
//! }
//!
//! // Download to a file, which appears only when all of it is verified.
//! let url = "https://mirror.example/images/netinst.iso".parse()?;
//! let output = Output::File(Path::new("netinst.iso"));
//! client.download(&url, output, |received, total| eprintln!("{received} of {total:?}")).await?;
//! # Ok(())
//! # }
//! ```

#![forbid(unsafe_code)]

mod body;
mod client;
mod download;
mod error;
mod manifest_reader;
pub mod pending_file;
pub mod proxy;
mod receive_buffer;
mod resumption;
mod retry;
mod session;
mod session_pool;
mod tls;

pub use body::Body;
pub use client::{Client, ClientOptions, escape_backslashes};
pub use download::Output;
pub use error::Error;
pub use tls::load_trusted_certificates;
pub use url::Url;
