//! Shows other processes which blobs this one reads, by a shared lock on one byte of a file for each.
//! The locks need no disk space, last through a pause, and end with their process.

use std::{collections::HashSet, fs::File, io, path::Path};

use nix::{
    fcntl::{FcntlArg, fcntl},
    libc,
};
use splitkey_store::{BlobRef, Segment};

pub struct PinLocks {
    file: File,
    locked_offsets: HashSet<i64>,
}

fn get_offset(blob: BlobRef) -> i64 {
    (Segment::from_offset(blob, 0).compute_id() >> 2) as i64
}

fn describe_lock(lock_type: libc::c_int, offset: i64) -> libc::flock {
    libc::flock {
        l_type: lock_type as _,
        l_whence: libc::SEEK_SET as _,
        l_start: offset,
        l_len: 1,
        l_pid: 0,
    }
}

impl PinLocks {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self {
            file: File::open(path)?,
            locked_offsets: HashSet::new(),
        })
    }

    /// Locks `blobs`, and unlocks all others.
    pub fn set_blobs(&mut self, blobs: impl IntoIterator<Item = BlobRef>) -> io::Result<()> {
        let offsets = HashSet::from_iter(blobs.into_iter().map(get_offset));
        for offset in &offsets ^ &self.locked_offsets {
            if offsets.contains(&offset) {
                self.set_lock(libc::F_RDLCK, offset)?;
                self.locked_offsets.insert(offset);
            } else {
                self.set_lock(libc::F_UNLCK, offset)?;
                self.locked_offsets.remove(&offset);
            }
        }
        Ok(())
    }

    fn set_lock(&self, lock_type: libc::c_int, offset: i64) -> io::Result<()> {
        fcntl(
            &self.file,
            FcntlArg::F_OFD_SETLK(&describe_lock(lock_type, offset)),
        )?;
        Ok(())
    }

    /// Tells whether any other `PinLocks` has locked `blob`, or any process the whole file.
    pub fn is_locked_elsewhere(&self, blob: BlobRef) -> io::Result<bool> {
        // A process locks its blobs before it unlocks the file, so the file is tested first.
        if self.file.try_lock().is_err() {
            return Ok(true);
        }
        self.file.unlock()?;
        let mut lock = describe_lock(libc::F_WRLCK, get_offset(blob));
        fcntl(&self.file, FcntlArg::F_OFD_GETLK(&mut lock))?;
        Ok(libc::c_int::from(lock.l_type) != libc::F_UNLCK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blob_is_locked_until_its_last_holder_omits_it_or_ends() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let [mut first, mut second, observer] =
            [(); 3].map(|()| PinLocks::open(file.path()).unwrap());
        let blobs = [b"a", b"b"].map(|content| BlobRef::from_content(content));
        let get_states = || blobs.map(|blob| observer.is_locked_elsewhere(blob).unwrap());
        first.set_blobs(blobs).unwrap();
        second.set_blobs([blobs[0]]).unwrap();
        assert_eq!(get_states(), [true, true]);
        first.set_blobs([]).unwrap();
        assert_eq!(get_states(), [true, false]);
        drop(second);
        assert_eq!(get_states(), [false, false]);
        file.as_file().lock_shared().unwrap();
        assert_eq!(get_states(), [true, true]);
    }
}
