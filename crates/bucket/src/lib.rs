//! Blobs in an S3-compatible bucket (journal/bucket.md). The catalog says where each one is; nothing
//! that the bucket returns is used before it has been verified against the blob's hash.

#![forbid(unsafe_code)]

mod access;
mod client;
mod collection;
mod health;
mod keys;
pub mod layout;
mod metrics;

pub use access::{BucketAccess, BucketUrl};
pub use client::{Bucket, BucketError};
pub use collection::Listing;
pub use metrics::register_metrics;
