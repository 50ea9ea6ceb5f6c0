"""B1432: DNS leaves out up to half of the healthy edges when the only origin that it reaches resumes from a pause.

Trigger: that origin pauses for 15 s, and then lists the edges before it has all their heartbeats. The edges use the other origins.
Expected: no edge counts as unheard. Got: four of eight did for a second. --control has no pause.
"""

import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import DeployedCluster, get_spare_port, signal_node
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import wait_until


@pytest.mark.manual
@pytest.mark.bug("B1432")
def test_resumed_origin_removes_edges():
    with DeployedCluster(
        origin_count=5, edge_count=8, region_count=2, edge_settings=["control.max_full_mesh_edges=2"]
    ) as cluster:
        assign_edge_addresses(cluster)
        origin = cluster.origins[0]
        addresses = {node["name"]: f"127.0.0.1:{get_spare_port(cluster, 20)}" for node in cluster.origins}
        server = DnsServer(cluster, origin_addresses=addresses | {origin["name"]: origin["link_address"]})
        server.start_server()

        def list_unheard_edges():
            return [edge["name"] for edge in server.list_edges() if "heartbeats" in (edge["error"] or "")]

        require_condition(wait_until(server.list_addresses, 30), "DNS names no edge")
        for _ in range(3):
            if not IS_CONTROL:
                signal_node(cluster, origin, signal.SIGSTOP)
                time.sleep(15)
                signal_node(cluster, origin, signal.SIGCONT)
            assert not wait_until(list_unheard_edges, 10, interval=0.05)
