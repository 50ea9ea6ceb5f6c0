//! Requests and replies of the administrative interface.

#![forbid(unsafe_code)]

pub mod bucket;
pub mod clients;
pub mod cluster;
pub mod credentials;
pub mod cuts;
pub mod evidence;
pub mod format;
pub mod health;
pub mod heavy_hitters;
pub mod history;
pub mod pack;
pub mod problems;
pub mod publishing;
pub mod report;
pub mod roster;
pub mod rules;
pub mod settings;
pub mod slow_edges;
pub mod status;
pub mod storage;
pub mod summary;
pub mod traffic;
pub mod view;
