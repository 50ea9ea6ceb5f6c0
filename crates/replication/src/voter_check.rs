//! Checks, before a membership change, that every retained blob is on a majority of the voters.
//! Each origin reports what it lacks, so the cost does not grow with the site.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{bail, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use rustc_hash::FxHashSet;
use splitkey_catalog::{BlobCheckRequest, CatalogState, state::StorePhase};
use splitkey_store::BlobRef;
use tokio::time::timeout;

use super::{
    Replicator,
    inventory::PART_COUNT,
    peer_api::{ExamineStore, ReportMissing, ReportMissingPart},
    repair::list_missing,
};

const MAX_REPORTED_BLOBS: usize = 100_000;
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// The retained blobs that an origin lacks; `None` if they are too many to list.
type Report = Option<FxHashSet<BlobRef>>;

/// The end of a move makes the disks responsible for every blob without a new generation, so an origin that
/// has not applied it would report nothing as missing.
async fn wait_for_current_state(
    replicator: &Replicator,
    generation: u64,
) -> Option<Arc<CatalogState>> {
    let mut states = replicator.0.catalog.subscribe();
    let phase = (states
        .wait_for(|state| state.generation() >= generation)
        .await)
        .ok()?
        .get_store_phase();
    if phase != StorePhase::Local {
        replicator.0.catalog.read_barrier().await.ok()?;
    }
    Some(replicator.get_applied_state())
}

pub(super) async fn report_missing(replicator: &Replicator, generation: u64) -> Report {
    wait_for_current_state(replicator, generation).await?;
    // Examining millions of missing blobs again would take far longer than `REPORT_TIMEOUT`.
    let count_missing = replicator.run_blocking(|inner| inner.inventory.count_missing());
    if count_missing.await > MAX_REPORTED_BLOBS {
        return None;
    }
    let missing = list_missing(replicator).await.ok()?;
    (missing.len() <= MAX_REPORTED_BLOBS).then(|| missing.into_iter().collect())
}

pub(super) async fn report_missing_part(
    replicator: &Replicator,
    generation: u64,
    part: u8,
) -> Report {
    let state = wait_for_current_state(replicator, generation).await?;
    let report =
        replicator.run_blocking(move |inner| inner.inventory.list_missing_part(&state, part));
    report.await.ok()
}

pub(super) async fn examine_store(replicator: &Replicator) -> std::io::Result<()> {
    let state = replicator.0.catalog.subscribe().borrow().clone();
    (replicator.run_blocking(move |inner| inner.inventory.examine_store(&state))).await
}

/// Yields each member's name and report, or `None` for one that does not answer.
fn request_reports(
    replicator: &Replicator,
    generation: u64,
    needs_examination: bool,
) -> FuturesUnordered<impl Future<Output = Option<(String, Report)>>> {
    let members = replicator
        .get_cluster_view()
        .members
        .into_iter()
        .map(|member| member.endpoint);
    FuturesUnordered::from_iter(members.map(|member| async move {
        let report = if member.name == replicator.0.name {
            if needs_examination {
                timeout(REPORT_TIMEOUT, examine_store(replicator))
                    .await
                    .ok()?
                    .ok()?;
            }
            report_missing(replicator, generation).await
        } else {
            let client = &replicator.0.control_client;
            if needs_examination {
                let request = client.invoke(ExamineStore, &member, &());
                timeout(REPORT_TIMEOUT, request).await.ok()?.ok()?;
            }
            let request = client.invoke(ReportMissing, &member, &generation);
            timeout(REPORT_TIMEOUT, request).await.ok()?.ok()?
        };
        Some((member.name, report))
    }))
}

