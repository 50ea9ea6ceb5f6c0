//! Converts the generations and confirmations of the earlier formats to a commit log.

use std::collections::BTreeMap;

use crate::state::{
    CatalogPath, CatalogState, Change, footprint::Footprint, records::commit_log::CommitLog,
};

impl CatalogState {
    /// Returns the log of a view, from after the last commit that has expired.
    pub(in crate::state) fn convert_commit_log(&self) -> CommitLog {
        let Some(earlier) = &self.earlier_format else {
            return CommitLog::clone(&self.records.commit_log);
        };
        let commits = earlier.state.iter_commits_after(0);
        let commits =
            BTreeMap::from_iter(commits.map(|(number, nonce, own)| (number, (nonce, own))));
        let mut last_unknown = self.generation;
        while commits.contains_key(&last_unknown) {
            let mut skipped = self.records.skipped_generations.iter();
            let skipped = skipped.find(|skipped| skipped.end == last_unknown);
            last_unknown = skipped.map_or(last_unknown, |skipped| skipped.start) - 1;
        }
        let mut log = CommitLog::new(last_unknown);
        for (&number, &(nonce, provenance)) in commits.range(last_unknown + 1..) {
            let prefix = provenance.map_or(Some(CatalogPath::ROOT), |own| own.prefix.clone());
            let Some(confirmation) = self.get_confirmation(number) else {
                log.append(number, nonce, Footprint::for_whole_prefix(prefix));
                continue;
            };
            let mut footprint = Footprint::new(prefix);
            let marks = confirmation
                .uncompared_paths
                .iter()
                .cloned()
                .map(Change::MarkUncompared);
            let flag = (earlier
                .state
                .extensions_v6
                .immutability_confirmations
                .contains(&number))
            .then_some(Change::SetImmutable(CatalogPath::ROOT, true));
            marks
                .chain(flag)
                .for_each(|change| footprint.record_comparison(&change));
            log.append(number, nonce, footprint);
        }
        log
    }
}
