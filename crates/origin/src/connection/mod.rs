//! Client connection state machine.
