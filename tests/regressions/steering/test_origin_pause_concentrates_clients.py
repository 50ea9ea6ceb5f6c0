"""DNS-4 (H61): when the origins become silent, DNS sends all clients to a few of twelve healthy edges.

Trigger: the only origin is paused for 15 s, twice. Probes time out instead of being reset.
Expected: more than a quarter of the edges stay in DNS, as after a crash.
Got: for a moment only the last edges whose probes passed; resolvers cache that for the TTL.
With --control, the origin keeps running.
"""

import signal

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import measure_wait_time

EDGE_COUNT = 12


@pytest.mark.bug("H73")
def test_origin_pause_concentrates_clients():
    with ConsensusCluster(edge_count=EDGE_COUNT, edge_settings=["relay.workers=1"]) as cluster:
        assign_edge_addresses(cluster)
        server, origin, counts = DnsServer(cluster).start_server(), cluster.origins[0], []

        def count_edges():
            counts.append(sum(edge["in_dns"] for edge in server.list_edges()))
            return counts[-1]

        def sample_edges(seconds):
            measure_wait_time(lambda: count_edges() < 0, seconds, 0.1)

        measure_wait_time(server.list_addresses, 30)
        require_condition(
            measure_wait_time(lambda: count_edges() == EDGE_COUNT, 30) is not None, "an edge is not in DNS"
        )
        counts.clear()
        for _ in range(2):
            if not IS_CONTROL:
                cluster.signal_node(origin, signal.SIGSTOP)
                sample_edges(15)
                cluster.signal_node(origin, signal.SIGCONT)
            sample_edges(8)
        log_line("edges in DNS, by 0.1 s:", *counts)
    low_count = sum(count <= EDGE_COUNT // 4 for count in counts)
    assert low_count == 0, (
        f"the minimum was {min(counts)} of {EDGE_COUNT} edges; {low_count} samples of 0.1 s had at most 3"
    )
