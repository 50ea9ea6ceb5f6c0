//! The files of the disk tier. Decides nothing about what is kept.
//!
//! Records are appended to *packs*. A pack starts with a table of slots, each a segment ID, an offset
//! and a length in little-endian order, or zeros. A record is erased by punching a hole, and a pack is
//! deleted with its last record. Releases before 0.3 also kept records in files of their own, which
//! are read and erased but not written.
//!
//! A takedown finds content only through its slot, so content without one is erased when a pack is
//! indexed, and an erasure that fails is repeated. A slot counts only if it matches its checksum in the
//! block after the table. Releases up to 0.3.0 neither write nor read that block.

use std::{
    collections::hash_map::Entry,
    fs::{self, File},
    io::{self, ErrorKind, IoSliceMut},
    ops::{BitXor, Range},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::SystemTime,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::{
    fs::{
        CWD, FallocateFlags, Mode, OFlags, ResolveFlags, SeekFrom, fallocate, fcntl_setfl, openat2,
        seek,
    },
    io::{Errno, ReadWriteFlags, preadv2},
};

use super::direct_write::{get_padded_length, write_records};

const MAX_PACK_SIZE: u32 = 128 << 20;
const SLOT_COUNT: u16 = 1024;
const SLOT_SIZE: usize = 16;
const TABLE_SIZE: u32 = SLOT_COUNT as u32 * SLOT_SIZE as u32;
/// Records are padded to a multiple of this, so that erasing one frees all its blocks.
pub(super) const BLOCK_SIZE: usize = 4096;
/// Starts the block of checksums, which has two bytes for each slot.
const CHECKSUM_MARKER: [u8; 16] = *b"\0slot checksums\0";
const FIRST_RECORD_OFFSET: u32 = TABLE_SIZE + BLOCK_SIZE as u32;
const OPEN_FILE_COUNT: usize = 192;
/// Left to the previous process in a restart in place.
const RESERVED_PACK_ID_COUNT: u32 = 8192;

pub(super) type PackId = u32;

/// Where the record of a segment is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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

    pub fn get_pack_id(&self) -> Option<PackId> {
        (self.offset > 0).then_some(self.pack_id)
    }

    fn get_range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }

    fn get_slot_offset(&self) -> u64 {
        u64::from(self.slot_index) * SLOT_SIZE as u64
    }

    fn encode_slot(&self) -> [u8; SLOT_SIZE] {
        let extent = u64::from(self.offset) | u64::from(self.length) << 32;
        (u128::from(self.segment_id) | u128::from(extent) << 64).to_le_bytes()
    }

    /// Covers only the segment ID. A takedown also erases a record whose offset or length is damaged.
    fn compute_checksum(&self) -> [u8; 2] {
        let words = [0, 16, 32, 48].map(|shift| (self.segment_id >> shift) as u16);
        (words.into_iter().fold(0u16, BitXor::bitxor)).to_le_bytes()
    }

    fn get_checksum_offset(&self) -> u64 {
        u64::from(TABLE_SIZE) + CHECKSUM_MARKER.len() as u64 + 2 * u64::from(self.slot_index)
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
    /// The packs with unpadded records, which release 0.2 wrote.
    unpadded_ids: FxHashSet<PackId>,
    /// The packs without checksums of their slots, which releases up to 0.3.0 wrote.
    unchecked_ids: FxHashSet<PackId>,
    /// Each still has its reference to its pack.
    failed_erasures: Vec<Location>,
}

/// Methods other than [`Self::open_file`] wait for the disk.
pub(super) struct Storage {
    pub directory: PathBuf,
    /// False where the directory's absence can mean that its disk is unmounted.
    may_recreate: bool,
    packs: Mutex<Packs>,
    open_packs: quick_cache::sync::Cache<PackId, Arc<File>>,
    /// The file system has `RWF_NOWAIT`. On others, such as FUSE and NFS, even `open` and `close` can wait.
    supports_nowait: AtomicBool,
}

impl Storage {
    pub fn new(directory: PathBuf, may_recreate: bool) -> Self {
        Self {
            directory,
            may_recreate,
            packs: Mutex::default(),
            open_packs: quick_cache::sync::Cache::new(OPEN_FILE_COUNT),
            supports_nowait: false.into(),
        }
    }

    /// Fails instead of waiting for the disk, unless `may_wait`.
    pub fn open_file(&self, location: &Location, may_wait: bool) -> io::Result<Arc<File>> {
        if !may_wait && !self.supports_nowait.load(Relaxed) {
            return Err(ErrorKind::WouldBlock.into());
        }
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
        self.probe_file_system(&file);
        if let Some(pack_id) = pack_id {
            self.open_packs.insert(pack_id, file.clone());
        }
        Ok(file)
    }

    fn probe_file_system(&self, file: &File) {
        let read_byte = || {
            preadv2(
                file,
                &mut [IoSliceMut::new(&mut [0])],
                0,
                ReadWriteFlags::NOWAIT,
            )
        };
        if !self.supports_nowait.load(Relaxed) && matches!(read_byte(), Ok(_) | Err(Errno::AGAIN)) {
            self.supports_nowait.store(true, Relaxed);
        }
    }

