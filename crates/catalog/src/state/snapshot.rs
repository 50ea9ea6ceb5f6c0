//! Snapshot format: a version, then the parts of the state in a fixed order, in [batches](super::batches).
//!
//! Each tree but the current one is stored as its difference from a similar one, so a loaded state
//! shares memory between trees as the saved one did.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{self, Read, Write},
    ops::ControlFlow,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{
    CatalogPath, CatalogState, ElapsedTime, Entry, FormatVersion, FrozenState, Generation,
    HistoryKey, Tree, Version, VersionRole,
    batches::{BatchReader, BatchWriter, describe_invalid_data, read_integer},
    history::{FormerContent, SymlinkTargets},
    site::Site,
    symlink_dates::SymlinkDates,
    tree::{Kind, Node},
    versions::{History, VersionContent},
};

/// The path is the first `shared_length` bytes of the previous path, then `suffix`.
#[derive(Serialize, Deserialize)]
struct Difference<'a> {
    shared_length: usize,
    suffix: &'a [u8],
    node: Option<StoredNode>,
}

#[derive(Serialize, Deserialize)]
struct StoredNode {
    entry: Entry,
    created: u64,
    modified_after_creation: u64,
    date: u64,
    sha256: Option<[u8; 32]>,
}

impl StoredNode {
    fn from_node(node: &Node) -> Self {
        Self {
            entry: node.to_entry(),
            created: node.created,
            modified_after_creation: node.get_modified().wrapping_sub(node.created),
            date: node.encode_date(),
            sha256: node.get_sha256(),
        }
    }

    /// A directory keeps the children that `tree` has at `path`.
    fn into_node(self, tree: &Tree, path: &[u8]) -> Node {
        let mut node = Node::new(self.entry, self.created);
        node.decode_date(self.date);
        node.sha256 = self.sha256.unwrap_or_default();
        if let Kind::Directory(directory, _) = &mut node.kind {
            if let Some(existing) = tree.0.get_subdirectory(path) {
                *directory = existing.clone();
            }
            Arc::make_mut(directory).modified =
                self.created.wrapping_add(self.modified_after_creation);
        }
        node
    }
}

/// Hashes are random, so their variable-length encoding would be longer than their bytes.
#[derive(Serialize, Deserialize)]
struct StoredFormerContent {
    path_hash: [u8; 8],
    fingerprint: [u8; 8],
    date: u64,
    first_epoch: u64,
}

/// A retained content's tree follows it.
#[derive(Serialize, Deserialize)]
struct StoredVersion {
    generation: u64,
    committed_at: ElapsedTime,
    role: VersionRole,
    content: StoredContent,
}

#[derive(Serialize, Deserialize)]
enum StoredContent {
    Retained,
    Absent,
    Expired,
}

/// Returns the tree from which the newest version of `archive` is stored as a difference.
fn create_version_base(state: &CatalogState, archive: &HistoryKey) -> Tree {
    let content =
        (archive.as_ref()).map(|archive| state.archives.extract_content(&state.site.tree, archive));
    (content.as_ref().and_then(VersionContent::as_tree).cloned()).unwrap_or_default()
}

impl<W: Write> BatchWriter<W> {
    pub(super) fn write_tree(&mut self, tree: &Tree, base: &Tree) -> io::Result<()> {
        let mut previous_path = Vec::new();
        let mut write_difference = |path: &[u8], _: Option<&Node>, node: Option<&Node>| {
            let pairs = path.iter().zip(&previous_path);
            let shared_length = pairs.take_while(|(left, right)| left == right).count();
            path.clone_into(&mut previous_path);
            let difference = Difference {
                shared_length,
                suffix: &path[shared_length..],
                node: node.map(StoredNode::from_node),
            };
            (self.write_value(&Some(difference)))
                .map_or_else(ControlFlow::Break, ControlFlow::Continue)
        };
        let result =
            (tree.0).visit_differences(&base.0, &mut Vec::new(), &[], &mut write_difference);
        result.break_value().map_or(Ok(()), Err)?;
        self.write_value(&None::<Difference>)?;
        self.write_value(&tree.0.modified)
    }

