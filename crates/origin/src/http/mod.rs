//! HTTP/1.1 semantics.