    /// Frees the space of packs that an operator or another process has deleted.
    pub fn close_files(&self) {
        self.open_packs.clear();
    }

    /// Appends as many of `records`, each a segment ID and the record's parts, as fit into one pack.
    /// Returns their locations, which are none if the pack was full. Calls may overlap.
    /// `buffer` is scratch space.
    pub fn append_records(
        &self,
        records: &[(u64, Vec<Bytes>)],
        buffer: &mut Vec<u8>,
    ) -> io::Result<Vec<Location>> {
        let (file, start) = self.take_tail()?;
        let (mut tail, mut locations) = (start, Vec::new());
        for &(segment_id, ref parts) in records {
            let length = get_padded_length(parts) as u32;
            if tail.slot_index == SLOT_COUNT || tail.offset + length > MAX_PACK_SIZE {
                break;
            }
            locations.push(Location {
                segment_id,
                length,
                ..tail
            });
            (tail.slot_index, tail.offset) = (tail.slot_index + 1, tail.offset + length);
        }
        // The slots come first, so that another process never finds this content without them.
        let table: Vec<_> = locations.iter().flat_map(Location::encode_slot).collect();
        let result = write_checksums(&file, start, &locations).and_then(|()| {
            file.write_all_at(&table, start.get_slot_offset())?;
            // The content is in the memory tier, so it bypasses the page cache where that is possible.
            let _ = fcntl_setfl(&file, OFlags::DIRECT);
            let parts = (records[..locations.len()].iter()).map(|(_, parts)| &parts[..]);
            write_records(&file, start.offset.into(), parts, buffer)
        });
        if result.is_ok() {
            self.add_references(start.pack_id, locations.len());
        } else if file.set_len(start.offset.into()).is_ok() {
            let _ = fcntl_setfl(&file, OFlags::empty());
            let _ = file.write_all_at(&vec![0; table.len()], start.get_slot_offset());
        } else {
            self.add_references(start.pack_id, locations.len());
            (locations.iter()).for_each(|location| self.erase_record(location));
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
        let result = match location.get_pack_id() {
            None => fs::remove_file(path),
            Some(_) => File::options().write(true).open(path).and_then(|file| {
                // The slot comes first, so that another process does not take the hole for corruption.
                let _ = file.write_all_at(&[0; SLOT_SIZE], location.get_slot_offset());
                erase_range(&file, location.get_range())
            }),
        };
        if result.is_err_and(|error| !is_absence(&error)) {
            self.packs.lock().failed_erasures.push(*location);
        } else if let Some(pack_id) = location.get_pack_id() {
            self.release_pack(pack_id);
        }
    }

    /// Returns the number of records that are still not erased.
    pub fn retry_erasures(&self) -> usize {
        let locations = std::mem::take(&mut self.packs.lock().failed_erasures);
        (locations.iter()).for_each(|location| self.erase_record(location));
        self.packs.lock().failed_erasures.len()
    }

    /// Returns the packs of release 0.2 that have been indexed since the last call.
    pub fn take_unpadded_pack_ids(&self) -> FxHashSet<PackId> {
        std::mem::take(&mut self.packs.lock().unpadded_ids)
    }

    /// Returns the packs in which a damaged segment ID goes unnoticed.
    pub fn list_unchecked_pack_ids(&self) -> FxHashSet<PackId> {
        let Packs {
            by_id,
            unchecked_ids,
            ..
        } = &mut *self.packs.lock();
        unchecked_ids.retain(|pack_id| by_id.contains_key(pack_id));
        unchecked_ids.clone()
    }

    /// Whether the slot of `location` in `file` no longer names it, because another process has erased it.
    pub fn is_record_erased(file: &File, location: &Location) -> bool {
        let mut slot = [0; SLOT_SIZE];
        location.get_pack_id().is_some()
            && (file.read_exact_at(&mut slot, location.get_slot_offset())).is_ok()
            && slot != location.encode_slot()
    }

    /// Lists the packs that other processes have modified since `min_time`, oldest first. The first
    /// call must precede any append.
    pub fn list_foreign_packs(&self, min_time: SystemTime) -> io::Result<Vec<PackId>> {
        let parse_id = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let pack_id = PackId::from_str_radix(name.to_str()?.strip_suffix(".pack")?, 16).ok()?;
            let modified_at = entry.metadata().and_then(|metadata| metadata.modified());
            (!modified_at.is_ok_and(|time| time < min_time)).then_some(pack_id)
        };
        let entries = match fs::read_dir(self.directory.join("packs")) {
            Err(error) if is_absence(&error) => Vec::new(),
            entries => entries?.collect::<io::Result<_>>()?,
        };
        let mut pack_ids = Vec::from_iter(entries.into_iter().filter_map(parse_id));
        pack_ids.sort_unstable();
        let mut packs = self.packs.lock();
        pack_ids.retain(|pack_id| packs.by_id.get(pack_id).is_none_or(|pack| !pack.is_own));
        if packs.next_id == 0 {
            // After the directory's deletion, a predecessor still erases records by their old pack IDs.
            let last_id =
                (pack_ids.last().copied()).unwrap_or_else(|| rand::random::<PackId>() / 2);
            packs.next_id = last_id.wrapping_add(RESERVED_PACK_ID_COUNT);
        }
        Ok(pack_ids)
    }

