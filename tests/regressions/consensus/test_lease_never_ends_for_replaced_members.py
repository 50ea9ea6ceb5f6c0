"""Replication, "Regions" (REP-13): with `read_group_lease`, a silent read group is never dissolved if two other origins of its region run.

Trigger: a region has two origins in each of two data centres, and the lease is 2 s. The second pair is down and leaves the
group. It returns as the first pair fails.
Expected: the leader replaces the silent group after ten election timeouts plus the lease, and a publish is confirmed.
Got: the group keeps its two stopped members, and every publish fails until an operator declares the running region stopped.

--control leaves the second pair stopped.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.fleet_cluster import FleetCluster
from regressions.support.waiting import wait_until


@pytest.mark.bug("B624")
def test_lease_never_ends_for_replaced_members():
    with FleetCluster(8, 1, 2, ["consensus.read_group_lease=2s"]) as cluster:
        cluster.wait_for_read_groups()
        origins = cluster.list_region_origins("region-1")
        first_pair, second_pair = origins[:2], origins[2:]
        for origin in second_pair:
            cluster.kill_node(origin)
        has_shrunk = wait_until(lambda: len(cluster.list_origins()["read_groups"]["region-1"]) == 2, 30, 0.3)
        require_condition(has_shrunk, "the stopped origins did not leave the read group")
        for origin in first_pair:
            cluster.kill_node(origin)
        for origin in [] if IS_CONTROL else second_pair:
            cluster.start_node(origin)
        time.sleep(10)
        write_files(cluster.directory / "source", {"package": b"new"})
        result = cluster.run_command("publish", cluster.directory / "source")
        assert result.returncode == 0, f"the publish failed after {result.duration} s: {result.output[:300]}"
