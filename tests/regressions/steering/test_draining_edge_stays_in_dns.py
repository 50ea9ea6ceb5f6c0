"""DNS-3, DNS-2: a DNS server takes the edges' state from one origin, even if that origin's heartbeats are stale.

Trigger: three origins and four edges. The network path from edge-0 to origin-0 fails; edge-0 keeps serving through
the other origins. Then edge-0 gets SIGTERM, with the `drain_delay` of 15 s that `enroll` writes.
The DNS server's file lists origin-0 and learns the others; one that lists all three picks origin-0 at random.
Expected: edge-0 leaves DNS while it still accepts clients. `status` shows it as draining.
Got: DNS names it for the whole `drain_delay`, until its port is closed and a probe fails.
With --control, the path does not fail.
"""

import os
import re
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster, get_spare_port
from regressions.support.commands import get_cluster_status
from regressions.support.programs import run_curl
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.tcp_proxies import TcpProxy
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("H23")
def test_draining_edge_stays_in_dns():
    with Cluster(
        origin_count=3, edge_count=4, edge_settings=["drain_delay=15s", "control.discover_origins=false"]
    ) as cluster:
        edge, origin = cluster.edges[0], cluster.origins[0]
        proxy_port = get_spare_port(cluster, 20)
        proxy = TcpProxy(proxy_port, origin["link_address"])
        cluster.edit_config(edge, re.escape(f'"{origin["link_address"]}"'), f'"127.0.0.1:{proxy_port}"')
        assign_edge_addresses(cluster)
        server = DnsServer(cluster, origin_addresses={origin["name"]: origin["link_address"]}).start_server()
        server.wait_for_edges(cluster.edges)
        if not IS_CONTROL:
            proxy.close_sockets()
        time.sleep(10)
        require_condition(run_curl(cluster, edge) == (0, "200"), "edge-0 does not serve")
        server.wait_for_edges(cluster.edges)

        os.kill(cluster.list_pids(edge)[0], signal.SIGTERM)
        start_time = time.monotonic()
        time.sleep(3)
        log_line(
            "status after 3 s:",
            [(entry["name"], entry["state"], entry["dns_state"]) for entry in get_cluster_status(cluster)["edges"]],
        )
        measure_wait_time(lambda: edge["ip"] not in server.list_addresses(), 30)
        delay = time.monotonic() - start_time
        log_line("curl to edge-0 when it left DNS:", run_curl(cluster, edge))
    assert delay < 5, f"the draining edge was out of DNS {delay:.1f} s after SIGTERM (drain_delay 15 s, TTL 10 s)"
