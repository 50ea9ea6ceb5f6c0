//! Snapshots. In format 7, a state is one serde value, whose [paged maps](splitkey_pages) are stored apart
//! from the rest.

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use splitkey_pages::{Export, PageStore, catch_read_error};

use super::{
    Archives, CatalogState, Counter, FormatVersion, FrozenState, History, Publication,
    PublicationId, Records, Site, Tree,
    batches::{describe_invalid_data, read_integer},
};

/// All of a state in format 7 but its drafts.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoredState {
    generation: u64,
    site: Arc<Site>,
    archives: Archives,
    history: Arc<History>,
    expiry_version: u64,
    counter: Counter,
    publications: Arc<BTreeMap<PublicationId, Arc<Publication>>>,
    base_trees: BTreeMap<PublicationId, Tree>,
    records: Records,
}

impl CatalogState {
    /// Returns `None` before format 7.
    pub fn to_stored_state(&self) -> Option<StoredState> {
        (self.earlier_format.is_none()).then(|| self.extract_stored_state())
    }

    fn extract_stored_state(&self) -> StoredState {
        let Self {
            generation,
            site,
            archives,
            history,
            expiry_version,
            counter,
            publications,
            records,
            earlier_format: _,
        } = self.clone();
        let base_trees = self.iter_base_trees().map(|(id, tree)| (id, tree.clone()));
        StoredState {
            generation,
            site,
            archives,
            history,
            expiry_version,
            counter,
            publications,
            base_trees: base_trees.collect(),
            records,
        }
    }

    /// Reads the pages that the open publications change. Blocks.
    pub fn from_stored_state(stored: StoredState) -> io::Result<Self> {
        let mut state = Self {
            generation: stored.generation,
            site: stored.site,
            archives: stored.archives,
            history: stored.history,
            expiry_version: stored.expiry_version,
            counter: stored.counter,
            publications: stored.publications,
            records: stored.records,
            earlier_format: None,
        };
        catch_read_error(|| state.rebuild_drafts(stored.base_trees))?;
        Ok(state)
    }

    /// Writes the whole state, in its own format. Blocks.
    pub fn write_snapshot(&self, mut output: impl Write) -> io::Result<()> {
        let stored = match &self.earlier_format {
            Some(earlier) => return earlier.state.write_snapshot(output),
            None => self.extract_stored_state(),
        };
        output.write_all(&FormatVersion::LATEST.0.to_le_bytes())?;
        Export::new(stored)?.write_stream(&mut output)?;
        output.flush()
    }

    /// Reads exactly the bytes that `write_snapshot` wrote. The caller verifies their integrity.
    pub fn read_snapshot(input: impl Read) -> io::Result<Self> {
        Self::read_any_format(input, PageStore::read_stream)
    }

    /// Like [`Self::write_snapshot`], but in format 7 it writes only the pages that `requests` names. Blocks.
    pub fn serve_snapshot<Requests: Read>(
        &self,
        open_requests: impl FnOnce() -> io::Result<Requests>,
        mut output: impl Write,
    ) -> io::Result<()> {
        let Some(stored) = self.to_stored_state() else {
            return self.write_snapshot(output);
        };
        output.write_all(&FormatVersion::LATEST.0.to_le_bytes())?;
        output.flush()?;
        Export::new(stored)?.serve_stream(open_requests()?, output)
    }

    /// Reads from [`Self::serve_snapshot`], and requests the pages that `store` lacks. Blocks.
    pub fn pull_snapshot(
        input: impl Read,
        requests: impl Write,
        store: &Arc<PageStore>,
    ) -> io::Result<Self> {
        Self::read_any_format(input, |input| store.pull_stream(input, requests))
    }

    fn read_any_format<Input: Read>(
        mut input: Input,
        read_stored_state: impl FnOnce(Input) -> io::Result<StoredState>,
    ) -> io::Result<Self> {
        let version = FormatVersion(read_integer(&mut input)?);
        if (FormatVersion::FIRST..FormatVersion::SEVENTH).contains(&version) {
            return Ok(Self::from_frozen(
                FrozenState::read_snapshot(version, input)?.into(),
            ));
        }
        if version != FormatVersion::LATEST {
            return Err(describe_invalid_data(format_args!(
                "format version {version} is unknown; this build reads up to version {}",
                FormatVersion::LATEST
            )));
        }
        Self::from_stored_state(read_stored_state(input)?)
    }
}
