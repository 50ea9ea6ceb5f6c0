"""DNS-4: when the origins fail and when they return, DNS sends all clients to a few of twelve healthy edges.

Trigger: the only origin is killed, and started 5 s later, three times. Probes are reset, but no origin reports a refusal.
Expected, as in release 0.3.0: refusing edges stay while they outnumber the others, so at least half are in DNS.
Got: for a moment at each transition only the last or the first edges whose probes pass; resolvers cache that for the TTL.
With --control, the origin keeps running.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import measure_wait_time

EDGE_COUNT = 12


@pytest.mark.bug("H61")
def test_origin_crash_concentrates_clients():
    with Cluster(edge_count=EDGE_COUNT, edge_settings=["relay.workers=1"]) as cluster:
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
        for _ in range(3):
            if not IS_CONTROL:
                cluster.kill_node(origin)
                sample_edges(5)
                cluster.start_node(origin)
            sample_edges(12)
        log_line("edges in DNS, by 0.1 s:", *counts)
    low_count = sum(count <= EDGE_COUNT // 4 for count in counts)
    assert low_count == 0, (
        f"the minimum was {min(counts)} of {EDGE_COUNT} edges; {low_count} samples of 0.1 s had at most 3"
    )
