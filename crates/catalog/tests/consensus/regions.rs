//! Regional barriers. Origins 0 to 2 have no region, and the later ones form read groups.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use splitkey_catalog::{Catalog, ProposeError, admin};

use crate::{
    clients::{publish, read_through_handle},
    cluster::{Cluster, create_write, wait_until},
};

async fn publish_until_confirmed(catalog: &Catalog) -> u64 {
    let mut generation = None;
    wait_until("a publish is confirmed", async || {
        generation = publish(catalog).await.ok();
        generation.is_some()
    })
    .await;
    generation.unwrap()
}

/// Waits until the groups consist of the running incarnations of `expected`, as each of them sees it.
async fn wait_for_groups(cluster: &Cluster, expected: &[&[usize]]) {
    let observers = BTreeSet::from_iter(expected.concat().into_iter().chain([0]));
    for observer in observers {
        let catalog = cluster.get_catalog(observer);
        wait_until("the read groups change", async || {
            let (state, view) = (
                catalog.subscribe().borrow().clone(),
                catalog.subscribe_cluster().borrow().clone(),
            );
            let get_node_ids = |indexes: &&[usize]| {
                Vec::from_iter(
                    indexes
                        .iter()
                        .filter_map(|index| Some(view.members.get(*index)?.node_id)),
                )
            };
            let groups = state.get_read_groups().get_layout().groups.values();
            (groups.map(|members| Vec::from_iter(members.iter().map(|member| member.node_id))))
                .eq(expected.iter().map(get_node_ids))
                && state.get_read_groups().get_open_prepare().is_none()
        })
        .await;
    }
}

/// Returns a cluster in which the voters 3 and 4 are in "east", and the learners 5 and 6 in "west".
async fn start_cluster(lease: Option<Duration>) -> Cluster {
    let mut cluster = Cluster::create(7, Some(Duration::ZERO)).await;
    cluster.config.read_group_lease = lease;
    cluster.config.voter_replacement_timeout = Duration::from_secs(3600);
    cluster.regions = [(3, "east"), (4, "east"), (5, "west"), (6, "west")].into();
    cluster.start_origins(0..7).await;
    cluster.bootstrap().await;
    wait_for_groups(&cluster, &[&[3, 4], &[5, 6]]).await;
    cluster
}

fn isolate_origins(cluster: &Cluster, isolated: &[usize]) {
    let links = (0..49).map(|link| (link / 7, link % 7));
    cluster.block_links(
        links.filter(|(source, target)| isolated.contains(source) != isolated.contains(target)),
    );
}

async fn wait_for_generation(cluster: &Cluster, index: usize, generation: u64) {
    wait_until("a request is served", async || {
        let result = read_through_handle(cluster.get_catalog(index)).await;
        result
            .map(|state| assert_eq!(state.generation(), generation))
            .is_ok()
    })
    .await;
}

async fn assert_publish_names_group(cluster: &Cluster, expected: &str) {
    wait_until("a publish names the silent group", async || {
        let error = publish(cluster.get_catalog(1)).await.unwrap_err();
        matches!(error, ProposeError::NotCommitted(cause) if cause.contains(expected))
    })
    .await;
}

#[tokio::test]
async fn isolated_group_serves_and_blocks_publishes_until_it_returns() {
    let cluster = start_cluster(None).await;
    let generation = publish_until_confirmed(cluster.get_catalog(0)).await;
    wait_for_generation(&cluster, 5, generation).await;
    wait_for_generation(&cluster, 6, generation).await;
    isolate_origins(&cluster, &[5, 6]);
    assert_publish_names_group(&cluster, "read group west (origin-5, origin-6)").await;
    assert!(cluster.get_catalog(5).read_barrier().await.is_err());
    for index in 0..7 {
        wait_for_generation(&cluster, index, generation).await;
    }

    // A revocation commits, but is not reported as complete.
    cluster.write_key(0, "edge").await;
    let error = cluster
        .get_catalog(0)
        .wait_for_read_groups()
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("declare-stopped west"),
        "{error}"
    );

    cluster.block_links([]);
    let generation = publish_until_confirmed(cluster.get_catalog(0)).await;
    for index in 0..7 {
        wait_for_generation(&cluster, index, generation).await;
    }
}

#[tokio::test]
async fn member_that_misses_a_change_refuses() {
    for is_revocation in [false, true] {
        let cluster = start_cluster(None).await;
        // origin-5 reaches only origin-6, which acknowledges for the group.
        cluster.block_links((0..5).flat_map(|other| [(5, other), (other, 5)]));
        let catalog = cluster.get_catalog(0);
        if is_revocation {
            catalog
                .propose(create_write("edge"))
                .await
                .unwrap()
                .unwrap();
            catalog.wait_for_read_groups().await.unwrap();
        } else {
            publish_until_confirmed(catalog).await;
        }
        assert!(read_through_handle(cluster.get_catalog(5)).await.is_err());
    }
}

