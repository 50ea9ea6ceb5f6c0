//! Tells which files have a status change time that every write advances.

use std::{collections::HashMap, fs::File, path::PathBuf};

use rustix::fs::statfs;
use splitkey_store::write_dirty_pages;

use super::source::{FileVersion, SourceFile};

/// From `linux/magic.h`. Images and FAT store no such time, or one that a program chooses. The two
/// file systems in memory do not record a write through a mapping.
const UNTRACKED_TYPES: [u32; 9] = [
    0x7371_7368, // SquashFS
    0xe0f5_e1e2, // EROFS
    0x28cd_3d45, // cramfs
    0x9660,      // ISO 9660
    0x1501_3346, // UDF
    0x4d44,      // FAT
    0x2011_bab0, // exFAT
    0x0102_1994, // tmpfs
    0x8584_58f6, // ramfs
];
const FUSE_TYPE: u32 = 0x6573_5546;
/// ext4 and XFS, where `fdatasync` flushes the disk's cache even for a clean file.
const FLUSHING_TYPES: [u32; 2] = [0xef53, 0x5846_5342];

/// The type of each device's file system.
#[derive(Default)]
pub(super) struct FileSystems(HashMap<u64, Option<u32>>);

impl FileSystems {
    pub fn add_device(&mut self, device: u64, get_path: impl FnOnce() -> PathBuf) {
        (self.0.entry(device)).or_insert_with(|| Some(statfs(get_path()).ok()?.f_type as u32));
    }

    /// Linux updates a mapped file's times only at the first write to a clean page. So the pages must be
    /// clean before the file is read, or a later write would leave its version unchanged.
    pub fn clean_pages(&self, file: &SourceFile) -> bool {
        let write_pages = match self.0.get(&file.version.device) {
            Some(Some(own)) if FLUSHING_TYPES.contains(own) => write_dirty_pages,
            _ => File::sync_data,
        };
        file.read_unchanged(write_pages).is_ok()
    }

    /// A time that equals the modification time may be a copy of it: that is usual in FUSE, and in
    /// whole seconds for an image, also below an overlay.
    pub fn has_change_time(&self, version: &FileVersion) -> bool {
        let Some(&Some(file_system_type)) = self.0.get(&version.device) else {
            return false;
        };
        !UNTRACKED_TYPES.contains(&file_system_type)
            && (version.status_changed != version.modified
                || (file_system_type != FUSE_TYPE && version.status_changed[1] != 0))
    }
}
