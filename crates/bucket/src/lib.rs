//! Blobs in an S3-compatible bucket (journal/bucket.md). The catalog says where each one is; nothing
//! that the bucket returns is used before it has been verified against the blob's hash.

#![forbid(unsafe_code)]

mod access;
mod client;
mod collection;
mod health;
mod keys;
pub mod layout;
mod listing;
mod metadata;
mod metrics;
mod redaction;
pub mod samples;
mod write_window;

pub use access::{BucketAccess, BucketUrl};
pub use client::{Bucket, BucketError};
pub use collection::{Listing, MAX_DELETION_LENGTH};
pub use metadata::{MetadataKey, parse_numbers};
pub use metrics::register_metrics;

/// Of the threads that send requests and parse replies.
pub const THREAD_NAME: &str = "bucket";
