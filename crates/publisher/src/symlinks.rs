//! Translates the targets of symlinks from the file system to the site.

use std::{
    ffi::OsStr,
    fs, io,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
    str::FromStr,
};

use anyhow::Context;
use splitkey_catalog::state::{CatalogPath, Change, Content};

use super::skipped::report_paths;

/// A directory of this machine and the prefix at which the site has it.
#[derive(Clone, Debug)]
pub struct PublishedDirectory {
    directory: PathBuf,
    prefix: CatalogPath,
}

impl FromStr for PublishedDirectory {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (directory, prefix) = text.rsplit_once('=').context("expected DIRECTORY=PREFIX")?;
        fs::metadata(directory)?;
        Ok(Self {
            directory: directory.into(),
            prefix: CatalogPath::parse(prefix)?,
        })
    }
}

impl PublishedDirectory {
    fn resolve_directory(&self, resolve: fn(&Path) -> io::Result<PathBuf>) -> anyhow::Result<Self> {
        let directory = resolve(&self.directory)
            .with_context(|| format!("cannot read directory {:?}", self.directory))?;
        Ok(Self {
            directory,
            prefix: self.prefix.clone(),
        })
    }

    /// Returns the site's path for `path`, which is in `directory`.
    fn map_path(&self, path: &Path) -> Option<CatalogPath> {
        let below = path.strip_prefix(&self.directory).ok()?;
        self.prefix.join(below.as_os_str().as_bytes()).ok()
    }

    /// Returns the parents of both, if both have the same name.
    fn get_parent(&self) -> Option<Self> {
        let (prefix, name) = self.prefix.split_last()?;
        let directory = self.directory.parent()?.into();
        (self.directory.file_name()?.as_bytes() == name).then_some(Self { directory, prefix })
    }
}

/// Origins resolve a symlink in the catalog, so it can only ever lead to what is published.
pub struct SymlinkMapper {
    root: PathBuf,
    /// Canonical, the longest first.
    directories: Vec<PublishedDirectory>,
    /// The directories that the command names through a symlink, as it names them.
    aliases: Vec<PublishedDirectory>,
}

impl SymlinkMapper {
    /// `root` is the canonical path of `root_argument`, and is being published at `prefix`. Besides
    /// it and `others`, its parents count as published for as long as they have the names of the
    /// parents of `prefix`.
    pub fn new(
        root: &Path,
        root_argument: &Path,
        prefix: &CatalogPath,
        others: &[PublishedDirectory],
    ) -> anyhow::Result<Self> {
        let own = PublishedDirectory {
            directory: root.into(),
            prefix: prefix.clone(),
        };
        let own_argument = PublishedDirectory {
            directory: root_argument.into(),
            ..own.clone()
        };
        let mut aliases = (others.iter().chain([&own_argument]))
            .map(|other| other.resolve_directory(resolve_parent_components))
            .collect::<anyhow::Result<Vec<_>>>()?;
        let ancestors = std::iter::successors(Some(own), PublishedDirectory::get_parent);
        let others = (others.iter()).map(|other| other.resolve_directory(Path::canonicalize));
        let mut directories = ancestors
            .map(Ok)
            .chain(others)
            .collect::<anyhow::Result<Vec<_>>>()?;
        directories.sort_by_key(|other| std::cmp::Reverse(other.directory.components().count()));
        aliases
            .retain(|alias| (directories.iter()).all(|other| other.directory != alias.directory));
        Ok(Self {
            root: root.into(),
            directories,
            aliases,
        })
    }

    /// Returns `target` of the symlink at `path`, relative to its directory `parent` on the site,
    /// or `None` if it is in no published directory.
    pub(super) fn translate_target(
        &self,
        path: &Path,
        target: PathBuf,
        parent: &CatalogPath,
    ) -> Option<PathBuf> {
        let resolved = path.canonicalize().ok();
        let depth = path
            .strip_prefix(&self.root)
            .map_or(0, |path| path.components().count() - 1);
        let final_depth =
            (target.components()).try_fold(depth, |depth, component| match component {
                Component::Normal(_) => Some(depth + 1),
                Component::CurDir => Some(depth),
                Component::ParentDir => depth.checked_sub(1),
                Component::RootDir | Component::Prefix(_) => None,
            });
        if resolved
            .as_ref()
            .is_some_and(|resolved| self.find_directory(resolved).is_none())
        {
            return None;
        }
        // Within the root, a target can leave it only through `..` behind another symlink.
        let mut names =
            (target.components()).skip_while(|name| !matches!(name, Component::Normal(_)));
        let leaves_indirectly = names.any(|name| name == Component::ParentDir)
            && resolved.is_some_and(|resolved| !resolved.starts_with(&self.root));
        if final_depth.is_some() {
            return (!leaves_indirectly).then_some(target);
        }
        let absolute_target = path.parent().unwrap_or(path).join(target);
        self.map_target(&absolute_target, parent)
    }

