"""DNS-7: a drained edge stays in DNS if a dead edge has had its address.

Trigger: an edge's machine is reinstalled and runs under a new name at the same address. The former name is down, and not
revoked yet. The site then drains the new name.
Expected: DNS stops naming the address in about 3 s.
Got: the probes of the former name pass, because they reach the new edge. DNS names the address under the former name,
whose last heartbeat was not draining, and a drain of that name has no effect either.
--control revokes the former name first.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked
from regressions.support.steering import DnsServer, assign_edge_addresses
from regressions.support.waiting import wait_until


@pytest.mark.bug("B630", xfail=True)
def test_drain_misses_edge_at_reused_address():
    with Cluster(edge_count=3) as cluster:
        former_edge, new_edge, other_edge = cluster.edges
        assign_edge_addresses(cluster)
        server = DnsServer(cluster).start_server()
        server.wait_for_edges(cluster.edges)
        cluster.kill_node(former_edge)
        cluster.kill_node(new_edge)
        address = f"{former_edge['ip']}:{former_edge['port']}"
        cluster.edit_config(new_edge, r'https_address = ".*"', f'https_address = "{address}"')
        cluster.edit_config(new_edge, r"public_addresses = \[.*\]", f'public_addresses = ["{address}"]')
        run_checked(cluster, "edges set", new_edge["name"], "--address", address)
        if IS_CONTROL:
            run_checked(cluster, "revoke", former_edge["name"])
        cluster.start_node(new_edge)
        cluster.wait_until_ready(new_edge)

        def is_new_edge_in_dns():
            return any(entry["in_dns"] and entry["name"] == new_edge["name"] for entry in server.list_edges())

        require_condition(wait_until(is_new_edge_in_dns, 30), "the new edge does not enter DNS")
        time.sleep(6)
        for edge in (new_edge,) if IS_CONTROL else (new_edge, former_edge):
            run_checked(cluster, "edges drain", edge["name"])
        has_left = wait_until(lambda: server.list_addresses() == [other_edge["ip"]], 15)
        log_line(cluster.run_command("edges list").output)
        assert has_left, f"15 s after the drain of {former_edge['ip']}, DNS answers {server.list_addresses()}"
