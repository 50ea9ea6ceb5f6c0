//! Snapshots. From format 7, a state is one serde value, whose [paged maps](splitkey_pages) are stored apart
//! from the rest.

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, Read, Write},
    sync::Arc,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use splitkey_pages::{Export, PageStore, catch_read_error};

use super::{
    Archives, CatalogState, Counter, EighthRecords, FormatVersion, FrozenState, History,
    Publication, PublicationId, Records, Site, Tree,
    batches::{describe_invalid_data, read_integer},
};

/// Precedes a [`StoredState`] in format 8. The number is no generation, and the bytes begin no
/// [`StoredFields`], so a reader of format 7 fails instead of ignoring the records that it does not know.
const EIGHTH_PREFIX: (u64, [u8; 2]) = (u64::MAX, [0, u8::MAX]);

/// All of a state in format 7 or 8 but its drafts.
#[derive(Clone)]
pub struct StoredState {
    generation: u64,
    fields: StoredFields,
    eighth_records: Option<EighthRecords>,
}

#[derive(Clone, Serialize, Deserialize)]
struct StoredFields {
    site: Arc<Site>,
    archives: Archives,
    history: Arc<History>,
    expiry_version: u64,
    counter: Counter,
    publications: Arc<BTreeMap<PublicationId, Arc<Publication>>>,
    base_trees: BTreeMap<PublicationId, Tree>,
    records: Records,
}

impl Serialize for StoredState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (generation, fields) = (self.generation, &self.fields);
        match &self.eighth_records {
            None => (generation, fields).serialize(serializer),
            Some(records) => (EIGHTH_PREFIX, generation, fields, records).serialize(serializer),
        }
    }
}

struct StoredStateVisitor;

impl<'de> de::Visitor<'de> for StoredStateVisitor {
    type Value = StoredState;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a catalog state in format 7 or 8")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut values: A) -> Result<StoredState, A::Error> {
        let create_error = || de::Error::invalid_length(0, &self);
        let first_number = values.next_element()?.ok_or_else(create_error)?;
        let (generation, fields, eighth_records) = if first_number == EIGHTH_PREFIX.0 {
            let (_, generation, fields, records): ([u8; 2], _, _, _) =
                values.next_element()?.ok_or_else(create_error)?;
            (generation, fields, Some(records))
        } else {
            let fields = values.next_element()?.ok_or_else(create_error)?;
            (first_number, fields, None)
        };
        Ok(StoredState {
            generation,
            fields,
            eighth_records,
        })
    }
}

impl<'de> Deserialize<'de> for StoredState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, StoredStateVisitor)
    }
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
            eighth_records,
            earlier_format: _,
        } = self.clone();
        let base_trees = self.iter_base_trees().map(|(id, tree)| (id, tree.clone()));
        let fields = StoredFields {
            site,
            archives,
            history,
            expiry_version,
            counter,
            publications,
            base_trees: base_trees.collect(),
            records,
        };
        StoredState {
            generation,
            fields,
            eighth_records,
        }
    }

    /// Reads the pages that the open publications change. Blocks.
    pub fn from_stored_state(stored: StoredState) -> io::Result<Self> {
        let fields = stored.fields;
        let mut state = Self {
            generation: stored.generation,
            eighth_records: stored.eighth_records,
            site: fields.site,
            archives: fields.archives,
            history: fields.history,
            expiry_version: fields.expiry_version,
            counter: fields.counter,
            publications: fields.publications,
            records: fields.records,
            earlier_format: None,
        };
        catch_read_error(|| state.rebuild_drafts(fields.base_trees))?;
        Ok(state)
    }

    /// Writes the whole state, in its own format. Blocks.
    pub fn write_snapshot(&self, mut output: impl Write) -> io::Result<()> {
        let stored = match &self.earlier_format {
            Some(earlier) => return earlier.state.write_snapshot(output),
            None => self.extract_stored_state(),
        };
        output.write_all(&self.get_format_version().0.to_le_bytes())?;
        Export::new(stored)?.write_stream(&mut output)?;
        output.flush()
    }

    /// Reads exactly the bytes that `write_snapshot` wrote. The caller verifies their integrity.
    pub fn read_snapshot(input: impl Read) -> io::Result<Self> {
        Self::read_any_format(input, PageStore::read_stream)
    }

    /// Like [`Self::write_snapshot`], but from format 7 it writes only the pages that `requests` names. Blocks.
    pub fn serve_snapshot<Requests: Read>(
        &self,
        open_requests: impl FnOnce() -> io::Result<Requests>,
        mut output: impl Write,
    ) -> io::Result<()> {
        let Some(stored) = self.to_stored_state() else {
            return self.write_snapshot(output);
        };
        output.write_all(&self.get_format_version().0.to_le_bytes())?;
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
        if !(FormatVersion::SEVENTH..=FormatVersion::LATEST).contains(&version) {
            return Err(describe_invalid_data(format_args!(
                "format version {version} is unknown; this build reads up to version {}",
                FormatVersion::LATEST
            )));
        }
        Self::from_stored_state(read_stored_state(input)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_of_seventh_format_rejects_eighth() {
        let mut stream = Vec::new();
        let export = Export::new(CatalogState::new().extract_stored_state()).unwrap();
        export.write_stream(&mut stream).unwrap();
        assert!(PageStore::read_stream::<StoredState>(&*stream).is_ok());
        assert!(PageStore::read_stream::<(u64, StoredFields)>(&*stream).is_err());
    }
}
