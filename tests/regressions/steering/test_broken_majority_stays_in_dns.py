"""DNS-3, OPS-4 (known bug K32): edges that reset every client stay in DNS while they outnumber the healthy ones.

Trigger: the public addresses of three of four edges reset each connection. The origin is idle and refuses nothing.
Expected: the answer is the one healthy edge.
Got: all four are named, and `status` has severity "ok" with each of them "in_dns".
With --control, only two of the four reset connections.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import get_cluster_status
from regressions.support.programs import run_curl
from regressions.support.steering import DnsServer
from regressions.support.tcp_proxies import TcpProxy


@pytest.mark.bug("H23")
def test_broken_majority_stays_in_dns():
    with Cluster(edge_count=4) as cluster:
        proxies = []
        for index, edge in enumerate(cluster.edges):
            edge["ip"] = f"127.0.1.{index + 1}"
            proxies.append(TcpProxy(edge["port"], edge["https_address"], edge["ip"]))
            cluster.edit_config(edge, r"public_addresses = .*", f'public_addresses = ["{edge["ip"]}:{edge["port"]}"]')
            cluster.kill_node(edge)
            cluster.start_node(edge)
            cluster.wait_until_ready(edge)
        server = DnsServer(cluster).start_server()
        server.wait_for_edges(cluster.edges)
        broken_count = 2 if IS_CONTROL else 3
        for proxy in proxies[:broken_count]:
            proxy.resets_connections = True
        time.sleep(20)
        answer, status = server.list_addresses(), get_cluster_status(cluster)
        expected = [edge["ip"] for edge in cluster.edges if run_curl(cluster, edge) == (0, "200")]
    assert answer == expected, (
        f"DNS answers {answer}; downloads work through {expected}; the severity is {status['severity']}"
    )
