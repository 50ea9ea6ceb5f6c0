//! The listener's enforcement of a route's limits, over real sockets.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Result;
use axum::{body::Body, routing::post};
use bytes::Bytes;
use futures::stream;
use splitkey_link::{
    Authority, Endpoint, NodeListener, Rate, Role,
    rpc::{self, Limits, Route, Routes},
};
use tokio::sync::Semaphore;

const LIMITS: Limits = Limits {
    max_request_size: 100,
    timeout: Duration::from_secs(600),
    rate: Rate::new(1000, 1000),
    max_concurrency: 2,
};

/// Longer than the client's flow-control window.
const RESPONSE_LENGTH: usize = 16 << 20;

struct Server {
    authority: Authority,
    endpoint: Endpoint,
    /// Each response holds a permit until its bytes are freed.
    responses: Arc<Semaphore>,
}

impl Server {
    const PERMIT_COUNT: u32 = 100;

    /// The handler reads the request's body, and answers with one long frame.
    fn start(limits: Limits) -> Result<Self> {
        let authority = Authority::generate()?;
        let credentials =
            authority.issue_parsed_credentials(Role::Origin, "server", Duration::from_hours(1))?;
        let listener = NodeListener::bind(([127, 0, 0, 1], 0).into(), credentials)?;
        let endpoint = Endpoint {
            name: "server".into(),
            address: listener.local_addr()?.to_string(),
        };
        let responses = Arc::new(Semaphore::new(Self::PERMIT_COUNT as usize));
        let permits = responses.clone();
        let handler = async move |_: Bytes| {
            let permit = permits.acquire_owned().await;
            splitkey_link::rpc::hold_until_sent(vec![0; RESPONSE_LENGTH].into(), permit)
        };
        let route = Route {
            path: "/edge/x",
            roles: &[Role::Edge],
            limits,
        };
        tokio::spawn(listener.serve(
            Routes::default().add_route(route, post(handler)),
            |_| false,
            |_, _, _| (),
        ));
        Ok(Self {
            authority,
            endpoint,
            responses,
        })
    }

    /// Uses a new connection. Returns the unread response, or the status of the refusal.
    async fn send_request(&self, edge_name: &str, body: Body) -> Result<(rpc::Client, Body), u16> {
        let credentials =
            self.authority
                .issue_parsed_credentials(Role::Edge, edge_name, Duration::from_hours(1));
        let client = rpc::Client::new(credentials.unwrap());
        let request = http::Request::post("/edge/x").body(body).unwrap();
        match client.send(&self.endpoint, Role::Origin, request).await {
            Ok(response) => Ok((client, response.into_body())),
            Err(rpc::Error::Status { status, .. }) => Err(status.as_u16()),
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test]
async fn size_limit_applies_to_a_body_without_a_length() -> Result<()> {
    let server = Server::start(LIMITS)?;
    for (length, expected_refusal) in [(100, None), (101, Some(413))] {
        let body = Body::from_stream(stream::iter(vec![Ok::<_, Infallible>("x"); length]));
        assert_eq!(server.send_request("a", body).await.err(), expected_refusal);
    }
    Ok(())
}

#[tokio::test]
async fn unread_responses_count_against_their_credential_on_every_connection() -> Result<()> {
    let server = Server::start(LIMITS)?;
    let mut results = Vec::new();
    for name in ["a", "a", "a", "b"] {
        results.push(server.send_request(name, Body::empty()).await);
    }
    let refusals = Vec::from_iter(results.iter().map(|result| result.as_ref().err()));
    assert_eq!(refusals, [None, None, Some(&429), None]);
    let (_client, body) = results.swap_remove(0).unwrap();
    axum::body::to_bytes(body, RESPONSE_LENGTH).await?;
    assert!(server.send_request("a", Body::empty()).await.is_ok());
    Ok(())
}

#[tokio::test]
async fn new_connection_of_an_edge_at_its_limit_replaces_the_longest_idle_one() -> Result<()> {
    let server = Server::start(LIMITS)?;
    let credentials =
        (server.authority).issue_parsed_credentials(Role::Edge, "a", Duration::from_hours(1))?;
    let mut clients = Vec::new();
    for index in 0..65 {
        if index == 64 {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let client = clients.push_mut(rpc::Client::new(credentials.clone()));
        let result = (client.call::<()>(&server.endpoint, Role::Origin, "/unknown", &())).await;
        assert!(
            matches!(result, Err(rpc::Error::Status { .. })),
            "{index}: {result:?}"
        );
    }
    let is_connected = |client: &rpc::Client| client.is_connected(&server.endpoint, Role::Origin);
    tokio::time::timeout(Duration::from_secs(60), async {
        while is_connected(&clients[0]) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await?;
    assert!(clients[1..].iter().all(is_connected));
    Ok(())
}

#[tokio::test]
async fn response_that_stays_unread_is_freed_after_the_timeout() -> Result<()> {
    let server = Server::start(Limits {
        timeout: Duration::from_secs(2),
        ..LIMITS
    })?;
    let (_client, body) = server.send_request("a", Body::empty()).await.unwrap();
    let all_permits = server.responses.acquire_many(Server::PERMIT_COUNT);
    drop(tokio::time::timeout(Duration::from_secs(120), all_permits).await??);
    assert!(axum::body::to_bytes(body, RESPONSE_LENGTH).await.is_err());
    Ok(())
}
