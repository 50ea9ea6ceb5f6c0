//! Snapshot format: a version, then length-prefixed blocks of postcard records.
//!
//! Each generation is stored as its difference from the previous one, so a loaded state shares
//! memory between generations as the saved one did.

use std::{
    collections::BTreeSet,
    io::{self, Read, Write},
    ops::ControlFlow,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{
    CatalogPath, CatalogState, Coordination, Entry, Extensions, FormatVersion, Generation, Tree,
    site::SymlinkTargets,
    tree::{Kind, Node},
};

const BLOCK_SIZE: usize = 256 * 1024;

/// The variants after `End` are written only in format 2.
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
    SymlinkTargets(CatalogPath, SymlinkTargets),
    End {
        immutable_prefixes: Arc<BTreeSet<CatalogPath>>,
        coordination: Arc<Coordination>,
    },
    MinDate(u64),
    Extensions(Box<Extensions>),
}

#[derive(Serialize, Deserialize)]
struct StoredNode {
    entry: Entry,
    created: u64,
    modified_after_creation: u64,
}

struct RecordWriter<W> {
    output: W,
    block: Vec<u8>,
}

impl<W: Write> RecordWriter<W> {
    fn write_record(&mut self, record: &Record) -> io::Result<()> {
        postcard::to_extend(record, &mut self.block).map_err(describe_invalid_data)?;
        if self.block.len() >= BLOCK_SIZE || matches!(record, Record::End { .. }) {
            self.output
                .write_all(&(self.block.len() as u64).to_le_bytes())?;
            self.output.write_all(&self.block)?;
            self.block.clear();
        }
        Ok(())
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
                self.write_record(&record)
                    .map_or_else(ControlFlow::Break, ControlFlow::Continue)
            });
        result.break_value().map_or(Ok(()), Err)
    }
}

fn describe_invalid_data(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("catalog snapshot: {cause}"),
    )
}

fn read_integer(input: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    input.read_exact(&mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}

impl CatalogState {
    pub fn write_snapshot(&self, mut output: impl Write) -> io::Result<()> {
        output.write_all(&self.format_version.0.to_le_bytes())?;
        let mut writer = RecordWriter {
            output,
            block: Vec::new(),
        };
        let mut previous = &Tree::default();
        for (_, retained) in self.generations.iter() {
            writer.write_differences(previous, &retained.tree)?;
            previous = &retained.tree;
            writer.write_record(&Record::Generation {
                generation: Generation::clone(retained),
                modified: retained.tree.0.modified,
            })?;
        }
        for (path_hash, fingerprint) in self.site.former_contents.iter() {
            writer.write_record(&Record::FormerContent(
                path_hash.to_le_bytes(),
                fingerprint.to_le_bytes(),
            ))?;
        }
        for (path, targets) in self.site.symlink_targets.iter() {
            writer.write_record(&Record::SymlinkTargets(path.clone(), targets.clone()))?;
        }
        if self.format_version >= FormatVersion::SECOND {
            writer.write_record(&Record::MinDate(self.site.min_date))?;
            writer.write_record(&Record::Extensions(self.extensions.clone().into()))?;
        }
        writer.write_record(&Record::End {
            immutable_prefixes: self.site.immutable_prefixes.clone(),
            coordination: self.coordination.clone(),
        })?;
        writer.output.flush()
    }

    /// Reads exactly the bytes that `write_snapshot` wrote. The caller verifies their integrity.
    pub fn read_snapshot(mut input: impl Read) -> io::Result<Self> {
        let version = FormatVersion(read_integer(&mut input)?);
        if !(FormatVersion::FIRST..=FormatVersion::LATEST).contains(&version) {
            return Err(describe_invalid_data(format_args!(
                "format version {version} is unknown; this build reads up to version {}",
                FormatVersion::LATEST
            )));
        }
        let (mut state, mut path, mut block) = (Self::default(), Vec::new(), Vec::new());
        state.format_version = version;
        loop {
            let block_size = read_integer(&mut input)?;
            block.clear();
            input.by_ref().take(block_size).read_to_end(&mut block)?;
            let mut remaining = &block[..];
            while !remaining.is_empty() {
                let record;
                (record, remaining) =
                    postcard::take_from_bytes(remaining).map_err(describe_invalid_data)?;
                let is_last = matches!(record, Record::End { .. });
                state
                    .load_record(record, &mut path)
                    .ok_or_else(|| describe_invalid_data("inconsistent record"))?;
                if is_last {
                    return Ok(state);
                }
            }
        }
    }

    fn load_record(&mut self, record: Record, path: &mut Vec<u8>) -> Option<()> {
        let site = &mut self.site;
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
                    if let Kind::Directory(directory, _) = &mut node.kind {
                        if let Some(existing) =
                            site.tree.0.get_node(path).and_then(Node::as_directory)
                        {
                            *directory = existing.clone();
                        }
                        Arc::make_mut(directory).modified = stored
                            .created
                            .saturating_add(stored.modified_after_creation);
                    }
                    node
                });
                Arc::make_mut(&mut site.tree.0).set_node(path, node, 0)?;
            }
            Record::Generation {
                mut generation,
                modified,
            } => {
                Arc::make_mut(&mut site.tree.0).modified = modified;
                generation.tree = site.tree.clone();
                self.generation = generation.summary.generation;
                Arc::make_mut(&mut self.generations).insert(self.generation, Arc::new(generation));
            }
            Record::FormerContent(path_hash, fingerprint) => {
                Arc::make_mut(&mut site.former_contents).insert(
                    u64::from_le_bytes(path_hash),
                    u64::from_le_bytes(fingerprint),
                );
            }
            Record::SymlinkTargets(path, targets) => {
                Arc::make_mut(&mut site.symlink_targets).insert(path, targets);
            }
            Record::MinDate(date) => site.min_date = date,
            Record::Extensions(extensions) => self.extensions = *extensions,
            Record::End {
                immutable_prefixes,
                coordination,
            } => {
                site.immutable_prefixes = immutable_prefixes;
                self.coordination = coordination;
                for (id, publication) in &mut Arc::make_mut(&mut self.coordination).publications {
                    if id.base_generation == self.generation {
                        let publication = Arc::make_mut(publication);
                        publication.draft = site.clone();
                        for change in publication.batches.iter().flat_map(|batch| batch.iter()) {
                            publication
                                .draft
                                .apply_change(change, publication.date)
                                .ok()?;
                        }
                    }
                }
            }
        }
        Some(())
    }
}
