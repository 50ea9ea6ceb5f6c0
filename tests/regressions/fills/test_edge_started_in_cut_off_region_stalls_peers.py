"""Replication, "A region is cut off: It serves" (REP-15, CACHE-5): an edge that starts in a cut-off region never becomes ready, and stalls its peers' fills.

Trigger: six origins in three regions. One region is cut off with its three edges, and serves. One of those edges is
killed and started again.
Expected: it becomes ready, and uncached files arrive at the other edges as quickly as before.
Got: `/ready` stays 503 for as long as the partition lasts. The origins still list the edge as a member, but it accepts no
fill connection, so downloads through the other edges wait for a hedge.

--control leaves out the partition.
"""

import contextlib
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.fleet_cluster import FleetCluster, partition_nodes
from regressions.support.waiting import wait_until

FILE_COUNT = 8


def measure_downloads(cluster, prefix):
    durations = []
    for index in range(FILE_COUNT):
        start_time = time.monotonic()
        status, _, _ = cluster.fetch_path(f"/{prefix}-{index}", timeout=30)
        durations.append(round(time.monotonic() - start_time, 1) if status == 200 else float("inf"))
    return durations


@pytest.mark.bug("H639")
def test_edge_started_in_cut_off_region_stalls_peers():
    with FleetCluster(6, 3, 3) as cluster:
        cluster.wait_for_read_groups()
        region = cluster.list_region_origins("region-2")
        for edge in cluster.edges:
            cluster.attach_edge(edge, region)
        names = [f"{prefix}-{index}" for prefix in ("before", "after") for index in range(FILE_COUNT)]
        cluster.publish_files({name: create_content(name, 2 * MIB) for name in names})
        time.sleep(5)

        other_origins = [origin for origin in cluster.origins if origin not in region]
        with contextlib.nullcontext() if IS_CONTROL else partition_nodes(region, other_origins):
            time.sleep(3)
            durations = measure_downloads(cluster, "before")
            require_condition(max(durations) < 2, f"the region does not serve: downloads took {durations} s")
            started_edge = cluster.edges[2]
            cluster.kill_node(started_edge)
            cluster.start_node(started_edge)
            is_ready = wait_until(lambda: cluster.is_ready(started_edge), 12)
            durations = measure_downloads(cluster, "after")
        assert is_ready and max(durations) < 2, f"ready: {is_ready}; downloads at another edge took {durations} s"