/// Fails unless every retained blob is on a majority of `request.voters`. A blob is disregarded as
/// lost if no reachable origin holds it, and each of `request.required_members` has answered or was
/// declared lost for this removal.
pub(super) async fn check_voters(
    replicator: Replicator,
    request: BlobCheckRequest,
) -> anyhow::Result<()> {
    let state = replicator.0.catalog.read_barrier().await?;
    let generation = state.generation();
    let mut replies = request_reports(&replicator, generation, request.is_removal);
    let (voters, mut silent_members) = (request.voters, request.required_members);
    let lost_incarnations = &replicator.0.lost_incarnations;
    let is_own_request =
        |id| request.is_removal && request.request_id.is_none_or(|own| id == Some(own));
    silent_members.retain(|name, node_id| {
        (lost_incarnations.lock().get(name))
            .is_none_or(|(lost, id)| lost != node_id || !is_own_request(*id))
    });
    let mut reports = HashMap::new();
    while let Some(reply) = replies.next().await {
        if let Some((name, report)) = reply {
            lost_incarnations.lock().remove(&name);
            silent_members.remove(&name);
            reports.insert(name, report);
        }
        if has_majority_of_copies(&voters, &reports, false) {
            return Ok(());
        }
    }
    // The origins have deleted such a blob, so it is no reason to wait for a silent one.
    for blob in state.get_lifted_blobs() {
        if (reports.values()).all(|report| {
            report
                .as_ref()
                .is_some_and(|missing| missing.contains(blob))
        }) {
            for missing in reports.values_mut().flatten() {
                missing.remove(blob);
            }
        }
    }
    let is_complete = silent_members.is_empty();
    // Repair shortens a report that is too long, unless its blobs are lost on every origin.
    if has_majority_of_copies(&voters, &reports, is_complete)
        || !reports.is_empty()
            && reports.values().all(Option::is_none)
            && check_voters_by_part(&replicator, generation, &voters, &reports, is_complete).await
    {
        return Ok(());
    }
    ensure!(
        !has_majority_of_copies(&voters, &reports, true),
        "some files may be only on {}, which did not answer; start it or, if its disk is lost, run \
         `splitkey origins remove --accept-data-loss` for it; `splitkey status` names the files",
        Vec::from_iter(silent_members.into_keys()).join(" or ")
    );
    bail!(
        "some blobs are not yet known to be on a majority of the voters {}",
        voters.join(", ")
    )
}

/// Asks the members that have an entry in `reports` about each part in turn.
async fn check_voters_by_part(
    replicator: &Replicator,
    generation: u64,
    voters: &[String],
    reports: &HashMap<String, Report>,
    is_complete: bool,
) -> bool {
    let mut peers = replicator.list_peers();
    peers.retain(|peer| reports.contains_key(&peer.name));
    for part in 0..PART_COUNT {
        let (client, request) = (&replicator.0.control_client, &(generation, part));
        let requests = peers.iter().map(|peer| async move {
            let reply = client.invoke(ReportMissingPart, peer, request).await;
            (peer.name.clone(), reply.ok().flatten())
        });
        let (peer_reports, own_report) = tokio::join!(
            futures::future::join_all(requests),
            report_missing_part(replicator, generation, part)
        );
        let mut reports = HashMap::from_iter(peer_reports);
        reports.insert(replicator.0.name.clone(), own_report);
        if !has_majority_of_copies(voters, &reports, is_complete) {
            return false;
        }
    }
    true
}

fn has_majority_of_copies(
    voters: &[String],
    reports: &HashMap<String, Report>,
    is_complete: bool,
) -> bool {
    let voter_reports =
        Vec::from_iter(voters.iter().filter_map(|name| reports.get(name)?.as_ref()));
    let is_on_majority = |blob| {
        voter_reports
            .iter()
            .filter(|missing| !missing.contains(blob))
            .count()
            * 2
            > voters.len()
    };
    let is_lost = |blob| {
        is_complete
            && reports.values().all(|report| {
                report
                    .as_ref()
                    .is_some_and(|missing| missing.contains(blob))
            })
    };
    voter_reports.len() * 2 > voters.len()
        && voter_reports
            .iter()
            .copied()
            .flatten()
            .all(|blob| is_on_majority(blob) || is_lost(blob))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each report is an origin's name and the one-letter contents that it lacks; `*` is too many.
    fn check_reports(voters: &str, reports: &[(&str, &str)], is_complete: bool) -> bool {
        let reports = reports.iter().map(|(name, missing)| {
            let blobs = missing
                .bytes()
                .map(|content| BlobRef::from_content(&[content]));
            (name.to_string(), (*missing != "*").then(|| blobs.collect()))
        });
        has_majority_of_copies(
            &Vec::from_iter(voters.chars().map(String::from)),
            &reports.collect(),
            is_complete,
        )
    }

    #[test]
    fn each_blob_needs_its_own_majority() {
        assert!(check_reports(
            "abc",
            &[("a", "x"), ("b", "y"), ("c", "z")],
            true
        ));
        assert!(check_reports(
            "abc",
            &[("a", ""), ("b", ""), ("c", "*")],
            true
        ));
        assert!(!check_reports(
            "abc",
            &[("a", ""), ("b", "x"), ("c", "*")],
            true
        ));
        assert!(!check_reports("abc", &[("a", ""), ("b", "x")], true));
        assert!(!check_reports("abc", &[("a", "")], true));
        assert!(!check_reports("ab", &[("a", ""), ("b", "*")], true));
    }

    #[test]
    fn only_a_blob_that_no_origin_holds_is_disregarded() {
        assert!(check_reports(
            "ab",
            &[("a", "x"), ("b", "x"), ("c", "x")],
            true
        ));
        assert!(!check_reports(
            "ab",
            &[("a", "x"), ("b", "x"), ("c", "")],
            true
        ));
        assert!(!check_reports("ab", &[("a", "x"), ("b", "x")], false));
    }
}
