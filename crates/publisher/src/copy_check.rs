//! Has the origins count the copies of a source's unchanged files, which no commit counts.

use std::collections::HashSet;

use futures::StreamExt;
use splitkey_admin_api::format::format_count;
use splitkey_admin_api::publishing::{
    BATCH_LENGTH, CheckCopies, CheckCopiesStrictly, StrictCopyCheck,
};
use splitkey_catalog::state::{CatalogPath, Change, Content};
use splitkey_store::BlobRef;

use super::{
    Plan, Planner, PublishError, Result, session::QUERY_CONCURRENCY, source::SourceDirectory,
};

/// Up to this many files are first looked up, which can save a round trip to the majority.
const MAX_LOOKUP_COUNT: usize = 128;

impl Planner<'_> {
    /// Tells whether the commit is known to count the copies of all files in `directories`.
    async fn changes_every_file(self, directories: &[SourceDirectory]) -> Result<bool> {
        let (mut paths, mut contents) = (Vec::new(), Vec::new());
        for directory in directories {
            for child in (directory.children.iter()).filter(|own| own.content.as_blob().is_some()) {
                if paths.len() == MAX_LOOKUP_COUNT {
                    return Ok(false);
                }
                paths.push(directory.catalog_path.join(&child.name)?);
                contents.push(&child.content);
            }
        }
        let entries = self.session.get_entries(self.generation, &paths).await?;
        Ok((entries.iter().zip(contents))
            .all(|(entry, content)| entry.as_ref().is_none_or(|own| own.content != *content)))
    }

    /// Returns the files that are published in `directories` and short of copies. With `is_partial`, it
    /// examines only the paths of their `children`.
    pub(super) async fn check_copies(
        self,
        directories: &[SourceDirectory],
        is_partial: bool,
    ) -> Result<StrictCopyCheck> {
        let mut check = StrictCopyCheck::default();
        if self.changes_every_file(directories).await? {
            return Ok(check);
        }
        let mut paths = Vec::new();
        for directory in directories {
            match is_partial {
                true => paths.extend(
                    (directory.children.iter())
                        .filter(|child| child.content.as_blob().is_some())
                        .flat_map(|child| directory.catalog_path.join(&child.name)),
                ),
                false => paths.push(directory.catalog_path.clone()),
            }
        }
        let requests = Vec::from_iter(
            paths
                .chunks(BATCH_LENGTH)
                .map(|batch| self.check_paths(batch)),
        );
        let mut replies = futures::stream::iter(requests).buffer_unordered(QUERY_CONCURRENCY);
        while let Some(reply) = replies.next().await {
            let reply = reply?;
            check.blobs_to_upload.extend(reply.blobs_to_upload);
            check.unproved_blobs.extend(reply.unproved_blobs);
        }
        Ok(check)
    }

    async fn check_paths(self, paths: &[CatalogPath]) -> Result<StrictCopyCheck> {
        let (generation, session) = (self.generation, self.session);
        let request = CheckCopiesStrictly {
            generation,
            paths: paths.into(),
        };
        match session.call(request).await {
            // An origin of release 0.5.0 counts the copies of silent voters.
            Err(error) if error.is_unknown_route() => {
                let paths = paths.into();
                let check = session.call(CheckCopies { generation, paths }).await?;
                Ok(StrictCopyCheck {
                    blobs_to_upload: check.blobs_to_upload,
                    unproved_blobs: Vec::new(),
                })
            }
            result => result,
        }
    }
}

impl Plan {
    fn only_withdraws(&self) -> bool {
        let is_removal = |change: &Change| matches!(change, Change::Remove(_));
        let mut entries = self.changes.iter().filter_map(Change::get_entry);
        (self.changes.iter().any(is_removal) || !self.expiring.is_empty())
            && entries.all(|entry| entry.content == Content::Directory)
    }

    /// Fails if a file of `directories` has one of `unproved_blobs`, unless the plan only withdraws paths.
    pub(super) fn check_unproved_files(
        &self,
        unproved_blobs: &HashSet<BlobRef>,
        directories: &[SourceDirectory],
    ) -> Result<()> {
        if unproved_blobs.is_empty() {
            return Ok(());
        }
        let children = directories.iter().flat_map(|directory| &directory.children);
        let blobs = children.filter_map(|child| child.content.as_blob());
        let file_count = blobs.filter(|blob| unproved_blobs.contains(blob)).count();
        let message = format!(
            "no majority of the voters has shown a copy of {}: a voter does not answer, and another \
             cannot store the content; start the former or free disk space on the latter",
            format_count(file_count as u64, "published file")
        );
        match file_count {
            0 => {}
            _ if self.only_withdraws() => crate::print_diagnostic!("warning: {message}"),
            _ => {
                return Err(PublishError::InvalidRequest(format!(
                    "nothing was changed: {message}. `splitkey remove` works meanwhile"
                )));
            }
        }
        Ok(())
    }

    /// Adds the files of `directories` that have one of `blobs`.
    pub(super) fn add_uploads(
        &mut self,
        mut blobs: HashSet<BlobRef>,
        directories: &[SourceDirectory],
    ) {
        if blobs.is_empty() {
            return;
        }
        for blob in (self.sources.iter().map(|(blob, _)| blob)).chain(&self.taken_down_blobs) {
            blobs.remove(blob);
        }
        for directory in directories {
            for child in &directory.children {
                if let Content::File(blob) = child.content
                    && blobs.remove(&blob)
                {
                    self.sources.push((blob, directory.get_file(child)));
                }
            }
        }
    }
}
