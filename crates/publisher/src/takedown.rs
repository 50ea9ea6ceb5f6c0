//! Computes the changes that withdraw content at every path.

use std::{
    collections::BTreeSet,
    io::{self, IsTerminal, Write},
};

use splitkey_admin_api::publishing::{BATCH_LENGTH, FindPaths, GetTakedowns};
use splitkey_catalog::state::{CatalogPath, Change};
use splitkey_store::BlobRef;

use super::{Plan, Planner, PublishError, Result};

/// What the user has agreed to withdraw. It outlives the attempts of one command.
pub struct TakedownConfirmation {
    /// The content that the first attempt found at the named paths, which may since have been corrected.
    pub blobs: Option<Vec<BlobRef>>,
    pub confirmed_paths: BTreeSet<CatalogPath>,
    pub confirms_all: bool,
    /// Standard output is reserved for the result.
    pub is_json: bool,
}

impl TakedownConfirmation {
    /// Prints `paths`, and asks on the terminal if any is not confirmed yet.
    pub fn confirm_paths(&mut self, paths: Vec<CatalogPath>) -> Result<()> {
        let mut unnamed_count = 0;
        let output: &mut dyn Write = match self.is_json {
            true => &mut io::stderr(),
            false => &mut io::stdout(),
        };
        for path in &paths {
            let is_named = self.confirmed_paths.contains(path);
            unnamed_count += usize::from(!is_named);
            let remark = if is_named { "" } else { "  (not named)" };
            // A closed standard output must not prevent the takedown.
            let _ = writeln!(output, "withdraw  {path}{remark}");
        }
        if unnamed_count == 0 || self.confirms_all {
            return Ok(());
        }
        let finding = format!("the same content is at {unnamed_count} paths that were not named");
        let mut answer = String::new();
        if io::stdin().is_terminal() {
            write!(
                io::stderr(),
                "{finding}; take it down at every path? [y/N] "
            )
            .map_err(PublishError::from_local)?;
            (io::stdin().read_line(&mut answer)).map_err(PublishError::from_local)?;
        }
        if !matches!(&*answer.trim().to_lowercase(), "y" | "yes") {
            return Err(PublishError::InvalidRequest(format!(
                "{finding}; nothing was changed. Pass --yes to take it down at every path, or \
                 withdraw single paths with `splitkey remove`"
            )));
        }
        self.confirmed_paths.extend(paths);
        Ok(())
    }
}

impl Planner<'_> {
    async fn find_paths(self, blobs: &[BlobRef]) -> Result<Vec<CatalogPath>> {
        let mut paths = Vec::new();
        loop {
            let request = FindPaths {
                generation: self.generation,
                blobs: blobs.into(),
                after: paths.last().cloned().unwrap_or_default(),
            };
            let page = self.session.call(request).await?;
            let is_last = page.len() < BATCH_LENGTH;
            paths.extend(page);
            if is_last {
                return Ok(paths);
            }
        }
    }

    async fn find_blobs(self, generation: u64, paths: &[CatalogPath]) -> Result<Vec<BlobRef>> {
        let mut blobs = Vec::new();
        for (path, entry) in self.find_entries(generation, paths).await? {
            // Empty files have nothing in common but their content.
            let blob = entry.content.as_blob().filter(|blob| blob.size > 0).ok_or_else(|| {
                PublishError::InvalidRequest(format!("{path} is a directory, a symlink or an empty file; name a file with content"))
            })?;
            blobs.push(*blob);
        }
        Ok(blobs)
    }

    /// Takes down the content that `paths` have in `generation`, by default the current one, and
    /// lifts the takedowns that have `lifted_hashes`.
    pub async fn plan_takedowns(
        self,
        paths: &[CatalogPath],
        generation: Option<u64>,
        lifted_hashes: &[String],
        confirmation: &mut TakedownConfirmation,
    ) -> Result<Plan> {
        let blobs = match confirmation.blobs.take() {
            Some(blobs) => blobs,
            None => {
                self.find_blobs(generation.unwrap_or(self.generation), paths)
                    .await?
            }
        };
        confirmation.blobs = Some(blobs.clone());
        if !blobs.is_empty() {
            confirmation.confirm_paths(self.find_paths(&blobs).await?)?;
        }
        let mut changes = Vec::from_iter(
            blobs
                .into_iter()
                .map(|blob| Change::SetTakenDown(blob, true)),
        );
        if lifted_hashes.is_empty() {
            return Ok(changes.into_iter().collect());
        }
        let takedowns = self.session.call(GetTakedowns {}).await?;
        for hash in lifted_hashes {
            let blob = (takedowns
                .iter()
                .find(|blob| blob.hash.to_string().eq_ignore_ascii_case(hash)))
            .ok_or_else(|| {
                PublishError::InvalidRequest(format!("{hash} is not in `splitkey takedown --list`"))
            })?;
            changes.push(Change::SetTakenDown(*blob, false));
        }
        Ok(changes.into_iter().collect())
    }
}
