"""TRF-1: origins that are cut off from the others delay every block at an edge by up to 1.5 s each.

Trigger: two of eight origins are cut off from the others, and the edge reaches all. A network is blocked, and the edge
then restarts. In a large fleet, any change of its contacts has the same effect.
Expected: each further block reaches the edge in under 1 s, from the six origins with a quorum.
Got: 1.7 to 2.1 s instead of 5 ms, for as long as the partition lasts.

--control leaves out the partition.
"""

import contextlib
import statistics
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import start_command
from regressions.support.fleet_cluster import FleetCluster, partition_nodes
from regressions.support.waiting import measure_wait_time, wait_until


def count_block_changes(cluster):
    return sum(Path(origin["log"]).read_text().count("changed the blocked networks") for origin in cluster.origins)


def measure_block_delay(cluster, network_count):
    """Measures from the commit. The command then waits for the region that is cut off, and fails."""
    edge, change_count = cluster.edges[0], count_block_changes(cluster)
    process = start_command(cluster, "block", f"198.51.100.{2 * network_count}/32")
    require_condition(wait_until(lambda: count_block_changes(cluster) > change_count, 60, 0.01), "no block was stored")
    delay = measure_wait_time(lambda: cluster.sum_metrics(edge, "edge_blocked_networks") == network_count, 30, 0.02)
    output = process.communicate(timeout=120)[0]
    require_condition(process.returncode == 0 or "the change is stored" in output, output)
    return delay


@pytest.mark.bug("B625")
def test_cut_off_origins_delay_blocks():
    with FleetCluster(8, 1, 4) as cluster:
        cluster.wait_for_read_groups()
        with contextlib.nullcontext() if IS_CONTROL else partition_nodes(cluster.origins[6:], cluster.origins[:6]):
            cluster.admin_config = cluster.create_admin_config(cluster.origins[:6])
            measure_block_delay(cluster, 1)
            (edge,) = cluster.edges
            cluster.kill_node(edge)
            cluster.start_node(edge)
            cluster.wait_until_ready(edge)
            delays = []
            for network_count in range(2, 7):
                time.sleep(1.3)
                delays.append(round(measure_block_delay(cluster, network_count), 2))
        assert statistics.median(delays) < 1, f"blocks reached the edge after {delays} s"
