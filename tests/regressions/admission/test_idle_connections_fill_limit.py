"""ADM-3: after a burst, idle connections fill `admission.max_connections`, and new clients are refused until they time out.

Trigger: many prefixes, or with --one-prefix a single one, request a file on as many connections as the origin admits,
and keep them open. Then 100 new clients of the same prefixes connect.
Expected: idle connections close, and all new clients are served. These stay open: a paused download, a connection before its
first request, one whose client would not repeat a request, one at another edge, and with --one-prefix one of another prefix.
Got: every new client is refused for `http.idle_timeout`.
--control closes the burst's connections.
"""

import asyncio
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import CONNECTION_ERRORS, Connection

MAX_CONNECTIONS, NEW_CLIENT_COUNT, TIMEOUT_SECONDS = 200, 100, 60
HAS_ONE_PREFIX = "--one-prefix" in ARGUMENTS
IMAGE = create_content(1, 32 * MIB)


def get_burst_address(index):
    return f"127.1.{0 if HAS_ONE_PREFIX else index % 250}.1"


async def open_and_request(cluster, edge, address, headers=""):
    """Returns `None` if the connection is refused."""
    try:
        connection = await Connection.open(cluster, edge, address)
    except CONNECTION_ERRORS:
        return None
    require_condition(await is_served(connection, headers), "an admitted connection was not served")
    return connection


async def is_served(connection, headers=""):
    try:
        status, _, body = await connection.get_response("/hello.txt", headers)
    except CONNECTION_ERRORS:
        return False
    return (status, body) == (200, b"hello\n")


async def run_burst(cluster):
    edge, address = cluster.edges[0], get_burst_address(0)
    protected_connections = {
        "no request": await Connection.open(cluster, edge, address),
        "no repeat": await open_and_request(cluster, edge, address, "User-Agent: python-requests/2.31.0\r\n"),
        "other edge": await open_and_request(cluster, cluster.edges[1], "127.2.0.1"),
    }
    if HAS_ONE_PREFIX:
        protected_connections["other prefix"] = await open_and_request(cluster, edge, "127.3.0.1")
    download = await Connection.open(cluster, edge, address, receive_buffer_size=64 * KIB)
    download.send_request("/image.iso")
    require_condition((await download.read_head())[0] == 200, "the download did not start")

    # A connection without a request stays open, so the burst reaches the limit on a slow machine too.
    connections = []
    try:
        while len(connections) < MAX_CONNECTIONS:
            connections.append(await Connection.open(cluster, edge, get_burst_address(len(connections))))
    except CONNECTION_ERRORS:
        pass
    require_condition(0.8 < len(connections) / MAX_CONNECTIONS < 1, f"{len(connections)} connections were admitted")
    require_condition(all(await asyncio.gather(*map(is_served, connections))), "the burst was not served")
    if IS_CONTROL:
        for connection in connections:
            connection.close()

    new_connections, deadline = [], time.monotonic() + TIMEOUT_SECONDS
    while len(new_connections) < NEW_CLIENT_COUNT and time.monotonic() < deadline:
        if connection := await open_and_request(cluster, edge, get_burst_address(len(new_connections))):
            new_connections.append(connection)
        else:
            await asyncio.sleep(0.1)
    assert len(new_connections) == NEW_CLIENT_COUNT, f"{len(new_connections)} new clients in {TIMEOUT_SECONDS} s"
    closed_names = [name for name, connection in protected_connections.items() if not await is_served(connection)]
    assert not closed_names, f"closed connections: {closed_names}"
    assert await download.reader.readexactly(len(IMAGE)) == IMAGE


@pytest.mark.bug("H301")
@pytest.mark.bug("H301", "--one-prefix")
def test_idle_connections_fill_limit():
    settings = [f"admission.max_connections={MAX_CONNECTIONS}", "http.idle_timeout=10m"]
    with Cluster(edge_count=2, origin_settings=settings) as cluster:
        cluster.publish_files({"hello.txt": b"hello\n", "image.iso": IMAGE})
        asyncio.run(run_burst(cluster))
        reclaimed_count = cluster.sum_metrics(cluster.origins[0], "origin_reclaimed_connections")
    assert (reclaimed_count > 0) != IS_CONTROL, f"{reclaimed_count} connections were reclaimed"
