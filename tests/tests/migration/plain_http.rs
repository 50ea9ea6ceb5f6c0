//! The redirect from plain HTTP.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream},
};

use anyhow::Result;
use rustix::process::{Resource, getrlimit, setrlimit};
use splitkey_harness::{Cluster, RunCommand, TIMEOUT, programs::create_isolated_command};

fn start_cluster() -> Result<(Cluster, SocketAddr)> {
    let cluster = Cluster::start(1, 1)?;
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, cluster.group.reserve_ports(1)?));
    cluster.edges[0].set_config("http_address", address.to_string())?;
    cluster.edges[0].restart()?;
    Ok((cluster, address))
}

/// Returns an empty string if the edge has closed the connection.
fn send_request(mut socket: TcpStream, target: &str) -> String {
    let mut response = String::new();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let request = format!("GET {target} HTTP/1.1\r\nHost: localhost\r\n\r\n");
    let _ =
        (socket.write_all(request.as_bytes())).and_then(|()| socket.read_to_string(&mut response));
    response
}

#[test]
fn plain_http_is_redirected_except_for_acme_challenges() -> Result<()> {
    const CHALLENGE_PATH: &str = "/.well-known/acme-challenge/token";
    let (cluster, address) = start_cluster()?;
    cluster.publish_files(&[("/a b", "content"), (CHALLENGE_PATH, "key authorization")])?;
    let fetch_path = |path: &str| {
        create_isolated_command("curl", &cluster.state_directory)
            .args([
                "--location",
                "--write-out",
                " %{http_code} %{url_effective}",
                "--cacert",
            ])
            .arg(&cluster.ca_certificate)
            .arg(format!("http://localhost:{}{path}", address.port()))
            .run_checked()
    };
    assert_eq!(
        fetch_path("/a%20b?c")?,
        format!("content 200 {}", cluster.get_url(0, "/a%20b?c"))
    );
    assert!(fetch_path(CHALLENGE_PATH)?.contains(" 404 http://"));
    Ok(())
}

#[test]
fn raw_utf8_target_is_percent_encoded() -> Result<()> {
    let (cluster, address) = start_cluster()?;
    let response = send_request(TcpStream::connect(address)?, "/café%20a?é");
    let expected = cluster.get_url(0, "/caf%C3%A9%20a?%C3%A9\r\n");
    assert!(
        response.starts_with("HTTP/1.1 301") && response.contains(&expected),
        "{response}"
    );
    Ok(())
}

#[test]
fn one_client_may_use_most_connections_but_not_all() -> Result<()> {
    const CONNECTION_COUNT: usize = 4096;
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit)?;
    let (cluster, address) = start_cluster()?;
    let sockets: Vec<_> = (0..CONNECTION_COUNT)
        .map(|_| TcpStream::connect(address))
        .collect::<Result<_, _>>()?;
    let output = create_isolated_command("curl", &cluster.state_directory)
        .args(["--interface", "127.0.0.2", &format!("http://{address}/")])
        .run_checked()?;
    assert_eq!(output, "Use HTTPS.\n");
    // The other client has not waited for the first connection's timeout if that is still open.
    let is_served = Vec::from_iter(
        (sockets.into_iter().step_by(64)).map(|socket| !send_request(socket, "/").is_empty()),
    );
    assert!(
        is_served[..48].iter().all(|is_served| *is_served) && !is_served[63],
        "{is_served:?}"
    );
    Ok(())
}
