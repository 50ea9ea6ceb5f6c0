//! The site's HTTP settings. They are no part of a generation, so a rollback leaves them alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use crate::state::{CatalogState, Outcome};

/// Every root that each host name has had.
pub(super) type RootHistory = BTreeMap<String, BTreeSet<String>>;

impl CatalogState {
    /// Returns text that only the HTTP layer interprets. It is empty until it is set.
    pub fn get_site_settings(&self) -> &Arc<str> {
        &self.extensions.site_settings
    }

    /// Iterates over every root that the settings have given `host`. A URL's history spans them all.
    pub fn iterate_root_history(&self, host: &str) -> impl Iterator<Item = &str> {
        let roots = self.extensions.root_history.get(host);
        roots.into_iter().flatten().map(String::as_str)
    }

    pub(super) fn set_site_settings(
        &mut self,
        text: Arc<str>,
        roots: BTreeMap<String, String>,
    ) -> Outcome {
        let root_history = Arc::make_mut(&mut self.extensions.root_history);
        for (host, root) in roots {
            root_history.entry(host).or_default().insert(root);
        }
        self.extensions.site_settings = text;
        Ok(self.generation)
    }
}
