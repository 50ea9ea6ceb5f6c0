//! Batched calls, over real sockets.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::Result;
use axum::routing::post;
use http::{StatusCode, Version};
use splitkey_link::{
    Authority, ClientStream, Endpoint, NodeListener, Protocol, Role,
    rpc::{self, Limits, Postcard, Route, Routes, Rpc},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::Semaphore,
    time::{sleep, timeout},
};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns whether the call was batched, and as many zeros as requested.
struct GetZeros;

impl Rpc for GetZeros {
    const ROUTE: Route = Route {
        path: "/edge/zeros",
        roles: &[Role::Edge],
        limits: Limits::CONTROL,
    };
    type Request = usize;
    type Reply = (bool, Vec<u8>);
}

/// The handler refuses this length.
const INVALID_LENGTH: usize = 13;
/// The handler waits for a permit of [`Server::permits`] before it returns this length.
const DELAYED_LENGTH: usize = 14;

struct Server {
    authority: Authority,
    endpoint: Endpoint,
    is_edge_revoked: Arc<AtomicBool>,
    permits: Arc<Semaphore>,
}

impl Server {
    fn start() -> Result<Self> {
        let authority = Authority::generate()?;
        let credentials =
            authority.issue_parsed_credentials(Role::Origin, "server", TIMEOUT * 60)?;
        let listener = NodeListener::bind(([127, 0, 0, 1], 0).into(), credentials)?;
        let server = Self {
            authority,
            endpoint: Endpoint {
                name: "server".into(),
                address: listener.local_addr()?.to_string(),
            },
            is_edge_revoked: Arc::default(),
            permits: Semaphore::new(0).into(),
        };
        let (permits, is_revoked) = (server.permits.clone(), server.is_edge_revoked.clone());
        let handler = async move |version: Version, Postcard(length)| {
            match length {
                INVALID_LENGTH => return Err((StatusCode::BAD_REQUEST, "invalid length")),
                DELAYED_LENGTH => drop(permits.acquire().await),
                _ => {}
            }
            Ok(Postcard((version != Version::HTTP_2, vec![0u8; length])))
        };
        let create_route = |path, roles, limits| Route {
            path,
            roles,
            limits,
        };
        let routes = Routes::default()
            .add_route(GetZeros::ROUTE, post(handler))
            .add_route(
                create_route("/edge/fill", &[Role::Edge], Limits::FILL),
                post(async || ()),
            )
            .add_route(
                create_route("/origin/x", &[Role::Origin], Limits::CONTROL),
                post(async || ()),
            );
        tokio::spawn(listener.serve(routes, move |_| is_revoked.load(SeqCst), |_, _, _| ()));
        Ok(server)
    }

    /// Returns a client whose batch connection is open.
    async fn connect_client(&self) -> Result<rpc::Client> {
        let credentials =
            (self.authority).issue_parsed_credentials(Role::Edge, "edge", TIMEOUT * 60)?;
        let client = rpc::Client::new(credentials);
        self.wait_until_batched(&client).await?;
        Ok(client)
    }

    async fn wait_until_batched(&self, client: &rpc::Client) -> Result<()> {
        let call_repeatedly = async {
            while !self.get_zeros(client, 0).await?.0 {
                sleep(Duration::from_millis(200)).await;
            }
            Ok(())
        };
        timeout(TIMEOUT, call_repeatedly).await?
    }

    async fn get_zeros(
        &self,
        client: &rpc::Client,
        length: usize,
    ) -> Result<(bool, usize), rpc::Error> {
        let (is_batched, zeros) = client
            .invoke_batched(GetZeros, &self.endpoint, &length)
            .await?;
        Ok((is_batched, zeros.len()))
    }

    async fn open_stream(&self, client: &rpc::Client) -> Result<ClientStream> {
        Ok((client
            .credentials()
            .connect(&self.endpoint, Role::Origin, Protocol::Batch))
        .await?)
    }
}

fn get_status(result: Result<(bool, usize), rpc::Error>) -> Option<u16> {
    match result {
        Err(rpc::Error::Status { status, .. }) => Some(status.as_u16()),
        _ => None,
    }
}

#[tokio::test]
async fn short_and_long_replies_arrive_whole() -> Result<()> {
    let server = Server::start()?;
    let client = server.connect_client().await?;
    for length in [1, 1 << 20, 2] {
        assert_eq!(server.get_zeros(&client, length).await?, (true, length));
    }
    Ok(())
}

#[tokio::test]
async fn refused_call_returns_its_status() -> Result<()> {
    let server = Server::start()?;
    let client = server.connect_client().await?;
    assert_eq!(
        get_status(server.get_zeros(&client, INVALID_LENGTH).await),
        Some(400)
    );
    server.wait_until_batched(&client).await?;
    server.is_edge_revoked.store(true, SeqCst);
    assert!(server.get_zeros(&client, 0).await.is_err());
    Ok(())
}

#[tokio::test]
async fn pending_call_delays_no_other_and_its_reply_goes_to_no_other() -> Result<()> {
    let server = Server::start()?;
    let (client, other_client) = (
        server.connect_client().await?,
        server.connect_client().await?,
    );
    let mut pending_call = Box::pin(server.get_zeros(&client, DELAYED_LENGTH));
    assert!(futures::poll!(&mut pending_call).is_pending());
    assert_eq!(server.get_zeros(&client, 1).await?, (false, 1));
    assert_eq!(server.get_zeros(&other_client, 2).await?, (true, 2));
    drop(pending_call);
    server.permits.add_permits(1);
    assert_eq!(server.get_zeros(&client, 3).await?, (false, 3));
    Ok(())
}

#[tokio::test]
async fn invalid_request_closes_the_connection_without_a_reply() -> Result<()> {
    let server = Server::start()?;
    let client = server.connect_client().await?;
    let valid_request = b"\0\0\0\x0b/edge/zeros\0\0\0\x01\0";
    let mut stream = server.open_stream(&client).await?;
    for piece in valid_request.chunks(7) {
        stream.write_all(piece).await?;
        sleep(rpc::BATCH_INTERVAL).await;
    }
    assert_eq!(timeout(TIMEOUT, stream.read_u32()).await??, 2);

    let requests: [&[u8]; _] = [
        b"\xff\xff\xff\xff",
        b"\0\0\0\0\0\0\0\0",
        b"\0\0\0\x02\xff\xfe\0\0\0\0",
        b"\0\0\0\x08/unknown\0\0\0\0",
        b"\0\0\0\x09/origin/x\0\0\0\0",
        b"\0\0\0\x0a/edge/fill\0\0\0\0",
        b"\0\0\0\x0b/edge/zeros\xff\xff\xff\xff",
        b"\0\0\0\x0b/edge/zeros\0\0\0\x01\x80",
    ];
    for request in requests {
        let mut stream = server.open_stream(&client).await?;
        stream.write_all(request).await?;
        let result = timeout(TIMEOUT, stream.read_u8()).await?;
        assert!(result.is_err(), "{request:?}");
    }
    Ok(())
}
