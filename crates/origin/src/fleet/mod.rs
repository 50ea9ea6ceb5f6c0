//! Edge membership.
