//! The rule that gives a change its date.
//!
//! A change takes the clock's time, or one second more than the last date of what it changes. That is a
//! replaced node's date, or its directory's for a new name. So a directory's date is at least every date
//! that a path below it has had, and other directories' dates do not matter.
//!
//! A symlink, a setting or a takedown can change the response at any path. Such an *indirection* therefore
//! follows the latest date of the site, and every later change follows the last indirection.
//!
//! A path that changes more than once a second would take its date ever further ahead of the clock. So the
//! latest date is *withheld* while it is past [`MAX_DATE_LEAD`](super::MAX_DATE_LEAD): no response carries or matches it, and
//! further changes take it again. The log releases it once the clock allows, for whatever content has it then.

use std::sync::Arc;

use super::{CatalogPath, CatalogState, path::split_path, site::Site};

/// Chooses the dates of one commit.
#[derive(Clone, Copy)]
pub(super) struct DateRule {
    /// Unix time in seconds.
    time: u64,
    /// Counts as a date that every path has had.
    common_date: u64,
    withheld_date: Option<u64>,
}

impl DateRule {
    /// Returns the date of a change of something whose last date is `previous_date`.
    pub fn get_next_date(&self, previous_date: u64) -> u64 {
        let previous_date = previous_date.max(self.common_date);
        (previous_date + u64::from(Some(previous_date) != self.withheld_date)).max(self.time)
    }
}

/// Tells whether a `..` in the symlink's `target` follows a name.
pub(super) fn leaves_named_directory(target: &[u8]) -> bool {
    let mut names = split_path(target).skip_while(|name| *name == b"..");
    names.any(|name| name == b"..")
}

impl Site {
    pub fn create_date_rule(&self, time: u64, is_indirection: bool) -> DateRule {
        let symlink_date = if is_indirection {
            u64::MAX
        } else {
            self.symlinks_changed_at
        };
        DateRule {
            time,
            common_date: (symlink_date.min(self.get_latest_date()))
                .max(self.get_min_listing_date()),
            withheld_date: self.withheld_date,
        }
    }

    /// Returns the date of the new nodes in a draft at `prefix`. No node that the draft can replace has it,
    /// and its commit keeps it in the common case.
    pub fn choose_draft_date(&self, prefix: Option<&CatalogPath>, time: u64) -> u64 {
        let mut paths = prefix
            .into_iter()
            .flat_map(|prefix| std::iter::once(prefix.clone()).chain(prefix.iter_ancestors()));
        let previous_date = paths
            .find_map(|path| Some(self.tree.0.get_node(path.as_bytes())?.get_modified()))
            .unwrap_or(self.tree.0.modified);
        let rule = DateRule {
            withheld_date: None,
            ..self.create_date_rule(time, false)
        };
        rule.get_next_date(previous_date)
    }

    /// Withholds the latest date if it is past `max_date` and `previous` has not released it.
    pub fn update_withheld_date(&mut self, previous: &Self, max_date: u64) {
        let latest_date = self.get_latest_date();
        let is_unreleased =
            latest_date > previous.get_latest_date() || previous.is_withheld(latest_date);
        self.withheld_date = (is_unreleased && latest_date > max_date).then_some(latest_date);
    }

    pub fn is_withheld(&self, date: u64) -> bool {
        self.withheld_date == Some(date)
    }
}

impl CatalogState {
    /// Returns the date that no response may carry or match yet, because other content can still get it.
    pub fn get_withheld_date(&self) -> Option<u64> {
        self.site.withheld_date
    }

    pub(super) fn release_date(&mut self, date: u64) {
        if self.site.is_withheld(date) {
            Arc::make_mut(&mut self.site).withheld_date = None;
        }
    }
}
