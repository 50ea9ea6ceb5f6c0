//! Serves blobs to edges.
