"""DNS-2, DNS-3: an edge whose probes fail is left out while healthy edges exist.

Trigger, with `--pause`: six of eight edges are killed while the only origin is paused for 5 s.
Bug: DNS names the dead edges for 8 s after the origin has resumed. Release 0.3.0 did so for 1.5 s.
Without `--pause`, all edges are killed and two start again. `--control` only kills six.
"""

import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("B50", "--pause")
def test_dead_edges_stay_in_dns_after_outage():
    with ConsensusCluster(edge_count=8, edge_settings=["relay.workers=1"]) as cluster:
        assign_edge_addresses(cluster)
        server, origin, survivors = DnsServer(cluster).start_server(), cluster.origins[0], cluster.edges[:2]

        def list_names():
            return {edge["name"] for edge in server.list_edges() if edge["in_dns"]}

        measure_wait_time(server.list_addresses, 30)
        require_condition(measure_wait_time(lambda: len(list_names()) == 8, 30) is not None, "an edge is not in DNS")
        if "--pause" in ARGUMENTS and not IS_CONTROL:
            cluster.signal_node(origin, signal.SIGSTOP)
        restarted_edges = [] if IS_CONTROL or "--pause" in ARGUMENTS else survivors
        for edge in cluster.edges[2:] + restarted_edges:
            cluster.kill_node(edge)
        time.sleep(5)
        cluster.signal_node(origin, signal.SIGCONT)
        for edge in restarted_edges:
            cluster.start_node(edge)
        samples = []
        for _ in range(30):
            samples.append((len(list_names()), len(server.list_addresses())))
            time.sleep(0.5)
        log_line(
            "edges in DNS/addresses in an answer, by 0.5 s:", *(f"{edges}/{addresses}" for edges, addresses in samples)
        )
    seconds = sum(address_count > 2 for _, address_count in samples) / 2
    assert seconds <= 6, f"answers named dead edges for {seconds} s after the recovery"
