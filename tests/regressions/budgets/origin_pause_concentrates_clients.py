"""DNS-4 (H61): when the origins become silent, DNS sends all clients to a few of twelve healthy edges.

Trigger: the only origin is paused for 15 s, twice. Probes time out instead of being reset.
Expected: more than a quarter of the edges stay in DNS, as after a crash.
Got: for a moment only the last edges whose probes passed; resolvers cache that for the TTL.
With --control, the origin keeps running.
"""

import signal
import sys

from consensus_helpers import ConsensusCluster
from harness import log_line, report_result, require_condition
from steering import DnsServer, assign_edge_addresses, wait_until

EDGE_COUNT = 12
with ConsensusCluster(edge_count=EDGE_COUNT, edge_settings=["relay.workers=1"]) as cluster:
    assign_edge_addresses(cluster)
    server, origin, counts = DnsServer(cluster).start_server(), cluster.origins[0], []

    def count_edges():
        counts.append(sum(edge["in_dns"] for edge in server.list_edges()))
        return counts[-1]

    def sample_edges(seconds):
        wait_until(lambda: count_edges() < 0, seconds, 0.1)

    wait_until(server.list_addresses, 30)
    require_condition(wait_until(lambda: count_edges() == EDGE_COUNT, 30) is not None, "an edge is not in DNS")
    counts.clear()
    for _ in range(2):
        if "--control" not in sys.argv:
            cluster.signal_node(origin, signal.SIGSTOP)
            sample_edges(15)
            cluster.signal_node(origin, signal.SIGCONT)
        sample_edges(8)
    log_line("edges in DNS, by 0.1 s:", *counts)
low_count = sum(count <= EDGE_COUNT // 4 for count in counts)
report_result(
    low_count == 0, f"the minimum was {min(counts)} of {EDGE_COUNT} edges; {low_count} samples of 0.1 s had at most 3"
)
