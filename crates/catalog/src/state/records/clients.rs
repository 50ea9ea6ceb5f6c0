//! The site's rules for clients, and its lists of blocked networks.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use splitkey_network::{BlockChange, Blocks};

use crate::state::{CatalogState, Outcome, Rejection};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::state) struct Clients {
    /// TOML, which origins parse.
    rules: Arc<str>,
    blocks: Arc<Blocks<()>>,
}

impl CatalogState {
    /// The pointer changes with each replacement.
    #[inline]
    pub fn get_client_rules(&self) -> &Arc<str> {
        &self.records.clients.rules
    }

    /// The pointer changes with each change.
    pub fn get_blocks(&self) -> &Arc<Blocks<()>> {
        &self.records.clients.blocks
    }

    pub(super) fn set_client_rules(&mut self, text: Arc<str>) -> Outcome {
        self.records.clients.rules = text;
        Ok(self.generation)
    }

    pub(super) fn change_blocks(&mut self, change: BlockChange) -> Outcome {
        let mut blocks = Blocks::clone(&self.records.clients.blocks);
        (blocks.apply_change(change, drop))
            .map_err(|error| Rejection::Refused(error.to_string()))?;
        self.records.clients.blocks = Arc::new(blocks);
        Ok(self.generation)
    }
}
