//! Packs: append-only files that hold many small segments, so that storing one creates no file.
//!
//! A pack starts with a table of slots, each a segment ID, an offset and a length in little-endian
//! order, or zeros. The records follow, each in the format of a segment's file. Segments that this
//! edge owns for its region have packs of their own, and each class is evicted oldest first.

use std::{
    collections::{HashSet, VecDeque},
    fs::{self, File},
    io::{self, IoSlice, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use super::segment_file::write_all_slices;

/// Exceeds the size of any segment's file.
pub(super) const PACK_SIZE: u32 = 8 << 20;
/// Bounds the index to one entry per 8 KiB of disk.
const SLOT_COUNT: usize = 1024;
const SLOT_SIZE: usize = 16;
const TABLE_SIZE: u32 = (SLOT_COUNT * SLOT_SIZE) as u32;
/// Shards keep the growth of an index of millions from blocking lookups.
const SHARD_COUNT: usize = 64;

/// The packs of a class that a predecessor can still create before its IDs meet this process's.
const RESERVED_PACK_COUNT: u32 = 4096;

/// Increases with each pack of a class. The lowest bit is the class: 1 for owned segments.
pub(super) type PackId = u32;

/// A small segment on its way into a pack.
pub(super) struct Record {
    pub segment_id: u64,
    pub is_owned: bool,
    /// The content and the trailer.
    pub parts: [Bytes; 2],
}

impl Record {
    pub fn get_length(&self) -> u32 {
        (self.parts[0].len() + self.parts[1].len()) as u32
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Slot {
    segment_id: u64,
    offset: u32,
    length: u32,
}

impl Slot {
    fn encode(&self) -> [u8; SLOT_SIZE] {
        (u128::from(self.segment_id)
            | u128::from(self.offset) << 64
            | u128::from(self.length) << 96)
            .to_le_bytes()
    }

    /// Returns `None` for an empty or damaged slot.
    fn decode(bytes: [u8; SLOT_SIZE]) -> Option<Self> {
        let bits = u128::from_le_bytes(bytes);
        let (offset, length) = ((bits >> 64) as u32, (bits >> 96) as u32);
        (offset >= TABLE_SIZE && offset.checked_add(length)? <= PACK_SIZE).then_some(Self {
            segment_id: bits as u64,
            offset,
            length,
        })
    }
}

struct Entry {
    pack_id: PackId,
    offset: u32,
    slot_index: u16,
    has_hit: AtomicBool,
}

/// The packs of one class.
#[derive(Default)]
struct Log {
    /// Oldest first.
    pack_ids: VecDeque<PackId>,
    created_count: u32,
    /// The packs that a predecessor may still append to.
    foreign_ids: Vec<PackId>,
    /// The next slot and offset of the newest pack, if this process created it.
    tail: Option<(usize, u32)>,
}

/// Methods other than [`Self::find_record`] and [`Self::record_hit`] wait for the disk.
pub(super) struct Packs {
    directory: PathBuf,
    entries: [RwLock<FxHashMap<u64, Entry>>; SHARD_COUNT],
    /// Indexed by class.
    logs: Mutex<[Log; 2]>,
}

impl Packs {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            entries: std::array::from_fn(|_| RwLock::default()),
            logs: Mutex::default(),
        }
    }

    pub fn get_path(&self, pack_id: PackId) -> PathBuf {
        self.directory.join(format!("{pack_id:08x}.pack"))
    }

    /// Returns the pack and the offset of a segment.
    pub fn find_record(&self, segment_id: u64) -> Option<(PackId, u64)> {
        let entries = self.get_shard(segment_id).read();
        (entries.get(&segment_id)).map(|entry| (entry.pack_id, entry.offset.into()))
    }

    /// Makes the segment survive the eviction of its pack. Returns false if it is in no pack.
    pub fn record_hit(&self, segment_id: u64) -> bool {
        let entries = self.get_shard(segment_id).read();
        (entries.get(&segment_id))
            .map(|entry| entry.has_hit.store(true, Relaxed))
            .is_some()
    }

    /// Indexes what other processes have written since the last call, which must precede any append.
    /// Returns the new packs, and whether there were new records.
    pub fn index_foreign_packs(&self) -> (Vec<PackId>, bool) {
        let parse_id = |entry: fs::DirEntry| {
            PackId::from_str_radix(entry.file_name().to_str()?.strip_suffix(".pack")?, 16).ok()
        };
        let mut logs = self.logs.lock();
        let known_ids: HashSet<_> = logs.iter().flat_map(|log| &log.pack_ids).collect();
        let files = fs::read_dir(&self.directory).into_iter().flatten();
        let mut new_ids: Vec<_> = files.flatten().filter_map(parse_id).collect();
        new_ids.retain(|pack_id| !known_ids.contains(pack_id));
        new_ids.sort_unstable();
        let mut has_new_records = false;
        for &pack_id in logs.iter().flat_map(|log| &log.foreign_ids).chain(&new_ids) {
            for (slot_index, slot) in self.read_slots(pack_id) {
                if self.find_record(slot.segment_id) != Some((pack_id, slot.offset.into())) {
                    self.erase_entry(slot.segment_id);
                    self.insert_entry(pack_id, slot_index, slot);
                    has_new_records = true;
                }
            }
        }
        for (class, log) in (0..).zip(logs.iter_mut()) {
            let class_ids = new_ids.iter().rev().filter(|pack_id| *pack_id % 2 == class);
            if let Some(&newest_id) = class_ids.clone().next() {
                log.foreign_ids.push(newest_id);
            }
            class_ids.for_each(|&pack_id| log.pack_ids.push_front(pack_id));
            if log.tail.is_none() {
                let newest_id = log.foreign_ids.iter().max().unwrap_or(&0);
                log.created_count = newest_id / 2 + RESERVED_PACK_COUNT;
            }
        }
        (new_ids, has_new_records)
    }

    /// Adds the IDs of the packs that it creates to `created_ids`, also if it fails.
    pub fn append_records(
        &self,
        records: &[Record],
        created_ids: &mut Vec<PackId>,
    ) -> io::Result<()> {
        self.append_to_logs(&mut self.logs.lock(), records, created_ids)
    }

    fn append_to_logs(
        &self,
        logs: &mut [Log; 2],
        records: &[Record],
        created_ids: &mut Vec<PackId>,
    ) -> io::Result<()> {
        for (class, log) in logs.iter_mut().enumerate() {
            let is_new = |record: &&Record| {
                usize::from(record.is_owned) == class
                    && self.find_record(record.segment_id).is_none()
            };
            let records: Vec<_> = records.iter().filter(is_new).collect();
            let mut remaining = &records[..];
            while let [first, ..] = remaining {
                let has_room = |&(slot_index, offset): &(usize, u32)| {
                    slot_index < SLOT_COUNT && offset + first.get_length() <= PACK_SIZE
                };
                // Opening fails if the directory has been deleted.
                let open_newest = |tail| {
                    let path = self.get_path(*log.pack_ids.back()?);
                    Some((File::options().write(true).open(path).ok()?, tail))
                };
                let (file, tail) = match log.tail.filter(has_room).and_then(open_newest) {
                    Some(newest) => newest,
                    None => {
                        let pack_id = 2 * log.created_count + class as PackId;
                        fs::create_dir_all(&self.directory)?;
                        (log.created_count, log.tail) = (log.created_count + 1, None);
                        let file = File::create_new(self.get_path(pack_id))?;
                        log.pack_ids.push_back(pack_id);
                        created_ids.push(pack_id);
                        (file, *log.tail.insert((0, TABLE_SIZE)))
                    }
                };
                let pack_id = 2 * (log.created_count - 1) + class as PackId;
                let new_tail = self.write_records(file, pack_id, tail, remaining)?;
                remaining = &remaining[new_tail.0 - tail.0..];
                log.tail = Some(new_tail);
            }
        }
        Ok(())
    }

    /// Passes the oldest pack of the class of `pack_id` to `delete_pack`, and appends those of its
    /// records that had a hit again, as [`Self::append_records`] does.
    pub fn recycle_oldest_pack(
        &self,
        pack_id: PackId,
        delete_pack: impl FnOnce(PackId),
        created_ids: &mut Vec<PackId>,
    ) {
        let mut logs = self.logs.lock();
        let Some(pack_id) = logs[pack_id as usize % 2].pack_ids.pop_front() else {
            return;
        };
        let (file, mut survivors) = (File::open(self.get_path(pack_id)), Vec::new());
        let slots = self.read_slots(pack_id);
        for (_, slot) in &slots {
            let mut entries = self.get_shard(slot.segment_id).write();
            let has_hit = match entries.get(&slot.segment_id) {
                Some(entry) if (entry.pack_id, entry.offset) == (pack_id, slot.offset) => {
                    entry.has_hit.load(Relaxed)
                }
                _ => continue,
            };
            entries.remove(&slot.segment_id);
            drop(entries);
            if has_hit && let Ok(file) = &file {
                let mut record = vec![0; slot.length as usize];
                if file.read_exact_at(&mut record, slot.offset.into()).is_ok() {
                    survivors.push(Record {
                        segment_id: slot.segment_id,
                        is_owned: pack_id % 2 == 1,
                        parts: [record.into(), Bytes::new()],
                    });
                }
            }
        }
        if slots.is_empty() {
            for entries in &self.entries {
                entries.write().retain(|_, entry| entry.pack_id != pack_id);
            }
        }
        drop(file);
        delete_pack(pack_id);
        let _ = self.append_to_logs(&mut logs, &survivors, created_ids);
    }

    /// Removes a segment from the index, and overwrites its record and slot.
    pub fn erase_record(&self, segment_id: u64) {
        let _no_recycling = self.logs.lock();
        self.erase_entry(segment_id);
    }

    fn erase_entry(&self, segment_id: u64) {
        let Some(entry) = self.get_shard(segment_id).write().remove(&segment_id) else {
            return;
        };
        let erase = || {
            let file = File::options()
                .read(true)
                .write(true)
                .open(self.get_path(entry.pack_id))?;
            let (mut bytes, slot_offset) = (
                [0; SLOT_SIZE],
                u64::from(entry.slot_index) * SLOT_SIZE as u64,
            );
            file.read_exact_at(&mut bytes, slot_offset)?;
            if let Some(slot) = Slot::decode(bytes).filter(|slot| slot.segment_id == segment_id) {
                file.write_all_at(&vec![0; slot.length as usize], slot.offset.into())?;
            }
            file.write_all_at(&[0; SLOT_SIZE], slot_offset)
        };
        let _ = erase();
    }

    /// Writes the first of `records` that fit after `tail`, and returns the new tail.
    fn write_records(
        &self,
        mut file: File,
        pack_id: PackId,
        (first_index, start): (usize, u32),
        records: &[&Record],
    ) -> io::Result<(usize, u32)> {
        let (mut slots, mut slices, mut offset) = (Vec::new(), Vec::new(), start);
        for record in records.iter().take(SLOT_COUNT - first_index) {
            let (segment_id, length) = (record.segment_id, record.get_length());
            if offset + length > PACK_SIZE {
                break;
            }
            slots.push(Slot {
                segment_id,
                offset,
                length,
            });
            slices.extend(record.parts.iter().map(|part| IoSlice::new(part)));
            offset += length;
        }
        // The slots come first, so that a crash leaves no content that a takedown cannot find.
        let table: Vec<_> = slots.iter().flat_map(Slot::encode).collect();
        file.write_all_at(&table, (first_index * SLOT_SIZE) as u64)?;
        file.seek(SeekFrom::Start(start.into()))?;
        write_all_slices(&file, &mut slices).inspect_err(|_| drop(file.set_len(start.into())))?;
        for (slot_index, &slot) in (first_index..).zip(&slots) {
            self.insert_entry(pack_id, slot_index, slot);
        }
        Ok((first_index + slots.len(), offset))
    }

    fn read_slots(&self, pack_id: PackId) -> Vec<(usize, Slot)> {
        let mut table = [[0; SLOT_SIZE]; SLOT_COUNT];
        let _ = File::open(self.get_path(pack_id))
            .and_then(|file| file.read_exact_at(table.as_flattened_mut(), 0));
        let decode = |(index, bytes)| Some((index, Slot::decode(bytes)?));
        table.into_iter().enumerate().filter_map(decode).collect()
    }

    fn insert_entry(&self, pack_id: PackId, slot_index: usize, slot: Slot) {
        let entry = Entry {
            pack_id,
            offset: slot.offset,
            slot_index: slot_index as u16,
            has_hit: false.into(),
        };
        self.get_shard(slot.segment_id)
            .write()
            .insert(slot.segment_id, entry);
    }

    fn get_shard(&self, segment_id: u64) -> &RwLock<FxHashMap<u64, Entry>> {
        &self.entries[(segment_id >> 32) as usize % SHARD_COUNT]
    }
}