    /// Writes each archive's versions newest first.
    fn write_history(&mut self, state: &CatalogState) -> io::Result<()> {
        self.write_value(&state.history.first_exact_number)?;
        self.write_items(
            state
                .history
                .generations
                .iter()
                .map(|(_, retained)| retained),
        )?;
        for (archive, versions) in state.iter_histories() {
            self.write_value(&Some(archive))?;
            let mut successor = &create_version_base(state, archive);
            for version in versions.iter().rev() {
                self.write_value(&Some(StoredVersion {
                    generation: version.generation,
                    committed_at: version.committed_at,
                    role: version.role,
                    content: match version.content {
                        VersionContent::Retained(_) => StoredContent::Retained,
                        VersionContent::Absent => StoredContent::Absent,
                        VersionContent::Expired => StoredContent::Expired,
                    },
                }))?;
                if let Some(tree) = version.content.as_tree() {
                    self.write_tree(tree, successor)?;
                    successor = tree;
                }
            }
            self.write_value(&None::<StoredVersion>)?;
        }
        self.write_value(&None::<HistoryKey>)
    }

    fn write_site(&mut self, site: &Site) -> io::Result<()> {
        let Site {
            tree,
            former_contents,
            symlink_targets,
            symlink_dates,
            immutable_prefixes,
            holds,
            takedowns,
            takedowns_changed_at,
            settings_changed_at,
            min_date,
            migration,
            epoch_dates,
        } = site;
        self.write_tree(tree, &Tree::default())?;
        self.write_value(&(immutable_prefixes, holds, takedowns, epoch_dates))?;
        self.write_value(&(
            takedowns_changed_at,
            settings_changed_at,
            min_date,
            migration,
        ))?;
        self.write_items(
            former_contents
                .iter()
                .map(|(path_hash, former)| StoredFormerContent {
                    path_hash: path_hash.to_le_bytes(),
                    fingerprint: former.fingerprint.to_le_bytes(),
                    date: former.get_date(),
                    first_epoch: former.get_first_epoch(),
                }),
        )?;
        for (path, targets) in symlink_targets.iter() {
            self.write_value(&Some(path))?;
            self.write_items(targets.iter().map(|(target, ())| target))?;
        }
        self.write_value(&None::<CatalogPath>)?;
        for (path, dates) in symlink_dates.iter() {
            self.write_value(&Some(path))?;
            self.write_items(dates.iter())?;
        }
        self.write_value(&None::<CatalogPath>)
    }
}

impl<R: Read> BatchReader<R> {
    pub(super) fn read_tree(&mut self, base: &Tree) -> io::Result<Tree> {
        let (mut tree, mut path) = (base.clone(), Vec::new());
        while let Some(difference) = self.read_value::<Option<Difference>>()? {
            path.truncate(difference.shared_length);
            path.extend_from_slice(difference.suffix);
            let node = (difference.node).map(|stored| stored.into_node(&tree, &path));
            (Arc::make_mut(&mut tree.0).set_node(&path, node, 0))
                .ok_or_else(|| describe_invalid_data("a parent of a path is not a directory"))?;
        }
        let modified = self.read_value()?;
        if tree.0.modified != modified {
            Arc::make_mut(&mut tree.0).modified = modified;
        }
        Ok(tree)
    }

    /// `state` has its site and its archives.
    fn read_history(&mut self, state: &CatalogState) -> io::Result<History> {
        let mut history = History {
            first_exact_number: self.read_value()?,
            ..History::default()
        };
        while let Some(retained) = self.read_value::<Option<Arc<Generation>>>()? {
            history
                .generations
                .insert(retained.summary.generation, retained);
        }
        while let Some(archive) = self.read_value()? {
            let (mut successor, mut versions) = (create_version_base(state, &archive), Vec::new());
            while let Some(stored) = self.read_value::<Option<StoredVersion>>()? {
                let content = match stored.content {
                    StoredContent::Retained => {
                        successor = self.read_tree(&successor)?;
                        VersionContent::Retained(successor.clone())
                    }
                    StoredContent::Absent => VersionContent::Absent,
                    StoredContent::Expired => VersionContent::Expired,
                };
                versions.push(Version {
                    generation: stored.generation,
                    committed_at: stored.committed_at,
                    role: stored.role,
                    content,
                });
            }
            versions.reverse();
            history.versions.insert(archive, Arc::new(versions));
        }
        Ok(history)
    }

