//! Blob service of digest mode.
