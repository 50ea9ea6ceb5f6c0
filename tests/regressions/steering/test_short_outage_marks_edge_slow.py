"""B1430: one network outage of 2.3 s makes a healthy edge slow, which drains its connections and excludes it for 10 s.

Trigger: all packets of an edge's HTTPS port are dropped for that long, just before a probe in some of the rounds.
Expected: no edge is slow. Got: the overlapping probes ended 200 ms apart, at their retransmissions, and each counted.
--control drops no packet.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import DeployedCluster
from regressions.support.slow_origins import filter_packets
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import wait_until

ROUND_COUNT = 24


@pytest.mark.manual
@pytest.mark.bug("B1430")
def test_short_outage_marks_edge_slow():
    with DeployedCluster(edge_count=4) as cluster:
        assign_edge_addresses(cluster)
        server = DnsServer(cluster).start_server()
        server.wait_for_edges(cluster.edges)
        for index in range(ROUND_COUNT):
            port = cluster.edges[index % len(cluster.edges)]["port"]
            with filter_packets("" if IS_CONTROL else f"tcp sport {port} drop; tcp dport {port} drop;"):
                time.sleep(2.3)
            names = wait_until(lambda: [edge["name"] for edge in server.list_edges() if edge["slow"]], 3.5)
            assert not names, f"slow edges after outage {index}: {names}"
