"""REP-11, AVL-12: one origin without a quorum keeps a starting edge unready, although the others answer at once.

Trigger: one of three origins is cut off from the other two, and the edges reach all. The edges restart.
Expected: each is ready within 5 s, from an origin with a quorum.
Got: up to 10 s instead of 0.4 s, and up to 26 s with three of eight origins cut off. `restart` gives up after 30 s.

--control leaves out the partition.
"""

import concurrent.futures
import contextlib

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import run_checked
from regressions.support.fleet_cluster import FleetCluster, partition_nodes
from regressions.support.waiting import wait_until

# An edge's name decides which origin it asks first.
EDGE_COUNT, RESTART_COUNT = 8, 3


@pytest.mark.bug("H1303")
def test_cut_off_origin_delays_edge_start():
    with FleetCluster(3, EDGE_COUNT, origin_settings=["admission.uplink_megabits_per_second=2500"]) as cluster:
        leader = cluster.find_leader()
        cut_off_origin, follower = (origin for origin in cluster.origins if origin is not leader)

        def measure_restarts(edge):
            return [run_checked(cluster, "restart", config=edge["config"]).duration for _ in range(RESTART_COUNT)]

        with contextlib.nullcontext() if IS_CONTROL else partition_nodes([cut_off_origin], [leader, follower]):
            has_expected_state = wait_until(lambda: cluster.is_ready(cut_off_origin) == IS_CONTROL, 20)
            require_condition(has_expected_state, f"{cut_off_origin['name']} is still ready")
            with concurrent.futures.ThreadPoolExecutor(EDGE_COUNT) as executor:
                durations = list(executor.map(measure_restarts, cluster.edges))
        assert max(map(max, durations)) < 5, f"the edges' restarts took {durations} s"
