//! Keeps a command from succeeding at a cluster that is not the site.
//!
//! The command states the record beside its certificate, which every other cluster but a replacement refuses.
//! A survey of all listed origins runs beside it, to make the first record and to find a replacement.
//! It polls only the origins whose probe does not match that record.

mod verdict;

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use anyhow::anyhow;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use splitkey_admin_api::cluster::GetClusterStanding;
use splitkey_link::{
    CredentialFiles, Endpoint, Role,
    cluster_follower::{
        ClusterRecord, RecordPaths,
        messages::{ClusterQuery, ClusterReport, PollCluster},
    },
    rpc,
    site_probe::SiteDigest,
};
use splitkey_publisher::cache_file::OriginListFile;
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use self::verdict::{Verdict, judge_reports};
use crate::exit_code::{UNKNOWN_PUBLISH_OUTCOME, attach_exit_code};

/// How long a survey waits for an origin's probe, and then for its report. It allows for the three round trips to an origin on another continent.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
/// For this long after an origin has missed a survey, no command outlasts its own work to wait for it.
const SILENCE_LIFETIME: Duration = Duration::from_secs(60);

tokio::task_local! {
    static PENDING_SURVEY: RefCell<Option<Survey>>;
}

pub struct Survey {
    task: JoinHandle<Verdict>,
    command_end: CancellationToken,
    record_paths: RecordPaths,
}

impl Survey {
    /// Makes the credentials of `client` state the record beside `files`, so it must precede their first
    /// connection to an origin.
    pub fn start(files: &CredentialFiles, origins: &[Endpoint], client: &rpc::Client) -> Self {
        let record_paths = RecordPaths::beside_certificate(files);
        let (record, credentials) = (record_paths.read_record(), client.credentials());
        credentials.require_cluster(record.get_expected_cluster().into());
        let revoked_origins = record.revoked_origins.iter();
        credentials
            .add_revocations(revoked_origins.map(|name| Role::Origin.format_revocation_key(name)));
        let command_end = CancellationToken::new();
        let (paths, origins) = (record_paths.clone(), origins.to_vec());
        let (client, end) = (client.clone(), command_end.clone());
        let task = tokio::spawn(async move {
            let (reports, matched_names) = collect_reports(&client, &origins, &record, &end).await;
            let mut verdict = judge_reports(&record, &origins, &reports);
            verdict.add_matches(&record, matched_names);
            if let Some(new_record) = &verdict.new_record {
                replace_record(&paths, &record, new_record);
            }
            verdict
        });
        Self {
            task,
            command_end,
            record_paths,
        }
    }

    /// Makes the result of [`run_command`] depend on this survey.
    pub fn attach_to_command(self) {
        let _ = PENDING_SURVEY.try_with(|pending| pending.replace(Some(self)));
    }

    /// Returns the record that the survey has made or updated, even if it could not be written.
    pub async fn wait_for_record(mut self) -> anyhow::Result<Option<ClusterRecord>> {
        if let Ok(verdict) = timeout(SURVEY_TIMEOUT, &mut self.task).await {
            return Ok(verdict?.new_record);
        }
        self.command_end.cancel();
        Ok(self.task.await?.new_record)
    }

    async fn check_result(self, result: anyhow::Result<()>) -> anyhow::Result<()> {
        self.command_end.cancel();
        let (verdict, paths) = (self.task.await?, self.record_paths);
        match result {
            Ok(()) if !verdict.doubtful_origins.is_empty() => {
                let error = anyhow!(
                    "the outcome is unknown, because `origins` lists several clusters, and this command may \
                     have used one that is not the site. Delete {} from that list, unless it is the site, \
                     and repeat the command",
                    verdict.doubtful_origins.join(", ")
                );
                Err(attach_exit_code(UNKNOWN_PUBLISH_OUTCOME, error))
            }
            Err(error) if verdict.is_site_absent => {
                splitkey_publisher::print_diagnostic!("{}", describe_absent_site(&paths));
                Err(error)
            }
            result => result,
        }
    }
}

/// Runs `command`, and fails if it may have used a cluster that is not the site.
pub async fn run_command(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let run = async {
        let result = command.await;
        match PENDING_SURVEY.with(RefCell::take) {
            Some(survey) => survey.check_result(result).await,
            None => result,
        }
    };
    PENDING_SURVEY.scope(RefCell::default(), run).await
}

