//! Failures, grouped by what the caller can do about them.

use std::{io, time::Duration};

use http::StatusCode;

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// Content, a TLS record or a certificate failed verification.
    #[error("verification failed: {0}")]
    Tampering(String),
    /// The site is overloaded or cannot guarantee freshness (503 or 429).
    #[error("the site refused the request: {status}")]
    Refused {
        status: StatusCode,
        retry_after: Option<Duration>,
    },
    #[error("network failure: {0}")]
    Network(String),
    /// The transfer was interrupted, and the server no longer offers the same version.
    #[error("cannot resume: the server no longer offers the version that was being downloaded")]
    VersionChanged,
    /// A final status other than 200, such as 404.
    #[error("the server answered {0}")]
    Status(StatusCode),
    /// A redirect loop, or a redirect to anything but an `https://` URL.
    #[error("cannot follow the redirect: {0}")]
    Redirect(String),
    #[error("invalid URL: {0}")]
    InvalidUrl(String),
    #[error("cannot write the output: {0}")]
    Output(io::Error),
}

impl Error {
    /// Classifies a failure of the connection by the TLS error among its causes, if any.
    pub(crate) fn from_transport(error: impl Into<anyhow::Error>) -> Self {
        let error = error.into();
        let tls_error = error.chain().find_map(|cause| {
            cause
                .downcast_ref::<io::Error>()?
                .get_ref()?
                .downcast_ref::<rustls::Error>()
        });
        match tls_error {
            None | Some(rustls::Error::AlertReceived(_) | rustls::Error::PeerIncompatible(_)) => {
                Self::Network(format!("{error:#}"))
            }
            Some(_) => Self::Tampering(format!("{error:#}")),
        }
    }
}
