//! The files of the disk tier. Decides nothing about what is kept.
//!
//! Records are appended to *packs*. A pack starts with a table of slots, each a segment ID, an offset
//! and a length in little-endian order, or zeros. A record is erased by punching a hole, and a pack is
//! deleted with its last record. Releases before 0.3 also kept records in files of their own, which
//! are read and erased but not written.

use std::{
    collections::hash_map::Entry,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{
    CWD, FallocateFlags, Mode, OFlags, ResolveFlags, fallocate, fcntl_setfl, openat2,
};

const MAX_PACK_SIZE: u32 = 128 << 20;
const SLOT_COUNT: u16 = 1024;
const SLOT_SIZE: usize = 16;
const TABLE_SIZE: u32 = SLOT_COUNT as u32 * SLOT_SIZE as u32;
/// Records are padded to a multiple of this, so that erasing one frees all its blocks.
const BLOCK_SIZE: usize = 4096;
const OPEN_FILE_COUNT: usize = 192;
/// Left to the previous process in a restart in place. One of release 0.2 overwrites existing packs.
const RESERVED_PACK_ID_COUNT: u32 = 8192;

type PackId = u32;

/// Where the record of a segment is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Location {
    pub segment_id: u64,
    pack_id: PackId,
    slot_index: u16,
    /// 0 for a file of its own, which has no `pack_id`.
    pub offset: u32,
    pub length: u32,
}

impl Location {
    pub fn of_file(segment_id: u64, length: u32) -> Self {
        Self {
            segment_id,
            pack_id: 0,
            slot_index: 0,
            offset: 0,
            length,
        }
    }

    fn get_pack_id(&self) -> Option<PackId> {
        (self.offset > 0).then_some(self.pack_id)
    }

    fn get_slot_offset(&self) -> u64 {
        u64::from(self.slot_index) * SLOT_SIZE as u64
    }

    fn encode_slot(&self) -> [u8; SLOT_SIZE] {
        let extent = u64::from(self.offset) | u64::from(self.length) << 32;
        (u128::from(self.segment_id) | u128::from(extent) << 64).to_le_bytes()
    }

    /// Returns `None` for an empty or damaged slot.
    fn decode_slot(pack_id: PackId, slot_index: u16, bytes: [u8; SLOT_SIZE]) -> Option<Self> {
        let bits = u128::from_le_bytes(bytes);
        let (offset, length) = ((bits >> 64) as u32, (bits >> 96) as u32);
        (offset >= TABLE_SIZE && offset.checked_add(length)? <= MAX_PACK_SIZE).then_some(Self {
            segment_id: bits as u64,
            pack_id,
            slot_index,
            offset,
            length,
        })
    }
}

struct Pack {
    /// Its records, and one more while it can be appended to.
    reference_count: usize,
    is_own: bool,
}

#[derive(Default)]
struct Packs {
    by_id: FxHashMap<PackId, Pack>,
    next_id: PackId,
    /// The end of each pack that has room and no writer, as a location of length 0.
    tails: Vec<Location>,
}

/// Methods other than [`Self::open_file`] wait for the disk.
pub(super) struct Storage {
    pub directory: PathBuf,
    packs: Mutex<Packs>,
    open_packs: quick_cache::sync::Cache<PackId, Arc<File>>,
}