#[tokio::test]
async fn groups_follow_restarts_recovery_and_failures() {
    let mut cluster = start_cluster(None).await;
    for restarted in [&[5][..], &[5, 6], &[0, 1, 2, 3], &[0, 1, 2, 3, 4, 5, 6]] {
        cluster.stop_origins(restarted.iter().copied()).await;
        cluster.start_origins(restarted.iter().copied()).await;
        let generation = publish_until_confirmed(cluster.get_catalog(0)).await;
        cluster.wait_until_ready().await;
        wait_for_groups(&cluster, &[&[3, 4], &[5, 6]]).await;
        wait_for_generation(&cluster, 5, generation).await;
        wait_for_generation(&cluster, 6, generation).await;
        isolate_origins(&cluster, &[5, 6]);
        wait_for_generation(&cluster, 5, generation).await;
        cluster.block_links([]);
    }
    // A group that loses one of two members is dissolved, so the second failure blocks nothing.
    cluster.stop_origins([5]).await;
    publish_until_confirmed(cluster.get_catalog(0)).await;
    wait_for_groups(&cluster, &[&[3, 4]]).await;
    cluster.stop_origins([6]).await;
    publish_until_confirmed(cluster.get_catalog(0)).await;
}

#[tokio::test]
async fn operator_declares_a_group_stopped() {
    let mut cluster = start_cluster(None).await;
    let (client, endpoints) = (cluster.client.clone(), Arc::new(cluster.endpoints.clone()));
    let declare_stopped = async |region: &str| {
        admin::declare_stopped(&client, &endpoints, &[region.to_owned()].into()).await
    };
    let error = declare_stopped("west").await.unwrap_err();
    assert!(error.to_string().contains("west is running"), "{error}");
    let error = declare_stopped("north").await.unwrap_err();
    assert!(
        error.to_string().contains("north has no read group"),
        "{error}"
    );

    cluster.stop_origins([5, 6]).await;
    assert_publish_names_group(&cluster, "`splitkey origins declare-stopped west`").await;
    let delayed_id = cluster.create_request_id().await;
    declare_stopped("west").await.unwrap();
    let abandoned_id = cluster.create_request_id().await;
    let generation = publish_until_confirmed(cluster.get_catalog(0)).await;
    cluster.start_origins([5, 6]).await;
    wait_for_generation(&cluster, 5, generation).await;
    cluster.wait_until_ready().await;
    wait_for_groups(&cluster, &[&[3, 4], &[5, 6]]).await;

    // Requests from the outage arrive while the group is cut off and serves.
    isolate_origins(&cluster, &[5, 6]);
    for (id, expected_cause) in [
        (delayed_id, "another command has changed the read groups"),
        (
            abandoned_id,
            "origin-5 has started since this command began",
        ),
    ] {
        let change = admin::MemberChange::DeclareStopped(["west".into()].into());
        cluster
            .assert_change_refused(id, change, expected_cause)
            .await;
    }
    assert_publish_names_group(&cluster, "read group west").await;
}

#[tokio::test]
async fn group_with_a_lease_is_evicted_and_refuses() {
    let cluster = start_cluster(Some(Duration::from_secs(2))).await;
    isolate_origins(&cluster, &[5, 6]);
    let generation = publish_until_confirmed(cluster.get_catalog(0)).await;
    assert!(read_through_handle(cluster.get_catalog(5)).await.is_err());
    cluster.block_links([]);
    wait_for_generation(&cluster, 5, generation).await;
    wait_for_groups(&cluster, &[&[3, 4], &[5, 6]]).await;
}

#[tokio::test]
async fn publishing_continues_if_only_the_leader_loses_its_links_to_a_region() {
    let cluster = start_cluster(None).await;
    let group = [5, 6];
    for is_two_way in [true, false] {
        let leader = cluster.find_leader().await;
        let outgoing = group.map(|member| (leader, member));
        let incoming = group.map(|member| (member, leader));
        cluster.block_links(
            outgoing
                .into_iter()
                .chain(incoming.into_iter().filter(|_| is_two_way)),
        );
        let other = (0..3).find(|index| *index != leader).unwrap();
        let generation = publish_until_confirmed(cluster.get_catalog(other)).await;
        for member in group {
            wait_for_generation(&cluster, member, generation).await;
        }
    }
}
