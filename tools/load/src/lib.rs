//! Load generator that checks every byte, and the benchmark against nginx.

pub mod cluster;
pub mod content;
pub mod corpus;
pub mod http;
pub mod tls;
