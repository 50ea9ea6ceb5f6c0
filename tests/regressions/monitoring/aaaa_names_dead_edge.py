"""DNS-3, DNS-2: AAAA answers keep naming a dead edge although healthy edges exist.

Trigger: four edges, of which only edge-0 has an IPv6 address beside its IPv4 address. edge-0 is killed.
Expected: within a few probes no answer names an address of edge-0, because three edges qualify.
Got: A answers drop it, but each AAAA answer still names it, and /edges.json has `in_dns` true for that address.
With --control, edge-0 has no IPv6 address.
"""

import sys

from harness import Cluster, log_line, report_result, require_condition
from steering import DnsServer, assign_edge_addresses, run_curl, wait_until

is_control = "--control" in sys.argv
with Cluster(origin_count=1, edge_count=4) as cluster:
    failing_edge, *healthy_edges = cluster.edges
    assign_edge_addresses(cluster, ipv6_edges=[] if is_control else [failing_edge])
    server = DnsServer(cluster).start_server()
    server.wait_for_edges(cluster.edges)
    require_condition(
        is_control or wait_until(lambda: server.list_addresses("AAAA") == ["::1"], 10) is not None,
        "::1 never entered DNS",
    )
    cluster.kill_node(failing_edge)
    server.wait_for_edges(healthy_edges)
    wait_until(lambda: not server.list_addresses("AAAA"), 40, interval=0.5)
    answer = server.list_addresses("AAAA")
    log_line("A:", server.list_addresses(), "AAAA:", answer)
    log_line("/edges.json:", [edge for edge in server.list_edges() if edge["name"] == failing_edge["name"]])
    log_line("curl through the AAAA answer:", [run_curl(cluster, failing_edge, address=address) for address in answer])
report_result(not answer, f"40 s after edge-0 died, with 3 healthy edges, the AAAA answer is {answer}")
