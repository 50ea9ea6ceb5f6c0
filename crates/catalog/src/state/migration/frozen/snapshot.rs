//! Snapshot format: a version, then length-prefixed batches of postcard records.
//!
//! Each generation is stored as its difference from the previous one, so a loaded state shares
//! memory between generations as the saved one did. From format 4, the drafts' base trees follow
//! in the same way, unless they equal the current tree.

use std::{
    cmp::Reverse,
    io::{self, Read, Write},
};

use super::{publication::PublicationDetails, *};
use crate::state::{
    batches::{BatchReader, BatchWriter, describe_invalid_data},
    history::{FormerContent, SymlinkTargets},
    prefix_set::PrefixSet,
    symlink_dates::SymlinkDate,
    tree::{Kind, Node},
};

/// The variants after `End` need format 2, those after `Extensions` format 3, those after
/// `Holds` format 4, those after `ExtensionsV4` format 5, and `ExtensionsV6` format 6. `BaseTree` needs
/// format 4.
#[derive(Serialize, Deserialize)]
enum Record<'a> {
    /// The path is the first `shared_length` bytes of the previous path, then `suffix`.
    Node {
        shared_length: usize,
        suffix: &'a [u8],
        node: Option<StoredNode>,
    },
    Generation {
        generation: Generation,
        modified: u64,
    },
    FormerContent([u8; 8], [u8; 8]),
    SymlinkTargets(CatalogPath, Vec<Box<[u8]>>),
    End {
        immutable_prefixes: PrefixSet,
        coordination: Arc<Coordination>,
    },
    /// Applies to the next `Node`.
    NodeDetails {
        date: u64,
        sha256: Option<[u8; 32]>,
    },
    /// Applies to the next `Generation`.
    Provenance(Provenance),
    DatedFormerContent([u8; 8], [u8; 8], u64),
    /// Starts the dates of one symlink, which `SymlinkDate` records follow.
    SymlinkDates(CatalogPath),
    SymlinkDate(&'a [u8], SymlinkDate),
    /// Applies to a publication in `End`.
    PublicationDetails(PublicationId, PublicationDetails),
    Site {
        min_date: u64,
        takedowns: Arc<BTreeSet<BlobRef>>,
        takedowns_changed_at: u64,
    },
    Extensions(Box<Extensions>),
    ExtensionsV3(Box<ExtensionsV3>),
    /// Applies to the next `Generation`.
    RetainedPrefix(CatalogPath),
    /// Applies to the previous `PublicationDetails`.
    OpenedInEpoch(u64),
    Holds(PrefixSet),
    ExtensionsV4(Box<ExtensionsV4>),
    ExtensionsV5(Box<ExtensionsV5>),
    /// Applies to the previous `PublicationDetails`.
    OpenedInFifthFormat,
    ExtensionsV6(Box<ExtensionsV6>),
    /// Like `Generation`, for the tree from which the draft of publication `id` started.
    BaseTree {
        id: PublicationId,
        modified: u64,
    },
}

#[derive(Serialize, Deserialize)]
struct StoredNode {
    entry: Entry,
    created: u64,
    modified_after_creation: u64,
}

/// What earlier records have said about later ones.
#[derive(Default)]
struct LoadContext {
    /// The result of all `Node` records so far.
    tree: Tree,
    base_trees: BTreeMap<PublicationId, Tree>,
    path: Vec<u8>,
    node_details: (u64, Option<[u8; 32]>),
    provenance: Option<Provenance>,
    retained_prefix: CatalogPath,
    symlink_path: CatalogPath,
    publication_details: Vec<(PublicationId, PublicationDetails)>,
}

impl<W: Write> BatchWriter<W> {
    fn write_record(&mut self, record: &Record) -> io::Result<()> {
        self.write_value(record)
    }

    fn write_differences(&mut self, old: &Tree, new: &Tree) -> io::Result<()> {
        let mut previous_path = Vec::new();
        let result = new
            .0
            .visit_differences(&old.0, &mut Vec::new(), &[], &mut |path, _, node| {
                let shared_length = path
                    .iter()
                    .zip(&previous_path)
                    .take_while(|(left, right)| left == right)
                    .count();
                path.clone_into(&mut previous_path);
                let details = node.map(|node| (node.encode_date(), node.get_sha256()));
                let details = (details.filter(|details| *details != (0, None)))
                    .map(|(date, sha256)| Record::NodeDetails { date, sha256 });
                let node = node.map(|node| StoredNode {
                    entry: node.to_entry(),
                    created: node.created,
                    modified_after_creation: node.get_modified() - node.created,
                });
                let record = Record::Node {
                    shared_length,
                    suffix: &path[shared_length..],
                    node,
                };
                (details.iter().chain([&record]))
                    .try_for_each(|record| self.write_record(record))
                    .map_or_else(ControlFlow::Break, ControlFlow::Continue)
            });
        result.break_value().map_or(Ok(()), Err)
    }
}

