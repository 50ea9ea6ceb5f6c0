"""REP-13: with `read_group_lease`, `origins declare-stopped` fails until the lease has run out, so publishes and takedowns fail for that long.

Trigger: six origins in three regions, with a lease of 5 minutes. Both origins of one region are killed, and 10 s later the
operator follows "A whole region is down".
Expected: `declare-stopped` exits 0, and a publish is then confirmed.
Got: "outcome unknown: no reply within 31s", at each repetition. Publishes fail and advise to run `declare-stopped`.

--control leaves the lease unset.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.fleet_cluster import FleetCluster

SETTINGS = [] if IS_CONTROL else ["consensus.read_group_lease=5m"]


@pytest.mark.bug("H638")
def test_lease_blocks_declare_stopped():
    with FleetCluster(6, 1, 3, SETTINGS) as cluster:
        cluster.wait_for_read_groups()
        for origin in cluster.list_region_origins("region-2"):
            cluster.kill_node(origin)
        time.sleep(10)
        result = cluster.run_command("origins declare-stopped", "region-2")
        assert result.returncode == 0, f"declare-stopped failed after {result.duration} s: {result.output}"
        cluster.publish_files({"package": b"new"})
