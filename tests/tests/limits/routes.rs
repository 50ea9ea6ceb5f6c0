//! What the holder of an edge's credential can make a node spend.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use axum::body::Body;
use futures::{StreamExt, future::join_all, stream};
use splitkey_admin_api::credentials::{ProbeQuorum, RenewCertificate};
use splitkey_harness::{Cluster, ClusterOptions, Direction, Node, Proxy, RunCommand, TIMEOUT};
use splitkey_link::{
    CredentialFiles, Credentials, Endpoint, Role, blocks,
    cluster_follower::messages::{PollCluster, PollMembers},
    digest::RenewLeases,
    fill::{
        SEGMENT_ROUTE,
        distance::{MeasureDistance, MeasureDistanceWithInterval, PADDING_ROUTE},
        takedown::{PollTakedownChanges, PollTakedowns},
    },
    fleet::{AnnounceVersion, SendHeartbeat},
    revocation::PollRevocations,
    rpc::{self, Limits, Route, Rpc},
};
use tokio::runtime::Runtime;

use crate::flood::{MIB, run_flood};

/// Returns the credential of edge 0, whose process keeps running.
fn load_edge_credentials(cluster: &Cluster) -> Result<Credentials> {
    let directory = &cluster.state_directory;
    Credentials::load(&CredentialFiles {
        ca_certificate: directory.join("cluster-ca.pem"),
        certificate: directory.join("edge-0/edge.pem"),
        private_key: directory.join("edge-0/edge.key"),
    })
}

fn read_endpoint(node: &Node) -> Result<Endpoint> {
    let config = node.read_config()?;
    Ok(Endpoint {
        name: node.name.clone(),
        address: config["link_address"]
            .as_str()
            .context("no address")?
            .into(),
    })
}

/// Returns the status, or `None` if the connection failed.
async fn post(
    client: &rpc::Client,
    (endpoint, role): &(Endpoint, Role),
    path: &str,
    body: Body,
) -> Option<u16> {
    let request = http::Request::post(path).body(body).unwrap();
    match client.send(endpoint, *role, request).await {
        Ok(response) => Some(response.status().as_u16()),
        Err(rpc::Error::Status { status, .. }) => Some(status.as_u16()),
        Err(_) => None,
    }
}

fn create_unfinished_body(length: usize) -> Body {
    Body::from_stream(stream::iter([Ok::<_, Infallible>(vec![0; length])]).chain(stream::pending()))
}

#[test]
fn every_route_that_an_edge_can_reach_has_size_time_and_rate_limits() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    let origin_routes = [
        SendHeartbeat::ROUTE,
        splitkey_link::fleet::ShareHeartbeat::ROUTE,
        AnnounceVersion::ROUTE,
        RenewLeases::ROUTE,
        RenewCertificate::ROUTE,
        ProbeQuorum::ROUTE,
        PollTakedowns::ROUTE,
        PollTakedownChanges::ROUTE,
        PollRevocations::ROUTE,
        splitkey_link::tables::messages::PollTables::ROUTE,
        PollCluster::ROUTE,
        PollMembers::ROUTE,
        splitkey_link::cluster_follower::notice::FetchClusterNotice::ROUTE,
        splitkey_link::cluster_follower::notice::ReportReplacement::ROUTE,
        blocks::POLL_ROUTE,
        blocks::FetchBlocks::ROUTE,
        splitkey_link::plain_http::FetchPlainHttpServers::ROUTE,
        splitkey_link::disk_space::AnnounceDiskSpace::ROUTE,
        splitkey_link::disk_space::AnnounceDiskFaults::ROUTE,
        splitkey_link::slow_origins::ReportSlowOrigins::ROUTE,
        MeasureDistance::ROUTE,
        MeasureDistanceWithInterval::ROUTE,
        SEGMENT_ROUTE,
    ];
    let (runtime, client) = (
        Runtime::new()?,
        rpc::Client::new(load_edge_credentials(&cluster)?),
    );
    let get_path = |route: &Route| route.path.replace("{role}", "edge");
    for (node, role, routes) in [
        (&cluster.origins[0], Role::Origin, &origin_routes[..]),
        (
            &cluster.edges[1],
            Role::Edge,
            &[SEGMENT_ROUTE, PADDING_ROUTE],
        ),
    ] {
        // A node has one series for each route and role that its listener accepts.
        let metrics = node.read_metrics()?;
        let reachable_paths = metrics.0.iter().filter_map(|(series, _)| {
            let labels = series.strip_prefix("splitkey_link_refusals_total{role=\"edge\",route=\"");
            Some(labels?.strip_suffix("\"}")?.to_owned())
        });
        assert_eq!(
            BTreeSet::from_iter(reachable_paths),
            routes.iter().map(get_path).collect()
        );
        let server = &(read_endpoint(node)?, role);
        let check_route = async |route: &Route| {
            let (path, limits) = (&get_path(route).replace(['{', '}'], ""), route.limits);
            assert!(
                limits.max_request_size * limits.max_concurrency <= 16 << 20,
                "{route:?}"
            );
            assert!(limits.timeout <= Duration::from_secs(120), "{route:?}");
            let long_body = vec![0; limits.max_request_size + 1].into();
            assert_eq!(
                post(&client, server, path, long_body).await,
                Some(413),
                "{path}"
            );
            if limits.max_request_size > 0 {
                let status = post(&client, server, path, create_unfinished_body(1)).await;
                assert_eq!(status, Some(408), "{path}");
            }
            // The uplink cap and the transfer limits bound fill before its rate does.
            if limits != Limits::FILL {
                assert!(limits.rate.per_second <= 50, "{route:?}");
                let mut statuses = stream::iter(0..100 * limits.rate.burst)
                    .then(|_| post(&client, server, path, Body::empty()))
                    .boxed_local();
                assert!(
                    (&mut statuses)
                        .any(async |status| status == Some(429))
                        .await,
                    "{path}"
                );
            }
        };
        runtime.block_on(async {
            join_all(routes.iter().map(check_route)).await;
            for path in [
                "/edge/undeclared",
                "/admin/report",
                "/admin/publishing/upload",
                "/origin/prefetch",
                "/origin/renew",
                "/steering/fleet",
            ] {
                let status = post(&client, server, path, Body::empty()).await;
                assert!(matches!(status, Some(403 | 404)), "{path}: {status:?}");
            }
        });
    }
    Ok(())
}

