"""ADM-8: idle connections that name apt are never closed early, so they keep an origin at `admission.max_connections`.

Expected: new clients are served within 30 s. In --control the idle connections name curl.
"""

import asyncio
import time

import pytest

from regressions.admission.test_idle_connections_fill_limit import is_served, open_and_request
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import DeployedCluster
from regressions.support.http_client import CONNECTION_ERRORS, Connection

MAX_CONNECTIONS, NEW_CLIENT_COUNT, TIMEOUT_SECONDS = 200, 50, 30
USER_AGENT = "curl/8.14.1" if IS_CONTROL else "Debian APT-HTTP/1.3 (2.6.1)"


async def count_served_clients(cluster):
    edge, idle_connections, new_connections = cluster.edges[0], [], []
    try:
        while len(idle_connections) < MAX_CONNECTIONS:
            idle_connections.append(await Connection.open(cluster, edge, f"127.1.{len(idle_connections)}.1"))
    except CONNECTION_ERRORS:
        pass
    outcomes = await asyncio.gather(*(is_served(idle, f"User-Agent: {USER_AGENT}\r\n") for idle in idle_connections))
    require_condition(all(outcomes), "an admitted connection was not served")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while len(new_connections) < NEW_CLIENT_COUNT and time.monotonic() < deadline:
        if connection := await open_and_request(cluster, edge, f"127.2.{len(new_connections)}.1"):
            new_connections.append(connection)
        else:
            await asyncio.sleep(0.1)
    return len(new_connections)


@pytest.mark.bug("H301")
def test_idle_apt_connections_fill_limit():
    with DeployedCluster(origin_settings=[f"admission.max_connections={MAX_CONNECTIONS}"]) as cluster:
        assert asyncio.run(count_served_clients(cluster)) == NEW_CLIENT_COUNT
