//! Packs: files that each hold the small blobs of one batch (journal/origin-packs.md).
//!
//! Nothing is appended to a pack and no blob moves. A blob is erased in two steps: its table entry is
//! cleared and synced, and then its blocks become a hole. So after a power loss no entry names
//! erased content.

mod format;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Read},
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
};

use format::{BLOCK_SIZE, ENTRY_SIZE, Entry, get_table_size};
pub(crate) use format::{PackId, PackWriter, StagedPack};
use parking_lot::{Mutex, MutexGuard, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::{
    fs::{Advice, FallocateFlags, fadvise, fallocate},
    io::Errno,
};

use crate::{
    BlobRef,
    corruption::is_damage,
    damaged_directory::has_damaged_inode,
    io_mode::IoMode,
    layout::{create_directory_if_writable, ignore_not_found},
};

pub(crate) const PACK_DIRECTORY: &str = "packs";
const MAX_OPEN_PACKS: usize = 256;

/// Half of a blob's hash.
type Key = [u8; 16];

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Location {
    pack: PackId,
    first_block: u32,
    blob_size: u32,
}

impl Location {
    fn new(pack: PackId, entry: Entry) -> Self {
        Self {
            pack,
            first_block: entry.first_block,
            blob_size: entry.blob.size as u32,
        }
    }

    pub fn get_pack(&self) -> PackId {
        self.pack
    }

    /// Returns a path relative to the store's directory.
    pub fn format_pack_path(&self) -> String {
        format!("{PACK_DIRECTORY}/{}", self.pack)
    }

    pub fn get_offset(&self) -> u64 {
        u64::from(self.first_block) * BLOCK_SIZE
    }
}

pub(crate) struct Packs {
    directory: PathBuf,
    /// False if `directory` had a damaged inode, so that its packs are unknown.
    is_writable: bool,
    /// The *live* entries. A shard's lock is never held during I/O.
    index: [RwLock<FxHashMap<Key, Location>>; 256],
    /// Held during every change of `index` or of a pack.
    state: Mutex<State>,
    open_files: quick_cache::sync::Cache<PackId, Arc<File>>,
}

#[derive(Default)]
struct State {
    live_counts: BTreeMap<PackId, usize>,
    /// The packs that may have content which is not live.
    dirty_packs: BTreeSet<PackId>,
    /// The packs whose table could not be read. None of their content is live.
    unreadable_packs: BTreeSet<PackId>,
    last_sequence: u32,
}

impl State {
    fn release_entry(&mut self, pack: PackId) {
        *self.live_counts.entry(pack).or_insert(1) -= 1;
        self.dirty_packs.insert(pack);
    }
}

fn get_key(blob: BlobRef) -> Key {
    std::array::from_fn(|index| blob.hash.0[16 + index])
}

impl Packs {
    /// Reads the table of every pack in `directory`, which it creates if necessary.
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        let (mut ids, is_writable) = (BTreeSet::new(), !has_damaged_inode(&directory));
        if is_writable && create_directory_if_writable(&directory)? {
            for entry in fs::read_dir(&directory)? {
                ids.extend(entry?.file_name().to_str().and_then(PackId::parse));
            }
        }
        let packs = Self {
            directory,
            is_writable,
            index: std::array::from_fn(|_| RwLock::default()),
            state: Mutex::default(),
            open_files: quick_cache::sync::Cache::new(MAX_OPEN_PACKS),
        };
        for id in ids {
            let mut state = packs.state.lock();
            state.last_sequence = id.sequence;
            if let Some(entries) = packs.read_entries(id)? {
                packs.insert_entries(&mut state, id, &entries);
            } else {
                state.unreadable_packs.insert(id);
            }
        }
        Ok(packs)
    }

    pub fn is_writable(&self) -> bool {
        self.is_writable
    }

    /// Makes no system call.
    pub fn find_blob(&self, blob: BlobRef) -> Option<Location> {
        let location = *self.get_shard(blob).read().get(&get_key(blob))?;
        (u64::from(location.blob_size) == blob.size).then_some(location)
    }

    pub fn open_pack(
        &self,
        store_directory: &File,
        location: Location,
        mode: IoMode,
    ) -> io::Result<Arc<File>> {
        if let Some(file) = self.open_files.get(&location.pack) {
            return Ok(file);
        }
        let file = Arc::new(mode.open_file(store_directory, &location.format_pack_path())?);
        // Read-ahead would load unrelated blobs.
        fadvise(&file, 0, None, Advice::Random)?;
        self.open_files.insert(location.pack, file.clone());
        Ok(file)
    }

    /// Makes the blobs of `pack` durable and readable, in place of packed copies of them.
    pub fn commit_pack(&self, pack: StagedPack) -> io::Result<()> {
        let mut state = self.state.lock();
        state.last_sequence += 1;
        let id = PackId {
            sequence: state.last_sequence,
            entry_count: pack.entry_count,
        };
        fs::hard_link(&pack.path, self.get_path(id))?;
        (File::open(&self.directory).and_then(|directory| directory.sync_all()))
            .inspect_err(|_| state.dirty_packs.extend([id]))?;
        let replaced_packs = self.insert_entries(&mut state, id, &pack.entries);
        self.clear_replaced_entries(replaced_packs)
    }

    /// Durably removes the packed copies of `blobs`, which files have replaced.
    pub fn remove_replaced_blobs(&self, blobs: &[BlobRef]) -> io::Result<()> {
        let mut state = self.state.lock();
        let packs = (blobs.iter()).filter_map(|blob| self.remove_entry(&mut state, *blob));
        self.clear_replaced_entries(packs.collect())
    }

    /// Until [`Self::erase_pack`], a restart undoes this.
    pub fn remove_blob(&self, blob: BlobRef) {
        self.remove_entry(&mut self.state.lock(), blob);
    }

    pub fn list_packs(&self) -> Vec<PackId> {
        Vec::from_iter(self.state.lock().live_counts.keys().copied())
    }

    /// Lists the live blobs of pack `id`, and removes those whose entry or pack is lost.
    pub fn list_blobs(&self, id: PackId) -> io::Result<Vec<BlobRef>> {
        self.run_locked(|state| {
            // It has been erased since it was listed.
            if !state.live_counts.contains_key(&id) {
                return Ok(Vec::new());
            }
            let Some(mut entries) = self.read_entries(id)? else {
                // The failure may be transient, so the file stays for `reload_unreadable_packs`.
                self.remove_lost_entries(state, id, &[]);
                state.live_counts.remove(&id);
                state.dirty_packs.remove(&id);
                state.unreadable_packs.insert(id);
                return Ok(Vec::new());
            };
            entries.retain(|entry| self.is_live(id, *entry));
            self.remove_lost_entries(state, id, &entries);
            Ok(Vec::from_iter(entries.iter().map(|entry| entry.blob)))
        })
    }

    pub fn list_unreadable_packs(&self) -> Vec<PathBuf> {
        let state = self.state.lock();
        Vec::from_iter(state.unreadable_packs.iter().map(|id| self.get_path(*id)))
    }

    /// Makes live the blobs of unreadable packs that can be read now and satisfy `is_missing`.
    /// Returns whether any pack could be read.
    pub fn reload_unreadable_packs(&self, is_missing: impl Fn(BlobRef) -> bool) -> bool {
        let ids = self.state.lock().unreadable_packs.clone();
        let mut has_reloaded = false;
        for id in ids {
            if let Ok(Some(mut entries)) = self.read_entries(id)
                && let mut state = self.state.lock()
                && state.unreadable_packs.remove(&id)
            {
                entries.retain(|entry| is_missing(entry.blob));
                self.insert_entries(&mut state, id, &entries);
                has_reloaded = true;
            }
        }
        has_reloaded
    }

    pub fn remove_unreadable_packs(&self, paths: &[PathBuf]) {
        let (state, paths) = (&mut *self.state.lock(), FxHashSet::from_iter(paths));
        let ids = (state.unreadable_packs).extract_if(.., |id| paths.contains(&self.get_path(*id)));
        state.dirty_packs.extend(ids);
    }

    /// Each step of the iterator erases what is not live in one pack.
    pub fn erase_removed_blobs(&self) -> impl Iterator<Item = io::Result<()>> {
        let ids = self.state.lock().dirty_packs.clone();
        ids.into_iter()
            .map(|id| self.run_locked(|state| self.erase_pack(state, id)))
    }

    /// Runs one step of a loop over the packs. An unfair unlock would let that loop starve commits.
    fn run_locked<T>(&self, step: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let output = step(&mut state);
        MutexGuard::unlock_fair(state);
        output
    }

    fn erase_pack(&self, state: &mut State, id: PackId) -> io::Result<()> {
        if !state.dirty_packs.contains(&id) {
            return Ok(());
        }
        let live_entries = match state.live_counts.get(&id) {
            Some(1..) => self.clear_dead_entries(id)?,
            _ => Vec::new(),
        };
        self.remove_lost_entries(state, id, &live_entries);
        if live_entries.is_empty() {
            ignore_not_found(fs::remove_file(self.get_path(id)))?;
            self.open_files.remove(&id);
            state.live_counts.remove(&id);
        } else {
            let file = File::options().write(true).open(self.get_path(id))?;
            let mut offset = get_table_size(id.entry_count).next_multiple_of(BLOCK_SIZE);
            for range in live_entries.iter().map(Entry::get_range) {
                erase_range(&file, offset..range.start)?;
                offset = range.end;
            }
            erase_range(&file, offset..file.metadata()?.len())?;
        }
        state.dirty_packs.remove(&id);
        Ok(())
    }

    /// A replaced copy may be corrupt, so a restart must not find it again.
    fn clear_replaced_entries(&self, packs: BTreeSet<PackId>) -> io::Result<()> {
        (packs.into_iter()).try_for_each(|id| self.clear_dead_entries(id).map(drop))
    }

    /// Durably clears the entries of a pack that are not live, and returns the others.
    fn clear_dead_entries(&self, id: PackId) -> io::Result<Vec<Entry>> {
        let file = match File::options()
            .read(true)
            .write(true)
            .open(self.get_path(id))
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            file => file?,
        };
        let (mut table, mut live_entries) = (read_table(&file, id)?, Vec::new());
        for bytes in table.as_chunks_mut().0 {
            match Entry::decode(bytes).filter(|entry| self.is_live(id, *entry)) {
                Some(entry) => live_entries.push(entry),
                None => *bytes = [0; ENTRY_SIZE],
            }
        }
        // A torn write leaves the bytes of the live entries as they were.
        file.write_all_at(&table, 0)?;
        file.sync_data()?;
        Ok(live_entries)
    }

    /// Returns the valid entries whose content is within the file, or `None` if the pack is missing
    /// or the device cannot read its table.
    fn read_entries(&self, id: PackId) -> io::Result<Option<Vec<Entry>>> {
        let result = File::open(self.get_path(id)).and_then(|file| {
            let (table, file_size) = (read_table(&file, id)?, file.metadata()?.len());
            let entries = table.as_chunks().0.iter().filter_map(Entry::decode);
            Ok(Vec::from_iter(
                entries.filter(|entry| entry.get_range().end <= file_size),
            ))
        });
        match result {
            Ok(entries) => Ok(Some(entries)),
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => Ok(None),
            Err(error) => {
                let message = format!("{}: {error}", self.get_path(id).display());
                Err(io::Error::new(error.kind(), message))
            }
        }
    }

    /// Returns the packs that had a live copy of one of `entries`.
    fn insert_entries(&self, state: &mut State, id: PackId, entries: &[Entry]) -> BTreeSet<PackId> {
        state.live_counts.insert(id, entries.len());
        // A process may have died between the two steps of an erasure.
        (state.dirty_packs).extend((entries.len() < id.entry_count as usize).then_some(id));
        let replaced_packs = entries.iter().filter_map(|entry| {
            let mut shard = self.get_shard(entry.blob).write();
            let replaced = shard.insert(get_key(entry.blob), Location::new(id, *entry))?;
            state.release_entry(replaced.pack);
            Some(replaced.pack)
        });
        replaced_packs.collect()
    }

    fn remove_entry(&self, state: &mut State, blob: BlobRef) -> Option<PackId> {
        let pack = self.find_blob(blob)?.pack;
        self.get_shard(blob).write().remove(&get_key(blob));
        state.release_entry(pack);
        Some(pack)
    }

    /// `found` are the live entries that the pack's table still has.
    fn remove_lost_entries(&self, state: &mut State, id: PackId, found: &[Entry]) {
        let live_count = state.live_counts.get_mut(&id);
        let Some(live_count) = live_count.filter(|count| **count > found.len()) else {
            return;
        };
        *live_count = found.len();
        state.dirty_packs.insert(id);
        let keys = FxHashSet::from_iter(found.iter().map(|entry| get_key(entry.blob)));
        for shard in &self.index {
            (shard.write()).retain(|key, location| location.pack != id || keys.contains(key));
        }
    }

    fn is_live(&self, id: PackId, entry: Entry) -> bool {
        self.find_blob(entry.blob) == Some(Location::new(id, entry))
    }

    fn get_shard(&self, blob: BlobRef) -> &RwLock<FxHashMap<Key, Location>> {
        &self.index[usize::from(blob.hash.0[0])]
    }

    fn get_path(&self, id: PackId) -> PathBuf {
        self.directory.join(id.to_string())
    }
}

fn read_table(file: &File, id: PackId) -> io::Result<Vec<u8>> {
    let size = get_table_size(id.entry_count).min(file.metadata()?.len());
    let mut table = Vec::with_capacity(size as usize);
    fadvise(file, 0, None, Advice::Random)?;
    file.take(size).read_to_end(&mut table)?;
    Ok(table)
}

fn erase_range(file: &File, range: Range<u64>) -> io::Result<()> {
    if range.is_empty() {
        return Ok(());
    }
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    match fallocate(file, flags, range.start, range.end - range.start) {
        // Taken-down content must also leave a file system without holes.
        Err(Errno::OPNOTSUPP) => (range.step_by(BLOCK_SIZE as usize))
            .try_for_each(|offset| file.write_all_at(&[0; BLOCK_SIZE as usize], offset)),
        result => Ok(result?),
    }
}
