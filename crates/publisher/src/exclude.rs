//! The patterns of `--exclude` and `--include-secret`, with rsync's meaning.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use anyhow::Result;
use globset::{GlobBuilder, GlobSet, GlobSetBuilder};

#[derive(Default)]
pub struct PatternSet {
    files: GlobSet,
    directories: GlobSet,
}

impl PatternSet {
    /// A leading slash anchors a pattern at the source directory, and a trailing one restricts it
    /// to directories. Only `**` matches slashes.
    pub fn parse(patterns: &[String]) -> Result<Self> {
        let (mut files, mut directories) = (GlobSetBuilder::new(), GlobSetBuilder::new());
        for pattern in patterns {
            let directory_pattern = pattern.strip_suffix("/***").or(pattern.strip_suffix('/'));
            let pattern = directory_pattern.unwrap_or(pattern);
            let anchored = pattern
                .strip_prefix('/')
                .map_or_else(|| format!("**/{pattern}"), String::from);
            let glob = GlobBuilder::new(&anchored)
                .literal_separator(true)
                .build()?;
            if directory_pattern.is_none() {
                files.add(glob.clone());
            }
            directories.add(glob);
        }
        Ok(Self {
            files: files.build()?,
            directories: directories.build()?,
        })
    }

    /// `path` is relative to the source directory. Its parents are not tested.
    pub fn is_match(&self, path: &[u8], is_directory: bool) -> bool {
        let patterns = if is_directory {
            &self.directories
        } else {
            &self.files
        };
        !patterns.is_empty() && patterns.is_match(OsStr::from_bytes(path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_as_in_rsync() {
        for (pattern, path, is_directory, expected) in [
            ("*.iso", "a/b.iso", false, true),
            ("/*.iso", "a/b.iso", false, false),
            ("/a/*.iso", "a/b.iso", false, true),
            ("b/*.iso", "a/b/c.iso", false, true),
            ("/a/**/d", "a/b/c/d", false, true),
            ("debug/", "a/debug", true, true),
            ("debug/", "a/debug", false, false),
            ("debug/***", "a/debug", true, true),
            ("bug", "a/debug", false, false),
        ] {
            let exclusions = PatternSet::parse(&[pattern.into()]).unwrap();
            assert_eq!(
                exclusions.is_match(path.as_bytes(), is_directory),
                expected,
                "{pattern} on {path}"
            );
        }
    }
}
