"""TRF-1: an edge that is upgraded before its origins gets each block up to 3 s late.

Trigger: the edge is upgraded in place, and the origin runs release 0.5.0. Each block follows the arrival of the last one.
Expected: a block reaches the edge in under 1 s. Got: almost 3 s.
--control upgrades the origin too.
"""

import statistics

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, DeployedCluster, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.waiting import measure_wait_time


def measure_block_delay(cluster, network_count):
    run_checked(cluster, "block", f"198.51.100.{2 * network_count}/32")
    edge = cluster.edges[0]
    delay = measure_wait_time(lambda: cluster.sum_metrics(edge, "edge_blocked_networks") == network_count, 30, 0.02)
    assert delay is not None, f"block {network_count} is missing after 30 s"
    return round(delay, 2)


@pytest.mark.bug("B1100")
def test_upgraded_edge_follows_blocks_late():
    with DeployedCluster(binary=get_release_binary("SPLITKEY_0_5")) as cluster:
        install_binary(cluster, BINARY)
        for node in cluster.origins + cluster.edges if IS_CONTROL else cluster.edges:
            run_checked(cluster, "restart", config=node["config"])
        delays = [measure_block_delay(cluster, network_count) for network_count in range(1, 10)]
        print(f"blocks reached the edge after {delays} s")
        assert statistics.median(delays) < 1, f"blocks reached the edge after {delays} s"
