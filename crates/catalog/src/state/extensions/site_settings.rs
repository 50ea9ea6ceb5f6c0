//! The site's HTTP settings. They are no part of a generation, so a rollback leaves them alone.

use std::sync::Arc;

use crate::state::{CatalogState, Outcome};

impl CatalogState {
    /// Returns text that only the HTTP layer interprets. It is empty until it is set.
    pub fn get_site_settings(&self) -> &Arc<str> {
        &self.extensions.site_settings
    }

    pub(super) fn set_site_settings(&mut self, text: Arc<str>) -> Outcome {
        self.extensions.site_settings = text;
        Ok(self.generation)
    }
}
