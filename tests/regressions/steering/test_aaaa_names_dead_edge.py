"""DNS-3, DNS-2: AAAA answers keep naming a dead edge although healthy edges exist.

Trigger: four edges, of which only edge-0 has an IPv6 address beside its IPv4 address. edge-0 is killed.
Expected: within a few probes no answer names an address of edge-0, because three edges qualify.
Got: A answers drop it, but each AAAA answer still names it, and /edges.json has `in_dns` true for that address.
With --control, edge-0 has no IPv6 address.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.programs import run_curl
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H23")
def test_aaaa_names_dead_edge():
    with Cluster(origin_count=1, edge_count=4) as cluster:
        failing_edge, *healthy_edges = cluster.edges
        assign_edge_addresses(cluster, ipv6_edges=[] if IS_CONTROL else [failing_edge])
        server = DnsServer(cluster).start_server()
        server.wait_for_edges(cluster.edges)
        require_condition(
            IS_CONTROL or measure_wait_time(lambda: server.list_addresses("AAAA") == ["::1"], 10) is not None,
            "::1 never entered DNS",
        )
        cluster.kill_node(failing_edge)
        server.wait_for_edges(healthy_edges)
        measure_wait_time(lambda: not server.list_addresses("AAAA"), 40, interval=0.5)
        answer = server.list_addresses("AAAA")
        log_line("A:", server.list_addresses(), "AAAA:", answer)
        log_line("/edges.json:", [edge for edge in server.list_edges() if edge["name"] == failing_edge["name"]])
        log_line(
            "curl through the AAAA answer:", [run_curl(cluster, failing_edge, address=address) for address in answer]
        )
    assert not answer, f"40 s after edge-0 died, with 3 healthy edges, the AAAA answer is {answer}"
