"""ADM-8: after a burst, idle connections keep an edge at its limit, and it resets every new client for 75 s.

Trigger: no fault. An edge allows 200 connections. As many clients of different networks each fetch one file, and stay
connected without another request.
Expected: the longest-idle connections make room, as they do at an origin's limit.
Got: only origins close idle connections early, and only for their own limits, so the edge stays full until `http.idle_timeout`.
--control gives that limit to the origin instead.
"""

import asyncio
import contextlib

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.http_client import CONNECTION_ERRORS, Connection

MAX_CONNECTIONS, LATER_CLIENT_COUNT = 200, 10


async def connect_clients(cluster, network_index, count):
    connections = []
    for index in range(count):
        with contextlib.suppress(*CONNECTION_ERRORS):
            connection = await Connection.open(cluster, cluster.edges[0], f"127.{network_index}.{index}.1")
            await connection.get_response("/hello.txt", "User-Agent: curl/8.5.0\r\n")
            connections.append(connection)
    return connections


async def run_clients(cluster):
    idle_connections = await connect_clients(cluster, 1, MAX_CONNECTIONS)
    require_condition(len(idle_connections) > MAX_CONNECTIONS * 3 // 4, "too few clients were served")
    await asyncio.sleep(10)
    return len(await connect_clients(cluster, 2, LATER_CLIENT_COUNT))


@pytest.mark.bug("B622", xfail=True)
def test_idle_connections_fill_edge():
    if IS_CONTROL:
        settings = {"origin_settings": [f"admission.max_connections={MAX_CONNECTIONS}"]}
    else:
        settings = {"edge_settings": [f"relay.max_connections={MAX_CONNECTIONS}"]}
    with Cluster(**settings) as cluster:
        served_count = asyncio.run(run_clients(cluster))
    print(f"result: {served_count} of {LATER_CLIENT_COUNT} clients were served 10 s after the burst")
    assert served_count == LATER_CLIENT_COUNT
