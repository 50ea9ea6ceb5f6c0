"""DNS-2, DNS-4 (H61, H73): when the site's certificates expire, and again a minute after their renewal,
DNS sends all clients to a few of twelve healthy edges.

Trigger: the origin's certificates expire, and are renewed 8 s later.
Expected: more than a quarter of the edges stay in DNS, since none is at fault.
Got: each edge is quarantined as corrupting. The first to pass 60 probes is then the only one in DNS,
while clients can download again; resolvers cache that for the TTL. Only the time after the renewal is judged.
With --control, the certificates are renewed before their expiry.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import replace_site_certificates
from regressions.support.programs import run_curl
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import measure_wait_time

EDGE_COUNT = 12


@pytest.mark.bug("H102")
def test_renewal_concentrates_clients():
    with Cluster(edge_count=EDGE_COUNT, edge_settings=["relay.workers=1"]) as cluster:

        def install_certificates(leaf_lifetime):
            replace_site_certificates(cluster, leaf_lifetime, intermediate_lifetime=10**8)
            result = cluster.run_command("reload", config=cluster.origins[0]["config"])
            require_condition(result.returncode == 0, result.output)

        def count_edges():
            counts.append(sum(edge["in_dns"] for edge in server.list_edges()))
            return counts[-1]

        assign_edge_addresses(cluster)
        install_certificates(10**7)
        server, counts = DnsServer(cluster).start_server(), []
        measure_wait_time(server.list_addresses, 30)
        require_condition(
            measure_wait_time(lambda: count_edges() == EDGE_COUNT, 30) is not None, "an edge is not in DNS"
        )
        install_certificates(10**7 if IS_CONTROL else 4)
        time.sleep(12)
        install_certificates(10**7)
        require_condition(
            all(run_curl(cluster, edge)[0] == 0 for edge in cluster.edges), "curl fails after the renewal"
        )
        counts.clear()
        measure_wait_time(lambda: count_edges() < 0, 68, 0.05)
    low_count = sum(count <= EDGE_COUNT // 4 for count in counts)
    assert low_count == 0, (
        f"the minimum was {min(counts)} of {EDGE_COUNT} edges; {low_count} samples of 50 ms had at most 3"
    )