impl Storage {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            packs: Mutex::default(),
            open_packs: quick_cache::sync::Cache::new(OPEN_FILE_COUNT),
        }
    }

    /// Fails instead of waiting for the disk, unless `may_wait`.
    pub fn open_file(&self, location: &Location, may_wait: bool) -> io::Result<Arc<File>> {
        let pack_id = location.get_pack_id();
        if let Some(file) = pack_id.and_then(|pack_id| self.open_packs.get(&pack_id)) {
            return Ok(file);
        }
        // An update of the access time would make a later read wait for the file system's journal.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
        let mut resolve_flags = ResolveFlags::empty();
        resolve_flags.set(ResolveFlags::CACHED, !may_wait);
        let path = self.get_path(location);
        let file = match openat2(CWD, &path, flags, Mode::empty(), resolve_flags) {
            // Only a file's owner may use O_NOATIME.
            Err(_) if may_wait => Arc::new(File::open(path)?),
            descriptor => Arc::new(descriptor?.into()),
        };
        if let Some(pack_id) = pack_id {
            self.open_packs.insert(pack_id, file.clone());
        }
        Ok(file)
    }

    /// Frees the space of packs that another process has deleted.
    pub fn close_files(&self) {
        self.open_packs.clear();
    }

    /// Appends as many of `records`, each a segment ID and the record's parts, as fit into one pack.
    /// Returns their locations, which are none if the pack was full. Calls may overlap.
    /// `buffer` is scratch space.
    pub fn append_records(
        &self,
        records: &[(u64, &[Bytes])],
        buffer: &mut Vec<u8>,
    ) -> io::Result<Vec<Location>> {
        let get_length = |parts: &[Bytes]| {
            (parts.iter().map(Bytes::len).sum::<usize>()).next_multiple_of(BLOCK_SIZE)
        };
        let buffer_start = align_buffer(
            buffer,
            records.iter().map(|(_, parts)| get_length(parts)).sum(),
        );
        let (file, start) = self.take_tail()?;
        let (mut tail, mut locations) = (start, Vec::new());
        for &(segment_id, parts) in records {
            let length = get_length(parts) as u32;
            if tail.slot_index == SLOT_COUNT || tail.offset + length > MAX_PACK_SIZE {
                break;
            }
            locations.push(Location {
                segment_id,
                length,
                ..tail
            });
            let buffer_end = buffer.len() + length as usize;
            parts.iter().for_each(|part| buffer.extend_from_slice(part));
            buffer.resize(buffer_end, 0);
            (tail.slot_index, tail.offset) = (tail.slot_index + 1, tail.offset + length);
        }
        // The slots come first, so that a crash leaves no content that a takedown cannot find.
        let table: Vec<_> = locations.iter().flat_map(Location::encode_slot).collect();
        let result = (file.write_all_at(&table, start.get_slot_offset())).and_then(|()| {
            // The content is in the memory tier, so it bypasses the page cache where that is possible.
            let _ = fcntl_setfl(&file, OFlags::DIRECT);
            file.write_all_at(&buffer[buffer_start..], start.offset.into())
        });
        if result.is_ok() {
            self.add_references(start.pack_id, locations.len());
        } else {
            let _ = fcntl_setfl(&file, OFlags::empty());
            let _ = file.set_len(start.offset.into());
            let _ = file.write_all_at(&vec![0; table.len()], start.get_slot_offset());
        }
        if result.is_ok() && locations.len() == records.len() {
            self.packs.lock().tails.push(tail);
        } else {
            self.release_pack(start.pack_id);
        }
        result.map(|()| locations)
    }

    /// Must be called once for each location that this storage has returned, or not at all.
    pub fn erase_record(&self, location: &Location) {
        let path = self.get_path(location);
        let Some(pack_id) = location.get_pack_id() else {
            return drop(fs::remove_file(path));
        };
        let (offset, length) = (location.offset.into(), location.length);
        let _ = File::options().write(true).open(path).and_then(|file| {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            // A takedown must also succeed where punching fails.
            fallocate(&file, flags, offset, length.into())
                .or_else(|_| file.write_all_at(&vec![0; length as usize], offset))?;
            file.write_all_at(&[0; SLOT_SIZE], location.get_slot_offset())
        });
        self.release_pack(pack_id);
    }

    /// Lists the records that satisfy `is_new` in the packs that other processes have modified since
    /// `min_time`, oldest first. The first call must precede any append.
    pub fn list_foreign_records(
        &self,
        min_time: SystemTime,
        is_new: impl Fn(&Location) -> bool,
    ) -> impl Iterator<Item = Location> {
        let parse_id = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let pack_id = PackId::from_str_radix(name.to_str()?.strip_suffix(".pack")?, 16).ok()?;
            (entry.metadata().ok()?.modified().ok()? >= min_time).then_some(pack_id)
        };
        let entries = list_directory(&self.directory.join("packs"));
        let mut pack_ids: Vec<_> = entries.filter_map(parse_id).collect();
        pack_ids.sort_unstable();
        let mut packs = self.packs.lock();
        pack_ids.retain(|pack_id| packs.by_id.get(pack_id).is_none_or(|pack| !pack.is_own));
        if packs.next_id == 0 {
            packs.next_id = (pack_ids.last().unwrap_or(&0)).wrapping_add(RESERVED_PACK_ID_COUNT);
        }
        pack_ids.into_iter().flat_map(move |pack_id| {
            let mut table = [[0; SLOT_SIZE]; SLOT_COUNT as usize];
            let _ = File::open(self.get_pack_path(pack_id))
                .and_then(|file| file.read_at(table.as_flattened_mut(), 0));
            let decode = |(index, bytes)| Location::decode_slot(pack_id, index, bytes);
            let locations = Vec::from_iter((0..).zip(table).filter_map(decode).filter(&is_new));
            // This deletes a pack without records.
            self.add_references(pack_id, locations.len() + 1);
            self.release_pack(pack_id);
            locations
        })
    }

    /// Lists the records with files of their own. Their names hold their sizes, so no inode is read.
    pub fn list_unpacked_records(&self) -> impl Iterator<Item = Location> + use<> {
        let parse_name = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let (segment_id, length) = name.to_str()?.split_once('-')?;
            let segment_id = u64::from_str_radix(segment_id, 16).ok()?;
            Some(Location::of_file(segment_id, length.parse().ok()?))
        };
        (list_directory(&self.directory).flat_map(|shard| list_directory(&shard.path())))
            .filter_map(parse_name)
    }

    /// Only the process that has created a pack appends to it.
    fn take_tail(&self) -> io::Result<(File, Location)> {
        let tail = self.packs.lock().tails.pop();
        if let Some(tail) = tail {
            match File::options().write(true).open(self.get_path(&tail)) {
                Ok(file) => return Ok((file, tail)),
                // The directory has been deleted.
                Err(_) => self.release_pack(tail.pack_id),
            }
        }
        fs::create_dir_all(self.directory.join("packs"))?;
        let mut packs = self.packs.lock();
        let (file, pack_id) = loop {
            packs.next_id = packs.next_id.wrapping_add(1);
            match File::create_new(self.get_pack_path(packs.next_id)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                result => break (result?, packs.next_id),
            }
        };
        let pack = Pack {
            reference_count: 1,
            is_own: true,
        };
        packs.by_id.insert(pack_id, pack);
        let tail = Location {
            pack_id,
            offset: TABLE_SIZE,
            ..Location::of_file(0, 0)
        };
        Ok((file, tail))
    }

    fn add_references(&self, pack_id: PackId, count: usize) {
        let mut packs = self.packs.lock();
        let pack = packs.by_id.entry(pack_id).or_insert(Pack {
            reference_count: 0,
            is_own: false,
        });
        pack.reference_count += count;
    }

    fn release_pack(&self, pack_id: PackId) {
        if let Entry::Occupied(mut pack) = self.packs.lock().by_id.entry(pack_id) {
            pack.get_mut().reference_count -= 1;
            if pack.get().reference_count > 0 {
                return;
            }
            pack.remove();
        }
        let _ = fs::remove_file(self.get_pack_path(pack_id));
        self.open_packs.remove(&pack_id);
    }

    fn get_pack_path(&self, pack_id: PackId) -> PathBuf {
        self.directory.join(format!("packs/{pack_id:08x}.pack"))
    }

    fn get_path(&self, location: &Location) -> PathBuf {
        let (id, length) = (location.segment_id, location.length);
        match location.get_pack_id() {
            Some(pack_id) => self.get_pack_path(pack_id),
            None => (self.directory).join(format!("{:02x}/{id:016x}-{length}", id >> 56)),
        }
    }
}

fn list_directory(path: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(path).into_iter().flatten().flatten()
}

/// Leaves only padding in `buffer`, so that `length` appended bytes are aligned for `O_DIRECT`.
/// Returns the padding's length.
fn align_buffer(buffer: &mut Vec<u8>, length: usize) -> usize {
    buffer.clear();
    buffer.reserve(length + BLOCK_SIZE);
    buffer.resize(buffer.as_ptr().addr().wrapping_neg() % BLOCK_SIZE, 0);
    buffer.len()
}
