//! No single client or credential can exhaust a node. Each test floods a local cluster through
//! [`flood::run_flood`], which caps the nodes' memory and checks that other clients are served.

mod clients;
mod fill;
mod flood;
mod ports;
mod publishes;
mod reserves;
mod routes;