#[test]
fn unfinished_heartbeats_hold_little_memory_and_end_with_the_revocation() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    let (runtime, credentials) = (Runtime::new()?, load_edge_credentials(&cluster)?);
    let server = (read_endpoint(&cluster.origins[0])?, Role::Origin);
    let statuses = run_flood(&cluster, 64 * MIB, || {
        // Bodies within the size limit stay open, and longer ones are what 0.1.0 buffered.
        let requests = Vec::from_iter([1000, 60_000, 60_000, 60_000].into_iter().flat_map(
            |length| {
                let (client, server, runtime) =
                    (rpc::Client::new(credentials.clone()), &server, &runtime);
                (0..1024).map(move |_| {
                    let (client, server) = (client.clone(), server.clone());
                    let body = create_unfinished_body(length);
                    runtime.spawn(async move {
                        post(&client, &server, SendHeartbeat::ROUTE.path, body).await
                    })
                })
            },
        ));
        splitkey_harness::wait_until("requests are refused", || {
            requests
                .iter()
                .filter(|request| request.is_finished())
                .count()
                > 1500
        })?;
        cluster
            .create_admin_command("revoke")
            .arg("edge-0")
            .run_checked()?;
        Ok(runtime.block_on(async { tokio::time::timeout(TIMEOUT, join_all(requests)).await })?)
    })?;
    let statuses = BTreeSet::from_iter(statuses.into_iter().flatten());
    assert!(
        statuses.contains(&Some(429)) && !statuses.contains(&Some(200)),
        "{statuses:?}"
    );
    Ok(())
}

#[test]
fn renewal_loop_gets_few_certificates_and_little_uplink() -> Result<()> {
    let options =
        ClusterOptions::new(1, 2).with_origin_setting("admission.uplink_megabits_per_second=10");
    let cluster = Cluster::start_with(options)?;
    let mut origin = read_endpoint(&cluster.origins[0])?;
    let proxy = Proxy::start(origin.address.parse()?)?;
    origin.address = proxy.address.to_string();
    let (runtime, client) = (
        Runtime::new()?,
        rpc::Client::new(load_edge_credentials(&cluster)?),
    );
    let (certificate_count, seconds) = run_flood(&cluster, 64 * MIB, || {
        let start = Instant::now();
        let replies = stream::repeat(())
            .map(|()| client.invoke(RenewCertificate, &origin, &()))
            .buffer_unordered(8);
        let certificate_count = runtime.block_on(async {
            let replies = replies.take_until(tokio::time::sleep(Duration::from_secs(4)));
            replies
                .filter(|reply| std::future::ready(reply.is_ok()))
                .count()
                .await
        });
        Ok((certificate_count, start.elapsed().as_secs_f64()))
    })?;
    let megabits = proxy.get_forwarded_bytes(Direction::ToClient) as f64 * 8e-6;
    println!("{certificate_count} certificates and {megabits:.2} Mbit in {seconds:.1} s");
    assert!((1.0..=20.0 + 2.0 * seconds).contains(&(certificate_count as f64)));
    assert!(megabits < seconds, "over a tenth of the cap");
    Ok(())
}
