"""DNS-3: clients of 20 networks that abort their downloads take a quiet, honest edge out of DNS. --control has 8 networks."""

import asyncio
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, MIB, DeployedCluster, create_content
from regressions.support.http_client import Connection
from regressions.support.steering import DnsServer, assign_edge_addresses

NETWORK_COUNT, DURATION_SECONDS = 8 if IS_CONTROL else 20, 45


async def abort_downloads(cluster, edge):
    for index in range(NETWORK_COUNT):
        connection = await Connection.open(cluster, edge, f"127.{index + 1}.0.1", 64 * KIB)
        connection.send_request("/image")
        await connection.read_head()
        await connection.reader.readexactly(200 * KIB)
        connection.close()


@pytest.mark.bug("X803", xfail=True)
def test_aborts_exclude_honest_edge():
    with DeployedCluster(edge_count=3) as cluster:
        edge = cluster.edges[0]
        cluster.publish_files({"image": create_content(1, 64 * MIB)})
        assign_edge_addresses(cluster)
        # `Connection` connects to 127.0.0.1.
        cluster.edit_config(edge, r'https_address = "[0-9.]*', 'https_address = "0.0.0.0')
        cluster.kill_node(edge)
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
        server = DnsServer(cluster).start_server()
        server.wait_for_edges(cluster.edges)
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            asyncio.run(abort_downloads(cluster, edge))
            time.sleep(1)
        state = next(state for state in server.list_edges() if state["name"] == edge["name"])
    assert state["in_dns"], state
