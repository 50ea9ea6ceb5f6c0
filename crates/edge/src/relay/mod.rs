//! Data-path workers.
