//! Applies the differences between a draft and its base to the current tree, and dates them.
//!
//! The cost follows those differences. Other commits may have changed the same directories in the
//! meantime, but not the same nodes.

use std::{ops::ControlFlow, sync::Arc};

use super::{
    Tree,
    dates::DateRule,
    tree::{Directory, FileDate, Kind, Node},
};

/// The current tree has another node than the draft's base, where the draft changes it.
pub(super) struct MergeConflict;

pub(super) struct Merge {
    pub date_rule: DateRule,
    /// The date of the draft's new nodes.
    pub draft_date: u64,
}

/// A new value for a part of the current tree.
struct Update<T> {
    value: T,
    /// Zero if only expiry times change, which clients cannot see.
    date: u64,
}

type MergeResult<T> = Result<Option<Update<T>>, MergeConflict>;

/// Ignores expiry times, and the children of directories.
fn is_same_version(left: &Node, right: &Node) -> bool {
    left.created == right.created && left.to_entry().content == right.to_entry().content
}

pub(super) fn is_same_subtree(left: Option<&Node>, right: Option<&Node>) -> bool {
    let Some((left, right)) = left.zip(right) else {
        return left.is_none() && right.is_none();
    };
    let has_same_children = |(left, right): (&Arc<Directory>, &Arc<Directory>)| {
        (left.visit_differences(right, &mut Vec::new(), &[], &mut |_, _, _| {
            ControlFlow::Break(())
        }))
        .is_continue()
    };
    is_same_version(left, right)
        && left.get_expiry() == right.get_expiry()
        && (left.as_directory().zip(right.as_directory())).is_none_or(has_same_children)
}

/// Gives `date` to a node in which everything is new.
fn set_date(node: &mut Node, date: u64) {
    node.created = date;
    node.limit_file_date();
    if let Kind::Directory(directory, _) = &mut node.kind {
        let directory = Arc::make_mut(directory);
        directory.modified = date;
        (directory.children).update_values(|_| true, |child| set_date(child, date));
    }
}

impl Node {
    /// A draft counts a withheld date as served, and so can give a file the date after its commit's.
    pub(super) fn limit_file_date(&mut self) {
        if self.get_file_date() > self.created {
            self.set_file_date(FileDate::new(self.created));
        }
    }
}

impl Merge {
    pub fn merge_trees(
        &self,
        current: &Tree,
        base: &Tree,
        draft: &Tree,
    ) -> Result<Tree, MergeConflict> {
        let update = self.merge_directories(&current.0, &base.0, &draft.0)?;
        Ok(update.map_or_else(|| current.clone(), |update| Tree(update.value.into())))
    }

    fn merge_directories(
        &self,
        current: &Directory,
        base: &Directory,
        draft: &Directory,
    ) -> MergeResult<Directory> {
        let mut merged = None;
        for pair in base.children.zip_unshared(&draft.children) {
            let (name, base_node, draft_node) = pair.as_parts();
            let Some(child) = self.merge_nodes(current, name, base_node, draft_node)? else {
                continue;
            };
            let merged = merged.get_or_insert_with(|| Update {
                value: current.clone(),
                date: 0,
            });
            if child.date > 0 {
                let own_date = self.date_rule.get_next_date(current.modified);
                merged.date = merged.date.max(own_date).max(child.date);
            }
            merged.value.set_node(name, child.value, merged.date);
        }
        Ok(merged)
    }

    /// Merges the child `name` of the current directory `parent`.
    fn merge_nodes(
        &self,
        parent: &Directory,
        name: &[u8],
        base: Option<&Node>,
        draft: Option<&Node>,
    ) -> MergeResult<Option<Node>> {
        if let Some((base, draft)) = base.zip(draft)
            && is_same_version(base, draft)
        {
            return self.merge_kept_node(parent, name, base, draft);
        }
        let current = parent.children.get(name);
        if let (None, Some(draft), Some(current)) = (base, draft, &current)
            && draft.as_directory().and(current.as_directory()).is_some()
        {
            // Another commit has created the same parent.
            let empty = Node::new(super::Content::Directory.into(), current.created);
            return self.merge_kept_node(parent, name, &empty, draft);
        }
        if !is_same_subtree(current.as_deref(), base) {
            return Err(MergeConflict);
        }
        let previous_date = current.map_or(parent.modified, |node| node.get_modified());
        let (mut value, date) = (draft.cloned(), self.date_rule.get_next_date(previous_date));
        if let Some(node) = value.as_mut().filter(|_| date != self.draft_date) {
            set_date(node, date);
        }
        Ok(Some(Update { value, date }))
    }

    /// The draft has changed at most the node's expiry time and its children.
    fn merge_kept_node(
        &self,
        parent: &Directory,
        name: &[u8],
        base: &Node,
        draft: &Node,
    ) -> MergeResult<Option<Node>> {
        let directories = base.as_directory().zip(draft.as_directory());
        let has_new_expiry = base.get_expiry() != draft.get_expiry();
        // Whether trees share memory differs between origins, so this only saves time.
        if !has_new_expiry && directories.is_none_or(|(base, draft)| Arc::ptr_eq(base, draft)) {
            return Ok(None);
        }
        let current = parent.children.get(name);
        let Some(mut node) = current
            .as_deref()
            .filter(|own| is_same_version(own, base))
            .cloned()
        else {
            return is_same_subtree(Some(base), Some(draft))
                .then_some(None)
                .ok_or(MergeConflict);
        };
        let mut date = has_new_expiry.then_some(0);
        if let (Kind::Directory(current, _), Some((base, draft))) = (&mut node.kind, directories)
            && let Some(update) = self.merge_directories(current, base, draft)?
        {
            (*current, date) = (update.value.into(), Some(update.date));
        }
        if has_new_expiry {
            node = node.with_expiry(draft.get_expiry());
        }
        Ok(date.map(|date| Update {
            value: Some(node),
            date,
        }))
    }
}
