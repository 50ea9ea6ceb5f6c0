"""DNS-2, DNS-3: an honest edge that crashes during a probe stays out of DNS for 60 probes instead of 2.

Trigger: SIGKILL of an edge while a probe waits for its response. The reset makes the probe's TLS shutdown fail, which
counts as corruption. Pausing two origins for 1.4 s keeps the probes waiting at the third, as distant origins would.
`--control` kills the edges after that pause.
"""

import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.programs import run_curl
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H105")
def test_crashed_edge_is_quarantined():
    with ConsensusCluster(3, 4, ["workers=1"], ["relay.workers=1"]) as cluster:
        for edge in cluster.edges:
            cluster.attach_edge(edge, cluster.origins[:1])
        assign_edge_addresses(cluster)
        server = DnsServer(cluster).start_server()
        server.wait_for_edges(cluster.edges)
        for _ in range(3):
            for origin in cluster.origins[1:]:
                cluster.signal_node(origin, signal.SIGSTOP)
            time.sleep(1.4)
            for edge in [] if IS_CONTROL else cluster.edges[1:]:
                cluster.signal_node(edge, signal.SIGKILL)
            for origin in cluster.origins[1:]:
                cluster.signal_node(origin, signal.SIGCONT)
            time.sleep(0.5)
            for edge in cluster.edges[1:]:
                cluster.kill_node(edge)
            time.sleep(2)
            for edge in cluster.edges[1:]:
                cluster.start_node(edge)
            for edge in cluster.edges:
                cluster.wait_until_ready(edge)
                require_condition(run_curl(cluster, edge) == (0, "200"), f"{edge['name']} does not serve")
            if measure_wait_time(lambda: len(server.list_addresses()) == 4, 15) is None:
                errors = [edge["error"] for edge in server.list_edges() if edge["error"]]
                pytest.fail(f"15 s after all 4 edges serve, DNS names {server.list_addresses()}; errors: {errors}")
        print("every edge returned to DNS after each of 3 crashes")
