//! Retires the dates that an earlier format may have served with content of which it kept no record.

use std::sync::Arc;

use crate::state::{
    CatalogState, MAX_CLOCK_TIME, dates::leaves_named_directory, site::MigrationDates,
};

impl CatalogState {
    /// Until the migration retires them, returns a date after all that undated settings may have given a URL.
    pub fn get_undated_settings_end(&self) -> Option<u64> {
        let first_commit_date = self
            .earlier_format
            .as_ref()?
            .state
            .extensions_v6
            .first_commit_date;
        (self.has_had_undated_settings()).then_some(first_commit_date.unwrap_or(MAX_CLOCK_TIME))
    }

    pub(super) fn record_migration_dates(&mut self) {
        let latest_date = self.get_latest_date();
        let advance_date_if = |is_ambiguous| if is_ambiguous { latest_date + 1 } else { 0 };
        // Formats 1 and 2 had other markup. Only format 4 records the commit at which it began.
        let earlier_commit_count = (self.records.lineage.first())
            .map_or(self.generation, |branch| branch.parent_generation);
        let dates = MigrationDates {
            min_listing_date: advance_date_if(earlier_commit_count > 0),
            // Under such settings, any URL may have redirected to a file with the date of its own.
            min_file_date: advance_date_if(self.has_had_undated_settings()),
        };
        let site = Arc::make_mut(&mut self.site);
        (site.migration, site.epoch_dates) = (dates, Arc::new(vec![latest_date + 1]));
        // Until now, every commit has followed the latest date.
        let mut targets = site
            .symlink_targets
            .iter()
            .flat_map(|(_, targets)| targets.iter());
        site.symlinks_changed_at = match targets.any(|(target, ())| leaves_named_directory(target))
        {
            true => u64::MAX,
            false => latest_date,
        };
        site.update_symlink_index(&Default::default(), &site.list_tracked_symlinks());
    }
}
