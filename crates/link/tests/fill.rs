//! Fill connections, over real sockets.

use std::{io, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use http::StatusCode;
use splitkey_link::{
    Authority, ClientStream, Credentials, Endpoint, NodeListener, Protocol, Role,
    UPGRADE_INSTRUCTION,
    fill::{Client, Layout, Purpose, SEGMENT_ROUTE, SegmentRequest, SegmentResponse},
    rpc::{Error, Rejection, Routes},
};
use splitkey_store::{BlobHash, BlobRef, Segment, stream::get_encoded_size};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
};

const PERMIT_COUNT: u32 = 100_000;
const CONTENT_BYTE: u8 = 0x5a;

/// The first byte of a blob's hash selects what the handler does.
#[derive(Clone, Copy)]
enum Behavior {
    Complete,
    Refuse,
    Stall,
    FailAfterOneByte,
    RefuseWithLongMessage,
}

fn create_request(behavior: Behavior, size: u64) -> SegmentRequest {
    let hash = BlobHash([behavior as u8; 32]);
    SegmentRequest::new(
        Segment::from_offset(BlobRef { hash, size }, size - 1),
        Purpose::Fill,
    )
}

fn get_length(request: SegmentRequest) -> usize {
    let unit = request.layout.unit;
    get_encoded_size(unit.segment().blob, unit.range()) as usize
}

async fn create_response(
    permits: Arc<Semaphore>,
    request: SegmentRequest,
) -> Result<SegmentResponse, Rejection> {
    let permit = permits.acquire_owned().await;
    let send_bytes = |length| stream::iter([Ok(Bytes::from(vec![CONTENT_BYTE; length]))]);
    let pieces = match request.layout.unit.segment().blob.hash.0[0] {
        0 => send_bytes(get_length(request)).boxed(),
        1 => return Err((StatusCode::NOT_FOUND, "absent".into())),
        2 => send_bytes(1).chain(stream::pending()).boxed(),
        3 => (send_bytes(1).chain(stream::iter([Err(io::Error::other("failed"))]))).boxed(),
        _ => return Err((StatusCode::BAD_GATEWAY, "x\n".repeat(150_000))),
    };
    Ok(SegmentResponse {
        first_chunk_index: request.layout.first_chunk_index,
        pieces: pieces.inspect(move |_| assert!(permit.is_ok())).boxed(),
    })
}

struct Server {
    authority: Authority,
    endpoint: Endpoint,
    /// Each response holds a permit until it is dropped.
    responses: Arc<Semaphore>,
    credentials: Credentials,
}

impl Server {
    fn start() -> Result<Self> {
        let authority = Authority::generate()?;
        let credentials =
            authority.issue_parsed_credentials(Role::Edge, "server", Duration::from_hours(1))?;
        let listener = NodeListener::bind(([127, 0, 0, 1], 0).into(), credentials.clone())?;
        let server = Self {
            authority,
            endpoint: Endpoint {
                name: "server".into(),
                address: listener.local_addr()?.to_string(),
            },
            responses: Arc::new(Semaphore::new(PERMIT_COUNT as usize)),
            credentials,
        };
        let permits = server.responses.clone();
        let routes = Routes::default()
            .add_segment_handler(move |_, request| create_response(permits.clone(), request))
            .allow_padding()
            .require_authorization(|peer| async move {
                (&*peer.name != "unauthorized")
                    .then_some(())
                    .ok_or((StatusCode::FORBIDDEN, String::new()))
            });
        tokio::spawn(listener.serve(routes, |_| false, |_, _, _| ()));
        Ok(server)
    }

    fn issue_credentials(&self, role: Role, name: &str) -> Credentials {
        (self
            .authority
            .issue_parsed_credentials(role, name, Duration::from_hours(1)))
        .unwrap()
    }

    fn create_client(&self) -> Client {
        Client::new(self.issue_credentials(Role::Edge, "client"))
    }

    async fn open_raw_stream(&self) -> io::Result<ClientStream> {
        let credentials = self.issue_credentials(Role::Edge, "client");
        (credentials.connect(&self.endpoint, Role::Edge, Protocol::Fill)).await
    }

    async fn send_request(
        &self,
        client: &Client,
        request: SegmentRequest,
    ) -> Result<SegmentResponse, Error> {
        client
            .request_segment(&self.endpoint, Role::Edge, request)
            .await
    }

    async fn assert_completes(&self, client: &Client, size: u64) {
        let mut request = create_request(Behavior::Complete, size);
        request.layout = Layout::new(request.layout.unit, 1);
        let response = self.send_request(client, request).await.unwrap();
        assert_eq!(response.first_chunk_index, request.layout.first_chunk_index);
        let pieces: Vec<_> = response.pieces.try_collect().await.unwrap();
        assert!(
            pieces.concat() == vec![CONTENT_BYTE; get_length(request)],
            "size {size}"
        );
    }

    async fn wait_until_responses_are_dropped(&self) {
        drop(self.responses.acquire_many(PERMIT_COUNT).await);
    }

