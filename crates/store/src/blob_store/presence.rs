//! Tells which blobs the store has.

use std::io;

use rustc_hash::FxHashMap;
use rustix::{
    fs::{AtFlags, statat},
    io::Errno,
};

use super::BlobStore;
use crate::{
    BlobRef,
    blob_file::get_file_size,
    io_mode::IoMode,
    layout::{format_relative_path, list_directory},
    pack::{Location, PackId},
};

/// One directory or pack of a store.
#[derive(Clone, Copy)]
pub struct StoreSection(SectionKind);

#[derive(Clone, Copy)]
enum SectionKind {
    Directory(u8),
    Pack(PackId),
}

impl BlobStore {
    /// Tells, with at most one `stat`, whether `blob` is durable, of full length and not known to be corrupt.
    pub fn contains(&self, blob: BlobRef) -> bool {
        self.contains_with(blob, |location| {
            self.read_size(&location.format_pack_path())
        })
    }

    /// Returns those of `blobs` for which [`Self::contains`] fails, with one `stat` for each file or pack.
    pub fn select_absent(&self, mut blobs: Vec<BlobRef>) -> Vec<BlobRef> {
        let mut pack_sizes = FxHashMap::default();
        blobs.retain(|blob| {
            !self.contains_with(*blob, |location| {
                let read_size = || self.read_size(&location.format_pack_path());
                *pack_sizes
                    .entry(location.get_pack())
                    .or_insert_with(read_size)
            })
        });
        blobs
    }

    fn contains_with(
        &self,
        blob: BlobRef,
        read_pack_size: impl FnOnce(Location) -> Result<u64, Errno>,
    ) -> bool {
        let has_full_length = match self.0.packs.find_blob(blob) {
            Some(location) => read_pack_size(location)
                .is_ok_and(|size| size >= location.get_offset() + get_file_size(blob)),
            None => self.read_file_size(blob) == Ok(get_file_size(blob)),
        };
        has_full_length && self.is_reliable(blob)
    }

    /// Tells whether `blob` is stored, even if it is corrupt.
    pub fn has_copy(&self, blob: BlobRef) -> bool {
        self.0.packs.find_blob(blob).is_some() || self.read_file_size(blob) != Err(Errno::NOENT)
    }

    fn read_file_size(&self, blob: BlobRef) -> Result<u64, Errno> {
        self.read_size(&format_relative_path(blob))
    }

    /// `path` is relative to the store's directory.
    fn read_size(&self, path: &str) -> Result<u64, Errno> {
        Ok(statat(&self.0.directory_file, path, AtFlags::empty())?.st_size as u64)
    }

    /// Returns true if [`Self::contains`] would, and the kernel's caches show it. Does not wait for the
    /// disk.
    pub fn is_known_present(&self, blob: BlobRef) -> bool {
        let has_file = || {
            (IoMode::Nonblocking.open_file(&self.0.directory_file, &format_relative_path(blob)))
                .and_then(|file| file.metadata())
                .is_ok_and(|metadata| metadata.len() == get_file_size(blob))
        };
        (self.0.packs.find_blob(blob).is_some() || has_file()) && self.is_reliable(blob)
    }

    /// Lists every copy of a blob, corrupt ones included, one section at a time.
    pub fn list(&self) -> impl Iterator<Item = io::Result<BlobRef>> {
        self.list_selected(|_, _| true)
    }

    /// Lists the blobs for which [`Self::contains`] holds, with one `stat` for each pack.
    pub fn list_intact(&self) -> impl Iterator<Item = io::Result<BlobRef>> {
        self.list_selected(|section, blob| match section.0 {
            SectionKind::Directory(_) => self.contains(blob),
            SectionKind::Pack(_) => self.is_reliable(blob),
        })
    }

    fn list_selected(
        &self,
        is_selected: impl Fn(StoreSection, BlobRef) -> bool,
    ) -> impl Iterator<Item = io::Result<BlobRef>> {
        (self.iter_sections()).flat_map(move |section| match self.list_section(section) {
            Ok(blobs) => Vec::from_iter(
                (blobs.into_iter().filter(|blob| is_selected(section, *blob))).map(Ok),
            ),
            Err(error) => vec![Err(error)],
        })
    }

    pub fn iter_sections(&self) -> impl Iterator<Item = StoreSection> {
        let packs = std::iter::once_with(|| self.0.packs.list_packs()).flatten();
        ((0..=u8::MAX).map(SectionKind::Directory))
            .chain(packs.map(SectionKind::Pack))
            .map(StoreSection)
    }

    /// Lists every copy of a blob in `section`, corrupt ones included.
    pub fn list_section(&self, section: StoreSection) -> io::Result<Vec<BlobRef>> {
        match section.0 {
            SectionKind::Directory(prefix) => list_directory(&self.get_shard_directory(prefix)),
            SectionKind::Pack(id) => self.0.packs.list_blobs(id),
        }
    }

    fn is_reliable(&self, blob: BlobRef) -> bool {
        !self.0.corrupt.contains(blob) && !self.0.unsynced.read().contains(&blob)
    }
}