    /// Warns of the symlinks in `changes` that leave `prefix` on the site but lead into the root on disk.
    pub fn report_aliased_targets(&self, prefix: &CatalogPath, changes: &[Change]) {
        let paths = changes.iter().filter_map(|change| {
            let (path, Content::Symlink(target)) =
                (change.get_path()?, &change.get_entry()?.content)
            else {
                return None;
            };
            let [relative_path, target] = [prefix.strip_from(path.as_bytes())?, target]
                .map(|path| Path::new(OsStr::from_bytes(path)));
            let parents = target
                .components()
                .take_while(|name| *name == Component::ParentDir);
            (parents.count() >= relative_path.components().count()
                && self
                    .root
                    .join(relative_path)
                    .canonicalize()
                    .ok()?
                    .starts_with(&self.root))
            .then_some(path)
        });
        report_paths(paths, |path| {
            format!(
                "{path} leads back into {prefix} through a path outside it, and gives 404 unless the \
                 site has that path too; --symlink-to ALIAS={prefix} resolves it instead"
            )
        });
    }

    fn find_directory(&self, canonical_path: &Path) -> Option<&PublishedDirectory> {
        (self.directories.iter()).find(|other| canonical_path.starts_with(&other.directory))
    }

    /// Resolves `target` up to its last `..`, and further until it is in a published directory.
    /// The rest stays as it is written, because it may be a symlink that moves, such as `latest`.
    fn map_target(&self, target: &Path, parent: &CatalogPath) -> Option<PathBuf> {
        let target = &resolve_parent_components(target).ok()?;
        let innermost = (self.aliases.iter().chain(self.find_directory(target)))
            .filter(|published| target.starts_with(&published.directory))
            .max_by_key(|published| published.directory.components().count());
        if let Some(published) = innermost.filter(|other| other.directory.parent().is_some()) {
            return Some(make_relative(&published.map_path(target)?, parent));
        }
        let splits = target.ancestors().filter_map(|ancestor| {
            let start = ancestor.canonicalize().ok()?;
            self.find_directory(&start)?;
            Some((start, target.strip_prefix(ancestor).ok()?))
        });
        let splits = Vec::from_iter(splits);
        let shortest = splits.last()?;
        // A root of /pub at the prefix /pub implies that the whole file system is published, but an
        // alias of the root, such as /var/www/pub, is not on the site.
        let is_alias = |(start, _): &&(PathBuf, &Path)| {
            shortest.0.parent().is_none()
                && start.parent().is_some()
                && self
                    .directories
                    .iter()
                    .any(|other| other.directory == *start)
        };
        let (start, rest) = splits.iter().rfind(is_alias).unwrap_or(shortest);
        let path = start.join(rest);
        let site_path = self.find_directory(&path)?.map_path(&path)?;
        Some(make_relative(&site_path, parent))
    }
}

/// Makes `path` absolute, and canonical up to its last `..`.
fn resolve_parent_components(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match path.ancestors().find(|ancestor| ancestor.ends_with("..")) {
        Some(start) => {
            let rest = path.components().skip(start.components().count());
            Ok(start.canonicalize()?.components().chain(rest).collect())
        }
        None => Ok(path),
    }
}

fn make_relative(target: &CatalogPath, directory: &CatalogPath) -> PathBuf {
    let common_prefix = CatalogPath::find_common_prefix([target, directory]);
    let [up, down] = [directory, target].map(|path| {
        Path::new(OsStr::from_bytes(
            common_prefix
                .strip_from(path.as_bytes())
                .unwrap_or_default(),
        ))
    });
    let path = PathBuf::from_iter(
        (up.components().map(|_| Component::ParentDir)).chain(down.components()),
    );
    if path.as_os_str().is_empty() {
        ".".into()
    } else {
        path
    }
}
