//! Has the origins count the copies of a source's unchanged files, which no commit counts.

use std::collections::HashSet;

use futures::StreamExt;
use splitkey_admin_api::publishing::{
    BATCH_LENGTH, CheckCopies, CopyCheck, GetLostBlobs, GetTakedowns,
};
use splitkey_catalog::state::Content;

use super::{
    Plan, Planner, PublishError, Result, session::QUERY_CONCURRENCY, source::SourceDirectory,
};

impl Planner<'_> {
    /// Examines the files that are published in `directories`. The result is for [`Plan::add_uploads`].
    pub async fn check_copies(self, directories: &[SourceDirectory]) -> Result<CopyCheck> {
        let requests = Vec::from_iter(directories.chunks(BATCH_LENGTH).map(|batch| {
            self.session.call(CheckCopies {
                generation: self.generation,
                paths: Vec::from_iter(batch.iter().map(|directory| directory.catalog_path.clone())),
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
        Ok(check)
    }
}

impl Plan {
    /// Adds the files of `directories` that `check` has found to be short of copies.
    pub fn add_uploads(&mut self, check: CopyCheck, directories: &[SourceDirectory]) {
        let mut blobs: HashSet<_> = check.blobs_to_upload.into_iter().collect();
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
