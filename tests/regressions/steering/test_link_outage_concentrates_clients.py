"""DNS-4 (H73): after an outage of the links between edges and origins, DNS sends all clients to a few of twelve edges.

Trigger: those links are silent for 15 s, twice, while the DNS server still reaches the origin.
Expected: more than a quarter of the edges stay in DNS, as after a pause of the origin.
Got: for a moment only the edges whose heartbeats arrived first; resolvers cache that for the TTL.

--control pauses the origin instead, so that it is silent for the DNS server too.
"""

import re
import signal
import subprocess
import sys

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import get_spare_port
from regressions.support.consensus import ConsensusCluster
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import measure_wait_time

EDGE_COUNT = 12


@pytest.mark.bug("H104")
def test_link_outage_concentrates_clients():
    with ConsensusCluster(edge_count=EDGE_COUNT, edge_settings=["relay.workers=1"]) as cluster:
        origin, port, counts = cluster.origins[0], get_spare_port(cluster, 10), []
        origin_port = origin["link_address"].rsplit(":", 1)[1]
        program = f"import signal; from regressions.support.tcp_proxies import start_delay_proxy; start_delay_proxy({port}, {origin_port}, 0); signal.pause()"
        proxy = subprocess.Popen([sys.executable, "-c", program])
        cluster.children.append(proxy)
        for edge in cluster.edges:
            cluster.edit_config(edge, re.escape(f'"{origin["link_address"]}"'), f'"127.0.0.1:{port}"')
            cluster.edit_config(edge, r"\Z", "\n[control]\ndiscover_origins = false\n")
        assign_edge_addresses(cluster)
        server = DnsServer(cluster).start_server()

        def count_edges():
            counts.append(sum(edge["in_dns"] for edge in server.list_edges()))
            return counts[-1]

        measure_wait_time(server.list_addresses, 30)
        require_condition(
            measure_wait_time(lambda: count_edges() == EDGE_COUNT, 30) is not None, "an edge is not in DNS"
        )
        counts.clear()
        for signal_number, seconds in [(signal.SIGSTOP, 15), (signal.SIGCONT, 8)] * 2:
            if IS_CONTROL:
                cluster.signal_node(origin, signal_number)
            else:
                proxy.send_signal(signal_number)
            measure_wait_time(lambda: count_edges() < 0, seconds, 0.05)
    low_count = sum(count <= EDGE_COUNT // 4 for count in counts)
    assert low_count == 0, (
        f"the minimum was {min(counts)} of {EDGE_COUNT} edges; {low_count} samples of 0.05 s had at most 3"
    )
