//! Each client's share of the threads that read the catalog from the disk.

use super::{ClientShare, Refusal, Resource, budget::Charge};

/// A slow disk holds each for longer, so shares of them are shares of the disk's time.
pub(super) const MAX_CATALOG_READ_COUNT: f64 = 64.0;

/// Returns its thread to the budget when dropped.
pub(crate) struct CatalogReadPermit(ClientShare);

impl ClientShare {
    pub fn admit_catalog_read(&self) -> Result<CatalogReadPermit, Refusal> {
        self.update_ledger(|ledger| {
            if ledger.get_available(Resource::CatalogReads) < 1.0 {
                return Err(Refusal::CatalogReads);
            }
            ledger.charge(Resource::CatalogReads, Charge::Hold(1.0));
            Ok(CatalogReadPermit(self.clone()))
        })
    }
}

impl Drop for CatalogReadPermit {
    fn drop(&mut self) {
        (self.0).update_ledger(|ledger| ledger.charge(Resource::CatalogReads, Charge::Hold(-1.0)));
    }
}