    /// Puts a proxy in front of the server, which `handle` runs for each pair of sockets.
    async fn start_proxy<Handling: Future<Output = io::Result<()>> + Send + 'static>(
        &mut self,
        handle: impl Fn(TcpStream, TcpStream) -> Handling + Send + 'static,
    ) -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = std::mem::replace(
            &mut self.endpoint.address,
            listener.local_addr()?.to_string(),
        );
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let server = TcpStream::connect(&address).await.unwrap();
                tokio::spawn(handle(client, server));
            }
        });
        Ok(())
    }
}

fn get_status<T>(result: &Result<T, Error>) -> Option<u16> {
    match result {
        Ok(_) => Some(200),
        Err(Error::Status { status, .. }) => Some(status.as_u16()),
        Err(_) => None,
    }
}

#[tokio::test]
async fn responses_complete_beside_refused_failed_and_stalled_ones() -> Result<()> {
    let server = Server::start()?;
    let client = server.create_client();
    let send_request = |behavior| server.send_request(&client, create_request(behavior, 10));
    let stalled_response = send_request(Behavior::Stall).await?;
    assert_eq!(get_status(&send_request(Behavior::Refuse).await), Some(404));
    let pieces = send_request(Behavior::FailAfterOneByte).await?.pieces;
    assert!(pieces.try_collect::<Vec<_>>().await.is_err());
    let sizes = [
        1,
        16_384,
        65_537,
        262_144,
        266_241,
        2 << 20,
        5 << 30,
        u64::MAX,
    ];
    join_all(
        sizes
            .repeat(20)
            .iter()
            .map(|size| server.assert_completes(&client, *size)),
    )
    .await;
    drop(stalled_response);
    server.wait_until_responses_are_dropped().await;
    assert!(client.is_connected(&server.endpoint, Role::Edge));
    Ok(())
}

#[tokio::test]
async fn only_an_authorized_edge_gets_a_response_until_it_is_revoked() -> Result<()> {
    let (server, request) = (Server::start()?, create_request(Behavior::Stall, 10));
    for (role, name, expected_status) in [
        (Role::Edge, "unauthorized", Some(403)),
        (Role::Steering, "a", None),
        (Role::Publisher, "a", None),
    ] {
        let client = Client::new(server.issue_credentials(role, name));
        assert_eq!(
            get_status(&server.send_request(&client, request).await),
            expected_status
        );
    }
    let client = server.create_client();
    let response = server.send_request(&client, request).await?;
    (server.credentials).add_revocations([Role::Edge.format_revocation_key("client")]);
    assert!(response.pieces.try_collect::<Vec<_>>().await.is_err());
    server.wait_until_responses_are_dropped().await;
    assert_eq!(
        get_status(&server.send_request(&client, request).await),
        None
    );
    Ok(())
}

#[tokio::test]
async fn open_requests_are_limited_over_all_connections_of_a_credential() -> Result<()> {
    let (server, request) = (Server::start()?, create_request(Behavior::Stall, 10));
    let clients = [(); 2].map(|()| server.create_client());
    let limit = SEGMENT_ROUTE.limits.max_concurrency;
    let results =
        join_all((0..limit + 5).map(|index| server.send_request(&clients[index % 2], request)))
            .await;
    let count_status = |status| {
        (results.iter())
            .filter(|result| get_status(result) == Some(status))
            .count()
    };
    assert_eq!([200, 429].map(count_status), [limit, 5]);
    drop(results);
    server.wait_until_responses_are_dropped().await;
    server.assert_completes(&clients[0], 10).await;
    Ok(())
}

#[tokio::test]
async fn unread_responses_are_freed_after_the_timeout() -> Result<()> {
    let server = Server::start()?;
    let mut stream = server.open_raw_stream().await?;
    // As docs/protocol.md specifies it: segment 0 of a blob of 2 MiB whose hash is zeros.
    const SIZE: [u8; 4] = [0x80, 0x80, 0x80, 1];
    for request_id in 0..100 {
        let message = [
            &[48, request_id, 1, 0][..],
            &[0; 32],
            &SIZE,
            &[0, 0],
            &SIZE,
            &[0; 3],
        ];
        stream.write_all(&message.concat()).await?;
    }
    stream.flush().await?;
    while server.responses.available_permits() > PERMIT_COUNT as usize - 50 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    tokio::time::pause();
    let timeout = 2 * SEGMENT_ROUTE.limits.timeout;
    Ok(tokio::time::timeout(timeout, server.wait_until_responses_are_dropped()).await?)
}

#[tokio::test]
async fn malformed_request_closes_the_connection() -> Result<()> {
    let server = Server::start()?;
    let past_the_end = [&[42, 0, 1, 0][..], &[0; 32], &[10, 1, 0, 10, 0, 0, 0]].concat();
    let excess_cancellation = [2, 0, 0];
    for message in [&[0][..], &[3, 0, 1, 9], &past_the_end, &excess_cancellation] {
        let mut stream = server.open_raw_stream().await?;
        stream.write_all(message).await?;
        stream.flush().await?;
        assert_eq!(stream.get_mut().0.read(&mut [0]).await?, 0);
    }
    Ok(())
}

