//! Requests and replies of the administrative interface.

#![forbid(unsafe_code)]

pub mod credentials;
pub mod pack;
pub mod publishing;
pub mod report;
pub mod settings;
pub mod status;
pub mod view;
