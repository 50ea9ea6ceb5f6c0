//! Keeps a backup readable for the user who restores it, whoever runs `backup`.

use std::{
    fs::{self, File, Metadata},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::Path,
};

use anyhow::{Context, Result};
use rustix::{fs::OFlags, process::geteuid};

use crate::files::{SECRET_MODE, copy_access};

/// The metadata of the catalog file, if another user or a group may read it.
#[derive(Clone)]
pub struct SharedAccess(Option<Metadata>);

impl SharedAccess {
    pub fn from_file(path: &Path) -> Self {
        let is_shared =
            |file: &Metadata| file.uid() != geteuid().as_raw() || file.mode() & 0o040 != 0;
        Self(fs::metadata(path).ok().filter(is_shared))
    }

    /// Lets the same users read the new file or directory at `path`.
    pub fn apply_to(&self, path: &Path) -> io::Result<()> {
        if let Some(source) = &self.0 {
            let flags = OFlags::NOFOLLOW.bits() as i32;
            let file = File::options().read(true).custom_flags(flags).open(path)?;
            copy_access(&file, source, SECRET_MODE);
        }
        Ok(())
    }
}

/// Fails if this user may not read `path`. Other errors count as damage, which the caller reports.
pub fn check_read_permission(path: &Path) -> Result<()> {
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            Err(error).with_context(|| {
                format!("cannot read {path:?}; give this user read access to the whole backup")
            })
        }
        _ => Ok(()),
    }
}