#[tokio::test]
async fn request_for_no_padding_gets_an_empty_response() -> Result<()> {
    let server = Server::start()?;
    let mut stream = server.open_raw_stream().await?;
    stream.write_all(&[4, 7, 1, 1, 0]).await?;
    stream.flush().await?;
    // The header of a frame that ends request 7 with a status.
    assert_eq!(stream.get_mut().0.read_u64().await?, 0x7_ff00_0002);
    Ok(())
}

/// An edge's message includes that of its own source, which is not trusted either.
#[tokio::test]
async fn error_message_is_reduced_to_one_short_line() -> Result<()> {
    let server = Server::start()?;
    let request = create_request(Behavior::RefuseWithLongMessage, 10);
    match server.send_request(&server.create_client(), request).await {
        Err(Error::Status { message, .. }) => assert_eq!(message, "x ".repeat(512)),
        result => panic!("expected a status, got {:?}", result.err()),
    }
    Ok(())
}

#[tokio::test]
async fn silent_peer_fails_its_requests_but_a_slow_handler_does_not() -> Result<()> {
    let (mut silent_server, slow_server) = (Server::start()?, Server::start()?);
    // Forwards the handshake and the start of the first response.
    let proxy = silent_server.start_proxy(|mut client, mut server| async move {
        let ((mut requests, mut client), (responses, mut server)) =
            (client.split(), server.split());
        let mut responses = responses.take(100_000);
        tokio::try_join!(
            tokio::io::copy(&mut requests, &mut server),
            tokio::io::copy(&mut responses, &mut client)
        )
        .map(drop)
    });
    proxy.await?;
    let (client, slow_client) = (silent_server.create_client(), slow_server.create_client());
    let slow_response =
        (slow_server.send_request(&slow_client, create_request(Behavior::Stall, 10))).await?;
    let wait_for_failure = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        (silent_server.send_request(&client, create_request(Behavior::Complete, 200_000))).await
    };
    tokio::select! {
        result = wait_for_failure => assert!(result.err().unwrap().to_string().contains("silent")),
        _ = slow_response.pieces.count() => panic!("the slow response ended"),
    }
    Ok(())
}

#[tokio::test]
async fn content_is_encrypted() -> Result<()> {
    let mut server = Server::start()?;
    let proxy = server.start_proxy(|client, server| async move {
        let ((mut requests, mut client), (mut responses, mut server)) =
            (client.into_split(), server.into_split());
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut server).await });
        let mut buffer = [0; 4096];
        while let length @ 1.. = responses.read(&mut buffer).await? {
            assert!((buffer[..length].windows(16)).all(|window| window != [CONTENT_BYTE; 16]));
            client.write_all(&buffer[..length]).await?;
        }
        Ok(())
    });
    proxy.await?;
    server
        .assert_completes(&server.create_client(), 1 << 20)
        .await;
    Ok(())
}

#[tokio::test]
async fn node_that_refuses_the_protocol_fails_with_the_upgrade_instruction() -> Result<()> {
    const NO_APPLICATION_PROTOCOL_ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 120];
    let mut server = Server::start()?;
    let proxy = server.start_proxy(|mut client, _| async move {
        client.write_all(&NO_APPLICATION_PROTOCOL_ALERT).await?;
        client.read_to_end(&mut Vec::new()).await.map(drop)
    });
    proxy.await?;
    let request = create_request(Behavior::Complete, 1);
    let result = server.send_request(&server.create_client(), request).await;
    let message = result.err().expect("the request fails").to_string();
    assert!(message.contains(UPGRADE_INSTRUCTION), "{message}");
    Ok(())
}

#[tokio::test]
async fn response_without_a_head_or_without_progress_gets_408() -> Result<()> {
    let server = Server::start()?;
    let mut stream = server.open_raw_stream().await?;
    // Segment 0 of a blob of 10 bytes. The first handler stalls after one byte, and the second before its head.
    let mut acquisition = Box::pin(server.responses.acquire_many(PERMIT_COUNT));
    for request_id in 0..2 {
        let hash = [Behavior::Stall as u8; 32];
        let message = [&[42, request_id, 1, 0][..], &hash, &[10, 0, 0, 10], &[0; 3]];
        stream.write_all(&message.concat()).await?;
        stream.flush().await?;
        if request_id == 0 {
            stream.get_mut().0.read_exact(&mut [0; 8 + 1 + 32]).await?;
            assert!(futures::poll!(&mut acquisition).is_pending());
        }
    }
    tokio::time::pause();
    // The frames are encrypted, so only their length shows the status and its message.
    let mut frames = [[0; 8 + 2 + "no response within 120s".len() + 32]; 2];
    let reading = stream.get_mut().0.read_exact(frames.as_flattened_mut());
    tokio::time::timeout(10 * SEGMENT_ROUTE.limits.timeout, reading).await??;
    assert_eq!(frames.map(|frame| frame[4]), [0xff; 2]);
    Ok(())
}
