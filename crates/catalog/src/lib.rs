//! Replicated catalog of generations with a linearizable read barrier.
