"""`splitkey edges invite` and `splitkey edge join`."""

import concurrent.futures
import contextlib
import json
import os
import socket
import ssl
import struct
import subprocess
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, create_content, get_spare_port
from regressions.support.commands import get_cluster_status, run_checked
from regressions.support.disks import read_live_file
from regressions.support.http_client import fetch_path
from regressions.support.waiting import wait_until

TIMEOUT = 60
JOIN_ALPN = "splitkey-join/1"


def invite_edge(cluster, name, *arguments, **options):
    if "--again" not in arguments:
        addresses = [f"127.0.0.1:{get_spare_port(cluster, index)}" for index in (0, 1)]
        arguments = ("--region", "north", "--address", addresses[0], "--link-address", addresses[1], *arguments)
    result = cluster.run_command("edges invite", name, *arguments, **options)
    assert result.returncode == 0, result.output
    return result.stdout


def join_site(cluster, token, directory_name, *arguments):
    command = [cluster.program, "edge", "join", "--token", token, "--output", cluster.directory / directory_name]
    return subprocess.run(
        [*command, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    )


def assert_joins(cluster, token, directory_name):
    result = join_site(cluster, token, directory_name)
    assert result.returncode == 0, result.stdout


def assert_refused(cluster, token, directory_name, cause, *arguments):
    result = join_site(cluster, token, directory_name, *arguments)
    assert result.returncode == 1 and cause in result.stdout, result.stdout


def start_joined_edge(cluster, name):
    directory = cluster.directory / name
    edge = {
        "name": name,
        "role": "edge",
        "config": str(directory / "edge.toml"),
        "log": str(cluster.directory / f"{name}.log"),
        "metrics_address": "127.0.0.1:9401",
        "port": get_spare_port(cluster, 0),
        "process_groups": [],
    }
    cluster.edit_config(edge, "/var/lib/splitkey/edge", "data")
    cluster.edges.append(edge)
    cluster.start_node(edge)
    cluster.wait_until_ready(edge)
    return edge


def list_unconnected_edges(cluster):
    return {edge["name"]: edge["state"] for edge in get_cluster_status(cluster)["never_connected_edges"]}


def open_anonymous_stream(node, protocols):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(protocols)
    host, port = node["link_address"].rsplit(":", 1)
    return context.wrap_socket(socket.create_connection((host, int(port)), TIMEOUT))


def read_until_closed(stream):
    data = b""
    with stream, contextlib.suppress(ssl.SSLError, ConnectionError):
        while piece := stream.recv(4096):
            data += piece
    return data


def test_joined_edge_serves_with_a_key_that_the_site_never_had():
    with Cluster(origin_count=3) as cluster:
        content = create_content("file", 5_000_000)
        cluster.publish_files({"/file": content})
        token = invite_edge(cluster, "partner")
        assert list_unconnected_edges(cluster) == {"partner": "invited"}
        cluster.kill_node(cluster.origins[0])
        # As a mail program wraps it.
        assert_joins(cluster, f"{token[:72]}\r\n {token[72:]}", "partner")
        assert list_unconnected_edges(cluster) == {"partner": "enrolled"}
        assert "Never connected: partner (enrolled)" in cluster.run_command("status").stdout

        key_path = cluster.directory / "partner/edge.key"
        assert key_path.stat().st_mode & 0o777 == 0o600
        key_line = key_path.read_bytes().splitlines()[2]
        site_files = [path for path in (cluster.directory / "state").rglob("*") if path.is_file()]
        assert not [path for path in site_files if key_line in read_live_file(path)]

        edge = start_joined_edge(cluster, "partner")
        assert fetch_path(cluster, "/file", edge=edge)[2] == content
        edges = json.loads(cluster.run_command("edges list", "--json").stdout)
        assert [(edge["region"], edge["state"]) for edge in edges if edge["name"] == "partner"] == [("north", "up")]
        assert list_unconnected_edges(cluster) == {}


def test_token_serves_one_key_any_number_of_times():
    with Cluster(origin_count=3) as cluster:
        token, names = invite_edge(cluster, "partner"), [f"copy-{index}" for index in range(8)]
        with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
            results = dict(zip(names, executor.map(lambda name: join_site(cluster, token, name), names)))
        (winner,) = [name for name in names if results[name].returncode == 0]
        assert [path.parent.name for path in cluster.directory.glob("copy-*/edge.pem")] == [winner]

        # A lost reply leaves the token spent, and only the key in the directory.
        for name in ("edge.pem", "edge.toml", "cluster-ca.pem"):
            (cluster.directory / winner / name).unlink()
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in cluster.origins:
            cluster.start_node(origin)
        for origin in cluster.origins:
            cluster.wait_until_ready(origin)
        assert_refused(cluster, token, "thief", "used with another key")
        assert_joins(cluster, token, winner)
        start_joined_edge(cluster, winner)


def test_token_ends_with_its_time_its_successor_its_edge_or_its_author(cluster):
    assert_refused(cluster, invite_edge(cluster, "late", "--valid-for", "0s"), "late", "expired")
    assert list_unconnected_edges(cluster) == {"late": "token expired"}

    replaced_token, token = invite_edge(cluster, "twice"), invite_edge(cluster, "twice")
    assert_refused(cluster, replaced_token, "twice", "unknown")
    assert_joins(cluster, token, "twice")
    assert "--again" in cluster.run_command("edges invite", "twice").stderr
    assert "--again" in cluster.run_command("edges invite", cluster.edges[0]["name"]).stderr

    token = invite_edge(cluster, "revoked")
    assert_refused(cluster, token, "twice", "belongs to edge twice")
    run_checked(cluster, "revoke", "revoked")
    assert_refused(cluster, token, "revoked", "the edge is revoked")

    run_checked(cluster, "enroll", "stolen", "--role", "admin", "--output", cluster.directory / "stolen")
    token = invite_edge(cluster, "accomplice", config=cluster.directory / "stolen/admin.toml")
    run_checked(cluster, "revoke", "stolen")
    assert_refused(cluster, token, "accomplice", "the credential that issued the token is revoked")


def test_publisher_cannot_invite(cluster):
    output = cluster.directory / "mirror"
    run_checked(cluster, "enroll", "mirror", "--role", "publisher", "--prefix", "/", "--output", output)
    result = cluster.run_command("edges invite", "other", "--address", "127.0.0.1", config=output / "admin.toml")
    assert (result.returncode, result.stdout) == (1, "") and "403" in result.stderr


def test_token_pins_the_site(cluster):
    token, origin = invite_edge(cluster, "partner"), cluster.origins[0]
    with Cluster() as impostor:
        cluster.kill_node(origin)
        impostor_port, port = (node["link_address"].rsplit(":", 1)[1] for node in (impostor.origins[0], origin))
        forwarder = subprocess.Popen(["socat", f"TCP-LISTEN:{port},fork,reuseaddr", f"TCP:127.0.0.1:{impostor_port}"])
        cluster.children.append(forwarder)
        assert_refused(cluster, token, "partner", "invalid peer certificate", "--timeout", "3s")


def test_root_leaves_the_files_to_the_owner_of_the_directory(cluster):
    directory = cluster.directory / "partner"
    directory.mkdir()
    os.chown(directory, 7400, 7400)
    assert_joins(cluster, invite_edge(cluster, "partner"), "partner")
    assert {path.stat().st_uid for path in directory.iterdir()} == {7400}


def test_joined_edge_follows_a_rotation_of_the_ca(cluster):
    assert_joins(cluster, invite_edge(cluster, "partner"), "partner")
    edge, directory = start_joined_edge(cluster, "partner"), cluster.directory / "partner"
    kept_files = {name: (directory / name).read_bytes() for name in ("edge.key", "edge.toml")}
    for step in ("trust", "reissue", "finish"):
        run_checked(cluster, "rotate-ca", step)
        for node in (cluster.origins[0], cluster.edges[0]):
            run_checked(cluster, "reload", config=node["config"])
        assert_joins(cluster, invite_edge(cluster, "partner", "--again"), "partner")
        run_checked(cluster, "reload", config=edge["config"])
        assert fetch_path(cluster, "/hello.txt", edge=edge)[0] == 200
    assert kept_files == {name: (directory / name).read_bytes() for name in kept_files}
    site_ca = Path(cluster.admin_config).with_name("cluster-ca.pem")
    assert (directory / "cluster-ca.pem").read_text() == site_ca.read_text()
    cluster.kill_node(edge)
    cluster.start_node(edge)
    cluster.wait_until_ready(edge)


@pytest.mark.bug("X91")
def test_token_ends_with_the_ca_of_its_author(cluster):
    """CRED-4: whoever has the CA's key can sign an administrator's certificate, and invite an edge with it.

    The token pins the CAs that its author knows, but only its holder checks that.
    """
    run_checked(cluster, "rotate-ca", "trust")
    run_checked(cluster, "reload", config=cluster.origins[0]["config"])
    token = invite_edge(cluster, "intruder")
    for step in ("reissue", "finish"):
        run_checked(cluster, "rotate-ca", step)
        run_checked(cluster, "reload", config=cluster.origins[0]["config"])
    assert_refused(cluster, token, "intruder", "CA", "--timeout=1s")
    assert_joins(cluster, invite_edge(cluster, "partner"), "partner")


@pytest.mark.bug("B140")
def test_join_outlasts_a_loss_of_the_quorum():
    """A restarted origin applies its log only with a quorum, so until then it knows no token."""
    with Cluster(origin_count=3) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        token, (*first_origins, last_origin) = invite_edge(cluster, "partner"), cluster.origins
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in first_origins:
            cluster.start_node(origin)
        join = executor.submit(join_site, cluster, token, "partner", f"--timeout={TIMEOUT}s")
        concurrent.futures.wait([join], timeout=6)
        cluster.start_node(last_origin)
        assert join.result().returncode == 0, join.result().stdout


def test_client_without_a_certificate_gets_one_bounded_exchange(cluster):
    origin = cluster.origins[0]
    idle_stream = open_anonymous_stream(origin, [JOIN_ALPN])

    def send_bytes(data, node=origin, protocols=(JOIN_ALPN,)):
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            stream = open_anonymous_stream(node, protocols)
            stream.sendall(data)
            return read_until_closed(stream)
        return b""

    # A name, a secret and an empty key. The reply is an error, and that an unknown token.
    request, unknown_token = struct.pack(">I", 35) + b"\x01a" + bytes(33), b"\0\0\0\x02\x01\x00"
    assert send_bytes(request) == unknown_token
    assert send_bytes(struct.pack(">I", 1025) + bytes(1025)) == b""
    assert send_bytes(struct.pack(">I", 2**32 - 1)) == b""
    assert send_bytes(request, node=cluster.edges[0]) == b""
    http2_preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
    for protocols in ([JOIN_ALPN], [JOIN_ALPN, "splitkey-http/1"], ["splitkey-http/1", JOIN_ALPN]):
        assert send_bytes(http2_preface, protocols=protocols) == b""
    assert wait_until(lambda: b"requests per second" in send_bytes(request), TIMEOUT, interval=0)
    assert read_until_closed(idle_stream) == b""
    assert_joins(cluster, invite_edge(cluster, "partner"), "partner")
