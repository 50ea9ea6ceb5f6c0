use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub(super) String);

#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum ProposeError {
    /// The command did not take effect and never will.
    #[error("not committed: {0}")]
    NotCommitted(String),
    /// The command may have taken effect, or may still do so.
    #[error("outcome unknown: {0}")]
    Unknown(String),
}
