//! Errors that select the process's exit code.

use splitkey_publisher::PublishError;

/// Exit code of an error that selects none. Code 2 is a usage error.
const GENERAL_FAILURE: u8 = 1;
const PUBLISH_CONFLICT: u8 = 3;
pub(crate) const UNKNOWN_PUBLISH_OUTCOME: u8 = 4;

#[derive(Debug, thiserror::Error)]
#[error("{error:#}")]
struct CodedError {
    exit_code: u8,
    error: anyhow::Error,
}

/// Wraps `error` so that the process exits with `exit_code` when a subcommand returns it.
pub(crate) fn attach_exit_code(exit_code: u8, error: impl Into<anyhow::Error>) -> anyhow::Error {
    CodedError {
        exit_code,
        error: error.into(),
    }
    .into()
}

pub fn get_exit_code(error: &anyhow::Error) -> u8 {
    match error.downcast_ref() {
        Some(PublishError::Conflict { .. } | PublishError::ClaimTimeout { .. }) => PUBLISH_CONFLICT,
        Some(PublishError::UnknownOutcome { .. }) => UNKNOWN_PUBLISH_OUTCOME,
        _ => error
            .downcast_ref::<CodedError>()
            .map_or(GENERAL_FAILURE, |coded| coded.exit_code),
    }
}
