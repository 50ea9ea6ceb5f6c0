"""DNS-1: DNS names an origin's IP address if the lookup of that origin's host name fails when the server starts.

Trigger: edge-0 shares 127.0.1.1 with origin-2, which every file lists by host name. The resolver has no answer for
that name while the DNS server starts.
Expected: "It never names an IP address that an origin has, even if an edge shares it".
Got: 127.0.1.1 is in the answer.
With --control, the lookup succeeds.
"""

import re
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.steering import DnsServer, StubResolver, assign_edge_addresses

SHARED_ADDRESS, HOST_NAME = "127.0.1.1", "origin-2.example.org"


@pytest.mark.bug("X19")
def test_dns_names_origin_address():
    with Cluster(origin_count=3, edge_count=3) as cluster:
        resolver = StubResolver(53, {(f"{HOST_NAME}.", "A"): [SHARED_ADDRESS]})
        (cluster.directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        subprocess.run(["mount", "--bind", cluster.directory / "resolv.conf", "/etc/resolv.conf"], check=True)
        moved_origin = cluster.origins[2]
        old_address = moved_origin["link_address"]
        moved_origin["link_address"] = old_address.replace("127.0.0.1", HOST_NAME)
        cluster.edit_config(moved_origin, r'link_address = "127.0.0.1', f'link_address = "{SHARED_ADDRESS}')
        for node in cluster.origins + cluster.edges:
            cluster.kill_node(node)
            cluster.edit_config(node, re.escape(old_address), moved_origin["link_address"])
        for origin in cluster.origins:
            cluster.start_node(origin)
        for origin in cluster.origins:
            cluster.wait_until_ready(origin)
        assign_edge_addresses(cluster)
        time.sleep(2)
        if not IS_CONTROL:
            resolver.records = {}
        server, addresses = DnsServer(cluster).start_server(), set()
        for _ in range(20):
            time.sleep(0.5)
            addresses.update(server.list_addresses())
    assert SHARED_ADDRESS not in addresses, f"DNS named {sorted(addresses)}; origin-2 has {SHARED_ADDRESS}"
