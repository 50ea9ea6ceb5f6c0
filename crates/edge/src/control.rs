//! Heartbeats and fleet membership.
