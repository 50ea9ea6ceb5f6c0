//! Segment cache.
