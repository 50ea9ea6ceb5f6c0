//! Frames, flow control and mutual TLS between nodes.
