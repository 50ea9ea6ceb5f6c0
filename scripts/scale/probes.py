"""The directed checks of `verify`. Each raises an exception if the site fails it."""

import hashlib
import http.client
import os
import select
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from inventory import Inventory, Node

CONNECTIONS_PER_EDGE = 16
FILL_PING = bytes([3, 0, 1, 2])
# Edges learn of a revocation with their next heartbeat.
REVOCATION_DELAY_SECONDS = 5


def hash_tree(directory: Path) -> dict[str, str]:
    return {
        f"/{path.relative_to(directory)}": hashlib.sha256(path.read_bytes()).hexdigest()
        for path in directory.rglob("*")
        if path.is_file()
    }


def connect_client(edge: Node, credentials: Path) -> http.client.HTTPConnection:
    """Returns a connection in `split` mode that never reconnects."""
    context = ssl.create_default_context(cafile=credentials / "site.pem")
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers("ECDHE-ECDSA-AES128-SHA256")
    connection = http.client.HTTPConnection("localhost")
    connection.auto_open = 0
    stream = socket.create_connection((edge.machine.host, edge.https_port), timeout=20)
    connection.sock = context.wrap_socket(stream, server_hostname="localhost")
    return connection


def check_downloads(
    edges: list[Node], hashes: dict[str, str], credentials: Path
) -> None:
    """Downloads each path through each edge, without retries."""

    def download_part(edge: Node, part_index: int) -> float:
        max_seconds = 0.0
        with closing(connect_client(edge, credentials)) as connection:
            for path in list(hashes)[part_index::CONNECTIONS_PER_EDGE]:
                start_time = time.monotonic()
                # The response of a large file has `Connection: close`.
                connection.sock = (
                    connection.sock or connect_client(edge, credentials).sock
                )
                connection.request("GET", path)
                response = connection.getresponse()
                if hashlib.sha256(response.read()).hexdigest() != hashes[path]:
                    raise RuntimeError(
                        f"{path} at {edge.name} has status {response.status} and an unexpected body"
                    )
                max_seconds = max(max_seconds, time.monotonic() - start_time)
        return max_seconds

    with ThreadPoolExecutor(CONNECTIONS_PER_EDGE * len(edges)) as pool:
        parts = [
            pool.submit(download_part, edge, index)
            for edge in edges
            for index in range(CONNECTIONS_PER_EDGE)
        ]
    max_seconds = max(part.result() for part in parts)
    print(
        f"{len(hashes)} files are exact at {len(edges)} edges; the slowest took {max_seconds:.2f} s"
    )


def is_served(connection: http.client.HTTPConnection) -> bool:
    try:
        connection.request("HEAD", "/")
        with connection.getresponse() as response:
            return response.status != 503
    except (OSError, http.client.HTTPException):
        return False


def serves_new_client(edge: Node, credentials: Path) -> bool:
    try:
        with closing(connect_client(edge, credentials)) as connection:
            return is_served(connection)
    except OSError:
        return False


def connect_fill(node: Node, edge_credentials: Path) -> ssl.SSLSocket:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(edge_credentials / "cluster-ca.pem")
    context.load_cert_chain(
        edge_credentials / "edge.pem", edge_credentials / "edge.key"
    )
    context.set_alpn_protocols(["splitkey-fill/1"])
    address = (node.machine.host, node.link_port)
    return context.wrap_socket(socket.create_connection(address, timeout=5))


def answers_ping(stream: ssl.SSLSocket) -> bool:
    try:
        stream.sendall(FILL_PING)
        # The response is no TLS record.
        select.select([stream], [], [], 5)
        return bool(os.read(stream.fileno(), 4096))
    except OSError:
        return False


def check_revocation(inventory: Inventory, credentials: Path) -> None:
    """Revokes the last edge, which must then serve no client and get no fill."""
    *peers, edge = inventory.origins + inventory.edges
    connection = connect_client(edge, credentials)
    streams = [connect_fill(peer, credentials / edge.name) for peer in peers]
    if not (is_served(connection) and all(map(answers_ping, streams))):
        raise RuntimeError(f"{edge.name} is refused before its revocation")
    command = ["splitkey", "revoke", f"--config={credentials}/admin.toml", edge.name]
    subprocess.run(command, check=True)
    deadline = time.monotonic() + REVOCATION_DELAY_SECONDS
    while time.monotonic() < deadline:
        if is_served(connection) or serves_new_client(edge, credentials):
            raise RuntimeError(f"{edge.name} served a request after its revocation")
        time.sleep(0.05)
    streams += [connect_fill(peer, credentials / edge.name) for peer in peers]
    for peer, stream in zip(peers * 2, streams, strict=True):
        if answers_ping(stream):
            raise RuntimeError(f"{peer.name} answers {edge.name} after its revocation")
    print(f"{edge.name} serves no client, and {len(peers)} nodes refuse its fills")
