//! Tag scheduler.
