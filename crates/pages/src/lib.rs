//! Persistent ordered maps whose pages are on disk, behind a bounded cache.
//!
//! A [`PagedMap`] is a tree of immutable pages, each named by its hash. Any serde value may contain such
//! maps, also within their values. [`PageStore::save_value`] stores its new pages and returns a small
//! [`Manifest`], from which [`PageStore::load_value`] returns the value without reading any page.
//!
//! The methods of a map return no `Result`. A read that cannot proceed unwinds to [`catch_read_error`] or
//! [`read_cached`], so that no caller can take an unreadable page for an absent key.

mod cache;
mod collection;
mod database;
mod encoding;
mod held_pages;
mod interruption;
mod link;
mod local_cache;
mod log_index;
mod map;
mod record;
mod scrub;
mod store;
mod store_names;
#[cfg(test)]
mod tests;
mod transfer;

pub use cache::scan_pages;
pub use encoding::Manifest;
pub use held_pages::HeldPages;
pub use interruption::{
    CacheMiss, ReadError, catch_async_read_error, catch_read_error, read_cached,
};
pub use local_cache::batch_lookups;
pub use map::{Item, ItemPair, Iter, PageData, PagedMap};
pub use record::PageHash;
pub use scrub::PageScrub;
pub use store::{PageStore, PinnedManifest, SavedManifest, StoreStatistics};
pub use store_names::{format_store_name, list_stores};
pub use transfer::{Export, LostPages};
