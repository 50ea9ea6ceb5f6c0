"""TRF-1: while several origins are silent, a block that restores an earlier list reaches an edge seconds late.

Trigger: a network is blocked. Three learners and one voter of eight origins are then cut off, and the network is
unblocked and blocked again. An `unblock`, or the end of a `--for`, that restores the earlier list is as late.
Expected: each block reaches the edge in under 1 s, from the four origins with a quorum.
Got: 4 to 11 s, because the fetch from a healthy origin waits behind those from the silent ones.

--control blocks another network each time, so the list never returns to the one that the silent origins announced.
"""

import statistics
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import run_checked
from regressions.support.fleet_cluster import FleetCluster, partition_nodes
from regressions.support.waiting import measure_wait_time, wait_until

# An edge compares its copy with each origin's last announcement 2 s after a change.
UNBLOCKED_SECONDS = 3


def measure_delay(cluster, command, network):
    run_checked(cluster, command, network)
    (edge,), expected_count = cluster.edges, int(command == "block")
    return measure_wait_time(lambda: cluster.sum_metrics(edge, "edge_blocked_networks") == expected_count, 60, 0.02)


@pytest.mark.bug("B1300")
def test_silent_origins_delay_repeated_block():
    with FleetCluster(8, 1, origin_settings=["admission.uplink_megabits_per_second=2500"]) as cluster:

        def list_origins(role):
            roles = cluster.get_roles()
            return [origin for origin in cluster.origins if roles.get(origin["name"]) == role]

        has_all_roles = wait_until(lambda: (len(list_origins("voter")), len(list_origins("learner"))) == (4, 3), 60)
        require_condition(has_all_roles, f"unexpected roles: {cluster.get_roles()}")
        silent_origins = list_origins("learner") + list_origins("voter")[:1]
        healthy_origins = [origin for origin in cluster.origins if origin not in silent_origins]
        cluster.admin_config = cluster.create_admin_config(healthy_origins)
        network, delays = "198.51.100.1/32", []
        measure_delay(cluster, "block", network)
        time.sleep(UNBLOCKED_SECONDS)
        with partition_nodes(silent_origins, healthy_origins + cluster.edges):
            for index in range(3):
                measure_delay(cluster, "unblock", network)
                time.sleep(UNBLOCKED_SECONDS)
                network = f"203.0.113.{index}/32" if IS_CONTROL else network
                delays.append(round(measure_delay(cluster, "block", network), 2))
        assert statistics.median(delays) < 1, f"blocks reached the edge after {delays} s"
