"""DNS-3: one request a minute from any client keeps an edge that cuts every download in DNS.

A DNS server tests an edge with the path and the `Host` of its longest recent response, and the greatest host name wins a
tie. Trigger: a client, or the edge itself, requests the longest file with a `Host` that fills the 32 KiB of a head. The
test's own fields then exceed that limit, so it gets 431 and is inconclusive. The edge need not recognize the server or
report falsely. With `--control`, that request has a short `Host`.
"""

import asyncio
import contextlib
import socket
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import Connection, fetch_path
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.tcp_proxies import TruncatingProxy

# An edge is tested every 30 s.
OBSERVATION_SECONDS = 45
LONG_HOST = "z" * (32 * KIB - len("GET /image HTTP/1.1\r\nHost: \r\n\r\n"))


class FaultyAddress(TruncatingProxy):
    """A public address of the edge at `target_port`, which cuts every connection after 200 kB."""

    def __init__(self, address, target_port):
        self.target_port, self.listener = target_port, socket.create_server((address, target_port))
        self.schedule_cuts(200_000, cut_count=1 << 30)
        threading.Thread(target=self.accept_connections, daemon=True).start()


async def request_image(cluster, edge):
    with contextlib.closing(await Connection.open(cluster, edge)) as connection:
        status, _, _ = await connection.get_response("/image", host="z" if IS_CONTROL else LONG_HOST)
        require_condition(status == 200, f"the request with the other Host got {status}")


@pytest.mark.bug("X713")
def test_long_host_disables_test_downloads():
    with Cluster(edge_count=2, origin_settings=["concentrate_load=true"]) as cluster:
        cluster.publish_files({"image": create_content(1, MIB)})
        faulty_edge, healthy_edge = cluster.edges
        faulty_edge["ip"] = "127.0.1.1"
        FaultyAddress(faulty_edge["ip"], faulty_edge["port"])
        addresses = f'public_addresses = ["{faulty_edge["ip"]}:{faulty_edge["port"]}"]'
        cluster.edit_config(faulty_edge, r"public_addresses = \[.*\]", addresses)
        cluster.kill_node(faulty_edge)
        cluster.start_node(faulty_edge)
        cluster.wait_until_ready(faulty_edge)
        assign_edge_addresses(cluster, [healthy_edge])
        server = DnsServer(cluster).start_server()
        server.wait_for_edges(cluster.edges)

        asyncio.run(request_image(cluster, faulty_edge))
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline and not any(edge["cuts_downloads"] for edge in server.list_edges()):
            # Ordinary requests offer the same file as a sample.
            fetch_path(cluster, "/image", edge=faulty_edge)
            time.sleep(1)
        edges = server.list_edges()
        assert any(edge["cuts_downloads"] for edge in edges), f"no test failed in {OBSERVATION_SECONDS} s: {edges}"
