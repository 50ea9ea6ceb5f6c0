//! Why a command of the publisher failed.

use std::time::Duration;

use http::StatusCode;
use splitkey_catalog::state::{CatalogPath, InvalidPath, Rejection};
use splitkey_link::rpc;

use super::deletion_limit::ExcessiveDeletion;

pub type Result<T, E = PublishError> = std::result::Result<T, E>;

/// Only after `UnknownOutcome` may the site have changed.
#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    #[error(
        "nothing was changed: the catalog is at generation {current}, not at generation {expected}"
    )]
    Conflict { expected: u64, current: u64 },
    #[error(
        "nothing was changed: a command of {author} has claimed {path} for longer than --timeout"
    )]
    ClaimTimeout { author: String, path: CatalogPath },
    #[error(
        "the outcome is unknown; repeat the command with --if-generation {base_generation}: {cause}"
    )]
    UnknownOutcome {
        base_generation: u64,
        cause: Box<Self>,
    },
    /// The commit failed, and the publication was aborted.
    #[error("nothing was changed: {0}")]
    Aborted(Box<Self>),
    #[error(
        "{0} is below an immutable prefix and has held other content; leave it as it is with \
         --exclude, or replace it with --replace-immutable {0}"
    )]
    Immutable(CatalogPath),
    #[error("{0}{hint}", hint = get_hint(.0))]
    Rejected(Rejection),
    #[error(transparent)]
    ExcessiveDeletion(#[from] ExcessiveDeletion),
    /// The command contradicts the catalog or the source directory.
    #[error("{0}")]
    InvalidRequest(String),
    #[error(transparent)]
    InvalidPath(#[from] InvalidPath),
    /// One request to one origin failed.
    #[error(transparent)]
    Rpc(#[from] rpc::Error),
    /// `failures` has each origin's last error, one to a line.
    #[error("no origin completed the request within {timeout:?}:{failures}")]
    Unavailable { timeout: Duration, failures: String },
    /// Reading or writing a file of this machine failed.
    #[error("{0:#}")]
    Local(anyhow::Error),
}

fn get_hint(rejection: &Rejection) -> &'static str {
    match rejection {
        Rejection::GenerationNotRetained(_) => {
            ", or only for the archive that `splitkey history` gives, which --prefix must then name"
        }
        _ => "",
    }
}

impl From<Rejection> for PublishError {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Conflict { expected, current } => Self::Conflict { expected, current },
            Rejection::Immutable(path) => Self::Immutable(path),
            other => Self::Rejected(other),
        }
    }
}

impl PublishError {
    pub(crate) fn from_local(error: impl Into<anyhow::Error>) -> Self {
        Self::Local(error.into())
    }

    /// Tells whether the same request may succeed later or at another origin.
    pub(super) fn is_transient(&self) -> bool {
        match self {
            Self::Rpc(rpc::Error::Status { status, .. }) => {
                *status == StatusCode::SERVICE_UNAVAILABLE
            }
            other => matches!(other, Self::Rpc(_)),
        }
    }

    /// Whether the origin's release lacks the request's route.
    pub fn is_unknown_route(&self) -> bool {
        matches!(self, Self::Rpc(error) if error.is_unknown_route())
    }
}
