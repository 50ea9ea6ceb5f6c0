//! Digest-mode client and local proxy.
