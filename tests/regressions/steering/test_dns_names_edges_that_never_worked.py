"""DNS-3, UPG-1: beside an origin of release 0.5.0, DNS names edges that have never passed a probe.

Trigger: the DNS server is upgraded first. The public addresses of three of four edges reset every connection from the start.
Expected: the answer is the one healthy edge. Got: all four.
With --control, the origin runs the new release too.

The bug was found with an earlier release in the place of 0.5.0.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, Cluster
from regressions.support.steering import DnsServer
from regressions.support.tcp_proxies import TcpProxy


@pytest.mark.bug("H60")
def test_dns_names_edges_that_never_worked():
    with Cluster(edge_count=4, binary=BINARY if IS_CONTROL else os.environ["SPLITKEY_0_5"]) as cluster:
        for index, edge in enumerate(cluster.edges):
            edge["ip"] = f"127.0.1.{index + 1}"
            TcpProxy(edge["port"], edge["https_address"], edge["ip"]).resets_connections = index > 0
            cluster.edit_config(edge, r"public_addresses = .*", f'public_addresses = ["{edge["ip"]}:{edge["port"]}"]')
            cluster.kill_node(edge)
            cluster.start_node(edge)
            cluster.wait_until_ready(edge)
        cluster.program = BINARY
        server = DnsServer(cluster).start_server()
        time.sleep(15)
        answer = server.list_addresses()
    assert answer == ["127.0.1.1"], f"DNS answers {answer}; only 127.0.1.1 has ever worked"
