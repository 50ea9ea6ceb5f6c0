//! The site's rules for clients, and its lists of blocked networks.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use splitkey_network::{BlockChange, Blocks};

use crate::state::{CatalogState, ElapsedTime, Outcome, Rejection};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::state) struct Clients {
    /// TOML, which origins parse.
    rules: Arc<str>,
    blocks: Arc<Blocks<ElapsedTime>>,
}

impl CatalogState {
    /// The pointer changes with each replacement.
    #[inline]
    pub fn get_client_rules(&self) -> &Arc<str> {
        &self.records.clients.rules
    }

    /// The pointer changes with each change.
    pub fn get_blocks(&self) -> &Arc<Blocks<ElapsedTime>> {
        &self.records.clients.blocks
    }

    pub(super) fn set_client_rules(&mut self, text: Arc<str>) -> Outcome {
        self.records.clients.rules = text;
        Ok(self.generation)
    }

    /// Must follow each advance of the elapsed time.
    pub(in crate::state) fn expire_blocks(&mut self) {
        let (now, blocks) = (self.get_elapsed_time(), &mut self.records.clients.blocks);
        if blocks.get_next_expiry().is_some_and(|time| time <= now) {
            // Not `Arc::make_mut`, which may keep the pointer.
            let mut remaining = Blocks::clone(blocks);
            remaining.remove_expired(now);
            *blocks = Arc::new(remaining);
        }
    }

    pub(super) fn change_blocks(&mut self, change: BlockChange) -> Outcome {
        let mut blocks = Blocks::clone(&self.records.clients.blocks);
        (blocks.apply_change(change, |duration| self.start_duration() + duration))
            .map_err(|error| Rejection::Refused(error.to_string()))?;
        self.records.clients.blocks = Arc::new(blocks);
        Ok(self.generation)
    }
}
