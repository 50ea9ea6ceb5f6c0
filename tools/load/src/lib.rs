//! Load generator that checks every byte, and the benchmarks.

#![forbid(unsafe_code)]

pub mod benchmark;
pub mod generator;
pub mod history;
pub mod refusals;
pub mod report;
pub mod tag_load;
