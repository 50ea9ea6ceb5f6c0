//! Replicated catalog of generations with a linearizable read barrier.

pub mod state;

pub use state::{CatalogState, Command, Outcome, Resolution};
