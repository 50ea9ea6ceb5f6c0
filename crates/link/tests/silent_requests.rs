//! Long polls that cause no traffic, over real sockets.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::Result;
use splitkey_link::{
    Authority, Credentials, Endpoint, NodeListener, Role,
    rpc::{Client, Error, Limits, Route, Routes, Rpc, SilentRequest},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::JoinHandle,
    time::{sleep, timeout},
};

/// Never answered.
struct Poll;

impl Rpc for Poll {
    const ROUTE: Route = Route {
        path: "/edge/poll",
        roles: &[Role::Edge],
        limits: Limits {
            timeout: Duration::from_secs(600),
            ..Limits::CONTROL
        },
    };
    type Request = ();
    type Reply = ();
}

/// A server behind a proxy, and a client that has one silent request open.
struct Setup {
    server_credentials: Credentials,
    client: Client,
    endpoint: Endpoint,
    poll: JoinHandle<Result<(), Error>>,
    /// From the client.
    byte_count: Arc<AtomicUsize>,
    /// Aborting it leaves the client's connection open and silent.
    proxy: JoinHandle<Result<()>>,
    _socket: Arc<tokio::sync::Mutex<TcpStream>>,
}

async fn start_poll() -> Result<Setup> {
    let authority = Authority::generate()?;
    let issue = |role| authority.issue_parsed_credentials(role, "node", Duration::from_hours(1));
    let (server_credentials, client) = (issue(Role::Origin)?, Client::new(issue(Role::Edge)?));
    let listener = NodeListener::bind(([127, 0, 0, 1], 0).into(), server_credentials.clone())?;
    let mut server_socket = TcpStream::connect(listener.local_addr()?).await?;
    let (arrival_sender, mut arrivals) = mpsc::unbounded_channel();
    let routes = Routes::default().add_rpc(Poll, async move |_, ()| {
        arrival_sender.send(()).ok();
        std::future::pending().await
    });
    tokio::spawn(listener.serve(routes, |_| false, |_, _, _| ()));

    let proxy_listener = TcpListener::bind("127.0.0.1:0").await?;
    let endpoint = Endpoint {
        name: "node".into(),
        address: proxy_listener.local_addr()?.to_string(),
    };
    let (poll_client, poll_endpoint) = (client.clone(), endpoint.clone());
    let poll = tokio::spawn(async move {
        let silence = SilentRequest {
            uses_tcp_probes: true,
        };
        (poll_client.invoke_silently(Poll, &poll_endpoint, &(), silence)).await
    });
    let socket = Arc::new(tokio::sync::Mutex::new(proxy_listener.accept().await?.0));
    let byte_count = Arc::<AtomicUsize>::default();
    let (mut client_socket, counter) = (socket.clone().lock_owned().await, byte_count.clone());
    let proxy = tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = client_socket.split();
        let (mut server_reader, mut server_writer) = server_socket.split();
        let forward_requests = async {
            let mut buffer = [0; 4096];
            while let length @ 1.. = client_reader.read(&mut buffer).await? {
                counter.fetch_add(length, SeqCst);
                server_writer.write_all(&buffer[..length]).await?;
            }
            anyhow::Ok(())
        };
        tokio::select! {
            result = forward_requests => result?,
            _ = tokio::io::copy(&mut server_reader, &mut client_writer) => {}
        }
        Ok(client_writer.shutdown().await?)
    });
    arrivals.recv().await;
    Ok(Setup {
        server_credentials,
        client,
        endpoint,
        poll,
        byte_count,
        proxy,
        _socket: socket,
    })
}

#[tokio::test]
async fn silent_request_causes_no_ping_and_ends_at_a_revocation() -> Result<()> {
    let setup = start_poll().await?;
    // The client still acknowledges the server's settings.
    sleep(Duration::from_millis(1500)).await;
    let byte_count = setup.byte_count.load(SeqCst);
    sleep(Duration::from_secs(4)).await;
    assert_eq!(setup.byte_count.load(SeqCst), byte_count);
    assert!(!setup.poll.is_finished());

    (setup.server_credentials).add_revocations([Role::Edge.format_revocation_key("node")]);
    assert!(timeout(Duration::from_secs(5), setup.poll).await??.is_err());
    Ok(())
}

#[tokio::test]
async fn cancelled_request_beside_a_silent_one_detects_a_paused_peer() -> Result<()> {
    let setup = start_poll().await?;
    sleep(Duration::from_secs(3)).await;
    setup.proxy.abort();
    let request = setup.client.invoke(Poll, &setup.endpoint, &());
    assert!(timeout(Duration::from_millis(100), request).await.is_err());
    assert!(
        timeout(Duration::from_secs(20), setup.poll)
            .await??
            .is_err()
    );
    Ok(())
}

#[tokio::test]
async fn other_request_beside_a_silent_one_detects_a_paused_peer() -> Result<()> {
    let setup = start_poll().await?;
    sleep(Duration::from_secs(3)).await;
    setup.proxy.abort();
    let request = setup.client.invoke(Poll, &setup.endpoint, &());
    assert!(timeout(Duration::from_secs(20), request).await?.is_err());
    assert!(setup.poll.await?.is_err());
    Ok(())
}
