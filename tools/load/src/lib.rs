//! Load generator that checks every byte, and the benchmark against nginx.

#![forbid(unsafe_code)]

pub mod benchmark;
pub mod generator;
pub mod history;
pub mod refusals;
pub mod report;
