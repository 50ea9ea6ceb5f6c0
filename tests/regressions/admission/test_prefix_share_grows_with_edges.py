"""ADM-3: one client address takes more than 8/9 of a budget by using several edges.

Trigger: one address opens connections through 8 edges; admission.max_connections is 900.
Expected: it gets at most 800 (8/9), which leaves about 88 to the next prefix.
Got: 886 (64/65), which leaves it 6. The share of a prefix is counted per edge, so N edges give 8N/(8N+1).
--control uses one edge. --sequential first takes all that one edge allows.
"""

import asyncio

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.http_client import CONNECTION_ERRORS, Connection

MAX_CONNECTIONS = 900


async def open_until_refused(cluster, edges, source_address):
    connections, refusal_count = [], 0
    for index in range(2 * MAX_CONNECTIONS):
        try:
            connection = await asyncio.wait_for(Connection.open(cluster, edges[index % len(edges)], source_address), 15)
            # A full origin keeps this client's idle connections, so that all count.
            await connection.get_response("/hello.txt", "User-Agent: python-requests/2.31.0\r\n")
            connections.append(connection)
        except CONNECTION_ERRORS:
            refusal_count += 1
            if refusal_count == 2 * len(edges):
                break
    return connections


async def count_connections(cluster):
    first = await open_until_refused(cluster, cluster.edges[:1], "127.0.1.1") if "--sequential" in ARGUMENTS else []
    first += await open_until_refused(cluster, cluster.edges[:1] if IS_CONTROL else cluster.edges, "127.0.1.1")
    second = await open_until_refused(cluster, cluster.edges[-1:], "127.0.2.1")
    for connection in first + second:
        connection.close()
    return len(first), len(second)


@pytest.mark.bug("B5")
@pytest.mark.bug("B5", "--sequential", xfail=True, strict=False)
def test_prefix_share_grows_with_edges():
    with Cluster(edge_count=8, origin_settings=[f"admission.max_connections={MAX_CONNECTIONS}"]) as cluster:
        first_count, second_count = asyncio.run(count_connections(cluster))
    assert first_count <= MAX_CONNECTIONS * 8 // 9 and second_count >= 80, (
        f"one address holds {first_count} of {MAX_CONNECTIONS} connections (8/9 is {MAX_CONNECTIONS * 8 // 9}); a second prefix is refused after {second_count}"
    )
