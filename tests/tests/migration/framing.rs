//! The framing that protects Python and Java from truncation is valid for every other parser.

use std::{
    fs,
    net::{Ipv4Addr, TcpStream},
    process::Command,
};

use anyhow::Result;
use splitkey_harness::{
    Cluster, RunCommand, identify_version,
    programs::{create_client_command, start_nginx},
    wait_until,
};

const PATH: &str = "/data";
const SIZE: u64 = 200_000;

fn start_cluster() -> Result<Cluster> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file(PATH, 1, SIZE)?;
    Ok(cluster)
}

/// Runs the Python `statements`, which must assign the content of `url` to `body`.
fn check_download(cluster: &Cluster, url: &str, statements: &str) -> Result<()> {
    let directory = cluster.create_directory()?;
    let script = format!("url = {url:?}\n{statements}\nopen('data', 'wb').write(body)");
    create_client_command("/usr/bin/python3", &cluster.ca_certificate, &directory)
        .args(["-c", &script])
        .run_checked()?;
    let content = fs::read(directory.join("data"))?;
    assert_eq!(content.len() as u64, SIZE);
    assert_eq!(identify_version(PATH, 0, &content)?, 1);
    Ok(())
}

#[test]
fn ansible_and_urllib3_download_through_nginx() -> Result<()> {
    let cluster = start_cluster()?;
    let directives = format!(
        "location / {{ proxy_pass https://{}; proxy_http_version 1.1; }}",
        cluster.addresses[0]
    );
    let address = start_nginx(&cluster, &cluster.create_directory()?, &directives)?;
    let url = format!("https://localhost:{}{PATH}", address.port());
    [
        "from ansible.module_utils.urls import open_url; body = open_url(url).read()",
        "import os, urllib3; body = urllib3.PoolManager(ca_certs=os.environ['SSL_CERT_FILE']).request('GET', url).data",
    ]
    .iter()
    .try_for_each(|statements| check_download(&cluster, &url, statements))
}

#[test]
fn aiohttp_downloads_with_identity_encoding() -> Result<()> {
    let cluster = start_cluster()?;
    let statements = "import aiohttp, asyncio
async def read_body():
    async with aiohttp.request('GET', url, headers={'Accept-Encoding': 'identity'}) as response:
        assert response.content_length
        return await response.read()
body = asyncio.run(read_body())";
    check_download(&cluster, &cluster.get_url(0, PATH), statements)
}

#[test]
fn length_check_of_requests_accepts_a_complete_file() -> Result<()> {
    let cluster = start_cluster()?;
    let statements = "import requests
response = requests.get(url)
body, length = response.content, response.headers.get('Content-Length')
assert length is None or response.raw.tell() == int(length)";
    check_download(&cluster, &cluster.get_url(0, PATH), statements)
}

#[test]
fn squid_answers_ranges_of_a_file_that_urllib_loaded() -> Result<()> {
    let cluster = start_cluster()?;
    let (port, directory) = (cluster.group.reserve_ports(1)?, cluster.create_directory()?);
    // squid drops root's privileges, and then cannot read the CA's certificate.
    let config = format!(
        "http_port 127.0.0.1:{port} accel defaultsite=localhost
        cache_peer 127.0.0.1 parent {} 0 no-query no-digest no-netdb-exchange originserver tls \
            tls-flags=DONT_VERIFY_PEER,DONT_VERIFY_DOMAIN ssldomain=localhost
        http_access allow all
        visible_hostname cache.test
        dns_nameservers 127.0.0.1
        pid_filename none
        access_log none
        cache_log /dev/null
        pinger_enable off
        shutdown_lifetime 0 seconds\n",
        cluster.addresses[0].port()
    );
    fs::write(directory.join("squid.conf"), config)?;
    let mut command = Command::new("/usr/sbin/squid");
    command.args(["-N", "-d1", "-n", &format!("test{port}"), "-f"]);
    (cluster.group).spawn(command.arg(directory.join("squid.conf")), "squid")?;
    wait_until("squid listens", || {
        TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_ok()
    })?;
    let url = format!("http://127.0.0.1:{port}{PATH}");
    let statements = "from urllib.request import urlopen; body = urlopen(url).read()";
    check_download(&cluster, &url, statements)?;
    let summary = create_client_command("curl", &cluster.ca_certificate, &directory)
        .args([
            "-r100-199",
            "-opart",
            "-w%{http_code} %{size_download}",
            &url,
        ])
        .run_checked()?;
    assert_eq!(summary, "206 100");
    Ok(())
}
