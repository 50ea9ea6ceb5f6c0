//! Paths in the catalog: bytes, like the file names that they come from.

use std::{borrow::Borrow, fmt};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Limit on a path and on a symlink target, in bytes: Linux's `PATH_MAX`.
pub const MAX_PATH_LENGTH: usize = 4096;
/// Limit on a path's components. It bounds the recursion over trees.
pub const MAX_PATH_DEPTH: usize = 256;

/// Components joined by single slashes, with no leading slash. The root is the empty path.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct CatalogPath(Bytes);

#[derive(Debug, thiserror::Error)]
#[error("path {path} {reason}")]
pub struct InvalidPath {
    path: CatalogPath,
    reason: &'static str,
}

pub(super) fn split_path(path: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    path.split(|byte| *byte == b'/')
        .filter(|name| !matches!(*name, b"" | b"."))
}

pub(super) fn push_component(path: &mut Vec<u8>, name: &[u8]) {
    if !path.is_empty() && !name.is_empty() {
        path.push(b'/');
    }
    path.extend_from_slice(name);
}

impl CatalogPath {
    pub const ROOT: Self = Self(Bytes::new());

    /// Drops empty and `.` components, so leading and trailing slashes are optional.
    pub fn parse(path: impl AsRef<[u8]>) -> Result<Self, InvalidPath> {
        Self::default().join(path.as_ref())
    }

    pub fn join(&self, relative_path: &[u8]) -> Result<Self, InvalidPath> {
        let mut joined = Vec::with_capacity(self.0.len() + 1 + relative_path.len());
        joined.extend_from_slice(&self.0);
        split_path(relative_path).for_each(|name| push_component(&mut joined, name));
        let path = Self(joined.into_boxed_slice().into());
        let reason = if path.0.len() > MAX_PATH_LENGTH {
            "is longer than 4096 bytes"
        } else if path.0.iter().filter(|byte| **byte == b'/').count() >= MAX_PATH_DEPTH {
            "has more than 256 components"
        } else if relative_path.contains(&0) || split_path(relative_path).any(|name| name == b"..")
        {
            "contains a `..` component or a NUL byte"
        } else {
            return Ok(path);
        };
        Err(InvalidPath { path, reason })
    }

    /// `path` must have been assembled from the names in a tree.
    pub(super) fn from_tree(path: &[u8]) -> Self {
        Self(Bytes::copy_from_slice(path))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the bytes that a record of this path counts for.
    pub fn measure_memory(&self) -> usize {
        size_of::<Self>() + self.0.len()
    }

    pub fn is_root(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the parent directory and the last component, or `None` for the root.
    pub fn split_last(&self) -> Option<(Self, &[u8])> {
        let name = split_path(&self.0).next_back()?;
        Some((
            Self(self.0.slice(..self.0.len().saturating_sub(name.len() + 1))),
            name,
        ))
    }

    /// Iterates over the parent directories, from the nearest to the root.
    pub fn iter_ancestors(&self) -> impl Iterator<Item = Self> + use<> {
        let get_parent = |path: &Self| Some(path.split_last()?.0);
        std::iter::successors(get_parent(self), get_parent)
    }

    /// Tells whether `path` is this path or lies below it.
    pub fn contains(&self, path: &Self) -> bool {
        self.strip_from(path.as_bytes()).is_some()
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.contains(other) || other.contains(self)
    }

    /// Returns the longest path that contains all of `paths`, or the root if there are none.
    pub fn find_common_prefix<'a>(paths: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut paths = paths.into_iter();
        let first = paths.next().cloned().unwrap_or_default();
        paths.fold(first, |prefix, path| {
            let mut candidates = std::iter::once(prefix.clone()).chain(prefix.iter_ancestors());
            (candidates.find(|candidate| candidate.contains(path))).unwrap_or_default()
        })
    }

    /// Returns the rest of `path` if `path` is this path or lies below it.
    pub fn strip_from<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        match path.strip_prefix(&self.0[..])? {
            [b'/', rest @ ..] => Some(rest),
            rest => (rest.is_empty() || self.is_root()).then_some(rest),
        }
    }
}

impl TryFrom<Bytes> for CatalogPath {
    type Error = InvalidPath;

    fn try_from(path: Bytes) -> Result<Self, InvalidPath> {
        Self::parse(path)
    }
}

impl Borrow<[u8]> for CatalogPath {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for CatalogPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "/{}", Escaped(&self.0))
    }
}

impl fmt::Debug for CatalogPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Displays a name with control characters, backslashes and invalid UTF-8 escaped.
pub struct Escaped<'a>(pub &'a [u8]);

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for chunk in self.0.utf8_chunks() {
            for character in chunk.valid().chars() {
                if character.is_control() || character == '\\' {
                    write!(formatter, "{}", character.escape_default())?;
                } else {
                    fmt::Write::write_char(formatter, character)?;
                }
            }
            write!(formatter, "{}", chunk.invalid().escape_ascii())?;
        }
        Ok(())
    }
}
