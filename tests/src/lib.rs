//! End-to-end tests on clusters of real processes.