impl FrozenState {
    /// Iterates over the base trees that a snapshot has. The other drafts start from the current tree.
    pub fn iter_stored_base_trees(&self) -> impl Iterator<Item = (PublicationId, &Tree)> {
        let base_trees = self.iter_base_trees().filter(|_| self.has_fourth_format());
        base_trees.filter(|(_, tree)| {
            let mut stop = |_: &[u8], _: Option<&Node>, _: Option<&Node>| ControlFlow::Break(());
            ((tree.0).visit_differences(&self.site.tree.0, &mut Vec::new(), &[], &mut stop))
                .is_break()
        })
    }

    pub fn write_snapshot(&self, mut output: impl Write) -> io::Result<()> {
        output.write_all(&self.format_version.0.to_le_bytes())?;
        let mut writer = BatchWriter::new(output);
        let mut previous = &Tree::default();
        for (_, retained) in self.generations.iter() {
            writer.write_differences(previous, &retained.tree)?;
            previous = &retained.tree;
            if let Some(provenance) = &retained.provenance {
                writer.write_record(&Record::Provenance(provenance.clone()))?;
            }
            if !retained.retained_prefix.is_root() {
                writer.write_record(&Record::RetainedPrefix(retained.retained_prefix.clone()))?;
            }
            writer.write_record(&Record::Generation {
                generation: Generation::clone(retained),
                modified: retained.tree.0.modified,
            })?;
        }
        let mut base_trees = Vec::from_iter(self.iter_stored_base_trees());
        // Newest first, so that each commit's changes are written once.
        base_trees.sort_by_key(|(_, tree)| Reverse(tree.0.modified));
        for (id, tree) in base_trees {
            writer.write_differences(previous, tree)?;
            previous = tree;
            let modified = tree.0.modified;
            writer.write_record(&Record::BaseTree { id, modified })?;
        }
        for (path_hash, former) in self.site.former_contents.iter() {
            let [path_hash, fingerprint] = [path_hash, former.fingerprint].map(u64::to_le_bytes);
            writer.write_record(&match former.get_date() {
                0 => Record::FormerContent(path_hash, fingerprint),
                date => Record::DatedFormerContent(path_hash, fingerprint, date),
            })?;
        }
        for (path, dates) in self.site.symlink_dates.iter() {
            writer.write_record(&Record::SymlinkDates(path.clone()))?;
            for (suffix, date) in dates.iter() {
                writer.write_record(&Record::SymlinkDate(suffix, *date))?;
            }
        }
        for (id, publication) in &self.coordination.publications {
            if let Some(details) = &publication.details {
                writer.write_record(&Record::PublicationDetails(*id, details.clone()))?;
                if let Some(epoch) = details.opened_in_epoch {
                    writer.write_record(&Record::OpenedInEpoch(epoch))?;
                }
                if details.is_opened_in_fifth_format {
                    writer.write_record(&Record::OpenedInFifthFormat)?;
                }
            }
        }
        for (path, targets) in self.site.symlink_targets.iter() {
            let targets = targets.iter().map(|(target, ())| target.clone()).collect();
            writer.write_record(&Record::SymlinkTargets(path.clone(), targets))?;
        }
        if self.format_version >= FormatVersion::SECOND {
            writer.write_record(&Record::Site {
                min_date: self.site.min_date,
                takedowns: self.site.takedowns.clone(),
                takedowns_changed_at: self.site.takedowns_changed_at,
            })?;
            writer.write_record(&Record::Extensions(self.extensions.clone().into()))?;
        }
        if self.has_third_format() {
            writer.write_record(&Record::Holds(self.site.holds.clone()))?;
            writer.write_record(&Record::ExtensionsV3(self.extensions_v3.clone().into()))?;
        }
        if self.has_fourth_format() {
            writer.write_record(&Record::ExtensionsV4(self.extensions_v4.clone().into()))?;
        }
        if self.has_fifth_format() {
            writer.write_record(&Record::ExtensionsV5(self.extensions_v5.clone().into()))?;
        }
        if self.has_sixth_format() {
            writer.write_record(&Record::ExtensionsV6(self.extensions_v6.clone().into()))?;
        }
        writer.write_record(&Record::End {
            immutable_prefixes: self.site.immutable_prefixes.clone(),
            coordination: self.coordination.clone(),
        })?;
        writer.finish()
    }

    /// Reads what follows the `version` of a snapshot.
    pub fn read_snapshot(version: FormatVersion, input: impl Read) -> io::Result<Self> {
        let (mut state, mut reader) = (Self::default(), BatchReader::new(input));
        let mut context = LoadContext::default();
        state.format_version = version;
        loop {
            let record = reader.read_value()?;
            let is_last = matches!(record, Record::End { .. });
            state
                .load_record(record, &mut context)
                .ok_or_else(|| describe_invalid_data("inconsistent record"))?;
            if is_last {
                return Ok(state);
            }
        }
    }

