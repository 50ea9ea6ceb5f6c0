use serde::{Deserialize, Serialize};

/// Why an origin cannot prove that its state is current.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{0}")]
#[serde(transparent)]
pub struct Unavailable(pub String);

#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum ProposeError {
    /// The command did not take effect and never will.
    #[error("not committed: {0}")]
    NotCommitted(String),
    /// The command may have taken effect, or may still do so.
    #[error("outcome unknown: {0}")]
    Unknown(String),
}

/// Why an origin did not execute a request. It is encoded as its message.
#[derive(Clone, Debug, PartialEq, thiserror::Error, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub enum RequestError {
    #[error("the origin is loading or recovering its catalog")]
    Loading,
    #[error("the addressed incarnation has stopped")]
    IncarnationStopped,
    #[error("{0}")]
    Failed(String),
}

pub type Reply<T> = Result<T, RequestError>;

impl From<anyhow::Error> for RequestError {
    fn from(error: anyhow::Error) -> Self {
        format!("{error:#}").into()
    }
}

impl From<String> for RequestError {
    fn from(message: String) -> Self {
        let mut variants = [Self::Loading, Self::IncarnationStopped].into_iter();
        (variants.find(|variant| variant.to_string() == message)).unwrap_or(Self::Failed(message))
    }
}

impl From<RequestError> for String {
    fn from(error: RequestError) -> Self {
        error.to_string()
    }
}
