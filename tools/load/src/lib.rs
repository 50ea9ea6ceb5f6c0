//! Load generator that checks every byte, and the benchmark against nginx.

pub mod benchmark;
pub mod cluster;
pub mod content;
pub mod corpus;
pub mod generator;
pub mod history;
pub mod http;
pub mod report;
pub mod tls;
