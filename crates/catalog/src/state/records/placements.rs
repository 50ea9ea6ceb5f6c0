//! The edges' regions and addresses, where they do not come from the edge's certificate.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use splitkey_link::{Grant, Placement};

use crate::state::{CatalogState, Outcome};

pub type Placements = Arc<BTreeMap<String, PlacementRecord>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PlacementRecord {
    /// By an administrator. It overrides the certificate.
    Assigned(Placement),
    /// The first announcement of an edge whose certificate has no placement.
    Pinned(Placement),
}

impl CatalogState {
    /// Returns the placement to which `edge`, whose certificate has `grant`, is bound.
    pub fn find_placement<'a>(&'a self, edge: &str, grant: &'a Grant) -> Option<&'a Placement> {
        match (self.records.placements.get(edge), grant) {
            (Some(PlacementRecord::Assigned(placement)), _)
            | (_, Grant::Placement(placement))
            | (Some(PlacementRecord::Pinned(placement)), _) => Some(placement),
            (None, _) => None,
        }
    }

    /// Returns the placement that an administrator has last assigned to `edge`.
    pub fn get_assigned_placement(&self, edge: &str) -> Option<&Placement> {
        match self.records.placements.get(edge)? {
            PlacementRecord::Assigned(placement) => Some(placement),
            PlacementRecord::Pinned(_) => None,
        }
    }

    pub(super) fn record_placement(&mut self, edge: String, record: PlacementRecord) -> Outcome {
        let placements = &mut self.records.placements;
        if matches!(record, PlacementRecord::Assigned(_)) || !placements.contains_key(&edge) {
            Arc::make_mut(placements).insert(edge, record);
        }
        Ok(self.generation)
    }
}
