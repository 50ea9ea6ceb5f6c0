"""H241: every edge links and reports to every origin, so an idle origin's cost grows with the fleet.

Trigger: 7 origins and 3 edges, which count as a large fleet.
Expected: each edge links to 4 origins and has 3 contacts, and yet every origin sees every edge, a revocation and a
block reach all edges, a digest download works with any origin's token, and the edges follow when their origins die.
With --previous-release, the last three origins run release 0.5.0.
"""

import os
import subprocess
import time

import pytest

from regressions.support.case import ARGUMENTS
from regressions.support.cluster import BINARY, Cluster
from regressions.support.commands import install_binary, run_checked
from regressions.support.waiting import wait_until

# Longer than an edge stays up without a heartbeat.
OBSERVATION_SECONDS = 7


@pytest.mark.bug("H241")
@pytest.mark.bug("H241", "--previous-release")
def test_large_fleet_contacts_every_origin():
    is_mixed = "--previous-release" in ARGUMENTS

    def count_edges(origins):
        return [cluster.sum_metrics(origin, 'origin_edges.*"up"') for origin in origins]

    def assert_edges_stay_up(origins, edge_count):
        assert wait_until(lambda: set(count_edges(origins)) == {edge_count}, 60), count_edges(origins)
        end_time = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < end_time:
            assert set(count_edges(origins)) == {edge_count}
            time.sleep(0.5)

    binary = os.environ["SPLITKEY_0_5"] if is_mixed else BINARY
    with Cluster(7, 3, ["concentrate_load=true", "workers=8"], ["relay.workers=1"], binary=binary) as cluster:
        install_binary(cluster, BINARY)
        for origin in cluster.origins[:4] if is_mixed else []:
            cluster.kill_node(origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        for edge in cluster.edges:
            cluster.kill_node(edge)
            cluster.edit_config(edge, r"\Z", "\n[control]\nmax_full_mesh_edges = 0\n")
            cluster.start_node(edge)
            cluster.wait_until_ready(edge)
        assert_edges_stay_up(cluster.origins, 3)
        if is_mixed:
            return
        for edge in cluster.edges:
            assert cluster.sum_metrics(edge, "edge_contacts") == 3
            assert 4 <= cluster.sum_metrics(edge, "edge_links") < 7

        for origin in cluster.origins[:2]:
            cluster.kill_node(origin)
        assert_edges_stay_up(cluster.origins[2:], 3)
        for edge in cluster.edges:
            assert wait_until(lambda edge=edge: cluster.sum_metrics(edge, "edge_links") >= 4, 60)

        # Its new token key is unknown to the edges of which it is no contact.
        cluster.start_node(cluster.origins[0])
        cluster.wait_until_ready(cluster.origins[0])
        assert wait_until(lambda: cluster.sum_metrics(cluster.origins[0], "origin_open_links") == 3, 60)
        for edge in cluster.edges:
            url = f"https://localhost:{edge['port']}/hello.txt"
            command = [BINARY, "get", "-o-", "--cacert", cluster.ca_certificate, url]
            assert subprocess.run(command, capture_output=True, check=False).stdout == b"hello\n"

        run_checked(cluster, "block", "192.0.2.0/24")
        run_checked(cluster, "revoke", "--force", cluster.edges[2]["name"])
        for edge in cluster.edges[:2]:
            assert wait_until(lambda edge=edge: cluster.sum_metrics(edge, "edge_blocked_networks") == 1, 60)
        assert wait_until(lambda: set(count_edges(cluster.origins[2:])) == {2}, 60)
