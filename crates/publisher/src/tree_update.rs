//! Computes the changes that turn a local directory into a generation's tree.

use std::{collections::BTreeMap, path::Path};

use splitkey_admin_api::publishing::Scope;
use splitkey_catalog::state::{CatalogPath, Content};

use super::{
    ChangeList, Hasher, PatternSet, Planner, PublishError, Result, Scanner, Session, SourceTree,
    source::Difference,
};

/// All paths are those of the site.
#[derive(Default)]
pub struct TreeUpdate {
    /// What the directory lacks, or has with other content.
    pub written: BTreeMap<CatalogPath, Content>,
    /// The outermost paths that the directory must lose. One that is also in `written` changes its type.
    pub removed: Vec<CatalogPath>,
}

impl Session {
    /// Compares the canonical path `root` with the directory `prefix` of `generation`, by content.
    /// Files whose content is taken down count as absent from the generation.
    pub async fn plan_tree_update(
        &self,
        generation: u64,
        prefix: &CatalogPath,
        root: &Path,
    ) -> Result<TreeUpdate> {
        let planner = Planner {
            session: self,
            generation,
        };
        let scanner = Scanner {
            root,
            tree: SourceTree::open_directory(root).map_err(PublishError::Local)?,
            prefix,
            exclusions: &PatternSet::parse(&[]).map_err(PublishError::Local)?,
            included_secrets: &PatternSet::parse(&["*".into()]).map_err(PublishError::Local)?,
            symlink_mapper: None,
            includes_private: true,
            change_list: None,
            removals: &ChangeList::default(),
        };
        let hasher = &mut Hasher::open(root, false);
        let comparison = planner.compare_source(&scanner, hasher, false).await?;
        let is_taken_down = |content: &Content| {
            (content.as_blob()).is_some_and(|blob| comparison.takedowns.contains(blob))
        };
        let changed = Vec::from_iter(comparison.directories.iter().filter(|directory| {
            directory.difference == Difference::Entries
                || (directory.difference == Difference::None
                    && (!directory.skipped_children.is_empty()
                        || directory
                            .children
                            .iter()
                            .any(|child| is_taken_down(&child.content))))
        }));
        let paths = changed
            .iter()
            .map(|directory| directory.catalog_path.clone());
        let published = planner
            .list_directories(paths.collect(), Scope::Children)
            .await?;
        let (mut published, mut removed) = (BTreeMap::from_iter(published), Vec::new());
        for directory in changed {
            removed.extend(
                directory
                    .skipped_children
                    .iter()
                    .map(|(path, _)| path.clone()),
            );
            for child in &directory.children {
                let path = directory.catalog_path.join(&child.name)?;
                match published.get(&path).map(|entry| &entry.content) {
                    Some(content) if is_taken_down(content) => removed.push(path),
                    Some(content) if *content == child.content => drop(published.remove(&path)),
                    Some(content) if ![content, &child.content].contains(&&Content::Directory) => {}
                    _ => removed.push(path),
                }
            }
        }
        let mut written = BTreeMap::new();
        for (path, entry) in planner
            .add_descendants(published.into_iter().collect())
            .await?
        {
            if is_taken_down(&entry.content) {
                print_diagnostic!("warning: skipped {path}: its content is taken down");
            } else {
                written.insert(path, entry.content);
            }
        }
        Ok(TreeUpdate { written, removed })
    }
}
