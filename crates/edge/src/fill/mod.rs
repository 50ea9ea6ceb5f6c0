//! Cache fill.
