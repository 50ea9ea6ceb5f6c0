//! Administrative requests that arrive again, or after a later one.

use splitkey_catalog::admin::{self, MemberChange};
use splitkey_link::rpc;

use crate::{
    cluster::{Cluster, create_write, wait_until},
    membership::{add_origin, wait_for_voters},
};

#[tokio::test]
async fn command_applies_once_and_never_after_a_later_one_for_its_subject() {
    let mut cluster = Cluster::start_bootstrapped(3).await;
    let is_accepted = async |cluster: &Cluster, id, subject: &str, key: &str| {
        let mut outcome = None;
        wait_until("the command commits", async || {
            let proposal = cluster
                .get_catalog(1)
                .propose_in_order(id, subject, create_write(key));
            outcome = proposal.await.ok();
            outcome.is_some()
        })
        .await;
        outcome.unwrap().is_ok()
    };
    let (abandoned, first) = (
        cluster.create_request_id().await,
        cluster.create_request_id().await,
    );
    assert!(is_accepted(&cluster, first, "x", "first").await);
    assert!(is_accepted(&cluster, first, "x", "late").await);
    assert!(!is_accepted(&cluster, abandoned, "x", "late").await);
    assert!(is_accepted(&cluster, abandoned, "y", "other").await);
    assert!(is_accepted(&cluster, cluster.create_request_id().await, "x", "second").await);

    crate::restarts::compact_logs(&cluster).await;
    cluster.stop_origins(0..3).await;
    cluster.start_origins(0..3).await;
    assert!(!is_accepted(&cluster, first, "x", "late").await);
    for key in ["first", "other", "second", "late"] {
        assert_eq!(cluster.has_key(0, key).await, key != "late", "{key}");
    }
}

#[tokio::test]
async fn delayed_removal_or_addition_does_not_undo_a_later_one() {
    let cluster = Cluster::start_bootstrapped(4).await;
    let remove_origin = async || {
        wait_until("the origin is removed", async || {
            admin::remove_origin(&cluster.client, &cluster.endpoints[..3], "origin-3")
                .await
                .is_ok()
        })
        .await
    };
    let expected_cause = "another command has changed the origin origin-3";

    let removal_id = cluster.create_request_id().await;
    remove_origin().await;
    let addition_id = cluster.create_request_id().await;
    add_origin(&cluster, 3).await;
    let removal = MemberChange::RemoveOrigin("origin-3".into());
    cluster
        .assert_change_refused(removal_id, removal, expected_cause)
        .await;
    wait_for_voters(&cluster, &[0, 1, 2, 3]).await;

    remove_origin().await;
    let addition = MemberChange::AddOrigin(cluster.endpoints[3].clone());
    cluster
        .assert_change_refused(addition_id, addition, expected_cause)
        .await;
    wait_for_voters(&cluster, &[0, 1, 2]).await;
}

#[tokio::test]
async fn delayed_request_does_not_force_a_later_recovery() {
    let mut cluster = Cluster::start_bootstrapped(3).await;
    let mut views = cluster.get_catalog(0).subscribe_cluster();
    let first_view = views.wait_for(|view| !view.members.is_empty());
    let node_id = first_view.await.unwrap().members[0].node_id;
    cluster.stop_origins([1, 2]).await;
    cluster.start_origins([1, 2]).await;
    cluster.wait_until_ready().await;

    cluster.block_links([(0, 1), (0, 2)]);
    let options = admin::RecoveryOverride {
        lost_origins: ["origin-1".into(), "origin-2".into()].into(),
        accept_data_loss: true,
    };
    let (path, request) = ("/admin/consensus/recover-incarnation", (node_id, options));
    let call = (cluster.client).call(
        &cluster.endpoints[0],
        splitkey_link::Role::Origin,
        path,
        &request,
    );
    let reply: Result<admin::Recovered, String> = call.await.unwrap();
    let error = reply.unwrap_err();
    assert!(
        error.contains("recovered since this command began"),
        "{error}"
    );
}

struct RecoverIncarnation;

impl rpc::Rpc for RecoverIncarnation {
    const ROUTE: rpc::Route = rpc::Route {
        path: "/admin/consensus/recover-incarnation",
        roles: &[splitkey_link::Role::Admin],
        limits: rpc::Limits::TRUSTED,
    };
    type Request = (u64, admin::RecoveryOverride);
    type Reply = Result<admin::Recovered, String>;
}

#[tokio::test]
async fn running_cluster_records_an_accepted_loss_once_for_each_command() {
    let cluster = Cluster::start_bootstrapped(1).await;
    let catalog = cluster.get_catalog(0);
    // A task publishes the view, so it can lag behind the bootstrap.
    let mut views = catalog.subscribe_cluster();
    let first_view = views.wait_for(|view| !view.members.is_empty());
    let node_id = first_view.await.unwrap().members[0].node_id;
    let options = admin::RecoveryOverride {
        accept_data_loss: true,
        ..Default::default()
    };
    let request = (node_id, options);
    let send_request = async |id| {
        let call = (cluster.client).invoke_with_id::<RecoverIncarnation>(
            &cluster.endpoints[0],
            id,
            &request,
        );
        let is_accepted = call.await.unwrap().is_ok();
        (
            is_accepted,
            catalog.read_barrier().await.unwrap().get_latest_date(),
        )
    };
    let (overtaken_id, id) = (
        cluster.create_request_id().await,
        cluster.create_request_id().await,
    );
    let (is_accepted, date) = send_request(id).await;
    assert!(is_accepted && date > 0);
    assert_eq!(send_request(id).await, (true, date));
    assert_eq!(send_request(overtaken_id).await, (false, date));
    // A command that began without a quorum has no ID.
    assert_eq!(send_request(None).await, (false, date));
}

#[tokio::test]
async fn request_is_either_applied_or_cancelled() {
    let cluster = Cluster::start_bootstrapped(1).await;
    let id = cluster.create_request_id().await;
    let cancel_request =
        |subject| admin::cancel_request(&cluster.client, &cluster.endpoints, id.unwrap(), subject);
    let propose_write = |subject| {
        cluster
            .get_catalog(0)
            .propose_in_order(id, subject, create_write(subject))
    };
    assert!(propose_write("x").await.unwrap().is_ok());
    assert!(cancel_request("x").await.is_err());
    assert!(cancel_request("y").await.is_ok());
    assert!(propose_write("y").await.unwrap().is_err());
    assert!(!cluster.has_key(0, "y").await);
}
