//! Which releases may run together.

/// Ends each error that refuses a process of a release before 0.4.0.
pub const UPGRADE_INSTRUCTION: &str = "a site with a release before 0.4.0 must first upgrade every \
    node to 0.4.0, or stop every node and then upgrade";