pub fn describe_absent_site(paths: &RecordPaths) -> String {
    format!(
        "warning: no origin that answers belongs to the site that {paths} names. If their cluster is meant \
         to be the site, run `splitkey recover --accept-data-loss --replace-site`; to use this credential \
         for another cluster, delete that file"
    )
}

/// Drops those of `origins` that belong to another cluster than the site, unless none belongs to the
/// site. It needs no quorum.
pub async fn exclude_other_clusters(
    origins: &mut Vec<Endpoint>,
    paths: &RecordPaths,
    client: &rpc::Client,
) {
    let record = paths.read_record();
    let Some(recorded) = record.checkpoint.map(|checkpoint| checkpoint.identity) else {
        return;
    };
    let requests = origins.iter().map(async |origin| {
        let request = client.invoke(GetClusterStanding, origin, &());
        let identity = timeout(SURVEY_TIMEOUT, request).await.ok()?.ok()?.identity;
        identity.filter(|_| !record.revoked_origins.contains(&origin.name))
    });
    let identities = join_all(requests).await;
    let site = (identities.iter().flatten()).fold(recorded, |site, identity| {
        match identity.replaces(&site) {
            true => *identity,
            false => site,
        }
    });
    if identities.contains(&Some(site)) {
        let mut identities = identities.into_iter();
        origins.retain(|_| {
            identities
                .next()
                .flatten()
                .is_none_or(|identity| identity == site)
        });
    } else if identities
        .iter()
        .flatten()
        .any(|identity| identity.id != site.id)
    {
        splitkey_publisher::print_diagnostic!("{}", describe_absent_site(paths));
    }
}

/// A concurrent command may have stored a later cluster. The directory may be read-only.
fn replace_record(paths: &RecordPaths, previous: &ClusterRecord, record: &ClusterRecord) {
    if paths.read_record() == *previous
        && let Err(error) = paths.write_record(record)
    {
        tracing::debug!("cannot write {paths}: {error}");
    }
}

/// Returns the reports with their origins' names, and the names of those that match `record` and are
/// not polled. It takes late ones until `command_end`.
async fn collect_reports(
    client: &rpc::Client,
    origins: &[Endpoint],
    record: &ClusterRecord,
    command_end: &CancellationToken,
) -> (Vec<(String, ClusterReport)>, Vec<String>) {
    let query = &ClusterQuery {
        expected: record.get_expected_cluster(),
        known_version: None,
    };
    let digest =
        (record.checkpoint).map(|checkpoint| SiteDigest::new(checkpoint, &record.revoked_origins));
    let mut probes = FuturesUnordered::from_iter(origins.iter().map(|origin| async move {
        match digest {
            Some(digest) => (origin, digest.probe_origin(origin).await.is_ok()),
            None => (origin, false),
        }
    }));
    let mut polls = FuturesUnordered::new();
    // It has one line for each origin that has missed a survey.
    let silence_file = OriginListFile::new("silent-origins-v1", origins);
    let silence_text = silence_file.read_text(SILENCE_LIFETIME).unwrap_or_default();
    let mut silent_names = BTreeSet::from_iter(silence_text.lines());
    let mut pending_names = BTreeSet::from_iter(origins.iter().map(|origin| &*origin.name));
    let (mut reports, mut deadline) = (Vec::new(), std::pin::pin!(sleep(SURVEY_TIMEOUT)));
    let (mut has_timed_out, mut matched_names) = (false, Vec::new());
    while !pending_names.is_empty() {
        let is_complete = pending_names.is_subset(&silent_names);
        tokio::select! {
            biased;
            Some((origin, is_match)) = probes.next() => if is_match {
                pending_names.remove(&*origin.name);
                matched_names.push(origin.name.clone());
            } else {
                deadline.set(sleep(SURVEY_TIMEOUT));
                polls.push(async move { (origin, client.invoke(PollCluster, origin, query).await) });
            },
            Some((origin, result)) = polls.next() => {
                pending_names.remove(&*origin.name);
                reports.extend(result.ok().map(|report| (origin.name.clone(), report)));
            }
            () = command_end.cancelled(), if is_complete => break,
            () = &mut deadline, if !has_timed_out => {
                let lines = pending_names.iter().map(|name| format!("{name}\n"));
                silence_file.write_text(&String::from_iter(lines));
                (silent_names, has_timed_out) = (pending_names.clone(), true);
            }
        }
    }
    (reports, matched_names)
}