    fn load_record(&mut self, record: Record, context: &mut LoadContext) -> Option<()> {
        let (site, path) = (Arc::make_mut(&mut self.site), &mut context.path);
        match record {
            Record::Node {
                shared_length,
                suffix,
                node,
            } => {
                path.truncate(shared_length);
                path.extend_from_slice(suffix);
                let node = node.map(|stored| {
                    let mut node = Node::new(stored.entry, stored.created);
                    let (date, sha256) = std::mem::take(&mut context.node_details);
                    node.decode_date(date);
                    node.sha256 = sha256.unwrap_or_default();
                    if let Kind::Directory(directory, _) = &mut node.kind {
                        if let Some(existing) = context.tree.0.get_subdirectory(path) {
                            *directory = existing.clone();
                        }
                        Arc::make_mut(directory).modified = stored
                            .created
                            .saturating_add(stored.modified_after_creation);
                    }
                    node
                });
                Arc::make_mut(&mut context.tree.0).set_node(path, node, 0)?;
            }
            Record::Generation {
                mut generation,
                modified,
            } => {
                Arc::make_mut(&mut context.tree.0).modified = modified;
                site.tree = context.tree.clone();
                generation.provenance = context.provenance.take();
                generation.retained_prefix = std::mem::take(&mut context.retained_prefix);
                generation.tree = site.tree.clone();
                self.generation = generation.summary.generation;
                Arc::make_mut(&mut self.generations).insert(self.generation, Arc::new(generation));
            }
            Record::BaseTree { id, modified } => {
                Arc::make_mut(&mut context.tree.0).modified = modified;
                context.base_trees.insert(id, context.tree.clone());
            }
            Record::FormerContent(path_hash, fingerprint) => {
                self.load_record(
                    Record::DatedFormerContent(path_hash, fingerprint, 0),
                    context,
                )?;
            }
            Record::DatedFormerContent(path_hash, fingerprint, date) => {
                let [path_hash, fingerprint] = [path_hash, fingerprint].map(u64::from_le_bytes);
                Arc::make_mut(&mut site.former_contents)
                    .insert(path_hash, FormerContent::new(fingerprint, date, 0));
            }
            Record::SymlinkTargets(path, stored_targets) => {
                let mut targets = SymlinkTargets::default();
                for target in stored_targets {
                    Arc::make_mut(&mut targets).insert(target, ());
                }
                Arc::make_mut(&mut site.symlink_targets).insert(path, targets);
            }
            Record::NodeDetails { date, sha256 } => context.node_details = (date, sha256),
            Record::Provenance(provenance) => context.provenance = Some(provenance),
            Record::SymlinkDates(path) => {
                Arc::make_mut(&mut site.symlink_dates).insert(path.clone(), Arc::default());
                context.symlink_path = path;
            }
            Record::SymlinkDate(suffix, date) => {
                let dates =
                    Arc::make_mut(&mut site.symlink_dates).get_mut(&context.symlink_path)?;
                Arc::make_mut(dates).insert(suffix.into(), date);
            }
            Record::PublicationDetails(id, details) => {
                context.publication_details.push((id, details))
            }
            Record::Site {
                min_date,
                takedowns,
                takedowns_changed_at,
            } => {
                (site.min_date, site.takedowns) = (min_date, takedowns);
                site.takedowns_changed_at = takedowns_changed_at;
            }
            Record::Extensions(extensions) => self.extensions = *extensions,
            Record::ExtensionsV3(extensions) => {
                self.extensions_v3 = *extensions;
                Arc::make_mut(&mut self.site).settings_changed_at = self.get_settings_date();
            }
            Record::RetainedPrefix(prefix) => context.retained_prefix = prefix,
            Record::OpenedInEpoch(epoch) => {
                context.publication_details.last_mut()?.1.opened_in_epoch = Some(epoch)
            }
            Record::OpenedInFifthFormat => {
                context
                    .publication_details
                    .last_mut()?
                    .1
                    .is_opened_in_fifth_format = true
            }
            Record::Holds(holds) => site.holds = holds,
            Record::ExtensionsV4(extensions) => self.extensions_v4 = *extensions,
            Record::ExtensionsV5(extensions) => {
                self.extensions_v5 = *extensions;
                let last = self.iter_confirmations_after(self.generation).next_back();
                self.generation = last.map_or(self.generation, |last| last.number);
            }
            Record::ExtensionsV6(extensions) => self.extensions_v6 = *extensions,
            Record::End {
                immutable_prefixes,
                coordination,
            } => {
                site.immutable_prefixes = immutable_prefixes;
                self.coordination = coordination;
                let publications = &mut Arc::make_mut(&mut self.coordination).publications;
                for (id, details) in context.publication_details.drain(..) {
                    Arc::make_mut(publications.get_mut(&id)?).details = Some(details);
                }
                self.rebuild_drafts(std::mem::take(&mut context.base_trees))
                    .ok()?;
            }
        }
        Some(())
    }
}
