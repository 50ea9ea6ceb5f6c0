//! Has the origins count the copies of a source's unchanged files, which no commit counts.

use std::collections::HashSet;

use futures::StreamExt;
use splitkey_admin_api::publishing::{
    BATCH_LENGTH, CheckCopies, CopyCheck, GetLostBlobs, GetTakedowns,
};
use splitkey_catalog::state::Content;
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
    ) -> Result<Vec<BlobRef>> {
        if self.changes_every_file(directories).await? {
            return Ok(Vec::new());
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
        let requests = Vec::from_iter(paths.chunks(BATCH_LENGTH).map(|batch| {
            self.session.call(CheckCopies {
                generation: self.generation,
                paths: batch.to_vec(),
            })
        }));
        let mut replies = futures::stream::iter(requests).buffer_unordered(QUERY_CONCURRENCY);
        let mut check = CopyCheck::default();
        while let Some(reply) = replies.next().await {
            if reply.as_ref().is_err_and(PublishError::is_unknown_route) {
                // An origin of release 0.4.0 has only the losses that it has been told of.
                let lost = self.session.call(GetLostBlobs {}).await?.into_iter();
                let takedowns = self.session.call(GetTakedowns {}).await?;
                (check.blobs_to_upload).extend(lost.filter(|blob| !takedowns.contains(blob)));
                break;
            }
            check.blobs_to_upload.extend(reply?.blobs_to_upload);
        }
        Ok(check.blobs_to_upload)
    }
}

impl Plan {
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
