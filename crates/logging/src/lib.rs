//! Log destinations that never block the threads that log.

mod writer;

pub use writer::LogWriter;
