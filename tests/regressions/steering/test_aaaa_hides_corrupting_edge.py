"""DNS-3, OPS-4: an edge that corrupts every handshake stays in AAAA answers, and `status` shows it as healthy.

Trigger: four edges, of which only edge-0 has an IPv6 address too. Both of its addresses start to flip a bit of each response.
Expected: it is left out "when a probe to any of its addresses fails TLS verification", and `status` reports `out_of_dns`.
Got: it is the whole AAAA answer, and `status` has `dns_state` "in_dns", severity "ok" and no problem.
With --control, edge-0 has no IPv6 address.
"""

import json
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import get_cluster_status
from regressions.support.programs import run_curl
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.tcp_proxies import TcpProxy


@pytest.mark.bug("H23")
def test_aaaa_hides_corrupting_edge():
    with Cluster(edge_count=4) as cluster:
        edge, *healthy_edges = cluster.edges
        assign_edge_addresses(cluster, edges=healthy_edges)
        edge["ip"] = "127.0.1.1"
        hosts = [edge["ip"]] if IS_CONTROL else [edge["ip"], "[::1]"]
        proxies = [TcpProxy(edge["port"], edge["https_address"], host.strip("[]")) for host in hosts]
        cluster.edit_config(
            edge,
            r"public_addresses = .*",
            "public_addresses = " + json.dumps([f"{host}:{edge['port']}" for host in hosts]),
        )
        cluster.kill_node(edge)
        cluster.start_node(edge)
        server = DnsServer(cluster).start_server()
        server.wait_for_edges(cluster.edges)
        time.sleep(4)
        for proxy in proxies:
            proxy.corrupts_responses = True
        time.sleep(15)
        answer, status = server.list_addresses("AAAA"), get_cluster_status(cluster)
        log_line(
            "A:",
            server.list_addresses(),
            "curl through the AAAA answer:",
            [run_curl(cluster, edge, address=address) for address in answer],
        )
    state = status["edges"][0]["dns_state"]
    assert not answer and state != "in_dns", (
        f"the AAAA answer is {answer}; edge-0 has dns_state {state}, and the severity is {status['severity']}"
    )
