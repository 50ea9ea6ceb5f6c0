"""ADM-3: two client prefixes that flood one edge get every other prefix at that edge refused.

Trigger: an origin allows 200 connections. Two /24 networks start slow downloads through one edge until they are refused.
Ten other networks, which use nothing, then each request a small file there.
With `--handshakes`, the origin allows 50 handshakes a second, and three networks connect in a loop.
Expected: a prefix that uses less than the flooding ones is not refused for that budget.
Got: all ten are refused (`--handshakes`: about half), although the origin has room and serves them through another edge.
--control floods from one network.
"""

import asyncio
import collections
import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster
from regressions.support.http_client import CONNECTION_ERRORS, Connection

FLOODS_HANDSHAKES = "--handshakes" in ARGUMENTS
FLOODING_ADDRESSES = [f"127.1.{index}.1" for index in range(1 if IS_CONTROL else 3 if FLOODS_HANDSHAKES else 2)]
LIGHT_CLIENT_COUNT = 10


async def fetch_small_file(cluster, edge, address):
    try:
        connection = await Connection.open(cluster, edge, address)
        status, _, _ = await connection.get_response("/hello.txt")
        connection.close()
        return status
    except CONNECTION_ERRORS as error:
        return type(error).__name__


async def start_slow_downloads(cluster, connections):
    for index in range(300):
        try:
            address = FLOODING_ADDRESSES[index % len(FLOODING_ADDRESSES)]
            connection = await Connection.open(cluster, cluster.edges[0], address, 16 * KIB)
            connection.send_request("/package.deb")
            await connection.read_head()
            connections.append(connection)
        except CONNECTION_ERRORS:
            await asyncio.sleep(0.01)
    require_condition(150 < len(connections) < 200, f"{len(connections)} downloads have started")


async def connect_repeatedly(cluster, address):
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        await fetch_small_file(cluster, cluster.edges[0], address)
        await asyncio.sleep(0.01)


async def run_clients(cluster):
    connections, tasks, outcomes = [], [], [collections.Counter() for _ in cluster.edges]
    if FLOODS_HANDSHAKES:
        tasks = [asyncio.create_task(connect_repeatedly(cluster, address)) for address in FLOODING_ADDRESSES * 2]
        await asyncio.sleep(4)
    else:
        await start_slow_downloads(cluster, connections)
    for index in range(LIGHT_CLIENT_COUNT):
        for edge, edge_outcomes in zip(cluster.edges, outcomes):
            await asyncio.sleep(0.25)
            edge_outcomes[await fetch_small_file(cluster, edge, f"127.2.{index}.1")] += 1
    for task in tasks:
        task.cancel()
    for connection in connections:
        connection.close()
    return outcomes


@pytest.mark.bug("H630", xfail=True)
@pytest.mark.bug("H630", "--handshakes", xfail=True)
def test_two_prefixes_exclude_all_others():
    setting = "admission.handshakes_per_second=50" if FLOODS_HANDSHAKES else "admission.max_connections=200"
    with Cluster(edge_count=2, origin_settings=[setting]) as cluster:
        cluster.publish_files({"package.deb": os.urandom(16 * MIB)})
        flooded_edge_outcomes, other_edge_outcomes = asyncio.run(run_clients(cluster))
        refusals = cluster.get_metrics(cluster.origins[0], "refusals_total")
    print(
        f"outcomes at the flooded edge {dict(flooded_edge_outcomes)}; at the other {dict(other_edge_outcomes)}; {refusals}"
    )
    require_condition(other_edge_outcomes[200] == LIGHT_CLIENT_COUNT, "the origin has no room")
    assert flooded_edge_outcomes[200] >= LIGHT_CLIENT_COUNT - 1
