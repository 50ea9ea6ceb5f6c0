//! Client-facing TLS.
