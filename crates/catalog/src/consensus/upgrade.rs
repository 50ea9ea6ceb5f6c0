//! The upgrade gate: no command enters the log before every origin can apply it.
//!
//! An origin that cannot decode a committed entry stops applying the log and refuses to serve, so
//! a mistake here costs availability, never a wrong answer.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use splitkey_link::Endpoint;

use super::{
    messages::{LeaderRequest, Request},
    node::Node,
    types::{Proposal, get_newest_members},
};
use crate::state::{Command, FormatVersion};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    fn get_format_version(&self) -> FormatVersion {
        let applied = self.storage.state.get_applied();
        applied.catalog.get_format_version()
    }

    /// Fails, and names them, if any of `origins` is silent or does not support `version`.
    pub async fn check_format_support<'a>(
        &self,
        origins: impl IntoIterator<Item = &'a Endpoint>,
        version: FormatVersion,
    ) -> anyhow::Result<()> {
        let peers = (origins.into_iter()).filter(|origin| origin.name != self.endpoint.name);
        let probes = peers.map(async |peer| {
            let (request, timeout) = (
                Request::GetLatestFormat,
                self.transport.get_request_timeout(),
            );
            let reply = self.transport.call(peer, &request, timeout).await;
            let is_supported = reply.is_ok_and(|latest: FormatVersion| latest >= version);
            (!is_supported).then_some(peer.name.as_str())
        });
        let names = Vec::from_iter(join_all(probes).await.into_iter().flatten());
        ensure!(
            names.is_empty(),
            "catalog format {version} is needed, and these origins run an older release or do not \
             answer: {}; upgrade or start each, or run `splitkey origins remove`",
            names.join(", ")
        );
        Ok(())
    }

    /// Raises the catalog's format to at least `version`, if every member supports that.
    pub async fn require_format(&self, version: FormatVersion) -> anyhow::Result<()> {
        if self.get_format_version() >= version {
            return Ok(());
        }
        let applied = self.wait_for_barrier().await?;
        if applied.catalog.get_format_version() >= version {
            return Ok(());
        }
        let members = get_newest_members(applied.progress.membership.membership());
        let endpoints = Vec::from_iter(members.values().map(|(_, member)| &member.endpoint));
        self.check_format_support(endpoints, version).await?;
        let voters_version = Some(applied.progress.voters_version);
        let proposal = Proposal::new(&Command::RaiseFormat(version), voters_version);
        let outcome = self.call_leader(LeaderRequest::Propose(proposal)).await?;
        outcome.context("the voters changed during the upgrade of the catalog format")??;
        tracing::info!(%version, "raised the catalog format");
        Ok(())
    }

    /// Raises the catalog to the newest format that every member supports, and gives the cluster an
    /// identity. Fails unless that format is [`FormatVersion::LATEST`].
    async fn raise_format(&self) -> anyhow::Result<()> {
        let mut result = Ok(());
        for version in FormatVersion::iter_known().rev() {
            match self.require_format(version).await {
                Ok(()) => break,
                error => result = result.and(error),
            }
        }
        let catalog = &self.storage.state.get_applied().catalog;
        if catalog.get_format_version() >= FormatVersion::SEVENTH
            && catalog.get_cluster_identity().is_none()
        {
            self.update_identity(Ok).await?;
        }
        result
    }

    /// As the leader, raises the format as soon as possible, so that an origin that fails later
    /// blocks no command.
    pub async fn run_format_upgrade(&self) {
        let mut previous_failure = None;
        loop {
            if self.get_leadership().is_some() {
                let result = self.raise_format().await;
                let failure = result.err().map(|error| format!("{error:#}"));
                if let Some(failure) = &failure
                    && Some(failure) != previous_failure.as_ref()
                {
                    tracing::info!("the catalog format is not raised yet: {failure}");
                }
                previous_failure = failure;
                if previous_failure.is_some() {
                    tokio::time::sleep(PROBE_INTERVAL).await;
                }
            }
            self.wait_for_tick().await;
        }
    }
}
