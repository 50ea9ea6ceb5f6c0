//! Files in the publisher's cache directory, which may be deleted at any time.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use splitkey_link::Endpoint;

/// Returns `None` if this user has no cache directory.
pub fn find_cache_path(kind: &str, key: &[u8]) -> Option<PathBuf> {
    let cache_home = std::env::var_os("XDG_CACHE_HOME")
        .map(PathBuf::from)
        .filter(|path| path.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join(".cache")))?;
    Some(cache_home.join(format!("splitkey/{kind}-{}", blake3::hash(key))))
}

/// Replaces `path`, a result of [`find_cache_path`], with the concatenation of `parts`.
pub fn write_cache_file(path: Option<&Path>, parts: &[&[u8]]) -> Result<()> {
    let path = path.context("neither XDG_CACHE_HOME nor HOME is set")?;
    let directory = path.parent().unwrap_or(path);
    fs::create_dir_all(directory).with_context(|| directory.display().to_string())?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    parts.iter().try_for_each(|part| file.write_all(part))?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}

/// What recent commands have learnt about one list of origins. Without it, commands are only slower.
pub struct OriginListFile {
    pub(super) path: Option<PathBuf>,
}

impl OriginListFile {
    pub fn new(kind: &str, origins: &[Endpoint]) -> Self {
        let addresses = Vec::from_iter(origins.iter().map(|origin| &*origin.address));
        let path = find_cache_path(kind, addresses.join(" ").as_bytes());
        Self { path }
    }

    /// Returns `None` unless the file was written within `lifetime`.
    pub fn read_text(&self, lifetime: Duration) -> Option<String> {
        let path = self.path.as_ref()?;
        let age = fs::metadata(path).ok()?.modified().ok()?.elapsed().ok()?;
        (age < lifetime).then(|| fs::read_to_string(path))?.ok()
    }

    pub fn write_text(&self, text: &str) {
        let _ = write_cache_file(self.path.as_deref(), &[text.as_bytes()]);
    }
}