    /// Lists the records of a pack that satisfy `is_new`. If `may_erase`, it also erases the content
    /// that has no slot, and deletes a pack whose table is damaged or empty.
    pub fn list_records(
        &self,
        pack_id: PackId,
        may_erase: bool,
        is_new: impl Fn(&Location) -> bool,
    ) -> io::Result<Vec<Location>> {
        let path = self.get_pack_path(pack_id);
        let file = match File::options().read(true).write(may_erase).open(&path) {
            Err(error) if is_absence(&error) => return Ok(Vec::new()),
            file => file?,
        };
        self.probe_file_system(&file);
        // Content that is appended after this call has its slot in a later version of the table.
        let file_size = file.metadata()?.len();
        let (mut locations, table_size) = read_table(&file, pack_id).unwrap_or_default();
        if may_erase && locations.is_empty() {
            fs::remove_file(path)?;
        } else if may_erase {
            erase_gaps(&file, table_size, file_size, &locations)?;
        }
        if (locations.iter()).any(|location| !location.length.is_multiple_of(BLOCK_SIZE as u32)) {
            self.packs.lock().unpadded_ids.insert(pack_id);
        }
        if table_size == TABLE_SIZE {
            self.packs.lock().unchecked_ids.insert(pack_id);
        }
        locations.retain(is_new);
        if !locations.is_empty() {
            self.add_references(pack_id, locations.len());
        }
        Ok(locations)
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
        let mut builder = fs::DirBuilder::new();
        match (builder.recursive(self.may_recreate)).create(self.directory.join("packs")) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => result?,
        }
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
            offset: FIRST_RECORD_OFFSET,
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

/// Must precede the slots of `locations`, which begin at `start`.
fn write_checksums(file: &File, start: Location, locations: &[Location]) -> io::Result<()> {
    if start.slot_index == 0 {
        file.write_all_at(&CHECKSUM_MARKER, TABLE_SIZE.into())?;
    }
    let checksums = Vec::from_iter(locations.iter().flat_map(Location::compute_checksum));
    file.write_all_at(&checksums, start.get_checksum_offset())
}

/// Returns the records and the table's size with any checksums, or `None` if the table is unreadable
/// or has a slot that cannot be decoded.
fn read_table(file: &File, pack_id: PackId) -> Option<(Vec<Location>, u32)> {
    let mut table = [[0; SLOT_SIZE]; SLOT_COUNT as usize];
    file.read_exact_at(table.as_flattened_mut(), 0).ok()?;
    let slots = (0..).zip(table).filter(|(_, slot)| *slot != [0; SLOT_SIZE]);
    let mut locations: Vec<_> = (slots
        .map(|(index, slot)| Location::decode_slot(pack_id, index, slot)))
    .collect::<Option<_>>()?;
    let mut block = [0; BLOCK_SIZE];
    let has_block = locations
        .iter()
        .all(|location| location.offset >= FIRST_RECORD_OFFSET)
        && file.read_exact_at(&mut block, TABLE_SIZE.into()).is_ok();
    let Some(checksums) = block.strip_prefix(&CHECKSUM_MARKER).filter(|_| has_block) else {
        return Some((locations, TABLE_SIZE));
    };
    let checksums = checksums.as_chunks().0;
    locations.retain(|location| {
        checksums[usize::from(location.slot_index)] == location.compute_checksum()
    });
    Some((locations, FIRST_RECORD_OFFSET))
}

/// Erases the data below `file_size` that none of `locations` covers. A power loss leaves such data,
/// because content bypasses the page cache and slots do not.
fn erase_gaps(
    file: &File,
    table_size: u32,
    file_size: u64,
    locations: &[Location],
) -> io::Result<()> {
    let mut ranges = Vec::from_iter(locations.iter().map(Location::get_range));
    ranges.sort_unstable_by_key(|range| range.start);
    let mut gap_start = u64::from(table_size);
    for range in ranges
        .into_iter()
        .chain(std::iter::once(file_size..file_size))
    {
        let gap_end = range.start.min(file_size);
        if gap_start < gap_end {
            // Most gaps are the holes of evicted records.
            let data_start =
                seek(file, SeekFrom::Data(gap_start)).or_else(|error| match error {
                    Errno::NXIO => Ok(gap_end),
                    error => Err(error),
                })?;
            if data_start < gap_end {
                erase_range(file, data_start..gap_end)?;
            }
        }
        gap_start = gap_start.max(range.end);
    }
    Ok(())
}

fn erase_range(file: &File, Range { start, end }: Range<u64>) -> io::Result<()> {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    // A takedown must also succeed where punching fails.
    fallocate(file, flags, start, end - start)
        .or_else(|_| file.write_all_at(&vec![0; (end - start) as usize], start))
}

fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

fn list_directory(path: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(path).into_iter().flatten().flatten()
}
