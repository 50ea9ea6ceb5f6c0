"""REP-12: the removal of 1,000 paths commits on full disks, also on XFS and after the origins have restarted.

Trigger: another program fills the disks of all three origins (XFS on loop devices), and the origins restart one by one.
--control omits the restarts. Needs root. All settings are defaults.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line
from regressions.support.cluster import MIB, Cluster
from regressions.support.disks import use_loop_disks
from regressions.support.http_client import fetch_responses


@pytest.mark.bug("H45")
def test_full_disk_after_restart_refuses_removal():
    with (
        Cluster(origin_count=3) as cluster,
        use_loop_disks(cluster, cluster.origins, 320 * MIB, get_option("--file-system", "xfs")) as disks,
    ):
        names = [f"libexample-package-{index}_1.2.3-4_amd64.deb" for index in range(1000)]
        cluster.publish_files({name: b"x" for name in names}, "--prefix", "/old")
        time.sleep(3)
        for disk in disks:
            disk.fill_disk()
        for origin, disk in [] if IS_CONTROL else zip(cluster.origins, disks):
            cluster.kill_node(origin)
            disk.fill_disk()
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        result = cluster.run_command("remove", "/old")
        log_line(f"exit {result.returncode} after {result.duration} s: {result.output}")
        [(status, _)] = fetch_responses(cluster, [f"/old/{names[0]}"])
        assert status == 404, f"`remove` exited {result.returncode}, and a removed path answers {status}"
