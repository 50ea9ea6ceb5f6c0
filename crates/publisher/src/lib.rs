//! The publisher's side of publishing: scans a directory, compares it with a generation, uploads
//! missing blobs and commits the difference.

#![forbid(unsafe_code)]

/// Like `eprintln!`, but ignores an unwritable standard error instead of panicking.
#[macro_export]
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {
        drop(std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($argument)*))))
    };
}

mod archives;
mod baseline;
mod bucket_source;
pub mod cache_file;
mod change_list;
mod change_times;
mod claim;
mod comparison;
mod copy_check;
mod deletion_limit;
mod download;
mod error;
mod exclude;
mod hashing;
mod hold;
mod immutability;
mod itemized_list;
mod list_log;
mod listed_deletions;
mod listed_paths;
mod listed_writes;
mod local_paths;
mod lost_withdrawals;
mod mount_points;
mod nearest_origin;
mod omitted_paths;
mod plan;
mod planner;
mod publication;
mod remaining_paths;
mod retained_paths;
mod rollback;
mod selection;
mod session;
mod skipped;
mod slow_scan;
mod source;
mod summary;
mod symlinks;
mod takedown;
mod tree_update;
mod uncompared;
mod undone_lists;
mod upload;

use std::{
    os::unix::ffi::OsStrExt,
    time::{Duration, SystemTime},
};

pub use archives::describe_publish;
pub use bucket_source::BucketSource;
pub use change_list::ChangeList;
pub use claim::Claim;
use clap::builder::{OsStringValueParser, TypedValueParser};
pub use comparison::Comparison;
pub use deletion_limit::DeletionLimit;
pub use error::{PublishError, Result};
pub use exclude::PatternSet;
pub use hashing::Hasher;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
pub use itemized_list::ItemizedList;
pub use listed_deletions::ListedDeletions;
pub use mount_points::MountPoints;
pub use plan::{Deletion, Plan};
pub use planner::Planner;
pub use publication::{
    CommitOptions, PublishRequest, ReplacementOptions, publish_plan, run_publication,
};
pub use retained_paths::report_omitted_archives;
pub use rollback::NestedArchives;
pub use selection::{Lists, Selection};
pub use session::Session;
pub use slow_scan::LastComparison;
pub use source::{Scanner, SourceTree};
use splitkey_catalog::state::CatalogPath;
pub use symlinks::{PublishedDirectory, SymlinkMapper};
pub use takedown::TakedownConfirmation;
pub use tree_update::TreeUpdate;

/// The bar is drawn only when standard error is a terminal.
pub fn create_progress_bar(activity: &'static str, byte_count: u64) -> ProgressBar {
    let template = "{msg:11} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}";
    let progress = ProgressBar::new(byte_count)
        .with_style(ProgressStyle::with_template(template).expect("the template is valid"))
        .with_message(activity)
        .with_finish(ProgressFinish::AndClear);
    progress.enable_steady_tick(Duration::from_millis(200));
    progress
}

/// Parses a command-line argument, which need not be UTF-8, as a path of the site.
pub fn build_path_parser() -> impl TypedValueParser<Value = CatalogPath> {
    OsStringValueParser::new().try_map(|path| parse_path_argument(path.as_bytes()))
}

/// An empty argument is usually an unset variable, so it does not mean the whole site.
pub fn parse_path_argument(path: &[u8]) -> anyhow::Result<CatalogPath> {
    anyhow::ensure!(!path.is_empty(), "the path is empty; / is the whole site");
    Ok(CatalogPath::parse(path)?)
}

pub fn format_unix_time(seconds: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds))
}
