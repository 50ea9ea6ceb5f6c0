"""DNS-1, CRED-2: DNS names a revoked edge for as long as the server's poll of the fleet is blocked.

Trigger: the origins have host names, as in the documented configuration, and the DNS server's system resolver stops
answering. Its connections to the origins stay up. edge-0 is then revoked, and its operator forwards the port to edge-1,
so that probes pass.
Expected: no answer names edge-0 later than 1 s after `revoke` returns.
Got: it is named for about 28 s (10 s per origin host name), although the revocation has reached the server.
With --control, the resolver keeps answering.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.steering import DnsServer, StubResolver, assign_edge_addresses
from regressions.support.tcp_proxies import TcpProxy


@pytest.mark.bug("X19")
def test_revoked_edge_stays_in_dns():
    with Cluster(origin_count=3, edge_count=3) as cluster:
        resolver = StubResolver(
            53, {(f"{origin['name']}.example.org.", "A"): ["127.0.0.1"] for origin in cluster.origins}
        )
        (cluster.directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        subprocess.run(["mount", "--bind", cluster.directory / "resolv.conf", "/etc/resolv.conf"], check=True)
        assign_edge_addresses(cluster)
        origin_addresses = {
            origin["name"]: origin["link_address"].replace("127.0.0.1", f"{origin['name']}.example.org")
            for origin in cluster.origins
        }
        server = DnsServer(cluster, origin_addresses=origin_addresses).start_server()
        server.wait_for_edges(cluster.edges)
        resolver.is_silent = not IS_CONTROL
        time.sleep(3)

        edge, other_edge = cluster.edges[:2]
        result = cluster.run_command("revoke", edge["name"])
        require_condition(result.returncode == 0, result.output)
        revocation_time = last_named_time = time.monotonic()
        cluster.kill_node(edge)
        TcpProxy(edge["port"], f"{other_edge['ip']}:{other_edge['port']}", address=edge["ip"])
        while time.monotonic() - last_named_time < 6 and time.monotonic() - revocation_time < 120:
            if edge["ip"] in server.list_addresses():
                last_named_time = time.monotonic()
            time.sleep(0.05)
    delay = last_named_time - revocation_time
    assert delay < 1.5, f"the revoked edge was last named {delay:.1f} s after `revoke` returned"