    fn read_site(&mut self) -> io::Result<Site> {
        let mut site = Site {
            tree: self.read_tree(&Tree::default())?,
            ..Site::default()
        };
        (
            site.immutable_prefixes,
            site.holds,
            site.takedowns,
            site.epoch_dates,
        ) = self.read_value()?;
        (
            site.takedowns_changed_at,
            site.settings_changed_at,
            site.min_date,
            site.migration,
        ) = self.read_value()?;
        let former_contents = Arc::make_mut(&mut site.former_contents);
        self.read_items(|_, stored: StoredFormerContent| {
            let fingerprint = u64::from_le_bytes(stored.fingerprint);
            let content = FormerContent::new(fingerprint, stored.date, stored.first_epoch);
            former_contents.insert(u64::from_le_bytes(stored.path_hash), content);
            Ok(())
        })?;
        while let Some(path) = self.read_value()? {
            let mut targets = SymlinkTargets::default();
            while let Some(target) = self.read_value()? {
                Arc::make_mut(&mut targets).insert(target, ());
            }
            Arc::make_mut(&mut site.symlink_targets).insert(path, targets);
        }
        while let Some(path) = self.read_value()? {
            let mut dates = SymlinkDates::default();
            while let Some((suffix, date)) = self.read_value()? {
                dates.insert(suffix, date);
            }
            Arc::make_mut(&mut site.symlink_dates).insert(path, Arc::new(dates));
        }
        Ok(site)
    }
}

impl CatalogState {
    /// Writes the snapshot in the state's own format.
    pub fn write_snapshot(&self, mut output: impl Write) -> io::Result<()> {
        if let Some(earlier) = &self.earlier_format {
            return earlier.state.write_snapshot(output);
        }
        output.write_all(&FormatVersion::LATEST.0.to_le_bytes())?;
        let mut writer = BatchWriter::new(output);
        writer.write_value(&(self.generation, &self.records, &self.publications))?;
        writer.write_value(&(&self.archives, self.expiry_version, &self.counter))?;
        writer.write_site(&self.site)?;
        writer.write_history(self)?;
        let mut base_trees = Vec::from_iter(self.iter_base_trees());
        // Newest first, so that each commit's changes are written once.
        base_trees.sort_by_key(|(_, tree)| Reverse(tree.0.modified));
        let mut previous = &self.site.tree;
        for (id, tree) in base_trees {
            writer.write_value(&Some(id))?;
            writer.write_tree(tree, previous)?;
            previous = tree;
        }
        writer.write_value(&None::<()>)?;
        writer.finish()
    }

    /// Reads exactly the bytes that `write_snapshot` wrote. The caller verifies their integrity.
    pub fn read_snapshot(mut input: impl Read) -> io::Result<Self> {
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
        let mut reader = BatchReader::new(input);
        let (generation, records, publications) = reader.read_value()?;
        let (archives, expiry_version, counter) = reader.read_value()?;
        let mut state = Self {
            generation,
            site: Arc::new(reader.read_site()?),
            archives,
            history: Arc::default(),
            expiry_version,
            counter,
            publications,
            records,
            earlier_format: None,
        };
        state.history = Arc::new(reader.read_history(&state)?);
        let (mut previous, mut base_trees) = (state.site.tree.clone(), BTreeMap::new());
        reader.read_items(|reader, id| {
            previous = reader.read_tree(&previous)?;
            base_trees.insert(id, previous.clone());
            Ok(())
        })?;
        state.rebuild_drafts(base_trees);
        Ok(state)
    }
}
