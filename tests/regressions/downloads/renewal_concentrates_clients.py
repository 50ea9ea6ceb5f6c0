"""DNS-2, DNS-4 (H61, H73): when the site's certificates expire, and again a minute after their renewal,
DNS sends all clients to a few of twelve healthy edges.

Trigger: the origin's certificates expire, and are renewed 8 s later.
Expected: more than a quarter of the edges stay in DNS, since none is at fault.
Got: each edge is quarantined as corrupting. The first to pass 60 probes is then the only one in DNS,
while clients can download again; resolvers cache that for the TTL. Only the time after the renewal is judged.
With --control, the certificates are renewed before their expiry.
"""

import time

from client_support import IS_CONTROL
from harness import Cluster, report_result, require_condition
from steering import DnsServer, assign_edge_addresses, replace_site_certificates, run_curl, wait_until

EDGE_COUNT = 12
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
    wait_until(server.list_addresses, 30)
    require_condition(wait_until(lambda: count_edges() == EDGE_COUNT, 30) is not None, "an edge is not in DNS")
    install_certificates(10**7 if IS_CONTROL else 4)
    time.sleep(12)
    install_certificates(10**7)
    require_condition(all(run_curl(cluster, edge)[0] == 0 for edge in cluster.edges), "curl fails after the renewal")
    counts.clear()
    wait_until(lambda: count_edges() < 0, 68, 0.05)
low_count = sum(count <= EDGE_COUNT // 4 for count in counts)
report_result(
    low_count == 0, f"the minimum was {min(counts)} of {EDGE_COUNT} edges; {low_count} samples of 50 ms had at most 3"
)
