use std::{
    io::{Read, Write},
    net::TcpStream,
};

use anyhow::Result;
use openssl::ssl::ShutdownState;
use splitkey_harness::{Client, Cluster, Mode, TIMEOUT};

use crate::start_cluster;

/// Sends `bytes` in place of a ClientHello, and returns all that arrives before the connection ends.
fn exchange_raw_bytes(cluster: &Cluster, bytes: &[u8]) -> Result<Vec<u8>> {
    let mut socket = TcpStream::connect(cluster.addresses[0])?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.write_all(bytes)?;
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply)?;
    Ok(reply)
}

/// A ClientHello with one cipher suite, and extensions that offer P-256 and ECDSA with SHA-256.
fn create_client_hello(minor_version: u8, suite: [u8; 2]) -> Vec<u8> {
    let extensions = [0, 16, 0, 10, 0, 4, 0, 2, 0, 23, 0, 13, 0, 4, 0, 2, 4, 3];
    let body = [
        &[3, minor_version][..],
        &[7; 32],
        &[0, 0, 2],
        &suite,
        &[1, 0],
        &extensions,
    ]
    .concat();
    let length = body.len() as u8;
    [&[22, 3, 1, 0, length + 4, 1, 0, 0, length][..], &body].concat()
}

fn get_final_alert(reply: &[u8]) -> Option<u8> {
    match reply {
        [.., 21, 3, _, 0, 2, 2, description] => Some(*description),
        _ => None,
    }
}

#[track_caller]
fn assert_close_notify(client: &mut Client) {
    assert_eq!(client.stream.read(&mut [0]).unwrap(), 0);
    assert!(
        client
            .stream
            .get_mut()
            .get_shutdown()
            .contains(ShutdownState::RECEIVED)
    );
}

const ECDSA_AES128_SHA: [u8; 2] = [0xc0, 0x09];

#[test]
fn bad_input_ends_only_its_own_connection() -> Result<()> {
    let cluster = start_cluster(1, &[])?;
    cluster.publish_files(&[("file", "content")])?;
    let mut other_client = cluster.connect(0, Mode::Sha1)?;

    let unexpected_message = [
        &create_client_hello(3, ECDSA_AES128_SHA)[..],
        &[22, 3, 3, 0, 4, 2, 0, 0, 0],
    ]
    .concat();
    for (bytes, expected_alert) in [
        (create_client_hello(1, ECDSA_AES128_SHA), 70),
        (create_client_hello(3, [0x00, 0x05]), 40),
        (vec![22, 3, 1, 0, 6, 1, 0, 0, 2, 3, 3], 50),
        (unexpected_message, 10),
    ] {
        assert_eq!(
            get_final_alert(&exchange_raw_bytes(&cluster, &bytes)?),
            Some(expected_alert)
        );
    }

    let long_text = "a".repeat(100_000);
    for mode in Mode::ALL {
        for (request, expected_status) in [
            ("\0\r\n".to_owned(), 400),
            ("GET /file HTTP/1.1\r\n\r\n".into(), 400),
            ("GET /file HTTP/1.1\r\nHost: a/b\r\n\r\n".into(), 400),
            ("GET /file HTTP/2.0\r\n\r\n".into(), 505),
            (format!("GET /{long_text} HTTP/1.1\r\n\r\n"), 414),
            (format!("GET / HTTP/1.1\r\nCookie: {long_text}"), 431),
            ("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 31\r\n\r\nGET /file HTTP/1.1\r\nHost: a\r\n\r\n".into(), 405),
        ] {
            let mut client = cluster.connect(0, mode)?;
            client.send_bytes(format!("GET /file HTTP/1.1\r\nHost: a\r\n\r\n{request}"))?;
            assert_eq!(client.read_response()?.body, b"content");
            let response = client.read_response()?;
            assert_eq!((response.status, response.get_header("connection")), (expected_status, Some("close")));
            assert_close_notify(&mut client);
        }

        let mut client = cluster.connect(0, mode)?;
        client.send_bytes("HEAD /file HTTP/1.1\r\n\r\n")?;
        assert_eq!(client.read_head()?.status, 400);
        assert_close_notify(&mut client);

        let mut client = cluster.connect(0, mode)?;
        client
            .get_socket()
            .write_all(&[&[23, 3, 3, 0, 96][..], &[1; 96]].concat())?;
        let error = format!("{:#}", client.read_head().unwrap_err());
        assert!(error.contains("alert bad record mac"), "{mode:?}: {error}");
    }

    assert_eq!(other_client.get("/file", &[])?.body, b"content");
    Ok(())
}

#[test]
fn stalled_clients_time_out() -> Result<()> {
    let cluster = start_cluster(
        1,
        &["http.request_timeout=\"3s\"", "http.idle_timeout=\"4s\""],
    )?;
    let mut idle_client = cluster.connect(0, Mode::Sha256)?;
    // An empty line is not the start of a request.
    idle_client.send_bytes("\r\n")?;
    let mut stalled_client = cluster.connect(0, Mode::Sha256)?;
    stalled_client.send_bytes("GET / HTTP/1.1\r\nHost")?;
    let reply = exchange_raw_bytes(&cluster, &create_client_hello(3, ECDSA_AES128_SHA))?;
    assert_eq!((reply[0], get_final_alert(&reply)), (22, Some(40)));
    assert_eq!(stalled_client.read_response()?.status, 408);
    assert_close_notify(&mut stalled_client);
    assert_close_notify(&mut idle_client);
    Ok(())
}
